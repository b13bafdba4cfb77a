package calltrees

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
)

func TestAQueuedSignalIsDescribedByItsBareName(t *testing.T) {
	in := new(record.Input)
	require.NoError(t, prototext.Unmarshal([]byte("signal {signal {}}"), in))
	in.Signal.Signal.Name = api.Qualify("acme", "closed")
	_, what, _ := DescribeInput(in)
	require.Equal(t, "signal closed", what)
}

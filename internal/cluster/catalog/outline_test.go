package catalog

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/record"
)

func TestAnOutlineKeepsNoPrefixThatIsLongerThanAnyName(t *testing.T) {
	stored := &record.Deployed{MessagePrefixes: []string{"order-", strings.Repeat("x", 60_000)}}
	short := outline(&record.Change{Sources: []*record.Source{{Processes: []*record.Deployed{stored}}}})
	require.Len(t, short.Sources[0].Processes[0].MessagePrefixes, 1)
	require.Len(t, stored.MessagePrefixes[1], 60_000)
}

package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/record"
)

// The cause of a panic is logged, and is shown to anybody at /readyz.
func TestAFailedAssertionShowsNoVariablesOfAnEnvelope(t *testing.T) {
	envelope := &record.Envelope{Slot: 7, Variables: []byte(`{"card":"4111"}`)}
	encoded, err := envelope.MarshalVT()
	require.NoError(t, err)
	require.PanicsWithValue(t, "shard: no rule says which part of a split sends an envelope with [slot variables]", func() { sender(nil, nil, encoded) })
}

package scheduler

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/flow"
	"github.com/millrace-io/millrace/internal/shard"
)

func TestHeavyFlowsTakeTurnsWithinOneBound(t *testing.T) {
	const flows, weight = 100, 8 << 20
	w := newWriteThrottle()
	for n := range uint64(flows) {
		w.observe(flow.ID{Source: n}, shard.Cost{Work: weight, Written: weight}, 0)
	}
	admitted := 0
	for n := range uint64(flows) {
		if _, ok := w.admit(flow.ID{Source: n}, false, 0); ok {
			admitted++
			require.Greater(t, w.lastTurn(flow.ID{Source: n}), w.lastTurn(flow.ID{Source: flows - 1}))
		}
	}
	require.Equal(t, maxHeavyInFlight/weight, admitted)
}

package frontend

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
)

func TestABatchOperationHasNoTotalUntilEveryShardHasCounted(t *testing.T) {
	plan := new(api.BatchPlan)
	counted := &api.Batch{Plan: plan, State: api.Batch_SUSPENDED, Expected: 1000, Completed: 250}
	totalWith := func(other api.Batch_State) uint64 {
		return mergeParts([]*api.Batch{counted, counted, {Plan: plan, State: other}}, new(api.Coverage)).Expected
	}
	require.Zero(t, totalWith(api.Batch_SUSPENDED))
	require.EqualValues(t, 2000, totalWith(api.Batch_COMPLETED))
}

package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/rest"
)

func TestAnErasureCountsTheChildrenThatItsPreviewCounted(t *testing.T) {
	t.Parallel()
	d, _, _ := launchDev(t)
	d.deploySketch("child", "start -> end")
	d.deploySketch("parent", "call: callActivity; call child\nstart -> call -> end")
	d.awaitState(d.startAs("parent", "", nil), "COMPLETED")
	filter := object{"state": "COMPLETED"}
	preview := answer[rest.BatchPreview](d, post(object{"batchOperationType": "DELETE_PROCESS_INSTANCE", "filter": filter}, "/api/v1/batch-operations/preview"))
	require.EqualValues(t, 2, preview.TotalItems)

	key := answer[rest.BatchCreated](d, post(object{"filter": filter}, "/v2/process-instances/deletion")).BatchOperationKey
	var operation rest.BatchOperation
	await(t, "the end of the erasure", func() bool {
		operation = read[rest.BatchOperation](d, "/v2/batch-operations/%d", key)
		return operation.State == "COMPLETED"
	})
	require.Equal(t, preview.TotalItems, operation.OperationsCompletedCount)
}

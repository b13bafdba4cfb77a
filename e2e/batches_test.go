package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/rest"
)

// crateModel is parcelModel under another name, so that a filter finds only this test's instances.
var crateModel = strings.ReplaceAll(parcelModel, `id="parcel"`, `id="crate"`)

func (d endpoint) startCrate() rest.Key {
	return answer[rest.Started](d, post(object{"processDefinitionId": "crate"}, "/v2/process-instances")).ProcessInstanceKey
}

// useBatchRoutes takes two crates through every kind of batch operation.
func useBatchRoutes(d endpoint) {
	d.must(deployment(crateModel))
	crates := []rest.Key{d.startCrate(), d.startCrate()}
	var last rest.Key
	run := func(route string, body object, want int) {
		body["filter"] = object{"processDefinitionId": "crate"}
		last = answer[rest.BatchCreated](d, post(body, "/v2/process-instances/%s", route)).BatchOperationKey
		await(d.t, route+" has completed", func() bool { return read[rest.BatchOperation](d, "/v2/batch-operations/%d", last).State == "COMPLETED" })
		b := read[rest.BatchOperation](d, "/v2/batch-operations/%d", last)
		require.EqualValues(d.t, want, b.OperationsCompletedCount, "%+v", b)
	}

	d.must(post(object{"retries": 0}, "/v2/jobs/%d/failure", d.waitOf(crates[0], "JOB").Key))
	preview := post(object{"batchOperationType": "RESOLVE_INCIDENT", "filter": object{"processDefinitionId": "crate"}}, "/api/v1/batch-operations/preview")
	require.EqualValues(d.t, 1, answer[rest.BatchPreview](d, preview).TotalItems)
	run("incident-resolution", object{}, 1)
	require.EqualValues(d.t, 1, d.waitOf(crates[0], "JOB").Retries)

	run("modification", object{"moveInstructions": []object{{"sourceElementId": "weigh", "targetElementId": "inspect"}}}, 2)
	target := answer[rest.Deployment](d, deployment(crateModel+"\n")).Deployments[0].ProcessDefinition.ProcessDefinitionKey
	mappings := []object{{"sourceElementId": "inspect", "targetElementId": "inspect"}}
	run("migration", object{"migrationPlan": object{"targetProcessDefinitionKey": target, "mappingInstructions": mappings}}, 2)
	run("cancellation", object{}, 2)
	d.must(post(nil, "/v2/process-instances/%d/deletion", crates[0]))
	run("deletion", object{}, 1)
	require.Equal(d.t, 404, d.send(get("/api/v1/instances/%d", crates[1])).status)

	require.Equal(d.t, last, answer[rest.BatchPage](d, post(nil, "/v2/batch-operations/search")).Items[0].BatchOperationKey)
	for _, order := range []string{"suspension", "resumption", "cancellation"} {
		require.Equal(d.t, 409, d.send(post(nil, "/v2/batch-operations/%d/%s", last, order)).status)
	}
}

func TestTheBatchCommandsWork(t *testing.T) {
	t.Parallel()
	d := found(t, 1).endpoint(0)
	d.must(deployment(crateModel))
	crate := d.startCrate()
	d.startCrate()
	require.Contains(t, d.run("batch", "create", "cancel", "--process", "crate"), "Instances selected: 2.")
	require.Equal(t, "ACTIVE", d.instance(crate).State)
	require.Contains(t, d.refuses("batch", "create", "cancel", "--yes"), "the filter is empty")
	require.Contains(t, d.refuses("batch", "create", "modify", "--process", "crate", "--move", "weigh=nowhere", "--yes", "--wait"), "nowhere")
	require.Regexp(t, `COMPLETED .* 2 +0 +2`, d.run("batch", "create", "cancel", "--process", "crate", "--yes", "--wait"))
	require.Contains(t, d.run("erase", fmt.Sprint(crate)), "Erased")
	require.Regexp(t, `(?s)CANCEL_PROCESS_INSTANCE.*MODIFY_PROCESS_INSTANCE`, d.run("batch", "list"))
}

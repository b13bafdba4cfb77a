package e2e

import (
	_ "embed"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/rest"
)

// parcelModel is the process "parcel": the job "weigh", whose error leads to the user task "inspect".
//
//go:embed testdata/parcel.bpmn
var parcelModel string

// remeasured is parcelModel with its job's element called "measure".
var remeasured = strings.NewReplacer(`id="weigh"`, `id="measure"`, `Ref="weigh"`, `Ref="measure"`).Replace(parcelModel)

// useRepairRoutes takes a parcel whose end is awaited to another element and another model.
func useRepairRoutes(d endpoint) {
	first := answer[rest.Deployment](d, deployment(parcelModel)).Deployments[0].ProcessDefinition.ProcessDefinitionKey
	start := post(object{"processDefinitionId": "parcel", "awaitCompletion": true, "requestTimeout": 1}, "/v2/process-instances")
	unfinished := d.try(start)
	require.Equal(d.t, 504, unfinished.status, unfinished.body)
	key := decode[rest.Problem](d.t, unfinished.body).ProcessInstanceKey

	second := answer[rest.Deployment](d, deployment(remeasured)).Deployments[0].ProcessDefinition.ProcessDefinitionKey
	mappings := []object{{"sourceElementId": "weigh", "targetElementId": "measure"}, {"sourceElementId": "refused", "targetElementId": "refused"}}
	question := object{"sourceProcessDefinitionKey": first, "targetProcessDefinitionKey": second, "mappingInstructions": mappings[:1]}
	proposal := d.must(post(question, "/api/v1/migrations/proposal"))
	require.Contains(d.t, proposal.body, `{"sourceElementId":"refused","targetElementId":"refused",`)
	d.must(post(object{"targetProcessDefinitionKey": second, "mappingInstructions": mappings}, "/v2/process-instances/%d/migration", key))
	d.must(post(object{
		"terminateInstructions": []object{{"elementId": "measure"}}, "activateInstructions": []object{{"elementId": "inspect"}},
	}, "/v2/process-instances/%d/modification", key))
	require.Contains(d.t, d.must(post(nil, "/v2/resources/%d/deletion", second)).body, `"unreachedNodes":[]`)
	useUserTaskRoutes(d, d.waitOf(key, "USER_TASK").Key)

	// How long a start is willing to wait is no part of what its id stands for.
	start.body = strings.Replace(start.body, `"requestTimeout":1`, `"requestTimeout":5000`, 1)
	result := answer[rest.Started](d, start)
	require.Equal(d.t, key, result.ProcessInstanceKey)
	require.JSONEq(d.t, `{"passed": true}`, string(result.Variables))
}

func useUserTaskRoutes(d endpoint, key rest.Key) {
	task := func() rest.UserTask { return read[rest.UserTask](d, "/v2/user-tasks/%d", key) }
	d.must(post(object{"assignee": "ada"}, "/v2/user-tasks/%d/assignment", key))
	d.must(write("PATCH", object{"changeset": object{"priority": 90}}, "/v2/user-tasks/%d", key))
	require.Equal(d.t, []any{"ada", int32(90)}, []any{string(task().Assignee), task().Priority})
	d.must(write("DELETE", nil, "/v2/user-tasks/%d/assignee", key))
	require.Empty(d.t, task().Assignee)
	d.must(post(object{"variables": object{"passed": true}}, "/v2/user-tasks/%d/completion", key))
}

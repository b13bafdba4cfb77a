package e2e

import (
	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
)

// caseModel is the process "case": an ad-hoc subprocess with a worker, around a user task with listeners.
var caseModel = string(bpmntest.Sketch("case", `
agent: adHocSubProcess; job think; listen end archive; with adHoc outputCollection topics outputElement =topic
  ask: userTask; with userTask; listen assigning vet
start -> agent -> end`))

func useAdHocRoutes(d endpoint) {
	d.must(deployment(caseModel))
	key := answer[rest.Started](d, post(object{"processDefinitionId": "case"}, "/v2/process-instances")).ProcessInstanceKey
	agent := d.waitOf(key, "JOB")
	activation := post(object{"elements": []object{{"elementId": "ask", "variables": object{"topic": "fees"}}}},
		"/v2/element-instances/ad-hoc-activities/%d/activation", agent.ElementInstanceKey)
	d.must(activation)
	d.must(activation)
	require.Equal(d.t, 1, causedBy(d.journal(key), activation.id))

	d.must(post(nil, "/v2/user-tasks/%d/completion", d.waitOf(key, "USER_TASK").Key))
	done := object{"result": object{"type": "adHocSubProcess", "isCompletionConditionFulfilled": true}}
	require.Equal(d.t, 404, d.send(post(done, "/v2/jobs/%d/completion", agent.Key)).status, "that job has not seen the result")
	d.must(post(done, "/v2/jobs/%d/completion", d.waitOf(key, "JOB").Key))
	d.must(post(nil, "/v2/jobs/%d/completion", d.waitOf(key, "JOB").Key))
	require.Equal(d.t, "COMPLETED", d.instance(key).State)
	require.JSONEq(d.t, `{"topics": ["fees"]}`, string(d.instance(key).Variables))
}

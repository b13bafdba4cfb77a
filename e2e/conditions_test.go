package e2e

import (
	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
)

const alarmSketch = `
hot: startEvent; when =heat > 30
inspect: userTask; with userTask; listen canceling stand-down
hot -> inspect -> end`

// useConditionalRoute starts an instance by its condition, and cancels it through its task's listener.
func useConditionalRoute(d endpoint) {
	t := d.t
	deploy := func(sketch string) rest.Key {
		return answer[rest.Deployment](d, deploymentOf(file{"alarm.bpmn", bpmntest.Sketch("alarm", sketch)})).Deployments[0].ProcessDefinition.ProcessDefinitionKey
	}
	evaluation := func(body object) request { return post(body, "/v2/conditionals/evaluation") }
	older := deploy("any: startEvent; when =true\nany -> end")
	latest := deploy(alarmSketch)
	require.Empty(t, answer[rest.ConditionalEvaluation](d, evaluation(object{"variables": object{"heat": 3}})).ProcessInstances)
	require.Equal(t, older, answer[rest.ConditionalEvaluation](d, evaluation(object{"processDefinitionKey": older})).ProcessInstances[0].ProcessDefinitionKey)
	require.Equal(t, 404, d.send(evaluation(object{"processDefinitionKey": latest + 1000})).status)

	hot := evaluation(object{"variables": object{"heat": 31, "millraceRequestId": "hot-1"}})
	first := answer[rest.ConditionalEvaluation](d, hot)
	require.Equal(t, first, answer[rest.ConditionalEvaluation](d, hot))
	require.Len(t, first.ProcessInstances, 1)
	require.Equal(t, latest, first.ProcessInstances[0].ProcessDefinitionKey)

	key := first.ProcessInstances[0].ProcessInstanceKey
	d.must(post(nil, "/v2/process-instances/%d/cancellation", key))
	require.Len(t, search[rest.UserTaskPage](d, "user-tasks", object{"state": "CANCELING"}).Items, 1)
	d.must(post(nil, "/v2/jobs/%d/completion", d.nextJob("stand-down").JobKey))
	require.Equal(t, "TERMINATED", d.instance(key).State)
}

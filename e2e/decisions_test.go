package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/examples/models"
	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
	"github.com/millrace-io/millrace/internal/model/dmn/dmntest"
)

func feeFile(version int, tag string) file {
	return file{"fee.dmn", dmntest.Sketch("fees", fmt.Sprintf("fee: =%d; tag %s", version, tag))}
}

func TestEachBindingFindsItsDecision(t *testing.T) {
	t.Parallel()
	c := found(t, 3)
	quote := file{"quote.bpmn", bpmntest.Sketch("quote", `
		own: businessRuleTask; with calledDecision decisionId fee resultVariable own bindingType deployment
		tagged: businessRuleTask; with calledDecision decisionId fee resultVariable tagged bindingType versionTag versionTag stable
		latest: businessRuleTask; with calledDecision decisionId fee resultVariable latest
		start -> own -> tagged -> latest -> end`)}
	require.Contains(t, c.endpoint(0).send(deploymentOf(quote)).body, "deploy the two together")
	c.endpoint(0).must(deploymentOf(quote, feeFile(1, "first")))
	c.endpoint(1).must(deploymentOf(feeFile(2, "stable")))
	third := answer[rest.Deployment](c.endpoint(2), deploymentOf(feeFile(3, "draft"))).Deployments[0].DecisionDefinition

	requireQuotes := func(latest float64) {
		// Enough for every shard to have to log the files.
		for n := range 12 {
			start := post(object{"processDefinitionId": "quote", "awaitCompletion": true}, "/v2/process-instances")
			require.Equal(t, object{"own": 1.0, "tagged": 2.0, "latest": latest}, answer[struct{ Variables object }](c.endpoint(n), start).Variables)
		}
	}
	requireQuotes(3)
	c.endpoint(0).must(post(nil, "/v2/resources/%d/deletion", third.DecisionRequirementsKey))
	requireQuotes(2)
	require.Equal(t, 404, c.endpoint(1).send(post(object{"decisionDefinitionKey": third.DecisionDefinitionKey}, "/v2/decision-definitions/evaluation")).status)

	c.killAll()
	c.revive(c.Nodes...)
	requireQuotes(2)
	c.digests()
}

func useDecisionRoutes(d endpoint) {
	deployed := answer[rest.Deployment](d, deploymentOf(file{"customs.dmn", models.CustomsCheck})).Deployments[1].DecisionDefinition
	parcel := object{"country": "US", "items": []object{{"price": 40, "quantity": 2}}}
	evaluation := answer[object](d, post(object{"decisionDefinitionId": "customs-check", "variables": parcel}, "/v2/decision-definitions/evaluation"))
	require.Equal(d.t, `{"lane":"orange","hold":"PT4H"}`, evaluation["output"])
	require.Len(d.t, evaluation["evaluatedDecisions"], 2)
	require.Equal(d.t, 404, d.send(post(object{"decisionDefinitionId": "unheard-of"}, "/v2/decision-definitions/evaluation")).status)

	require.Equal(d.t, string(models.CustomsCheck), d.must(get("/v2/decision-definitions/%d/xml", deployed.DecisionDefinitionKey)).body)
	require.Equal(d.t, string(models.CustomsCheck), d.must(get("/v2/decision-requirements/%d/xml", deployed.DecisionRequirementsKey)).body)
	require.Equal(d.t, 404, d.send(get("/v2/forms/%d", deployed.DecisionRequirementsKey)).status)
}

func useFormRoutes(d endpoint) {
	const first, second = `{"id": "claim", "components": []}`, `{"id": "claim", "components": [{"type": "text"}]}`
	d.must(deploymentOf(file{"claim.form", []byte(first)}, file{"claim.bpmn", bpmntest.Sketch("claim", `
		own: userTask; with userTask; with formDefinition formId claim bindingType deployment
		latest: userTask; with userTask; with formDefinition formId claim
		bare: userTask; with userTask
		missing: userTask; with userTask; with formDefinition formId appeal
		start -> missing
		start -> own
		start -> latest
		start -> bare`)}))
	key := answer[rest.Deployment](d, deploymentOf(file{"claim.form", []byte(second)})).Deployments[0].Form.FormKey
	require.Equal(d.t, rest.Form{FormID: "claim", Version: 2, FormKey: key, Schema: second, TenantID: "<default>"}, read[rest.Form](d, "/v2/forms/%d", key))

	instance := answer[rest.Started](d, post(object{"processDefinitionId": "claim"}, "/v2/process-instances")).ProcessInstanceKey
	incident := d.waitOf(instance, "INCIDENT")
	require.Equal(d.t, "FORM_NOT_FOUND", read[rest.Incident](d, "/v2/incidents/%d", incident.Key).ErrorType)
	d.must(deploymentOf(file{"appeal.form", []byte(`{"id": "appeal"}`)}))
	d.must(post(nil, "/v2/incidents/%d/resolution", incident.Key))
	tasks := map[string]rest.UserTask{}
	await(d.t, "all tasks are created", func() bool {
		for _, task := range search[rest.UserTaskPage](d, "user-tasks", object{"processInstanceKey": instance}).Items {
			tasks[task.ElementID] = task
		}
		return len(tasks) == 4
	})

	// An open task keeps its form.
	d.must(deploymentOf(file{"claim.form", []byte(`{"id": "claim"}`)}))
	require.EqualValues(d.t, key, tasks["latest"].FormKey)
	require.Equal(d.t, first, read[rest.Form](d, "/v2/user-tasks/%d/form", tasks["own"].UserTaskKey).Schema)
	require.Equal(d.t, second, read[rest.Form](d, "/v2/user-tasks/%d/form", tasks["latest"].UserTaskKey).Schema)
	require.Contains(d.t, d.send(get("/v2/user-tasks/%d/form", tasks["bare"].UserTaskKey)).body, "names no deployed form")
}

package e2e

import (
	"fmt"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
)

const refundSketch = `
start: startEvent; with formDefinition formId intake
inner: subProcess; input amount =2
  check: userTask; with userTask; input note ="mine"
  inner-start -> check
beside: subProcess; input secret =1
  pay: serviceTask; job pay-refund; each item =[1, 2]
  withdrawn: boundaryEvent; on pay; message withdrawn =ref
  beside-start -> pay
call: callActivity; call refund-child
start -> inner
start -> beside
start -> call`

// useLookUpRoutes reads one instance that is at a user task, two jobs and a child all at once.
func useLookUpRoutes(d endpoint) {
	t := d.t
	deployed := answer[rest.Deployment](d, deploymentOf(
		file{"refund.bpmn", bpmntest.Sketch("refund", refundSketch)},
		file{"child.bpmn", bpmntest.Sketch("refund-child", "idle: userTask; with userTask\nstart -> idle")},
		file{"intake.form", []byte(`{"id": "intake"}`)},
	)).Deployments
	refund := deployed[0].ProcessDefinition.ProcessDefinitionKey
	require.True(t, read[rest.ProcessDefinition](d, "/v2/process-definitions/%d", refund).HasStartForm)
	require.Equal(t, "intake", read[rest.Form](d, "/v2/process-definitions/%d/form", refund).FormID)
	require.Equal(t, 204, d.send(get("/v2/process-definitions/%d/form", deployed[1].ProcessDefinition.ProcessDefinitionKey)).status)
	require.Equal(t, 204, d.send(get("/v2/status")).status)

	start := post(object{"processDefinitionId": "refund", "variables": object{"amount": 1, "ref": "R"}}, "/v2/process-instances")
	key := answer[rest.Started](d, start).ProcessInstanceKey
	lookUpTaskVariables(d, d.waitOf(key, "USER_TASK").Key)
	lookUpWaits(d, key)
	lookUpDecisions(d)

	await(t, "the child has started", func() bool { return d.waitOf(key, "CHILD").Key != 0 })
	child := d.waitOf(key, "CHILD").Key
	chain := read[[]rest.Caller](d, "/v2/process-instances/%d/call-hierarchy", child)
	require.Len(t, chain, 2)
	require.Equal(t, []rest.Key{key, child}, []rest.Key{chain[0].ProcessInstanceKey, chain[1].ProcessInstanceKey})

	elements := read[rest.InstanceStatistics](d, "/v2/process-instances/%d/statistics/element-instances", key).Items
	require.Contains(t, elements, rest.ElementStatistics{ElementID: "check", Completed: 1})
	require.Contains(t, elements, rest.ElementStatistics{ElementID: "call", Active: 1})
	failing := rest.ActiveCounts{WithIncident: 1}
	require.Contains(t, answer[rest.ProcessCountPage](d, post(nil, "/v2/process-definitions/statistics/process-instances")).Items,
		rest.ProcessCount{ProcessDefinitionID: "refund", TenantID: "<default>", LatestProcessDefinitionName: "refund", ActiveCounts: failing})
	byVersion := post(object{"filter": object{"processDefinitionId": "refund"}}, "/v2/process-definitions/statistics/process-instances-by-version")
	versions := answer[rest.VersionCountPage](d, byVersion).Items
	require.Len(t, versions, 1)
	require.Equal(t, failing, versions[0].ActiveCounts)

	d.must(post(nil, "/v2/process-instances/%d/incident-resolution", key))
	await(t, "the incident is resolved", func() bool { return !d.instance(key).HasIncident })
}

func lookUpTaskVariables(d endpoint, task rest.Key) {
	variables := func(route string, filter object) (found []string) {
		for _, v := range search[rest.VariablePage](d, fmt.Sprintf("user-tasks/%d/%s", task, route), filter).Items {
			found = append(found, v.Name+"="+v.Value)
		}
		return found
	}
	require.Equal(d.t, []string{"amount=1", `ref="R"`, "amount=2", `note="mine"`}, variables("variables", nil))
	require.Equal(d.t, []string{`ref="R"`, "amount=2", `note="mine"`}, variables("effective-variables", nil))
	require.Equal(d.t, []string{"amount=2"}, variables("effective-variables", object{"name": "amount"}))
	all := search[rest.VariablePage](d, fmt.Sprintf("user-tasks/%d/variables", task), nil).Items
	d.must(post(nil, "/v2/user-tasks/%d/completion", task))
	for _, v := range all { // Two of them are in scopes that have ended now.
		byKey := read[rest.Variable](d, "/v2/variables/%d", v.VariableKey)
		require.Equal(d.t, []any{v.ScopeKey, v.Name, v.Value}, []any{byKey.ScopeKey, byKey.Name, byKey.Value})
	}
	require.Equal(d.t, 404, d.send(get("/v2/variables/%d", all[0].VariableKey^1)).status)
	require.Equal(d.t, []string{`ref="R"`, "amount=2", `note="mine"`}, variables("effective-variables", nil))
}

func lookUpWaits(d endpoint, key rest.Key) {
	t := d.t
	subscriptions := search[rest.SubscriptionPage](d, "message-subscriptions", object{"messageName": "withdrawn"}).Items
	require.Len(t, subscriptions, 1)
	require.Equal(t, []any{key, "withdrawn", "R"}, []any{subscriptions[0].ProcessInstanceKey, subscriptions[0].ElementID, subscriptions[0].CorrelationKey})
	require.Empty(t, search[rest.SubscriptionPage](d, "message-subscriptions", object{"correlationKey": "none", "messageSubscriptionState": "CREATED"}).Items)

	jobs := search[rest.JobPage](d, "jobs", object{"type": "pay-refund"}).Items
	require.Len(t, jobs, 2)
	failed := jobs[0]
	require.Len(t, search[rest.JobPage](d, "jobs", object{"jobKey": failed.JobKey}).Items, 1)
	d.must(post(object{"retries": 0, "errorMessage": "no funds"}, "/v2/jobs/%d/failure", failed.JobKey))
	failed = search[rest.JobPage](d, "jobs", object{"jobKey": failed.JobKey}).Items[0]
	require.Equal(t, []string{"FAILED", "no funds"}, []string{failed.State, string(failed.ErrorMessage)})

	element := read[rest.ElementInstance](d, "/v2/element-instances/%d", failed.ElementInstanceKey)
	require.Equal(t, "no funds", read[rest.Incident](d, "/v2/incidents/%d", element.IncidentKey).ErrorMessage)
	require.Equal(t, 404, d.send(get("/v2/incidents/%d", failed.JobKey)).status)
	d.must(completion(jobs[1].JobKey))
	require.Equal(t, "COMPLETED", read[rest.ElementInstance](d, "/v2/element-instances/%d", jobs[1].ElementInstanceKey).State)
}

func lookUpDecisions(d endpoint) {
	t := d.t
	answer[rest.Deployment](d, deploymentOf(feeFile(1, "")))
	latest := answer[rest.Deployment](d, deploymentOf(feeFile(2, ""))).Deployments[0].DecisionDefinition
	filter := object{"decisionDefinitionId": latest.DecisionDefinitionID}
	require.Len(t, search[rest.DecisionPage](d, "decision-definitions", filter).Items, 2)
	filter["isLatestVersion"] = true
	decision := read[rest.DecisionDefinition](d, "/v2/decision-definitions/%d", latest.DecisionDefinitionKey)
	require.Equal(t, *latest, decision.DeployedDecision)
	require.Equal(t, []rest.DecisionDefinition{decision}, search[rest.DecisionPage](d, "decision-definitions", filter).Items)

	byID := object{"filter": object{"decisionRequirementsId": latest.DecisionRequirementsID}, "page": object{"limit": 1}}
	first := answer[rest.RequirementsPage](d, post(byID, "/v2/decision-requirements/search"))
	byID["page"] = object{"after": first.Page.EndCursor}
	second := answer[rest.RequirementsPage](d, post(byID, "/v2/decision-requirements/search"))
	require.Equal(t, []rest.DeployedRequirements{read[rest.DeployedRequirements](d, "/v2/decision-requirements/%d", latest.DecisionRequirementsKey)}, second.Items)
	require.Equal(t, 404, d.send(get("/v2/decision-requirements/%d", latest.DecisionDefinitionKey)).status)
}

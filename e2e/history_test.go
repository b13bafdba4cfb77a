package e2e

import (
	"fmt"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
	"github.com/millrace-io/millrace/internal/model/dmn/dmntest"
)

const auditSketch = `
rate: businessRuleTask; with calledDecision decisionId rate resultVariable rate
paid: intermediateCatchEvent; message audit-paid =ref
sign: userTask; with userTask; with priorityDefinition priority =urgency
start -> rate -> paid -> sign -> end`

// useHistoryRoutes runs some instances, on whichever shards they fall, and searches what they have done.
func useHistoryRoutes(d endpoint) {
	t := d.t
	answer[rest.Deployment](d, deploymentOf(
		file{"audit.bpmn", bpmntest.Sketch("audit", auditSketch)},
		file{"rates.dmn", dmntest.Sketch("rates", "rate: FIRST\nurgency => rate\n> 50 => 2\n- => 1")},
	))
	var first rest.Key
	for n, urgency := range []int{30, 90, 10, 90, 60} {
		ref := fmt.Sprint("A-", n)
		start := object{"processDefinitionId": "audit", "tags": []string{"audit", ref}, "variables": object{"ref": ref, "urgency": urgency}}
		key := answer[rest.Started](d, post(start, "/v2/process-instances")).ProcessInstanceKey
		d.waitOf(key, "MESSAGE")
		payment := object{"name": "audit-paid", "correlationKey": ref}
		var paid response
		await(t, "the subscription has arrived", func() bool {
			paid = d.send(post(payment, "/v2/messages/correlation"))
			return paid.status != 404
		})
		require.Contains(t, paid.body, fmt.Sprintf(`"processInstanceKey":"%d"`, key))
		if n == 0 {
			require.Equal(t, 404, d.send(post(payment, "/v2/messages/correlation")).status)
		}
		task := d.waitOf(key, "USER_TASK").Key
		if n == 0 {
			first = key
			d.must(post(nil, "/v2/user-tasks/%d/completion", task))
		}
	}

	done := search[rest.UserTaskPage](d, "user-tasks", object{"tags": []string{"audit"}, "state": "COMPLETED"}).Items
	require.Len(t, done, 1)
	require.Equal(t, []any{first, []string{"A-0", "audit"}}, []any{done[0].ProcessInstanceKey, done[0].Tags})
	byVariable := object{"processInstanceVariables": []object{{"name": "urgency", "value": "90"}}}
	require.Len(t, search[rest.UserTaskPage](d, "user-tasks", byVariable).Items, 2)
	require.Equal(t, []rest.Key{first}, keysOf(search[rest.InstancePage](d, "process-instances", object{"tags": []string{"audit", "A-0"}}).Items))
	urgent := object{"variables": []object{{"name": "urgency", "value": "90"}}}
	require.Len(t, search[rest.InstancePage](d, "process-instances", object{"$or": []object{{"tags": []string{"A-0"}}, urgent}}).Items, 3)
	pageThroughSortedTasks(d)

	ofFirst := object{"processInstanceKey": first}
	require.Equal(t, "CORRELATED", search[rest.SubscriptionPage](d, "message-subscriptions", ofFirst).Items[0].MessageSubscriptionState)
	taken := search[rest.CorrelationPage](d, "correlated-message-subscriptions", object{"correlationKey": "A-0"}).Items
	require.Len(t, taken, 1)
	require.Contains(t, d.must(get("/api/v1/messages/%d", taken[0].MessageKey)).body, fmt.Sprint(first))
	evaluations := search[rest.DecisionInstancePage](d, "decision-instances", object{"decisionDefinitionId": "rate", "state": "EVALUATED"}).Items
	require.Len(t, evaluations, 5)
	require.Equal(t, []any{"1", "DECISION_TABLE", int32(1)}, []any{evaluations[0].Result, evaluations[0].DecisionDefinitionType, evaluations[0].DecisionDefinitionVersion})
	d.must(write("PUT", object{"variables": object{"urgency": 0}}, "/v2/element-instances/%d/variables", evaluations[1].ProcessInstanceKey))
	explained := read[rest.ExplainedDecisionInstance](d, "/v2/decision-instances/%s", evaluations[1].DecisionEvaluationInstanceKey)
	require.Equal(t, []any{"2", "90", int32(1)}, []any{explained.Result, explained.EvaluatedInputs[0].InputValue, explained.MatchedRules[0].RuleIndex})
	require.Equal(t, 404, d.send(get("/v2/decision-instances/%d-1", first)).status)
	require.Len(t, read[rest.SequenceFlows](d, "/v2/process-instances/%d/sequence-flows", first).Items, 4)
	require.Equal(t, 404, d.send(get("/v2/process-instances/%d/sequence-flows", first+1)).status)

	expression := post(object{"expression": "=[weight * 2, fee]", "variables": object{"weight": 4}}, "/v2/expression/evaluation")
	require.JSONEq(t, `{"expression": "=[weight * 2, fee]", "result": [8, null], "warnings": [{"message": "there is no variable \"fee\""}], "referencedSecrets": []}`,
		d.must(expression).body)
	mismatch := post(object{"expression": "=weight > 3", "variables": object{"weight": "4"}}, "/v2/expression/evaluation")
	require.Contains(t, d.must(mismatch).body, `gives null for the string \"4\" and the number 3`)
	require.Equal(t, 400, d.send(post(object{"expression": "=1 +"}, "/v2/expression/evaluation")).status)
}

func pageThroughSortedTasks(d endpoint) {
	query := object{"filter": object{"processDefinitionId": "audit"}, "sort": []object{{"field": "priority", "order": "DESC"}}, "page": object{"limit": 2}}
	var priorities []int32
	for {
		page := answer[rest.UserTaskPage](d, post(query, "/v2/user-tasks/search"))
		require.EqualValues(d.t, 5, page.Page.TotalItems)
		if len(page.Items) == 0 {
			break
		}
		for _, task := range page.Items {
			priorities = append(priorities, task.Priority)
		}
		query["page"] = object{"limit": 2, "after": page.Page.EndCursor}
	}
	require.Equal(d.t, []int32{90, 90, 60, 30, 10}, priorities)
}

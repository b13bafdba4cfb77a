package rest

import (
	"strings"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/view/search"
)

type decisionInstanceSearch searchRequest[decisionInstanceFilter]

func searchDecisionInstances(c *call, b *decisionInstanceSearch) *api.Request {
	return (*searchRequest[decisionInstanceFilter])(b).parse(c, api.Search_DECISION_INSTANCES)
}

// A DecisionInstance is one evaluation by a business rule task. The decisions that it required have none.
type DecisionInstance struct {
	DecisionEvaluationInstanceKey string       `json:"decisionEvaluationInstanceKey" doc:"The instance's key, and the version of the event in its journal."`
	DecisionEvaluationKey         Key          `json:"decisionEvaluationKey"`
	State                         string       `json:"state" doc:"EVALUATED or FAILED."`
	EvaluationDate                Time         `json:"evaluationDate"`
	EvaluationFailure             NullableText `json:"evaluationFailure"`
	Result                        string       `json:"result" doc:"JSON in a string."`
	DecisionDefinitionID          string       `json:"decisionDefinitionId"`
	DecisionDefinitionKey         Key          `json:"decisionDefinitionKey"`
	DecisionDefinitionName        string       `json:"decisionDefinitionName"`
	DecisionDefinitionVersion     int32        `json:"decisionDefinitionVersion"`
	DecisionDefinitionType        string       `json:"decisionDefinitionType"`
	RootDecisionDefinitionKey     Key          `json:"rootDecisionDefinitionKey" doc:"The same as decisionDefinitionKey."`
	ElementInstanceKey            NullableKey  `json:"elementInstanceKey"`
	StorageOrdinal                Null         `json:"storageOrdinal"`
	Owner
}

// A DecisionInstancePage is some of the evaluations that a search has found.
type DecisionInstancePage Page[DecisionInstance]

func decisionInstancePageOf(resp *api.Response) DecisionInstancePage {
	return DecisionInstancePage(pageOf(api.Search_DECISION_INSTANCES, resp, decisionInstanceOf))
}

func decisionInstanceOf(item *api.Item) DecisionInstance {
	d := item.Decision
	evaluated := item.DecisionInstance
	return DecisionInstance{
		DecisionEvaluationInstanceKey: api.EvaluationKey(item.Instance.InstanceKey, item.EvaluationNumber()),
		DecisionEvaluationKey:         Key(search.DecisionEvaluationKey(item)),
		State:                         item.State, EvaluationDate: timeOf(item.EndedAt),
		EvaluationFailure: NullableText(evaluated.Failure), Result: string(evaluated.Result),
		DecisionDefinitionID: d.Id, DecisionDefinitionKey: Key(d.Key), DecisionDefinitionName: d.Name, DecisionDefinitionVersion: d.Version,
		DecisionDefinitionType: evaluated.Type, RootDecisionDefinitionKey: Key(d.Key),
		ElementInstanceKey: NullableKey(item.Element.Key), Owner: ownerOf(item.Instance),
	}
}

// An ExplainedDecisionInstance also says how the decision came about.
type ExplainedDecisionInstance struct {
	DecisionInstance
	EvaluatedInputs []evaluatedInput `json:"evaluatedInputs"`
	MatchedRules    []matchedRule    `json:"matchedRules"`
}

// evaluationParameter is the one parameter in a path that is not a number.
const evaluationParameter = "evaluation"

func readDecisionInstance(c *call, _ *noBody) *ExplainedDecisionInstance {
	first, second, _ := strings.Cut(c.r.PathValue(evaluationParameter), "-")
	instance := c.number("instance's key before the hyphen", first)
	number := c.number("number after the hyphen", second)
	op := &api.Search{Kind: api.Search_DECISION_INSTANCES, Explain: true, Conditions: []*api.Condition{
		{Field: api.FieldInstanceKey, Operands: []*api.Operand{{Number: int64(instance)}}},
		{Field: api.FieldEvaluationKey, Operands: []*api.Operand{{Text: api.EvaluationKey(instance, number)}}},
	}}
	return findOnly(c, op, "decision instance", func(item *api.Item) ExplainedDecisionInstance {
		explanation := item.Explanation
		return ExplainedDecisionInstance{decisionInstanceOf(item), list(explanation.GetInputs(), evaluatedInputOf), list(explanation.GetRules(), matchedRuleOf)}
	})
}

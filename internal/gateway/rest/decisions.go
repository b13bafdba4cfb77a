package rest

import (
	"encoding/json"
	"fmt"

	"github.com/millrace-io/millrace/internal/schema/api"
)

type evaluationRequest struct {
	DecisionDefinitionID  string          `json:"decisionDefinitionId,omitempty" doc:"Its latest version. Give either this or decisionDefinitionKey."`
	DecisionDefinitionKey Key             `json:"decisionDefinitionKey,omitempty"`
	Variables             json.RawMessage `json:"variables,omitempty"`
	TenantID              string          `json:"tenantId,omitempty"`
}

func evaluateDecision(_ *call, b *evaluationRequest) *api.Request {
	return &api.Request{Tenant: b.TenantID, Op: &api.Request_EvaluateDecision{EvaluateDecision: &api.EvaluateDecision{
		DecisionId: b.DecisionDefinitionID, DecisionKey: uint64(b.DecisionDefinitionKey), Variables: b.Variables,
	}}}
}

// A DecisionResult is one version of a decision and what it came to.
type DecisionResult struct {
	DecisionDefinitionID      string `json:"decisionDefinitionId"`
	DecisionDefinitionName    string `json:"decisionDefinitionName"`
	DecisionDefinitionVersion int32  `json:"decisionDefinitionVersion"`
	DecisionDefinitionKey     Key    `json:"decisionDefinitionKey"`
	TenantID                  string `json:"tenantId"`
	Output                    string `json:"output" doc:"JSON in a string, as are the values of inputs and outputs."`
}

func decisionResultOf(d *api.Decision, output []byte) DecisionResult {
	return DecisionResult{d.GetId(), d.GetName(), d.GetVersion(), Key(d.GetKey()), api.TenantID(d.GetTenant()), string(output)}
}

type evaluation struct {
	DecisionResult
	DecisionRequirementsID     string              `json:"decisionRequirementsId"`
	DecisionRequirementsKey    Key                 `json:"decisionRequirementsKey"`
	EvaluatedDecisions         []evaluatedDecision `json:"evaluatedDecisions" doc:"The required decisions first."`
	FailedDecisionDefinitionID NullableText        `json:"failedDecisionDefinitionId" doc:"Null unless a decision failed."`
	FailureMessage             NullableText        `json:"failureMessage"`
	// The Java client cannot do without these.
	DecisionInstanceKey   Key `json:"decisionInstanceKey" doc:"Always 0: an evaluation is not stored."`
	DecisionEvaluationKey Key `json:"decisionEvaluationKey" doc:"Always 0."`
}

type evaluatedDecision struct {
	DecisionResult
	DecisionDefinitionType        string           `json:"decisionDefinitionType" doc:"DECISION_TABLE or LITERAL_EXPRESSION."`
	EvaluatedInputs               []evaluatedInput `json:"evaluatedInputs"`
	MatchedRules                  []matchedRule    `json:"matchedRules"`
	DecisionEvaluationInstanceKey string           `json:"decisionEvaluationInstanceKey" doc:"0-N for the Nth decision of this evaluation."`
}

type evaluatedInput struct {
	InputID    string `json:"inputId"`
	InputName  string `json:"inputName"`
	InputValue string `json:"inputValue"`
}

type matchedRule struct {
	RuleID           string            `json:"ruleId"`
	RuleIndex        int32             `json:"ruleIndex" doc:"From 1."`
	EvaluatedOutputs []evaluatedOutput `json:"evaluatedOutputs"`
}

type evaluatedOutput struct {
	OutputID    string `json:"outputId"`
	OutputName  string `json:"outputName"`
	OutputValue string `json:"outputValue"`
	RuleID      string `json:"ruleId"`
	RuleIndex   int32  `json:"ruleIndex"`
}

func evaluationOf(resp *api.Response) evaluation {
	e := resp.GetEvaluation()
	d := e.GetDecision()
	decisions := list(e.GetDecisions(), evaluatedDecisionOf)
	for i := range decisions {
		decisions[i].DecisionEvaluationInstanceKey = fmt.Sprint("0-", i+1)
	}
	return evaluation{
		DecisionResult:         decisionResultOf(d, e.GetOutput()),
		DecisionRequirementsID: d.GetRequirementsId(), DecisionRequirementsKey: Key(d.GetRequirementsKey()),
		EvaluatedDecisions:         decisions,
		FailedDecisionDefinitionID: NullableText(e.GetFailedDecisionId()), FailureMessage: NullableText(e.GetFailureMessage()),
	}
}

func evaluatedDecisionOf(e *api.EvaluatedDecision) evaluatedDecision {
	return evaluatedDecision{
		DecisionResult: decisionResultOf(e.Decision, e.Output), DecisionDefinitionType: e.Type,
		EvaluatedInputs: list(e.Inputs, evaluatedInputOf), MatchedRules: list(e.Rules, matchedRuleOf),
	}
}

func evaluatedInputOf(v *api.EvaluatedValue) evaluatedInput {
	return evaluatedInput{v.Id, v.Name, string(v.Value)}
}

func matchedRuleOf(r *api.MatchedRule) matchedRule {
	outputs := list(r.Outputs, func(v *api.EvaluatedValue) evaluatedOutput {
		return evaluatedOutput{v.Id, v.Name, string(v.Value), r.Id, r.Index}
	})
	return matchedRule{r.Id, r.Index, outputs}
}

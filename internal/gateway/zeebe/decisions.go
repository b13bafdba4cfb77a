package zeebe

import (
	"github.com/millrace-io/millrace/internal/gateway/camunda"
	"github.com/millrace-io/millrace/internal/gateway/zeebepb"
	"github.com/millrace-io/millrace/internal/schema/api"
)

func decisionRequest(in *zeebepb.Question) (*api.Request, error) {
	return &api.Request{Tenant: in.Tenant, Op: &api.Request_EvaluateDecision{EvaluateDecision: &api.EvaluateDecision{
		DecisionId: in.DecisionId, DecisionKey: keyOrNone(in.DecisionKey), Variables: in.Variables,
	}}}, nil
}

func decisionReply(_ *zeebepb.Question, resp *api.Response) *zeebepb.Evaluation {
	e := resp.GetEvaluation()
	d := e.GetDecision()
	return &zeebepb.Evaluation{
		DecisionKey: d.GetKey(), DecisionId: d.GetId(), DecisionName: d.GetName(), DecisionVersion: d.GetVersion(),
		RequirementsId: d.GetRequirementsId(), RequirementsKey: d.GetRequirementsKey(),
		Output: e.GetOutput(), Decisions: camunda.List(e.GetDecisions(), evaluatedDecisionOf),
		FailedDecisionId: e.GetFailedDecisionId(), FailureMessage: e.GetFailureMessage(), Tenant: api.TenantID(d.GetTenant()),
	}
}

func evaluatedDecisionOf(e *api.EvaluatedDecision) *zeebepb.EvaluatedDecision {
	d := e.Decision
	return &zeebepb.EvaluatedDecision{
		Key: d.GetKey(), Id: d.GetId(), Name: d.GetName(), Version: d.GetVersion(), Type: e.Type, Tenant: api.TenantID(d.GetTenant()),
		Output: e.Output, Inputs: camunda.List(e.Inputs, valueOf), Rules: camunda.List(e.Rules, ruleOf),
	}
}

func ruleOf(r *api.MatchedRule) *zeebepb.MatchedRule {
	return &zeebepb.MatchedRule{Id: r.Id, Index: r.Index, Outputs: camunda.List(r.Outputs, valueOf)}
}

func valueOf(v *api.EvaluatedValue) *zeebepb.EvaluatedValue {
	return &zeebepb.EvaluatedValue{Id: v.Id, Name: v.Name, Value: v.Value}
}

package zeebe

import (
	"context"

	"github.com/millrace-io/millrace/internal/gateway/camunda"
	"github.com/millrace-io/millrace/internal/gateway/zeebepb"
	"github.com/millrace-io/millrace/internal/schema/api"
)

func (s *server) EvaluateDecision(ctx context.Context, in *zeebepb.Question) (*zeebepb.Evaluation, error) {
	if err := checkTenants(in.Tenant); err != nil {
		return nil, err
	}
	resp, err := s.ask(ctx, &api.Request{Op: &api.Request_EvaluateDecision{EvaluateDecision: &api.EvaluateDecision{
		DecisionId: in.DecisionId, DecisionKey: keyOrNone(in.DecisionKey), Variables: in.Variables,
	}}})
	if err != nil {
		return nil, err
	}
	e := resp.GetEvaluation()
	d := e.GetDecision()
	return &zeebepb.Evaluation{
		DecisionKey: d.GetKey(), DecisionId: d.GetId(), DecisionName: d.GetName(), DecisionVersion: d.GetVersion(),
		RequirementsId: d.GetRequirementsId(), RequirementsKey: d.GetRequirementsKey(),
		Output: e.GetOutput(), Decisions: camunda.List(e.GetDecisions(), evaluatedDecisionOf),
		FailedDecisionId: e.GetFailedDecisionId(), FailureMessage: e.GetFailureMessage(), Tenant: camunda.DefaultTenant,
	}, nil
}

func evaluatedDecisionOf(e *api.EvaluatedDecision) *zeebepb.EvaluatedDecision {
	d := e.Decision
	return &zeebepb.EvaluatedDecision{
		Key: d.GetKey(), Id: d.GetId(), Name: d.GetName(), Version: d.GetVersion(), Type: e.Type, Tenant: camunda.DefaultTenant,
		Output: e.Output, Inputs: camunda.List(e.Inputs, valueOf), Rules: camunda.List(e.Rules, ruleOf),
	}
}

func ruleOf(r *api.MatchedRule) *zeebepb.MatchedRule {
	return &zeebepb.MatchedRule{Id: r.Id, Index: r.Index, Outputs: camunda.List(r.Outputs, valueOf)}
}

func valueOf(v *api.EvaluatedValue) *zeebepb.EvaluatedValue {
	return &zeebepb.EvaluatedValue{Id: v.Id, Name: v.Name, Value: v.Value}
}

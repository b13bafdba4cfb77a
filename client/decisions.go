package client

import (
	"context"
	"encoding/json"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// A Decision is one version of a DMN decision.
type Decision struct {
	Key     int64
	ID      string
	Version int32
	// RequirementsKey is the key of its file, by which it is deleted.
	RequirementsKey int64
}

func decisionOf(d *api.Decision) Decision {
	return Decision{Key: int64(d.GetKey()), ID: d.GetId(), Version: d.GetVersion(), RequirementsKey: int64(d.GetRequirementsKey())}
}

// A Form is one version of a form.
type Form struct {
	Key     int64
	ID      string
	Version int32
}

func formOf(f *api.Form) Form { return Form{Key: int64(f.Key), ID: f.Id, Version: f.Version} }

// EvaluateRequest names a decision either by DecisionID, for its latest version, or by DecisionKey.
type EvaluateRequest struct {
	DecisionID  string
	DecisionKey int64
	Variables   any
}

// An Evaluation is the result of Evaluate.
type Evaluation struct {
	Decision Decision
	// Output is null if the decision failed, and Failure then says why.
	Output  json.RawMessage
	Failure string
}

// Evaluate evaluates a decision. Nothing is stored.
func (c *Client) Evaluate(ctx context.Context, r EvaluateRequest) (Evaluation, error) {
	variables, err := encode(r.Variables)
	if err != nil {
		return Evaluation{}, invalid(err)
	}
	op := &api.EvaluateDecision{DecisionId: r.DecisionID, DecisionKey: uint64(r.DecisionKey), Variables: variables}
	resp, err := c.call(ctx, &api.Request{Op: &api.Request_EvaluateDecision{EvaluateDecision: op}}, 0)
	e := resp.GetEvaluation()
	return Evaluation{decisionOf(e.GetDecision()), e.GetOutput(), e.GetFailureMessage()}, err
}

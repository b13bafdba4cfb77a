package dmn

import (
	"cmp"
	"fmt"

	"github.com/millrace-io/millrace/internal/model/feel"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// maxExplained bounds an explanation. Beyond it, values show as null and matched rules are left out.
const maxExplained = maxResult

const maxResult = 1 << 20

var jsonNull = []byte("null")

// storable returns a result as JSON, if a variable can hold it.
func storable(value feel.Value) ([]byte, error) {
	json, err := feel.AppendJSON(nil, value)
	if len(json) > maxResult {
		return nil, fmt.Errorf("the result is %d bytes and the limit is %d: return less", len(json), maxResult)
	}
	return json, err
}

// Explain says which inputs each decision saw and which of its rules matched.
// deployed gives the version of a decision that was used.
func (o Outcome) Explain(deployed func(id string) *api.Decision) *api.Evaluation {
	x := explainer{room: maxExplained}
	evaluation := &api.Evaluation{Output: o.Output}
	for _, f := range o.trail {
		evaluation.Decisions = append(evaluation.Decisions, x.finding(f, deployed(f.decision.ID)))
	}
	if o.Failure != nil {
		evaluation.Output = jsonNull
		evaluation.FailedDecisionId = o.trail[len(o.trail)-1].decision.ID
		evaluation.FailureMessage = o.Failure.Error()
	}
	return evaluation
}

type explainer struct{ room int }

func (x *explainer) finding(f *finding, deployed *api.Decision) *api.EvaluatedDecision {
	d := &api.EvaluatedDecision{Decision: deployed, Type: f.decision.Type(), Output: x.json(f.value)}
	t := f.decision.table
	if t == nil {
		return d
	}
	for i, value := range f.inputs {
		d.Inputs = append(d.Inputs, x.column(t.inputs[i].id, t.inputs[i].label, value))
	}
	for _, m := range f.matches {
		x.room -= len(m.rule.id) + 1
		if x.room < 0 {
			break
		}
		matched := &api.MatchedRule{Id: m.rule.id, Index: int32(m.rule.number)}
		for i, out := range t.outputs {
			matched.Outputs = append(matched.Outputs, x.column(out.id, cmp.Or(out.label, out.name), m.values[i]))
		}
		d.Rules = append(d.Rules, matched)
	}
	return d
}

func (x *explainer) column(id, name string, value feel.Value) *api.EvaluatedValue {
	x.room -= len(id) + len(name)
	return &api.EvaluatedValue{Id: id, Name: name, Value: x.json(value)}
}

func (x *explainer) json(value feel.Value) []byte {
	if x.room < 0 {
		return jsonNull
	}
	json, err := feel.AppendJSON(nil, value)
	x.room -= len(json)
	if err != nil || x.room < 0 {
		return jsonNull
	}
	return json
}

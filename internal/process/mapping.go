package process

import (
	"github.com/millrace-io/millrace/internal/api"
	"github.com/millrace-io/millrace/internal/bpmn"
	"github.com/millrace-io/millrace/internal/variables"
)

// stageInputs leaves the mapped variables visible to the element's other
// expressions, though they are not written yet.
func (r *Runner) stageInputs(t *token) *failure {
	if len(t.element.Inputs) == 0 {
		return nil
	}
	doc, f := r.mapVariables(t.element.Inputs, nil)
	if f != nil {
		return f
	}
	inputs := write{t, doc}
	if !r.inst.fits([]write{inputs}, 0) {
		return noRoom()
	}
	r.staged = append(r.staged, inputs.event())
	return nil
}

// writeResult hands on what an element leaves behind, unless that has gone
// straight to the instance.
func (r *Runner) writeResult(t *token) *failure {
	var writes []write
	switch {
	case len(t.element.Outputs) > 0:
		r.scope.reset(t)
		doc, f := r.mapVariables(t.element.Outputs, t.parent)
		if f != nil {
			return f
		}
		writes = r.spread(t.parent, doc)
	case t.held != nil:
		writes = r.spread(t, t.held)
	default:
		return nil
	}
	if !r.inst.fits(writes, t.keeps()) {
		return noRoom()
	}
	r.write(writes)
	return nil
}

// mapVariables evaluates mappings in order, each seeing the ones before it. A
// nested target is merged into the variable that into sees, if there is one.
func (r *Runner) mapVariables(mappings []bpmn.Mapping, into *token) ([]byte, *failure) {
	mapped := &r.scope.mapped
	for _, m := range mappings {
		doc, f := r.mapVariable(m, into)
		if f != nil {
			return nil, &failure{ioMappingError, f.message}
		}
		if mapped.set(doc); mapped.bound > api.MaxInstanceVariables {
			return nil, noRoom()
		}
	}
	return mapped.document(), nil
}

func (r *Runner) mapVariable(m bpmn.Mapping, into *token) (doc []byte, f *failure) {
	var value []byte
	if m.Source.Expression == nil {
		value = variables.AppendString(nil, []byte(m.Source.Static))
	} else if value, f = r.evaluateJSON(m.Source.Expression); f != nil {
		return nil, f
	}
	name := m.Target[0]
	if len(m.Target) > 1 {
		if r.work > maxWork {
			return nil, tooMuchWork()
		}
		old := r.scope.mapped.get(name)
		if old == nil {
			old = into.lookup(name)
		}
		value = variables.SetPath(old, m.Target[1:], value)
		r.work += len(m.Target) * len(value) / bytesPerWork
	}
	return document(name, value)
}

// document returns a normalized document of one variable.
func document(name string, value []byte) ([]byte, *failure) {
	doc, err := variables.Normalize(variables.Append(nil, []byte(name), value))
	if err != nil {
		return nil, fail(extractValueError, "the value of %q cannot be stored: %v", name, err)
	}
	return doc, nil
}

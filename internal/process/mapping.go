package process

import (
	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/model/variables"
	"github.com/millrace-io/millrace/internal/schema/api"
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

// resultWrites returns the writes that leaving an element makes, apart from a result that went
// straight to the instance. For an item of a multi-instance, r.scope sees them afterwards.
func (r *Runner) resultWrites(t *token) ([]write, *failure) {
	if t.listeners.stage.isLeaving() {
		r.scope.reset(t)
		return nil, nil // They were made before the first listener ran.
	}
	if len(t.element.Outputs) == 0 && t.held == nil && t.item == 0 && t.loop == nil && t.element.AdHoc == nil {
		return nil, nil
	}
	if len(r.step) > maxStepBytes {
		return nil, tooMuchWork()
	}
	r.scope.reset(t)
	if t.element == r.loan.catch {
		r.scope.lent.set(r.loan.doc)
	}
	from := t.parent
	doc := t.held
	if t.element.AdHoc != nil {
		doc = t.adHocResults()
		r.scope.mapped.set(doc)
	}
	var f *failure
	switch {
	case len(t.element.Outputs) > 0:
		if t.item > 0 {
			from = t // They may set its output element.
		}
		doc, f = r.mapVariables(t.element.Outputs, from)
	case t.loop != nil && t.element.Loop.Results != "":
		doc = variables.Append(nil, []byte(t.element.Loop.Results), t.loop.collection(0, nil))
	case t.element.AdHoc != nil:
	default:
		from = t
		r.scope.mapped.set(doc)
	}
	if f != nil {
		return nil, f
	}
	writes := r.spread(from, doc)
	if len(writes) > 0 && !r.inst.fits(writes, t.localBytes()) {
		return nil, noRoom()
	}
	return writes, nil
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
		mapped.set(doc)
		if mapped.bound > api.MaxInstanceVariables {
			return nil, noRoom()
		}
	}
	return mapped.document(), nil
}

func (r *Runner) mapVariable(m bpmn.Mapping, into *token) (doc []byte, f *failure) {
	var value []byte
	if m.Source.Expression == nil {
		value = variables.AppendString(nil, []byte(m.Source.Static))
	} else {
		value, f = r.evaluateJSON(m.Source.Expression)
		if f != nil {
			return nil, f
		}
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

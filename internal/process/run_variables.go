package process

import (
	"slices"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/model/feel"
	"github.com/millrace-io/millrace/internal/model/variables"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// This file decides to which scopes a step writes variables, and evaluates input and output mappings.

// A write is variables on their way to one scope.
type write struct {
	scope *token
	doc   []byte
}

func (w write) destination() destination {
	if w.scope.parent == nil {
		return toInstance
	}
	return toLocals
}

func (w write) event() event {
	return event{kind: variablesSet, element: w.scope.element, subject: w.scope.id, variables: w.doc, destination: w.destination()}
}

func (r *Runner) write(writes []write) {
	for _, w := range writes {
		e := w.event()
		r.emit(&e)
	}
}

// emitWithWrites emits an event about t that brings variables, and makes the writes that those turn into.
func (r *Runner) emitWithWrites(t *token, e *event, writes []write) {
	e.destination = nowhere
	if len(writes) == 1 && (writes[0].scope == t || writes[0].scope == &r.inst.root) {
		e.destination = writes[0].destination()
		writes = nil
	}
	r.emitAbout(t, e)
	r.write(writes)
}

// spread applies Camunda's propagation: a variable goes to the first scope, from
// the given one outwards, that has its name, and otherwise to the instance. The
// result is valid until the next call.
func (r *Runner) spread(scope *token, doc []byte) []write {
	r.writes = r.writes[:0]
	for ; scope.parent != nil; scope = scope.parent {
		if scope.variables.empty() {
			continue
		}
		// This counts against the batch, but not against the step, whose later expressions would
		// otherwise run out of budget.
		r.earlierWork += len(doc) / bytesPerWork
		var local, rest []byte
		for name, value := range variables.All(doc) {
			if scope.variables.sizeOf(string(name)) > 0 {
				local = variables.Append(local, name, value)
			} else {
				rest = variables.Append(rest, name, value)
			}
		}
		if local != nil {
			r.writes = append(r.writes, write{scope, local})
			doc = rest
		}
	}
	if len(doc) > 0 {
		r.writes = append(r.writes, write{scope, doc})
	}
	return r.writes
}

// route decides where an element's result goes, and reports whether the instance has room for it
// once freed bytes are released. A result that does not fit stays pending until an operator makes
// room. Pending results may take as many bytes again as the limit; beyond that the result goes nowhere.
func (r *Runner) route(element *bpmn.Element, scope *token, doc []byte, freed int) (to destination, fits bool) {
	switch {
	case len(doc) == 0:
		return toInstance, true
	case len(element.Outputs) > 0:
		to = toMappings
		fits = true
	default:
		writes := r.spread(scope, doc)
		to = toPendingResult
		fits = r.inst.fits(writes, freed)
		// An event subprocess's input mappings have not run yet, so it is not known which names are local
		// to it.
		unmapped := element.Kind == bpmn.StartEvent && len(element.Scope.Inputs) > 0
		if fits && writes[0].destination() == toInstance && !unmapped {
			return toInstance, true
		}
	}
	if r.inst.localBytes+len(doc)-freed > api.MaxInstanceVariables {
		return nowhere, false
	}
	return to, fits
}

// fits reports whether writes keep the instance within its limit. Those that
// shrink it always do, so an instance that is over the limit can be mended.
func (inst *Instance) fits(writes []write, freed int) bool {
	most := 0
	for _, w := range writes {
		most += len(w.doc)
	}
	if inst.root.variables.bound+inst.localBytes+most-freed <= api.MaxInstanceVariables {
		return true
	}
	growth := 0
	for _, w := range writes {
		growth += w.scope.variables.growth(w.doc)
	}
	return growth <= 0 || inst.hasRoom(growth-freed)
}

func (inst *Instance) hasRoom(size int) bool {
	room := api.MaxInstanceVariables - inst.localBytes - size
	return inst.root.variables.bound <= room || inst.root.variables.size() <= room
}

const overLimit = "the instance's variables and waiting messages would exceed %d bytes: "

func tooLarge() *Refusal {
	return refuse(api.Code_TOO_LARGE, overLimit+"keep large data elsewhere and pass a reference to it", api.MaxInstanceVariables)
}

func noRoom() *failure {
	return fail(variablesTooLarge, overLimit+"set some variables to null, then resolve this", api.MaxInstanceVariables)
}

func resultDropped() *failure {
	return fail(variablesTooLarge, overLimit+"this element's result is only in the journal; "+
		"set the variables that are needed from it, then resolve this", api.MaxInstanceVariables)
}

// expect refuses a conditional write unless t sees each variable of a document with that value. Null stands for none too.
func (t *token) expect(doc []byte) *Refusal {
	for name, expected := range variables.All(doc) {
		value := t.stored(string(name))
		if value == nil {
			value = null
		}
		if !isSameValue(value, expected) {
			return refuse(api.Code_INVALID_STATE, "the variable %q does not have the expected value: read it again", name)
		}
	}
	return nil
}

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
	e := inputs.event()
	if mayFailOnceEntered(t.element) {
		e.text = t.valuesBefore(doc)
	}
	r.staged = append(r.staged, e)
	return nil
}

// mayFailOnceEntered reports whether an element asks for something whose failure has it entered again.
func mayFailOnceEntered(e *bpmn.Element) bool {
	return e.Call != nil || e.Decision != nil || e.Kind == bpmn.Throw || e.Kind == bpmn.EventSubProcess ||
		e.Kind == bpmn.HumanTask && e.UserTask.Form.ID != (bpmn.Text{})
}

// valuesBefore returns a document with a list for each variable of doc. The list has the variable's present
// value among t's own, or is empty.
func (t *token) valuesBefore(doc []byte) string {
	var before []byte
	for name := range variables.All(doc) {
		before = variables.Append(before, name, slices.Concat([]byte("["), t.variables.get(string(name)), []byte("]")))
	}
	return string(before)
}

// raiseToEnterAgain gives an element that has been entered an incident whose resolution enters it again. It first
// undoes the input mappings, which would otherwise read their own results. After a listener they do not run again.
func (r *Runner) raiseToEnterAgain(t *token, f *failure) {
	if t.unmapped != "" && t.listeners.stage != starting {
		r.emitAbout(t, &event{kind: inputsWithdrawn})
	}
	r.raise(t, f)
}

// resultWrites returns the writes that leaving an element makes, apart from a result that went
// straight to the instance. If there are any, or t is an item of a multi-instance, r.scope sees them afterwards.
func (r *Runner) resultWrites(t *token) ([]write, *failure) {
	if t.listeners.stage.isLeaving() {
		r.resetScope(t)
		return nil, nil // They were made before the first listener ran.
	}
	if len(t.element.Outputs) == 0 && t.pendingResult == nil && t.resultNames == nil && t.item == 0 && t.loop == nil && t.element.AdHoc == nil {
		return nil, nil
	}
	if len(r.step) > maxStepBytes {
		return nil, tooMuchWork()
	}
	r.resetScope(t)
	if t.element == r.transientVariables.catch {
		r.scope.transient.set(r.transientVariables.doc)
	}
	from := t.parent
	doc := t.pendingResult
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
		r.scope.transient.set(t.pendingResult) // A migration has added the mappings since the result came.
		doc, f = r.mapVariables(t.element.Outputs, from)
	case t.resultNames != nil: // A migration has removed the mappings since the result came.
		doc = t.withLocalResult(doc)
		r.scope.mapped.set(doc)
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
	if kind := t.element.Kind; len(t.element.Outputs) == 0 && kind != bpmn.ScriptTask && kind != bpmn.DecisionTask { // Otherwise the model names the variables.
		writes = sparingCollections(writes)
	}
	if len(writes) > 0 && !r.inst.fits(writes, t.localBytes()) {
		return nil, noRoom()
	}
	return writes, nil
}

// withLocalResult adds to doc the part of t's result that is local only for the sake of its output mappings.
func (t *token) withLocalResult(doc []byte) []byte {
	if call := t.element.Call; call != nil && !call.AllUp {
		return doc // Without mappings, the child's variables would not have come back.
	}
	doc = slices.Clone(doc)
	for name := range variables.All(t.resultNames) {
		doc = variables.Append(doc, name, t.variables.get(string(name)))
	}
	return doc
}

// mapVariables evaluates mappings in order, like the entries of one FEEL context. A source sees the element's variables,
// in which each earlier target has its new value with its FEEL type, and nothing else has changed.
//
// What is written is another matter. A nested target of an output mapping is merged into the variable that into sees.
// For input mappings into is nil: they make a new variable, which hides the old one once its last member is mapped.
func (r *Runner) mapVariables(mappings []bpmn.Mapping, into *token) ([]byte, *failure) {
	var results store
	var values []feel.Value
	defer func() { r.scope.assigned = nil }()
	for i, m := range mappings {
		value, doc, f := r.mapVariable(m, &results, into)
		if f != nil {
			return nil, &failure{ioMappingError, f.message}
		}
		results.set(doc)
		if r.scope.mapped.bound+results.bound > api.MaxInstanceVariables {
			return nil, noRoom()
		}
		if i+1 < len(mappings) {
			values = append(values, value)
			r.scope.assign(mappings, values, into == nil)
		}
	}
	r.scope.mapped.set(results.document())
	return r.scope.mapped.document(), nil
}

// assign shows the later sources the last of values, which are those of the first mappings.
func (s *expressionScope) assign(mappings []bpmn.Mapping, values []feel.Value, areInputs bool) {
	if s.assigned == nil {
		s.assigned = new(feel.Assignments)
	}
	last := len(values) - 1
	s.assigned.Target = mappings[last+1].Target
	target := mappings[last].Target
	sameVariable := func(m bpmn.Mapping) bool { return m.Target[0] == target[0] }
	if !areInputs || len(target) == 1 || slices.ContainsFunc(mappings[last+1:], sameVariable) {
		s.assigned.Assign(target, values[last])
		return
	}
	s.assigned.Assign(target[:1], nil)
	for i, value := range values {
		if sameVariable(mappings[i]) {
			s.assigned.Assign(mappings[i].Target, value)
		}
	}
}

// mapVariable returns the value of a mapping's source, and a document with the whole variable of its target.
func (r *Runner) mapVariable(m bpmn.Mapping, results *store, into *token) (value feel.Value, doc []byte, f *failure) {
	value, f = r.evaluateText(m.Source)
	if f != nil {
		return nil, nil, f
	}
	var json []byte
	if m.Source.Expression == nil {
		json = variables.AppendString(nil, []byte(m.Source.Static))
	} else {
		json, f = r.encodeResult(m.Source.Expression, value)
	}
	if f == nil && into == nil {
		f = r.refuseSpelledSecrets(m, json)
	}
	if f != nil {
		return nil, nil, f
	}
	name := m.Target[0]
	if len(m.Target) > 1 {
		if !r.mayEvaluate() {
			return nil, nil, tooMuchWork()
		}
		old := results.get(name)
		if old == nil {
			old = r.scope.mapped.get(name)
		}
		if old == nil && into != nil {
			old = into.stored(name)
		}
		json = variables.SetPath(old, m.Target[1:], json)
		r.chargeExpression(len(m.Target) * len(json) / bytesPerWork)
	}
	doc, f = document(name, json)
	return value, doc, f
}

// document returns a normalized document of one variable.
func document(name string, value []byte) ([]byte, *failure) {
	doc, err := variables.Normalize(variables.Append(nil, []byte(name), value))
	if err != nil {
		return nil, fail(extractValueError, "the value of %q cannot be stored: %v", name, err)
	}
	return doc, nil
}

// A result that goes to several scopes is pending until its element is left. If an incident or a listener puts that off, the result
// must not come back days later, over values that are newer.

// flushPendingResult writes the result of an element that cannot be left yet, if nothing else keeps it from being written.
func (r *Runner) flushPendingResult(t *token) {
	if t.pendingResult == nil || t.pendingIsCopy || len(t.element.Outputs) > 0 || t.resultNames != nil {
		return
	}
	if writes, f := r.resultWrites(t); f == nil && r.inst.fits(writes, len(t.pendingResult)) {
		r.emitAbout(t, &event{kind: variablesSet, destination: toPendingResult})
		r.write(writes)
		r.keepPendingCopy(t, writes...)
	}
}

// supersedePendingResults is called after a client's writes. It takes those variables out of the results that are still pending.
func (r *Runner) supersedePendingResults(writes []write) {
	if !r.inst.HasOwnIncident() && r.inst.leaving == 0 && !slices.ContainsFunc(r.inst.Model.Elements, mayHavePendingResultAtStart) {
		return
	}
	for _, w := range writes {
		r.supersedeWithin(w.scope, w.scope, variables.IndexOf(w.doc))
	}
}

// mayHavePendingResultAtStart reports whether an element is a start event whose variables may have to wait for a listener, or for input
// mappings that wait for a termination.
func mayHavePendingResultAtStart(e *bpmn.Element) bool {
	return mayShadow(e) || e.StartsEventSubProcess() && !e.NonInterrupting && len(e.Scope.Inputs) > 0
}

func (r *Runner) supersedeWithin(t, scope *token, written variables.Index) {
	r.earlierWork++
	if t.pendingResult != nil && (t.incident != nil || t.termination.awaited > 0 || t.id == r.inst.leaving || t.listeners.stage == startingScope) {
		r.dropFromPendingResult(t, scope, written)
	}
	r.inst.loadChildren(t)
	for child := t.newestChild; child != nil; child = child.older {
		r.supersedeWithin(child, scope, written)
	}
}

// dropFromPendingResult takes out of t's pending result the variables that have been written to a scope.
func (r *Runner) dropFromPendingResult(t, scope *token, written variables.Index) {
	r.earlierWork += len(t.pendingResult) / bytesPerWork
	var rest []byte
	superseded := false
	for name, value := range variables.All(t.pendingResult) {
		if written[string(name)] != nil && t.propagatesTo(string(name)) == scope {
			superseded = true
		} else {
			rest = variables.Append(rest, name, value)
		}
	}
	if superseded {
		r.emitAbout(t, &event{kind: variablesSet, variables: rest, destination: toPendingResult})
	}
}

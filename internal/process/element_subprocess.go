package process

import (
	"bytes"
	"slices"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/model/feel"
	"github.com/millrace-io/millrace/internal/model/variables"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// activate makes a token that did not arrive by a flow. The caller enters it.
func (r *Runner) activate(scope *token, element *bpmn.Element) *token {
	r.work += elementWork
	placed := event{kind: elementPlaced, element: element, subject: scope.id, key: r.scopeKey(element)}
	if element.IsJoin() && scope.waitsAt(element) {
		placed.number = takesJoined
	}
	// Had it had a path, it would have completed when it became empty.
	if element.Kind == bpmn.EventSubProcess && scope.element.AdHoc != nil && scope.children == 0 && !scope.awaitsActivations() {
		placed.number = beforeAnyPath
	}
	r.emit(&placed)
	return r.inst.newestToken()
}

// scopeKey returns a new key if an element is a scope, so that clients can set its variables, or is to wait and can have no computed key.
// After a rollback, versions come again, and so would computed keys. Every element of an older instance then gets a new one.
func (r *Runner) scopeKey(element *bpmn.Element) uint64 {
	if !r.inst.needsKeyAtActivation(element) && !r.host.PredatesRollback(r.inst.Key) {
		return 0
	}
	return r.host.NextKey(r.inst.Key, r.inst.lastKey)
}

// open is depart for a start event. A scope's event subprocesses begin to wait only then, so that they see the trigger's
// variables and what the start event has mapped. Until that has succeeded, an incident is not one of leaving.
func (r *Runner) open(start *token) {
	if r.isQuarantined() { // The scope's input mappings come before leave.
		r.raise(start, &stoppedForPanic)
		return
	}
	scope := start.parent
	entered, f := r.enterByStartEvent(start)
	if entered {
		r.keepOwnValues(start)
		f = r.leave(start, catchesOf(scope.element, true))
	}
	switch {
	case f != nil:
		if entered && scope.unmapped != "" && start.listeners.stage != startingScope {
			r.emitAbout(scope, &event{kind: inputsWithdrawn})
		}
		r.raise(start, f)
	case entered:
		r.settle(scope)
	default:
		r.flushPendingResult(start)
	}
}

// enterByStartEvent maps the inputs of a process or an event subprocess, and runs its next start listener, or does neither.
// It reports whether no listener was left.
func (r *Runner) enterByStartEvent(start *token) (entered bool, _ *failure) {
	scope := start.parent
	if scope.element.Kind == bpmn.SubProcess || len(scope.element.Inputs) == 0 && scope.element.Listeners == nil {
		return true, nil
	}
	r.resetScope(scope)
	r.staged = r.staged[:0]
	if start.listeners.stage != startingScope {
		if f := r.stageInputs(scope); f != nil {
			return false, f
		}
	}
	r.scope.token = start // With output mappings, a message's variables are there.
	if listener := start.nextListener(startingScope); listener != nil {
		return false, r.runListener(start, startingScope, listener)
	}
	r.emitStaged()
	return true, nil
}

// catchesOf returns either the start events of a scope's event subprocesses, or the other events that it waits for.
func catchesOf(scope *bpmn.Element, startEvents bool) []*bpmn.Element {
	isOther := func(e *bpmn.Element) bool { return (e.Kind == bpmn.StartEvent) != startEvents }
	if !slices.ContainsFunc(scope.Catches, isOther) {
		return scope.Catches
	}
	return slices.DeleteFunc(slices.Clone(scope.Catches), isOther)
}

func (r *Runner) enterSubProcess(t *token) *failure {
	f := r.stageWaits(t, catchesOf(t.element, false))
	if f == nil {
		r.emitStaged()
		r.enter(r.activate(t, t.element.Start))
	}
	return f
}

// settle is called when a token in a scope has ended. It fires the joins that are ready, or
// completes the scope if it is empty. The instance itself is completed by run.
func (r *Runner) settle(scope *token) {
	isEmpty := len(scope.joined) == 0 && scope.children == 0 && scope.parent != nil && !scope.awaitsActivations()
	var tokenContext TokenContext
	if scope.parent != nil || r.inst.endMatters() && (scope.children > 0 || r.TokenContext() != "") {
		tokenContext = r.arriveAtJoin(scope.id, nil, isEmpty)
	}
	switch {
	case len(scope.joined) > 0:
		r.openJoins(scope)
	case isEmpty && !r.isKeptFromEnding(scope):
		r.withContext(tokenContext, func() { r.depart(scope) })
	}
}

func (r *Runner) enterTerminateEnd(t *token) {
	r.emitStaged()
	r.emptyFor(t.parent, t, t)
	r.arriveAtJoin(t.parent.id, nil, true) // The scope ends without waiting for any other token.
	r.complete(t)
}

func (r *Runner) discardFlows(scope *token) {
	r.work += len(r.inst.arrivals)
	if len(scope.joined) > 0 || slices.ContainsFunc(r.inst.arrivals, func(a arrival) bool { return a.scope.within(scope) }) {
		r.emitAbout(scope, &event{kind: flowsDiscarded})
	}
}

// An ad-hoc subprocess begins a path for each element that its model, a client or its worker activates. A
// path is a scope of its own, and its first element waits in the queue of arrivals. So a step can pause
// between any two paths.

// maxActivations bounds the paths that are begun at once.
const maxActivations = 1000

// pathLoad is what a new path adds to the load: its scope and an arrival.
const pathLoad = 2

func (r *Runner) enterAdHoc(t *token) (f *failure) {
	model := t.element.AdHoc
	if !r.inst.hasRoom(r.scope.mapped.bound + len(model.Locals)) {
		return noRoom()
	}
	r.staged = append(r.staged, write{t, model.Locals}.event())
	r.scope.mapped.set(model.Locals)
	r.work += len(model.Locals) / bytesPerWork
	var created event
	var initial []*bpmn.Element
	switch {
	case t.element.Job != nil:
		created, f = r.evaluateJob(t.element.Job)
	case model.Initial != nil:
		initial, f = r.evaluateActivations(model)
	}
	if f == nil {
		f = r.awaitEvents(t)
	}
	if f != nil {
		return f
	}
	if t.element.Job != nil {
		r.emitAbout(t, r.withKeys(t, &created))
	}
	for _, element := range initial {
		r.beginPath(t, element, nil)
	}
	return nil
}

func (r *Runner) evaluateActivations(model *bpmn.AdHoc) (elements []*bpmn.Element, f *failure) {
	const what = "collection of active elements"
	value, f := r.evaluate(model.Initial)
	if f != nil {
		return nil, f
	}
	ids, isList := value.(feel.List)
	if !isList || len(ids) > maxActivations {
		return nil, r.wrongType(what, model.Initial, value, "a list of at most 1,000 ids")
	}
	for _, id := range ids {
		element := model.Activatable[textOf(id)]
		if element == nil {
			return nil, r.wrongType("item of the "+what, model.Initial, id, "the id of an element inside the subprocess that has no incoming flow")
		}
		elements = append(elements, element)
	}
	if size := len(elements) * len(pathLocals(model)); size > 0 && !r.inst.hasRoom(r.scope.mapped.bound+size) {
		return nil, noRoom()
	}
	return elements, r.inst.admit(pathLoad * len(elements))
}

// pathLocals declares the variable of a path's result, so that paths that run side by side do not overwrite each other's.
func pathLocals(model *bpmn.AdHoc) []byte {
	if model.ResultPath == nil {
		return nil
	}
	return variables.Append(nil, []byte(model.ResultPath[0]), null)
}

// beginPath sends a token to an element, in a new scope that has some variables.
func (r *Runner) beginPath(subprocess *token, element *bpmn.Element, doc []byte) {
	model := subprocess.element.AdHoc
	path := r.activate(subprocess, model.Path)
	var locals store
	locals.set(pathLocals(model))
	locals.set(doc)
	if !locals.empty() {
		r.write([]write{{path, locals.document()}})
	}
	r.emit(&event{kind: adHocPathBegun, element: element, subject: path.id})
}

// leaveAdHocChild is leave for a path or an event subprocess in an ad-hoc subprocess.
func (r *Runner) leaveAdHocChild(t *token, writes []write) (f *failure) {
	subprocess := t.parent
	model := subprocess.element.AdHoc
	if len(writes) == 0 {
		r.resetScope(t)
	}
	if t.element.Kind == bpmn.AdHocPath && model.Result != nil {
		writes, f = r.collectPathResult(subprocess)
		if f != nil {
			return f
		}
	}

	r.scope.token = subprocess
	var done bool
	var created event
	// A job that has an incident, or whose error is with the parent, will be offered again by itself.
	needsJob := subprocess.element.Job != nil && !subprocess.interrupted && subprocess.incident == nil && subprocess.waitFor(ParentWait) == nil
	switch {
	case needsJob:
		created, f = r.evaluateJob(subprocess.element.Job)
	case model.Until != nil && !subprocess.interrupted:
		done, f = r.evaluateCondition("completion condition", model.Until)
	}
	if f != nil {
		return f
	}

	r.write(writes)
	r.emitAbout(t, new(t.completion()))
	if done {
		r.emitAbout(subprocess, &event{kind: completionConditionMet})
	}
	if done && model.CancelRemaining {
		r.empty(subprocess)
	}
	if needsJob {
		r.replaceJob(subprocess, &created)
	}
	return nil
}

// collectPathResult returns the write that adds the result of r.scope's path to the output collection.
func (r *Runner) collectPathResult(subprocess *token) ([]write, *failure) {
	model := subprocess.element.AdHoc
	result, f := r.evaluatePath(model.Result, model.ResultPath)
	if f != nil {
		return nil, f
	}
	list := subprocess.variables.get(model.Results)
	switch {
	case list == nil || bytes.Equal(list, null) || string(list) == "[]":
		list = slices.Concat([]byte("["), result, []byte("]"))
	case list[0] == '[':
		list = slices.Concat(list[:len(list)-1], []byte(","), result, []byte("]"))
	default:
		return nil, fail(extractValueError, "the output collection %q is %.60s, but must be a list", model.Results, list)
	}
	doc, f := document(model.Results, list)
	if f != nil {
		return nil, f
	}
	writes := []write{{subprocess, doc}}
	if !r.inst.fits(writes, 0) {
		return nil, noRoom()
	}
	r.scope.mapped.set(doc)
	return writes, nil
}

// sparingCollections takes the output collections of ad-hoc subprocesses out of the writes of a result from inside them.
// A worker or a child that returns all that it was given would otherwise put an old copy over the results of other paths.
func sparingCollections(writes []write) []write {
	for i, w := range writes {
		if model := w.scope.element.AdHoc; model != nil && model.Results != "" {
			writes[i].doc, _ = variables.Take(w.doc, model.Results)
		}
	}
	return slices.DeleteFunc(writes, func(w write) bool { return len(w.doc) == 0 })
}

// adHocResults returns a document of an ad-hoc subprocess's output collection, or nil if it has none.
func (t *token) adHocResults() []byte {
	name := t.element.AdHoc.Results
	list := t.variables.get(name)
	if name == "" || list == nil {
		return nil
	}
	return variables.Append(nil, []byte(name), list)
}

// replaceJob gives a subprocess a new job. A worker that has the old one has not seen the latest results,
// so its answer will be refused.
func (r *Runner) replaceJob(subprocess *token, created *event) {
	if subprocess.job.key != 0 {
		r.emitAbout(subprocess, &event{kind: jobCanceled, key: subprocess.job.key})
	}
	r.emitAbout(subprocess, r.withKeys(subprocess, created))
}

// awaitsActivations reports whether t is an ad-hoc subprocess that goes on although nothing is active in it.
func (t *token) awaitsActivations() bool {
	model := t.element.AdHoc
	return model != nil && !t.interrupted && (t.element.Job != nil || model.Until != nil || t.unused)
}

// ActivateAdHoc begins paths in an ad-hoc subprocess.
func (r *Runner) ActivateAdHoc(inst *Instance, c Cause, req *api.ActivateAdHoc) ([]byte, *Refusal) {
	key := req.SubprocessKey
	t := inst.tokenWith(key)
	switch {
	case t == nil || t.key != key || t.element.AdHoc == nil:
		return nil, refuse(api.Code_NOT_FOUND, "there is no active ad-hoc subprocess with key %d", key)
	case t.interrupted || t.finished:
		return nil, refuse(api.Code_INVALID_STATE, "the ad-hoc subprocess %d is completing, and activates nothing more", key)
	case !t.listens():
		return nil, refuse(api.Code_INVALID_STATE, "the ad-hoc subprocess %d has not been entered yet: complete its listeners or resolve its incident first", key)
	}
	if refusal := inst.checkInstruction(t, req.Instruction, 0); refusal != nil {
		return nil, refusal
	}
	r.begin(inst, &c)
	r.emitAbout(t, &event{kind: adHocInstructed})
	r.followInstruction(t, req.Instruction)
	return r.finish(), nil
}

// completeAdHocJob takes a worker's variables and its instruction. The subprocess has no job afterwards,
// until one of its paths or event subprocesses completes.
func (r *Runner) completeAdHocJob(inst *Instance, c Cause, t *token, req *api.CompleteJob) ([]byte, *Refusal) {
	if refusal := inst.checkInstruction(t, req.AdHoc, len(req.Variables)); refusal != nil {
		return nil, refusal
	}
	r.begin(inst, &c)
	writes := []write{{t, req.Variables}}
	if len(t.element.Outputs) == 0 {
		writes = r.spread(t, req.Variables)
	}
	if !inst.fits(writes, 0) {
		return nil, tooLarge()
	}
	e := event{kind: jobCompleted, key: req.JobKey, variables: req.Variables, destination: toMappings}
	if len(t.element.Outputs) == 0 {
		r.emitWithWrites(t, &e, writes)
	} else {
		r.emitAbout(t, &e)
	}
	r.followInstruction(t, req.AdHoc)
	return r.finish(), nil
}

// checkInstruction refuses an instruction that cannot be followed as a whole. It may be nil. size is that of
// the other variables that the request brings.
func (inst *Instance) checkInstruction(subprocess *token, instruction *api.AdHocInstruction, size int) *Refusal {
	activations := instruction.GetActivate()
	if len(activations) == 0 {
		return nil
	}
	size += len(activations) * len(pathLocals(subprocess.element.AdHoc))
	for _, a := range activations {
		if subprocess.element.AdHoc.Activatable[a.ElementId] == nil {
			return refuse(api.Code_INVALID_ARGUMENT, "the ad-hoc subprocess %q cannot activate %q: choose an element inside it that has no incoming flow", subprocess.element.ID, a.ElementId)
		}
		size += len(a.Variables)
	}
	switch {
	case instruction.Complete:
		return refuse(api.Code_INVALID_ARGUMENT, "a subprocess cannot both complete and activate elements: do one of the two")
	case inst.admit(pathLoad*len(activations)) != nil:
		return refuse(api.Code_INVALID_STATE, "the instance would have more than %d active elements and waits: try again when some have ended", maxLoad)
	case size > 0 && !inst.hasRoom(size):
		return tooLarge()
	}
	return nil
}

func (r *Runner) followInstruction(subprocess *token, instruction *api.AdHocInstruction) {
	cancels := instruction.GetCancelRemaining() && subprocess.children > 0
	if cancels {
		r.empty(subprocess)
	}
	for _, a := range instruction.GetActivate() {
		r.beginPath(subprocess, subprocess.element.AdHoc.Activatable[a.ElementId], a.Variables)
	}
	if instruction.GetComplete() {
		r.emitAbout(subprocess, &event{kind: completionConditionMet})
	}
	if cancels || instruction.GetComplete() {
		r.settle(subprocess)
	}
}

package process

import (
	"math"
	"slices"
	"strconv"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/model/variables"
)

// This file folds the events of particular kinds of element.

func (inst *Instance) applyJoin(scope *token, gateway *bpmn.Element) bool {
	if gateway.Kind != bpmn.InclusiveGateway || gateway.Entry == nil || gateway.Scope != scope.element {
		return false
	}
	scope.takeJoined(gateway, 1)
	inst.addArrival(scope, gateway.Entry)
	return true
}

// takeJoined removes up to some number of the tokens on each flow into a gateway.
func (t *token) takeJoined(gateway *bpmn.Element, most int) {
	for _, flow := range gateway.Incoming {
		if count := t.joined[flow.Index]; count > 0 {
			t.addJoined(flow.Index, -min(count, most))
		}
	}
}

func (inst *Instance) applyPlacement(scope *token, e *event) {
	switch {
	case e.number == takesJoined:
		scope.takeJoined(e.element, 1)
	case e.number == beforeAnyPath:
		scope.unused = true
	case e.element.Kind == bpmn.AdHocPath:
		scope.unused = false
	}
	inst.applyActivation(scope, e)
}

// holdUpLeaving is finish for a token that a listener or an incident keeps from leaving its element. A terminate end
// event has emptied its scope by then, and does not do so again, so no event subprocess may start there any more.
func (inst *Instance) holdUpLeaving(t *token) {
	inst.finish(t)
	if t.element.Kind == bpmn.TerminateEnd {
		inst.interrupt(t.parent)
	}
}

// applyDiscard drops the tokens that are between elements, or only those at one gateway if the event names that.
func (inst *Instance) applyDiscard(scope *token, named *bpmn.Element) {
	if named != scope.element {
		scope.takeJoined(named, math.MaxInt)
		return
	}
	inst.arrivals = slices.DeleteFunc(inst.arrivals, func(a arrival) bool {
		inside := a.scope.within(scope)
		if inside {
			a.uncount()
		}
		return inside
	})
	for _, count := range scope.joined {
		scope.children -= count
	}
	scope.joined = nil
}

// interrupt keeps any further event subprocess of a scope from starting. Its
// boundary events can still happen.
func (inst *Instance) interrupt(scope *token) {
	scope.interrupted = true
	for w := scope.waits; w != nil; w = w.next {
		if w.element.Kind == bpmn.StartEvent {
			inst.closeWait(w)
		}
	}
	if scope.element.AdHoc != nil {
		inst.dropAdHocJob(scope)
	}
}

// queueChild sends a spawner's next child on its way, if one is to go now.
func (inst *Instance) queueChild(t *token) {
	switch {
	case t.arrivals > 0:
	case t.loop == nil && !t.undo.empty():
		inst.addArrival(t, t.undo.next(inst.Model).Entry)
	case t.loop != nil && len(t.loop.items) > 0 && (!t.element.Loop.Sequential || !t.hasChildTokens()):
		inst.addArrival(t, t.element.Loop.Activity.Entry)
	}
}

func (inst *Instance) applySpawn(child *token) {
	if t := child.parent; t.loop != nil {
		inst.beginItem(child)
	} else if !t.undo.empty() {
		inst.beginHandler(child)
	}
	inst.queueChild(child.parent)
}

func (inst *Instance) applyLoopStart(t *token, doc []byte) bool {
	if t.element.Loop == nil || t.loop != nil {
		return false
	}
	list := variables.Get(doc, inputCollection)
	t.loop = &loop{items: itemsOf(list), total: countItems(list)}
	inst.localBytes += t.loop.size()
	if name := t.element.Loop.Results; name != "" {
		// This local variable only absorbs writes to the name, such as from a worker that returns all
		// that it was given.
		inst.put(t, toLocals, variables.Append(nil, []byte(name), null))
	}
	inst.queueChild(t)
	return true
}

// collectionOf returns the name of an element's output collection, and the path that each result is read from, if it has those.
func collectionOf(e *bpmn.Element) (name string, resultPath []string) {
	switch {
	case e.Loop != nil:
		return e.Loop.Results, e.Loop.ResultPath
	case e.AdHoc != nil:
		return e.AdHoc.Results, e.AdHoc.ResultPath
	}
	return "", nil
}

// renameCollection gives the local variable of t's output collection the name that it has in the element that t is to become.
func (inst *Instance) renameCollection(t *token, target *bpmn.Element) {
	before, _ := collectionOf(t.element)
	after, _ := collectionOf(target)
	if before == after || t.element.Loop != nil && t.loop == nil {
		return
	}
	value := null
	if t.element.AdHoc != nil {
		value = variables.Get(t.variables.copyForFold(), before)
	}
	inst.localBytes -= t.variables.remove([]byte(before))
	if after != "" && value != nil {
		inst.put(t, toLocals, variables.Append(nil, []byte(after), value))
	}
}

// beginItem gives an instance of the activity its local variables.
func (inst *Instance) beginItem(t *token) {
	l := t.parent.loop
	model := t.parent.element.Loop
	before := l.size()
	item := l.takeItem()
	inst.localBytes -= before - l.size()
	l.begun++
	t.item = int32(l.begun)

	doc := make([]byte, 0, len(item)+64)
	declare := func(name string, value []byte) {
		if name != "" && variables.Get(doc, name) == nil {
			doc = variables.Append(doc, []byte(name), value)
		}
	}
	declare(model.Item, item)
	declare(loopCounter, strconv.AppendInt(nil, int64(l.begun), 10))
	if model.ResultPath != nil {
		declare(model.ResultPath[0], null)
	}
	inst.put(t, toLocals, doc)
}

func (inst *Instance) applyResultOfItem(t *token, doc []byte) bool {
	l := t.parent.loop
	if l == nil || t.item < 1 {
		return false
	}
	result := variables.Get(doc, outputElement)
	inst.noteCollected(t.parent, result)
	inst.collect(l, int(t.item), result)
	return true
}

func (inst *Instance) applyCompletionCondition(t *token) bool {
	if t.element.AdHoc != nil {
		inst.interrupt(t)
		return true
	}
	if t.loop == nil {
		return false
	}
	inst.localBytes -= len(t.loop.items) + t.loop.laterBytes
	t.loop.items = nil
	t.loop.later = nil
	t.loop.laterBytes = 0
	return true
}

func (inst *Instance) applyPath(path *token, element *bpmn.Element, to destination) bool {
	if path.element.Kind != bpmn.AdHocPath || element.Scope != path.element || element.Entry == nil {
		return false
	}
	if to.postpones() {
		path.postponedAt = inst.Version
		inst.backlog.add(postponed{version: inst.Version, token: path.id, element: element, destination: toBacklog})
	} else {
		inst.addArrival(path, element.Entry)
	}
	return true
}

// dropAdHocJob drops the job of a subprocess that is to complete, in whatever state the job is.
func (inst *Instance) dropAdHocJob(subprocess *token) {
	if w := subprocess.waitFor(ParentWait); w != nil {
		inst.closeWait(w)
	}
	inst.setIncident(subprocess, nil)
	inst.dropJob(subprocess)
}

// beginHandler takes the next completion off the list of a handler's throw event. The variables of the completed
// subprocesses around that activity become the handler's own.
func (inst *Instance) beginHandler(handler *token) {
	l := &handler.parent.undo
	if last := len(l.counted) - 1; last >= 0 {
		inst.takeFormerScope(&l.counted[last], handler)
		l.counted[last].count--
		if l.counted[last].count <= 0 {
			l.counted = l.counted[:last]
		}
		return
	}
	depth := l.log.first()
	for _, scope := range l.log.records[:depth] {
		inst.put(handler, toLocals, scope.variables)
	}
	inst.localBytes -= l.log.bytes
	l.log.dropFirst()
	inst.localBytes += l.log.bytes
}

// noteUndoable hands a completed activity, and all that completed inside it, to its scope for later
// compensation.
func (inst *Instance) noteUndoable(t *token, completion *event) {
	if t.parent.element.Kind == bpmn.Compensate {
		return
	}
	drops := t.element.Kind == bpmn.EventSubProcess && completion.destination != handsOn
	t.handOnDropped(drops)
	if drops {
		return
	}
	if to := completion.destination; (to == keepsVariables || to == handsOn) && t.hasVariablesForHandlers() {
		inst.keepVariables(t)
	} else if len(t.undo.counted) > 0 && !t.variables.empty() && t.loop == nil {
		t.keepFormerScope()
	}
	inst.moveUndoable(&t.parent.undo, &t.undo, nil)
	if t.element.Undo != nil {
		t.parent.undo.add(undoable{activity: t.element, count: 1})
	}
}

func (inst *Instance) applyDropped(scope *token, e *event) bool {
	log := decodeDropped(inst.Model, []byte(e.text))
	scope.undo.dropped = nil
	inst.localBytes += log.size()
	inst.moveUndoable(&scope.undo, &undoList{log: log}, nil)
	return log != nil
}

func (inst *Instance) applyCompensation(t *token, e *event) {
	var named func(*bpmn.Element) bool
	if t.element.Undoes != nil {
		named = func(activity *bpmn.Element) bool { return activity.Within(t.element.Undoes) }
	}
	scope := t.parent
	inst.moveUndoable(&t.undo, &scope.undo, named)
	if kind := scope.element.Kind; kind == bpmn.EventSubProcess && e.number&sparesOtherRuns != 0 {
		inst.moveUndoable(&t.undo, &scope.parent.undo, func(activity *bpmn.Element) bool {
			return !activity.Within(scope.element) && (named == nil || named(activity))
		})
	} else if kind == bpmn.EventSubProcess || kind == bpmn.AdHocPath {
		inst.moveUndoable(&t.undo, &scope.parent.undo, named)
	}
	for i := 0; e.number&givesFormerScopes == 0 && i < len(t.undo.counted); i++ {
		t.undo.counted[i].formerScopes = nil
	}
	inst.queueChild(t)
}

func applyToCondition(w *Wait, e *event) bool {
	if w == nil || w.Kind != ConditionWait {
		return false
	}
	w.deferred = e.kind == conditionDeferred
	w.wasMet = w.deferred && e.number&checkWasMet != 0
	w.endsScope = w.deferred && (w.endsScope || e.number&checkEndsScope != 0)
	return true
}

func (inst *Instance) applyListenerJob(t *token, e *event, now int64) bool {
	at := e.stage()
	if at == noListeners || at == stageCount {
		return false
	}
	if t.listeners.stage != at {
		t.listeners = listenerProgress{stage: at}
	}
	if at.isLeaving() {
		inst.holdUpLeaving(t)
		inst.put(t, toPendingResult, nil) // The result has been written by now.
	}
	if at == endingProcess {
		inst.interrupt(t.parent)
	}
	t.job = job{key: e.key, kind: e.name, retries: e.retries, created: inst.Version}
	inst.takeKeys(t, e)
	inst.offerJob(t, e, now)
	return true
}

func (inst *Instance) setTask(t *token, task string) {
	inst.localBytes += len(task) - len(t.task)
	t.task = task
}

func (inst *Instance) applyToTask(t *token, e *event, now int64) {
	inst.setTask(t, e.text)
	switch e.kind {
	case userTaskCorrected:
		return
	case userTaskCreated, userTaskCreating:
		if w := t.waitFor(FormWait); w != nil {
			inst.closeWait(w)
			inst.put(t, toPendingResult, nil)
		}
		if t.waitFor(UserTaskWait) == nil {
			inst.takeOwnKey(t, e)
			inst.openWait(t, UserTaskWait, e, now)
		}
	case userTaskCompleting:
		inst.put(t, toPendingResult, e.variables)
	case userTaskCanceling:
		inst.put(t, toPendingResult, nil)
		inst.openWait(t, UserTaskWait, e, now) // The termination has closed all its waits.
	case userTaskDenied:
		inst.put(t, toPendingResult, nil)
	case userTaskCompleted, userTaskCanceled:
		inst.setTask(t, "")
		inst.put(t, toPendingResult, nil)
		inst.applyResult(t, e.destination, e.variables)
	}
	t.listeners = listenerProgress{stage: stageAfter[e.kind]}
	if t.listeners.stage.changesTask() && e.destination.postpones() {
		inst.applyPostponement(t, e.destination, nil) // The variables of a completion are pending already.
	}
}

func (inst *Instance) applyWithdrawal(t *token) {
	for name, before := range variables.All([]byte(t.unmapped)) {
		inst.localBytes -= t.variables.remove(name)
		if value := itemsOf(before); len(value) > 0 {
			inst.put(t, toLocals, variables.Append(nil, name, value))
		}
	}
	inst.setUnmapped(t, "")
}

// applyQueuedDecision has a business rule task wait for its turn, with its result or instead of being evaluated.
func (inst *Instance) applyQueuedDecision(t *token, e *event, now int64) {
	if w := t.waitFor(DecisionWait); w != nil {
		inst.closeWait(w)
	}
	inst.openWait(t, TurnWait, e, now)
}

// applyOwnValues has the path of an event subprocess see some values in place of the outer variables; see element_listener.go.
func (inst *Instance) applyOwnValues(scope *token, doc []byte) {
	if len(doc) == 0 {
		return
	}
	o := scope.ensureShadowing()
	inst.localBytes += len(doc) - len(o.values)
	o.values = doc
	o.since = inst.Version
	inst.noteCopies(scope, doc, true)
}

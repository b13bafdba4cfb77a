package process

import (
	"encoding/json"
	"slices"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/model/cycle"
	"github.com/millrace-io/millrace/internal/model/variables"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// Start runs an instance without history from its none start event, or as the request instructs.
func (r *Runner) Start(inst *Instance, definitionKey uint64, c Cause, req *api.Start) ([]byte, *Refusal) {
	if refusal := checkStartOptions(inst.Model, req); refusal != nil {
		return nil, refusal
	}
	if len(req.StartBefore) > 0 {
		return r.startBefore(inst, definitionKey, c, req)
	}
	model := inst.Model
	if model.NoneStart == nil {
		return nil, refuse(api.Code_INVALID_STATE,
			"process %q has no none start event: it starts by a message, a signal or a timer", model.ID)
	}
	r.begin(inst, &c)
	r.emit(&event{kind: instanceStarted, element: model.NoneStart, number: definitionKey, text: req.BusinessId, variables: req.Variables})
	r.setStartOptions(req)
	r.complete(inst.newestToken())
	return r.finish(), nil
}

// Cancel terminates an instance that has no parent. A repeat changes nothing. If the request skips the listeners, it
// also ends any instance that is terminating already, so that no worker can keep an operator from stopping it.
func (r *Runner) Cancel(inst *Instance, c Cause, req *api.Cancel) ([]byte, *Refusal) {
	switch parent := inst.Caller.Instance; {
	case inst.State != api.State_ACTIVE:
		return nil, inst.hasEnded()
	case inst.Terminating() && !req.SkipListeners && !inst.IsHeldAtEnd():
		return nil, refuse(api.Code_NOT_FOUND,
			"instance %d has been terminated already, and only waits for canceling listeners: to end it without them, give skipListeners or --skip-listeners", inst.Key)
	case parent != 0 && !inst.Terminating():
		return nil, refuse(api.Code_INVALID_STATE, "instance %d was called by instance %d: cancel the one at the top, which ends all below it", inst.Key, parent)
	}
	return r.Terminate(inst, c, req.SkipListeners), nil
}

// Terminate ends an instance, which must be active. It may be terminating only if its listeners are to be skipped.
func (r *Runner) Terminate(inst *Instance, c Cause, skipListeners bool) []byte {
	r.begin(inst, &c)
	if skipListeners {
		r.skipCancelingListeners()
		r.empty(&inst.root)
		r.endInstance(instanceTerminated)
		return r.finish()
	}
	return r.finishByTerminating()
}

func (r *Runner) finishByTerminating() []byte {
	r.terminateInstance(instanceTerminated, instanceTerminating)
	return r.finish()
}

func (inst *Instance) hasEnded() *Refusal {
	return refuse(api.Code_NOT_FOUND, "instance %d is no longer active: it is %s", inst.Key, inst.State)
}

// SetVariables sets variables in the scope of the instance or of an element, or
// from there outwards.
func (r *Runner) SetVariables(inst *Instance, c Cause, req *api.SetVariables) ([]byte, *Refusal) {
	if inst.State != api.State_ACTIVE {
		return nil, inst.hasEnded()
	}
	t := inst.tokenShownAs(req.ScopeKey)
	if t == nil {
		return nil, refuse(api.Code_NOT_FOUND, "instance %d has no active element with key %d", inst.Key, req.ScopeKey)
	}
	if refusal := t.expect(req.ExpectedVariables); refusal != nil {
		return nil, refusal
	}
	r.begin(inst, &c)
	writes := r.writesOf(req.Local, t, req.Variables)
	if !inst.fits(writes, 0) {
		return nil, tooLarge()
	}
	if refusal := t.checkCollection(req.Variables); refusal != nil {
		return nil, refusal
	}
	r.emitWithWrites(t, &event{kind: variablesUpdated, variables: req.Variables}, writes)
	r.supersedePendingResults(writes)
	return r.finish(), nil
}

// HasLocals reports whether the scope with a key has all the variables of a document, so that it makes no
// difference whether a request to set them there is local.
func (inst *Instance) HasLocals(scopeKey uint64, doc []byte) bool {
	t := inst.tokenShownAs(scopeKey)
	for name := range variables.All(doc) {
		if t == nil || t.parent != nil && t.variables.sizeOf(string(name)) == 0 {
			return false
		}
	}
	return true
}

func (r *Runner) writesOf(isLocal bool, t *token, doc []byte) []write {
	if isLocal {
		return []write{{t, doc}}
	}
	return r.spread(t, doc)
}

// StartByMessage runs an instance without history from the start event for a
// message, whose name must be among the model's MessageStarts.
func (r *Runner) StartByMessage(inst *Instance, definitionKey uint64, c Cause, m Message) []byte {
	return r.startAt(inst, definitionKey, c, inst.Model.StartFor(bpmn.Message, m.Name), m.received())
}

// StartBySignal is like StartByMessage for one of the model's SignalStarts.
func (r *Runner) StartBySignal(inst *Instance, definitionKey uint64, c Cause, signalKey uint64, name string, variables []byte) []byte {
	return r.startAt(inst, definitionKey, c, inst.Model.StartFor(bpmn.Signal, name),
		event{kind: signalReceived, key: signalKey, name: name, variables: variables})
}

// StartByTimer is like StartByMessage for one of the model's TimerStarts.
func (r *Runner) StartByTimer(inst *Instance, definitionKey uint64, c Cause, start *bpmn.Element, dueAt int64) []byte {
	return r.startAt(inst, definitionKey, c, start, event{kind: timerFired, dueAt: dueAt})
}

// StartByCondition is like StartByMessage for one of the model's ConditionalStarts, whose condition holds.
func (r *Runner) StartByCondition(inst *Instance, definitionKey uint64, c Cause, start *bpmn.Element, evaluationKey uint64, variables []byte) []byte {
	return r.startAt(inst, definitionKey, c, start, event{kind: startConditionMet, key: evaluationKey, variables: variables})
}

// StartConditionHolds reports whether some variables make the condition of one of a model's ConditionalStarts
// true. One that cannot be evaluated does not hold. evaluationKey seeds FEEL's random functions.
func (r *Runner) StartConditionHolds(start *bpmn.Element, evaluationKey uint64, now int64, variables []byte) bool {
	r.beginWithoutInstance(evaluationKey+uint64(start.Index)<<32, now)
	r.scope.transient.set(variables)
	value, _ := r.evaluate(start.Trigger.Condition.Expression)
	r.work += len(variables) / bytesPerWork
	return value == true
}

// beginWithoutInstance prepares for the expressions of a process's start events.
func (r *Runner) beginWithoutInstance(seed uint64, now int64) {
	r.earlierWork = r.Work()
	r.work = 0
	r.evaluated = 0
	r.now = now
	r.inst = &Instance{Key: seed}
	r.resetScope(nil)
}

func (r *Runner) startAt(inst *Instance, definitionKey uint64, c Cause, start *bpmn.Element, trigger event) []byte {
	r.begin(inst, &c)
	r.emit(&event{kind: instanceStarted, element: start, number: definitionKey})
	r.deliver(inst.newestToken(), &trigger)
	return r.finish()
}

// FirstStart returns the first due time of a timer start event that is scheduled now, and the
// remainder of its cycle if it has one. ok is false if it is never due. A cycle with fixed times
// includes the occurrences from since on. If it began before it was deployed, it begins at since instead.
func (r *Runner) FirstStart(start *bpmn.Element, deployedAt, since, now int64) (due int64, rest string, ok bool) {
	r.beginWithoutInstance(uint64(deployedAt), now)
	if start.Trigger.Kind != bpmn.Cycle {
		var e event
		f := r.awaitTime(&e, start.Trigger)
		return e.dueAt, "", f == nil && e.dueAt != 0
	}
	switch c, f := r.evaluateCycle(start.Trigger); {
	case f != nil:
		return 0, "", false
	case c.BeginsBefore(deployedAt):
		c, ok = c.From(since)
		return since, c.String(), ok
	default:
		due, ok = c.First(since, r.timersFrom())
		r.work += c.SearchWork(since, due, ok)
		return due, c.ScheduledAt(r.timersFrom()).String(), ok
	}
}

// NextStart is like FirstStart for a timer start event that has just fired for the time due.
func NextStart(rest string, due int64) (int64, string, bool) {
	if rest == "" {
		return 0, "", false
	}
	c, _ := cycle.Parse(rest) // Cycle.String wrote this text, so it parses.
	c, due, ok := c.Next(due)
	return due, c.String(), ok
}

func (o *startOptions) encode() []byte {
	if o == nil {
		return nil
	}
	doc, _ := json.Marshal(o) // It has only strings.
	return doc
}

func checkStartOptions(model *bpmn.Process, req *api.Start) *Refusal {
	for _, id := range req.TerminateAfter {
		if model.Element(id) == nil {
			return refuse(api.Code_INVALID_ARGUMENT, "the instance cannot be terminated after %q: process %q has no activity, event or gateway with that id", id, model.ID)
		}
	}
	return nil
}

// setStartOptions must follow the event that starts the instance.
func (r *Runner) setStartOptions(req *api.Start) {
	if len(req.Tags)+len(req.TerminateAfter) > 0 {
		options := startOptions{req.Tags, req.TerminateAfter}
		r.emitAbout(&r.inst.root, &event{kind: startOptionsSet, variables: options.encode(), destination: nowhere})
	}
}

// Tags returns the tags of the instance's start. The caller must not change them.
func (inst *Instance) Tags() []string { return inst.options.tags() }

func (o *startOptions) tags() []string {
	if o == nil {
		return nil
	}
	return o.Tags
}

// terminatesAfter reports whether the instance is to be terminated once an element has ended. Of a
// multi-instance activity, only the body counts. o may be nil.
func (o *startOptions) terminatesAfter(e *bpmn.Element) bool {
	return o != nil && slices.Contains(o.TerminateAfter, e.ID) && e.Scope.Kind != bpmn.MultiInstance
}

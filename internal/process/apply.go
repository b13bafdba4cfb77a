package process

import (
	"github.com/millrace-io/millrace/internal/api"
	"github.com/millrace-io/millrace/internal/bpmn"
)

// apply folds one event into the instance; nothing else changes it. It reports
// false for an event that cannot follow the ones before it.
func (inst *Instance) apply(e *event, now int64) bool {
	if inst.State != api.State_ACTIVE || (inst.Version == 0) != (e.kind == instanceStarted) {
		return false
	}
	inst.Version++
	switch e.kind {
	case instanceStarted:
		inst.DefinitionKey, inst.BusinessID, inst.StartedAt = e.number, e.text, now
		inst.applyResult(inst.addToken(inst.Version, e.element, &inst.root), e.destination, e.variables)
	case instanceCompleted:
		inst.end(api.State_COMPLETED, now)
	case instanceTerminated:
		inst.end(api.State_TERMINATED, now)
	case elementActivated, joinReached:
		return inst.applyArrival(e)
	case messageReceived, messageConsumed:
		return inst.applyMessage(e)
	case timerFired, signalReceived:
		return inst.applyTrigger(e, e.variables)
	case signalWaitConfirmed:
		w := inst.Wait(e.subject)
		if w == nil {
			return false
		}
		w.Pending = false
	default:
		t := inst.token(e.subject)
		return t != nil && inst.applyToScope(t, e, now)
	}
	return true
}

// applyToScope folds an event about a token or about the root.
func (inst *Instance) applyToScope(t *token, e *event, now int64) bool {
	switch e.kind {
	case variablesSet, variablesUpdated:
		inst.put(t, e.destination, e.variables)
	case executionPaused:
		inst.openWait(t, TimerWait, e, now)
	case executionResumed:
		if t.waits == nil {
			return false
		}
		inst.closeWait(t.waits)
	default:
		return t != &inst.root && inst.applyToToken(t, e, now)
	}
	return true
}

func (inst *Instance) applyToToken(t *token, e *event, now int64) bool {
	switch e.kind {
	case elementCompleted:
		return inst.applyCompletion(t, e.number)
	case elementTerminated:
		inst.removeToken(t)
	case scriptEvaluated, jobCompleted:
		inst.applyResult(t, e.destination, e.variables)
	case timerScheduled:
		inst.openWait(t, TimerWait, e, now)
	case messageWaitOpened:
		inst.openWait(t, MessageWait, e, now)
	case signalWaitOpened, signalWaitRequested:
		inst.openWait(t, SignalWait, e, now).Pending = e.kind == signalWaitRequested
	case incidentRaised:
		inst.takeKeys(t, e)
		inst.setIncident(t, &incident{key: e.key, raisedAt: now, failure: failure{e.name, e.text}})
	case incidentResolved:
		inst.setIncident(t, nil)
	default:
		return t.element.Job != nil && inst.applyToJob(t, e, now)
	}
	return true
}

func (inst *Instance) applyArrival(e *event) bool {
	if len(inst.arrivals) == 0 || inst.arrivals[0].flow.Target != e.element {
		return false
	}
	a := inst.takeArrival()
	if a.mustJoin() != (e.kind == joinReached) {
		return false
	}
	if e.kind == joinReached {
		a.scope.addJoined(a.flow.Index, 1)
		return true
	}
	a.consumeJoined()
	inst.addToken(inst.Version, e.element, a.scope)
	return true
}

// applyCompletion takes the outgoing flows. They follow from the model, so the
// journal holds only what an exclusive gateway chose.
func (inst *Instance) applyCompletion(t *token, choice uint64) bool {
	flows := t.element.Outgoing
	switch {
	case choice > uint64(len(flows)):
		return false
	case choice > 0:
		flows = flows[choice-1 : choice]
	case t.element.Kind == bpmn.EventGateway:
		flows = nil // The event that won has its token already.
	}
	for _, flow := range flows {
		inst.addArrival(t.parent, flow)
	}
	inst.removeToken(t)
	return true
}

func (inst *Instance) applyResult(t *token, to destination, doc []byte) {
	inst.finish(t)
	inst.put(t, to, doc)
}

func (inst *Instance) applyTrigger(e *event, doc []byte) bool {
	w := inst.Wait(e.subject)
	if w == nil || w.token == &inst.root {
		return false
	}
	t := w.token
	if !w.element.NonInterrupting {
		inst.finish(t)
	} else if w.Kind == TimerWait {
		inst.closeWait(w)
	}
	if w.element != t.element {
		t = inst.addToken(inst.Version, w.element, t.parent)
	}
	inst.applyResult(t, e.destination, doc)
	return true
}

func (inst *Instance) applyMessage(e *event) bool {
	switch {
	case e.kind == messageConsumed:
		doc, ok := inst.takeLetter(e.name)
		return ok && inst.applyTrigger(e, doc)
	case e.element.Kind == bpmn.Root:
		inst.addLetter(e.name, letter{inst.Version, e.variables})
	case e.element.Kind == bpmn.StartEvent && inst.Version == 2:
		inst.StartMessage, inst.StartCorrelationKey = e.name, e.correlationKey
		inst.put(inst.newestToken(), e.destination, e.variables)
	default:
		return inst.applyTrigger(e, e.variables)
	}
	return true
}

func (inst *Instance) applyToJob(t *token, e *event, now int64) bool {
	switch e.kind {
	case jobCreated:
		inst.takeKeys(t, e)
		t.job = job{key: e.key, kind: e.name, retries: e.retries}
		inst.offerJob(t, e, now)
	case jobRetried:
		inst.withdrawJob(t)
		inst.offerJob(t, e, now)
	case jobFailed:
		inst.withdrawJob(t)
		t.job.retries = e.retries
		inst.put(t, e.destination, e.variables)
	case jobErrorThrown:
		inst.withdrawJob(t)
	case jobUpdated:
		t.job.retries = e.retries
	case jobBackOffStarted:
		inst.openWait(t, TimerWait, e, now)
	default:
		return false
	}
	return true
}

func (inst *Instance) offerJob(t *token, e *event, now int64) {
	w := inst.openWait(t, JobWait, e, now)
	w.Name, w.JobKey = t.job.kind, t.job.key
}

// withdrawJob closes the job's wait or its back-off, and leaves the boundary
// events' waits.
func (inst *Instance) withdrawJob(t *token) {
	for w := t.waits; w != nil; w = w.next {
		if w.element == t.element {
			inst.closeWait(w)
			return
		}
	}
}

func (inst *Instance) openWait(t *token, kind WaitKind, e *event, now int64) *Wait {
	w := cut(&inst.room.waits)
	*w = Wait{
		ID: inst.Version, Kind: kind, OpenedAt: now, DueAt: e.dueAt, Name: e.name, CorrelationKey: e.correlationKey,
		token: t, element: e.element,
	}
	inst.addWait(w)
	return w
}

func (inst *Instance) takeKeys(t *token, e *event) {
	if e.tokenKey != 0 {
		t.key = e.tokenKey
	}
	inst.lastKey = e.key
}

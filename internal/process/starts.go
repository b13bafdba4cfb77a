package process

import (
	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/model/cycle"
)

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
	r.scope.reset(nil)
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

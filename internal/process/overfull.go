package process

import "github.com/millrace-io/millrace/internal/model/bpmn"

// A non-interrupting event begins a new path each time that it happens, and an instance cannot
// refuse a signal, a published message or a child's escalation. Yet its memory must be bounded,
// and whatever was acknowledged must be in its journal. So it gives way in two stages:
//
//  1. Beyond maxLoad, the path begins and stops at once with an incident. Resolving that runs it.
//  2. Beyond overfullLoad, the event is written to the journal with its request id and variables,
//     followed by PATH_SKIPPED, and changes nothing in memory.
//
// The wait stays open in both, so the instance catches as usual once it has room. A message that
// was sent to the instance's key needs no second stage: it waits in the inbox, which refuses
// messages when it is full.

// overfullLoad leaves room for 5,000 paths with an incident.
const overfullLoad = maxLoad + maxLoad/10

func (inst *Instance) overfull() bool { return inst.load() > overfullLoad }

// tooFullFor reports whether a catch would begin a path for which there is no room.
func (inst *Instance) tooFullFor(catch *bpmn.Element) bool {
	return catch.NonInterrupting && inst.overfull()
}

// withoutPath is the number of an event that recordWithoutPath has written.
const withoutPath = 1

// recordWithoutPath emits e, by which a catch of t's happens, and does not move on from there.
func (r *Runner) recordWithoutPath(t *token, catch *bpmn.Element, e *event) {
	e.element = catch
	e.number = withoutPath
	e.destination = nowhere
	r.emit(e)
	r.emit(&event{kind: pathSkipped, element: catch, subject: t.id})
}

// changesNothing reports whether e is one of the two events that recordWithoutPath writes.
func (e *event) changesNothing() bool {
	switch e.kind {
	case messageReceived, signalReceived, escalationCaught, conditionMet:
		return e.number == withoutPath
	}
	return e.kind == pathSkipped
}

package shard

import (
	"slices"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// suspensions suspends and resumes instances; process/suspend.go says what that means for one.
//
// The invariant: the job waits and timer waits of a suspended instance have no rows. So nothing has to
// pass over them, however many instances are suspended.
type suspensions struct {
	*state
	families     *familyTable
	jobs         *jobQueues
	timers       *timerQueue
	messageWaits *messageWaits
}

// apply brings the rows of an instance that has just been suspended or resumed into line with that.
func (su *suspensions) apply(i *instance) {
	if i.Suspended() {
		su.suspend(i)
	} else {
		su.resume(i)
	}
}

func (su *suspensions) suspend(i *instance) {
	su.families.suspend(i)
	for w := range i.Waits() {
		switch {
		case w.Kind == process.JobWait:
			su.jobs.withhold(w)
		case w.Kind == process.TimerWait:
			su.timers.remove(i.Instance, w)
		case w.Kind == process.MessageWait:
			su.messageWaits.suspend(i.Instance, w)
		case w.Pending: // It opens all the same, so its holds go on waiting.
			su.families.answer(i.Family(), []byte(i.Caller.Path), i.Key, w.ID, nil)
		}
	}
}

func (su *suspensions) resume(i *instance) {
	for w := range i.Waits() {
		switch {
		case w.Kind == process.JobWait:
			su.jobs.restore(i.Instance, w)
		case w.Kind == process.TimerWait:
			su.timers.insert(i.Instance, w)
		case w.Kind == process.MessageWait:
			su.messageWaits.resume(i.Instance, w)
		case w.Pending:
			su.families.ask(i.Instance, []byte(i.Caller.Path), w.ID, su.cause)
		}
	}
	su.families.resume(i)
}

// restoreVariables gives its turn to a write that was taken ahead of it. i may be nil.
func (su *suspensions) restoreVariables(i *instance, written *api.SetVariables) {
	if i == nil {
		return
	}
	if step := su.runner.RestoreVariables(i.Instance, process.Cause{Time: su.meta.Now}, written); step != nil {
		su.families.instances.record(i, step)
	}
}

// hasInputsAhead reports whether a suspended instance has queued an input, or may be owed one.
func (su *suspensions) hasInputsAhead(i *instance) bool {
	if su.families.backlog(i.Key).Bytes > 0 {
		return true
	}
	if !i.Awaits(process.MessageWait) {
		return false
	}
	for w := range i.Waits() {
		if w.Kind == process.MessageWait && su.messageWaits.load(i.Instance, w).Parked {
			return true
		}
	}
	return false
}

// StartsSuspended implements process.Host.
func (ph *processHost) StartsSuspended(inst *process.Instance) bool {
	return ph.definitionSuspended(inst.DefinitionKey)
}

func (s *state) definitionSuspended(definition uint64) bool {
	_, found := slices.BinarySearch(s.ProcessSettings().GetSuspended(), definition)
	return found
}

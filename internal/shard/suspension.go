package shard

import (
	"slices"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// process/suspend.go says what a suspension means for an instance.
//
// The invariant: the job waits and timer waits of a suspended instance have no rows. So nothing has to
// pass over them, however many instances are suspended.

// applySuspension brings the rows of an instance that has just been suspended or resumed into line with that.
func (ir *instanceRequests) applySuspension(i *instance) {
	if i.Suspended() {
		ir.suspend(i)
	} else {
		ir.resume(i)
	}
}

func (ir *instanceRequests) suspend(i *instance) {
	ir.families.suspend(i)
	for w := range i.Waits() {
		switch {
		case w.Kind == process.JobWait:
			ir.jobs.withhold(w)
		case w.Kind == process.TimerWait:
			ir.timers.remove(i.Instance, w)
		case w.Kind == process.MessageWait:
			ir.messageWaits.suspend(i.Instance, w)
		case w.Pending: // It opens all the same, so its holds go on waiting.
			ir.families.answer(i.Family(), []byte(i.Caller.Path), i.Key, w.ID, nil)
		}
	}
}

func (ir *instanceRequests) resume(i *instance) {
	for w := range i.Waits() {
		switch {
		case w.Kind == process.JobWait:
			ir.jobs.restore(i.Instance, w)
		case w.Kind == process.TimerWait:
			ir.timers.insert(i.Instance, w)
		case w.Kind == process.MessageWait:
			ir.messageWaits.resume(i.Instance, w)
		case w.Pending:
			ir.families.ask(i.Instance, []byte(i.Caller.Path), w.ID, ir.cause)
		}
	}
	ir.families.resume(i)
}

// restoreVariables gives its turn to a write that was taken ahead of it. i may be nil.
func (ir *instanceRequests) restoreVariables(i *instance, written *api.SetVariables) {
	if i == nil {
		return
	}
	if step := ir.runner.RestoreVariables(i.Instance, process.Cause{Time: ir.meta.Now}, written); step != nil {
		ir.instances.record(i, step)
	}
}

// hasInputsAhead reports whether a suspended instance has queued an input, or may be owed one.
func (ir *instanceRequests) hasInputsAhead(i *instance) bool {
	if ir.families.backlog(i.Key).Bytes > 0 {
		return true
	}
	if !i.Awaits(process.MessageWait) {
		return false
	}
	for w := range i.Waits() {
		if w.Kind == process.MessageWait && ir.messageWaits.isParked(i.Instance, w) {
			return true
		}
	}
	return false
}

func (s *state) definitionSuspended(definition uint64) bool {
	_, found := slices.BinarySearch(s.ProcessSettings().GetSuspended(), definition)
	return found
}

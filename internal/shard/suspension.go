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
	jobs   *jobQueues
	timers *timerQueue
}

// apply runs a Suspend request, and removes or restores the rows of the instance's jobs and timers.
func (su *suspensions) apply(inst *process.Instance, cause process.Cause, op *api.Suspend) ([]byte, *process.Refusal) {
	step, refusal := su.runner.Suspend(inst, cause, op)
	if refusal != nil {
		return nil, refusal
	}
	for w := range inst.Waits() {
		switch {
		case w.Kind == process.JobWait && op.Resume:
			su.jobs.insert(inst, w)
		case w.Kind == process.JobWait:
			su.jobs.withhold(w)
		case w.Kind == process.TimerWait && op.Resume:
			su.timers.insert(inst, w)
		case w.Kind == process.TimerWait:
			su.timers.remove(inst, w)
		}
	}
	return step, nil
}

// StartsSuspended implements process.Host.
func (ph *processHost) StartsSuspended(inst *process.Instance) bool {
	return ph.definitionSuspended(inst.DefinitionKey)
}

func (s *state) definitionSuspended(definition uint64) bool {
	_, found := slices.BinarySearch(s.ProcessSettings().GetSuspended(), definition)
	return found
}

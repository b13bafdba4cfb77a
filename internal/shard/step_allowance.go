package shard

import (
	"github.com/cespare/xxhash/v2"

	"github.com/millrace-io/millrace/internal/process"
)

// A timer or a delivery that is behind has a small, fixed cost.
//
// The problem: a timer must fire, and a signal arrive, within 5 s. But the steps that follow either can cost a
// thousand times as much as the event itself, and nobody knows that before they have run. To postpone them
// always would load and write every instance of a storm twice.
//
// The invariant: while they are behind, the events of a process cost stepAllowance each on average, beside the
// loading of their instances and one step that exceeds maxStepDebt.
//
// The steps:
//
//  1. An event that is behind earns its process the allowance, and pays for its step from that. Meta.step_debts
//     has what is owed.
//  2. While a process owes more than maxStepDebt, its events are journalled, and their instances leave
//     them and pause.
//  3. Paused instances have a queue of their own, which gets what the process's timers leave of its share; see timerQueue.
//     Its length refuses that process's starts. An acknowledgement waits for them as for any other pause.
const (
	// behindAfter is how late an event is, in milliseconds, when it begins to count as behind.
	behindAfter = 500
	// stepAllowance is enough to leave an event and to enter a task or two.
	stepAllowance = 800
	maxStepDebt   = 200_000
	// Processes share debtBuckets, which keeps the debts small. A cheap step may then be postponed for
	// another process's debt, but it goes on at once, because it does not share that one's queue.
	debtBuckets = 16
	// All debts are forgiven once nothing has been behind for this many milliseconds.
	forgiveDebtsAfter = 2 * second
)

// stepAfterEvent runs the step of a timer or a delivery that is so many milliseconds late. step is told whether to be brief.
func (s *state) stepAfterEvent(inst *process.Instance, late int64, step func(brief bool)) {
	if late < behindAfter {
		step(false)
		return
	}
	if s.meta.StepDebts == nil {
		s.meta.StepDebts = make([]int64, debtBuckets)
	}
	s.meta.BehindAt = s.meta.Now
	debt := &s.meta.StepDebts[xxhash.Sum64String(inst.Model.ID)%debtBuckets]
	brief := *debt > maxStepDebt
	since := s.runner.Work()
	s.postponing = true
	step(brief)
	s.postponing = false
	if !brief {
		*debt += int64(s.runner.Work() - since)
	}
	*debt = max(0, *debt-stepAllowance)
}

func (s *state) forgiveStepDebts() {
	if s.meta.Now-s.meta.BehindAt > forgiveDebtsAfter {
		s.meta.StepDebts = nil
		s.meta.BehindAt = 0
	}
}

package state

import (
	"github.com/cespare/xxhash/v2"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// A Cost is what some work took. Package rows explains how it is counted and bounded.
type Cost = rows.Cost

// Budget is what the commands of one class may cost in one entry before the rest is put off.
var Budget = Cost{Work: 8 * process.BatchWork, Written: 8 << 20, Loaded: 64 << 20}

// ClassOf returns the class whose budget pays for a command.
func ClassOf(cmd *record.Command) rows.Class {
	switch {
	case cmd.Request != nil:
		return rows.ClientRequests
	case cmd.Work != nil || cmd.Schedules != nil || cmd.BatchSlice != nil:
		return rows.OwnWork
	default:
		return rows.Envelopes
	}
}

// BatchSpent reports whether the steps since an earlier reading of the runner's work have used up a
// batch, or the entry has used up its budget. Counting steps would not do, because one can cost as
// much as thousands.
func (s *State) BatchSpent(since int) bool {
	return s.Runner.Work()-since >= process.BatchWork || s.Meter.Exhausted()
}

// InSlice runs f, whose loops end once they have cost so much work.
func (s *State) InSlice(work int, f func()) {
	outer := s.SliceEnd
	s.SliceEnd = s.Meter.Reading().Work + work
	f()
	s.SliceEnd = outer
}

// SliceSpent is BatchSpent for the loops that may be inside InSlice. However small the slice is, they make one step.
func (s *State) SliceSpent(since int) bool {
	return s.Ahead.StoppedAt != 0 || s.BatchSpent(since) || s.SliceEnd != 0 && s.Meter.Reading().Work >= s.SliceEnd && s.Runner.Work() > since
}

// ParsingAhead describes the batch that is running.
type ParsingAhead struct {
	Leaves    bool
	StoppedAt uint64
}

// MayStartMore reports whether a loop that starts instances may go on in this entry.
func (s *State) MayStartMore() bool { return !s.Meter.Exhausted() && !s.Meta.DiskNearlyFull }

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
//  3. Paused instances have a queue of their own, which gets what the process's timers leave of its share; see timers.Queues.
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
	forgiveDebtsAfter = 2 * Second
)

// StepAfterEvent runs the step of a timer or a delivery that is so many milliseconds late. step is told whether to be brief.
func (s *State) StepAfterEvent(inst *process.Instance, late int64, step func(brief bool)) {
	if late < behindAfter && !s.Frugal {
		step(false)
		return
	}
	if s.Meta.StepDebts == nil {
		s.Meta.StepDebts = make([]int64, debtBuckets)
	}
	s.Meta.BehindAt = s.Meta.Now
	debt := &s.Meta.StepDebts[xxhash.Sum64String(inst.Model.ID)%debtBuckets]
	brief := *debt > maxStepDebt
	since := s.Runner.Work()
	written := s.Meter.Reading().Written
	s.Postponing = true
	step(brief)
	s.Postponing = false
	if !brief {
		*debt += int64(s.Runner.Work() - since)
	}
	if !brief && s.Frugal {
		*debt += int64(s.Meter.Reading().Written - written)
	}
	*debt = max(0, *debt-stepAllowance)
}

func (s *State) ForgiveStepDebts() {
	if s.Meta.Now-s.Meta.BehindAt > forgiveDebtsAfter {
		s.Meta.StepDebts = nil
		s.Meta.BehindAt = 0
	}
}

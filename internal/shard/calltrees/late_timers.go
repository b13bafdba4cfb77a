package calltrees

import (
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/instances"
)

// A signal lets late timers go first.
//
// The problem: a signal has one turn at an instance. If that comes before a late timer's, the wait behind the timer never gets it.
//
// The invariant: a signal's turn comes after those of the call tree's timers that were due when it was sent.
//
// The steps:
//
//  1. A call tree that has such a timer does not admit the signal, which joins its queue.
//  2. When the signal is next, the earliest of those timers join the queue ahead of it, and are taken like any others.
//  3. That is repeated until none is left, since each may set another, as a cycle does.
//
// Where the search cannot tell, as before an old call tree's upgrade, the signal waits until it can.

// Timers finds the timers that a signal must not pass.
type Timers interface {
	// DueBy returns the first few timers of an instance's call tree that count from some time or earlier and can fire
	// now, as inputs in their order. If it is not sure, it may have left out some, and a later call gets further.
	DueBy(i *instances.Instance, t int64) (due []*record.Input, isSure bool)
	// QueueDue moves one of those to the call tree's queue, and reports false if the meter has stopped it.
	QueueDue(*record.Input) bool
	// ListAll lists the timers of a member, which an earlier release has set, so that DueBy finds them.
	ListAll(*process.Instance)
}

// maxTimersAhead bounds the timers that go first, so that a cycle which is far behind cannot hold up a signal's acknowledgement.
const maxTimersAhead = 16 << 10

// timersBefore returns the first timers that are to go before a signal. causedAt is the effective time of its causal
// context, which is earlier than its sending if a late run has thrown it.
func (ft *Table) timersBefore(i *instances.Instance, signal *record.Input, causedAt int64) (due []*record.Input, isSure bool) {
	return ft.Timers.DueBy(i, min(signal.Signal.Signal.SentAt, causedAt, signal.At))
}

// putTimersAhead is called when a signal is next, and reports whether it has to wait for timers.
func (ft *Table) putTimersAhead(f *callTree, signal *record.Input) bool {
	i := ft.Instances.Get(signal.Instance)
	if i == nil || i.State != api.State_ACTIVE {
		return false
	}
	if ft.UpgradeIfOld(i) { // The run before may have started an old instance's first child.
		return true
	}
	timers, isSure := ft.timersBefore(i, signal, signal.Causal.GetFrom())
	if !isSure {
		return true
	}
	if len(timers) == 0 {
		f.TimersAhead = 0
		return false
	}
	if f.TimersAhead >= maxTimersAhead || f.WorkAhead >= maxWorkAhead {
		ft.notePassedTimers(i, signal.Signal.Signal.Name)
		return false
	}
	for _, in := range timers {
		// It stands where the signal stands among the messages.
		in.QueuedAt = signal.At
		in.Serial = ft.NextSerial()
		if in.At == signal.At {
			in.At--
			in.Overdue--
		}
		if !ft.Timers.QueueDue(in) {
			break
		}
		f.TimersAhead++
	}
	return true
}

// notePassedTimers has a journal say that a signal goes ahead of timers. If it finds no wait, later ones can still collect it.
func (ft *Table) notePassedTimers(i *instances.Instance, name string) {
	ft.Meter.ChargeWork(i.BreadthOf(process.SignalWait))
	for w := range i.WaitsOf(process.SignalWait) {
		if w.Name == name {
			ft.Instances.Record(i, ft.Runner.NoteMissed(i.Instance, process.Cause{Time: ft.Meta.Now}, w.ID))
			return
		}
	}
}

package timers

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/millrace-io/millrace/internal/shard/calltrees"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// A TimerQueue is the timers, or else the pauses, of the instances that were started with one process definition.
type TimerQueue struct {
	// Process is the definition's key, with ofPauses added for a queue of pauses.
	Process uint64
	// Next is a time before which none of them is due, or Never.
	Next int64
}

// ofPauses is a bit that no key has.
const ofPauses = 1 << 63

// Definition returns the key of the queue's definition.
func (q TimerQueue) Definition() uint64 { return q.Process &^ ofPauses }

// OfPauses reports whether the queue has the instances that have paused.
func (q TimerQueue) OfPauses() bool { return q.Process&ofPauses != 0 }

// timerFloors remembers where each queue of timers begins, so that no scan passes over the
// deleted rows of those that have fired. It is only a cache, and never changes a result.
type timerFloors struct {
	// queues is ordered by process. It has all that hold timers if complete is set.
	queues   []TimerQueue
	complete bool
}

func (f *timerFloors) find(process uint64) (at int, found bool) {
	return slices.BinarySearchFunc(f.queues, process, func(q TimerQueue, process uint64) int { return cmp.Compare(q.Process, process) })
}

// get returns a time before which a queue has no timers.
func (f *timerFloors) get(process uint64) int64 {
	if at, found := f.find(process); found {
		return f.queues[at].Next
	}
	if f.complete {
		return state.Never
	}
	return 0
}

func (f *timerFloors) set(process uint64, next int64) {
	switch at, found := f.find(process); {
	case found && next == state.Never && f.complete:
		f.queues = slices.Delete(f.queues, at, at+1)
	case found:
		f.queues[at].Next = next
	case next != state.Never:
		f.queues = slices.Insert(f.queues, at, TimerQueue{process, next})
	}
}

// lower takes a new timer into account.
func (f *timerFloors) lower(process uint64, due int64) {
	if due < f.get(process) {
		f.set(process, due)
	}
}

// TimerQueues returns the queues that hold timers. The result is valid until the next command.
func (tq *Queues) TimerQueues() []TimerQueue {
	f := &tq.floors
	if f.complete {
		return f.queues
	}
	*f = timerFloors{complete: true}
	for from := rows.In(rows.TableTimer); from != nil; {
		var next rows.Key
		tq.Rows.Unmetered.Scan(from, rows.In(rows.TableTimer).End(), func(key, _ []byte) bool {
			f.queues = append(f.queues, TimerQueue{timerProcess(key), timerDue(key)})
			next = timersOf(timerProcess(key) + 1)
			return false
		})
		from = next
	}
	return f.queues
}

func timersOf(process uint64) rows.Key { return rows.In(rows.TableTimer).Number(process) }

func timerProcess(key []byte) uint64 { return rows.Number(key[1:]) }

func timerDue(key []byte) int64 { return int64(rows.Number(key[9:])) }

// FirstTimer returns a time before which no timer of any process is due, nor the end of any pause, or Never.
func (tq *Queues) FirstTimer() int64 {
	first := int64(state.Never)
	for _, q := range tq.TimerQueues() {
		first = min(first, q.Next)
	}
	return first
}

// UpcomingTimers returns the row keys of up to limit instances of a process whose timers are due before
// a time. It continues from a cursor, which is nil at first, and returns the next. A leader has those instances read ahead.
func (tq *Queues) UpcomingTimers(process uint64, cursor []byte, before int64, limit int) (instances [][]byte, next []byte) {
	next = tq.VisitTimers(process, cursor, 0, before, limit, func(_ int64, instance []byte) { instances = append(instances, instance) })
	return instances, next
}

// VisitTimers is UpcomingTimers for the timers that are due from some time on, and also tells when each is due.
func (tq *Queues) VisitTimers(process uint64, cursor []byte, from, before int64, limit int, visit func(due int64, instance []byte)) (next []byte) {
	first := timersOf(process).Time(max(from, tq.floors.get(process)))
	return tq.Instances.VisitWaits(slices.MaxFunc([][]byte{cursor, first}, slices.Compare), timersOf(process).Time(before), limit,
		func(row, instance []byte) { visit(timerDue(row), instance) })
}

// SetAlarm implements calltrees.Alarms. The row of an alarm is that of a timer without a wait.
func (tq *Queues) SetAlarm(old []byte, a calltrees.Alarm) (row []byte) {
	queue := a.Definition
	if !a.Urgent {
		queue |= ofPauses
	}
	if a.KeepsPosition && old != nil && timerProcess(old) == queue {
		a.At = min(timerDue(old), a.At)
	}
	if a.At != 0 {
		row = timersOf(queue).Time(a.At).Key(a.CallTree).Number(0)
	}
	if bytes.Equal(row, old) {
		return old
	}
	if old != nil {
		tq.Rows.Delete(old)
	}
	if row != nil {
		tq.Rows.Insert(row, []byte{})
		tq.floors.lower(queue, a.At)
	}
	return row
}

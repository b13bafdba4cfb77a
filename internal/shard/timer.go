package shard

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// timerQueue fires the timers of instances. It owns tableTimer, in which scheduleTable also has a row
// for each schedule.
//
// The problem: a timer must fire once and never early, on every replica at the same place in the log,
// although their clocks differ. So no replica looks at a clock.
//
// The invariant: each open timer wait has one row, unless it is queued or its instance is suspended. Each process has a queue of its own, so that a delay
// in one does not make the timers of another late. The timers that end its instances' pauses have a second queue. They have no
// deadline, and may each take a whole step, so they get what the first queue leaves of a batch.
//
// The steps:
//
//  1. When a timer wait opens, set writes a row that is keyed by its process and its due time.
//  2. The leader sees each queue's first due time in TimerQueues, and logs a Work command when that time has come.
//  3. fireDue fires the rows whose time has surely passed, by the time in the log entry.
//  4. The step closes the wait, which deletes the row in the same commit. If the family is not at rest, the
//     timer moves to its queue instead.
type timerQueue struct {
	*state
	instances *instanceTable
	schedules *scheduleTable
	fanouts   *signalFanouts
	families  *familyTable
	floors    timerFloors
	// firing is the due time of the timer whose step is running, or zero.
	firing int64
	// overdueAdded counts the rows that addOverdue has written. Only differences within one command mean anything.
	overdueAdded int
	// withoutSteps is that of the running batch, and postponed says that the last one has fired a timer without its step.
	withoutSteps, postponed bool
	// share is the work that each family which is due may do in its turn.
	share int
}

// Never is the due time when nothing is due.
const Never = math.MaxInt64

// timerKey sorts a process's timers by due time, and then by the age of their instances, which is the order that
// those have on disk. A date in the past counts as due when it was set, so that no timer appears far
// behind the ones already fired. A cycle that catches up after an outage therefore joins the end of
// the queue again and again. So does a timer that fell due while its instance was suspended.
// firstToFire keeps the timers of one instance in their order all the same.
func timerKey(table rows.Key, inst *process.Instance, w *process.Wait) rows.Key {
	return table.Number(queueOf(inst, w)).Time(queuedFor(inst, w)).Key(inst.Key).Number(w.ID)
}

func queueOf(inst *process.Instance, w *process.Wait) uint64 {
	if w.Resumes() {
		return inst.FirstDefinition() | ofPauses
	}
	return inst.FirstDefinition()
}

func queuedFor(inst *process.Instance, w *process.Wait) int64 {
	return max(w.DueAt, w.OpenedAt, inst.ResumedAt())
}

func (tq *timerQueue) set(inst *process.Instance, w *process.Wait) {
	if !inst.Suspended() {
		tq.insert(inst, w)
	}
}

func (tq *timerQueue) insert(inst *process.Instance, w *process.Wait) {
	tq.rows.Insert(timerKey(rows.In(tableTimer), inst, w), []byte{})
	tq.floors.lower(queueOf(inst, w), queuedFor(inst, w))
	tq.addOverdue(inst, w)
	tq.book(inst, w)
	tq.usageOf(inst.FirstDefinition()).TimersAdded++
}

func (tq *timerQueue) cancel(inst *process.Instance, w *process.Wait) {
	if !inst.Suspended() {
		tq.remove(inst, w)
	}
}

func (tq *timerQueue) remove(inst *process.Instance, w *process.Wait) {
	tq.rows.Delete(timerKey(rows.In(tableTimer), inst, w))
	tq.removeOverdue(inst, w)
	tq.unbook(inst, w)
	tq.usageOf(inst.FirstDefinition()).TimersAdded--
}

// runBatch fires the timers that a Work command asks for.
func (tq *timerQueue) runBatch(batch *record.Work) {
	tq.withoutSteps = batch.WithoutSteps
	defer func() { tq.withoutSteps = false }()
	tq.postponed = false
	limit := int(batch.Timers)
	since := tq.runner.Work()
	switch {
	case limit == 0:
	case batch.Process != 0:
		for _, process := range queuesOf(batch) {
			if limit > 0 && !tq.sliceSpent(since) {
				tq.floors.set(process, max(tq.floors.get(process), batch.TimersFrom))
				limit -= tq.fireDue(process, limit, since, batch.PostponeStarts)
			}
		}
	default:
		// The cached queues may include empty ones, and looking into those would be charged on some replicas only.
		tq.floors = timerFloors{}
		queues := slices.Clone(tq.TimerQueues())
		slices.SortStableFunc(queues, func(a, b TimerQueue) int { return cmp.Compare(a.Next, b.Next) })
		for _, q := range queues {
			limit -= tq.fireDue(q.Process, limit, since, batch.PostponeStarts)
		}
	}
}

// PostponedSteps reports whether the last batch has left the step after a timer for later.
func (tq *timerQueue) PostponedSteps() bool { return tq.postponed }

// HasPaused reports whether instances of a definition may be waiting for their next step.
func (tq *timerQueue) HasPaused(definition uint64) bool {
	return tq.floors.get(definition|ofPauses) != Never
}

// queuesOf returns the queues of a batch's definitions, in the order in which they are served.
func queuesOf(batch *record.Work) []uint64 {
	timers := append([]uint64{batch.Process}, batch.OtherVersions...)
	if batch.WithoutSteps {
		return timers
	}
	pauses := make([]uint64, len(timers))
	for n, definition := range timers {
		pauses[n] = definition | ofPauses
	}
	if batch.PausedFirst {
		return append(pauses, timers...)
	}
	return append(timers, pauses...)
}

// firstDraw is how many rows a batch of timers or deliveries reads at first. Each later draw is as large as all
// before it together. So a small slice is not spent on finding work that it has no room for.
const firstDraw = 4

// fireDue fires up to limit due timers of one process, and returns how many it tried. Once a timer has to
// stay due, the batch passes over the others of its instance.
func (tq *timerQueue) fireDue(process uint64, limit, since int, postponeStarts bool) (tried int) {
	skipped := map[uint64]bool{}
	from := timersOf(process).Time(tq.floors.get(process))
	// The floor is lowered again for each timer that is set meanwhile, and for each that is left.
	tq.floors.set(process, Never)
	for {
		due, next := tq.findDue(process, from, min(limit-tried, max(firstDraw, tried)), skipped)
		// A few families share the slice. Many get one step each.
		tq.share = 0
		if next > tq.meta.Passed && tried == 0 && len(due) > 0 {
			tq.share = min(tq.sliceEnd-tq.meter.Reading().Work, longestTurn) / len(due)
		}
		for _, row := range due {
			instance, _ := instanceAndWait(row)
			if tq.sliceSpent(since) || tq.instances.models.stopsAt(process&^ofPauses) {
				tq.floors.lower(process, timerDue(row))
				return tried
			}
			if skipped[instance] {
				continue
			}
			tried++
			if !tq.fire(row, since, postponeStarts) {
				skipped[instance] = true
				tq.floors.lower(process, timerDue(row))
			}
			tq.instances.release()
		}
		if next > tq.meta.Passed || tried == limit || tq.sliceSpent(since) {
			tq.floors.lower(process, next)
			return tried
		}
		from = rows.After(due[len(due)-1])
	}
}

// findDue returns the keys of up to limit due timers of a process from a key on, leaving out those of
// some instances. next is the time of the timer after them, or Never.
func (tq *timerQueue) findDue(process uint64, from rows.Key, limit int, leftOut map[uint64]bool) (due []rows.Key, next int64) {
	next = Never
	tq.rows.Scan(from, timersOf(process+1), func(key, _ []byte) bool {
		if timerDue(key) > tq.meta.Passed || len(due) == limit {
			next = timerDue(key)
			return false
		}
		if instance, _ := instanceAndWait(key); !leftOut[instance] {
			due = append(due, append(rows.Key(nil), key...))
		}
		return true
	})
	return due, next
}

// NextTimer returns a time before which nothing in either queue of a process is due, or Never.
func (tq *timerQueue) NextTimer(process uint64) int64 {
	return min(tq.floors.get(process), tq.floors.get(process|ofPauses))
}

// fire fires the timer of one row. It reports false if the timer has to wait for the signals that its
// instance is owed, or for earlier timers of its instance.
func (tq *timerQueue) fire(row rows.Key, since int, postponeStarts bool) bool {
	key, waitID := instanceAndWait(row)
	late := tq.meta.Now - timerDue(row)
	if isScheduleTimer(key) {
		if postponeStarts {
			tq.schedules.postpone(row, waitID)
		} else {
			tq.effects.Tally.fired(late)
			tq.schedules.fire(row, waitID)
		}
		return true
	}
	if waitID == 0 {
		tq.goOn(row, key)
		return true
	}
	i := tq.instances.get(key)
	if i == nil {
		tq.rows.Delete(row) // Its instance has been set aside.
		return true
	}
	if w := i.Wait(waitID); w != nil && w.Resumes() {
		tq.families.adoptWork(i)
		tq.goOn(row, i.Family())
		return tq.rows.Get(row) == nil
	}
	caughtUp := tq.fanouts.catchUp(i)
	w := i.Wait(waitID)
	if w == nil || !caughtUp {
		return w == nil // An earlier timer or a signal has cancelled it.
	}
	in := record.Input{Timer: waitID, At: timerDue(row), Overdue: timerDue(row) - w.DueAt, Path: []byte(i.PathOf(w))}
	if tq.families.admits(i, &in) {
		return tq.fireInOrder(i, &in, since)
	}
	tq.queue(i, &in)
	return true
}

// goOn gives a family the turn that a row has been waiting for.
func (tq *timerQueue) goOn(row rows.Key, family uint64) {
	usage := tq.usageOf(timerProcess(row) &^ ofPauses)
	usage.TimersFired++
	usage.Pause = max(usage.Pause, time.Duration(tq.meta.Now-timerDue(row))*time.Millisecond)
	tq.families.takeTurn(family, tq.share)
}

// queue moves a timer that is due to its family's queue.
func (tq *timerQueue) queue(i *instance, in *record.Input) {
	w := i.Wait(in.Timer)
	tq.rows.Delete(timerKey(rows.In(tableTimer), i.Instance, w))
	tq.families.enqueue(i.Instance, in)
}

// take fires a timer that was queued. One whose instance has been suspended meanwhile gets a row again at the resumption.
func (tq *timerQueue) take(i *instance, in *record.Input) {
	if i == nil || i.Suspended() || i.Wait(in.Timer) == nil {
		return
	}
	tq.inSlice(process.StepWork, func() {
		if !tq.fireInOrder(i, in, tq.runner.Work()) {
			tq.queue(i, in)
		}
	})
}

// repeatsPerTurn bounds how often one row of a queue lets its instance fire a timer that sets an overdue one, as
// a cycle does that catches up.
const repeatsPerTurn = 16

// fireInOrder gives an instance the turn of one of its timers. It fires that timer and the overdue ones that were due
// before the turn, earliest first, for as long as the family stays at rest. It reports false if it has not got as far as that timer.
func (tq *timerQueue) fireInOrder(i *instance, in *record.Input, since int) bool {
	enough := tq.overdueAdded + repeatsPerTurn
	waitID := in.Timer
	for w := tq.firstToFire(i, waitID, in.At); w != nil; {
		if w.ID == waitID {
			waitID = 0
		}
		tq.fireWait(i, w)
		w = tq.firstToFire(i, waitID, in.At)
		if w != nil && (tq.overdueAdded >= enough || tq.sliceSpent(since) || !tq.families.admits(i, in)) {
			return waitID == 0 || i.Wait(waitID) == nil
		}
	}
	return true
}

func (tq *timerQueue) fireWait(i *instance, w *process.Wait) {
	if w.DueAt > tq.meta.Passed {
		panic(fmt.Sprintf("shard: timer %d of instance %d is due at %d, and would fire at %d", w.ID, i.Key, w.DueAt, tq.meta.Passed))
	}
	late := tq.meta.Now - owedSince(i.Instance, w)
	tq.usageOf(i.FirstDefinition()).TimersFired++
	tq.effects.Tally.fired(late)
	tq.stepAfterEvent(i.Instance, late, func(brief bool) {
		brief = brief || tq.withoutSteps
		tq.postponed = tq.postponed || brief
		tq.firing = w.DueAt
		step := tq.runner.FireTimer(i.Instance, process.Cause{Time: tq.meta.Now, Brief: brief}, w.ID)
		tq.firing = 0
		tq.instances.record(i, step)
	})
}

// owedSince returns the time from which a timer counts as late. An occurrence of a cycle is owed from its
// due time, even if the one before it fired later than that.
func owedSince(inst *process.Instance, w *process.Wait) int64 {
	if w.Repeats() {
		return max(w.DueAt, inst.ResumedAt())
	}
	return queuedFor(inst, w)
}

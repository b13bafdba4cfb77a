package shard

import (
	"encoding/binary"

	"github.com/millrace-io/millrace/internal/model/cycle"
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// This is the part of timerQueue that says how much work is due when. It owns tableBooking.
//
// The problem: the leader is to refuse starts whose timers would not fire in time, so it must know what is due at any
// moment, days ahead and for all processes together. A counter for each second would be one more write for
// every timer, and a split would leave it wrong.
//
// The invariant: one in 1<<bookingBits of the open timers, chosen by a hash, has a booking that stands for so many timers.
// It is a row that comes and goes with the timer's own, and belongs to the same instance.
//
// No command reads the bookings. Only the leader does, before it logs a start; see shardhost/timer_admission.go.
const (
	bookingBits = 5
	// firingWork is the fixed cost of a timer, with what the meter does not see of it, such as the followers' part.
	firingWork = 850
	// Loading an instance takes one more unit for each weightPerWork of its weight.
	weightPerWork = 16
	// A cycle is booked for its occurrences within cycleSpan milliseconds, but for no more than maxBookedOccurrences.
	cycleSpan, maxBookedOccurrences = 6 * second, 64
)

// A Booking stands for some timers of one definition that are due at about the same time.
type Booking struct {
	Definition uint64
	Due        int64
	// Work is what it takes to fire them.
	Work int64
}

func isBooked(inst *process.Instance, w *process.Wait) bool {
	return !w.Resumes() && isSampled(keys.Block(inst.Key)+w.ID<<32, bookingBits)
}

func bookingKey(inst *process.Instance, w *process.Wait) rows.Key {
	return rows.In(tableBooking).Time(queuedFor(inst, w)).Key(inst.Key).Number(w.ID)
}

func (tq *timerQueue) book(inst *process.Instance, w *process.Wait) {
	if !isBooked(inst, w) {
		return
	}
	// The timers of a wide instance load only their own pages.
	work := firingWork + inst.Weight()/weightPerWork/max(1, inst.Count(process.TimerWait))
	b := Booking{inst.FirstDefinition(), queuedFor(inst, w), int64(work*tq.occurrences(w)) << bookingBits}
	tq.rows.Insert(bookingKey(inst, w), binary.BigEndian.AppendUint64(rows.NumberValue(b.Definition), uint64(b.Work)))
	tq.effects.Booked = append(tq.effects.Booked, b)
}

func (tq *timerQueue) unbook(inst *process.Instance, w *process.Wait) {
	if isBooked(inst, w) {
		tq.rows.Delete(bookingKey(inst, w))
	}
}

// occurrences returns how many firings a timer is booked for.
func (tq *timerQueue) occurrences(w *process.Wait) int {
	if !w.Repeats() || !w.StaysOpen() {
		return 1
	}
	c, _ := cycle.Parse(w.Name) // Cycle.String wrote this text, so it parses.
	count := 1
	for due := w.DueAt; count < maxBookedOccurrences; count++ {
		rest, next, ok := c.Next(due)
		tq.meter.ChargeWork(c.SearchWork(due, next, ok))
		if !ok || next-w.DueAt > cycleSpan {
			break
		}
		c = rest
		due = next
	}
	return count
}

// VisitBookings visits the bookings from one time until before another, in order. It is for use between commits.
func (tq *timerQueue) VisitBookings(from, before int64, visit func(Booking)) {
	if from >= before {
		return
	}
	tq.rows.Unmetered.Scan(rows.In(tableBooking).Time(from), rows.In(tableBooking).Time(before), func(key, value []byte) bool {
		visit(Booking{rows.Number(value), int64(rows.Number(key[1:])), int64(rows.Number(value[8:]))})
		return true
	})
}

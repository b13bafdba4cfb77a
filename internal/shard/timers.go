package shard

import (
	"bytes"
	"math"
	"slices"

	"github.com/millrace-io/millrace/internal/process"
)

// Never is the due time of nothing.
const Never = math.MaxInt64

// timerKey sorts timers by due time, then by the age of their instances, which
// is the order that those have on disk. A date in the past counts as due when it
// was set, so that no timer appears far behind the ones already fired. A cycle
// that catches up after an outage therefore joins the end of the queue for each of its turns.
func timerKey(inst *process.Instance, w *process.Wait) rowKey {
	return in(tableTimer).time(max(w.DueAt, w.OpenedAt)).key(inst.Key).number(w.ID)
}

func (s *Shard) setTimer(inst *process.Instance, w *process.Wait) {
	s.rows.Insert(timerKey(inst, w), []byte{})
	s.meta.TimerFloor = min(s.meta.TimerFloor, max(w.DueAt, w.OpenedAt))
}

// manySignalWaits is the number beyond which a timer does not bring its instance the signals that
// it is owed. That could take many entries, and all later timers would wait behind it.
const manySignalWaits = 64

// fireTimers fires up to limit due timers. It passes over those of an instance that is in the
// middle of a long delivery of signals: they stay due until the signals' passes are through with it.
func (s *Shard) fireTimers(limit int, postponeStarts bool) {
	since := s.runner.Work()
	var passedOver []uint64
	firstLeft := int64(Never)
	rows := s.takeDue(tableTimer, &s.meta.TimerFloor, limit, nil)
	for len(rows) > 0 {
		row := rows[0]
		key, _ := instanceAndWait(row)
		dueAt := int64(number(row[1:]))
		if s.spent(since) {
			firstLeft = min(firstLeft, dueAt)
			break
		}
		fired := s.fireTimer(row, postponeStarts)
		s.instances.release()
		rows = rows[1:]
		limit--
		if !fired {
			// The instance may have enough timers to fill the batch, so the batch is drawn again without them.
			passedOver = append(passedOver, key)
			firstLeft = min(firstLeft, dueAt)
			s.meta.TimerFloor = min(s.meta.TimerFloor, dueAt)
			rows = s.takeDue(tableTimer, &s.meta.TimerFloor, limit, passedOver)
		}
	}
	s.meta.TimerFloor = min(s.meta.TimerFloor, firstLeft)
}

// fireTimer reports false if the timer has to wait for the signals that its instance is owed.
func (s *Shard) fireTimer(row rowKey, postponeStarts bool) bool {
	key, waitID := instanceAndWait(row)
	late := s.meta.Now - int64(number(row[1:]))
	if isScheduleTimer(key) {
		if postponeStarts {
			s.postponeSchedule(row, waitID)
		} else {
			s.effects.Tally.fired(late)
			s.fireSchedule(row, waitID)
		}
		return true
	}
	i := s.instance(key)
	if i == nil {
		s.rows.Delete(row) // Its instance has been set aside.
		return true
	}
	longDelivery := len(s.passes.queue) > 0 && i.Count(process.SignalWait) > manySignalWaits && s.firstOwed(i) != nil
	caughtUp := !longDelivery && s.catchUp(i)
	switch w := i.Wait(waitID); {
	case w == nil: // An earlier timer or a signal has cancelled it.
	case caughtUp:
		s.effects.Tally.fired(late)
		s.timingOut = w.IsDeadline()
		s.record(i, s.runner.FireTimer(i.Instance, process.Cause{Time: s.meta.Now}, waitID))
		s.timingOut = false
	case w.Resumes() && late >= second:
		// The instance only pauses again. A timer that stayed due would make the shard look late, and refuse starts.
		s.record(i, s.runner.FireTimer(i.Instance, process.Cause{Time: s.meta.Now, Brief: true}, waitID))
		return false
	default:
		return false
	}
	return true
}

// takeDue returns the keys of up to limit due rows of a table that is ordered by
// time, and raises floor to the time of the next. The caller deletes them. It leaves out the timers of some instances.
func (s *Shard) takeDue(table byte, floor *int64, limit int, leftOut []uint64) []rowKey {
	if *floor > s.meta.Passed {
		return nil
	}
	var due []rowKey
	from := in(table).time(*floor)
	*floor = Never
	s.rows.Scan(from, in(table).end(), func(key, _ []byte) bool {
		if at := int64(number(key[1:])); at > s.meta.Passed || len(due) == limit {
			*floor = at
			return false
		}
		if len(leftOut) > 0 {
			if instance, _ := instanceAndWait(key); slices.Contains(leftOut, instance) {
				return true
			}
		}
		due = append(due, append(rowKey(nil), key...))
		return true
	})
	return due
}

// A TimerPlace is a place among the timers. The zero value is before them all.
type TimerPlace []byte

// CountTimers counts up to limit timers that lie beyond a place, and are due from one time
// and before another. It also returns the place that it reached.
func (s *Shard) CountTimers(beyond TimerPlace, from, before int64, limit int) (count int, reached TimerPlace) {
	first := in(tableTimer).time(from)
	end := in(tableTimer).time(before)
	if bytes.Compare(beyond, first) > 0 {
		first = rowKey(beyond)
	}
	reached = TimerPlace(end)
	s.rows.Scan(first, end, func(key, _ []byte) bool {
		count++
		if count == limit {
			reached = TimerPlace(after(key))
		}
		return count < limit
	})
	return count, reached
}

package shard

import (
	"bytes"
	"math"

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

func (s *Shard) fireTimers(limit int, postponeStarts bool) {
	since := s.runner.Work()
	for _, row := range s.takeDue(tableTimer, &s.meta.TimerFloor, limit) {
		if s.spent(since) {
			s.meta.TimerFloor = int64(number(row[1:]))
			return
		}
		key, waitID := instanceAndWait(row)
		late := s.meta.Now - int64(number(row[1:]))
		if isScheduleTimer(key) && postponeStarts {
			s.postponeSchedule(row, waitID)
		} else if isScheduleTimer(key) {
			s.effects.Tally.fired(late)
			s.fireSchedule(row, waitID)
		} else if i := s.awake(key); i != nil && i.Wait(waitID) != nil { // An earlier timer or a signal may have cancelled it.
			s.effects.Tally.fired(late)
			s.record(i, s.runner.FireTimer(i.Instance, process.Cause{Time: s.meta.Now}, waitID))
		}
		s.instances.release()
	}
}

// takeDue returns the keys of up to limit due rows of a table that is ordered by
// time, and raises floor to the time of the next. The caller deletes them.
func (s *Shard) takeDue(table byte, floor *int64, limit int) []rowKey {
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
	first, end := in(tableTimer).time(from), in(tableTimer).time(before)
	if bytes.Compare(beyond, first) > 0 {
		first = rowKey(beyond)
	}
	reached = TimerPlace(end)
	s.rows.Scan(first, end, func(key, _ []byte) bool {
		if count++; count == limit {
			reached = TimerPlace(after(key))
		}
		return count < limit
	})
	return count, reached
}

package shard

import (
	"cmp"
	"slices"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// A process's timer start events belong to the shard that owns the slot of its id, as
// one row: its schedule. That shard starts the instances itself, in the commit that
// moves the schedule on, so each time fires once and nothing has to be mailed.
//
// The earliest of a schedule's times has a row among the shard's timers. In place of
// an instance it names the slot's block zero, which is never handed out.

func (s *Shard) scheduleKey(processID string) rowKey {
	return in(tableSchedule).slot(keys.SlotOf(s.Salt, processID)).text(processID)
}

// scheduleTimer returns the key of a schedule's timer, or nil if it has run out.
func (s *Shard) scheduleTimer(schedule *record.Schedule) rowKey {
	if len(schedule.GetTimers()) == 0 {
		return nil
	}
	return in(tableTimer).time(nextStart(schedule)).key(keys.New(keys.SlotOf(s.Salt, schedule.ProcessId), 0)).number(schedule.Definition)
}

func nextStart(schedule *record.Schedule) int64 { return max(schedule.Timers[0].DueAt, schedule.SetAt) }

func isScheduleTimer(key uint64) bool { return key == keys.New(keys.Slot(key), 0) }

// Outdates reports whether the catalog's word on a process is news to this shard.
// Nodes hear it at different times, so a new leader may know less than the last.
func (s *Shard) Outdates(order *record.Schedule) bool {
	known := load[record.Schedule](s.rows, s.scheduleKey(order.ProcessId))
	return order.CatalogVersion > known.GetCatalogVersion() && order.Definition != known.GetDefinition()
}

func (s *Shard) reschedule(order *record.Schedule) {
	if !s.Slots.Contains(keys.SlotOf(s.Salt, order.ProcessId)) || !s.Outdates(order) {
		return
	}
	replaced := load[record.Schedule](s.rows, s.scheduleKey(order.ProcessId))
	if timer := s.scheduleTimer(replaced); timer != nil {
		s.rows.Delete(timer)
	}
	order.LastFired = replaced.GetLastFired()
	if order.Model != nil {
		s.install(order.Model)
		m := s.model(order.Definition)
		since := s.firstTurnFrom(order)
		for _, start := range m.TimerStarts {
			if due, cycle, ok := s.runner.FirstStart(start, since, s.meta.Now); ok {
				order.Timers = append(order.Timers, &record.StartTimer{Element: uint32(start.Index), DueAt: due, Cycle: cycle})
			}
		}
	}
	order.Model = nil
	s.saveSchedule(order, s.meta.Passed)
}

// firstTurnFrom returns the time from which a new schedule owes the turns of a calendar. The shard
// may hear of a deployment long after it was acknowledged, and must not leave out the turns between.
// But the version before may have gone on firing meanwhile, and those turns must not fire twice.
func (s *Shard) firstTurnFrom(order *record.Schedule) int64 {
	return max(min(order.LatestSince, s.meta.Now), order.LastFired+1)
}

func (s *Shard) saveSchedule(schedule *record.Schedule, notBefore int64) {
	slices.SortStableFunc(schedule.Timers, func(a, b *record.StartTimer) int { return cmp.Compare(a.DueAt, b.DueAt) })
	schedule.SetAt = notBefore
	if timer := s.scheduleTimer(schedule); timer != nil {
		s.rows.Insert(timer, []byte{})
		s.meta.TimerFloor = min(s.meta.TimerFloor, nextStart(schedule))
	}
	s.rows.Put(s.scheduleKey(schedule.ProcessId), s.encode(schedule))
}

func (s *Shard) fireSchedule(timer rowKey, definition uint64) {
	m := s.model(definition)
	schedule := load[record.Schedule](s.rows, s.scheduleKey(m.ID))
	due := schedule.Timers[0]
	s.rows.Delete(timer)

	i := s.newInstance(s.anySlot(), m)
	s.createUnasked(i, s.runner.StartByTimer(i.Instance, definition, process.Cause{Time: s.meta.Now}, m.Elements[due.Element], due.DueAt))

	schedule.LastFired = max(schedule.LastFired, due.DueAt)
	var again bool
	due.DueAt, due.Cycle, again = process.NextStart(due.Cycle, due.DueAt)
	if !again {
		schedule.Timers = schedule.Timers[1:]
	}
	s.saveSchedule(schedule, s.meta.Passed)
}

// postponeSchedule moves a schedule's row out of the way of the other timers. Its turn stays due.
func (s *Shard) postponeSchedule(timer rowKey, definition uint64) {
	s.rows.Delete(timer)
	s.saveSchedule(load[record.Schedule](s.rows, s.scheduleKey(s.model(definition).ID)), s.meta.Passed+second)
}

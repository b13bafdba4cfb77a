package shard

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// scheduleTable fires timer start events. It owns tableSchedule.
//
// The problem: each due time of a timer start event must start exactly one instance in the whole
// cluster. So a process's timer start events belong to the one shard that owns the slot of its id, as
// one row: its schedule. That shard starts the instance itself, in the same commit that moves the
// schedule on.
//
// The earliest of a schedule's due times has a row in tableTimer. In place of an instance that row
// names block zero of the slot, which is never handed out, and in place of a wait it names the
// definition.
type scheduleTable struct {
	*state
	models    *modelTable
	instances *instanceTable
	starts    *startTable
	timers    *timerQueue
}

func (sc *scheduleTable) scheduleKey(processID string) rows.Key {
	return rows.In(tableSchedule).Slot(keys.SlotOf(sc.Salt, processID)).Text(processID)
}

// scheduleTimer returns the key of a schedule's timer, or nil if it has run out.
func (sc *scheduleTable) scheduleTimer(schedule *record.Schedule) rows.Key {
	if len(schedule.GetTimers()) == 0 {
		return nil
	}
	return timersOf(schedule.Definition).Time(nextStart(schedule)).Key(keys.New(keys.SlotOf(sc.Salt, schedule.ProcessId), 0)).Number(schedule.Definition)
}

func nextStart(schedule *record.Schedule) int64 { return max(schedule.Timers[0].DueAt, schedule.SetAt) }

func isScheduleTimer(key uint64) bool { return key == keys.New(keys.Slot(key), 0) }

// Outdates reports whether a schedule from the catalog should replace the one that this shard has.
// Nodes learn of deployments at different times, so a new leader may know less than the last.
func (sc *scheduleTable) Outdates(order *record.Schedule) bool {
	known := rows.Load[record.Schedule](sc.rows, sc.scheduleKey(order.ProcessId))
	return order.CatalogVersion > known.GetCatalogVersion() && order.Definition != known.GetDefinition()
}

// EndUnlistedSchedules returns an empty schedule for each of the shard's that a version of the catalog does not list.
// That version is either too old to outdate the schedule, or the catalog has lost the schedule's deployment.
func (sc *scheduleTable) EndUnlistedSchedules(listed []*record.Schedule, version uint64) (orders []*record.Schedule) {
	isListed := map[string]bool{}
	for _, schedule := range listed {
		isListed[schedule.ProcessId] = true
	}
	table := rows.In(tableSchedule)
	sc.rows.Scan(table, table.End(), func(_, value []byte) bool {
		id := rows.Parse[record.Schedule](value).ProcessId
		if !isListed[id] && sc.Slots.Contains(keys.SlotOf(sc.Salt, id)) {
			orders = append(orders, &record.Schedule{ProcessId: id, CatalogVersion: version})
		}
		return true
	})
	return orders
}

// reschedule replaces a process's schedule with that of its latest definition, unless the order is
// out of date.
func (sc *scheduleTable) reschedule(order *record.Schedule) {
	if !sc.Slots.Contains(keys.SlotOf(sc.Salt, order.ProcessId)) || !sc.Outdates(order) {
		return
	}
	replaced := rows.Load[record.Schedule](sc.rows, sc.scheduleKey(order.ProcessId))
	if timer := sc.scheduleTimer(replaced); timer != nil {
		sc.rows.Delete(timer)
	}
	order.LastFired = replaced.GetLastFired()
	if order.Model != nil {
		sc.models.install(order.Model)
		m := sc.models.process(order.Definition)
		since := sc.firstTurnFrom(order)
		for _, start := range m.TimerStarts {
			if due, cycle, ok := sc.runner.FirstStart(start, sc.deployedAt(order), since, sc.meta.Now); ok {
				order.Timers = append(order.Timers, &record.StartTimer{Element: uint32(start.Index), DueAt: due, Cycle: cycle})
			}
		}
	}
	order.Model = nil
	sc.save(order, sc.meta.Passed)
}

// firstTurnFrom returns the time from which a new schedule owes the due times of a calendar. The
// shard may learn of a deployment long after it was acknowledged, and must not leave out the times in
// between. But the version before may have gone on firing meanwhile, and those times must not fire
// twice.
func (sc *scheduleTable) firstTurnFrom(order *record.Schedule) int64 {
	return max(sc.deployedAt(order), order.LastFired+1)
}

// deployedAt returns when the catalog logged the deployment, but no time that is still to come on this shard.
func (sc *scheduleTable) deployedAt(order *record.Schedule) int64 {
	return min(order.LatestSince, sc.meta.Now)
}

// save writes a schedule and the timer row of its next start, which is no earlier than notBefore.
func (sc *scheduleTable) save(schedule *record.Schedule, notBefore int64) {
	slices.SortStableFunc(schedule.Timers, func(a, b *record.StartTimer) int { return cmp.Compare(a.DueAt, b.DueAt) })
	schedule.SetAt = notBefore
	if timer := sc.scheduleTimer(schedule); timer != nil {
		sc.rows.Insert(timer, []byte{})
		sc.timers.floors.lower(schedule.Definition, nextStart(schedule))
	}
	sc.rows.Put(sc.scheduleKey(schedule.ProcessId), sc.encode(schedule))
}

// fire starts an instance for a schedule's earliest due time, and moves the schedule on.
func (sc *scheduleTable) fire(timer rows.Key, definition uint64) {
	m := sc.models.process(definition)
	schedule := rows.Load[record.Schedule](sc.rows, sc.scheduleKey(m.ID))
	due := schedule.Timers[0]
	if due.DueAt > sc.meta.Passed {
		panic(fmt.Sprintf("shard: the timer start event of %q is due at %d, and would fire at %d", m.ID, due.DueAt, sc.meta.Passed))
	}
	sc.rows.Delete(timer)

	i := sc.instances.blank(sc.starts.anySlot(), m)
	sc.starts.createWithoutRequest(i, sc.runner.StartByTimer(i.Instance, definition, process.Cause{Time: sc.meta.Now}, m.Elements[due.Element], due.DueAt))

	schedule.LastFired = max(schedule.LastFired, due.DueAt)
	var again bool
	due.DueAt, due.Cycle, again = process.NextStart(due.Cycle, due.DueAt)
	if !again {
		schedule.Timers = schedule.Timers[1:]
	}
	sc.save(schedule, sc.meta.Passed)
}

// postpone moves a schedule's timer row a second ahead, out of the way of the other timers. The start
// stays due.
func (sc *scheduleTable) postpone(timer rows.Key, definition uint64) {
	sc.rows.Delete(timer)
	sc.save(rows.Load[record.Schedule](sc.rows, sc.scheduleKey(sc.models.Definition(definition).ProcessId)), sc.meta.Passed+second)
}

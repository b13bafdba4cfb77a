package timers

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/instances"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/starts"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// Schedules fires timer start events. It owns rows.TableSchedule.
//
// The problem: each due time of a timer start event must start exactly one instance in the whole
// cluster. So a process's timer start events belong to the one shard that owns the slot of its id, as
// one row: its schedule. That shard starts the instance itself, in the same commit that moves the
// schedule on.
//
// The earliest of a schedule's due times has a row in rows.TableTimer. In place of an instance that row
// names block zero of the slot, which is never handed out, and in place of a wait it names the
// definition.
type Schedules struct {
	*state.State
	Models    *instances.Models
	Instances *instances.Table
	Starts    *starts.Table
	Timers    *Queues
}

func (sc *Schedules) scheduleKey(processID string) rows.Key {
	return rows.In(rows.TableSchedule).Slot(keys.SlotOf(sc.Salt, processID)).Text(processID)
}

// scheduleTimer returns the key of a schedule's timer, or nil if it has run out.
func (sc *Schedules) scheduleTimer(schedule *record.Schedule) rows.Key {
	if len(schedule.GetTimers()) == 0 {
		return nil
	}
	return timersOf(schedule.Definition).Time(nextStart(schedule)).Key(keys.New(keys.SlotOf(sc.Salt, schedule.ProcessId), 0)).Number(schedule.Definition)
}

func nextStart(schedule *record.Schedule) int64 { return max(schedule.Timers[0].DueAt, schedule.SetAt) }

func isScheduleTimer(key uint64) bool { return key == keys.New(keys.Slot(key), 0) }

// IsScheduled reports whether the shard has yet to fire some timer start event of a definition.
func (sc *Schedules) IsScheduled(d *api.Definition) bool {
	schedule := rows.Load[record.Schedule](sc.Rows, sc.scheduleKey(d.ProcessId))
	return schedule.GetDefinition() == d.Key && len(schedule.GetTimers()) > 0
}

// NextOrder returns the first of a process's schedules from the catalog that this shard lacks, or nil. An occurrence
// belongs to the version that was the latest at its due time. So it returns nil too, with isEarly, while the shard
// has yet to fire those of a version that has been replaced.
func (sc *Schedules) NextOrder(orders []*record.Schedule) (next *record.Schedule, isEarly bool) {
	known := rows.Load[record.Schedule](sc.Rows, sc.scheduleKey(orders[0].ProcessId))
	for _, order := range orders {
		switch isOwed := leavesOwed(order, known); {
		case isOwed && known.Until != 0:
			return nil, true
		case isOwed || outdates(order, known):
			return order, false
		}
	}
	return nil, false
}

// leavesOwed reports whether an order ends the time of a schedule that has yet to fire for some of it.
func leavesOwed(order, known *record.Schedule) bool {
	isSame := order.Definition == known.GetDefinition() && order.CatalogVersion >= known.GetCatalogVersion()
	return isSame && order.Until != 0 && len(known.GetTimers()) > 0 && known.Timers[0].DueAt < order.Until
}

// outdates reports whether an order should replace a schedule. Nodes learn of deployments at different times, so a
// new leader may know less than the last.
func outdates(order, known *record.Schedule) bool {
	return order.CatalogVersion > known.GetCatalogVersion() && (order.Definition != known.GetDefinition() || known.GetUntil() != 0)
}

// EndUnlistedSchedules returns an empty schedule for each of the shard's that a version of the catalog does not list.
// That version is either too old to outdate the schedule, or the catalog has lost the schedule's deployment.
func (sc *Schedules) EndUnlistedSchedules(listed []*record.Schedule, version uint64) (orders []*record.Schedule) {
	isListed := map[string]bool{}
	for _, schedule := range listed {
		isListed[schedule.ProcessId] = true
	}
	table := rows.In(rows.TableSchedule)
	sc.Rows.Scan(table, table.End(), func(_, value []byte) bool {
		id := rows.Parse[record.Schedule](value).ProcessId
		if !isListed[id] && sc.Slots.Contains(keys.SlotOf(sc.Salt, id)) {
			orders = append(orders, &record.Schedule{ProcessId: id, CatalogVersion: version})
		}
		return true
	})
	return orders
}

// Reschedule carries out the order that NextOrder would return, and ignores one that is out of date.
func (sc *Schedules) Reschedule(order *record.Schedule) {
	if !sc.Slots.Contains(keys.SlotOf(sc.Salt, order.ProcessId)) {
		return
	}
	if next, _ := sc.NextOrder([]*record.Schedule{order}); next == nil {
		return
	}
	replaced := rows.Load[record.Schedule](sc.Rows, sc.scheduleKey(order.ProcessId))
	if timer := sc.scheduleTimer(replaced); timer != nil {
		sc.Rows.Delete(timer)
	}
	order.Until = min(order.Until, sc.Meta.Now)
	if !outdates(order, replaced) { // The order only says when the schedule ends.
		replaced.Until = order.Until
		replaced.CatalogVersion = order.CatalogVersion
		sc.save(replaced, sc.Meta.Passed)
		return
	}
	order.LastFired = replaced.GetLastFired()
	if order.Model != nil {
		sc.Models.Install(order.Model)
		m := sc.Models.Process(order.Definition)
		since := sc.firstTurnFrom(order)
		for _, start := range m.TimerStarts {
			if due, cycle, ok := sc.Runner.FirstStart(start, sc.deployedAt(order), since, sc.Meta.Now); ok {
				order.Timers = append(order.Timers, &record.StartTimer{Element: uint32(start.Index), DueAt: due, Cycle: cycle})
			}
		}
	}
	order.Model = nil
	sc.save(order, sc.Meta.Passed)
}

// firstTurnFrom returns the time from which a new schedule owes the due times of a calendar. The
// shard may learn of a deployment long after it was acknowledged, and must not leave out the times in
// between. But the version before may have gone on firing meanwhile, and those times must not fire
// twice.
func (sc *Schedules) firstTurnFrom(order *record.Schedule) int64 {
	return max(sc.deployedAt(order), order.LastFired+1)
}

// deployedAt returns when the catalog logged the deployment, but no time that is still to come on this shard.
func (sc *Schedules) deployedAt(order *record.Schedule) int64 {
	return min(order.LatestSince, sc.Meta.Now)
}

// save writes a schedule and the timer row of its next start, which is no earlier than notBefore.
func (sc *Schedules) save(schedule *record.Schedule, notBefore int64) {
	slices.SortStableFunc(schedule.Timers, func(a, b *record.StartTimer) int { return cmp.Compare(a.DueAt, b.DueAt) })
	schedule.Timers = slices.DeleteFunc(schedule.Timers, func(t *record.StartTimer) bool { return schedule.Until != 0 && t.DueAt >= schedule.Until })
	schedule.SetAt = notBefore
	if timer := sc.scheduleTimer(schedule); timer != nil {
		sc.Rows.Insert(timer, []byte{})
		sc.Timers.floors.lower(schedule.Definition, nextStart(schedule))
	}
	sc.Rows.Put(sc.scheduleKey(schedule.ProcessId), sc.Encode(schedule))
}

// fire starts an instance for a schedule's earliest due time, and moves the schedule on. An overdue occurrence
// gets a row that can fire at once. That is not before the row that has fired, so no batch's TimersFrom passes it.
func (sc *Schedules) fire(timer rows.Key, definition uint64) {
	m := sc.Models.Process(definition)
	schedule := rows.Load[record.Schedule](sc.Rows, sc.scheduleKey(m.ID))
	due := schedule.Timers[0]
	if due.DueAt > sc.Meta.Passed {
		panic(fmt.Sprintf("shard: the timer start event of %q is due at %d, and would fire at %d", m.ID, due.DueAt, sc.Meta.Passed))
	}
	sc.Rows.Delete(timer)

	i := sc.Instances.Blank(sc.Starts.AnySlot(), m)
	sc.CausedBy(sc.DueSince(max(sc.WhenWallsReached(due.DueAt), schedule.LatestSince)), func() {
		sc.Starts.CreateWithoutRequest(i, sc.Runner.StartByTimer(i.Instance, definition, process.Cause{Time: sc.Meta.Now}, m.Elements[due.Element], due.DueAt))
	})

	schedule.LastFired = max(schedule.LastFired, due.DueAt)
	var again bool
	due.DueAt, due.Cycle, again = process.NextStart(due.Cycle, due.DueAt)
	if !again {
		schedule.Timers = schedule.Timers[1:]
	}
	sc.save(schedule, sc.Timers.passedFor(definition))
}

// postpone moves a schedule's timer row a second ahead, out of the way of the other timers. The start
// stays due.
func (sc *Schedules) postpone(timer rows.Key, definition uint64) {
	sc.Rows.Delete(timer)
	sc.save(rows.Load[record.Schedule](sc.Rows, sc.scheduleKey(sc.Models.Definition(definition).ProcessId)), sc.Timers.passedFor(definition)+state.Second)
}

// NextTimerStarts returns when each of the shard's timer start events is next due.
func (sc *Schedules) NextTimerStarts() (due []int64) {
	table := rows.In(rows.TableSchedule)
	sc.Rows.Unmetered.Scan(table, table.End(), func(_, value []byte) bool {
		if schedule := rows.Parse[record.Schedule](value); sc.Slots.Contains(keys.SlotOf(sc.Salt, schedule.ProcessId)) {
			for _, timer := range schedule.Timers {
				due = append(due, timer.DueAt)
			}
		}
		return true
	})
	return due
}

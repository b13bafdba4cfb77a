package scheduler

import (
	"maps"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/flow"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shardhost/term"
)

// These bound the schedules in one command.
const maxSchedules, maxScheduleBytes = 256, 1 << 20

// scheduleFlow is apart from flow.Own, because its commands are large.
var scheduleFlow = flow.ID{Class: flow.Due, Source: math.MaxUint64 - 1}

// A scheduleSync logs the timer start events in the node's catalog that the shard has not logged yet.
// Nobody sends them to a shard: each leader looks for its own.
//
// All other work goes on meanwhile. Only the timer start events of the processes that are being changed
// wait, so that none starts a version which this node knows to have been replaced by its due time.
type scheduleSync struct {
	leader *term.Term
	timers *Scheduler
	// outdated has the schedules that the shard lacks as of a version of the catalog, by process id. queue has
	// them in the order in which they are to be logged, and may still have some that have been.
	version  uint64
	outdated map[string]*record.Schedule
	queue    []*record.Schedule
	// orders has all the catalog's schedules of those processes, and of the ones in owing. Those have yet to fire the
	// occurrences of a replaced version.
	orders map[string][]*record.Schedule
	owing  []string
	// proposed has the schedules of the command that is on its way, if there is one.
	proposed []*record.Schedule
}

// SchedulesApplied is told of the schedules in each command that has some.
func (t *Scheduler) SchedulesApplied(schedules []*record.Schedule) { t.schedules.applied(schedules) }

// LacksSchedules reports whether the catalog has timer start events that the shard has yet to log.
func (t *Scheduler) LacksSchedules() bool { return t.schedules.behind() }

// MayStart reports whether the shard has the schedule of a definition, or may get it from a command that is on its way.
func (t *Scheduler) MayStart(d *api.Definition) bool {
	return t.Shard.IsScheduled(d) || slices.ContainsFunc(t.schedules.proposed, func(s *record.Schedule) bool { return s.Definition == d.Key })
}

// changes reports whether a process's timer start events are about to change.
func (s *scheduleSync) changes(processID string) bool { return s.outdated[processID] != nil }

// behind reports whether the shard lacks any schedule.
func (s *scheduleSync) behind() bool {
	s.refresh()
	return len(s.outdated) > 0
}

// refresh looks through all the schedules if the catalog has changed, and otherwise through those that owe occurrences.
func (s *scheduleSync) refresh() {
	all, version := s.leader.Node.Schedules(s.leader.Shard.Slots, s.version)
	processes := s.owing
	s.owing = nil
	if version != s.version {
		s.version = version
		s.outdated = map[string]*record.Schedule{}
		s.queue = nil
		s.orders = map[string][]*record.Schedule{}
		for _, schedule := range append(all, s.leader.Shard.EndUnlistedSchedules(all, version)...) {
			s.orders[schedule.ProcessId] = append(s.orders[schedule.ProcessId], schedule)
		}
		processes = slices.Sorted(maps.Keys(s.orders))
	}
	for _, id := range processes {
		s.review(id)
	}
}

// review finds out what the shard lacks of one process.
func (s *scheduleSync) review(processID string) {
	before := s.outdated[processID]
	delete(s.outdated, processID)
	switch next, isEarly := s.leader.Shard.NextOrder(s.orders[processID]); {
	case isEarly:
		s.owing = append(s.owing, processID)
	case next == nil:
		delete(s.orders, processID)
	default:
		s.outdated[processID] = next
		if next != before {
			s.queue = append(s.queue, next)
		}
	}
}

// poll proposes the next schedules, unless some are on their way.
func (s *scheduleSync) poll() {
	if !s.behind() || s.proposed != nil {
		return
	}
	next := s.next()
	if len(next) == 0 {
		return
	}
	s.proposed = next
	s.leader.ProposeAs(flow.Ticket{Flow: scheduleFlow}, &record.Command{Schedules: next}, func(applied bool) {
		s.proposed = nil
		if applied {
			s.timers.alarm.Within(0)
		}
	})
}

// next returns the schedules for one command, with their models. It passes over one whose file the node cannot read.
func (s *scheduleSync) next() (schedules []*record.Schedule) {
	s.queue = slices.DeleteFunc(s.queue, func(schedule *record.Schedule) bool { return s.outdated[schedule.ProcessId] != schedule })
	size := 0
	for _, schedule := range s.queue {
		if len(schedules) == maxSchedules || size >= maxScheduleBytes {
			break
		}
		schedule = proto.CloneOf(schedule)
		if schedule.Definition != 0 {
			schedule.Model = s.leader.Node.Model(schedule.Definition)
			if schedule.Model == nil {
				continue
			}
		}
		schedules = append(schedules, schedule)
		size += schedule.SizeVT()
	}
	return schedules
}

// applied is told of a command's schedules, of which the shard may have had room for only some.
func (s *scheduleSync) applied(schedules []*record.Schedule) {
	for _, logged := range schedules {
		if logged.CatalogVersion != s.outdated[logged.ProcessId].GetCatalogVersion() {
			// The catalog has changed meanwhile, and was compared with the shard as it was before this command.
			s.version = 0
			return
		}
		s.review(logged.ProcessId)
	}
}

package catalog

import (
	"cmp"
	"slices"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// Schedules returns the timer start events of each process in some slots that has ever had one. A process has a
// schedule for each time in which an earlier version with such events was its latest, unless that is deleted, and
// then one for the present. They are in order, and lack their models.
func (m *Map) Schedules(slots keys.Range) (schedules []*record.Schedule) {
	if len(m.timed) == 0 {
		return nil
	}
	terms := m.termsAsLatest()
	for _, id := range m.timed {
		slot := keys.SlotOf(m.Salt, id)
		if !slots.Contains(slot) {
			continue
		}
		for n, t := range terms[id] {
			schedule := &record.Schedule{ProcessId: id, CatalogVersion: m.Stamp(), LatestSince: t.since}
			if d := m.Definition(t.definition); d != nil && d.HasTimerStarts {
				schedule.Definition = t.definition
			}
			if n+1 < len(terms[id]) {
				next := terms[id][n+1]
				schedule.Until = next.since
				schedule.CatalogVersion = next.stamp - 1
				// After a loss, the shard may have forgotten that it has fired them.
				if schedule.Definition == 0 || m.deleted[t.definition] || next.since <= t.since || m.HasLostSince(next.stamp, keys.Range{First: slot, Last: slot}) {
					continue
				}
			}
			schedules = append(schedules, schedule)
		}
	}
	return schedules
}

// DeletedTimerStarts returns the definitions with timer start events in some slots that may have been deleted since a stamp.
func (m *Map) DeletedTimerStarts(slots keys.Range, since uint64) (deleted []*api.Definition) {
	changes := m.Changes
	if !m.IsOfEarlierEra(since) {
		changes = changes[min(versionOf(since), m.Version()):]
	}
	for _, c := range changes {
		if d := m.Definition(c.Deleted); d != nil && d.HasTimerStarts && slots.Contains(keys.SlotOf(m.Salt, d.Definition.GetProcessId())) {
			deleted = append(deleted, d.Definition)
		}
	}
	return deleted
}

// A term begins when a definition becomes the latest of its process: by its own deployment, or by the deletion of the
// last version after it. The definition is zero if none is left.
type term struct {
	definition, stamp uint64
	since             int64
}

func (m *Map) termsAsLatest() map[string][]term {
	terms := map[string][]term{}
	undeleted := map[string][]uint64{}
	era := uint32(0)
	for n, change := range m.Changes {
		era = cmp.Or(change.Era, era)
		begin := func(id string, definition uint64) {
			terms[id] = append(terms[id], term{definition, uint64(era)<<32 | uint64(n+1), change.LoggedAt})
		}
		for _, source := range change.Sources {
			for _, p := range source.Processes {
				id := p.Definition.GetProcessId()
				undeleted[id] = append(undeleted[id], p.Definition.GetKey())
				begin(id, p.Definition.GetKey())
			}
		}
		if deleted := m.Definition(change.Deleted); deleted != nil {
			id := deleted.Definition.GetProcessId()
			left := slices.DeleteFunc(undeleted[id], func(key uint64) bool { return key == change.Deleted })
			undeleted[id] = left
			if len(left) == 0 {
				begin(id, 0)
			} else if latest := left[len(left)-1]; latest < change.Deleted {
				begin(id, latest)
			}
		}
	}
	return terms
}

func (m *Map) timedProcesses() (ids []string) {
	for _, d := range m.definitions {
		if d.HasTimerStarts {
			ids = append(ids, d.Definition.GetProcessId())
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

package catalog

import (
	"slices"

	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// Schedules returns the timer start events that are in force, for each process in some slots that
// has ever had one. Only the latest version of a process has any in force. The schedules lack
// their models.
func (m *Map) Schedules(slots keys.Range) (schedules []*record.Schedule) {
	if len(m.timed) == 0 {
		return nil
	}
	since := m.latestSince()
	for _, id := range m.timed {
		if !slots.Contains(keys.SlotOf(m.Salt, id)) {
			continue
		}
		schedule := &record.Schedule{ProcessId: id, CatalogVersion: m.Stamp(), LatestSince: since[id]}
		if d := m.latest(id); d != nil && d.HasTimerStarts {
			schedule.Definition = d.Definition.Key
		}
		schedules = append(schedules, schedule)
	}
	return schedules
}

// latestSince returns, by process id, when its latest version became the latest: by its own
// deployment, or by the deletion of the last version after it.
func (m *Map) latestSince() map[string]int64 {
	since := map[string]int64{}
	for _, change := range m.Changes {
		for _, source := range change.Sources {
			for _, p := range source.Processes {
				since[p.Definition.GetProcessId()] = change.LoggedAt
			}
		}
		if deleted := m.Definition(change.Deleted); deleted != nil {
			id := deleted.Definition.GetProcessId()
			if latest := m.latest(id); latest == nil || latest.Definition.GetKey() < change.Deleted {
				since[id] = change.LoggedAt
			}
		}
	}
	return since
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

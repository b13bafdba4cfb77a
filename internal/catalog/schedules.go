package catalog

import (
	"slices"

	"github.com/millrace-io/millrace/internal/keys"
	"github.com/millrace-io/millrace/internal/record"
)

// Schedules names the timer start events that are in force, for each process in some
// slots that has ever had one. Only a latest version has any.
func (m *Map) Schedules(slots keys.Range) (schedules []*record.Schedule) {
	for _, id := range m.timed {
		if !slots.Contains(keys.SlotOf(m.Salt, id)) {
			continue
		}
		schedule := &record.Schedule{ProcessId: id, CatalogVersion: m.Version()}
		if d := m.latest(id); d != nil && d.HasTimerStarts {
			schedule.Definition, schedule.Model = d.Definition.Key, &record.Model{Definition: d.Definition, Xml: d.XML}
		}
		schedules = append(schedules, schedule)
	}
	return schedules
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

package catalog

import (
	"slices"

	"github.com/millrace-io/millrace/internal/schema/record"
)

// Catchers returns the ids of the processes that can wait for a message name.
func (m *Map) Catchers(name string) []string {
	return slices.Concat(m.catchers[name], m.catchers[""])
}

// findCatchers looks at all versions, since instances stay on theirs.
func (m *Map) findCatchers() map[string][]string {
	catchers := map[string][]string{}
	for _, d := range m.definitions {
		for _, name := range d.MessageCatches {
			catchers[name] = append(catchers[name], d.Definition.GetProcessId())
		}
	}
	for name, ids := range catchers {
		slices.Sort(ids)
		catchers[name] = slices.Compact(ids)
	}
	return catchers
}

// mayAddCatcher is called for the sources of each change in turn, once it has been applied.
func (m *Map) mayAddCatcher(sources []*record.Source) bool {
	for _, source := range sources {
		for _, p := range source.Processes {
			var before []string
			if versions := m.versions[p.Definition.GetProcessId()]; len(versions) > 1 {
				before = versions[len(versions)-2].MessageCatches
			}
			if slices.ContainsFunc(p.MessageCatches, func(name string) bool { return !slices.Contains(before, name) }) {
				return true
			}
		}
	}
	return false
}

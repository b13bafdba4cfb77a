package catalog

import (
	"maps"
	"slices"
	"strings"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// This file is the catalog's side of message and signal start events. The shards that need a
// deployment's start events must log them before it is acknowledged. That is called a rollout.

// StartEventsVersion returns the stamp of the last change that may have altered what some message or signal starts,
// or the settings of processes or of the cluster, or that deleted a timer start event. It is zero if there was none.
func (m *Map) StartEventsVersion() uint64 { return m.startEventsVersion }

// StartEvents returns what the shard of some slots needs, if it has all the start events of a stamp. A shard has those of
// every message name, and those of the signal names in its slots.
//
// The events are those of the names that may have changed since, so the shard's work does not grow with all that was ever
// deployed. After a stamp of an earlier era anything may have changed. Then isWhole is set, and the shard must drop all other names.
func (m *Map) StartEvents(slots keys.Range, has uint64) (update *record.StartEvents, isWhole bool) {
	update = &record.StartEvents{CatalogVersion: m.startEventsVersion, ProcessSettings: m.processSettings, Settings: m.ShardSettings()}
	isWhole = m.IsOfEarlierEra(has)
	changes := m.Changes
	if !isWhole {
		changes = changes[versionOf(has):]
	}
	messages, signals := m.namesIn(changes)
	for _, name := range messages {
		event := &record.StartEvent{Name: name, Definitions: m.byMessage[name]}
		event.Caught = m.Caught(name) && len(event.Definitions) > 0
		update.Events = append(update.Events, event)
	}
	for _, name := range signals {
		if slots.Contains(keys.SlotOf(m.Salt, name)) {
			update.Events = append(update.Events, &record.StartEvent{Signal: true, Name: name, Definitions: m.bySignal[name]})
		}
	}
	return update, isWhole
}

// namesIn returns the sorted names whose start events some changes may have altered.
func (m *Map) namesIn(changes []*record.Change) (messages, signals []string) {
	var processIDs []string
	for _, c := range changes {
		processIDs = append(processIDs, m.processesIn(c.Sources, c.Deleted)...)
		for _, source := range c.Sources {
			for _, p := range source.Processes {
				messages = append(messages, m.startingNamesCaughtBy(p)...)
			}
		}
	}
	for _, id := range sortedSet(processIDs) {
		for _, d := range m.versions[id] {
			messages = append(messages, d.MessageStarts...)
			signals = append(signals, d.SignalStarts...)
		}
	}
	return sortedSet(messages), sortedSet(signals)
}

func sortedSet(names []string) []string {
	slices.Sort(names)
	return slices.Compact(names)
}

// rolloutOf returns the rollout that the answer to a command must wait for, or nil.
func (m *Map) rolloutOf(cmd *record.CatalogCommand) *record.Rollout {
	if cmd.Suspend != nil || cmd.Index != nil || cmd.ClusterVariable != nil || cmd.Settings != nil || m.unreachedEra != 0 && !cmd.Backup {
		return &record.Rollout{CatalogVersion: m.startEventsVersion, AllSlots: true}
	}
	return m.rolloutOfChange(cmd.Deploy, cmd.Delete)
}

// rolloutOfChange adds to rolloutFor the shard that fires the timer start events of a deleted definition.
func (m *Map) rolloutOfChange(sources []*record.Source, deleted uint64) *record.Rollout {
	rollout := m.rolloutFor(m.processesIn(sources, deleted))
	d := m.Definition(deleted)
	if d == nil || !d.HasTimerStarts || rollout.GetAllSlots() {
		return rollout
	}
	return &record.Rollout{CatalogVersion: m.startEventsVersion, Slots: append(rollout.GetSlots(), keys.SlotOf(m.Salt, d.Definition.GetProcessId()))}
}

// rolloutFor says which shards must have m's start events before a deployment or deletion of some
// processes is acknowledged. It returns nil if none must.
//
// All versions of the processes count, not only the last two. An earlier change that dropped a
// start event may never have been acknowledged, so some shard may still have that event.
func (m *Map) rolloutFor(processIDs []string) *record.Rollout {
	rollout := &record.Rollout{CatalogVersion: m.startEventsVersion}
	for _, id := range processIDs {
		for _, d := range m.versions[id] {
			if len(d.MessageStarts) > 0 || len(m.startingNamesCaughtBy(d.Deployed)) > 0 {
				return &record.Rollout{CatalogVersion: m.startEventsVersion, AllSlots: true}
			}
			for _, name := range d.SignalStarts {
				rollout.Slots = append(rollout.Slots, keys.SlotOf(m.Salt, name))
			}
		}
	}
	if len(rollout.Slots) == 0 {
		return nil
	}
	slices.Sort(rollout.Slots)
	rollout.Slots = slices.Compact(rollout.Slots)
	return rollout
}

// startingNamesCaughtBy returns the message names that a process can wait for, of those that have ever started any.
func (m *Map) startingNamesCaughtBy(p *record.Deployed) []string {
	names := slices.DeleteFunc(slices.Clone(p.MessageCatches), func(name string) bool { return !m.everStarting[name] })
	if prefixes := messagePrefixes(p); len(prefixes) > 0 {
		names = append(names, slices.DeleteFunc(slices.Sorted(maps.Keys(m.everStarting)), func(name string) bool { return !hasAnyPrefix(name, prefixes) })...)
	}
	return names
}

func messagePrefixes(p *record.Deployed) []string {
	if slices.Contains(p.MessageCatches, "") {
		return []string{""} // Cluster version 1 stored nothing more about an expression.
	}
	return p.MessagePrefixes
}

func hasAnyPrefix(name string, prefixes []string) bool {
	return slices.ContainsFunc(prefixes, func(prefix string) bool {
		return strings.HasPrefix(name, prefix) && api.TenantOf(name) == api.TenantOf(prefix)
	})
}

func (m *Map) addMessageNames(sources []*record.Source) {
	for _, source := range sources {
		for _, p := range source.Processes {
			for _, name := range p.MessageStarts {
				m.everStarting[name] = true
			}
			for _, name := range p.MessageCatches {
				m.caught[name] = true
			}
			m.caughtPrefixes = sortedSet(slices.Concat(m.caughtPrefixes, messagePrefixes(p)))
		}
	}
}

// processesIn returns the ids of the processes that some sources deploy, and that of the
// definition with a deleted key, if it is one.
func (m *Map) processesIn(sources []*record.Source, deleted uint64) (ids []string) {
	for _, source := range sources {
		for _, p := range source.Processes {
			ids = append(ids, p.Definition.GetProcessId())
		}
	}
	if d := m.Definition(deleted); d != nil {
		ids = append(ids, d.Definition.GetProcessId())
	}
	return ids
}

package catalog

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// The problem: some settings delete data, so a single node with a wrong flag must not be able to act on them.
//
// The invariant: nothing is deleted except by a value that the catalog has had, and no shard goes back to an earlier one.
//
// A cluster begins with the longest values that its founders' flags and its backup have. After that, only a client's request
// changes them. Shards log them with their stamp and ignore any earlier ones, so they need neither the catalog nor a leader
// whose cache is up to date. A change is rolled out to all shards before it is acknowledged.

// Settings returns nil only for a cluster of an earlier version whose catalog has had no leader since its upgrade.
// The caller must not change them.
func (m *Map) Settings() *api.Settings { return m.settings }

// ShardSettings returns what shards log of the settings, or nil if there are none.
func (m *Map) ShardSettings() *record.Settings {
	if m.settings == nil {
		return nil
	}
	return &record.Settings{Version: m.settingsStamp, DedupWindow: m.settings.GetDedupWindow(), Retention: m.settings.GetRetention()}
}

// DedupWindows tells a sender for how long it may repeat a request.
func (m *Map) DedupWindows() *api.DedupWindows {
	present := m.keptSettings().GetDedupWindow()
	return &api.DedupWindows{Present: present, Shortest: min(present, cmp.Or(m.shortestWindow, present)), ChangedAt: m.windowChangedAt}
}

// IgnoredFlags returns those flags of a node that differ from the cluster's settings.
func (m *Map) IgnoredFlags(node *record.Member) []string {
	if m.settings == nil {
		return nil
	}
	return api.SettingsIn(node.SharedFlags).Unlike(m.settings).Flags()
}

func (m *Map) applySettings(c *record.Change, version uint64) {
	// In a restored cluster, the first change overrules those of the backup. It counts as their last, whose stamp the rows may have.
	isFounding := version <= foundingLength(m.Changes[0])
	if c.Settings != nil && (version == 1 || !isFounding) {
		merged := new(api.Settings)
		proto.Merge(merged, m.settings)
		proto.Merge(merged, c.Settings)
		if before := m.settings.GetDedupWindow(); before != 0 && before != merged.GetDedupWindow() {
			m.shortestWindow = min(before, cmp.Or(m.shortestWindow, before))
			m.windowChangedAt = max(m.windowChangedAt, c.LoggedAt)
		}
		m.settings = merged
	}
	if isFounding || c.Settings != nil || c.Era != 0 {
		m.settingsStamp = m.stamp(version)
	}
	if c.Settings != nil && version > 1 {
		m.startEventsVersion = m.stamp(version)
	}
}

// longest returns, for each setting, the value that keeps the most. One that some settings lack counts as its default.
func longest(all ...*api.Settings) *api.Settings {
	result := new(api.Settings)
	for _, s := range api.AllSettings {
		for _, settings := range all {
			value, isSet := s.In(settings)
			if !isSet {
				value = s.Default
			}
			if sofar, isSet := s.In(result); isSet {
				value = s.Longer(sofar, value)
			}
			s.Set(result, value)
		}
	}
	return result
}

// longestFlags returns the settings that keep all that any of some nodes would, unless that node has left for good.
func longestFlags(members []*record.Member) *api.Settings {
	var all []*api.Settings
	for _, member := range members {
		if !member.Gone || !member.Draining {
			all = append(all, api.SettingsIn(member.SharedFlags))
		}
	}
	return longest(all...)
}

// keptSettings returns the settings, or else those that the nodes of an earlier cluster version went by.
func (m *Map) keptSettings() *api.Settings {
	if m.settings == nil {
		return longestFlags(m.Members)
	}
	return m.settings
}

// adoptFlagsIfDue gives an upgraded cluster its settings, before any node can list other flags than it had.
func (m *StateMachine) adoptFlagsIfDue() {
	if m.current.settings == nil && !m.lacksChanges() {
		m.commit(&record.Change{Settings: m.current.keptSettings()})
	}
}

// changeSettings adds the values that are new to change.
func (m *StateMachine) changeSettings(wanted *api.Settings, change *record.Change) *api.Deployment {
	if changed := wanted.Unlike(m.current.settings); changed.SizeVT() > 0 {
		change.Settings = changed
	}
	return new(api.Deployment)
}

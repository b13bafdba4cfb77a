package catalog

import (
	"math"
	"slices"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// The problem: shards log what the catalog says together with its version, and ignore whatever has an earlier one. A shard's
// log can outlive a change that the catalog and all caches have lost (lost_changes.go). That version is then used again.
//
// The invariant: whatever the catalog says after a loss counts on every shard as later than all that it said before.
//
// So each loss begins an era, and the versions that shards get are stamps, which have the era in their upper half.
// The change that begins an era also counts as a change of the start events and the process settings, so every
// shard replaces those that it has. Until the catalog has heard that all have, any process may have a lost start event
// on any shard, so each deployment and deletion waits for them all.

// maxEraByClock leaves room for more eras after one that began under a wrong clock.
const maxEraByClock = math.MaxUint32 - 1<<20

// stamp returns what shards are told in place of a version of the present era. Until a loss, that is the version itself.
func (m *Map) stamp(version uint64) uint64 { return uint64(m.era)<<32 | version }

// Stamp returns the stamp of m's version.
func (m *Map) Stamp() uint64 { return m.stamp(m.Version()) }

// StampOf returns the stamp of one of m's versions.
func (m *Map) StampOf(version uint64) uint64 {
	for _, c := range slices.Backward(m.Changes[:version]) {
		if c.Era != 0 {
			return uint64(c.Era)<<32 | version
		}
	}
	return version
}

// BackupWithStamp returns the id of the backup that has a stamp, or zero if m has none.
func (m *Map) BackupWithStamp(stamp uint64) uint64 {
	id := versionOf(stamp)
	if id == 0 || id > m.Version() || !m.Changes[id-1].Backup || m.StampOf(id) != stamp {
		return 0
	}
	return id
}

// IsOfEarlierEra reports whether a stamp is from before the catalog's latest loss.
func (m *Map) IsOfEarlierEra(stamp uint64) bool { return stamp < m.stamp(0) }

// versionOf returns the version in a stamp.
func versionOf(stamp uint64) uint64 { return stamp & math.MaxUint32 }

// nextEra goes by the time in seconds, since the changes that are lost may have begun an era too.
func (m *StateMachine) nextEra() uint32 {
	return max(m.current.era+1, uint32(min(max(0, m.now/1000), maxEraByClock)))
}

// goBeyond makes the next stamp higher than that of a backup barrier, or the shards would ignore the next backup. It is so
// already, unless the catalog has lost changes unawares, as when all of its disks were set back.
func (m *StateMachine) goBeyond(stamp uint64) {
	if m.current.Stamp() < stamp {
		m.commit(&record.Change{Era: max(m.nextEra(), uint32(stamp>>32)+1)})
	}
}

// beginEra declares each index anew, because a lost change may have had the shards drop it.
func (m *Map) beginEra(era uint32, version uint64) {
	m.era = era
	settings := &record.ProcessSettings{
		Version: m.stamp(version), Suspended: m.processSettings.GetSuspended(), Held: m.processSettings.GetHeld(),
		ClusterVariables: m.processSettings.GetClusterVariables(), NamedChildrenStamp: m.processSettings.GetNamedChildrenStamp(),
	}
	for _, index := range m.processSettings.GetIndexes() {
		settings.Indexes = append(settings.Indexes, &record.VariableIndex{ProcessId: index.ProcessId, Variable: index.Variable, Since: settings.Version})
	}
	m.processSettings = settings
	m.startEventsVersion = settings.Version
	m.unreachedEra = settings.Version
}

// EraRollout returns the rollout after which no shard has lost start events, or nil if that is known to be over.
func (m *Map) EraRollout() *record.Rollout {
	if m.unreachedEra == 0 {
		return nil
	}
	return &record.Rollout{CatalogVersion: m.unreachedEra, AllSlots: true}
}

// recordEraReached ignores a repeat, and any era but the present one.
func (m *StateMachine) recordEraReached(stamp uint64) *api.Response {
	if stamp == m.current.unreachedEra {
		m.commit(&record.Change{EraReached: stamp})
	}
	return &api.Response{Key: m.current.Version()}
}

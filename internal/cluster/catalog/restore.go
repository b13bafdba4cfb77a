package catalog

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// A restored cluster is a new one, with its own id and members, so that a surviving node of the old
// cluster cannot disturb it. It keeps the salt and the shards' slots, because those determine where
// each row is. It also has one change for each change of the old catalog, because the shards' rows refer to
// its versions.

// Refound turns the first change of a new cluster into that of a cluster restored from a backup.
// old is the backup's catalog. Each part of the backup becomes a shard, and the shards are spread
// over the replica sets that the new cluster would have had. The generation must be later than old's.
func Refound(first *record.Change, name string, old *Map, parts []keys.Range, generation uint32) {
	first.Restored = &record.Restoration{Backup: name, Salt: uint64(old.Salt), Version: old.Version(), Generation: generation, Cluster: old.Cluster}
	first.Settings = longest(first.Settings, old.keptSettings())
	first.Shards = spread(parts, first.Shards)
	appointFirstArbiters(first)
}

func spread(parts []keys.Range, places []*record.Placement) (shards []*record.Placement) {
	for i, slots := range parts {
		place := places[i*len(places)/len(parts)]
		shards = append(shards, &record.Placement{
			Id: uint64(i + 1), FirstSlot: slots.First, LastSlot: slots.Last, Replicas: place.Replicas, InSecondCell: place.InSecondCell,
		})
	}
	return shards
}

// PartsAt returns those parts of a backup that the node with a peer address would hold, if some founders restored it.
func PartsAt(address string, founders []*record.Member, parts []keys.Range) (held []keys.Range) {
	first := Found(0, proto.CloneOf(&record.Change{Members: founders}).Members)
	at := slices.IndexFunc(first.Members, func(m *record.Member) bool { return m.PeerAddress == address })
	for _, shard := range spread(parts, first.Shards) {
		if at >= 0 && slices.Contains(shard.Replicas, first.Members[at].Id) {
			held = append(held, Slots(shard))
		}
	}
	return held
}

// ResourceChanges returns the changes that follow the first in a cluster restored from m. They are m's
// changes, with everything removed except what they did to resources, and the accepted losses and the eras, which the
// shards' rows refer to. Each keeps its entry in the audit log.
func (m *Map) ResourceChanges() (changes []*record.Change) {
	for _, c := range m.Changes[1:] {
		action, subjects := m.describe(c)
		c = proto.CloneOf(c)
		c.Members = nil
		c.Moves = nil
		c.Finished = nil
		c.Abandoned = nil
		c.Backup = false
		c.BackupNonce = 0
		c.WholeBackup = 0
		c.ClusterVersion = 0
		c.FoundedAt = 0
		c.SkipsKeys = false
		c.Loaded = false
		c.Survivor = nil
		c.LostArbiters = nil
		if left, _ := m.describe(c); left != action {
			c.Audited = &api.AuditEntry{Action: action, Subjects: subjects}
		}
		changes = append(changes, c)
	}
	return changes
}

// Restored returns nil unless the cluster began from a backup.
func (m *Map) Restored() *record.Restoration {
	if m.Version() == 0 {
		return nil
	}
	return m.Changes[0].Restored
}

// IsUnrelatedTo reports whether an id, unless it is zero, is neither this cluster's nor that of the one that it was restored from.
func (m *Map) IsUnrelatedTo(cluster uint64) bool {
	return cluster != 0 && cluster != m.Cluster && cluster != m.Restored().GetCluster()
}

// IsLoading reports whether the cluster began from a backup, and some shard may still lack its rows. It serves
// nobody meanwhile, so that a damaged file never leaves it half restored.
func (m *Map) IsLoading() bool { return m.Restored().GetCluster() != 0 && !m.loaded }

func (m *StateMachine) recordLoaded() *api.Response {
	if m.current.IsLoading() {
		m.commit(&record.Change{Loaded: true})
	}
	return &api.Response{Key: m.current.Version()}
}

// keysPerGeneration is far more definitions, or other resources, than a catalog can hold.
const keysPerGeneration = 1 << 23

// skippedKeys returns how many keys of deployments, of definitions, and of other resources, are not for this cluster to hand out. Lost
// changes may have used them, or the cluster that it was restored from. The cluster's id keeps apart two restores that could not claim a generation.
func (m *Map) skippedKeys() uint64 {
	if m.Restored() == nil {
		return m.keyFloor
	}
	return max(m.keyFloor, uint64(m.Restored().Generation)*keysPerGeneration+m.Cluster%(keysPerGeneration/2))
}

// foundingLength returns how many changes a cluster begins with, given the first.
func foundingLength(first *record.Change) uint64 { return max(1, first.Restored.GetVersion()) }

// Founding returns the changes that the cluster began with, or nil while m lacks some of them.
func (m *Map) Founding() []*record.Change {
	if m.Version() == 0 {
		return nil
	}
	if n := foundingLength(m.Changes[0]); n <= m.Version() {
		return m.Changes[:n:n]
	}
	return nil
}

// Admitted returns the member with a peer address, once m has all the founding changes that the
// node needs in order to run. Until then it returns nil.
func (m *Map) Admitted(address string) *record.Member {
	if m.Founding() == nil {
		return nil
	}
	return m.MemberAt(address)
}

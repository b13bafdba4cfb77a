package catalog

import (
	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// A restored cluster is a new one, with an id and members of its own, so that a survivor of
// the old one cannot disturb it. It keeps the salt and the shards' slots, by which the rows
// are placed, and has one change for each of the old ones, since a deployment's key is its version.

// Refound makes a first change that of a cluster restored from a backup, whose catalog was old.
// The parts are dealt over the places that its shards would have had.
func Refound(first *record.Change, name string, old *Map, parts []keys.Range) {
	first.Restored = &record.Restoration{Backup: name, Salt: uint64(old.Salt), Version: old.Version(), Generation: old.Restored().GetGeneration() + 1}
	places := first.Shards
	first.Shards = nil
	for i, slots := range parts {
		first.Shards = append(first.Shards, &record.Placement{
			Id: uint64(i + 1), FirstSlot: slots.First, LastSlot: slots.Last, Replicas: places[i*len(places)/len(parts)].Replicas,
		})
	}
}

// Legacy returns the changes that follow such a first one: what m's did to resources, and nothing else.
func (m *Map) Legacy() (changes []*record.Change) {
	for _, c := range m.Changes[1:] {
		c = proto.CloneOf(c)
		c.Members = nil
		c.Moves = nil
		c.Finished = nil
		c.Abandoned = nil
		c.Backup = false
		c.ClusterVersion = 0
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

// Founding returns the changes that the cluster began with, or nil while m lacks some of them.
func (m *Map) Founding() []*record.Change {
	if n := max(1, m.Restored().GetVersion()); n <= m.Version() {
		return m.Changes[:n:n]
	}
	return nil
}

// Admitted returns the node with a peer address, once m has enough for it to run.
func (m *Map) Admitted(address string) *record.Member {
	if m.Founding() == nil {
		return nil
	}
	return m.MemberAt(address)
}

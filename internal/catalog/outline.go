package catalog

import (
	"errors"
	"fmt"
	"slices"

	"github.com/millrace-io/millrace/internal/keys"
	"github.com/millrace-io/millrace/internal/record"
)

// An outline is as much of a catalog as it takes to judge its next change. A copy
// keeps a change for ever, so one that Map cannot follow would stop the node at
// every start.
type outline struct {
	cluster, version, members, definitions uint64
}

func outlineOf(m *Map) outline {
	return outline{m.Cluster, m.Version(), uint64(len(m.Members)), uint64(len(m.definitions))}
}

// with returns the outline after a change, or why the change cannot follow it.
func (o outline) with(c *record.Change) (outline, error) {
	if (o.version == 0) != (c.Cluster != 0) {
		return o, errors.New("the first change, and no other, must found the cluster")
	}
	o.version++
	for _, member := range c.Members {
		if member.Id == 0 || member.Id > o.members+1 {
			return o, fmt.Errorf("node %d follows node %d", member.Id, o.members)
		}
		o.members = max(o.members, member.Id)
	}
	for _, source := range c.Sources {
		for _, p := range source.Processes {
			if o.definitions++; p.Definition.GetKey() != o.definitions {
				return o, fmt.Errorf("definition %d has the key %d", o.definitions, p.Definition.GetKey())
			}
		}
	}
	if c.Cluster == 0 {
		return o, nil
	}
	o.cluster = c.Cluster
	return o, o.checkPlacements(c)
}

func (o outline) checkPlacements(c *record.Change) error {
	next := uint64(0)
	for _, shard := range c.Shards {
		if uint64(shard.FirstSlot) != next || shard.LastSlot < shard.FirstSlot {
			return fmt.Errorf("shard %d does not take up at slot %d", shard.Id, next)
		}
		next = uint64(shard.LastSlot) + 1
	}
	if next != keys.Slots {
		return fmt.Errorf("the shards have %d slots, not %d", next, keys.Slots)
	}
	for id, p := range append([]*record.Placement{c.Catalog}, c.Shards...) {
		nodes := slices.Compact(slices.Sorted(slices.Values(p.GetReplicas())))
		if len(nodes) == 0 || p.Id != uint64(id) || len(nodes) < len(p.Replicas) || nodes[0] == 0 || nodes[len(nodes)-1] > o.members {
			return fmt.Errorf("group %d is not placed on distinct members", id)
		}
	}
	return nil
}

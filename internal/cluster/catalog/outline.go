package catalog

import (
	"errors"
	"fmt"
	"slices"

	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// An outline is as much of a catalog as it takes to judge its next change. A copy
// keeps a change for ever, so one that Map cannot follow would stop the node at
// every start.
type outline struct {
	cluster, version, members, definitions, lastGroup uint64
}

func outlineOf(m *Map) outline {
	return outline{m.Cluster, m.Version(), uint64(len(m.Members)), uint64(len(m.definitions)), m.LastGroup}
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
			o.definitions++
			if p.Definition.GetKey() != o.definitions {
				return o, fmt.Errorf("definition %d has the key %d", o.definitions, p.Definition.GetKey())
			}
		}
	}
	if c.Cluster != 0 {
		o.cluster = c.Cluster
		o.lastGroup = uint64(len(c.Shards))
		if c.Catalog.GetId() != 0 || len(c.Shards) == 0 || c.Shards[0].FirstSlot != 0 || c.Shards[len(c.Shards)-1].LastSlot != keys.Slots-1 {
			return o, fmt.Errorf("a cluster must begin with the catalog as group 0, and with shards for all %d slots", keys.Slots)
		}
		if err := errors.Join(o.checkReplicas(c.Catalog), o.checkGroups(0, c.Shards)); err != nil {
			return o, err
		}
	}
	for _, move := range c.Moves {
		if err := o.checkGroups(o.lastGroup, move.To); err != nil {
			return o, err
		}
		o.lastGroup += uint64(len(move.To))
	}
	return o, nil
}

// checkGroups demands new groups whose ids and slots follow each other.
func (o outline) checkGroups(lastID uint64, groups []*record.Placement) error {
	if len(groups) == 0 {
		return errors.New("a move leads nowhere")
	}
	next := uint64(groups[0].FirstSlot)
	for _, p := range groups {
		lastID++
		if p.Id != lastID || uint64(p.FirstSlot) != next || p.LastSlot < p.FirstSlot {
			return fmt.Errorf("group %d is not number %d, or does not take up at slot %d", p.Id, lastID, next)
		}
		if err := o.checkReplicas(p); err != nil {
			return err
		}
		next = uint64(p.LastSlot) + 1
	}
	return nil
}

func (o outline) checkReplicas(p *record.Placement) error {
	nodes := slices.Compact(slices.Sorted(slices.Values(p.GetReplicas())))
	if len(nodes) == 0 || len(nodes) < len(p.Replicas) || nodes[0] == 0 || nodes[len(nodes)-1] > o.members {
		return fmt.Errorf("group %d is not placed on distinct members", p.GetId())
	}
	return nil
}

package catalog

import (
	"errors"
	"fmt"
	"slices"

	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// A summary is as much of a catalog as is needed to validate its next change. A cache keeps each
// change for ever, so one that Map cannot apply would crash the node at every start.
type summary struct {
	cluster, version, members, lastDefinition, lastGroup, lastChange uint64
}

func summaryOf(m *Map) summary {
	return summary{m.Cluster, m.Version(), uint64(len(m.Members)), m.lastDefinitionKey(), m.LastGroup, m.changeID(m.Version())}
}

// with returns the summary after a change, or an error if the change cannot follow.
func (s summary) with(c *record.Change) (summary, error) {
	if (s.version == 0) != (c.Cluster != 0) {
		return s, errors.New("the first change, and no other, must found the cluster")
	}
	if c.Id != 0 && c.Follows != s.lastChange {
		return s, errors.New("it belongs to another history")
	}
	s.lastChange = c.Id
	s.version++
	for _, member := range c.Members {
		if member.Id == 0 || member.Id > s.members+1 {
			return s, fmt.Errorf("node %d follows node %d", member.Id, s.members)
		}
		s.members = max(s.members, member.Id)
	}
	for _, source := range c.Sources {
		for _, p := range source.Processes {
			if p.Definition.GetKey() <= s.lastDefinition {
				return s, fmt.Errorf("definition %d follows definition %d", p.Definition.GetKey(), s.lastDefinition)
			}
			s.lastDefinition = p.Definition.GetKey()
		}
	}
	if c.Cluster != 0 {
		s.cluster = c.Cluster
		s.lastGroup = uint64(len(c.Shards))
		if c.Catalog.GetId() != 0 || len(c.Shards) == 0 || c.Shards[0].FirstSlot != 0 || c.Shards[len(c.Shards)-1].LastSlot != keys.Slots-1 {
			return s, fmt.Errorf("a cluster must begin with the catalog as group 0, and with shards for all %d slots", keys.Slots)
		}
		if err := errors.Join(s.checkReplicas(c.Catalog), s.checkGroups(0, c.Shards)); err != nil {
			return s, err
		}
	}
	for _, move := range c.Moves {
		if err := s.checkGroups(s.lastGroup, move.To); err != nil {
			return s, err
		}
		s.lastGroup += uint64(len(move.To))
	}
	return s, nil
}

// checkGroups requires new groups to have consecutive ids and adjacent slots.
func (s summary) checkGroups(lastID uint64, groups []*record.Placement) error {
	if len(groups) == 0 {
		return errors.New("a move leads nowhere")
	}
	next := uint64(groups[0].FirstSlot)
	for _, p := range groups {
		lastID++
		if p.Id != lastID || uint64(p.FirstSlot) != next || p.LastSlot < p.FirstSlot {
			return fmt.Errorf("group %d is not number %d, or does not take up at slot %d", p.Id, lastID, next)
		}
		if err := s.checkReplicas(p); err != nil {
			return err
		}
		next = uint64(p.LastSlot) + 1
	}
	return nil
}

func (s summary) checkReplicas(p *record.Placement) error {
	nodes := slices.Compact(slices.Sorted(slices.Values(p.GetReplicas())))
	if len(nodes) == 0 || len(nodes) < len(p.Replicas) || nodes[0] == 0 || nodes[len(nodes)-1] > s.members {
		return fmt.Errorf("group %d is not placed on distinct members", p.GetId())
	}
	return nil
}

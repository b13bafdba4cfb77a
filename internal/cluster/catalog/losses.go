package catalog

import (
	"slices"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/transport/mesh"
)

// This file is the catalog's record of the losses that operators have accepted. Every shard has to
// hear of each, because it may have told the losing shard something; see shard/loss_repair.go.

// Losses returns nil if none has been accepted. The caller must not change them.
func (m *Map) Losses() *record.Losses { return m.losses }

// HasLoss reports whether the loss with an id is recorded.
func (m *Map) HasLoss(id uint64) bool {
	return slices.ContainsFunc(m.losses.GetAccepted(), func(loss *record.Loss) bool { return loss.Id == id })
}

// AllKnowOfLoss reports whether the caches of this node and of some others have the loss with an id. It asks those that may not.
func (g *Gossip) AllKnowOfLoss(id uint64, nodes []uint64) bool {
	accepted := g.Cache.Map().losses.GetAccepted()
	at := slices.IndexFunc(accepted, func(loss *record.Loss) bool { return loss.Id == id })
	if at < 0 {
		return false
	}
	all := true
	for _, node := range nodes {
		if g.versions[node] < versionOf(accepted[at].Version) {
			all = false
			g.sendVersion(node, mesh.Batched, true)
		}
	}
	return all
}

// HasLostSince reports whether a loss in any of some slots has been recorded after a stamp.
func (m *Map) HasLostSince(stamp uint64, slots keys.Range) bool {
	return slices.ContainsFunc(m.losses.GetAccepted(), func(loss *record.Loss) bool {
		return loss.Version > stamp && loss.FirstSlot <= slots.Last && loss.LastSlot >= slots.First
	})
}

// HasUnrepairedLoss reports whether a loss in any of some slots is still being repaired.
func (m *Map) HasUnrepairedLoss(slots keys.Range) bool {
	return m.HasLostSince(m.losses.GetRepaired(), slots)
}

// UnrepairedLoss returns the stamp of the latest loss, or zero if all are repaired.
func (m *Map) UnrepairedLoss() uint64 {
	if accepted := m.losses.GetAccepted(); len(accepted) > 0 && accepted[len(accepted)-1].Version > m.losses.Repaired {
		return accepted[len(accepted)-1].Version
	}
	return 0
}

func (m *Map) applyLosses(c *record.Change) {
	if c.Loss == nil && c.Repaired == 0 {
		return
	}
	m.losses = &record.Losses{Accepted: slices.Clip(m.losses.GetAccepted()), Repaired: max(m.losses.GetRepaired(), c.Repaired)}
	if c.Loss != nil {
		m.losses.Accepted = append(m.losses.Accepted, c.Loss)
	}
}

// recordLoss is idempotent by the loss's id.
func (m *StateMachine) recordLoss(loss *record.Loss) *api.Response {
	if !m.current.HasLoss(loss.Id) {
		loss.Version = m.current.Stamp() + 1
		change := &record.Change{Loss: loss, LoggedAt: m.now, Actor: loss.Actor}
		loss.Actor = ""
		m.commit(change)
	}
	return &api.Response{Key: m.current.Version()}
}

// recordRepair ignores the repair of any loss but the latest.
func (m *StateMachine) recordRepair(version uint64) *api.Response {
	if version == m.current.UnrepairedLoss() {
		m.commit(&record.Change{Repaired: version})
	}
	return &api.Response{Key: m.current.Version()}
}

package replica

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/transport/mesh"
)

// A group never changes its members. To split or to move, it ends, and its heirs begin
// from the state that it ended in. So Raft and the proof of a disk always deal with a
// fixed set of replicas.
//
//  1. The catalog announces a move. The heirs are founded like any group, with nothing in
//     them, and those of their nodes that lack the parent copy it and keep up (tail.go).
//  2. Once all those nodes are ready, the parent's leader logs a seal. If one of them stays
//     away, it logs that the move is given up. The first of the two in the log counts.
//  3. A replica that applies the seal applies nothing after it, answers MOVED, and forks its
//     store into the heirs on its node (heir.go).
//  4. When each heir has a leader the catalog is told, and the parent is deleted.
//
// Steps 2 and 3 need no catalog.

// A Move is a group's coming end.
type Move struct {
	// ID is greater than that of any earlier move, or zero for none.
	ID uint64
	// Nodes are those that hold an heir.
	Nodes []uint64
}

const (
	// A move is given up if a node gets nowhere for this long, or is still not ready after that long.
	stalledAfter, longestMove = 10 * time.Second, time.Hour
	// standingLife is how long a node's word is good for.
	standingLife = 5 * tick
	// tidyLife is how long a checkpoint counts as recent, so that the seal leaves little to write.
	tidyLife = 10 * time.Second
)

// tableDecision has one row, which is the replica's and not its machine's.
const tableDecision = 0x3F

// decisionFormat is the first byte of an entry that holds a decision, and of its row.
const decisionFormat = 0x70

// A decision is what a group's log says of a move.
type decision struct {
	group, move uint64
	sealed      bool
}

func (d decision) encode() []byte {
	data := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{decisionFormat}, d.group), d.move)
	if d.sealed {
		return append(data, 1)
	}
	return append(data, 0)
}

func decodeDecision(data []byte) decision {
	return decision{binary.BigEndian.Uint64(data[1:]), binary.BigEndian.Uint64(data[9:]), data[17] == 1}
}

// loadDecision passes over the row that an heir has of its parent.
func (a *applier) loadDecision() {
	if row := a.store.Get([]byte{tableDecision}); row != nil && decodeDecision(row).group == a.group.ID {
		a.decision = decodeDecision(row)
	}
}

func (a *applier) decide(entry []byte) {
	d := decodeDecision(entry)
	if d.move <= a.decision.move {
		return
	}
	a.decision = d
	a.store.Put([]byte{tableDecision}, entry)
	if d.sealed {
		a.stopLeading()
		a.machine.Seal()
	}
	a.tell(func(g *group) {
		g.decision = d
		if d.sealed {
			g.logger.Info("sealed for a move", "move", d.move)
		}
		g.bequeath()
	})
}

// moving is a replica's part in a move that is not decided.
type moving struct {
	// When this node was asked for a checkpoint, and the index that it had applied then.
	tidyAt    time.Duration
	tidyIndex uint64

	// On the leader: the term in which it began to watch, when, and whether it has decided.
	term      uint64
	since     time.Duration
	proposed  bool
	standings map[uint64]standing
}

type standing struct {
	stage wire.MoveProgress_Stage
	// at is when the node was last heard, and activeAt when it was last getting anywhere.
	at, activeAt time.Duration
}

// update takes in what a later catalog says of the group.
func (g *group) update(config GroupConfig) {
	if config.Move.ID != g.Move.ID {
		g.moving = moving{}
	}
	g.Move = config.Move
	g.Origin.Pending = config.Origin.Pending
}

func (g *group) tickMove() {
	h := g.host
	r := g.run
	g.tickHeir()
	switch {
	case g.decision.sealed:
		g.bequeath()
	case g.Move.ID == 0:
	case g.Move.ID <= g.decision.move:
		if r != nil && r.serving {
			h.Abandoned(g.Move.ID)
		}
	default:
		if slices.Contains(g.Move.Nodes, h.Self) {
			g.reportStage()
		}
		if r != nil && r.serving {
			r.watchMove()
		}
	}
}

// reportStage tells the group's replicas, and the heirs on this node, how near the node is to the hand-over.
func (g *group) reportStage() {
	stage := g.stage()
	for _, node := range g.Replicas {
		g.sendStanding(node, &wire.MoveProgress{Stage: stage})
	}
	if stage >= wire.MoveProgress_CURRENT {
		for _, heir := range g.heirs(g.Move.ID) {
			heir.readiness.observeParent(g.host.Runtime.Now())
		}
	}
}

func (g *group) sendStanding(to uint64, s *wire.MoveProgress) {
	s.Group = g.ID
	s.Move = g.Move.ID
	if to == g.host.Self {
		g.receiveStanding(to, s)
	} else {
		g.host.Mesh.Send(to, mesh.MoveProgress, mesh.Batched, s)
	}
}

// stage says how near this node is to taking its part in the heirs.
func (g *group) stage() wire.MoveProgress_Stage {
	now := g.host.Runtime.Now()
	heirs := g.heirs(g.Move.ID)
	switch {
	case len(heirs) == 0 || g.host.disk.nearlyFull.Load() && g.apprentice():
		return wire.MoveProgress_STALLED
	case slices.ContainsFunc(heirs, func(heir *group) bool { return heir.run == nil || !heir.log.Verified() }):
		return wire.MoveProgress_STALLED
	case !g.squared || g.apprentice() && now-g.tail.currentAt > standingLife || !g.apprentice() && g.trouble() != "":
		if g.advancing() {
			return wire.MoveProgress_COPYING
		}
		return wire.MoveProgress_STALLED
	case g.tidyAt == 0 || now-g.tidyAt > tidyLife || g.durable.Index < g.tidyIndex:
		return wire.MoveProgress_CURRENT
	default:
		return wire.MoveProgress_READY
	}
}

func (g *group) receiveStanding(from uint64, s *wire.MoveProgress) {
	now := g.host.Runtime.Now()
	r := g.run
	switch {
	case s.Move != g.Move.ID:
	case s.CheckpointNow:
		if g.tidyAt == 0 || now-g.tidyAt > tidyLife && g.durable.Index >= g.tidyIndex {
			g.tidyIndex = g.appliedIndex()
		}
		g.tidyAt = now
		if g.squared && g.durable.Index < g.tidyIndex {
			g.applier.Post(g.applier.checkpointInHaste)
		}
	case r != nil && r.serving && g.moving.term == r.term && slices.Contains(g.Move.Nodes, from):
		latest := standing{s.Stage, now, now}
		if s.Stage == wire.MoveProgress_STALLED {
			latest.activeAt = g.standings[from].activeAt
		}
		g.standings[from] = latest
	}
}

// watchMove runs on the leader.
func (r *run) watchMove() {
	now := r.host.Runtime.Now()
	m := &r.moving
	if m.term != r.term {
		m.term = r.term
		m.since = now
		m.proposed = false
		m.standings = map[uint64]standing{}
	}
	least := wire.MoveProgress_READY
	var stalled []uint64
	for _, node := range r.Move.Nodes {
		if now-max(m.since, m.standings[node].activeAt) > stalledAfter {
			stalled = append(stalled, node)
		}
		if s := m.standings[node]; now-s.at > standingLife {
			least = wire.MoveProgress_STALLED
		} else {
			least = min(least, s.stage)
		}
	}
	switch {
	case m.proposed:
	case least == wire.MoveProgress_READY && !r.owesPart():
		r.proposeDecision(true)
	case now-m.since > longestMove || len(stalled) > 0:
		r.logger.Warn("giving up a move", "move", r.Move.ID, "stalled nodes", stalled)
		r.proposeDecision(false)
	case least == wire.MoveProgress_CURRENT:
		for _, node := range r.Move.Nodes {
			r.sendStanding(node, &wire.MoveProgress{CheckpointNow: true})
		}
	}
}

func (r *run) proposeDecision(seal bool) {
	r.moving.proposed = r.raft.Propose(decision{r.ID, r.Move.ID, seal}.encode()) == nil
	r.drain()
}

package replica

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/transport/mesh"
)

// A group never changes its members. To split or to move, it ends, and its successors begin
// from the state that it ended in. So Raft and the proof of a disk always deal with a
// fixed set of replicas.
//
//  1. The catalog announces a move. The successors are founded like any group, with nothing in
//     them, and those of their nodes that lack the parent copy it and keep up (tail.go).
//  2. Once all those nodes are ready, the parent's leader logs a seal. If one of them stays
//     away, it logs that the move is given up. The first of the two in the log counts.
//  3. A replica that applies the seal applies nothing after it, answers MOVED, and forks its
//     store into the successors on its node (successor.go).
//  4. When each successor has a leader the catalog is told, and the parent is deleted.
//
// Steps 2 and 3 need no catalog.

// A Move is a group's coming end.
type Move struct {
	// ID is greater than that of any earlier move, or zero for none.
	ID uint64
	// Nodes are those that hold a successor.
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

// loadDecision passes over the row that a successor has of its parent.
func (a *applier) loadDecision() {
	if row := a.store.Get([]byte{tableDecision}); row != nil && decodeDecision(row).group == a.replica.ID {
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
	a.postToControl(func(r *Replica) {
		r.decision = d
		if d.sealed {
			r.logger.Info("sealed for a move", "move", d.move)
		}
		r.forkIntoSuccessors()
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
func (r *Replica) update(config GroupConfig) {
	if config.Move.ID != r.Move.ID {
		r.moving = moving{}
	}
	r.Move = config.Move
	r.Origin.Pending = config.Origin.Pending
}

func (r *Replica) tickMove() {
	h := r.host
	rn := r.node
	r.tickSuccessor()
	switch {
	case r.decision.sealed:
		r.forkIntoSuccessors()
	case r.Move.ID == 0:
	case r.Move.ID <= r.decision.move:
		if rn != nil && rn.serving {
			h.Abandoned(r.Move.ID)
		}
	default:
		if slices.Contains(r.Move.Nodes, h.Self) {
			r.reportStage()
		}
		if rn != nil && rn.serving {
			rn.watchMove()
		}
	}
}

// reportStage tells the group's replicas, and the successors on this node, how near the node is to the hand-over.
func (r *Replica) reportStage() {
	stage := r.stage()
	for _, node := range r.Replicas {
		r.sendMoveProgress(node, &wire.MoveProgress{Stage: stage})
	}
	if stage >= wire.MoveProgress_CURRENT {
		for _, successor := range r.successors(r.Move.ID) {
			successor.readiness.observeParent(r.host.Runtime.Now())
		}
	}
}

func (r *Replica) sendMoveProgress(to uint64, s *wire.MoveProgress) {
	s.Group = r.ID
	s.Move = r.Move.ID
	if to == r.host.Self {
		r.receiveMoveProgress(to, s)
	} else {
		r.host.Mesh.Send(to, mesh.MoveProgress, mesh.Batched, s)
	}
}

// stage says how near this node is to taking its part in the successors.
func (r *Replica) stage() wire.MoveProgress_Stage {
	now := r.host.Runtime.Now()
	successors := r.successors(r.Move.ID)
	switch {
	case len(successors) == 0 || r.host.disk.nearlyFull.Load() && r.isObserver():
		return wire.MoveProgress_STALLED
	case slices.ContainsFunc(successors, func(successor *Replica) bool { return successor.node == nil || !successor.log.Verified() }):
		return wire.MoveProgress_STALLED
	case !r.logReconciled || r.isObserver() && now-r.logStream.currentAt > standingLife || !r.isObserver() && r.whyNotReady() != "":
		if r.advancing() {
			return wire.MoveProgress_COPYING
		}
		return wire.MoveProgress_STALLED
	case r.moving.tidyAt == 0 || now-r.moving.tidyAt > tidyLife || r.durable.Index < r.moving.tidyIndex:
		return wire.MoveProgress_CURRENT
	default:
		return wire.MoveProgress_READY
	}
}

func (r *Replica) receiveMoveProgress(from uint64, s *wire.MoveProgress) {
	now := r.host.Runtime.Now()
	rn := r.node
	switch {
	case s.Move != r.Move.ID:
	case s.CheckpointNow:
		if r.moving.tidyAt == 0 || now-r.moving.tidyAt > tidyLife && r.durable.Index >= r.moving.tidyIndex {
			r.moving.tidyIndex = r.appliedIndex()
		}
		r.moving.tidyAt = now
		if r.logReconciled && r.durable.Index < r.moving.tidyIndex {
			r.applier.Post(r.applier.checkpointUrgently)
		}
	case rn != nil && rn.serving && r.moving.term == rn.term && slices.Contains(r.Move.Nodes, from):
		latest := standing{s.Stage, now, now}
		if s.Stage == wire.MoveProgress_STALLED {
			latest.activeAt = r.moving.standings[from].activeAt
		}
		r.moving.standings[from] = latest
	}
}

// watchMove runs on the leader.
func (rn *raftNode) watchMove() {
	now := rn.host.Runtime.Now()
	m := &rn.replica.moving
	if m.term != rn.term {
		m.term = rn.term
		m.since = now
		m.proposed = false
		m.standings = map[uint64]standing{}
	}
	least := wire.MoveProgress_READY
	var stalled []uint64
	for _, node := range rn.replica.Move.Nodes {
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
	case least == wire.MoveProgress_READY && !rn.owesPart():
		rn.proposeDecision(true)
	case now-m.since > longestMove || len(stalled) > 0:
		rn.logger.Warn("giving up a move", "move", rn.replica.Move.ID, "stalled nodes", stalled)
		rn.proposeDecision(false)
	case least == wire.MoveProgress_CURRENT:
		for _, node := range rn.replica.Move.Nodes {
			rn.replica.sendMoveProgress(node, &wire.MoveProgress{CheckpointNow: true})
		}
	}
}

func (rn *raftNode) proposeDecision(seal bool) {
	rn.replica.moving.proposed = rn.raft.Propose(decision{rn.replica.ID, rn.replica.Move.ID, seal}.encode()) == nil
	rn.drain()
}

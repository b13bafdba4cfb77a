package replica

import (
	"errors"
	"fmt"
	"time"

	"github.com/millrace-io/millrace/internal/raft/recovery"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/storage/store"
	"github.com/millrace-io/millrace/internal/transport/mesh"
)

// This file connects a replica's recovery.Machine to its log and to the network. The machine
// describes the log and not the store, so it outlives each reopening of the store.

const (
	// inTouchFor is how long a peer counts as in touch after its last frame.
	inTouchFor = time.Second
)

// markRolledBack records in the groups' logs that the mark has shown the disk to be an older copy.
// The mark goes on showing that until the record is durable.
func (h *Host) markRolledBack() {
	for _, id := range h.Log.Groups() {
		if log := h.Log.Group(id); log.RolledBack() {
			log.SetRecovery(recovery.Decode(log.Recovery()).RolledBack().Encode())
		}
	}
}

func (g *group) newRecovery() recovery.Machine {
	h := g.host
	durable := recovery.Decode(g.log.Recovery())
	if len(g.Replicas) == 1 && h.logWasReplaced && durable.Disk == recovery.Blank {
		// No peer can tell an only replica that its group was founded long ago.
		durable.Disk = recovery.Lost
	}
	config := recovery.Config{Durable: durable, Trusted: g.log.Verified() || h.TrustDisks, Nonce: h.Rand.Uint64()}
	if !g.apprentice() {
		config.Peers = g.others()
	}
	return recovery.New(config)
}

// recoveryLog describes the durable log to the machine.
func (g *group) recoveryLog() recovery.Log {
	hard := g.log.HardState()
	log := recovery.Log{Term: hard.GetTerm(), Last: recovery.Position(g.last())}
	commit := hard.GetCommit()
	if g.run != nil {
		commit = min(g.run.raft.BasicStatus().GetCommit(), log.Last.Index)
	}
	// A durable entry can be about to be replaced by a committed one of the same index.
	if term, err := g.log.Term(commit); err == nil && !g.log.Replacing() {
		log.Committed = recovery.Position{Index: commit, Term: term}
	}
	return log
}

// advanceRecovery takes the recovery as far as it can go now, and asks the peers what is left to ask.
func (g *group) advanceRecovery() {
	if len(g.Replicas) == 1 && !g.recovery.MayRun() && !g.soleReplicaMayDecide() {
		return
	}
	g.recovery.Advance(g.recoveryLog())
	g.saveRecovery()
	g.sendProbes(g.recovery.Probes(g.run != nil && g.run.leader != 0))
}

// soleReplicaMayDecide looks for signs that the disk is from before the group moved on to
// more nodes. Any of those then has a later catalog, which ends the group here too.
func (g *group) soleReplicaMayDecide() bool {
	awaited, mustWait := g.host.PollMembers()
	g.awaitedMembers = awaited
	return !mustWait
}

// saveRecovery stages what the machine wants stored, and starts Raft once that is durable.
func (g *group) saveRecovery() {
	h := g.host
	m := &g.recovery
	before := recovery.Decode(g.log.Recovery())
	after := m.Durable()
	if before.Fenced != after.Fenced {
		g.logger.Warn("changing the replica that is fenced off for its long absence", "from", before.Fenced, "to", after.Fenced)
	}
	g.log.SetRecovery(after.Encode())
	g.log.SetVerified(m.Phase() == recovery.Verified)
	if term := m.TakeTerm(); term != 0 {
		g.log.SetHardState(term, h.Self, g.log.HardState().GetCommit())
	}
	if h.Log.Pending() {
		h.wake()
	}
	if m.MayRun() && g.run == nil {
		g.then(func() {
			if m.MayRun() && g.run == nil {
				g.start()
			}
		})
	}
}

// loseLog is for a log that turns out to lack entries that it once had. Raft must not be running.
func (g *group) loseLog() {
	g.recovery.OnLogLoss(g.host.Rand.Uint64())
	g.saveRecovery()
}

// distrust is for a log that was taken on trust, and turns out to have lost its end.
func (g *group) distrust() {
	g.logger.Error("this replica's log lacks entries that it acknowledged; asking the others")
	g.open(nil)
	g.loseLog()
}

func (g *group) tickRecovery() {
	if !g.squared || g.apprentice() {
		return
	}
	g.advanceRecovery()
	g.sendProbes(g.recovery.FenceProbes(g.contact))
	// Two followers may have nothing to say to each other, which must not pass for absence.
	for _, peer := range g.others() {
		if g.recovery.Fences(peer) || g.host.fences() && g.host.Mesh.Silence(peer) > g.host.FenceAfter/2 {
			g.host.Mesh.Send(peer, mesh.Probe, mesh.Piggyback, &wire.Probe{Group: g.ID})
		}
	}
}

// fences reports whether absent replicas are fenced off. Trusted disks have no need of that.
func (h *Host) fences() bool { return h.FenceAfter > 0 && !h.TrustDisks }

func (g *group) contact(peer uint64) recovery.Contact {
	h := g.host
	switch silence := h.Mesh.Silence(peer); {
	case silence < inTouchFor && h.Mesh.EverHeard(peer):
		return recovery.InTouch
	case h.fences() && silence > h.FenceAfter:
		return recovery.Absent
	default:
		return recovery.Quiet
	}
}

func (g *group) sendProbes(probes []recovery.Probe) {
	for _, p := range probes {
		g.host.Mesh.Send(p.To, mesh.Probe, mesh.Immediate, &wire.Probe{Group: g.ID, Purpose: wire.Probe_Purpose(p.Purpose), Nonce: p.Nonce})
	}
}

func (g *group) receiveProbe(from uint64, probe *wire.Probe) {
	if !g.squared || g.apprentice() || probe.Disk > uint32(recovery.Lost) {
		return
	}
	if !probe.Answer {
		g.answerProbe(from, probe)
		return
	}
	g.hearOfStore(from, probe.Stored)
	before := g.recovery.Durable()
	g.recovery.OnReport(from, decodeReport(probe), g.recoveryLog())
	g.saveRecovery()
	if g.recovery.Durable().Disk != before.Disk {
		// Founding takes three rounds, which need not be a tick apart.
		g.sendProbes(g.recovery.Probes(true))
	}
}

// answerProbe waits for the log first: a leader sends entries before it has
// synced them, and the asker may have acknowledged those.
func (g *group) answerProbe(to uint64, probe *wire.Probe) {
	if g.run != nil {
		g.run.drain()
	}
	report := g.recovery.OnProbe(to, recovery.Purpose(probe.Purpose), probe.Nonce, g.recoveryLog(), g.contact)
	g.saveRecovery()
	g.then(func() {
		answer := encodeReport(report.WithLog(g.recoveryLog()))
		answer.Group = g.ID
		answer.Stored = g.durable.Index
		g.host.Mesh.Send(to, mesh.Probe, mesh.Immediate, answer)
	})
}

func encodeReport(r recovery.Report) *wire.Probe {
	return &wire.Probe{
		Answer: true, Purpose: wire.Probe_Purpose(r.Purpose), Nonce: r.Nonce,
		Term: r.Log.Term, LastTerm: r.Log.Last.Term, LastIndex: r.Log.Last.Index,
		CommittedTerm: r.Log.Committed.Term, CommittedIndex: r.Log.Committed.Index,
		Disk: uint32(r.Disk), Verified: r.Verified, Fences: r.Fences, HoldsFence: r.HoldsFence, Vouches: r.Vouches,
	}
}

func decodeReport(p *wire.Probe) recovery.Report {
	return recovery.Report{
		Purpose: recovery.Purpose(p.Purpose), Nonce: p.Nonce,
		Log: recovery.Log{
			Term:      p.Term,
			Last:      recovery.Position{Index: p.LastIndex, Term: p.LastTerm},
			Committed: recovery.Position{Index: p.CommittedIndex, Term: p.CommittedTerm},
		},
		Disk: recovery.Disk(p.Disk), Verified: p.Verified, Fences: p.Fences, HoldsFence: p.HoldsFence, Vouches: p.Vouches,
	}
}

// A Wait describes a replica that cannot go on until other nodes answer or an operator steps in.
type Wait struct {
	// Reason completes a sentence about the replica. It is empty if the replica does not wait.
	Reason string
	Nodes  []uint64
	// Lost says that the replica knows that it has lost writes.
	Lost bool
	// Last is the end of its log, and Needed how far it knows that a log must reach.
	Last, Needed store.Position
}

func (g *group) wait() Wait {
	if !g.squared || g.apprentice() || g.run != nil && g.run.leader != 0 && !g.stranded() {
		return Wait{}
	}
	state := g.recovery.Wait()
	w := Wait{Nodes: state.Peers, Lost: g.recovery.Durable().Disk == recovery.Lost, Last: g.last(), Needed: store.Position(g.recovery.Floor())}
	switch {
	case g.stranded():
		w.Nodes = g.others()
		w.Reason = fmt.Sprintf("has only the end of the log, and waits for the rest from nodes %v or for millrace recover", w.Nodes)
	case state.Cause == recovery.TooManyLost && len(w.Nodes) == 0:
		w.Reason = "has lost its data and has no other replica; it waits for its disk or for millrace recover"
	case state.Cause == recovery.TooManyLost:
		w.Reason = fmt.Sprintf("has lost its data, and so have nodes %v, so writes that were acknowledged may be gone; it waits for their disks or for millrace recover", w.Nodes)
	case state.Cause == recovery.EntriesMissing:
		w.Reason = fmt.Sprintf("knows of log entries up to %d that no replica has now, so writes that were acknowledged may be gone; it waits for the disks of nodes %v or for millrace recover", w.Needed.Index, w.Nodes)
	case len(g.awaitedMembers) > 0 && !g.recovery.MayRun():
		w.Nodes = g.awaitedMembers
		w.Reason = fmt.Sprintf("cannot prove that its disk is not from before the shard moved to other nodes, and waits to hear from nodes %v", w.Nodes)
	case len(w.Nodes) == 0:
		return Wait{}
	case state.Cause == recovery.AwaitsFounding:
		w.Reason = fmt.Sprintf("is empty, and waits to hear from nodes %v", w.Nodes)
	case state.Cause == recovery.AwaitsAnswers:
		w.Reason = fmt.Sprintf("cannot prove that its disk holds all that it acknowledged, and waits to hear from nodes %v", w.Nodes)
	case state.Cause == recovery.AwaitsRelease:
		w.Reason = fmt.Sprintf("fenced off node %d during its long absence, and waits to hear from nodes %v before it admits it again", g.recovery.Durable().Fenced, w.Nodes)
	}
	return w
}

// Verified reports whether this node trusts its replica of a group that has not ended.
func (h *Host) Verified(id uint64) bool {
	g := h.byID[id]
	return g != nil && g.log.Verified() && !g.decision.sealed
}

// AcceptLoss lets a replica that waits go on with what the replicas at hand hold. Writes that
// only the others hold are then lost. It returns those others. Any of them that is down must
// be wiped before it comes back.
func (h *Host) AcceptLoss(id uint64) ([]uint64, error) {
	g := h.byID[id]
	if g == nil || g.wait().Reason == "" {
		return nil, errors.New("this node has no replica of that shard that waits for others")
	}
	awaited := g.wait().Nodes
	if g.stranded() {
		g.logger.Warn("an operator accepted the loss of all that came after this replica's store", "index", g.durable.Index)
		g.open(nil)
		g.loseLog()
		g.restartLogAt = new(g.durable)
		return awaited, nil
	}
	g.logger.Warn("an operator accepted the loss of writes that only these nodes hold", "nodes", awaited)
	g.recovery.AcceptLoss(g.recoveryLog())
	g.saveRecovery()
	return awaited, nil
}

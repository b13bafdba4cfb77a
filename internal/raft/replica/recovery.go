package replica

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/millrace-io/millrace/internal/raft/recovery"
	"github.com/millrace-io/millrace/internal/raft/wal"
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

// RecordMove tells the replicas of a log that has come from another machine. It must be called before any host uses the log.
func RecordMove(log *wal.Log) {
	log.RecordMove(func(state wal.Recovery) wal.Recovery { return recovery.Decode(state).OnAnotherMachine().Encode() })
}

func (r *Replica) newRecovery() recovery.Machine {
	h := r.host
	durable := recovery.Decode(r.log.Recovery())
	if durable.Disk == recovery.Blank && r.Origin.isNew() && !h.logWasReplaced && !r.isObserver() {
		durable.Disk = recovery.Fresh
		r.log.SetRecovery(durable.Encode())
	}
	trusted := r.log.Verified() || h.TrustDisks
	config := recovery.Config{Self: h.Self, Durable: durable, Trusted: trusted, AwaitsProof: r.Origin.Pending, Mark: h.Log.MarkID(), Nonce: h.Rand.Uint64()}
	floor := r.log.Floor()
	config.HasFloor = floor.Known
	config.Floor = recovery.Position{Index: floor.Index, Term: floor.Term}
	if r.hasArbiter() && durable.Own != 0 {
		// This may be a former machine, whatever vouches for its disk, and only one peer and the arbiter may know of the later one.
		config.Trusted = false
		config.HasFloor = false
	}
	if !r.isObserver() {
		config.Peers = r.others()
	}
	m := recovery.New(config)
	r.log.SetAbstaining(!m.MayRun())
	return m
}

// verified reports whether the replica is an ordinary member, and its log has recorded that.
func (r *Replica) verified() bool { return r.log.Verified() && r.recovery.Phase() == recovery.Verified }

// recoveryLog describes the durable log to the machine.
func (r *Replica) recoveryLog() recovery.Log {
	hard := r.log.HardState()
	log := recovery.Log{Term: hard.GetTerm(), Last: recovery.Position(r.last())}
	log.Common = min(r.log.Common(), log.Last.Index)
	commit := hard.GetCommit()
	if r.node != nil {
		commit = min(r.node.raft.BasicStatus().GetCommit(), log.Last.Index)
	}
	// A durable entry can be about to be replaced by a committed one of the same index.
	if term, err := r.log.Term(commit); err == nil && !r.log.Replacing() {
		log.Committed = recovery.Position{Index: commit, Term: term}
	}
	return log
}

// advanceRecovery takes the recovery as far as it can go now, and asks the peers what is left to ask.
func (r *Replica) advanceRecovery() {
	if r.mustCheckAlone() {
		r.checkAlone()
	} else {
		r.decideRecovery()
	}
}

func (r *Replica) decideRecovery() {
	r.recovery.Advance(r.recoveryLog())
	r.saveRecovery()
	r.sendProbes(r.recovery.Probes(r.node != nil && r.node.leader != 0))
}

// FenceMessage is what a replica logs when it takes or lifts a fence.
const FenceMessage = "changing the replica that is fenced off for its absence"

// saveRecovery stages what the machine wants stored, and starts Raft once that is durable.
func (r *Replica) saveRecovery() {
	h := r.host
	m := &r.recovery
	before := recovery.Decode(r.log.Recovery())
	after := m.Durable()
	if before.Fenced != after.Fenced {
		r.logger.Warn(FenceMessage, "from", before.Fenced, "to", after.Fenced)
	}
	r.log.SetRecovery(after.Encode())
	if r.node != nil && (before.Peers != after.Peers || before.Arbiter != after.Arbiter) || after.Fenced != 0 && before.Fenced != after.Fenced {
		r.log.Promise()
	}
	r.log.SetVerified(m.Proven())
	floor, known := m.KnownFloor()
	r.breaker.inherited = max(r.breaker.inherited, floor.Index) // A disk that was emptied or rolled back has held that much.
	r.log.SetFloor(wal.Floor{Index: floor.Index, Term: floor.Term, Known: known})
	r.log.SetAbstaining(!m.MayRun())
	if term := m.TakeTerm(); term != 0 {
		r.log.SkipToTerm(term, h.Self)
	}
	if h.Log.Pending() {
		h.wake()
	}
	if m.MayRun() && r.node == nil {
		r.afterDurable(func() {
			if m.MayRun() && r.node == nil {
				r.startRaft()
			}
		})
	}
}

// loseLog is for a log that turns out to lack entries that it once had. Raft must not be running.
func (r *Replica) loseLog() {
	r.recovery.OnLogLoss(r.host.Rand.Uint64())
	r.saveRecovery()
}

// onLogFoundShort is for a running replica whose log was trusted, and turns out to have lost its end.
func (r *Replica) onLogFoundShort() {
	r.logger.Error("this replica's log lacks entries that it acknowledged; asking the others")
	r.open(nil)
	r.loseLog()
}

// onSuperseded is for a running replica of which another party knows a later incarnation.
func (r *Replica) onSuperseded(latest recovery.Incarnation) {
	r.logger.Error("this replica has run on another disk since it was last on this one; asking the others")
	r.open(nil)
	r.recovery.OnSuperseded(r.host.Rand.Uint64(), latest)
	r.saveRecovery()
}

// admitsIncarnation reports whether a Raft message may be acted on. If not, it tells the sender why.
func (r *Replica) admitsIncarnation(from uint64, sender recovery.Incarnation) bool {
	if !r.lifecycle.logReconciled() || r.isObserver() {
		return true // Raft is not running, and a message that is kept for later comes here again.
	}
	before := r.recovery.Durable()
	if !r.recovery.Admits(from, sender) {
		r.answerProbe(from, &wire.Probe{})
		return false
	}
	if r.recovery.Durable() != before {
		r.saveRecovery()
	}
	return true
}

// A machine that is set back together with its high-water mark looks sound from within. So a leader tells its followers how
// much of the log all replicas have had, they store that, and a candidate repeats it to the voters.

// commonFor returns that index for the messages that carry it, and otherwise zero.
func (rn *raftNode) commonFor(m *raftpb.Message) uint64 {
	if m.GetType() != raftpb.MsgHeartbeat && m.GetType() != raftpb.MsgVote {
		return 0
	}
	return rn.log.Common()
}

// admitsCommon takes that index from a message. It returns false if a voter's own log turns out to fall short of it.
func (rn *raftNode) admitsCommon(m *raftpb.Message, common uint64) bool {
	switch {
	case m.GetTerm() < rn.term:
	case m.GetType() == raftpb.MsgHeartbeat:
		rn.log.RaiseCommon(min(common, m.GetCommit(), rn.appended))
	case common > rn.appended && rn.replica.recovery.Phase() == recovery.Verified:
		rn.replica.onLogFoundShort()
		return false
	}
	return true
}

// ForkMessage is logged by a replica whose leader contradicts an entry that it has applied.
const ForkMessage = "the other replicas have lost entries that this one has applied; copy its data folder, and then empty it"

// noticesFork reports whether a leader's append contradicts an entry that this replica has applied.
//
// That means that the others have forgotten committed entries, which takes two bad disks that
// nobody could notice. Raft would acknowledge such an append and then reject the next, without end.
// This replica has the only copy of what was lost, so it keeps that, and tells the operator.
func (rn *raftNode) noticesFork(m *raftpb.Message) bool {
	if m.GetType() != raftpb.MsgApp || m.GetIndex() > rn.applied {
		return false
	}
	index := m.GetIndex()
	leadersTerm := m.GetLogTerm()
	if shared := min(rn.applied-index, uint64(len(m.Entries))); shared > 0 {
		index += shared
		leadersTerm = m.Entries[shared-1].GetTerm()
	}
	ownTerm, err := rn.log.Term(index)
	if err != nil || ownTerm == leadersTerm {
		return false
	}
	if rn.forkedAt == 0 {
		rn.logger.Error(ForkMessage, "index", index, "term", ownTerm, "leadersTerm", leadersTerm)
	}
	rn.forkedAt = index
	return true
}

func (r *Replica) tickRecovery() {
	r.obeyDeferredOrder()
	if !r.lifecycle.logReconciled() || r.isObserver() {
		return
	}
	r.advanceRecovery()
	r.askWhoHasRows()
	r.askForIncarnation()
	r.updateShutdownFence()
	r.tickConsultation()
}

// askForIncarnation has each peer say once in this run which incarnation of this replica it knows. Two followers may
// never exchange a Raft message, and a later one that only the other knows would come to light in the next failure.
func (r *Replica) askForIncarnation() {
	for _, peer := range r.Replicas {
		if r.recovery.MayRun() && peer != r.host.Self && !slices.Contains(r.peersHeard, peer) && !r.host.Mesh.Suspect(peer) {
			r.host.Mesh.Send(peer, mesh.Probe, mesh.Batched, &wire.Probe{Group: r.ID})
		}
	}
}

// needsFences reports whether nothing else lets the replica reboot beside an absent one.
func (r *Replica) needsFences() bool {
	return !r.host.TrustDisks && !r.host.TrustStateDir && !r.hasArbiter()
}

func (r *Replica) mayFence(peer uint64) bool {
	return r.host.isAbsentAtShutdown(peer) && !r.hasArbiter()
}

// sendProbes waits for the log first, so that no peer knows of a later incarnation than this disk does.
func (r *Replica) sendProbes(probes []recovery.Probe) {
	for _, p := range probes {
		r.afterDurable(func() {
			probe := &wire.Probe{Group: r.ID, Purpose: wire.Probe_Purpose(p.Purpose), Nonce: p.Nonce, Incarnation: uint64(p.Own)}
			r.sendProbe(p.To, probe, r.host.Mesh.Suspect(p.To))
		})
	}
}

// sendProbe can also send a recovery's question or answer by way of the third replica. A broken link then keeps no
// replica from proving its disk, which the group would need if it lost another.
func (r *Replica) sendProbe(to uint64, probe *wire.Probe, alsoRound bool) {
	r.host.Mesh.Send(to, mesh.Probe, mesh.Immediate, probe)
	if !alsoRound || probe.Purpose != wire.Probe_RECOVER {
		return
	}
	for _, third := range r.others() {
		if third != to && !r.host.Mesh.Suspect(third) {
			probe.PassTo = to
			r.host.Mesh.Send(third, mesh.Probe, mesh.Immediate, probe)
		}
	}
}

func (r *Replica) receiveProbe(from uint64, probe *wire.Probe) {
	if other := cmp.Or(probe.PassTo, probe.PassedFor); other != 0 && !slices.Contains(r.others(), other) {
		return
	}
	if to := probe.PassTo; to != 0 {
		probe.PassTo = 0
		probe.PassedFor = from
		r.host.Mesh.Send(to, mesh.Probe, mesh.Immediate, probe)
		return
	}
	from = cmp.Or(probe.PassedFor, from)
	if !r.lifecycle.logReconciled() || r.isObserver() || probe.Disk > uint32(recovery.Lost) {
		return
	}
	r.host.onShutdownProbe(from, probe)
	if !probe.Answer {
		r.answerProbe(from, probe)
		r.takeOfferedFence(from, probe)
		return
	}
	r.onPeerStored(from, probe.Stored)
	r.noteRows(from, probe.Stored > 0)
	if !slices.Contains(r.peersHeard, from) {
		r.peersHeard = append(r.peersHeard, from)
	}
	report := decodeReport(probe)
	r.shutdownFenceHeld = r.shutdownFenceHeld || report.Purpose == recovery.OfferFence && report.Attests
	if r.recovery.MayRun() && r.recovery.Superseded(report) {
		r.onSuperseded(report.Yours)
		return
	}
	before := r.recovery.Durable()
	r.recovery.OnReport(from, report, r.recoveryLog())
	r.saveRecovery()
	if report.Purpose == recovery.Recover {
		r.consultArbiter()
	}
	if after := r.recovery.Durable(); after.Disk != before.Disk || after.Own != before.Own {
		// Founding takes three exchanges and a recovery two, which need not be a tick apart.
		r.sendProbes(r.recovery.Probes(true))
	}
}

// answerProbe waits for the log first: a leader sends entries before it has
// synced them, and the asker may have acknowledged those.
func (r *Replica) answerProbe(to uint64, probe *wire.Probe) {
	if r.node != nil {
		r.node.drain()
	}
	question := recovery.Probe{Purpose: recovery.Purpose(probe.Purpose), Nonce: probe.Nonce, Own: recovery.Incarnation(probe.Incarnation)}
	wasPassedOn := probe.PassedFor != 0
	report := r.recovery.OnProbe(to, question, r.recoveryLog(), r.mayFence)
	r.saveRecovery()
	r.afterDurable(func() {
		if question.Purpose == recovery.Recover {
			r.promiseLog()
		}
		answer := encodeReport(report.WithLog(r.recoveryLog()))
		answer.Group = r.ID
		answer.Stored = r.durable.Index
		r.sendProbe(to, answer, wasPassedOn)
	})
}

func encodeReport(report recovery.Report) *wire.Probe {
	return &wire.Probe{
		Answer: true, Purpose: wire.Probe_Purpose(report.Purpose), Nonce: report.Nonce,
		Term: report.Log.Term, LastTerm: report.Log.Last.Term, LastIndex: report.Log.Last.Index,
		CommittedTerm: report.Log.Committed.Term, CommittedIndex: report.Log.Committed.Index, CommonIndex: report.Log.Common,
		Disk: uint32(report.Disk), Fences: report.Fences, HoldsFence: report.HoldsFence, Attests: report.Attests,
		Witness: report.Witness, FloorTerm: report.Floor.Term, FloorIndex: report.Floor.Index, Waives: report.Waives, Moved: report.Moved,
		Incarnation: uint64(report.Own), YourIncarnation: uint64(report.Yours), ThirdIncarnation: uint64(report.Third),
		ArbiterIncarnation: uint64(report.Arbiter),
	}
}

func decodeReport(p *wire.Probe) recovery.Report {
	return recovery.Report{
		Purpose: recovery.Purpose(p.Purpose), Nonce: p.Nonce,
		Log: recovery.Log{
			Term:      p.Term,
			Last:      recovery.Position{Index: p.LastIndex, Term: p.LastTerm},
			Committed: recovery.Position{Index: p.CommittedIndex, Term: p.CommittedTerm},
			Common:    p.CommonIndex,
		},
		Disk: recovery.Disk(p.Disk), Fences: p.Fences, HoldsFence: p.HoldsFence, Attests: p.Attests,
		Witness: p.Witness, Floor: recovery.Position{Index: p.FloorIndex, Term: p.FloorTerm}, Waives: p.Waives, Moved: p.Moved,
		Own: recovery.Incarnation(p.Incarnation), Yours: recovery.Incarnation(p.YourIncarnation), Third: recovery.Incarnation(p.ThirdIncarnation),
		Arbiter: recovery.Incarnation(p.ArbiterIncarnation),
	}
}

// A Wait describes a replica that cannot go on until other nodes answer or an operator steps in.
type Wait struct {
	// Reason completes a sentence about the replica. It is empty if the replica does not wait.
	Reason string
	Nodes  []uint64
	// Holders are those of the nodes that answered with entries which no replica at hand has, and then went out of reach.
	// An order gives those entries up only if it names their nodes as gone.
	Holders []uint64
	// AtHand says that those nodes have answered, and that their disks may well be sound.
	AtHand bool
	// Lost says that the replica knows that it has lost writes, and Answered that all the others, and any arbiter, have answered it.
	Lost, Answered bool
	// Last is the end of its log, and Needed how far it knows that a log must reach.
	Last, Needed store.Position
}

// GivenUp returns the nodes that must not return with their disks once an operator has ended the wait.
func (w Wait) GivenUp() []uint64 {
	if w.AtHand {
		return []uint64{}
	}
	return w.Nodes
}

func (r *Replica) wait() Wait {
	if !r.lifecycle.logReconciled() || r.isObserver() || r.node != nil && r.node.leader != 0 && !r.stranded() {
		return Wait{}
	}
	state := r.recovery.Wait()
	w := Wait{Nodes: state.Peers, Lost: r.recovery.Durable().Disk == recovery.Lost, Last: r.last(), Needed: store.Position(r.recovery.Floor())}
	signs := r.signsOfGrowth()
	holders := r.recovery.AbsentHolders(r.recoveryLog(), r.host.Mesh.Suspect)
	w.AtHand = state.Cause == recovery.NoWitness || state.Cause == recovery.TooManyMoved
	w.Answered = w.AtHand || state.Cause == recovery.TooManyLost || state.Cause == recovery.EntriesMissing
	switch {
	case r.stranded():
		w.Nodes = r.others()
		w.Reason = fmt.Sprintf("has only the end of the log, and waits for the rest from nodes %v or for millrace recover", w.Nodes)
	case r.nobodyHasRows():
		w.Nodes = r.others()
		w.Lost = true
		w.Reason = fmt.Sprintf("has none of the shard's data, and no replica at hand has any; it waits for the disks of nodes %v or for millrace recover", w.Nodes)
	case len(holders) > 0:
		w = Wait{Nodes: holders, Holders: holders, Lost: w.Lost, Last: w.Last, Needed: w.Needed}
		if state.Cause == recovery.AwaitsAnswers {
			w.Nodes = slices.Compact(slices.Sorted(slices.Values(append(state.Peers, holders...))))
		}
		w.Reason = fmt.Sprintf("lacks log entries that only nodes %v are known to have, and those no longer answer; it waits for them, or for millrace recover to name them with --gone", holders)
	case signs.mayHaveEnded:
		w.Reason = "is empty, and this node's copy of the catalog is damaged; it waits for another member to tell it whether the shard has moved"
	case signs.outgrown:
		w.Reason = "is on a disk from before its cluster grew, as --state-dir shows; it waits for another member, for its true disk or for millrace recover"
	case signs.absentees != "":
		w.Reason = fmt.Sprintf("may be on a disk from before its cluster grew; it waits to hear from %s, or for millrace recover", signs.absentees)
	case state.Cause == recovery.TooManyLost && len(w.Nodes) == 0:
		w.Reason = "has lost its data and has no other replica; it waits for its disk or for millrace recover"
	case state.Cause == recovery.TooManyLost:
		w.Reason = fmt.Sprintf("has lost its data, and so have nodes %v, so writes that were acknowledged may be gone; it waits for their disks or for millrace recover", w.Nodes)
	case state.Cause == recovery.NoWitness && w.Lost:
		w.Reason = fmt.Sprintf("has lost its data, and nodes %v have rebooted and cannot prove that their disks hold what it acknowledged; it waits for its disk or for millrace recover", w.Nodes)
	case state.Cause == recovery.NoWitness && len(w.Nodes) > 0:
		w.Reason = fmt.Sprintf("cannot prove that its disk holds all that it acknowledged, and nodes %v cannot vouch for it; it waits for their disks or for millrace recover", w.Nodes)
	case state.Cause == recovery.TooManyMoved:
		w.Reason = fmt.Sprintf("has come without its --state-dir, and so have nodes %v, so these may be copies whose originals could run again; it waits for all but one of them to return to their machines, or for millrace recover", w.Nodes)
	case state.Cause == recovery.EntriesMissing:
		w.Reason = fmt.Sprintf("knows of log entries up to %d that no replica has now, so writes that were acknowledged may be gone; it waits for the disks of nodes %v or for millrace recover", w.Needed.Index, w.Nodes)
	case state.Cause == recovery.AwaitsProof:
		w.Reason = "is empty, and waits to hear from the shard's former nodes whether the shard has moved here yet"
	case len(signs.awaited) > 0:
		w.Nodes = signs.awaited
		w.Reason = fmt.Sprintf("cannot prove that its disk is not from before the shard moved to other nodes, and waits to hear from nodes %v", w.Nodes)
	case len(w.Nodes) == 0:
		return Wait{}
	case state.Cause == recovery.AwaitsFounding:
		w.Reason = fmt.Sprintf("is empty, and waits to hear from nodes %v", w.Nodes)
	case state.Cause == recovery.AwaitsAnswers:
		w.Reason = fmt.Sprintf("cannot prove that its disk holds all that it acknowledged, and waits to hear from nodes %v", w.Nodes)
	case state.Cause == recovery.AwaitsRelease:
		w.Reason = fmt.Sprintf("fenced off node %d during its absence, and waits to hear from nodes %v before it admits it again", r.recovery.Durable().Fenced, w.Nodes)
	}
	if r.hasArbiter() && r.host.Mesh.Dead(r.Arbiter) {
		w.Answered = false
		w.Reason += fmt.Sprintf("; its arbiter, node %d, is down too, and may end the wait", r.Arbiter)
	}
	return w
}

// Verified reports whether this node trusts its replica of a group that has not ended.
func (h *Host) Verified(id uint64) bool {
	r := h.byID[id]
	return r != nil && r.verified() && !r.decision.Sealed
}

// recognizedBy returns the peers that have said, since the node started, that they know no later incarnation of its
// replica of a group. It returns none unless the replica is verified, which takes all peers to store that incarnation.
func (h *Host) recognizedBy(id uint64) []uint64 {
	if r := h.byID[id]; r != nil && r.lifecycle.logReconciled() && !r.isObserver() && r.verified() {
		return r.peersHeard
	}
	return nil
}

// ErrNotWaiting refuses an order to accept a loss.
var ErrNotWaiting = errors.New("this node has no replica of that shard that waits for others")

// AcceptLoss lets a replica that waits go on with what the replicas at hand hold. Writes that
// only the others hold are then lost. It returns those others. Any of them that is down must
// be wiped before it comes back. gone has the nodes that the operator has named; see Wait.Holders.
func (h *Host) AcceptLoss(id uint64, gone []uint64) ([]uint64, error) {
	r := h.byID[id]
	if r == nil || r.openWait().Reason == "" {
		return nil, ErrNotWaiting
	}
	awaited := r.wait().GivenUp()
	if r.stranded() {
		r.logger.Warn("an operator accepted the loss of all that came after this replica's store", "index", r.durable.Index)
		r.open(nil)
		r.loseLog()
		r.restartLogAt = new(r.durable)
		return awaited, nil
	}
	if r.nobodyHasRows() {
		r.beginEmpty()
		return awaited, nil
	}
	r.logger.Warn("an operator accepted the loss of writes that only these nodes hold", "nodes", awaited)
	for _, holder := range r.wait().Holders {
		if slices.Contains(gone, holder) {
			r.recovery.GiveUpLog(holder)
		}
	}
	r.recovery.AcceptLoss(r.recoveryLog())
	r.saveRecovery()
	return awaited, nil
}

// A deferredOrder is an operator's order to accept a loss, which is to take effect once due returns true.
type deferredOrder struct {
	due func(kept []uint64) bool
	// asking says that the control loop has yet to call due.
	asking bool
	// holders are the Wait.Holders that the operator has given up.
	holders []uint64
	// keptLogs has the ends of the logs of the peers that the operator did not mean to give up.
	keptLogs map[uint64]recovery.Position
}

// AbsentPeers returns the peers whose logs an order for a waiting replica would keep, but which are out of reach.
// They may have stored more since they answered.
func (h *Host) AbsentPeers(id uint64) []uint64 {
	return slices.DeleteFunc(h.byID[id].peersToKeep(), func(peer uint64) bool { return !h.Mesh.Suspect(peer) })
}

// peersToKeep returns the peers that have answered with a log, and that the wait does not give up.
func (r *Replica) peersToKeep() (peers []uint64) {
	for _, peer := range r.others() {
		if r.recovery.PeerLog(peer).Index > 0 && !slices.Contains(r.wait().GivenUp(), peer) {
			peers = append(peers, peer)
		}
	}
	return peers
}

// AcceptLossWhen is AcceptLoss for a replica that waits, as soon as due returns true. The order lapses if the wait ends
// first, and is suspended while it would give up more than it does now. due is told, on the control loop, the peers whose logs are kept.
// The operator must have named the wait's Holders and the AbsentPeers.
func (h *Host) AcceptLossWhen(id uint64, due func(kept []uint64) bool) {
	r := h.byID[id]
	order := &deferredOrder{due: due, holders: r.wait().Holders, keptLogs: map[uint64]recovery.Position{}}
	for _, peer := range r.peersToKeep() {
		if !h.Mesh.Suspect(peer) {
			order.keptLogs[peer] = r.recovery.PeerLog(peer)
		}
	}
	r.deferredOrder = order
}

func (r *Replica) obeyDeferredOrder() {
	order := r.deferredOrder
	if order == nil || order.asking || !r.mayObeyOrder() {
		return
	}
	order.asking = true
	kept := slices.Sorted(maps.Keys(order.keptLogs))
	askControl(r.host, func() bool { return order.due(kept) }, func(isDue bool) {
		order.asking = false
		if isDue && r.deferredOrder == order && r.mayObeyOrder() {
			r.deferredOrder = nil
			_, _ = r.host.AcceptLoss(r.ID, order.holders) // It fails only if the wait has ended.
		}
	})
}

// mayObeyOrder drops the deferred order if the wait has ended, and otherwise reports whether it stands.
func (r *Replica) mayObeyOrder() bool {
	if !r.lifecycle.logReconciled() {
		return false
	}
	if r.wait().Reason == "" {
		r.deferredOrder = nil
	}
	return r.orderStands()
}

// orderStands reports whether there is a deferred order, and all the entries that it was to keep are still at hand.
func (r *Replica) orderStands() bool {
	return r.deferredOrder != nil && !slices.ContainsFunc(r.others(), func(peer uint64) bool {
		last, kept := r.deferredOrder.keptLogs[peer]
		return kept && (r.host.Mesh.Suspect(peer) || r.recovery.PeerLog(peer).Before(last))
	})
}

// openWait is the replica's wait, unless an operator has dealt with that already.
func (r *Replica) openWait() Wait {
	if r.orderStands() {
		return Wait{}
	}
	return r.wait()
}

// A group's only replica has no peer to ask about its disk. So before it decides, it looks for signs that the disk is from
// before the group moved on to more nodes. Any of those then has a later catalog, which ends the group here too.
// The control loop has those signs, and the replica decides only at the moment when it gets an answer that shows none.

// An aloneCheck is the state of that question.
type aloneCheck struct {
	asking bool
	// signs are the latest answer.
	signs signsOfGrowth
}

type signsOfGrowth struct {
	// mayHaveEnded says that the replica may be empty because its group has ended, by a change that the node's cache of the catalog has lost.
	mayHaveEnded bool
	// outgrown says that the disk is known to be from before its cluster grew.
	outgrown bool
	// absentees names the nodes without whose word the replica must not take its cluster for one of a single node.
	absentees string
	// awaited has the nodes that have been asked for a later catalog.
	awaited []uint64
	// none says that the replica may decide.
	none bool
}

func (r *Replica) mustCheckAlone() bool { return len(r.Replicas) == 1 && !r.recovery.MayRun() }

// signsOfGrowth returns those that keep the replica waiting.
func (r *Replica) signsOfGrowth() signsOfGrowth {
	if !r.mustCheckAlone() {
		return signsOfGrowth{}
	}
	return r.alone.signs
}

func (r *Replica) checkAlone() {
	if r.alone.asking {
		return
	}
	r.alone.asking = true
	generation := r.lifecycle.generation
	disk := r.recovery.Durable().Disk
	askControl(r.host, func() signsOfGrowth { return r.host.hosts.Control().lookForGrowth(disk) }, func(signs signsOfGrowth) {
		r.alone = aloneCheck{signs: signs}
		if signs.none && r.lifecycle.accepts(generation) && r.mustCheckAlone() && r.recovery.Durable().Disk == disk {
			r.decideRecovery()
		}
	})
}

// lookForGrowth is for the host of the control loop.
func (h *Host) lookForGrowth(disk recovery.Disk) (s signsOfGrowth) {
	s.mayHaveEnded = h.mayHaveEnded(disk)
	s.outgrown = h.Outgrown()
	if disk == recovery.Founded {
		s.absentees = h.CallRoll()
	}
	if !s.mayHaveEnded && !s.outgrown && s.absentees == "" {
		var mustWait bool
		s.awaited, mustWait = h.PollMembers()
		s.none = !mustWait
	}
	return s
}

func (h *Host) mayHaveEnded(disk recovery.Disk) bool {
	return disk < recovery.Founded && h.CatalogCutShort()
}

// MayHaveEnded reports whether a group that the node held alone may have ended, by a change that its cache has lost.
// It is for the catalog's group.
func (h *Host) MayHaveEnded(id uint64) bool {
	r := h.byID[id]
	return r != nil && len(r.Replicas) == 1 && h.mayHaveEnded(r.recovery.Durable().Disk)
}

// A group that began from a parent or a backup cannot be rebuilt from its log. If none of the replicas at hand has a
// store, none may lead, and the group waits for one that has. An operator can have it begin again with no rows.

// emptyPosition is where the log of such a group begins. It is the same on each replica that is told so.
var emptyPosition = store.Position{Index: 1, Term: 1}

// seeksRows reports whether only a peer can give the replica its first state, and no leader is doing so.
func (r *Replica) seeksRows() bool {
	fromOwnNode := r.Origin.Pending || r.Origin.OpenPart != nil || r.birth.Forking()
	return r.uninitialized() && !fromOwnNode && r.recovery.MayRun() && (r.node == nil || r.node.leader == 0) && !r.fetcher.active()
}

// askWhoHasRows keeps the peers' answers fresh.
func (r *Replica) askWhoHasRows() {
	if r.seeksRows() {
		for _, peer := range r.others() {
			r.host.Mesh.Send(peer, mesh.Probe, mesh.Immediate, &wire.Probe{Group: r.ID})
		}
	}
}

// noteRows records whether a peer has said that it has a store.
func (r *Replica) noteRows(peer uint64, has bool) {
	r.peersWithoutRows = slices.DeleteFunc(r.peersWithoutRows, func(id uint64) bool { return id == peer })
	if !has {
		r.peersWithoutRows = append(r.peersWithoutRows, peer)
	}
}

// nobodyHasRows reports whether the replica seeks its first state, and every peer that is in touch lacks that too.
func (r *Replica) nobodyHasRows() bool {
	return r.seeksRows() && !slices.ContainsFunc(r.others(), func(peer uint64) bool {
		return !r.host.Mesh.Suspect(peer) && !slices.Contains(r.peersWithoutRows, peer)
	})
}

// beginEmpty installs a store without rows. If that fails the replica still waits, and the operator repeats the order.
func (r *Replica) beginEmpty() {
	r.logger.Warn("an operator accepted the loss of all of this group's rows")
	a := r.applier
	r.open(func() error {
		err := a.setFlag(flagInstalling, true)
		if err == nil {
			err = store.InstallEmpty(r.dir, r.host.Store, emptyPosition)
		}
		if err != nil {
			r.logger.Error("cannot make an empty store", "error", err)
		}
		return nil
	})
}

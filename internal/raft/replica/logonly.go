package replica

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/storage/store"
	"github.com/millrace-io/millrace/internal/transport/mesh"
)

// A snapshot of a large shard takes minutes. If the replica that is fetching one is needed
// for a quorum meanwhile, it skips: its log goes on from the leader's checkpoint at once,
// and its store follows when it can. Until then it is log-only. It acknowledges entries and
// votes, applies nothing, and leads only to pass its log to a replica that can.
//
// What it skips is still on the two others, so no write has fewer copies than before. That
// would end if a second replica skipped too, throwing its log away. So the leader that lets
// one skip first notes on its disk that it covers for it. Until it has heard that the hole
// is filled, it neither lets the other skip, nor skips itself.
//
// A replica whose disk is in doubt may skip once it has heard from all the others, and stays
// held to their floor; see package recovery. If it has lost writes, those have one copy fewer until its
// snapshot has come, whether it skips or not. Should the last copy go too, its longer log
// keeps the third replica from leading without them, and it is stranded.
//
// A replica is log-only in the same way after its store has been found damaged and thrown away.

// stallTicks is how long nothing is committed before a leader lets a replica skip.
const stallTicks = 3

const strandedTicks = 100

// fastForwardPermit is the data of a snapshot's offer that may be skipped to.
var fastForwardPermit = []byte("skip")

type fastForwardGuard struct {
	// covered is the node that this replica covers for, until that has stored untilIndex.
	// durable says that the flag is on the disk, and changing that it is being changed.
	node, untilIndex  uint64
	durable, changing bool
}

func flagGuards(node uint64) flag { return flag(fmt.Sprint(".covers-", node)) }

// findGuardedNode runs on the apply loop.
func (a *applier) findGuardedNode() uint64 {
	for _, node := range a.replica.Replicas {
		if a.flagged(flagGuards(node)) {
			return node
		}
	}
	return 0
}

// logBase returns the index that the log goes on from.
func (r *Replica) logBase() uint64 {
	first, _ := r.log.FirstIndex()
	return first - 1
}

// mayFastForward leaves out a successor whose first rows are about to come from its own node.
func (r *Replica) mayFastForward() bool {
	return r.guard.node == 0 && !(r.uninitialized() && (r.Origin.Pending || r.birth.forking || r.restoration != nil))
}

// stranded reports whether a log-only replica has long had nobody to pass the lead to. Then
// both of the others may have lost their disks.
func (r *Replica) stranded() bool {
	return r.logOnly && r.node != nil && r.node.leading && r.node.election.transferCooldown < -strandedTicks
}

// watchStall runs on the leader.
func (rn *raftNode) watchStall() {
	commit := rn.raft.BasicStatus().GetCommit()
	rn.election.stalled++
	if commit != rn.election.lastCommit || commit == rn.appended {
		rn.election.stalled = 0
		rn.election.lastCommit = commit
	}
	if rn.election.stalled < stallTicks || rn.replica.logOnly || rn.replica.guard.changing || rn.replica.durable.Index == 0 {
		return
	}
	rn.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		behind := p.State == tracker.StateSnapshot || p.Next <= rn.replica.logBase()
		if behind && rn.election.traits[id]&ableToFastForward != 0 {
			rn.permitFastForward(id)
		}
	})
}

func (rn *raftNode) permitFastForward(node uint64) {
	switch r := rn.replica; {
	case r.host.Mesh.Suspect(node) || r.guard.node != 0 && r.guard.node != node:
	case !r.guard.durable:
		r.guard.node = node
		r.guard.untilIndex = r.durable.Index
		r.guard.changing = true
		r.applier.setFlagAsync(flagGuards(node), true, func() {
			r.guard.durable = true
			r.guard.changing = false
		})
	default:
		r.guard.untilIndex = r.durable.Index
		snapshot, _ := storage{r.log, r}.Snapshot()
		snapshot.Data = fastForwardPermit
		rn.send(&raftpb.Message{Type: raftpb.MsgSnap.Enum(), From: &r.host.Self, To: &node, Term: new(rn.term), Snapshot: snapshot}, mesh.Immediate)
	}
}

// fastForward takes up an offer, if that permits it and this replica can.
func (rn *raftNode) fastForward(offer *raftpb.Message) bool {
	r := rn.replica
	at := offer.GetSnapshot().GetMetadata()
	rn.drain()
	if !slices.Equal(offer.GetSnapshot().GetData(), fastForwardPermit) || offer.GetTerm() != rn.term || at.GetIndex() <= rn.appended || !r.mayFastForward() {
		return false
	}
	r.logger.Warn("needed for a majority; going on with the log before the snapshot has come", "index", at.GetIndex())
	r.open(nil)
	r.restartLogAt = &store.Position{Index: at.GetIndex(), Term: at.GetTerm()}
	r.transfers.installed = true
	return true
}

func (r *Replica) tickLogOnly() {
	h := r.host
	t := &r.transfers
	if r.guard.durable && !r.guard.changing {
		h.Mesh.Send(r.guard.node, mesh.Probe, mesh.Piggyback, &wire.Probe{Group: r.ID})
	}
	if now := h.Runtime.Now(); r.logOnly && len(r.Replicas) > 1 && t.fetched == nil && now >= t.refetchAt {
		source := r.node.leader
		if others := r.others(); source == 0 || source == h.Self || r.node.election.traits[source]&fitToLead == 0 {
			source = others[h.Rand.IntN(len(others))]
		}
		t.refetchAt = now + askAgainAfter
		t.fetch(r, source)
	}
}

// onPeerStored takes any replica's word for how much its store holds.
func (r *Replica) onPeerStored(node, stored uint64) {
	if node == r.guard.node && stored >= r.guard.untilIndex && r.guard.durable && !r.guard.changing {
		r.guard.changing = true
		r.applier.setFlagAsync(flagGuards(node), false, func() {
			r.guard.node = 0
			r.guard.durable = false
			r.guard.changing = false
		})
	}
}

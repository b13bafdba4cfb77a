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
// for a majority meanwhile, it skips: its log goes on from the leader's checkpoint at once,
// and its store follows when it can. Until then it is hollow. It acknowledges entries and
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
// A replica is hollow in the same way after its store has been found damaged and thrown away.

// stallTicks is how long nothing is committed before a leader lets a replica skip.
const stallTicks = 3

const strandedTicks = 100

// skipPermit is the data of a snapshot's offer that may be skipped to.
var skipPermit = []byte("skip")

type hollowness struct {
	hollow bool
	// covered is the node that this replica covers for, until that has stored coveredTo.
	// coverNoted says that the flag is on the disk, and coverChanging that it is being changed.
	covered, coveredTo        uint64
	coverNoted, coverChanging bool
}

func flagCovers(node uint64) flag { return flag(fmt.Sprint(".covers-", node)) }

// findCovered runs on the apply loop.
func (a *applier) findCovered() uint64 {
	for _, node := range a.group.Replicas {
		if a.flagged(flagCovers(node)) {
			return node
		}
	}
	return 0
}

// logBase returns the index that the log goes on from.
func (g *group) logBase() uint64 {
	first, _ := g.log.FirstIndex()
	return first - 1
}

// maySkip leaves out an heir whose first rows are about to come from its own node.
func (g *group) maySkip() bool {
	return g.covered == 0 && !(g.unborn() && (g.Origin.Pending || g.forking || g.seeding != nil))
}

// stranded reports whether a hollow replica has long had nobody to pass the lead to. Then
// both of the others may have lost their disks.
func (g *group) stranded() bool {
	return g.hollow && g.run != nil && g.run.leading && g.run.handOverIn < -strandedTicks
}

// watchStall runs on the leader.
func (r *run) watchStall() {
	commit := r.raft.BasicStatus().GetCommit()
	r.stalled++
	if commit != r.lastCommit || commit == r.appended {
		r.stalled = 0
		r.lastCommit = commit
	}
	if r.stalled < stallTicks || r.hollow || r.coverChanging || r.durable.Index == 0 {
		return
	}
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		behind := p.State == tracker.StateSnapshot || p.Next <= r.logBase()
		if behind && r.traits[id]&ableToSkip != 0 {
			r.permitSkip(id)
		}
	})
}

func (r *run) permitSkip(node uint64) {
	switch g := r.group; {
	case g.host.Mesh.Suspect(node) || g.covered != 0 && g.covered != node:
	case !g.coverNoted:
		g.covered = node
		g.coveredTo = g.durable.Index
		g.coverChanging = true
		g.applier.note(flagCovers(node), true, func() {
			g.coverNoted = true
			g.coverChanging = false
		})
	default:
		g.coveredTo = g.durable.Index
		snapshot, _ := storage{g.log, g}.Snapshot()
		snapshot.Data = skipPermit
		r.send(&raftpb.Message{Type: raftpb.MsgSnap.Enum(), From: &g.host.Self, To: &node, Term: new(r.term), Snapshot: snapshot}, mesh.Immediate)
	}
}

// skip takes up an offer, if that permits it and this replica can.
func (r *run) skip(offer *raftpb.Message) bool {
	g := r.group
	at := offer.GetSnapshot().GetMetadata()
	r.drain()
	if !slices.Equal(offer.GetSnapshot().GetData(), skipPermit) || offer.GetTerm() != r.term || at.GetIndex() <= r.appended || !g.maySkip() {
		return false
	}
	g.logger.Warn("needed for a majority; going on with the log before the snapshot has come", "index", at.GetIndex())
	g.open(nil)
	g.restartLogAt = &store.Position{Index: at.GetIndex(), Term: at.GetTerm()}
	g.transfers.installed = true
	return true
}

func (g *group) tickHollow() {
	h := g.host
	t := &g.transfers
	if g.coverNoted && !g.coverChanging {
		h.Mesh.Send(g.covered, mesh.Probe, mesh.Piggyback, &wire.Probe{Group: g.ID})
	}
	if now := h.Runtime.Now(); g.hollow && len(g.Replicas) > 1 && t.fetched == nil && now >= t.refetchAt {
		source := g.run.leader
		if others := g.others(); source == 0 || source == h.Self || g.run.traits[source]&fitToLead == 0 {
			source = others[h.Rand.IntN(len(others))]
		}
		t.refetchAt = now + askAgainAfter
		t.fetch(g, source)
	}
}

// hearOfStore takes any replica's word for how much its store holds.
func (g *group) hearOfStore(node, stored uint64) {
	if node == g.covered && stored >= g.coveredTo && g.coverNoted && !g.coverChanging {
		g.coverChanging = true
		g.applier.note(flagCovers(node), false, func() {
			g.covered = 0
			g.coverNoted = false
			g.coverChanging = false
		})
	}
}

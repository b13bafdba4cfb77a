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

// Log-only replicas.
//
// The problem: a snapshot of a large shard takes minutes. If one replica is fetching one and
// another fails, the group has no quorum for that long.
//
// The invariant: every committed entry is in the log or the store of as many replicas as before.
// So at most one replica at a time may give up its log in this way.
//
// The steps:
//
//  1. The leader sees that nothing is being committed, and that a follower waits for a snapshot, or for more
//     of the log than it could fetch in time.
//  2. It records on its disk that it guards that follower. Until the guard is lifted, it lets no
//     other replica fast-forward, and does not fast-forward itself.
//  3. It sends the follower a permit. The follower fast-forwards: its log continues from the
//     leader's checkpoint at once. It is now log-only. It acknowledges entries and votes, but
//     applies nothing, and leads only to pass its log on to a replica that can.
//  4. The follower installs a snapshot that reaches its log. The guard hears of that, and is lifted.
//
// So the third replica must not come to need a snapshot meanwhile. It has the log up to the checkpoint of step 3,
// which was committed without the follower. The leader keeps the rest for it, as the follower does too, because
// no replica releases an entry until another that is not log-only has stored it.
//
// A replica whose disk is in doubt may fast-forward once it has heard from all the others, and is
// still bound by their floor; see package recovery. If it has lost writes, those have one copy fewer
// until its snapshot has come, whether it fast-forwards or not. Should the last copy be lost too,
// its longer log keeps the third replica from leading without them. It is then stranded, and waits
// for an operator.
//
// A replica is log-only in the same way after its store was found damaged and discarded.

const (
	// stallTicks is how long nothing is committed before a leader permits a fast-forward.
	stallTicks = 3
	// strandedTicks is how long a log-only leader finds nobody to take over before it counts as stranded.
	strandedTicks = 100
	// longLogFactor is how many times the spare log may gather behind a group's last entry.
	longLogFactor = 16
)

// fastForwardPermit is the data of a snapshot offer that permits a fast-forward.
var fastForwardPermit = []byte("skip")

type guardState uint8

const (
	guardNone guardState = iota
	// guardWriting and guardClearing mean that the apply loop is changing the flag on the disk.
	guardWriting
	guardDurable
	guardClearing
)

// A fastForwardGuard is a replica's promise to keep its state for a peer that is log-only.
//
//	none → writing → durable → clearing → none
type fastForwardGuard struct {
	state guardState
	// node is the guarded peer. The guard lasts until that peer's store has reached untilIndex.
	node, untilIndex uint64
}

func (g *fastForwardGuard) transition(from, to guardState) {
	if g.state != from {
		panic(fmt.Sprintf("replica: the guard for node %d up to index %d is in state %d, and cannot go from %d to %d", g.node, g.untilIndex, g.state, from, to))
	}
	g.state = to
}

// reset is for a reopening, after which the disk says whether there is a guard.
func (g *fastForwardGuard) reset() { *g = fastForwardGuard{untilIndex: g.untilIndex} }

// load takes the node whose flag is on the disk, or zero. The flag has no index, but no permit was
// for more than the store held then.
func (g *fastForwardGuard) load(node, stored uint64) {
	g.node = node
	g.untilIndex = max(g.untilIndex, stored)
	if node != 0 {
		g.transition(guardNone, guardDurable)
	}
}

func (g *fastForwardGuard) changing() bool {
	return g.state == guardWriting || g.state == guardClearing
}

// request is for a peer that should fast-forward to an index. It says whether the flag is to be
// written now, or has been, so that the permit may be sent. If neither, the peer must wait.
func (g *fastForwardGuard) request(node, index uint64) (writeFlag, permit bool) {
	switch {
	case g.state == guardNone:
		*g = fastForwardGuard{state: guardWriting, node: node, untilIndex: index}
		return true, false
	case g.state == guardDurable && g.node == node:
		g.untilIndex = index
		return false, true
	default:
		return false, false
	}
}

func (g *fastForwardGuard) onFlagWritten() { g.transition(guardWriting, guardDurable) }

// onPeerStored takes a peer's report of how far its store reaches, and says whether the flag is to be cleared.
func (g *fastForwardGuard) onPeerStored(node, stored uint64) (clearFlag bool) {
	if g.state != guardDurable || node != g.node || stored < g.untilIndex {
		return false
	}
	g.transition(guardDurable, guardClearing)
	return true
}

func (g *fastForwardGuard) onFlagCleared() {
	g.transition(guardClearing, guardNone)
	g.node = 0
}

func flagGuards(node uint64) flag { return flag(fmt.Sprint(".covers-", node)) }

// findGuardedNode runs on the apply loop.
func (a *applier) findGuardedNode() uint64 {
	for _, node := range a.members {
		if a.flagged(flagGuards(node)) {
			return node
		}
	}
	return 0
}

// mayFastForward is false for a replica that guards another, or whose first rows are about to come from its own node.
func (r *Replica) mayFastForward() bool {
	expectsRows := r.uninitialized() && (r.Origin.Pending || r.birth.Forking() || r.restorer.active())
	return r.guard.state == guardNone && !expectsRows
}

// noteShared records how much of the log a message shows its sender to have, unless that is log-only.
func (r *Replica) noteShared(m *raftpb.Message, sender traits) {
	switch {
	case sender&isLogOnly != 0:
	case m.GetType() == raftpb.MsgAppResp && !m.GetReject():
		r.shared = max(r.shared, m.GetIndex())
	case m.GetType() == raftpb.MsgApp, m.GetType() == raftpb.MsgHeartbeat:
		r.shared = max(r.shared, m.GetCommit())
	}
}

// retainUnshared lowers the index up to which the log may be released to what another replica could do without.
// A group that has stopped writing holds up the deletion of the others' entries, so it does that only up to longLogFactor.
func (r *Replica) retainUnshared(index uint64) uint64 {
	if len(r.Replicas) == 1 || r.log.BytesSince(r.last().Index) >= longLogFactor*r.host.Log.SpareBytes() {
		return index
	}
	return min(index, r.shared)
}

// stranded reports whether a log-only leader has long had nobody to pass the lead to. Both of the
// others may then have lost their disks.
func (r *Replica) stranded() bool {
	return r.logOnly && r.node != nil && r.node.leading && r.node.elector.TicksSinceTransfer() > strandedTicks
}

// A stallDetector counts the ticks in which a leader has had entries waiting, and committed none.
type stallDetector struct {
	ticks      int
	lastCommit uint64
}

func (d *stallDetector) tick(commit, appended uint64) (stalled bool) {
	d.ticks++
	if commit != d.lastCommit || commit == appended {
		d.ticks = 0
		d.lastCommit = commit
	}
	return d.ticks >= stallTicks
}

// watchStall runs on the leader.
func (rn *raftNode) watchStall() {
	r := rn.replica
	stalled := rn.stall.tick(rn.raft.BasicStatus().GetCommit(), rn.appended)
	if !stalled || r.logOnly || r.guard.changing() || r.durable.Index == 0 {
		return
	}
	rn.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		farBehind := p.Next <= r.durable.Index && r.log.BytesSince(p.Next) > max(rn.host.Log.SpareBytes(), maxInflightBytes)
		if (rn.needsSnapshot(p) || farBehind) && rn.peerTraits[id]&ableToFastForward != 0 && !rn.host.Mesh.Suspect(id) {
			rn.permitFastForward(id)
		}
	})
}

func (rn *raftNode) needsSnapshot(follower tracker.Progress) bool {
	return follower.State == tracker.StateSnapshot || follower.Next <= rn.replica.logBase()
}

func (rn *raftNode) permitFastForward(node uint64) {
	r := rn.replica
	writeFlag, permit := r.guard.request(node, r.durable.Index)
	if writeFlag {
		r.applier.setFlagAsync(flagGuards(node), true, r.guard.onFlagWritten)
	}
	if permit {
		snapshot, _ := storage{r.log, r}.Snapshot()
		snapshot.Data = fastForwardPermit
		rn.send(&raftpb.Message{Type: raftpb.MsgSnap.Enum(), From: &r.host.Self, To: &node, Term: new(rn.term), Snapshot: snapshot}, mesh.Immediate)
	}
}

// fastForward does so if a snapshot offer permits it and this replica may. It reports whether it has.
func (rn *raftNode) fastForward(offer *raftpb.Message) bool {
	r := rn.replica
	at := offer.GetSnapshot().GetMetadata()
	rn.drain()
	permitted := slices.Equal(offer.GetSnapshot().GetData(), fastForwardPermit) && offer.GetTerm() == rn.term
	if !permitted || at.GetIndex() <= rn.appended || !r.mayFastForward() {
		return false
	}
	r.logger.Warn("needed for a quorum; fast-forwarding the log before the snapshot has come", "index", at.GetIndex())
	r.open(nil)
	r.restartLogAt = &store.Position{Index: at.GetIndex(), Term: at.GetTerm()}
	r.fetcher.owesReport = true
	return true
}

// tickLogOnly has a guard ask how far its peer has got, and a log-only replica fetch its snapshot.
func (r *Replica) tickLogOnly() {
	h := r.host
	if r.guard.state == guardDurable {
		h.Mesh.Send(r.guard.node, mesh.Probe, mesh.Piggyback, &wire.Probe{Group: r.ID})
	}
	now := h.Runtime.Now()
	if !r.logOnly || len(r.Replicas) == 1 || r.fetcher.active() || now < r.fetcher.retryAt {
		return
	}
	source := r.node.leader
	if source == 0 || source == h.Self || r.node.peerTraits[source]&fitToLead == 0 {
		others := r.others()
		source = others[h.Rand.IntN(len(others))]
	}
	r.fetcher.retryAt = now + chunkTimeout
	r.fetcher.fetch(source)
}

func (r *Replica) onPeerStored(node, stored uint64) {
	if r.guard.onPeerStored(node, stored) {
		r.applier.setFlagAsync(flagGuards(node), false, r.guard.onFlagCleared)
	}
}

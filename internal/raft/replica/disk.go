package replica

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/millrace-io/millrace/internal/flow"
	"github.com/millrace-io/millrace/internal/platform/loop"
	"github.com/millrace-io/millrace/internal/raft/handoff"
	"github.com/millrace-io/millrace/internal/raft/leadership"
)

const (
	// lastAllowance is what may still be stored once only a quarter of the reserve is left. So a dip, as during
	// a compaction, refuses nothing on a quiet node.
	lastAllowance = 4 << 20
	// measureAfterBytes is how much may be logged before the free space is looked at again.
	measureAfterBytes = 1 << 20
	// idleAfter is how long after its last write the log counts as idle.
	idleAfter = 400 * time.Millisecond
	// stuckAfter is how long a sync may last before its disk counts as full or dead.
	stuckAfter = 5 * time.Second
)

type diskWatch struct {
	*freeSpace
	recent recentSyncs
	// logWithRoom is the size of the log when the disk last had room, or when the host started.
	logWithRoom int64
}

// freeSpace is that of the node's disk. It is safe on any loop.
type freeSpace struct {
	// unmeasured is what has been logged since the LogWriter last looked at the free space for that reason. Only that uses it.
	unmeasured int64
	// The disk is nearly full when less than its reserve would be free if the stores wrote all that they hold in memory.
	// critical says that the disk is nearly full, and that half of the reserve is gone too.
	nearlyFull, critical atomic.Bool
	// low says that less than one and a half times the reserve would be free.
	low atomic.Bool
	// room is the bytes that were free beyond the reserve at the last look, and unwritten the bytes of the
	// rows that await a checkpoint.
	room, reserve, unwritten atomic.Int64
	// keptWriteSets is the bytes of the files of write sets.
	keptWriteSets atomic.Int64
	// storedAtTheEnd is the bytes of the rows that were added since only a quarter of the reserve is left.
	storedAtTheEnd atomic.Int64
}

func (h *Host) watchFreeSpace() {
	h.disk.room.Store(math.MaxInt64)
	h.disk.logWithRoom = h.Log.Bytes()
	h.syncLoop.Post(h.measureRoom)
	loop.Every(h.syncLoop, time.Second, func() {
		h.stopIfFolderIsGone()
		h.measureRoom()
	})
}

// stopIfFolderIsGone runs on the sync loop. Writes to files that have been deleted go on succeeding.
func (h *Host) stopIfFolderIsGone() {
	if _, err := h.Store.FS.Stat(h.Dir); errors.Is(err, fs.ErrNotExist) {
		h.Fatal(fmt.Errorf("the data folder has been emptied; a restart rebuilds this node from the others: %w", err))
	}
}

// measureRoom may run on any loop that can wait for the disk.
func (h *Host) measureRoom() {
	usage := h.Store.Space.Measure()
	h.disk.reserve.Store(usage.Reserve())
	h.disk.room.Store(usage.Free - usage.Reserve())
	h.disk.addUnwritten(0)
}

// addUnwritten counts rows that are on their way to the disk, or with a negative number no longer are.
func (d *freeSpace) addUnwritten(bytes int) {
	unwritten := d.unwritten.Add(int64(bytes))
	room := d.room.Load()
	d.low.Store(unwritten+d.reserve.Load()/2 > room)
	d.nearlyFull.Store(unwritten > room)
	d.critical.Store(unwritten-d.reserve.Load()/2 > room)
	if unwritten-d.reserve.Load()/4*3 > room {
		d.storedAtTheEnd.Add(int64(max(0, bytes)))
	} else {
		d.storedAtTheEnd.Store(0)
	}
}

// exhausted reports whether the room that is left must be kept for the requests that give space back. Small
// writes can fill a disk too, and on a full one not even a deletion can be logged.
func (d *freeSpace) exhausted() bool { return d.storedAtTheEnd.Load() > lastAllowance }

// A roomBackoff keeps copies away from a disk on which one has not fitted. Each attempt costs its sender
// something, and may take the disk to its floor. So the wait doubles with each failure.
type roomBackoff struct {
	mu          sync.Mutex
	wait, until time.Duration
}

// The shortest wait outlasts the move, which is abandoned.
const minRoomBackoff, maxRoomBackoff = 2 * handoff.StallTimeout, time.Hour

func (b *roomBackoff) begin(now time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if now < b.until {
		return
	}
	if now > b.until+maxRoomBackoff {
		b.wait = 0
	}
	b.wait = min(max(minRoomBackoff, 2*b.wait), maxRoomBackoff)
	b.until = now + b.wait
}

func (b *roomBackoff) lasts(now time.Duration) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return now < b.until
}

// LacksRoom reports whether the node must be given no further replica for now.
func (h *Host) LacksRoom() bool { return h.disk.nearlyFull.Load() || h.noRoom.lasts(h.Runtime.Now()) }

func (d *freeSpace) shortage() flow.Shortage {
	switch {
	case d.exhausted():
		return flow.DiskExhausted
	case d.critical.Load():
		return flow.DiskCritical
	case d.nearlyFull.Load():
		return flow.DiskNearlyFull
	case d.low.Load():
		return flow.DiskLow
	default:
		return flow.NoShortage
	}
}

// followersDisks is what a leader knows of the room that its followers have. It is shared with the apply loop.
type followersDisks struct {
	// anyLow stops the instances that could fill one of those disks.
	anyLow atomic.Bool
	// least is the shortage of the follower that has the most room. That one is enough for a quorum.
	least atomic.Uint32
}

// watchFollowersDisks runs at each tick. It goes only by fresh reports, since a node can return with another disk.
func (rn *raftNode) watchFollowersDisks() {
	var anyLow bool
	var least flow.Shortage
	counted := 0
	for _, id := range rn.replica.Replicas {
		if heardAt, heard := rn.peerHeardAt[id]; !rn.leading || !heard || rn.host.Runtime.Now()-heardAt >= inTouchFor {
			continue
		}
		reported := rn.peerTraits[id].shortage()
		// A disk that is stuck stores nothing. So stopping instances would not spare it, and its room is of no use.
		if rn.peerConditions[id].Sync < stuckAfter {
			anyLow = anyLow || reported >= flow.DiskLow
		} else if reported < flow.DiskNearlyFull {
			continue
		}
		if counted == 0 || reported < least {
			least = reported
		}
		counted++
	}
	rn.replica.followersDisks.anyLow.Store(anyLow)
	rn.replica.followersDisks.least.Store(uint32(least))
}

// shortage is that of the disks which a write needs: the replica's own, and one follower's. It may run on any loop.
func (r *Replica) shortage() flow.Shortage {
	return max(r.host.disk.shortage(), flow.Shortage(r.followersDisks.least.Load()))
}

func (rn *raftNode) hasRoom(peer uint64) bool {
	return rn.peerTraits[peer].shortage() < flow.DiskNearlyFull
}

// lacksRoomBeside reports whether the replica would refuse writes for its disk that another would accept as the leader.
func (rn *raftNode) lacksRoomBeside(peer uint64) bool {
	return rn.host.disk.nearlyFull.Load() && rn.hasRoom(peer)
}

// preferRoom keeps the lead with the replicas that have room, if there are any. One nearly full disk then refuses nothing, and
// starts are refused before other writes once that disk is needed for a quorum.
func (rn *raftNode) preferRoom(facts *leadership.Facts) {
	isFull := rn.host.disk.nearlyFull.Load()
	if isFull && !slices.ContainsFunc(facts.Peers, func(p leadership.Peer) bool { return p.Able && rn.hasRoom(p.ID) }) {
		return
	}
	if isFull && facts.Impairment == "" {
		facts.Impairment = "its disk is nearly full"
	} else if facts.Impairment != "" {
		return // Any new leader is better than none.
	}
	for n, p := range facts.Peers {
		facts.Peers[n].Able = p.Able && rn.hasRoom(p.ID)
	}
}

// logged runs on the LogWriter's first loop. The log can use up the whole reserve in less than the second between two looks.
func (h *Host) logged(bytes int64) {
	h.disk.unmeasured += bytes
	if h.disk.unmeasured >= measureAfterBytes {
		h.disk.unmeasured = 0
		h.measureRoom()
	}
}

// limitSpareLog keeps the log's released entries from taking more of a nearly full disk. Those that it has
// already are the last reserve, which is given up only when a checkpoint fails. Given up sooner, their space
// would go to whatever has filled the disk.
func (h *Host) limitSpareLog() {
	if h.disk.nearlyFull.Load() {
		h.Log.LimitSpare(h.disk.logWithRoom)
	} else {
		h.Log.RestoreSpare()
		h.disk.logWithRoom = h.Log.Bytes()
	}
}

// SyncTime returns how long a write to the log usually takes now: the median of the last few, each with its fsyncs.
func (h *Host) SyncTime() time.Duration { return h.disk.recent.median }

// reportedSyncTime is what the node says of its disk.
func (h *Host) reportedSyncTime() time.Duration {
	return max(h.SyncTime(), h.unfinishedSyncTime())
}

// provenSyncTime is a time that the disk has not beaten lately.
func (h *Host) provenSyncTime() time.Duration {
	return max(min(h.SyncTime(), h.disk.recent.quickest), h.unfinishedSyncTime())
}

// keepSyncTimeFresh has an idle log write an empty batch, since only writes show that a disk has recovered.
func (h *Host) keepSyncTimeFresh() {
	if h.writer.isIdle() && h.Runtime.Now()-h.writer.lastBegan > idleAfter {
		h.Log.RequestBatch()
	}
}

// unfinishedSyncTime is how long the current sync has lasted, less one tick in which a busy node may not notice
// its end. A sync that never ends would not move the median.
func (h *Host) unfinishedSyncTime() time.Duration {
	if h.writer.isIdle() {
		return 0
	}
	return h.Runtime.Now() - h.writer.unrecorded[0] - tick
}

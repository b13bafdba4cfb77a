package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/storage/folder"
	"github.com/millrace-io/millrace/internal/storage/store"
)

// Room for snapshots.
//
// The problem: a snapshot is staged beside the store that it replaces, and may not fit.
//
// The rule: it claims the size of the sender's store with its first chunk. If that is refused, the replica asks again once
// that much is free, or after a back-off. If its own stale store is what is in the way, it drops that, provided that both other
// replicas have all that it holds. It is then log-only, as after damage, unless a fast-forward has made it so before.

// floor returns what a snapshot must leave free.
func (f *snapshotFetcher) floor() folder.Floor {
	if f.replica.isObserver() {
		return folder.BeyondReserve
	}
	return folder.Vital
}

// waitsForRoom reports whether the last snapshot has not fitted, and it is too soon for another.
func (f *snapshotFetcher) waitsForRoom() bool {
	h := f.replica.host
	return f.noRoom.lasts(h.Runtime.Now()) && (f.refusedBytes == 0 || h.Store.Space.Room(f.floor()) < f.refusedBytes)
}

// onNoRoom ends a transfer that has not fitted. c is the chunk that could not be staged.
func (f *snapshotFetcher) onNoRoom(d *download, c *wire.Chunk) {
	r := f.replica
	h := r.host
	f.stop()
	if r.durable.Index > 0 && r.vitals.DiskBytes == 0 {
		return // The store has only just been opened, and its size will be known by the next attempt.
	}
	f.refusedBytes = 0
	if !d.claimed {
		f.refusedBytes = int64(c.StoreBytes)
	}
	f.noRoom.begin(h.Runtime.Now())
	h.noRoom.begin(h.Runtime.Now())
	needsSnapshot := r.logOnly && r.leastStored() <= c.Index || r.last().Index < c.Index
	isStale := r.node != nil && !d.races && r.durable.Index > 0 && needsSnapshot
	fitsWithout := !d.claimed && h.Store.Space.Room(f.floor())+int64(r.vitals.RowBytes) >= f.refusedBytes
	if isStale && fitsWithout && c.OnAllOthers && r.mayFastForward() {
		r.logger.Warn("dropping this replica's stale store to make room for a snapshot", "bytes", r.vitals.RowBytes)
		r.open(func() error { return store.Drop(r.dir, h.Store) })
	}
}

// isOnAllBut reports whether this replica leads, and knows that two besides one node are sound and have the log up to an index.
func (r *Replica) isOnAllBut(node, index uint64) bool {
	if !r.serving() || r.logOnly {
		return false
	}
	holders := 0
	r.node.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		isSound := id == r.host.Self || !r.host.Mesh.Dead(id) && r.node.peerTraits[id]&(isLogOnly|hasHalted) == 0
		if id != node && isSound && p.Match >= index {
			holders++
		}
	})
	return holders >= 2
}

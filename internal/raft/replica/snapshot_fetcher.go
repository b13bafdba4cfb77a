package replica

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"syscall"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/storage/store"
	"github.com/millrace-io/millrace/internal/transport/mesh"
)

// A snapshotFetcher gets another replica's checkpoint and installs it. It belongs to the control loop.
type snapshotFetcher struct {
	replica *Replica
	// download is nil unless a transfer is under way.
	download *download
	// owesReport says that the log has jumped ahead, and that the leader has yet to be told.
	owesReport bool
	// retryAt spaces the attempts that no leader has offered.
	retryAt time.Duration
	// idleAt is when the apply loop last had nothing to do.
	idleAt time.Duration
	// unfinished says that rows have been fetched, and that the replica has not caught up since.
	unfinished bool
	// searched says that the disk has been searched for a copy from before the node started.
	searched bool
}

// A download is one transfer, as its receiver knows it.
type download struct {
	id, from, nextChunk uint64
	askedAt, answeredAt time.Duration
	// index is that of the checkpoint, and received is what has come of the next chunk.
	index    uint64
	received []byte
	// staging says that a chunk has come, and that the next one is not to be asked for yet.
	staging bool
	// races says that the replica has the entries too, and is running them meanwhile.
	races bool
	// committed is the latest commit index that the replica has heard of, at committedAt.
	committed   uint64
	committedAt time.Duration
	// resumption is sent with lastKey until the first piece has come. What is staged was last saved at savedAt.
	resumption uint64
	lastKey    []byte
	savedAt    time.Duration
	// staged belongs to the background loop.
	staged *store.Import
}

func (f *snapshotFetcher) active() bool { return f.download != nil }

// tick repeats a request or gives up. It gives up sooner if source, the best node to ask now, is another one.
// A replica that merely knows of no leader keeps what it has.
func (f *snapshotFetcher) tick(source uint64) {
	d := f.download
	if d == nil || d.staging {
		return
	}
	now := f.replica.host.Runtime.Now()
	silence := now - d.answeredAt
	if silence > transferTimeout || source != 0 && source != d.from && silence > chunkTimeout {
		f.stop()
	} else if now-d.askedAt > chunkTimeout {
		f.request(d)
	}
}

func (f *snapshotFetcher) stop() {
	d := f.download
	if d == nil {
		return
	}
	f.download = nil
	h := f.replica.host
	h.Mesh.Send(d.from, mesh.Chunk, mesh.Piggyback, &wire.Chunk{Group: f.replica.ID, Transfer: d.id, Ended: true})
	h.background.Post(d.abort)
}

// suspend is for a node that stops. Its loops must have stopped already.
func (f *snapshotFetcher) suspend() {
	if f.active() && f.download.staged != nil {
		f.download.staged.Suspend()
	}
}

func (d *download) abort() {
	if d.staged != nil {
		d.staged.Abort()
	}
}

// onOffer fetches a snapshot, unless the leader's log reaches back to this replica. The leader offers its newest
// checkpoint until it hears this replica's position, and on a slow link several offers are under way by then. Fetching
// each of those would never end while the group is written to.
func (f *snapshotFetcher) onOffer(offer *raftpb.Message) {
	r := f.replica
	if r.Origin.TakePart != nil { // A leader can be elected before this replica's first tick, and its rows are at hand.
		r.restorer.tick()
	}
	switch reached := min(r.node.raft.BasicStatus().GetCommit(), r.node.recorded.last.Index); {
	case f.reportPosition(offer), f.active(), r.restorer.active():
	case offer.GetIndex() <= reached && reached > 0 && r.node.forkedAt == 0:
		r.node.acknowledge(offer, reached)
	default:
		f.fetch(offer.GetFrom())
	}
}

// snapshotTime is about how long a snapshot of a store like this one takes.
func (r *Replica) snapshotTime() time.Duration {
	return shortestSnapshot + time.Duration(r.vitals.DiskBytes/moveBytesPerSecond)*time.Second
}

// raceTheLog fetches a snapshot for a replica that has come back to far more work than that takes, because nobody
// has the write sets of the entries. Whichever gets there first is used.
func (f *snapshotFetcher) raceTheLog() {
	const clearGain = 4
	r := f.replica
	rn := r.node
	now := r.host.Runtime.Now()
	if !rn.applying() {
		f.idleAt = now
	}
	bearable := clearGain * r.snapshotTime()
	if rn.backlog.lastWithoutWriteSet(now) != math.MaxUint64 {
		bearable += 2 * r.host.CheckpointEvery // It runs the log since its last checkpoint, as after any restart, and no more.
	}
	if rn.leading || rn.leader == 0 || rn.flow.caughtUp || f.active() || now < f.retryAt || rn.flow.timeLeft() < bearable {
		return
	}
	// An apply loop that has waited for entries is not what is slow, and a snapshot would share their link.
	if now-f.idleAt < unfitDelay/2 || r.breaker.stopped() || rn.forkedAt > 0 {
		return
	}
	f.retryAt = now + transferTimeout
	f.fetch(rn.leader)
	f.download.races = true
}

// reportPosition answers the leader's first offer after a snapshot, which Raft would leave
// unanswered. A log-only replica answers a heartbeat too, because commits are waiting for it.
func (f *snapshotFetcher) reportPosition(m *raftpb.Message) bool {
	r := f.replica
	if !f.owesReport || m.GetType() != raftpb.MsgSnap && !r.logOnly {
		return false
	}
	f.owesReport = false
	r.node.acknowledge(m, max(r.durable.Index, r.logBase()))
	return true
}

// acknowledge tells the sender of a message that this replica has the log up to an index, which must be committed and have its receipts.
func (rn *raftNode) acknowledge(m *raftpb.Message, index uint64) {
	rn.send(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: m.To, To: m.From, Term: m.Term, Index: &index}, mesh.Immediate)
}

func (f *snapshotFetcher) fetch(from uint64) {
	r := f.replica
	if f.active() {
		panic(fmt.Sprintf("replica: group %d fetches a snapshot from node %d while it is fetching one from node %d", r.ID, from, f.download.from))
	}
	now := r.host.Runtime.Now()
	d := &download{id: r.host.Rand.Uint64(), from: from, answeredAt: now, savedAt: now}
	f.download = d
	if f.searched {
		f.begin(d)
		return
	}
	f.searched = true
	d.staging = true
	a := r.applier
	r.host.background.Post(func() {
		staged, note := store.ResumeImport(r.dir, r.host.Store)
		d.staged = staged
		a.postToControl(func(*Replica) { f.onSearched(d, staged, note) })
	})
}

// onSearched goes on with an earlier copy, if one was found. Only its sender knows whether that is still possible.
func (f *snapshotFetcher) onSearched(d *download, staged *store.Import, note []byte) {
	r := f.replica
	d.staging = false
	d.answeredAt = r.host.Runtime.Now()
	if staged == nil {
		f.begin(d)
		return
	}
	cursor, at := staged.Cursor()
	if at.Index <= r.appliedIndex() {
		f.stop()
		return
	}
	d.id = binary.BigEndian.Uint64(note)
	d.from = binary.BigEndian.Uint64(note[8:])
	d.nextChunk = uint64(cursor.Chunks)
	d.lastKey = cursor.LastKey
	d.resumption = r.host.Rand.Uint64() | 1
	f.unfinished = true
	r.logger.Info("resuming a snapshot", "from", d.from, "chunks", cursor.Chunks)
	f.request(d)
}

// discardEarlierCopy is for a replica that has caught up without it.
func (f *snapshotFetcher) discardEarlierCopy() {
	r := f.replica
	f.searched = true
	r.host.background.Post(func() {
		if staged, _ := store.ResumeImport(r.dir, r.host.Store); staged != nil {
			staged.Abort()
		}
	})
}

func (f *snapshotFetcher) begin(d *download) {
	r := f.replica
	r.logger.Info("fetching a snapshot", "from", d.from, "again", f.unfinished)
	if f.unfinished {
		r.host.snapshotRepeats.Add(1)
		f.unfinished = false
	}
	f.request(d)
}

// noteCatchingUp runs at each tick of a member. One that has just installed a snapshot may not have heard yet how far behind it is.
func (f *snapshotFetcher) noteCatchingUp() {
	if f.unfinished && !f.owesReport && f.replica.whyNotReady() == "" {
		f.unfinished = false
	}
	if !f.searched && f.replica.durable.Index > 0 && f.replica.whyNotReady() == "" {
		f.discardEarlierCopy()
	}
}

// mayHurry reports whether a transfer goes unpaced: a quorum depends on its replica, it races the log, or the group has no requests to delay.
func (f *snapshotFetcher) mayHurry(d *download) bool {
	r := f.replica
	if r.isObserver() {
		return false
	}
	now := r.host.Runtime.Now()
	if r.node.committed != d.committed {
		d.committed = r.node.committed
		d.committedAt = now
	}
	return r.logOnly || d.races || now-d.committedAt > 2*tick
}

func (f *snapshotFetcher) requestNext(d *download) {
	d.staging = false
	d.nextChunk++
	d.received = nil
	d.answeredAt = f.replica.host.Runtime.Now()
	f.request(d)
}

func (f *snapshotFetcher) request(d *download) {
	h := f.replica.host
	d.askedAt = h.Runtime.Now()
	h.Mesh.Send(d.from, mesh.Chunk, mesh.Immediate, &wire.Chunk{
		Group: f.replica.ID, Transfer: d.id, Number: d.nextChunk, Offset: uint64(len(d.received)), Length: h.pieceLength(d.from),
		Resumption: d.resumption, LastKey: d.lastKey,
	})
}

func (f *snapshotFetcher) onPiece(c *wire.Chunk) {
	d := f.download
	if d == nil || d.staging || d.id != c.Transfer || !c.Ended && (d.nextChunk != c.Number || uint64(len(d.received)) != c.Offset) {
		return
	}
	// A late copy of the first request can make the sender begin again, with a later checkpoint.
	if c.Ended || c.Offset > 0 && c.Index != d.index {
		f.stop()
		return
	}
	h := f.replica.host
	h.onPiece(d.from, len(c.Data), h.Runtime.Now()-d.answeredAt)
	d.answeredAt = h.Runtime.Now()
	d.index = c.Index
	d.resumption = 0
	d.lastKey = nil
	d.received = append(d.received, c.Data...)
	if uint64(len(d.received)) < c.Length {
		f.request(d)
		return
	}
	c.Data = d.received
	f.stage(d, c)
}

// stage takes a whole chunk.
func (f *snapshotFetcher) stage(d *download, c *wire.Chunk) {
	d.staging = true
	r := f.replica
	a := r.applier
	var note []byte
	if now := r.host.Runtime.Now(); !c.Last && now-d.savedAt >= saveEvery {
		d.savedAt = now
		note = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, d.id), d.from)
	}
	r.host.background.Post(func() {
		var err error
		if d.staged == nil {
			d.staged, err = store.NewImport(r.dir, r.host.Store)
		}
		if err == nil {
			err = d.staged.Add(c.Data)
		}
		if err == nil && note != nil {
			err = d.staged.Save(note)
		}
		if err == nil && c.Last {
			err = d.staged.Finish(store.Position{Index: c.Index, Term: c.Term})
		}
		a.postToControl(func(*Replica) { f.onStaged(d, c, err) })
	})
}

func (f *snapshotFetcher) onStaged(d *download, c *wire.Chunk, err error) {
	r := f.replica
	f.unfinished = !d.races
	if errors.Is(err, syscall.ENOSPC) || r.isObserver() && r.host.disk.nearlyFull.Load() {
		r.host.noRoom.begin(r.host.Runtime.Now())
		err = cmp.Or(err, error(syscall.ENOSPC))
	}
	switch {
	case err != nil:
		r.logger.Error("cannot stage a snapshot", "error", err)
		f.stop()
	case r.logOnly && c.Index < r.leastStored():
		f.unfinished = false
		f.stop() // This checkpoint would leave a gap before the log. A later one will not.
	case d.races && (r.node.flow.caughtUp || c.Index <= max(r.node.applied, r.applier.lastRun.Load())):
		f.stop()
	case !c.Last && !f.mayHurry(d):
		r.host.Loop.After(time.Duration(len(c.Data))*time.Second/moveBytesPerSecond, func() {
			if f.download == d {
				f.requestNext(d)
			}
		})
	case !c.Last:
		f.requestNext(d)
	case c.Index <= r.appliedIndex() || r.node != nil && !r.logOnly && !d.races && c.Index <= r.node.raft.BasicStatus().GetCommit():
		f.stop() // Another leader has sent the entries meanwhile.
	default:
		r.logger.Info("installing a snapshot", "index", c.Index)
		f.download = nil
		f.owesReport = !d.races
		r.install(d.staged)
	}
}

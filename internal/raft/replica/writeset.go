package replica

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/millrace-io/millrace/internal/storage/store"
	"github.com/millrace-io/millrace/internal/transport/mesh"
)

// Running commands is half of a node's work, and all replicas get the same rows from it. So
// the leader sends a write set, the rows that its last few entries wrote, and the followers keep
// those entries waiting and write the rows instead.
//
// Nothing depends on that. A write set is outside the log, is sent once, and is used only in
// place of committed entries that the follower has itself. For any other entry, or if no
// write set comes in time, the follower runs the commands (backlog.go).
//
// A follower checks its leader in two ways: a row that a write set extends must match a checksum, and
// for a sample of the write sets it runs the commands after all. compare.go settles any difference.

const (
	// writeSetBytes ends a write set early, so that it holds up neither a link nor a follower's core.
	writeSetBytes = 256 << 10
	// writeSetSlack is how many entries a follower may lack before a write set's first and still be
	// sent it. One of the two is usually a sync or so behind the quorum.
	writeSetSlack = 16
)

// A WriteSetSource is a StateMachine whose followers can take its rows instead of running its commands.
type WriteSetSource interface {
	// Record begins or ends the gathering of news: what followers need beside the rows.
	Record(on bool)
	// TakeIndexDelta returns the news since it or Record was last called.
	TakeIndexDelta() []byte
	// WriteSetApplied says that the store has been given a leader's rows.
	WriteSetApplied(indexDelta []byte)
}

// A writeSet has what the entries after one index, up to another, did on the leader.
type writeSet struct {
	group, after, index uint64
	// term is that of the last entry.
	term             uint64
	indexDelta, rows []byte
}

func (p *writeSet) encode(frame []byte) []byte {
	for _, field := range [...]uint64{p.group, p.after, p.index, p.term, uint64(len(p.indexDelta))} {
		frame = binary.AppendUvarint(frame, field)
	}
	return append(append(frame, p.indexDelta...), p.rows...)
}

// decode leaves the news and the rows in the payload.
func (p *writeSet) decode(payload []byte) bool {
	var indexDelta uint64
	for _, field := range [...]*uint64{&p.group, &p.after, &p.index, &p.term, &indexDelta} {
		value, n := binary.Uvarint(payload)
		if n <= 0 {
			return false
		}
		*field = value
		payload = payload[n:]
	}
	if indexDelta > uint64(len(payload)) {
		return false
	}
	p.indexDelta = payload[:indexDelta]
	p.rows = payload[indexDelta:]
	return true
}

// writeSetRecorder is a leading applier's part.
type writeSetRecorder struct {
	// patcher is nil unless write sets are being made.
	source WriteSetSource
	// The next write set is for the entries after sentTo.
	sentTo uint64
}

func (a *applier) beginWriteSets() {
	if source, ok := a.machine.(WriteSetSource); ok && a.host.WriteSetEvery > 0 && len(a.replica.Replicas) > 1 {
		a.writeSetRecorder = writeSetRecorder{source, a.applied.Index}
		a.store.Record(true)
		source.Record(true)
	}
}

func (a *applier) endWriteSets() {
	if a.writeSetRecorder.source != nil {
		a.store.Record(false)
		a.writeSetRecorder.source.Record(false)
		a.writeSetRecorder.source = nil
	}
}

// sendWriteSetIfDue is called after each entry.
func (a *applier) sendWriteSetIfDue(e *raftpb.Entry) {
	switch from := a.writeSetRecorder.sentTo; {
	case a.writeSetRecorder.source == nil:
	case holdsComparison(e):
		// A write set for no entries tells the followers to apply this one now.
		a.writeSetRecorder.sentTo = a.applied.Index
		a.sendWriteSet()
	case !holdsCommands(e):
		a.takeWriteSet() // The followers apply this entry at once, and so all before it.
	case a.store.RecordedBytes() > writeSetBytes:
		a.sendWriteSet()
	case a.applied.Index == from+1:
		a.After(a.host.WriteSetEvery, func() {
			if a.writeSetRecorder.source != nil && a.writeSetRecorder.sentTo == from {
				a.sendWriteSet()
			}
		})
	}
}

func holdsCommands(e *raftpb.Entry) bool { return len(e.Data) > 0 && e.Data[0] == entryFormat }

// sendPendingWriteSet is called before an entry that the followers must apply themselves.
func (a *applier) sendPendingWriteSet() {
	if a.writeSetRecorder.source != nil && a.writeSetRecorder.sentTo < a.applied.Index {
		a.sendWriteSet()
	}
}

// takeWriteSet returns one for no entries if theirs is not worth sending, which tells a follower
// not to wait. In a burst it is the leader's time that is short, and sending would take some.
func (a *applier) takeWriteSet() *writeSet {
	p := &writeSet{group: a.replica.ID, after: a.applied.Index, index: a.applied.Index}
	indexDelta := a.writeSetRecorder.source.TakeIndexDelta()
	if rows, ok := a.store.TakeWriteSet(); ok && !a.host.bursting() {
		p.after = a.writeSetRecorder.sentTo
		p.term = a.applied.Term
		p.rows = rows
		p.indexDelta = indexDelta
	}
	a.writeSetRecorder.sentTo = a.applied.Index
	return p
}

func (a *applier) sendWriteSet() {
	p := a.takeWriteSet()
	a.postToControl(func(r *Replica) {
		if r.node == nil || !r.node.leading {
			return
		}
		r.node.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			// A follower that is short of entries needs its link for those.
			if id != r.host.Self && progress.State == tracker.StateReplicate && progress.Match+writeSetSlack >= p.after {
				r.host.Mesh.SendBytes(id, mesh.WriteSet, mesh.Piggyback, p.encode)
			}
		})
	})
}

var errWriteSetDiffers = errors.New("a row came out of the leader's patch with a wrong checksum")

// audited reports whether the followers are to run a write set's commands and compare the results
// with it. They all choose the same write sets, so that together they can outvote their leader.
func (p *writeSet) audited(oneIn uint64) bool {
	return oneIn > 0 && xxhash.Sum64(binary.BigEndian.AppendUint64(nil, p.index))%oneIn == 0
}

// audit is posted just after the write set's entries.
func (a *applier) audit(p *writeSet) {
	a.Post(func() {
		if a.applied.Index != p.index {
			panic(fmt.Sprintf("replica: group %d audits the patch up to entry %d at entry %d", a.replica.ID, p.index, a.applied.Index))
		}
		if differs := a.store.CheckWriteSet(p.rows); differs != nil {
			a.postToControl(func(r *Replica) { r.comparer.suspectRow(differs) })
		}
	})
}

func (a *applier) applyWriteSet(p *writeSet, done func()) {
	handed := a.host.Runtime.Now()
	a.Post(func() {
		var differs []byte
		a.withPriority(handed, func() {
			differs = a.store.ApplyWriteSet(p.rows)
			if differs == nil {
				a.machine.(WriteSetSource).WriteSetApplied(p.indexDelta)
			}
		})
		if differs != nil {
			// Either store may be the wrong one, so this one is only reopened, at its last checkpoint.
			a.postToControl(func(r *Replica) { r.comparer.suspectRow(differs) })
			a.fail(errWriteSetDiffers)
			return
		}
		a.applied = store.Position{Index: p.index, Term: p.term}
		a.writeSetEntries.Add(p.index - p.after)
		a.postToControl(func(*Replica) { done() })
		a.checkpointIfFull()
	})
}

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
// the leader sends a patch, the rows that its last few entries wrote, and the followers keep
// those entries waiting and write the rows instead.
//
// Nothing depends on that. A patch is outside the log, is sent once, and is used only in
// place of committed entries that the follower has itself. For any other entry, or if no
// patch comes in time, the follower runs the commands (backlog.go).
//
// A follower checks its leader in two ways: a row that a patch extends must match a checksum, and
// for a sample of the patches it runs the commands after all. compare.go settles any difference.

const (
	// patchBytes ends a patch early, so that it holds up neither a link nor a follower's core.
	patchBytes = 256 << 10
	// patchSlack is how many entries a follower may lack before a patch's first and still be
	// sent it. One of the two is usually a sync or so behind the majority.
	patchSlack = 16
)

// A WriteSetSource is a Machine whose followers can take its rows instead of running its commands.
type WriteSetSource interface {
	// Record begins or ends the gathering of news: what followers need beside the rows.
	Record(on bool)
	// TakeIndexDelta returns the news since it or Record was last called.
	TakeIndexDelta() []byte
	// WriteSetApplied says that the store has been given a leader's rows.
	WriteSetApplied(news []byte)
}

// A patch has what the entries after one index, up to another, did on the leader.
type patch struct {
	group, after, index uint64
	// term is that of the last entry.
	term       uint64
	news, rows []byte
}

func (p *patch) encode(frame []byte) []byte {
	for _, field := range [...]uint64{p.group, p.after, p.index, p.term, uint64(len(p.news))} {
		frame = binary.AppendUvarint(frame, field)
	}
	return append(append(frame, p.news...), p.rows...)
}

// decode leaves the news and the rows in the payload.
func (p *patch) decode(payload []byte) bool {
	var news uint64
	for _, field := range [...]*uint64{&p.group, &p.after, &p.index, &p.term, &news} {
		value, n := binary.Uvarint(payload)
		if n <= 0 {
			return false
		}
		*field = value
		payload = payload[n:]
	}
	if news > uint64(len(payload)) {
		return false
	}
	p.news = payload[:news]
	p.rows = payload[news:]
	return true
}

// patching is a leading applier's part.
type patching struct {
	// patcher is nil unless patches are being made.
	patcher WriteSetSource
	// The next patch is for the entries after patchedTo.
	patchedTo uint64
}

func (a *applier) beginPatches() {
	if patcher, ok := a.machine.(WriteSetSource); ok && a.host.WriteSetEvery > 0 && len(a.group.Replicas) > 1 {
		a.patching = patching{patcher, a.applied.Index}
		a.store.Record(true)
		patcher.Record(true)
	}
}

func (a *applier) endPatches() {
	if a.patcher != nil {
		a.store.Record(false)
		a.patcher.Record(false)
		a.patcher = nil
	}
}

// tendPatch is called after each entry.
func (a *applier) tendPatch(e *raftpb.Entry) {
	switch from := a.patchedTo; {
	case a.patcher == nil:
	case holdsComparison(e):
		// A patch for no entries tells the followers to apply this one now.
		a.patchedTo = a.applied.Index
		a.sendPatch()
	case !holdsCommands(e):
		a.takePatch() // The followers apply this entry at once, and so all before it.
	case a.store.RecordedBytes() > patchBytes:
		a.sendPatch()
	case a.applied.Index == from+1:
		a.After(a.host.WriteSetEvery, func() {
			if a.patcher != nil && a.patchedTo == from {
				a.sendPatch()
			}
		})
	}
}

func holdsCommands(e *raftpb.Entry) bool { return len(e.Data) > 0 && e.Data[0] == entryFormat }

// sendPendingPatch is called before an entry that the followers must apply themselves.
func (a *applier) sendPendingPatch() {
	if a.patcher != nil && a.patchedTo < a.applied.Index {
		a.sendPatch()
	}
}

// takePatch returns one for no entries if theirs is not worth sending, which tells a follower
// not to wait. In a burst it is the leader's time that is short, and sending would take some.
func (a *applier) takePatch() *patch {
	p := &patch{group: a.group.ID, after: a.applied.Index, index: a.applied.Index}
	news := a.patcher.TakeIndexDelta()
	if rows, ok := a.store.TakeWriteSet(); ok && !a.host.bursting() {
		p.after = a.patchedTo
		p.term = a.applied.Term
		p.rows = rows
		p.news = news
	}
	a.patchedTo = a.applied.Index
	return p
}

func (a *applier) sendPatch() {
	p := a.takePatch()
	a.tell(func(g *group) {
		if g.run == nil || !g.run.leading {
			return
		}
		g.run.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			// A follower that is short of entries needs its link for those.
			if id != g.host.Self && progress.State == tracker.StateReplicate && progress.Match+patchSlack >= p.after {
				g.host.Mesh.SendBytes(id, mesh.WriteSet, mesh.Piggyback, p.encode)
			}
		})
	})
}

var errPatchDiffers = errors.New("a row came out of the leader's patch with a wrong checksum")

// audited reports whether the followers are to run a patch's commands and compare the results
// with it. They all choose the same patches, so that together they can outvote their leader.
func (p *patch) audited(oneIn uint64) bool {
	return oneIn > 0 && xxhash.Sum64(binary.BigEndian.AppendUint64(nil, p.index))%oneIn == 0
}

// audit is posted just after the patch's entries.
func (a *applier) audit(p *patch) {
	a.Post(func() {
		if a.applied.Index != p.index {
			panic(fmt.Sprintf("replica: group %d audits the patch up to entry %d at entry %d", a.group.ID, p.index, a.applied.Index))
		}
		if differs := a.store.CheckWriteSet(p.rows); differs != nil {
			a.tell(func(g *group) { g.comparer.suspectRow(differs) })
		}
	})
}

func (a *applier) patch(p *patch, done func()) {
	handed := a.host.Runtime.Now()
	a.Post(func() {
		var differs []byte
		a.inTurn(handed, func() {
			differs = a.store.ApplyWriteSet(p.rows)
			if differs == nil {
				a.machine.(WriteSetSource).WriteSetApplied(p.news)
			}
		})
		if differs != nil {
			// Either store may be the wrong one, so this one is only reopened, at its last checkpoint.
			a.tell(func(g *group) { g.comparer.suspectRow(differs) })
			a.fail(errPatchDiffers)
			return
		}
		a.applied = store.Position{Index: p.index, Term: p.term}
		a.patched.Add(p.index - p.after)
		a.tell(func(*group) { done() })
		a.checkpointIfFull()
	})
}

package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/transport/mesh"
)

// A node that is to hold a successor of a group that it has no replica of becomes its
// observer. It fetches a snapshot, and then asks for the committed entries after it.
//
// It is no part of the group's Raft and keeps no log. So it promises nothing, and needs no
// proof: whatever its disk holds was the state at some position. And any one replica that
// has applied the seal can bring it to the end, with no leader and no majority.
const (
	logStreamBytes = 1 << 20
	// moveBytesPerSecond paces an observer's snapshot, which takes its sender's core from requests.
	moveBytesPerSecond = 32 << 20
	// pollEvery spaces the questions of an observer that has caught up, and adds to the
	// pause at the seal.
	pollEvery = 10 * time.Millisecond
	// A replica that has not answered for this long is passed over.
	logStreamTimeout = 400 * time.Millisecond
)

type logStream struct {
	source  uint64
	applied uint64
	// asking says that a question is out, since askedAt. The store was level with the
	// leader's log at currentAt, and last grew at grewAt.
	asking                     bool
	askedAt, currentAt, grewAt time.Duration
}

// A observerCursor is an observer, as the replica that it asks knows it. The log is kept for it.
type observerCursor struct {
	node, after uint64
	at          time.Duration
}

func (r *Replica) isObserver() bool { return !slices.Contains(r.Replicas, r.host.Self) }

// appliedIndex returns how far the machine has got.
func (r *Replica) appliedIndex() uint64 {
	if r.node != nil {
		return r.node.applied
	}
	return max(r.logStream.applied, r.durable.Index)
}

// advancing reports whether a replica that is behind is working to catch up.
func (r *Replica) advancing() bool {
	return r.transfers.fetched != nil || !r.logReconciled || r.node != nil && r.node.applied < r.node.handed ||
		r.isObserver() && r.host.Runtime.Now()-r.logStream.grewAt < stalledAfter/2
}

func (r *Replica) beginLogStream() {
	if r.logStream.source == 0 {
		r.logStream.source = r.Replicas[r.host.Self%uint64(len(r.Replicas))] // So that each replica sends one snapshot.
	}
	r.logReconciled = true
	r.logStream = logStream{source: r.logStream.source, applied: r.durable.Index, currentAt: -time.Hour}
	r.pollLogStream()
}

func (r *Replica) pollLogStream() {
	t := &r.logStream
	t.asking = !r.decision.sealed
	t.askedAt = r.host.Runtime.Now()
	if t.asking && r.transfers.fetched == nil {
		r.host.Mesh.Send(t.source, mesh.LogStream, mesh.Immediate, &wire.LogStream{Group: r.ID, After: t.applied})
	}
}

func (r *Replica) tickLogStream() {
	now := r.host.Runtime.Now()
	t := &r.logStream
	r.transfers.tick(r, t.source)
	if r.transfers.fetched != nil && !r.host.Mesh.Suspect(t.source) {
		t.askedAt = now
	} else if t.asking && now-t.askedAt > logStreamTimeout {
		r.nextSource()
		r.pollLogStream()
	}
}

func (r *Replica) nextSource() {
	r.logStream.source = r.Replicas[(slices.Index(r.Replicas, r.logStream.source)+1)%len(r.Replicas)]
}

func (r *Replica) receiveLogStream(from uint64, m *wire.LogStream) {
	switch t := &r.logStream; {
	case !m.Answer && r.node != nil && !r.logOnly:
		r.node.answerLogStream(from, m.After)
	case !m.Answer || !r.logReconciled || !t.asking || m.After != t.applied || r.transfers.fetched != nil:
	case m.Released:
		t.source = from
		r.transfers.fetch(r, from)
	default:
		t.asking = false
		r.applyLogStream(from, m)
	}
}

func (r *Replica) applyLogStream(from uint64, m *wire.LogStream) {
	t := &r.logStream
	a := r.applier
	work := make([]committedEntry, len(m.Entries))
	for i, e := range m.Entries {
		work[i].Entry = &raftpb.Entry{Index: new(m.After + 1 + uint64(i)), Term: &e.Term, Data: e.Data}
		r.searchForOverride(work[i].Entry)
	}
	if r.breaker.stopped() {
		return // It asks again once it is reopened.
	}
	a.apply(work, func() {
		t.applied += uint64(len(work))
		if len(work) > 0 {
			t.grewAt = r.host.Runtime.Now()
		}
		t.source = from
		switch {
		case m.More:
			r.pollLogStream()
			return
		case m.Leader == from:
			t.currentAt = t.askedAt
		case slices.Contains(r.Replicas, m.Leader) && !r.host.Mesh.Suspect(m.Leader):
			t.source = m.Leader
		default:
			r.nextSource()
		}
		r.host.Loop.After(pollEvery, func() {
			if r.applier == a && !r.removed {
				r.pollLogStream()
			}
		})
	})
}

func (rn *raftNode) answerLogStream(to, after uint64) {
	rn.replica.observers = slices.DeleteFunc(rn.replica.observers, func(t observerCursor) bool { return t.node == to })
	rn.replica.observers = append(rn.replica.observers, observerCursor{to, after, rn.host.Runtime.Now()})
	answer := &wire.LogStream{Group: rn.replica.ID, After: after, Answer: true, Leader: rn.leader}
	if end := min(rn.handed, rn.replica.last().Index); after < end {
		entries, err := rn.log.Entries(after+1, end+1, logStreamBytes)
		for _, e := range entries {
			answer.Entries = append(answer.Entries, &wire.Entry{Term: e.GetTerm(), Data: e.Data})
		}
		// A snapshot is quicker than a long log, and a blank observer needs one anyway if the group is a successor.
		answer.Released = err != nil || after == 0 && rn.replica.durable.Index > 0
		answer.More = after+uint64(len(entries)) < end
	}
	if answer.Released {
		answer.Entries = nil
	}
	rn.host.Mesh.Send(to, mesh.LogStream, mesh.Immediate, answer)
}

// retainForObservers returns the index from which observers need the log, or else the given one.
func (r *Replica) retainForObservers(index uint64) uint64 {
	r.observers = slices.DeleteFunc(r.observers, func(t observerCursor) bool { return r.host.Runtime.Now()-t.at > giveUpAfter })
	for _, t := range r.observers {
		index = min(index, t.after)
	}
	return index
}

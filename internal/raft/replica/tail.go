package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/transport/mesh"
)

// A node that is to hold an heir of a group that it has no replica of becomes its
// apprentice. It fetches a snapshot, and then asks for the committed entries after it.
//
// It is no part of the group's Raft and keeps no log. So it promises nothing, and needs no
// proof: whatever its disk holds was the state at some position. And any one replica that
// has applied the seal can bring it to the end, with no leader and no majority.
const (
	tailBytes = 1 << 20
	// moveBytesPerSecond paces an apprentice's snapshot, which takes its sender's core from requests.
	moveBytesPerSecond = 32 << 20
	// pollEvery spaces the questions of an apprentice that has caught up, and adds to the
	// pause at the seal.
	pollEvery = 10 * time.Millisecond
	// A replica that has not answered for this long is passed over.
	tailPatience = 400 * time.Millisecond
)

type tail struct {
	source  uint64
	applied uint64
	// asking says that a question is out, since askedAt. The store was level with the
	// leader's log at currentAt, and last grew at grewAt.
	asking                     bool
	askedAt, currentAt, grewAt time.Duration
}

// A tailer is an apprentice, as the replica that it asks knows it. The log is kept for it.
type tailer struct {
	node, after uint64
	at          time.Duration
}

func (g *group) apprentice() bool { return !slices.Contains(g.Replicas, g.host.Self) }

// appliedIndex returns how far the machine has got.
func (g *group) appliedIndex() uint64 {
	if g.run != nil {
		return g.run.applied
	}
	return max(g.tail.applied, g.durable.Index)
}

// advancing reports whether a replica that is behind is working to catch up.
func (g *group) advancing() bool {
	return g.transfers.fetched != nil || !g.squared || g.run != nil && g.run.applied < g.run.handed ||
		g.apprentice() && g.host.Runtime.Now()-g.tail.grewAt < stalledAfter/2
}

func (g *group) beginTail() {
	if g.tail.source == 0 {
		g.tail.source = g.Replicas[g.host.Self%uint64(len(g.Replicas))] // So that each replica sends one snapshot.
	}
	g.squared = true
	g.tail = tail{source: g.tail.source, applied: g.durable.Index, currentAt: -time.Hour}
	g.askTail()
}

func (g *group) askTail() {
	t := &g.tail
	t.asking = !g.decision.sealed
	t.askedAt = g.host.Runtime.Now()
	if t.asking && g.transfers.fetched == nil {
		g.host.Mesh.Send(t.source, mesh.LogStream, mesh.Immediate, &wire.LogStream{Group: g.ID, After: t.applied})
	}
}

func (g *group) tickTail() {
	now := g.host.Runtime.Now()
	t := &g.tail
	g.transfers.tick(g, t.source)
	if g.transfers.fetched != nil && !g.host.Mesh.Suspect(t.source) {
		t.askedAt = now
	} else if t.asking && now-t.askedAt > tailPatience {
		g.nextSource()
		g.askTail()
	}
}

func (g *group) nextSource() {
	g.tail.source = g.Replicas[(slices.Index(g.Replicas, g.tail.source)+1)%len(g.Replicas)]
}

func (g *group) receiveTail(from uint64, m *wire.LogStream) {
	switch t := &g.tail; {
	case !m.Answer && g.run != nil && !g.hollow:
		g.run.answerTail(from, m.After)
	case !m.Answer || !g.squared || !t.asking || m.After != t.applied || g.transfers.fetched != nil:
	case m.Released:
		t.source = from
		g.transfers.fetch(g, from)
	default:
		t.asking = false
		g.applyTail(from, m)
	}
}

func (g *group) applyTail(from uint64, m *wire.LogStream) {
	t := &g.tail
	a := g.applier
	work := make([]committedEntry, len(m.Entries))
	for i, e := range m.Entries {
		work[i].Entry = &raftpb.Entry{Index: new(m.After + 1 + uint64(i)), Term: &e.Term, Data: e.Data}
		g.searchForOverride(work[i].Entry)
	}
	if g.breaker.stopped() {
		return // It asks again once it is reopened.
	}
	a.apply(work, func() {
		t.applied += uint64(len(work))
		if len(work) > 0 {
			t.grewAt = g.host.Runtime.Now()
		}
		t.source = from
		switch {
		case m.More:
			g.askTail()
			return
		case m.Leader == from:
			t.currentAt = t.askedAt
		case slices.Contains(g.Replicas, m.Leader) && !g.host.Mesh.Suspect(m.Leader):
			t.source = m.Leader
		default:
			g.nextSource()
		}
		g.host.Loop.After(pollEvery, func() {
			if g.applier == a && !g.removed {
				g.askTail()
			}
		})
	})
}

func (r *run) answerTail(to, after uint64) {
	r.tailers = slices.DeleteFunc(r.tailers, func(t tailer) bool { return t.node == to })
	r.tailers = append(r.tailers, tailer{to, after, r.host.Runtime.Now()})
	answer := &wire.LogStream{Group: r.ID, After: after, Answer: true, Leader: r.leader}
	if end := min(r.handed, r.last().Index); after < end {
		entries, err := r.log.Entries(after+1, end+1, tailBytes)
		for _, e := range entries {
			answer.Entries = append(answer.Entries, &wire.Entry{Term: e.GetTerm(), Data: e.Data})
		}
		// A snapshot is quicker than a long log, and a blank apprentice needs one anyway if the group is an heir.
		answer.Released = err != nil || after == 0 && r.durable.Index > 0
		answer.More = after+uint64(len(entries)) < end
	}
	if answer.Released {
		answer.Entries = nil
	}
	r.host.Mesh.Send(to, mesh.LogStream, mesh.Immediate, answer)
}

// tailed returns the index from which apprentices need the log, or else the given one.
func (g *group) tailed(index uint64) uint64 {
	g.tailers = slices.DeleteFunc(g.tailers, func(t tailer) bool { return g.host.Runtime.Now()-t.at > giveUpAfter })
	for _, t := range g.tailers {
		index = min(index, t.after)
	}
	return index
}

package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/storage/store"
	"github.com/millrace-io/millrace/internal/transport/mesh"
)

// A replica that is behind the leader's log fetches the leader's last checkpoint,
// one chunk at a time, which also paces the transfer. It installs that by being
// reopened, so Raft never sees a snapshot: only a follower that is suddenly ahead.
const (
	chunkBytes = 1 << 20
	// reofferAfter is when a leader looks again whether a follower needs a snapshot.
	reofferAfter               = time.Second
	askAgainAfter, giveUpAfter = time.Second, 10 * time.Second
)

type transfers struct {
	offers  []offer
	sending []*sending
	fetched *fetching
	// installed says that a snapshot has been, and that the leader has yet to be told.
	installed bool
	// refetchAt spaces a hollow replica's attempts.
	refetchAt time.Duration
}

type offer struct {
	to uint64
	at time.Duration
}

type sending struct {
	id, to  uint64
	askedAt time.Duration
	// from is no later than the checkpoint being sent. The log is kept from there
	// until the follower has had time to ask for it.
	from uint64
	// busy says that a chunk is being read, and latest is the one read before.
	busy   bool
	latest *wire.Chunk
	// These belong to the background loop.
	export  *store.Export
	stopped bool
}

type fetching struct {
	id, from, next      uint64
	askedAt, answeredAt time.Duration
	busy                bool
	// staged belongs to the background loop.
	staged *store.Import
}

func (t *transfers) offered(to uint64, now time.Duration) {
	t.offers = append(t.offers, offer{to, now})
}

func (t *transfers) tick(g *group, source uint64) {
	now := g.host.Runtime.Now()
	for len(t.offers) > 0 && now-t.offers[0].at > reofferAfter {
		g.run.raft.ReportSnapshot(t.offers[0].to, raft.SnapshotFailure)
		t.offers = t.offers[1:]
	}
	t.stopSending(g, func(s *sending) bool { return !s.busy && now-s.askedAt > giveUpAfter })
	if f := t.fetched; f != nil && !f.busy {
		if now-f.answeredAt > giveUpAfter || source != f.from && now-f.answeredAt > askAgainAfter {
			t.stopFetching(g)
		} else if now-f.askedAt > askAgainAfter {
			f.ask(g)
		}
	}
}

func (t *transfers) abandon(g *group) {
	t.offers = nil
	t.stopSending(g, func(*sending) bool { return true })
	t.stopFetching(g)
}

func (t *transfers) stopSending(g *group, which func(*sending) bool) {
	before := len(t.sending)
	t.sending = slices.DeleteFunc(t.sending, func(s *sending) bool {
		if !which(s) {
			return false
		}
		g.host.background.Post(func() {
			s.stopped = true
			if s.export != nil {
				s.export.Close()
			}
		})
		return true
	})
	if len(t.sending) < before {
		g.releaseLog()
	}
}

func (t *transfers) stopFetching(g *group) {
	if f := t.fetched; f != nil {
		t.fetched = nil
		g.host.background.Post(func() {
			if f.staged != nil {
				f.staged.Abort()
			}
		})
	}
}

// releaseLog lets go of the entries that nobody needs, and reports whether that is all
// that the store has.
//
// A replica that is slow but in touch may be needed for a majority at any moment, and a
// snapshot would then take longer than timers can wait. So the others keep their logs for
// it, up to a limit. Any of them may be the one to lead.
func (g *group) releaseLog() (all bool) {
	index := g.durable.Index
	if g.host.Log.Bytes() < g.host.LogLimit && !g.host.disk.nearlyFull.Load() && !g.host.Log.Ailing() {
		index = g.tailed(min(index, g.replicated))
	}
	for _, s := range g.transfers.sending {
		index = min(index, s.from)
	}
	g.log.Release(index)
	return index == g.durable.Index
}

// noteReplicated works out, on the leader, how much of the log all who are in touch have.
func (r *run) noteReplicated() {
	r.replicated = r.appended
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if !r.host.Mesh.Suspect(id) {
			r.replicated = min(r.replicated, p.Match)
		}
	})
}

// answerOffer fetches a snapshot, unless one has just been installed. The leader
// offers its newest checkpoint until it hears where this replica now stands, and has
// kept the log from there. Fetching again could go on for as long as it is written to.
func (t *transfers) answerOffer(g *group, offer *raftpb.Message) {
	if !t.reportInstalled(g, offer) && t.fetched == nil && g.seeding == nil {
		t.fetch(g, offer.GetFrom())
	}
}

// reportInstalled answers the leader's first offer after a snapshot, or else it would hear
// nothing. A replica that has skipped is awaited, and answers its first heartbeat too.
func (t *transfers) reportInstalled(g *group, m *raftpb.Message) bool {
	offer := m.GetType() == raftpb.MsgSnap
	if !t.installed || !offer && !g.hollow {
		return false
	}
	t.installed = false
	g.run.send(&raftpb.Message{
		Type: raftpb.MsgAppResp.Enum(), From: m.To, To: m.From, Term: m.Term, Index: new(max(g.durable.Index, g.logBase())),
	}, mesh.Immediate)
	return true
}

func (t *transfers) fetch(g *group, from uint64) {
	g.logger.Info("fetching a snapshot", "from", from)
	t.fetched = &fetching{id: g.host.Rand.Uint64(), from: from, answeredAt: g.host.Runtime.Now()}
	t.fetched.ask(g)
}

func (f *fetching) askNext(g *group) {
	f.busy = false
	f.next = f.next + 1
	f.answeredAt = g.host.Runtime.Now()
	f.ask(g)
}

func (f *fetching) ask(g *group) {
	f.askedAt = g.host.Runtime.Now()
	g.host.Mesh.Send(f.from, mesh.Chunk, mesh.Immediate, &wire.Chunk{Group: g.ID, Transfer: f.id, Number: f.next})
}

func (g *group) receiveChunk(from uint64, c *wire.Chunk) {
	if g.run == nil && !(g.apprentice() && c.Answer) {
		return
	}
	if !c.Answer {
		g.sendChunk(from, c)
	} else if f := g.transfers.fetched; f != nil && !f.busy && f.id == c.Transfer && f.next == c.Number {
		g.stageChunk(f, c)
	}
}

func (g *group) sendChunk(to uint64, ask *wire.Chunk) {
	t := &g.transfers
	at := slices.IndexFunc(t.sending, func(s *sending) bool { return s.id == ask.Transfer })
	if at < 0 {
		if ask.Number == 0 {
			t.stopSending(g, func(s *sending) bool { return s.to == to && !s.busy })
			g.beginSending(&sending{id: ask.Transfer, to: to, from: g.durable.Index, busy: true})
		}
		return
	}
	s := t.sending[at]
	s.askedAt = g.host.Runtime.Now()
	switch {
	case s.busy:
	case ask.Number == s.latest.Number:
		g.host.Mesh.Send(to, mesh.Chunk, mesh.Immediate, s.latest)
	case ask.Number == s.latest.Number+1 && !s.latest.Last:
		s.busy = true
		a := g.applier
		g.host.background.Post(func() { a.readChunk(s, ask.Number) })
	}
}

func (g *group) beginSending(s *sending) {
	g.transfers.sending = append(g.transfers.sending, s)
	a := g.applier
	a.Post(func() {
		export, err := a.store.Export()
		if err != nil {
			a.fail(err)
			return
		}
		a.host.background.Post(func() {
			s.export = export
			if s.stopped {
				export.Close()
			} else {
				a.readChunk(s, 0)
			}
		})
	})
}

// readChunk runs on the background loop.
func (a *applier) readChunk(s *sending, number uint64) {
	data, last, err := s.export.Next(min(chunkBytes, int(a.host.checkpointBytes.Load())))
	at := s.export.Position()
	a.tell(func(g *group) {
		if err != nil {
			g.recover(err)
			return
		}
		s.busy = false
		s.askedAt = g.host.Runtime.Now()
		s.latest = &wire.Chunk{
			Group: g.ID, Transfer: s.id, Number: number, Answer: true, Data: data, Last: last, Index: at.Index, Term: at.Term,
		}
		g.host.Mesh.Send(s.to, mesh.Chunk, mesh.Immediate, s.latest)
	})
}

func (g *group) stageChunk(f *fetching, c *wire.Chunk) {
	f.busy = true
	h := g.host
	a := g.applier
	h.background.Post(func() {
		var err error
		if f.staged == nil {
			f.staged, err = store.NewImport(g.dir, h.Store)
		}
		if err == nil {
			err = f.staged.Add(c.Data)
		}
		if err == nil && c.Last {
			err = f.staged.Finish(store.Position{Index: c.Index, Term: c.Term})
		}
		a.tell(func(g *group) { g.staged(f, c, err) })
	})
}

func (g *group) staged(f *fetching, c *wire.Chunk, err error) {
	switch {
	case err != nil:
		g.logger.Error("cannot stage a snapshot", "error", err)
		g.transfers.stopFetching(g)
	case g.hollow && c.Index < g.logBase():
		g.transfers.stopFetching(g) // A later checkpoint will reach its log.
	case !c.Last && g.apprentice():
		g.host.Loop.After(time.Duration(len(c.Data))*time.Second/moveBytesPerSecond, func() {
			if g.transfers.fetched == f {
				f.askNext(g)
			}
		})
	case !c.Last:
		f.askNext(g)
	case c.Index <= g.appliedIndex() || g.run != nil && !g.hollow && c.Index <= g.run.raft.BasicStatus().GetCommit():
		// Another leader had the log after all.
		g.transfers.stopFetching(g)
	default:
		g.logger.Info("installing a snapshot", "index", c.Index)
		g.transfers.fetched = nil
		g.transfers.installed = true
		g.install(f.staged)
	}
}

// install reopens the replica on other rows.
//
// It is tried once, since the rows may be half moved after a failure, or gone with their
// parent. The replica then opens as it was, and comes by its rows again.
func (g *group) install(rows *store.Import) {
	a := g.applier
	g.open(func() error {
		err := a.setFlag(flagInstalling, true)
		if err == nil {
			err = rows.Install()
		}
		if err != nil {
			g.logger.Error("cannot install this replica's new rows; starting over", "error", err)
			g.host.Loop.Post(func() { g.forked = false })
		}
		return nil
	})
}

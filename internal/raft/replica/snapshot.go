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
	// refetchAt spaces a log-only replica's attempts.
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

func (t *transfers) tick(r *Replica, source uint64) {
	now := r.host.Runtime.Now()
	for len(t.offers) > 0 && now-t.offers[0].at > reofferAfter {
		r.node.raft.ReportSnapshot(t.offers[0].to, raft.SnapshotFailure)
		t.offers = t.offers[1:]
	}
	t.stopSending(r, func(s *sending) bool { return !s.busy && now-s.askedAt > giveUpAfter })
	if f := t.fetched; f != nil && !f.busy {
		if now-f.answeredAt > giveUpAfter || source != f.from && now-f.answeredAt > askAgainAfter {
			t.stopFetching(r)
		} else if now-f.askedAt > askAgainAfter {
			f.ask(r)
		}
	}
}

func (t *transfers) abandon(r *Replica) {
	t.offers = nil
	t.stopSending(r, func(*sending) bool { return true })
	t.stopFetching(r)
}

func (t *transfers) stopSending(r *Replica, which func(*sending) bool) {
	before := len(t.sending)
	t.sending = slices.DeleteFunc(t.sending, func(s *sending) bool {
		if !which(s) {
			return false
		}
		r.host.background.Post(func() {
			s.stopped = true
			if s.export != nil {
				s.export.Close()
			}
		})
		return true
	})
	if len(t.sending) < before {
		r.releaseLog()
	}
}

func (t *transfers) stopFetching(r *Replica) {
	if f := t.fetched; f != nil {
		t.fetched = nil
		r.host.background.Post(func() {
			if f.staged != nil {
				f.staged.Abort()
			}
		})
	}
}

// releaseLog lets go of the entries that nobody needs, and reports whether that is all
// that the store has.
//
// A replica that is slow but in touch may be needed for a quorum at any moment, and a
// snapshot would then take longer than timers can wait. So the others keep their logs for
// it, up to a limit. Any of them may be the one to lead.
func (r *Replica) releaseLog() (all bool) {
	index := r.durable.Index
	if r.host.Log.Bytes() < r.host.LogLimit && !r.host.disk.nearlyFull.Load() && !r.host.Log.Ailing() {
		index = r.retainForObservers(min(index, r.replicated))
	}
	for _, s := range r.transfers.sending {
		index = min(index, s.from)
	}
	r.log.Release(index)
	return index == r.durable.Index
}

// updateReplicated works out, on the leader, how much of the log all who are in touch have.
func (rn *raftNode) updateReplicated() {
	rn.replica.replicated = rn.appended
	rn.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if !rn.host.Mesh.Suspect(id) {
			rn.replica.replicated = min(rn.replica.replicated, p.Match)
		}
	})
}

// answerOffer fetches a snapshot, unless one has just been installed. The leader
// offers its newest checkpoint until it hears where this replica now stands, and has
// kept the log from there. Fetching again could go on for as long as it is written to.
func (t *transfers) answerOffer(r *Replica, offer *raftpb.Message) {
	if !t.reportInstalled(r, offer) && t.fetched == nil && r.restoration == nil {
		t.fetch(r, offer.GetFrom())
	}
}

// reportInstalled answers the leader's first offer after a snapshot, or else it would hear
// nothing. A replica that has fast-forwarded is awaited, and answers its first heartbeat too.
func (t *transfers) reportInstalled(r *Replica, m *raftpb.Message) bool {
	offer := m.GetType() == raftpb.MsgSnap
	if !t.installed || !offer && !r.logOnly {
		return false
	}
	t.installed = false
	r.node.send(&raftpb.Message{
		Type: raftpb.MsgAppResp.Enum(), From: m.To, To: m.From, Term: m.Term, Index: new(max(r.durable.Index, r.logBase())),
	}, mesh.Immediate)
	return true
}

func (t *transfers) fetch(r *Replica, from uint64) {
	r.logger.Info("fetching a snapshot", "from", from)
	t.fetched = &fetching{id: r.host.Rand.Uint64(), from: from, answeredAt: r.host.Runtime.Now()}
	t.fetched.ask(r)
}

func (f *fetching) askNext(r *Replica) {
	f.busy = false
	f.next = f.next + 1
	f.answeredAt = r.host.Runtime.Now()
	f.ask(r)
}

func (f *fetching) ask(r *Replica) {
	f.askedAt = r.host.Runtime.Now()
	r.host.Mesh.Send(f.from, mesh.Chunk, mesh.Immediate, &wire.Chunk{Group: r.ID, Transfer: f.id, Number: f.next})
}

func (r *Replica) receiveChunk(from uint64, c *wire.Chunk) {
	if r.node == nil && !(r.isObserver() && c.Answer) {
		return
	}
	if !c.Answer {
		r.sendChunk(from, c)
	} else if f := r.transfers.fetched; f != nil && !f.busy && f.id == c.Transfer && f.next == c.Number {
		r.stageChunk(f, c)
	}
}

func (r *Replica) sendChunk(to uint64, ask *wire.Chunk) {
	t := &r.transfers
	at := slices.IndexFunc(t.sending, func(s *sending) bool { return s.id == ask.Transfer })
	if at < 0 {
		if ask.Number == 0 {
			t.stopSending(r, func(s *sending) bool { return s.to == to && !s.busy })
			r.beginSending(&sending{id: ask.Transfer, to: to, from: r.durable.Index, busy: true})
		}
		return
	}
	s := t.sending[at]
	s.askedAt = r.host.Runtime.Now()
	switch {
	case s.busy:
	case ask.Number == s.latest.Number:
		r.host.Mesh.Send(to, mesh.Chunk, mesh.Immediate, s.latest)
	case ask.Number == s.latest.Number+1 && !s.latest.Last:
		s.busy = true
		a := r.applier
		r.host.background.Post(func() { a.readChunk(s, ask.Number) })
	}
}

func (r *Replica) beginSending(s *sending) {
	r.transfers.sending = append(r.transfers.sending, s)
	a := r.applier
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
	a.postToControl(func(r *Replica) {
		if err != nil {
			r.recover(err)
			return
		}
		s.busy = false
		s.askedAt = r.host.Runtime.Now()
		s.latest = &wire.Chunk{
			Group: r.ID, Transfer: s.id, Number: number, Answer: true, Data: data, Last: last, Index: at.Index, Term: at.Term,
		}
		r.host.Mesh.Send(s.to, mesh.Chunk, mesh.Immediate, s.latest)
	})
}

func (r *Replica) stageChunk(f *fetching, c *wire.Chunk) {
	f.busy = true
	h := r.host
	a := r.applier
	h.background.Post(func() {
		var err error
		if f.staged == nil {
			f.staged, err = store.NewImport(r.dir, h.Store)
		}
		if err == nil {
			err = f.staged.Add(c.Data)
		}
		if err == nil && c.Last {
			err = f.staged.Finish(store.Position{Index: c.Index, Term: c.Term})
		}
		a.postToControl(func(r *Replica) { r.staged(f, c, err) })
	})
}

func (r *Replica) staged(f *fetching, c *wire.Chunk, err error) {
	switch {
	case err != nil:
		r.logger.Error("cannot stage a snapshot", "error", err)
		r.transfers.stopFetching(r)
	case r.logOnly && c.Index < r.logBase():
		r.transfers.stopFetching(r) // A later checkpoint will reach its log.
	case !c.Last && r.isObserver():
		r.host.Loop.After(time.Duration(len(c.Data))*time.Second/moveBytesPerSecond, func() {
			if r.transfers.fetched == f {
				f.askNext(r)
			}
		})
	case !c.Last:
		f.askNext(r)
	case c.Index <= r.appliedIndex() || r.node != nil && !r.logOnly && c.Index <= r.node.raft.BasicStatus().GetCommit():
		// Another leader had the log after all.
		r.transfers.stopFetching(r)
	default:
		r.logger.Info("installing a snapshot", "index", c.Index)
		r.transfers.fetched = nil
		r.transfers.installed = true
		r.install(f.staged)
	}
}

// install reopens the replica on other rows.
//
// It is tried once, since the rows may be half moved after a failure, or gone with their
// parent. The replica then opens as it was, and comes by its rows again.
func (r *Replica) install(rows *store.Import) {
	a := r.applier
	r.open(func() error {
		err := a.setFlag(flagInstalling, true)
		if err == nil {
			err = rows.Install()
		}
		if err != nil {
			r.logger.Error("cannot install this replica's new rows; starting over", "error", err)
			r.host.Loop.Post(func() { r.birth.forked = false })
		}
		return nil
	})
}

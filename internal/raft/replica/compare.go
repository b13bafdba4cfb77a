package replica

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/millrace-io/millrace/internal/platform/bookkeeping"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/storage/store"
	"github.com/millrace-io/millrace/internal/transport/mesh"
)

// Comparisons.
//
// The problem: bad memory or a bug can give replicas different rows without breaking any file's checksum.
//
// The invariant: a replica discards its rows only if a quorum had other rows at the same entry.
//
// The steps:
//
//  1. The leader logs an entry that names a span of keys. Successive spans cover the whole store.
//  2. Each replica that applies the entry hashes its rows in the span, in the background, and
//     sends the digest to the others. Local tables, and rows hidden after a split, are left out.
//  3. Each replica judges only itself, so the leader has no more say than a follower. If a quorum
//     has another digest, it discards its store and is rebuilt. If all have answered and no
//     quorum agrees, it stops serving. If the answers differ and some are missing, it goes on.
//
// A replica that knows of a difference, from here or from a write set, asks for that span to be
// compared again until the replicas agree on it. So lost messages and changes of leader only delay
// the verdict. Meanwhile it takes no write sets, since a leader with wrong rows could otherwise copy
// them to the followers and so win the vote.

// comparisonFormat is the first byte of an entry that names a span.
const comparisonFormat = 0x72

const (
	// spanBytes is about how much one comparison reads. The pause after it is long enough to
	// keep to comparedBytesPerSecond.
	spanBytes              = 8 << 20
	comparedBytesPerSecond = 128 << 10
	// A store that fits in one span rests for smallStoreRestFactor times CompareEvery, which spares an idle group's disks.
	smallStoreRestFactor = 4
	// recheckEvery and recheckedBytesPerSecond space the comparisons of a span that is in dispute.
	recheckEvery            = 2 * time.Second
	recheckedBytesPerSecond = 4 << 20
	// The pause after a step of hashing the rows that are in memory is digestPauseFactor times as long as the step, within bounds.
	digestPauseFactor                       = 40
	shortestDigestPause, longestDigestPause = 10 * time.Millisecond, 40 * time.Millisecond
	// The first spans of a cell's groups lie sweepStagger apart, so that each leader finds the one before at work.
	sweepStagger = 5 * tick
	// keptReports bounds the digests that wait for a replica which is behind the others.
	keptReports = 32
)

// DifferenceMessage is what a replica logs when it learns that replicas differ.
const DifferenceMessage = "the replicas of this group have different rows"

// An Agreement is what a replica knows of its rows and its peers'.
type Agreement int

const (
	// Agreeing means that no difference is known.
	Agreeing Agreement = iota
	// Disputing means that a span differs, or did when it was last compared.
	Disputing
	// Deadlocked means that no quorum agrees on that span. The replica serves nothing.
	Deadlocked
)

// Comparisons is the outcome of a replica's comparisons since its node started.
type Comparisons struct {
	Agreement                     Agreement
	Agreed, Differences, Outvoted uint64
}

// A comparer is a replica's part in comparisons. It belongs to the control loop, and outlasts
// the reopening of its replica.
type comparer struct {
	replica *Replica
	Comparisons
	// disputed is the span that differs, unless the replica is Agreeing.
	disputed store.Span
	askedAt  time.Duration

	// own is this replica's latest digest. It speaks only for the store that ownApplier had open.
	own        *wire.Comparison
	ownApplier *applier
	ownAgreed  bool
	reports    []report

	// sweepAt is when a leader is to log the sweep's next span, and recheckAt when it may log a disputed one.
	sweepAt, recheckAt time.Duration
}

// A report is another replica's digest.
type report struct {
	node uint64
	*wire.Comparison
}

func spanOf(c *wire.Comparison) store.Span { return store.Span{From: c.From, To: c.To} }

func (c *comparer) differs() bool { return c.Agreement != Agreeing }
func (c *comparer) stopped() bool { return c.Agreement == Deadlocked }

func (c *comparer) whyNotReady() string {
	if c.stopped() {
		return "has stopped, because the replicas have different rows and no quorum of them agrees"
	}
	return ""
}

func (c *comparer) tick() {
	r := c.replica
	now := r.host.Runtime.Now()
	if r.node == nil || r.node.leader == 0 || r.decision.Sealed || len(r.Replicas) == 1 {
		return
	}
	if c.differs() && now >= c.askedAt+recheckEvery/2 {
		c.askedAt = now
		if r.node.leading {
			c.recheck(c.disputed)
		} else {
			r.host.Mesh.Send(r.node.leader, mesh.Comparison, mesh.Batched, &wire.Comparison{Group: r.ID, From: c.disputed.From, To: c.disputed.To})
		}
	}
	if c.sweepAt == 0 {
		c.sweepAt = now + r.host.CompareEvery + time.Duration(r.ID%uint64(len(r.Replicas)))*sweepStagger
	}
	// A burst needs the whole core, and a full disk has no room for the checkpoint that follows an entry.
	if r.node.serving && r.host.CompareEvery > 0 && now >= c.sweepAt && !r.host.load.bursting() && !r.host.disk.nearlyFull.Load() && r.host.hasCoreToDigest() {
		c.sweepAt = now + r.host.CompareEvery
		r.applier.Post(r.applier.chooseSpan)
	}
}

// chooseSpan runs on the leader's apply loop.
func (a *applier) chooseSpan() {
	span := a.store.NextSpan(min(spanBytes, uint64(a.host.checkpointBytes.Load())))
	a.postToControl(func(r *Replica) { r.comparer.propose(span) })
}

func (c *comparer) recheck(span store.Span) {
	if now := c.replica.host.Runtime.Now(); now >= c.recheckAt {
		c.recheckAt = now + recheckEvery
		c.propose(span)
	}
}

func (c *comparer) propose(span store.Span) {
	rn := c.replica.node
	if rn == nil || !rn.serving {
		return
	}
	entry := binary.AppendUvarint([]byte{comparisonFormat}, uint64(len(span.From)))
	if rn.raft.Propose(slices.Concat(entry, span.From, span.To)) == nil {
		rn.drain() // This brings rn.appended up to date, by which later proposals are numbered.
		rn.host.wake()
	}
}

func holdsComparison(e *raftpb.Entry) bool { return len(e.Data) > 0 && e.Data[0] == comparisonFormat }

func decodeSpan(entry []byte) store.Span {
	length, n := binary.Uvarint(entry[1:])
	keys := entry[1+n:]
	return store.Span{From: keys[:length], To: keys[length:]}
}

// applyComparison runs on the apply loop.
func (a *applier) applyComparison(e *raftpb.Entry) {
	a.recorder.flush()
	span := decodeSpan(e.Data)
	a.store.MarkCompared(span)
	// A replica that is replaying its log meets these entries faster than it can hash.
	if a.replica.isObserver() || a.digesting {
		return
	}
	a.digesting = true
	a.digest(a.store.BeginDigest(span), span, e)
}

// digest takes the digester's steps in turns with the apply loop's other work, and then reports the result.
func (a *applier) digest(digester *store.Digester, span store.Span, e *raftpb.Entry) {
	began := a.host.Runtime.Now()
	if digester.Step() {
		a.noteDigesting()
		pause := min(max(shortestDigestPause, digestPauseFactor*(a.host.Runtime.Now()-began)), longestDigestPause)
		a.After(pause, func() { a.digest(digester, span, e) })
		return
	}
	a.host.verifying.Post(func() {
		pace := beginPacedWork(a.host.Store.CompactionPacer, store.LongestStep)
		digest, err := digester.Finish(func() {
			a.noteDigesting()
			pace()
		})
		a.Post(func() { a.digesting = false })
		if err != nil {
			return // The store has failed or is closed, and the replica is reopened.
		}
		own := &wire.Comparison{Group: a.replica.ID, From: span.From, To: span.To, Index: e.GetIndex(), Term: e.GetTerm(), Digest: digest.Sum}
		a.postToControl(func(r *Replica) {
			r.comparer.rest(span, digest.Bytes)
			r.comparer.reportOwn(own)
		})
	})
}

func (a *applier) noteDigesting() { a.digestsUntil.Store(int64(a.host.Runtime.Now() + sweepStagger)) }

// rest puts off the next span. Followers keep the schedule too, since any of them may come to lead.
func (c *comparer) rest(span store.Span, size uint64) {
	h := c.replica.host
	now := h.Runtime.Now()
	pause := max(h.CompareEvery, time.Duration(size)*time.Second/comparedBytesPerSecond)
	if span.Covers(store.Replicated) {
		pause = max(pause, smallStoreRestFactor*h.CompareEvery)
	}
	c.sweepAt = now + pause
	c.recheckAt = max(c.recheckAt, now+time.Duration(size)*time.Second/recheckedBytesPerSecond)
}

func (c *comparer) reportOwn(own *wire.Comparison) {
	r := c.replica
	c.own = own
	c.ownApplier = r.applier
	c.ownAgreed = false
	for _, node := range r.others() {
		r.host.Mesh.Send(node, mesh.Comparison, mesh.Batched, own)
	}
	c.judge()
}

func (c *comparer) receive(from uint64, m *wire.Comparison) {
	if m.Index == 0 {
		if store.Replicated.Covers(spanOf(m)) && bytes.Compare(m.From, m.To) < 0 {
			c.recheck(spanOf(m))
		}
		return
	}
	// The network may repeat a message, and a replica that replays its log reports again.
	c.reports = slices.DeleteFunc(c.reports, func(other report) bool { return other.node == from && other.Index == m.Index })
	c.reports = append(c.reports, report{from, m})
	if len(c.reports) > keptReports {
		c.reports = slices.Delete(c.reports, 0, 1)
	}
	if m.Index == c.own.GetIndex() {
		c.judge()
	}
}

// judge acts on all the digests for the entry that this replica last hashed.
func (c *comparer) judge() {
	r := c.replica
	if c.ownApplier != r.applier || r.decision.Sealed {
		return
	}
	var others []uint64
	for _, other := range c.reports {
		if other.Index == c.own.Index && other.Term == c.own.Term {
			others = append(others, other.Digest)
		}
	}
	span := spanOf(c.own)
	switch tally(c.own.Digest, others, len(r.Replicas)) {
	case tooFewDigests:
	case allAgree:
		c.agree(span)
	case upheld:
		c.agree(span)
		c.dispute(span, "a quorum agrees with this replica")
	case undecided:
		c.dispute(span, "too few have answered to say which is wrong")
	case noQuorum:
		c.dispute(span, "no quorum agrees")
		if !c.stopped() {
			r.logger.Error("no quorum of replicas has the same rows; this one serves nothing until that is repaired")
		}
		c.Agreement = Deadlocked
		c.disputed = span
	case outvoted:
		c.dispute(span, "a quorum disagrees with this replica")
		c.Outvoted++
		c.Agreement = Agreeing // The dispute was about rows that are now discarded.
		r.rebuild(fmt.Errorf("%w: at entry %d, a quorum had other rows from %x to %x", store.ErrCorrupt, c.own.Index, span.From, span.To))
	}
}

func (c *comparer) agree(span store.Span) {
	if !c.ownAgreed {
		c.ownAgreed = true
		c.Agreed++
	}
	if c.differs() && span.Covers(c.disputed) {
		c.Agreement = Agreeing
	}
}

// dispute keeps to one span at a time. The sweep finds any other again.
func (c *comparer) dispute(span store.Span, finding string) {
	if c.differs() {
		return
	}
	c.replica.logger.Error(DifferenceMessage, "finding", finding, "from", fmt.Sprintf("%x", span.From), "to", fmt.Sprintf("%x", span.To))
	c.Agreement = Disputing
	c.disputed = span
	c.Differences++
}

// suspectRow is for a row that is not as the leader's write set says.
func (c *comparer) suspectRow(key []byte) {
	c.dispute(store.SpanOf(key), "this replica's row does not match its leader's write set")
}

// A verdict is what the digests of one comparison mean for one replica.
type verdict int

const (
	// tooFewDigests: they are equal, but are not a quorum.
	tooFewDigests verdict = iota
	// allAgree: they are equal, and are a quorum.
	allAgree
	// upheld: they differ, and a quorum has this replica's.
	upheld
	// outvoted: a quorum has another.
	outvoted
	// undecided: they differ, and the missing ones could still make a quorum.
	undecided
	// noQuorum: they differ, and no digest can reach a quorum.
	noQuorum
)

func tally(own uint64, others []uint64, replicas int) verdict {
	if len(others) >= replicas {
		bookkeeping.Broken("replica: %d others have reported in a group of %d", len(others), replicas)
		return tooFewDigests
	}
	votes := map[uint64]int{own: 1}
	most := 1
	for _, digest := range others {
		votes[digest]++
		most = max(most, votes[digest])
	}
	quorum := replicas/2 + 1
	missing := replicas - 1 - len(others)
	switch {
	case len(votes) == 1 && most < quorum:
		return tooFewDigests
	case len(votes) == 1:
		return allAgree
	case votes[own] >= quorum:
		return upheld
	case most >= quorum:
		return outvoted
	case most+missing >= quorum:
		return undecided
	default:
		return noQuorum
	}
}

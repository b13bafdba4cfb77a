package dispatch

import (
	"maps"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/shardhost/term"
	"github.com/millrace-io/millrace/internal/transport/mesh"
)

// The problem: leases are not logged, so a new leader would hand out the jobs that workers still hold.
//
// The invariant: a leader begins with all the leases of the last one that could lease jobs, unless that one's node has failed.
// It is the same after an election, a split, a move, and the reopening of a replica.
//
// The steps:
//
//  1. When a term ends, its node keeps the leases.
//  2. A new leader offers no job. It asks each node of its shard, and of the shard's parent, for the latest earlier term that it knows.
//  3. The node answers once its own term has ended. If it led the term that it names, it gives the leases, a stretch at a time.
//  4. When all have answered or failed, the leader takes the leases of the latest term.
//  5. It then tells the shard's nodes of its own term. That voids the earlier leases, which no longer show what has been given back.
const (
	// A node has failed if it has acknowledged nothing for failedAfter, or has not got on with its answer for stuckAfter.
	failedAfter, stuckAfter = 1500 * time.Millisecond, 5 * time.Second
	// A node that is to stop keeps its leases for as long as it is asked for them once in heirsWithin.
	heirsWithin = 2 * time.Second
	// The leases of a shard that has been replaced are kept for at least outliveShard.
	outliveShard = time.Minute
)

// A Succession is one node's part in passing leases on. It belongs to the dispatcher's loop.
type Succession struct {
	*Config
	// terms has those that this node leads, and estates the latest other that it knows, by shard.
	terms   map[uint64]*reign
	estates map[uint64]*estate
}

// A reign is a term that this node leads.
type reign struct {
	term.Claim
	// donors are the nodes that it asks, and done is nil once it has ceased to.
	donors []*donor
	done   func([]*wire.PassedLeases)
	// putOff has the latest question of each later leader, which is answered when the term ends.
	putOff []question
}

type question struct {
	from uint64
	*wire.Succession
}

// A donor is a node that may have leases for a new leader.
type donor struct {
	node uint64
	// term is the one that it has named, and stretches are its leases up to offset.
	term      uint64
	stretches []*wire.PassedLeases
	offset    uint32
	finished  bool
	// It last got on at progressAt, and is asked again at askAt.
	progressAt, askAt time.Duration
}

// An estate is a term that has ended, or is another node's. Only the first kind has leases.
type estate struct {
	term     uint64
	left     term.Bequest
	peers    []uint64
	wantedAt time.Duration
}

func newSuccession(config *Config) *Succession {
	s := &Succession{Config: config, terms: map[uint64]*reign{}, estates: map[uint64]*estate{}}
	mesh.Handle(s.Mesh, mesh.Leases, s.receive)
	return s
}

// Collect is steps 2 to 4.
func (s *Succession) Collect(claim term.Claim, done func([]*wire.PassedLeases)) {
	r := &reign{Claim: claim, done: done}
	s.terms[claim.Shard] = r
	nodes := append(s.peers(claim.Shard), s.Self)
	if s.estates[claim.Shard] == nil { // Otherwise an earlier leader has settled the parent's leases.
		nodes = append(nodes, claim.Parent.Nodes...)
	}
	for _, node := range slices.Compact(slices.Sorted(slices.Values(nodes))) {
		r.donors = append(r.donors, &donor{node: node, progressAt: s.Runtime.Now()})
	}
	s.keepAsking(r)
}

// peers returns the other nodes that can lead a shard.
func (s *Succession) peers(shard uint64) []uint64 {
	p := s.Map().Placement(shard)
	return slices.DeleteFunc(slices.Clone(p.GetReplicas()), func(node uint64) bool { return node == s.Self || node == p.Arbiter })
}

func (s *Succession) hasFailed(node uint64) bool {
	return s.Mesh.Suspect(node) && (s.Mesh.Refuses(node) || s.Mesh.Unanswered(node) > failedAfter)
}

func (s *Succession) keepAsking(r *reign) {
	if s.terms[r.Shard] == r && r.done != nil {
		s.advance(r)
		s.Loop.After(tick, func() { s.keepAsking(r) })
	}
}

// advance asks the donors that are due, and ends the collection if none is left to wait for.
func (s *Succession) advance(r *reign) {
	now := s.Runtime.Now()
	waits := false
	latest := new(donor)
	for _, d := range r.donors {
		if d.term > latest.term || d.term == latest.term && len(d.stretches) > len(latest.stretches) {
			latest = d
		}
		if d.finished || s.hasFailed(d.node) || now-d.progressAt > stuckAfter {
			continue
		}
		waits = true
		if now >= d.askAt {
			d.askAt = now + max(tick, now-d.progressAt) // An answer that is only slow must not be sent many times over.
			s.send(d.node, &wire.Succession{Shard: r.Shard, Term: r.Term, Offset: d.offset, Parent: r.Parent.ID, FirstSlot: r.Slots.First, LastSlot: r.Slots.Last})
		}
	}
	if !waits {
		r.done(latest.stretches)
		r.done = nil
		r.donors = nil
	}
}

// Settle is step 5.
func (s *Succession) Settle(claim term.Claim) {
	s.keep(claim.Shard, &estate{term: claim.Term})
	for _, node := range s.peers(claim.Shard) {
		s.send(node, &wire.Succession{Step: wire.Succession_SETTLED, Shard: claim.Shard, Term: claim.Term})
	}
}

// Leave is step 1.
func (s *Succession) Leave(claim term.Claim, left term.Bequest) {
	if e := s.estates[claim.Shard]; left != nil && e != nil && e.term == claim.Term {
		e.left = left
		e.peers = s.peers(claim.Shard)
		e.wantedAt = s.Runtime.Now()
	}
	if r := s.terms[claim.Shard]; r != nil && r.Term == claim.Term {
		s.end(r)
	}
}

func (s *Succession) end(r *reign) {
	delete(s.terms, r.Shard)
	for _, q := range r.putOff {
		s.answer(q)
	}
}

func (s *Succession) keep(shard uint64, e *estate) {
	if s.estates[shard] == nil {
		s.dropAfterShard(shard, false)
	}
	s.estates[shard] = e
}

func (s *Succession) dropAfterShard(shard uint64, wasGone bool) {
	s.Loop.After(outliveShard, func() {
		if isGone := s.Map().Placement(shard) == nil; isGone && wasGone {
			delete(s.estates, shard)
		} else {
			s.dropAfterShard(shard, isGone)
		}
	})
}

func (s *Succession) send(to uint64, m *wire.Succession) {
	if to == s.Self {
		s.Loop.Post(func() { s.receive(to, m) })
	} else {
		s.Mesh.SendTo(to, mesh.ToLane(0), mesh.Leases, mesh.Immediate, m)
	}
}

func (s *Succession) receive(from uint64, m *wire.Succession) {
	r := s.terms[m.Shard]
	switch m.Step {
	case wire.Succession_ASK:
		s.answer(question{from, m})
	case wire.Succession_ANSWER:
		if r != nil && r.Term == m.Term {
			s.takeAnswer(r, from, m)
		}
	case wire.Succession_SETTLED:
		if e := s.estates[m.Shard]; e == nil || e.term < m.Term {
			s.keep(m.Shard, &estate{term: m.Term})
		}
		if r != nil && r.Term < m.Term {
			s.end(r)
		}
	}
}

// answer is step 3.
func (s *Succession) answer(q question) {
	reply := &wire.Succession{Step: wire.Succession_ANSWER, Shard: q.Shard, Term: q.Term, Offset: q.Offset}
	for _, shard := range []uint64{q.Shard, q.Parent} {
		if r := s.terms[shard]; r != nil && r.Term < q.Term {
			r.putOff = append(slices.DeleteFunc(r.putOff, func(other question) bool { return other.Shard == q.Shard && other.Term <= q.Term }), q)
			return
		}
		if e := s.estates[shard]; e != nil && e.term < q.Term {
			reply.EarlierTerm = e.term
			if e.left != nil {
				e.wantedAt = s.Runtime.Now()
				reply.Passed = e.left.Stretch(keys.Range{First: q.FirstSlot, Last: q.LastSlot}, q.Offset)
			}
			break
		}
	}
	s.send(q.from, reply)
}

func (s *Succession) takeAnswer(r *reign, from uint64, m *wire.Succession) {
	at := slices.IndexFunc(r.donors, func(d *donor) bool { return d.node == from && !d.finished && d.offset == m.Offset })
	if at < 0 {
		return
	}
	d := r.donors[at]
	d.finished = m.Passed.GetNext() == 0
	switch {
	case d.offset > 0 && m.EarlierTerm != d.term: // It has restarted, or has heard of another leader. What it has given stays.
		d.finished = true
	case m.Passed != nil:
		d.stretches = append(d.stretches, m.Passed)
		fallthrough
	default:
		d.term = m.EarlierTerm
	}
	d.offset = m.Passed.GetNext()
	d.progressAt = s.Runtime.Now()
	d.askAt = 0
	s.advance(r)
}

// AwaitHeirs is for a node that has given up its leads, and is to stop. It calls done once no other node is likely to ask for its
// leases. A term that has yet to end is waited for until the deadline.
func (s *Succession) AwaitHeirs(deadline time.Duration, done func()) {
	now := s.Runtime.Now()
	anyLives := func(nodes []uint64) bool {
		return slices.ContainsFunc(nodes, func(node uint64) bool { return !s.Mesh.Dead(node) })
	}
	isEnding := func(shard uint64) bool { return now < deadline && anyLives(s.peers(shard)) }
	isWanted := func(shard uint64) bool {
		e := s.estates[shard]
		return e.left != nil && e.left.Len() > 0 && now-e.wantedAt < heirsWithin && anyLives(e.peers)
	}
	if slices.ContainsFunc(slices.Sorted(maps.Keys(s.terms)), isEnding) || slices.ContainsFunc(slices.Sorted(maps.Keys(s.estates)), isWanted) {
		s.Loop.After(tick/5, func() { s.AwaitHeirs(deadline, done) })
	} else {
		done()
	}
}

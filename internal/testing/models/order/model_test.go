// Package order is a seeded model of the time for order that journal/2027-01-10-two-times.md proposes. The rules' numbers are that entry's.
//
// True time passes in steps. Drift is hundreds of times the real one, so that a mistake shows within a few of them. A frame's bounds age on
// their way as they would at its receiver, which is tighter than any real round trip allows.
package order

import (
	"math/rand/v2"
	"slices"
)

const (
	nodes, voters = 7, 3
	majority      = voters/2 + 1
	// These are what a clock or a bound moves by in one step.
	step, drift, slew = 100, 2, 5
	// These are in steps.
	voteLife, longestDelay = 6, 12
)

// A mistake takes one rule out.
type mistake string

const (
	widensForDriftOnly  mistake = "bounds widen for drift, but not for slewing"
	voteJumps           mistake = "a vote jumps to its target"
	minoritySuffices    mistake = "a minority of votes narrows an interval"
	rejoinsWithPoint    mistake = "a voter rejoins with a point of its interval"
	rejoinsAtOnce       mistake = "a voter rejoins while its old votes count"
	votesLast           mistake = "votes never expire"
	guessesAlone        mistake = "a voter guesses although the others have the time"
	changesVotersAtOnce mistake = "new voters begin before the old have stopped"
	stampsLowerBound    mistake = "an entry gets the lower bound"
	repliesAtOnce       mistake = "a reply does not wait"
	waitsForFirstStamp  mistake = "a reply waits only for the first commit"
	envelopeIsNotHeld   mistake = "an envelope does not wait for its cause's time"
	neverSlews          mistake = "votes do not slew"
)

type promise string

const (
	kept           promise = ""
	intervalsMeet  promise = "the intervals have a point in common"
	laterRequest   promise = "a request that follows a reply has a later time"
	effectIsLater  promise = "no effect has an earlier time than its cause"
	staysSharp     promise = "the intervals stay narrow while most voters are in touch"
	widestIfIntact         = 30 * (slew + 2*drift)
)

type bounds struct{ low, high int }

type vote struct {
	bounds
	voter, term, castAt int
}

type node struct {
	interval, vote *bounds
	held           map[int]vote
	// term numbers the set of voters that it knows, and stopped is the last in which it has promised to vote no more. Both are on its disk, as logged is.
	term, stopped, logged int
	// It abstains until a step. mayGuess says that it has heard from a majority of voters that have no time.
	abstainsUntil int
	mayGuess      bool
	// drift is its oscillator's, and pull the direction in which a wayward voter slews.
	drift, pull int
	side        int
}

type frame struct {
	to, arrivesAt int
	interval      *bounds
	vote          *vote
}

// A request takes several commits on different nodes. Its reply then waits at the node that has its client.
type request struct {
	at, commitsLeft int
	// after is the latest time in any reply before it was sent. first and last are its own stamps.
	after, first, last int
}

type world struct {
	mistake
	*rand.Rand
	// wayward has the voters slew in any direction, since safety must not depend on that. lossy has frames lost and delayed.
	wayward, lossy bool
	now            int
	nodes          [nodes]node
	frames         []frame
	requests       []*request
	// terms has each set of voters. next has their successors during a change, and closedAt is when most of the last had stopped.
	terms    [][]int
	next     []int
	closedAt int
	// replied is the latest stamp behind any reply.
	replied, replies int
	broken           promise
}

func newWorld(m mistake, seed uint64) *world {
	w := &world{mistake: m, Rand: rand.New(rand.NewPCG(seed, 0)), terms: [][]int{nil, {0, 1, 2}}}
	for id := range w.nodes {
		w.nodes[id].term = 1
	}
	w.blackout()
	return w
}

func (w *world) require(holds bool, p promise) {
	if !holds && w.broken == kept {
		w.broken = p
	}
}

func (w *world) advance() {
	w.now++
	for id := range w.nodes {
		w.age(&w.nodes[id])
	}
	w.deliver()
	for id := range w.nodes {
		w.join(id)
		if n := &w.nodes[id]; n.vote != nil {
			n.held[id] = vote{*n.vote, id, n.term, w.now}
		}
		w.narrow(&w.nodes[id])
		w.send(id)
	}
	w.requests = slices.DeleteFunc(w.requests, w.serve)
	common := bounds{high: 1 << 62}
	for _, n := range w.nodes {
		if n.interval != nil {
			common = common.intersect(*n.interval)
		}
	}
	w.require(common.low <= common.high, intervalsMeet)
}

func (b bounds) intersect(other bounds) bounds {
	return bounds{max(b.low, other.low), min(b.high, other.high)}
}

// widen is rule 1.
func (w *world) widen(b *bounds, at *node) {
	by := 2*drift + slew
	if w.mistake == widensForDriftOnly {
		by = 2 * drift
	}
	if b != nil {
		b.low += step + at.drift - by
		b.high += step + at.drift + by
	}
}

func (w *world) age(n *node) {
	w.widen(n.interval, n)
	for voter, v := range n.held {
		w.widen(&v.bounds, n)
		n.held[voter] = v
	}
	if n.vote != nil {
		w.slewVote(n)
	}
}

// slewVote is rule 2.
func (w *world) slewVote(n *node) {
	n.vote.low += step + n.drift
	n.vote.high += step + n.drift
	if n.interval == nil || w.mistake == neverSlews {
		return
	}
	target := (n.interval.low + n.interval.high) / 2
	if w.wayward {
		target += n.pull * 10 * step
	}
	for _, end := range []*int{&n.vote.low, &n.vote.high} {
		if w.mistake == voteJumps {
			*end = target
		}
		*end += min(max(target-*end, -slew), slew)
	}
}

func (w *world) deliver() {
	w.frames = slices.DeleteFunc(w.frames, func(f frame) bool {
		n := &w.nodes[f.to]
		w.widen(f.interval, n)
		if f.vote != nil {
			w.widen(&f.vote.bounds, n)
		}
		if f.arrivesAt > w.now {
			return false
		}
		if f.interval != nil {
			n.learn(*f.interval)
		}
		if v := f.vote; v != nil && v.castAt > n.held[v.voter].castAt {
			n.held[v.voter] = *v
		}
		return true
	})
}

func (n *node) learn(b bounds) {
	if n.interval != nil {
		b = b.intersect(*n.interval)
	}
	n.interval = &b
}

// narrow is rule 3.
func (w *world) narrow(n *node) {
	var lows, highs []int
	for _, v := range n.held {
		if v.term == n.term && (w.now-v.castAt < voteLife || w.mistake == votesLast) {
			lows = append(lows, v.low)
			highs = append(highs, v.high)
		}
	}
	needed := majority
	if w.mistake == minoritySuffices && n.interval != nil && len(lows) == 1 {
		needed = 1
	}
	if len(lows) >= needed {
		slices.Sort(lows)
		slices.Sort(highs)
		n.learn(bounds{lows[len(lows)-needed], highs[needed-1]})
	}
}

// join is rule 4, and rule 6 for a voter that has no interval.
func (w *world) join(id int) {
	n := &w.nodes[id]
	switch {
	case n.vote != nil || n.stopped >= n.term || !slices.Contains(w.terms[n.term], id):
	case w.now < n.abstainsUntil && w.mistake != rejoinsAtOnce:
	case n.interval != nil && w.mistake == rejoinsWithPoint:
		n.vote = &bounds{n.interval.high, n.interval.high}
	case n.interval != nil:
		n.vote = new(*n.interval)
	case n.mayGuess || w.mistake == guessesAlone:
		guess := 0
		for _, other := range w.nodes {
			guess = max(guess, other.logged) // The model takes it that no log is ahead of a guess.
		}
		guess += 1 + w.IntN(step)
		n.vote = &bounds{guess, guess}
	}
}

func (w *world) send(id int) {
	n := &w.nodes[id]
	for to, other := range w.nodes {
		if to == id || other.side != n.side || w.lossy && w.IntN(3) > 0 {
			continue
		}
		f := frame{to: to, arrivesAt: w.now + 1}
		if w.lossy && w.IntN(3) == 0 {
			f.arrivesAt += w.IntN(longestDelay)
		}
		if n.interval != nil {
			f.interval = new(*n.interval)
		}
		if n.vote != nil {
			f.vote = new(n.held[id])
		}
		w.frames = append(w.frames, f)
	}
}

// serve is rules 7 to 9, and reports whether the request has had its reply.
func (w *world) serve(r *request) bool {
	n := &w.nodes[r.at]
	switch {
	case n.interval == nil:
	case r.commitsLeft == 0:
		isPast := n.interval.low > r.last || w.mistake == repliesAtOnce || w.mistake == waitsForFirstStamp && n.interval.low > r.first
		if isPast {
			w.replied = max(w.replied, r.last)
			w.replies++
		}
		return isPast
	case n.interval.high >= r.last || w.mistake == envelopeIsNotHeld:
		w.commit(r, n)
	}
	return false
}

func (w *world) commit(r *request, n *node) {
	stamp := n.interval.high
	if w.mistake == stampsLowerBound {
		stamp = max(n.interval.low, r.last)
	}
	n.logged = max(n.logged, stamp)
	w.require(n.logged > r.after, laterRequest)
	w.require(n.logged >= r.last, effectIsLater)
	if r.last == 0 {
		r.first = n.logged
	}
	r.last = n.logged
	r.commitsLeft--
	r.at = w.IntN(nodes)
}

package dispatch

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/wire"
)

const (
	// fetchTimeout bounds how long a shard without a leader keeps a worker from other shards. It doubles up to
	// maxFetchTimeout for a shard whose answers come too late, as they do over slow links.
	fetchTimeout, maxFetchTimeout = time.Second, 4 * time.Second
	// maxFetches bounds the fetches under way from one shard for one type.
	maxFetches = 32
	// maxShares bounds the shards that one poll draws on at once.
	maxShares = 32
	// gatherFor is how long the jobs of some of those wait for the answers of the others.
	gatherFor = 100 * time.Millisecond
)

// A source is a shard that is thought to have jobs.
type source struct {
	shard uint64
	// fetches are in flight, and up to width may be. The width doubles while the jobs keep coming.
	fetches, width int
	// given counts its jobs since it last had no more.
	given int
	// hints counts the times that the shard was said to have jobs. An empty fetch drops the source only if no
	// hint has come meanwhile.
	hints int
	// route is nil unless its hint is yet to be passed on.
	route *route
	// large says that its next job did not fit a share of a poll.
	large bool
	// priority is that of its next job, as last heard.
	priority int32
	// late says that a fetch from it is overdue, and answers counts those that have ended.
	late    bool
	answers int
	// turns counts those that it has had in a row.
	turns int
}

// depth returns how many jobs it is expected to give a fetch: as many as it has given so far.
func (s *source) depth() int { return max(1, s.given) }

// mayGive reports whether it can take another fetch, and has jobs of some priority.
func (s *source) mayGive(priority int32) bool { return s.fetches < s.width && s.priority >= priority }

// A draw is one attempt to fill a poll, with a fetch from each of some shards.
type draw struct {
	// began is no later than any of its leases.
	began time.Duration
	t     *typeState
	// p is nil once the poll has been answered, or waits again.
	p *poll
	// pending counts the fetches without an answer, and served has those that brought jobs.
	pending int
	served  []fetch
	jobs    []*api.Job
	overdue bool
	// permit is nil unless the type has a limit.
	permit *permit
}

// A fetch is named by its id, to the shards that have some slots.
type fetch struct {
	slots keys.Range
	id    uint64
	// revocations are those of the leases that have been stored for its jobs.
	revocations []func()
}

// addSource takes a hint that a shard has jobs, with its route if it is to be passed on.
func (d *Dispatcher) addSource(t *typeState, shard uint64, priority int32, r *route) {
	at := slices.IndexFunc(t.sources, func(s *source) bool { return s.shard == shard })
	if at < 0 {
		at = len(t.sources)
		t.sources = append(t.sources, &source{shard: shard, width: 1})
	}
	s := t.sources[at]
	s.hints++
	s.priority = priority
	t.ranked = t.ranked || priority != 0
	if r != nil {
		if s.route == nil {
			t.unpassed = append(t.unpassed, s)
		}
		s.route = r
	}
	d.match(t)
}

func (t *typeState) dropSource(s *source) {
	isIt := func(other *source) bool { return other == s }
	t.sources = slices.DeleteFunc(t.sources, isIt)
	t.unpassed = slices.DeleteFunc(t.unpassed, isIt)
}

// match pairs waiting polls with sources. It passes hints on if no poll is left over.
func (d *Dispatcher) match(t *typeState) {
	if len(t.polls) > 0 {
		d.announceDemand(t)
		if d.Runtime.Now() < t.listenUntil {
			return
		}
	}
	for len(t.polls) > 0 {
		p := t.polls[0]
		if p.ctx.Err() != nil {
			t.polls = t.polls[1:]
			p.leaveOthers(t)
			d.answer(p, new(api.Jobs))
			continue
		}
		wanted := int(p.ask.MaxJobs)
		if t.permit != nil {
			wanted = min(wanted, t.permit.jobs)
		} else if d.Map().JobLimit(t.jobType) != nil {
			d.askForPermit(t)
			return
		}
		chosen := d.choose(t, wanted)
		if len(chosen) == 0 {
			return
		}
		t.polls = t.polls[1:]
		p.leaveOthers(t)
		d.draw(t, p, chosen, wanted)
		t.drawnAt = d.fetches
	}
	d.passHints(t)
}

// choose returns the sources for the first poll, and moves them to the end of the line. It takes as many as are expected
// to fill the poll, but leaves the other polls theirs.
func (d *Dispatcher) choose(t *typeState, wanted int) (chosen []*source) {
	top := t.topPriority(d.slow)
	passesOver := func(s *source) bool { return !s.mayGive(top) || !t.permit.covers(s) }
	free := 0
	for i := 0; i < len(t.sources) && free < maxShares*len(t.polls); i++ {
		if !passesOver(t.sources[i]) {
			free++
		}
	}
	most := (free + len(t.polls) - 1) / len(t.polls)
	for i := 0; i < len(t.sources) && len(chosen) < most; {
		s := t.sources[i]
		alone := s.large || d.slow[s.shard]
		if passesOver(s) {
			i++
			continue
		}
		if alone && len(chosen) > 0 {
			break
		}
		chosen = append(chosen, s)
		t.sources = slices.Delete(t.sources, i, i+1)
		wanted -= s.depth()
		if alone || wanted <= 0 {
			break
		}
	}
	t.sources = append(t.sources, chosen...)
	return chosen
}

// draw divides a poll among some sources. Each is asked for its depth and an equal part of what is left.
func (d *Dispatcher) draw(t *typeState, p *poll, chosen []*source, wanted int) {
	w := &draw{t: t, p: p, pending: len(chosen), began: d.Runtime.Now(), permit: t.permit}
	t.permit = nil
	if w.permit != nil {
		d.keepRenewing(t, w.permit)
	}
	d.workers.noteFetch(p.ask, d.Runtime.Now())
	if len(chosen) == 1 {
		ask := p.ask
		if wanted < int(ask.MaxJobs) {
			ask = proto.CloneOf(ask)
			ask.MaxJobs = int32(wanted)
		}
		d.fetch(w, chosen[0], &wire.Lease{Activate: ask})
		return
	}
	left := wanted
	spare := left
	for _, s := range chosen {
		spare -= s.depth()
	}
	part := proto.CloneOf(p.ask)
	for i, s := range chosen {
		extra := max(0, spare) / (len(chosen) - i)
		part.MaxJobs = int32(min(s.depth()+extra, left))
		spare -= extra
		left -= int(part.MaxJobs)
		d.fetch(w, s, &wire.Lease{Activate: part, Shares: uint32(len(chosen))})
	}
	d.Loop.After(gatherFor, func() {
		w.overdue = true
		d.conclude(w)
	})
}

// fetch asks a shard for jobs. The lease is encoded before it returns.
func (d *Dispatcher) fetch(w *draw, s *source, lease *wire.Lease) {
	s.fetches++
	w.t.fetches++
	hints := s.hints
	d.fetches++
	f := fetch{slots: d.slotsOf(s.shard), id: d.FirstFetch + d.fetches}
	lease.Fetch = f.id
	lease.LeastPriority = w.t.floorFor(s, d.slow)
	floor := lease.Floor()
	d.watch(w.t, s)
	sentAt := d.Runtime.Now()
	d.call(s.shard, lease, max(fetchTimeout, d.timeouts[s.shard]), d.fenced(w, s.shard, f, func(f fetch, reply *wire.Reply, inDoubt bool) {
		s.fetches--
		w.t.fetches--
		s.answers++
		s.late = false
		w.pending--
		d.adapt(s.shard, d.Runtime.Now()-sentAt, inDoubt)
		jobs := reply.GetResponse().GetJobs().GetJobs()
		switch {
		case inDoubt || len(jobs) > 0 && w.p == nil:
			given := d.abandon(f)
			if w.p != nil {
				w.p.unresolved = append(w.p.unresolved, given)
			}
			if len(d.abandoned) == 1 {
				d.sendAbandoned()
			}
		case len(jobs) > 0:
			w.served = append(w.served, f)
			w.jobs = append(w.jobs, jobs...)
		}
		s.large = reply.GetMore() && len(jobs) == 0 && reply.GetNextPriority() >= floor
		d.notePriority(w.t, s, reply, s.hints != hints)
		s.given += len(jobs)
		if reply.GetMore() {
			s.width = min(2*s.width, maxFetches)
		} else {
			s.width = 1
			s.given = 0
			if s.hints == hints {
				w.t.dropSource(s)
			}
		}
		d.conclude(w)
		d.match(w.t)
	}))
}

// conclude answers a poll if it has waited long enough for its fetches. If they bring no jobs, the poll goes back to the head of the queue.
func (d *Dispatcher) conclude(w *draw) {
	p := w.p
	if p == nil || w.pending > 0 && (!w.overdue || len(w.jobs) == 0) {
		return
	}
	if w.permit != nil {
		if d.Runtime.Now() >= w.permit.until {
			for _, f := range w.served {
				p.unresolved = append(p.unresolved, d.abandon(f))
			}
			w.jobs = nil
		}
		defer d.settle(w.t, w.permit, w.jobs)
	}
	switch {
	case len(w.jobs) == 0:
		w.t.polls = slices.Insert(w.t.polls, 0, p)
		d.rejoinOthers(p, w.t)
		d.expire(w.t)
	case p.ctx.Err() != nil:
		for _, f := range w.served {
			d.abandon(f)
		}
		d.answer(p, new(api.Jobs))
	default:
		d.answer(p, &api.Jobs{Jobs: w.jobs, Waited: (w.began - p.began).Milliseconds() + 1, InDoubt: w.pending > 0})
	}
	w.p = nil
	w.jobs = nil
}

// adapt is given how long a fetch took, and whether it may have been served without its answer arriving.
func (d *Dispatcher) adapt(shard uint64, took time.Duration, unanswered bool) {
	if unanswered {
		d.timeouts[shard] = min(2*max(fetchTimeout, d.timeouts[shard]), maxFetchTimeout)
	} else if took < fetchTimeout/2 {
		delete(d.timeouts, shard)
	}
	if took >= gatherFor {
		d.slow[shard] = true
	} else {
		delete(d.slow, shard)
	}
}

// Package dispatch brings jobs and workers together, with no queue in the middle
// and without polling the shards.
//
// A shard's jobs go first to workers on its leader's node. If those do not take
// them, that node tells one of the few nodes known to have idle workers, which
// then fetches from the shard until it is drained. A job is only ever leased for
// a worker that is waiting at that moment.
package dispatch

import (
	"context"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/cluster/catalog"
	"github.com/millrace-io/millrace/internal/platform/loop"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/transport/mesh"
	"github.com/millrace-io/millrace/internal/transport/router"
)

const (
	tick = 100 * time.Millisecond
	// The wait of a poll that names none, and of one that asks not to wait. The
	// latter is long enough for other nodes to hear of it and answer.
	defaultWait, shortWait = 10 * time.Second, 300 * time.Millisecond
	// fetchPatience bounds how long a shard without a leader keeps a worker from others.
	fetchPatience = time.Second
	// maxFetches bounds the fetches under way from one shard for one type.
	maxFetches = 32
	maxPolls   = 20_000
)

// Config is what a Dispatcher is handed.
type Config struct {
	Self    uint64
	Runtime loop.Runtime
	Loop    loop.Loop
	Mesh    *mesh.Mesh
	Router  *router.Router
	Map     func() *catalog.Map
}

// A Dispatcher belongs to its loop.
type Dispatcher struct {
	Config
	markets map[string]*market
	all     []*market
	polls   int
	closed  bool
	ticking bool
	gossip
}

// A market is all that this node knows about one job type.
type market struct {
	jobType string
	// polls wait here, and idleAt is when one last did.
	polls  []*poll
	idleAt time.Duration
	polled bool
	// sources are the shards thought to have jobs for them, tried in turn.
	sources []*source
	// supplies are the shards led from here that have jobs without a lease.
	supplies []supply
	// workers are the nearest other nodes with idle workers, told in turn.
	workers     []workers
	turn        int
	announcedAt time.Duration
}

type poll struct {
	ctx      context.Context
	ask      *api.ActivateJobs
	deadline time.Duration
	done     func(*api.Response)
}

type source struct {
	shard uint64
	// fetches are under way, and width may be. It doubles while the jobs keep coming.
	fetches, width int
	// tips counts the times that it was said to have jobs.
	tips int
}

type supply struct {
	shard uint64
	since time.Duration
}

// New returns a dispatcher with no workers.
func New(config Config) *Dispatcher {
	d := &Dispatcher{Config: config, markets: map[string]*market{}}
	mesh.Handle(d.Mesh, mesh.Demand, d.hearDemand)
	mesh.Handle(d.Mesh, mesh.Supply, d.hearSupply)
	return d
}

func (d *Dispatcher) market(jobType string) *market {
	m := d.markets[jobType]
	if m == nil {
		m = &market{jobType: jobType}
		d.markets[jobType] = m
		d.all = append(d.all, m)
		if !d.ticking {
			d.ticking = true
			d.Loop.After(tick, d.tick)
		}
	}
	return m
}

// Activate answers a worker's poll with jobs, or with none once it has waited enough.
func (d *Dispatcher) Activate(ctx context.Context, ask *api.ActivateJobs, done func(*api.Response)) {
	if d.closed {
		done(api.Failure(api.Code_UNAVAILABLE, "this node is stopping: ask another for jobs"))
		return
	}
	if d.polls >= maxPolls {
		done(api.Failure(api.Code_RESOURCE_EXHAUSTED, "too many workers are waiting on this node: use another, or poll for more jobs at once"))
		return
	}
	wait := max(time.Duration(ask.RequestTimeout)*time.Millisecond, shortWait)
	if ask.RequestTimeout == 0 {
		wait = defaultWait
	}
	d.polls++
	m := d.market(ask.Type)
	m.polls = append(m.polls, &poll{ctx, ask, d.Runtime.Now() + wait, done})
	d.match(m)
}

// Close answers the polls that wait, and takes no more.
func (d *Dispatcher) Close() {
	d.closed = true
	for _, m := range d.all {
		d.expire(m)
	}
}

func (d *Dispatcher) answer(p *poll, jobs *api.Jobs) {
	d.polls--
	p.done(&api.Response{Result: &api.Response_Jobs{Jobs: jobs}})
}

// Supply says whether a shard led from this node has jobs without a lease.
func (d *Dispatcher) Supply(shard uint64, jobType string, available bool) {
	m := d.market(jobType)
	m.supplies = slices.DeleteFunc(m.supplies, func(s supply) bool { return s.shard == shard })
	if !available {
		return
	}
	m.supplies = append(m.supplies, supply{shard, d.Runtime.Now()})
	// Workers that were idle here a moment ago will be back in a moment.
	if !m.polled || d.Runtime.Now()-m.idleAt > 5*tick {
		d.tipNext(m, shard)
	}
	d.tip(m, shard)
}

func (d *Dispatcher) tip(m *market, shard uint64) {
	at := slices.IndexFunc(m.sources, func(s *source) bool { return s.shard == shard })
	if at < 0 {
		at = len(m.sources)
		m.sources = append(m.sources, &source{shard: shard, width: 1})
	}
	m.sources[at].tips++
	d.match(m)
}

func (d *Dispatcher) match(m *market) {
	for len(m.polls) > 0 {
		p := m.polls[0]
		if p.ctx.Err() != nil {
			m.polls = m.polls[1:]
			d.answer(p, new(api.Jobs))
			continue
		}
		at := slices.IndexFunc(m.sources, func(s *source) bool { return s.fetches < s.width })
		if at < 0 {
			d.noteIdle(m)
			return
		}
		s := m.sources[at]
		m.polls = m.polls[1:]
		m.sources = append(slices.Delete(m.sources, at, at+1), s)
		d.fetch(m, s, p)
	}
}

func (d *Dispatcher) fetch(m *market, s *source, p *poll) {
	s.fetches++
	tips := s.tips
	d.call(s.shard, &wire.Lease{Activate: p.ask}, func(reply *wire.Reply) {
		s.fetches--
		jobs := reply.GetResponse().GetJobs()
		if reply.GetMore() {
			s.width = min(2*s.width, maxFetches)
		} else {
			s.width = 1
			if s.tips == tips {
				m.sources = slices.DeleteFunc(m.sources, func(other *source) bool { return other == s })
			}
		}
		switch {
		case len(jobs.GetJobs()) == 0:
			m.polls = slices.Insert(m.polls, 0, p)
			d.expire(m)
		case p.ctx.Err() != nil:
			d.release(s.shard, jobs)
			d.answer(p, new(api.Jobs))
		default:
			d.answer(p, jobs)
		}
		d.match(m)
	})
}

func (d *Dispatcher) release(shard uint64, jobs *api.Jobs) {
	lease := new(wire.Lease)
	for _, job := range jobs.Jobs {
		lease.Release = append(lease.Release, job.Key)
	}
	d.call(shard, lease, func(*wire.Reply) {})
}

func (d *Dispatcher) call(shard uint64, lease *wire.Lease, done func(*wire.Reply)) {
	body, _ := lease.MarshalVT()
	d.Router.Send(&router.Request{To: router.Shard(shard), Kind: wire.Call_LEASE, Body: body, Done: done, Deadline: d.Runtime.Now() + fetchPatience})
}

func (d *Dispatcher) expire(m *market) {
	now := d.Runtime.Now()
	m.polls = slices.DeleteFunc(m.polls, func(p *poll) bool {
		over := now >= p.deadline || p.ctx.Err() != nil || d.closed
		if over {
			d.answer(p, new(api.Jobs))
		}
		return over
	})
}

func (d *Dispatcher) tick() {
	now := d.Runtime.Now()
	for _, m := range d.all {
		d.expire(m)
		m.workers = slices.DeleteFunc(m.workers, func(w workers) bool { return now >= w.until })
		for _, s := range m.supplies {
			if now-s.since > tick/2 {
				d.tipNext(m, s.shard)
				d.tip(m, s.shard)
			}
		}
		d.match(m)
	}
	d.tickGossip(now)
	d.all = slices.DeleteFunc(d.all, func(m *market) bool {
		unused := len(m.polls)+len(m.supplies)+len(m.workers) == 0 && now-m.idleAt > demandLife &&
			!slices.ContainsFunc(m.sources, func(s *source) bool { return s.fetches > 0 })
		if unused {
			delete(d.markets, m.jobType)
		}
		return unused
	})
	d.ticking = len(d.all) > 0
	if d.ticking {
		d.Loop.After(tick, d.tick)
	}
}

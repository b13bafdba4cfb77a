// Package dispatch brings jobs and workers together. A worker may poll any node, and a job may be on any
// shard. Asking all shards for each poll would not scale, and a queue in the middle would be a bottleneck.
// So nodes exchange hints:
//
//  1. A node with waiting polls gossips its demand for the job type (demand.go).
//  2. A shard's leader tells its own node when it has jobs without a lease (Supply). If local workers do
//     not take them, the node sends a hint to one of the nodes with demand.
//  3. A node that has a hint and a waiting poll fetches jobs from that shard, until the shard has no more.
//
// The invariant is that a job is leased only for a worker that is waiting at that moment. Hints may be
// lost or stale. That costs time only, because they are repeated.
package dispatch

import (
	"context"
	"fmt"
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
	// defaultWait is the wait of a poll that names none, and shortWait that of a poll that asks not to wait.
	// The latter is long enough for other nodes to hear of the poll and answer.
	defaultWait, shortWait = 10 * time.Second, 300 * time.Millisecond
	// fetchTimeout bounds how long a shard without a leader keeps a worker from other shards.
	fetchTimeout = time.Second
	// maxFetches bounds the fetches under way from one shard for one type.
	maxFetches = 32
	// maxPolls bounds the polls that wait on this node.
	maxPolls = 20_000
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

// A Dispatcher is one node's part in job dispatch. It belongs to its loop.
type Dispatcher struct {
	Config
	// types has the state of each job type, and all has the same in a fixed order.
	types   map[string]*typeState
	all     []*typeState
	polls   int
	closed  bool
	ticking bool
	gossip  gossipBatch
	workers workerList

	hintsReceived uint64
}

// A typeState is all that this node knows about one job type.
type typeState struct {
	jobType string
	// polls wait here, and idleAt is when one last did.
	polls  []*poll
	idleAt time.Duration
	polled bool
	// sources are the shards thought to have jobs for them, tried in turn.
	sources []*source
	// supplies are the shards led from here that have jobs without a lease.
	supplies []supply
	// demand has the nearest other nodes with idle workers. They get hints in rotation, which next counts.
	demand []nodeDemand
	next   int
	// announcedAt is when this node last gossiped its own demand.
	announcedAt time.Duration
}

// A poll is a worker's request for jobs.
type poll struct {
	ctx      context.Context
	ask      *api.ActivateJobs
	deadline time.Duration
	done     func(*api.Response)
}

// A source is a shard that is thought to have jobs.
type source struct {
	shard uint64
	// fetches are in flight, and up to width may be. The width doubles while the jobs keep coming.
	fetches, width int
	// hints counts the times that the shard was said to have jobs. An empty fetch drops the source only if no
	// hint has come meanwhile.
	hints int
}

// A supply is a shard that this node leads, which has had free jobs since some time.
type supply struct {
	shard uint64
	since time.Duration
	// repeats counts the hints that ticks have sent for it, and hintedAt is when the last was.
	repeats  int
	hintedAt time.Duration
}

// New returns a dispatcher with no workers.
func New(config Config) *Dispatcher {
	d := &Dispatcher{Config: config, types: map[string]*typeState{}, workers: workerList{polledAt: map[workerID]time.Duration{}}}
	mesh.Handle(d.Mesh, mesh.Demand, d.receiveDemand)
	mesh.Handle(d.Mesh, mesh.Supply, d.receiveSupply)
	return d
}

func (d *Dispatcher) typeState(jobType string) *typeState {
	t := d.types[jobType]
	if t == nil {
		t = &typeState{jobType: jobType}
		d.types[jobType] = t
		d.all = append(d.all, t)
		if !d.ticking {
			d.ticking = true
			d.Loop.After(tick, d.tick)
		}
	}
	return t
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
	d.workers.note(ask, d.Runtime.Now())
	t := d.typeState(ask.Type)
	t.polls = append(t.polls, &poll{ctx, ask, d.Runtime.Now() + wait, done})
	d.match(t)
}

// Close answers the polls that wait, and takes no more.
func (d *Dispatcher) Close() {
	d.closed = true
	for _, t := range d.all {
		d.expire(t)
	}
}

func (d *Dispatcher) answer(p *poll, jobs *api.Jobs) {
	d.polls--
	if d.polls < 0 {
		panic(fmt.Sprintf("dispatch: a poll for %q was answered twice, so that %d are waiting", p.ask.Type, d.polls))
	}
	p.done(&api.Response{Result: &api.Response_Jobs{Jobs: jobs}})
}

// Supply says whether a shard led from this node has jobs without a lease.
func (d *Dispatcher) Supply(shard uint64, jobType string, available bool) {
	t := d.typeState(jobType)
	t.supplies = slices.DeleteFunc(t.supplies, func(s supply) bool { return s.shard == shard })
	if !available {
		return
	}
	t.supplies = append(t.supplies, supply{shard: shard, since: d.Runtime.Now()})
	// Workers that were idle here a moment ago will be back in a moment.
	if !t.polled || d.Runtime.Now()-t.idleAt > 5*tick {
		d.hintNext(t, shard)
	}
	d.addSource(t, shard)
}

// addSource takes a hint that a shard has jobs.
func (d *Dispatcher) addSource(t *typeState, shard uint64) {
	at := slices.IndexFunc(t.sources, func(s *source) bool { return s.shard == shard })
	if at < 0 {
		at = len(t.sources)
		t.sources = append(t.sources, &source{shard: shard, width: 1})
	}
	t.sources[at].hints++
	d.match(t)
}

// match pairs waiting polls with sources, and announces demand if polls are left over.
func (d *Dispatcher) match(t *typeState) {
	for len(t.polls) > 0 {
		p := t.polls[0]
		if p.ctx.Err() != nil {
			t.polls = t.polls[1:]
			d.answer(p, new(api.Jobs))
			continue
		}
		at := slices.IndexFunc(t.sources, func(s *source) bool { return s.fetches < s.width })
		if at < 0 {
			d.announceDemand(t)
			return
		}
		s := t.sources[at]
		t.polls = t.polls[1:]
		t.sources = append(slices.Delete(t.sources, at, at+1), s)
		d.fetch(t, s, p)
	}
}

// fetch asks a shard for one poll's jobs. If there are none, the poll goes back to the head of the queue.
func (d *Dispatcher) fetch(t *typeState, s *source, p *poll) {
	s.fetches++
	hints := s.hints
	d.call(s.shard, &wire.Lease{Activate: p.ask}, func(reply *wire.Reply) {
		s.fetches--
		jobs := reply.GetResponse().GetJobs()
		if reply.GetMore() {
			s.width = min(2*s.width, maxFetches)
		} else {
			s.width = 1
			if s.hints == hints {
				t.sources = slices.DeleteFunc(t.sources, func(other *source) bool { return other == s })
			}
		}
		switch {
		case len(jobs.GetJobs()) == 0:
			t.polls = slices.Insert(t.polls, 0, p)
			d.expire(t)
		case p.ctx.Err() != nil:
			d.release(s.shard, jobs)
			d.answer(p, new(api.Jobs))
		default:
			d.answer(p, jobs)
		}
		d.match(t)
	})
}

// release gives back jobs whose worker left before it got them.
func (d *Dispatcher) release(shard uint64, jobs *api.Jobs) {
	lease := new(wire.Lease)
	for _, job := range jobs.Jobs {
		lease.Release = append(lease.Release, job.Key)
	}
	d.call(shard, lease, func(*wire.Reply) {})
}

func (d *Dispatcher) call(shard uint64, lease *wire.Lease, done func(*wire.Reply)) {
	body, _ := lease.MarshalVT()
	d.Router.Send(&router.Request{To: router.Shard(shard), Kind: wire.Call_LEASE, Body: body, Done: done, Deadline: d.Runtime.Now() + fetchTimeout})
}

// expire answers the polls that are over, with no jobs.
func (d *Dispatcher) expire(t *typeState) {
	now := d.Runtime.Now()
	t.polls = slices.DeleteFunc(t.polls, func(p *poll) bool {
		over := now >= p.deadline || p.ctx.Err() != nil || d.closed
		if over {
			d.answer(p, new(api.Jobs))
		}
		return over
	})
}

func (d *Dispatcher) tick() {
	now := d.Runtime.Now()
	for _, t := range d.all {
		d.expire(t)
		t.demand = slices.DeleteFunc(t.demand, func(w nodeDemand) bool { return now >= w.until })
		for i := range t.supplies {
			if s := &t.supplies[i]; now-s.since > tick/2 {
				d.repeatHint(t, s)
				d.addSource(t, s.shard)
			}
		}
		d.match(t)
	}
	d.tickGossip(now)
	d.all = slices.DeleteFunc(d.all, func(t *typeState) bool {
		unused := len(t.polls)+len(t.supplies)+len(t.demand) == 0 && (now-t.idleAt > demandLife || len(d.types) > maxTypes) &&
			!slices.ContainsFunc(t.sources, func(s *source) bool { return s.fetches > 0 })
		if unused {
			delete(d.types, t.jobType)
		}
		return unused
	})
	d.ticking = len(d.all) > 0
	if d.ticking {
		d.Loop.After(tick, d.tick)
	}
}

package dispatch

import (
	"cmp"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/transport/mesh"
)

// A node with idle workers says so to its neighbours, and each node passes on
// only what changes its own short list: the nearest such nodes on the ring of ids.
// One worker thus becomes known everywhere, while with workers everywhere news of
// each travels a few hops, and what a node sends does not grow with the cluster.
const (
	nearest = 8
	// Beyond maxTypes, a node hears only of workers for types that it has jobs or workers of.
	maxTypes = 65_536
	// Demand is believed for demandLife, and renewed well before.
	demandLife, renewEvery = 8 * time.Second, 2 * time.Second
	// Renewals wait for each other this long. New demand does not wait.
	gossipEvery = 300 * time.Millisecond
)

type workers struct {
	node  uint64
	until time.Duration
}

type gossip struct {
	untold []news
	toldAt time.Duration
	urgent bool
}

type news struct {
	jobType string
	workers
}

func (d *Dispatcher) noteIdle(m *market) {
	now := d.Runtime.Now()
	if !m.polled || now-m.announcedAt >= renewEvery {
		d.spread(m, workers{d.Self, now + demandLife}, !m.polled || now-m.announcedAt >= 2*renewEvery)
		m.announcedAt = now
	}
	m.polled = true
	m.idleAt = now
}

func (d *Dispatcher) spread(m *market, w workers, urgent bool) {
	d.untold = append(d.untold, news{m.jobType, w})
	if urgent && !d.urgent {
		d.urgent = true
		d.Loop.Post(d.tell)
	}
}

func (d *Dispatcher) tickGossip(now time.Duration) {
	if len(d.untold) > 0 && now-d.toldAt >= gossipEvery {
		d.tell()
	}
}

func (d *Dispatcher) tell() {
	now := d.Runtime.Now()
	demand := new(wire.Demand)
	for _, n := range d.untold {
		demand.Workers = append(demand.Workers, &wire.Workers{JobType: n.jobType, Node: n.node, Lifetime: (n.until - now).Milliseconds()})
	}
	d.untold = d.untold[:0]
	d.toldAt = now
	d.urgent = false
	for _, node := range d.Map().Neighbours(d.Self) {
		d.Mesh.Send(node, mesh.Demand, mesh.Batched, demand)
	}
}

func (d *Dispatcher) hearDemand(_ uint64, demand *wire.Demand) {
	for _, w := range demand.Workers {
		if w.Node != d.Self && w.Lifetime > 0 && (len(d.markets) < maxTypes || d.markets[w.JobType] != nil) {
			life := time.Duration(min(w.Lifetime, demandLife.Milliseconds())) * time.Millisecond
			d.learn(d.market(w.JobType), workers{w.Node, d.Runtime.Now() + life})
		}
	}
}

func (d *Dispatcher) learn(m *market, w workers) {
	// Unsigned subtraction measures round the ring.
	at, known := slices.BinarySearchFunc(m.workers, w, func(a, b workers) int { return cmp.Compare(a.node-d.Self, b.node-d.Self) })
	switch {
	case known && w.until < m.workers[at].until+renewEvery/2:
		return // The same news, by another way.
	case known:
		m.workers[at] = w
	case at < nearest:
		m.workers = slices.Insert(m.workers[:min(len(m.workers), nearest-1)], at, w)
	default:
		return
	}
	d.spread(m, w, !known)
	for _, s := range m.supplies {
		d.sendTip(m, s.shard, w.node)
	}
}

// tipNext tells the next node with idle workers that a shard has jobs.
func (d *Dispatcher) tipNext(m *market, shard uint64) {
	if len(m.workers) > 0 {
		m.turn++
		d.sendTip(m, shard, m.workers[m.turn%len(m.workers)].node)
	}
}

// sendTip goes by way of a neighbour if the node cannot be reached from here.
func (d *Dispatcher) sendTip(m *market, shard, node uint64) {
	to := node
	if d.Mesh.Suspect(node) {
		others := d.Map().Neighbours(d.Self)
		to = others[m.turn/max(1, len(m.workers))%len(others)]
	}
	d.Mesh.Send(to, mesh.Supply, mesh.Batched, &wire.Supply{JobType: m.jobType, Shard: shard, Node: node})
}

func (d *Dispatcher) hearSupply(_ uint64, s *wire.Supply) {
	if s.Node != d.Self {
		d.Mesh.Send(s.Node, mesh.Supply, mesh.Batched, s)
	} else if m := d.markets[s.JobType]; m != nil && d.Map().Placement(s.Shard) != nil {
		d.tip(m, s.Shard)
	}
}

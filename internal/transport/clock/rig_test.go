package clock

import (
	"log/slog"
	"time"

	"github.com/millrace-io/millrace/internal/platform/loop"
	"github.com/millrace-io/millrace/internal/platform/loop/looptest"
)

const tick = 100 * time.Millisecond

var everyone = []uint64{1, 2, 3}

// A rig is some nodes on a network that takes delay for each frame. It stands in for the mesh.
type rig struct {
	looptest.Manual
	delay time.Duration
	// nodes is indexed by id, from 1.
	nodes []*node
	boots uint64
}

type node struct {
	*rig
	*Node
	boot uint64
	// Its monotonic clock began at bootedAt, and its wall clock is wrong by skew.
	bootedAt, skew time.Duration
	mute, deaf     bool
	// Uptime is fast by drift parts per million, and has stood still for suspended. Now is fast by slew.
	drift, suspended, slew time.Duration
	// afterReading runs after each reading of Now or Wall, and onUptime at each of Uptime, if they are set.
	afterReading, onUptime func()
	// slowness is added to the delay of its frames in both directions.
	slowness time.Duration
	sent     []Arrival
	// heard is indexed by id.
	heard []heard
}

// heard is the latest frame of another node.
type heard struct {
	boot     uint64
	sent, at time.Duration
	owed     bool
}

func newRig(delay time.Duration) *rig { return rigOf(len(everyone), delay) }

func rigOf(size int, delay time.Duration) *rig {
	r := &rig{delay: delay, nodes: make([]*node, size+1)}
	for id := range size {
		r.boot(uint64(id + 1))
	}
	return r
}

func (r *rig) boot(id uint64) {
	if old := r.nodes[id]; old != nil {
		old.mute = true
	}
	r.boots++
	n := &node{rig: r, boot: r.boots, bootedAt: r.Now() - time.Millisecond, heard: make([]heard, len(r.nodes))}
	n.Node = New(Config{
		Runtime: n, Loop: r, Logger: slog.New(slog.DiscardHandler), Self: id,
		Suspect: func(other uint64) bool { return n.Now()-n.heard[other].at > 6*tick },
		Options: Options{Neighbours: func() []uint64 { return nil }, Member: func(uint64) uint64 { return id }},
	})
	loop.Every(r, tick, func() {
		n.Tick()
		for from, h := range n.heard {
			if h.owed {
				n.send(uint64(from), false)
			}
		}
	})
	r.nodes[id] = n
}

func (n *node) Now() time.Duration {
	defer n.finishReading()
	elapsed := n.rig.Now() - n.bootedAt
	return elapsed + ppm(elapsed, n.slew)
}

func (n *node) Uptime() time.Duration {
	if n.onUptime != nil {
		n.onUptime()
	}
	ran := time.Hour + n.rig.Now() - n.suspended
	return ran + ppm(ran, n.drift)
}

func (n *node) Wall() time.Time {
	defer n.finishReading()
	return n.rig.Wall().Add(n.skew)
}

func (n *node) finishReading() {
	if n.afterReading != nil {
		n.afterReading()
	}
}

// send sends a frame, which the receiver answers at its next tick if it asks for that.
func (n *node) send(id uint64, asks bool) {
	last := n.heard[id]
	n.heard[id].owed = false
	now := n.Now()
	a := Arrival{Note: n.NoteFor(id, last.boot), Boot: n.boot, Sent: now, Answers: last.boot == n.nodes[id].boot, Asked: last.sent, Kept: now - last.at}
	n.sent = append(n.sent, a)
	if n.mute || n.nodes[id].deaf {
		return
	}
	n.After(n.delay+n.slowness+n.nodes[id].slowness, func() {
		to := n.nodes[id]
		to.Hear(n.Self, a)
		if h := &to.heard[n.Self]; h.boot != a.Boot || h.sent <= a.Sent {
			*h = heard{a.Boot, a.Sent, to.Now(), h.owed || asks}
		}
	})
}

// chat has node 1 send heartbeats for a while, as a leader does.
func (r *rig) chat(d time.Duration) {
	for end := r.Now() + d; r.Now() < end; r.Advance(tick) {
		r.nodes[1].send(2, true)
		r.nodes[1].send(3, true)
	}
}

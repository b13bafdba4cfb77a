// Package clock keeps a node's bounds on the cluster's time (cluster_time.go and timekeeper.go), and on its peers'
// wall clocks (wall.go). Both come from the notes that the mesh puts in each frame.
package clock

import (
	"log/slog"
	"sync"
	"time"

	"github.com/millrace-io/millrace/internal/platform/loop"
)

// Config holds the dependencies of a Node.
type Config struct {
	Runtime loop.Runtime
	// Loop is the control loop.
	Loop   loop.Loop
	Logger *slog.Logger
	Self   uint64
	Options
	// Ping sends a node a frame that it must answer, and Suspect reports whether it fails to. They run on Loop.
	Ping    func(node uint64)
	Suspect func(node uint64) bool
}

// Options are the part of a Config that does not come from the mesh.
type Options struct {
	// ClocksAreMoved, if set, reports whether the wall clocks are moved on purpose, so that a jump is believed at once.
	ClocksAreMoved func() bool
	// GoesByWallClock is for a lone node whose clock may be stopped, as in a sandbox. That clock is then the cluster's time.
	GoesByWallClock bool
	// SavedTime is an interval from an earlier run since the machine booted, or zero.
	SavedTime Interval
	// MaxClockError is how far the wall clocks are trusted while the interval is wider than twice that. Zero stands for the default.
	MaxClockError time.Duration
	// Neighbours returns the other nodes that are asked for the cluster's time, and told at once if it is set anew.
	// Member returns one of the cluster's nodes for any number, and each of them for some. Both run on the control loop.
	Neighbours func() []uint64
	Member     func(n uint64) uint64
}

// A Node is what all the lanes of one node know of the time. It is safe on any goroutine, unless a method says otherwise.
type Node struct {
	Config

	// mu guards the rest. The local clocks are read only under it, because a reading from before another goroutine's
	// would narrow the interval, and so spend time that no keeper has.
	mu       sync.Mutex
	interval Interval
	keeper   keeper
	peers    map[uint64]*peer
	// own follows this node's own wall clock, in order to notice its jumps.
	own clockBounds
	// conflicts counts the frames whose interval has missed this node's in the same era.
	conflicts uint64
	// The node last asked for the time at askedAt, and has done so asks times.
	askedAt, nextWarning time.Duration
	asks                 int
}

// A peer is what a node knows of another's clocks.
type peer struct {
	// latest is its newest frame, which came when our Uptime was heardAt.
	latest  Arrival
	heardAt time.Duration
	// echoed is the send time of our latest frame that it has answered, and echoedBy the boot that did so.
	echoed   time.Duration
	echoedBy uint64
	// answered says that a note has echoed one of ours, and agrees that the latest such has met our interval.
	answered, agrees bool
	clock            clockBounds
}

// New returns a node's clock. Its owner must call Tick.
func New(config Config) *Node {
	return &Node{Config: config, interval: config.SavedTime, peers: map[uint64]*peer{}}
}

// A Note is what a frame says of its sender's clocks. It times its own round trips, because a time daemon can change
// the rate of Runtime.Now by several percent.
type Note struct {
	Interval
	// Wall is the sender's wall clock.
	Wall time.Duration
	// Echo is the Uptime of the latest note that the sender has had from the receiver, or zero. Held is how long ago that came.
	Echo, Held time.Duration
}

// NoteFor returns the note for a frame that names a peer's boot as the one that it answers. The frame's send time must have
// been read before: it says that the wall clock was read no earlier, and the process can stall between any two readings.
func (n *Node) NoteFor(node, boot uint64) Note {
	n.mu.Lock()
	defer n.mu.Unlock()
	note := Note{Wall: n.wall(), Interval: n.current()}
	// Another lane may have heard a later boot, whose machine may count its uptime anew.
	if p := n.peers[node]; p != nil && p.latest.Boot == boot {
		note.Echo = p.latest.Uptime
		note.Held = note.Uptime - p.heardAt
	}
	return note
}

// An Arrival is a note, with what the header of its frame says.
type Arrival struct {
	Note
	// Boot identifies the sender's run, and Sent is by that run's Runtime.Now.
	Boot uint64
	Sent time.Duration
	// Answers says that the frame answers one of this run, which left at Asked and which the peer kept for Kept.
	Answers     bool
	Asked, Kept time.Duration
}

// Hear takes the note of a member's frame. The frames of different lanes overtake each other, and only the newest counts.
func (n *Node) Hear(node uint64, a Arrival) {
	n.mu.Lock()
	defer n.mu.Unlock()
	p := n.peers[node]
	if p == nil {
		p = &peer{}
		n.peers[node] = p
	}
	if p.isPast(&a) {
		return
	}
	if a.Boot != p.latest.Boot {
		p.answered = false
		p.agrees = false
	}
	own := n.current()
	p.latest = a
	p.heardAt = own.Uptime
	now := n.Runtime.Now()
	if !a.Answers || a.Asked > now {
		return
	}
	if a.Asked > p.echoed {
		p.echoed = a.Asked
		p.echoedBy = a.Boot
	}
	if a.Echo != 0 {
		n.hearInterval(node, p, own, &a.Note)
	}
	n.samplePeerClock(node, p, a.Wall, a.Asked+a.Kept, now)
}

// isPast reports whether a frame is a copy or has been overtaken. Boots have no order, so the live run is taken to be
// the one that has answered our latest frame.
func (p *peer) isPast(a *Arrival) bool {
	if a.Boot == p.latest.Boot {
		return a.Sent < p.latest.Sent || *a == p.latest
	}
	return a.Boot != p.echoedBy && a.Answers && a.Asked <= p.echoed
}

// Tick must run on the control loop several times a second.
func (n *Node) Tick() {
	n.mu.Lock()
	defer n.mu.Unlock()
	now := n.Runtime.Now()
	n.readOwnClock(now)
	n.askForTime(now)
}

// pingNeighbours pings them and some other nodes, once the lock has been released.
func (n *Node) pingNeighbours(others ...uint64) {
	n.Loop.Post(func() {
		for _, node := range append(n.Neighbours(), others...) {
			if node != n.Self {
				n.Ping(node)
			}
		}
	})
}

func (n *Node) wall() time.Duration { return time.Duration(n.Runtime.Wall().UnixNano()) }

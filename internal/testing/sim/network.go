package sim

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/millrace-io/millrace/internal/platform/loop"
)

// A link carries frames one way. Without faults it keeps them in order.
type link struct {
	// cuts counts the faults that block it.
	cuts int
	// linkQuality is set while it is lossy and slow.
	linkQuality *linkQuality
	// lag delays all its frames, as over a long distance.
	lag time.Duration
	// lastUsed is when a frame was last sent on it.
	lastUsed    time.Duration
	lastArrival time.Duration
	frames      int
}

// linkQuality is the probabilities that a frame is lost, duplicated or reordered, and the longest
// delay of a duplicated or reordered one.
type linkQuality struct {
	loss, repeats, reorders float64
	delay                   time.Duration
}

// longestBacklog is how long a frame may wait for a bottleneck, as in package tcp.
const longestBacklog = 2 * time.Second

// A bottleneck is shared by all the links to a node, or from one. With a rate of zero it takes no time.
type bottleneck struct {
	bytesPerSecond, carried int
	busyUntil               time.Duration
}

func (b *bottleneck) backlog(now time.Duration) time.Duration { return max(0, b.busyUntil-now) }

// carry returns how long it takes until a frame has passed.
func (b *bottleneck) carry(now time.Duration, frame []byte) time.Duration {
	if b.bytesPerSecond > 0 {
		b.carried += len(frame)
		b.busyUntil = max(now, b.busyUntil) + time.Duration(len(frame))*time.Second/time.Duration(b.bytesPerSecond)
	}
	return b.backlog(now)
}

func (w *world) link(from, to *node) *link {
	l := from.links[to]
	if l == nil {
		l = new(link)
		from.links[to] = l
	}
	return l
}

func (w *world) transmit(from, to *node, frame []byte) {
	w.observe(frame)
	from.spent.carry(frame)
	if to == nil {
		return
	}
	l := w.link(from, to)
	l.lastUsed = w.now
	l.frames++
	odds := &w.baseLinkQuality
	if l.linkQuality != nil {
		odds = l.linkQuality
	}
	if l.cuts > 0 || w.chance(odds.loss) {
		return
	}
	if max(from.uplink.backlog(w.now), to.narrow.backlog(w.now)) > longestBacklog {
		return
	}
	carriedIn := max(from.uplink.carry(w.now, frame), to.narrow.carry(w.now, frame))
	l.lastArrival = max(l.lastArrival, w.now+carriedIn+l.lag+from.lag+to.lag+w.between(w.linkLatency/2, w.linkLatency))
	delay := l.lastArrival - w.now
	if w.chance(odds.repeats) {
		w.deliver(to, bytes.Clone(frame), delay+w.between(0, odds.delay))
	}
	if w.chance(odds.reorders) {
		delay += w.between(0, odds.delay)
	}
	w.deliver(to, frame, delay)
	if to.process == nil {
		w.dial(from, to)
	}
}

// closeConnections has the nodes that were talking to a process dial it again, once it has died.
func (w *world) closeConnections(dead *node) {
	for _, n := range w.nodes {
		if l := n.links[dead]; l != nil && w.now-l.lastUsed < 500*time.Millisecond {
			w.after(w.distance(dead, n), func() { w.dial(n, dead) })
		}
	}
}

// dial tells a node if the other's machine refuses the connection.
func (w *world) dial(from, to *node) {
	w.after(w.distance(from, to)+w.distance(to, from), func() {
		isCut := w.link(from, to).cuts+w.link(to, from).cuts > 0
		if from.process != nil && to.process == nil && to.refuses && !isCut {
			from.process.engine.Refused(to.address)
		}
	})
}

func (w *world) distance(from, to *node) time.Duration {
	return w.link(from, to).lag + from.lag + to.lag + w.linkLatency
}

// deliver hands a frame to whichever process the node runs by then.
func (w *world) deliver(to *node, frame []byte, delay time.Duration) {
	w.after(delay, func() {
		if p := to.process; p != nil {
			to.spent.carry(frame)
			p.read(frame)
		}
	})
}

// read stands for the goroutines that read a node's connections. They stop with the process.
func (p *process) read(frame []byte) {
	receive := func() {
		p.engine.Receive(frame, func() {
			p.workOnBytes(len(frame), p.workPerFrameByte)
			clear(frame) // A real node recycles it.
		})
	}
	if p.pauses == 0 && (p.reader == nil || len(p.reader.queue) == 0) {
		receive()
		return
	}
	if p.reader == nil {
		p.reader = p.NewLoop(loop.Parse).(*serial)
	}
	p.reader.Post(receive)
}

// cut blocks what some nodes send to others, until heal is called.
func (w *world) cut(senders, receivers []*node) (heal func()) {
	w.eachLink(senders, receivers, func(l *link) { l.cuts++ })
	return func() { w.eachLink(senders, receivers, func(l *link) { l.cuts-- }) }
}

// sever is cut in both directions.
func (w *world) sever(these, those []*node) (heal func()) {
	there := w.cut(these, those)
	back := w.cut(those, these)
	return func() {
		there()
		back()
	}
}

func (w *world) eachLink(senders, receivers []*node, f func(*link)) {
	for _, from := range senders {
		for _, to := range receivers {
			f(w.link(from, to))
		}
	}
}

// observe adds a frame or an answer, and its time, to the run's trace.
func (w *world) observe(data []byte) {
	var now [8]byte
	binary.LittleEndian.PutUint64(now[:], uint64(w.now))
	_, _ = w.trace.Write(now[:]) // A hash takes all that it is given.
	_, _ = w.trace.Write(data)
}

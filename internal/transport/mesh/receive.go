package mesh

import (
	"sync/atomic"

	"github.com/millrace-io/millrace/internal/platform/lane"
	"github.com/millrace-io/millrace/internal/transport/clock"
)

// The goroutine that has read a frame does all that needs no lane's state: it takes the numbers of backups and the time, passes on the
// labels in transit, and decodes the other messages. It then posts one batch to each lane that the frame has anything for.

const (
	// maxDecodedBytes bounds the messages that wait for the lanes in decoded form, beside their frames. The lanes decode any more themselves.
	maxDecodedBytes = 4 << 20
	// decodedOverhead is about what a small message takes beside its payload once it is decoded.
	decodedOverhead = 384
	// maxKeptLabels bounds the memory that a batch keeps for its next use.
	maxKeptLabels = 1024
)

// An arrival is a frame on its way to the lanes. It is recycled.
type arrival struct {
	node *Node
	// batches is indexed by lane, and waiting counts those that have yet to run.
	batches []batch
	waiting atomic.Int32
	done    func()
	// room is how much more may be decoded, and decodedBytes how much has been.
	room, decodedBytes int64
}

// A batch is one lane's part of a frame.
type batch struct {
	*arrival
	lane   *Mesh
	post   func()
	isUsed bool
	labels []arrivedLabel
	// The lane to which the frame is addressed also gets its header and its messages. decoded has the first of those
	// in order, and nil for any that has not been decoded.
	hasHeader bool
	header    header
	messages  []byte
	decoded   []any
	// The control loop is told if a trunk has been filled, and of a node that assumes other lanes than this one has.
	hasFilled   bool
	misinformed uint64
}

type arrivedLabel struct {
	label
	decoded any
}

func newArrival(n *Node) *arrival {
	a := &arrival{node: n, batches: make([]batch, len(n.lanes))}
	for id, m := range n.lanes {
		b := &a.batches[id]
		*b = batch{arrival: a, lane: m}
		b.post = b.run
	}
	return a
}

// batch returns that of a lane, which is then posted.
func (a *arrival) batch(id lane.ID) *batch {
	a.batches[id].isUsed = true
	return &a.batches[id]
}

// Receive takes a frame on the goroutine that has read it. It calls done, on any goroutine, once no part of the frame is in use.
func (n *Node) Receive(frame []byte, done func()) {
	first, h, labels, messages, ok := n.open(frame)
	if ok && !n.Hears(h.from, h.order) {
		unknown := h.from
		n.control().loop.Post(func() {
			n.Challenge(unknown)
			done()
		})
		return
	}
	var from *contact
	if ok {
		from = n.contact(h.from)
	}
	if from == nil {
		done()
		return
	}
	// These come before anything of the frame is seen by another goroutine, and so before any of its effects.
	n.HearOfBackup(first.backup)
	n.HearOfPoints(first.points)
	n.Clock.Hear(h.from, clock.Arrival{Note: first.time, Boot: h.boot, Sent: h.sent, Answers: h.echoBoot == n.Boot, Asked: h.echo, Kept: h.held})
	if from.lanes.Load() != uint32(h.lanes) {
		from.lanes.Store(uint32(h.lanes))
	}

	a := n.arrivals.Get().(*arrival)
	a.done = done
	a.decodedBytes = 0
	a.room = maxDecodedBytes - n.decodedBytes.Load()
	a.sortLabels(labels)
	if h.assumed != n.Lanes {
		a.batch(0).misinformed = h.from
	}
	if h.assumed == n.Lanes || h.channel == lane.Trunk {
		a.batch(h.channel.Remote).addMessages(&h, messages)
	}
	n.decodedBytes.Add(a.decodedBytes)
	a.post()
}

// open splits a frame into its parts, and reports whether it is whole and for this node.
func (n *Node) open(frame []byte) (first preamble, h header, labels, messages []byte, ok bool) {
	if len(frame) >= len(rules) && string(frame[:len(rules)]) != rules {
		n.warn("refusing a node that follows other rules; run the same release or the next on both", "its version", frame[0], "ours", Version)
	}
	first, rest, ok := parsePreamble(frame)
	if ok && first.cluster != n.Cluster {
		n.warn("refusing a node of another cluster", "its cluster", first.cluster)
		ok = false
	}
	if ok {
		h, rest, ok = parseHeader(rest)
	}
	if ok && (h.to != n.Self || h.from == n.Self) {
		n.warn("refusing a frame that is meant for another node", "from", h.from, "to", h.to)
		ok = false
	}
	in := decoder{rest: rest}
	labels = in.bytes(in.uvarint())
	return first, h, labels, in.rest, ok && !in.failed
}

// sortLabels passes on those in transit, and gives the others to their lanes. A malformed one ends them.
func (a *arrival) sortLabels(labels []byte) {
	n := a.node
	for r, body, rest, ok := nextLabel(labels); ok; r, body, rest, ok = nextLabel(rest) {
		if r.hops > 0 {
			if n.passOn(r, body) {
				a.batch(0).hasFilled = true
			}
			continue
		}
		l, ok := parseBody(body)
		if id := l.target.among(n.Lanes); ok && int(id) < len(n.lanes) {
			b := a.batch(id)
			b.labels = append(b.labels, arrivedLabel{l, b.decode(l.kind, l.payload)})
		}
	}
}

func (b *batch) addMessages(h *header, messages []byte) {
	b.hasHeader = true
	b.header = *h
	b.messages = messages
	for kind, payload, rest, ok := nextMessage(messages); ok && b.room > 0 && len(b.decoded) < maxDecodedBytes/decodedOverhead; kind, payload, rest, ok = nextMessage(rest) {
		b.decoded = append(b.decoded, b.decode(kind, payload))
	}
}

// decode returns nil if the lane is to do it.
func (b *batch) decode(kind Kind, payload []byte) any {
	size := int64(len(payload) + decodedOverhead)
	if kind >= kinds || b.lane.handlers[kind].decode == nil || size > b.room {
		return nil
	}
	b.room -= size
	b.decodedBytes += size
	return b.lane.handlers[kind].decode(payload)
}

func (a *arrival) post() {
	a.waiting.Store(1)
	for i := range a.batches {
		if b := &a.batches[i]; b.isUsed {
			a.waiting.Add(1)
			b.lane.loop.Post(b.post)
		}
	}
	a.release()
}

func (a *arrival) release() {
	if a.waiting.Add(-1) == 0 {
		a.node.decodedBytes.Add(-a.decodedBytes)
		done := a.done
		a.done = nil
		a.node.arrivals.Put(a)
		done()
	}
}

// run hands the messages to their handlers, on the lane's loop.
func (b *batch) run() {
	m := b.lane
	if b.hasFilled {
		m.flushTrunks()
	}
	for i := range b.labels {
		m.foresee(b.labels[i].decoded)
	}
	for _, msg := range b.decoded {
		m.foresee(msg)
	}
	if b.hasHeader {
		m.receiveFrame(&b.header, b.messages, b.decoded)
	}
	if len(b.labels) > 0 {
		m.receiveLabels(b.labels)
	}
	if b.misinformed != 0 {
		p := m.trunkTo(b.misinformed)
		p.owedPromptly = true
		m.sendSoon(p)
	}
	clear(b.labels)
	clear(b.decoded)
	if cap(b.labels) > maxKeptLabels {
		b.labels = nil
	}
	*b = batch{arrival: b.arrival, lane: m, post: b.post, labels: b.labels[:0], decoded: b.decoded[:0]}
	b.release()
}

// receiveFrame takes the header and the messages of a frame that is addressed to this lane.
func (m *Mesh) receiveFrame(h *header, messages []byte, decoded []any) {
	r := m.remote(h.from)
	// An order may have come while the frame waited. Its sender may also have been heard again, with other lanes.
	if !m.Hears(h.from, h.order) || h.lanes != r.assumed {
		return
	}
	p := m.end(r, h.channel.Local)
	if !m.acceptHeader(p, h, true) {
		return
	}
	for kind, payload, rest, ok := nextMessage(messages); ok; kind, payload, rest, ok = nextMessage(rest) {
		var msg any
		if len(decoded) > 0 {
			msg = decoded[0]
			decoded = decoded[1:]
		}
		switch {
		case h.assumed != m.Lanes && !kind.isForControl():
			// It is meant for a lane that this one is not.
		case kind == piece:
			m.receivePiece(p, payload)
		case kind == pieceReceived:
			m.receiveAcknowledgement(p, payload)
		default:
			m.deliver(r, kind, payload, msg)
		}
	}
}

func (m *Mesh) receiveLabels(labels []arrivedLabel) {
	now := m.Runtime.Now()
	for i := range labels {
		l := &labels[i]
		switch r := m.remote(l.from); {
		case r == nil:
		case m.Hears(l.from, l.order):
			r.hear(now, l.condition)
			m.touch(r.contact, now)
			m.deliver(r, l.kind, l.payload, l.decoded)
		default:
			m.control().loop.Post(func() { m.Challenge(r.id) })
		}
	}
}

package mesh

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/platform/buffers"
	"github.com/millrace-io/millrace/internal/platform/lane"
)

// Priority says how long a message may wait for others to share its frame.
type Priority int

const (
	// Immediate messages are sent as soon as the loop has run what is already queued. They are not relayed.
	Immediate Priority = iota
	// Batched messages are sent with the next flush, which on a quiet node is at once.
	Batched
	// Piggyback messages are sent with the next frame to that peer, or at the next tick.
	Piggyback
)

const (
	fullFrame                  = 1 << 20
	maxBufferBytes, maxBuffers = 512 << 10, 64
)

// A Message is a generated protobuf message.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVT([]byte) error
}

// A Target is the lane of another node that is to get a message.
type Target byte

// ToStripe returns the target that holds the groups of a stripe.
func ToStripe(s lane.Stripe) Target { return Target(s) }

// ToLane returns the target for a lane. A message for one that does not exist is dropped.
func ToLane(id lane.ID) Target { return Target(lane.Control) + Target(id) }

// among returns the target's lane on a node with so many.
func (t Target) among(count lane.Count) lane.ID {
	if t < ToLane(0) {
		return count.Of(lane.Stripe(t))
	}
	return lane.ID(t - ToLane(0))
}

// An outbox is what a lane needs to build frames.
type outbox struct {
	// immediate has the peers for which an Immediate message is queued.
	immediate         []*peer
	postSendImmediate func()
	// buffers are spare buffers to build frames in. A frame's size is not known beforehand, and one
	// exact copy costs less than growing a new buffer each time.
	buffers [][]byte
	// payload is reused for that of each label, and spareLabels is swapped for a trunk's buffer.
	payload, spareLabels []byte
}

// Send queues a message for another node. One between replicas goes to the lane of its group, and any other to the control loop.
func (m *Mesh) Send(to uint64, kind Kind, priority Priority, msg Message) {
	if kind.isLabelled() {
		m.SendTo(to, ToLane(0), kind, priority, msg)
		return
	}
	group := groupOf(msg)
	m.SendOrdered(to, group, kind, group, priority, func(frame []byte) []byte { return appendMessage(frame, msg, msg.SizeVT()) })
}

func groupOf(msg Message) uint64 {
	if addressed, ok := msg.(interface{ GetGroup() uint64 }); ok {
		return addressed.GetGroup()
	}
	return 0
}

func appendMessage(b []byte, msg Message, size int) []byte {
	at := len(b)
	b = slices.Grow(b, size)[:at+size]
	_, _ = msg.MarshalToSizedBufferVT(b[at:]) // Generated code fails only if the buffer is too small.
	return b
}

// SendBytes queues a message for another replica of a group. Its payload is what write appends to the frame. It is never relayed.
func (m *Mesh) SendBytes(to, group uint64, kind Kind, priority Priority, write func(frame []byte) []byte) {
	m.SendOrdered(to, group, kind, 0, priority, write)
}

// SendOrdered is SendBytes for a kind whose messages need not all stay in order. A message may pass a large one of another order.
func (m *Mesh) SendOrdered(to, group uint64, kind Kind, order uint64, priority Priority, write func(frame []byte) []byte) {
	r := m.remote(to)
	if r == nil {
		return
	}
	var id lane.ID
	if r.assumed > 1 {
		id = r.assumed.Of(m.Stripe(group))
	}
	p := m.end(r, id)
	p.nearFor = activeFor
	m.queue(p, sequence{kind, order}, priority, write)
}

// SendTo queues a message for one lane of another node, with which this lane need share no group.
func (m *Mesh) SendTo(to uint64, target Target, kind Kind, priority Priority, msg Message) {
	r := m.remote(to)
	if r == nil {
		return
	}
	size := msg.SizeVT()
	id := target.among(r.assumed)
	s := sequence{kind, groupOf(msg)}
	p := r.find(id)
	// A frame is dropped if its receiver has other lanes than it assumes, and a label is not.
	isAddressable := r.isKnown || kind.isForControl()
	var way path
	switch {
	case isLarge(kind, size), p != nil && p.belongsInStream(s, size), priority == Immediate, p != nil && p.nearFor > 0 && isAddressable:
	default:
		if size <= largestRelayed {
			way = m.pathFor(r.contact)
		}
		if way != nil || m.id != 0 || id != 0 || !isAddressable {
			m.payload = appendMessage(m.payload[:0], msg, size)
			m.sendLabel(r.contact, way, label{kind: kind, target: target, payload: m.payload})
			return
		}
	}
	if int(id) < r.assumed.Loops() {
		m.queue(m.end(r, id), s, priority, func(frame []byte) []byte { return appendMessage(frame, msg, size) })
	}
}

// queue adds a message to the next frame to p, or to its stream.
func (m *Mesh) queue(p *peer, s sequence, priority Priority, write func(frame []byte) []byte) {
	if p.frame == nil {
		m.activate(p)
		p.frame = m.takeBuffer()
	}
	at := len(p.frame)
	p.frame = write(append(p.frame, byte(s.kind), 0, 0, 0, 0))
	binary.LittleEndian.PutUint32(p.frame[at+1:], uint32(len(p.frame)-at-prefixSize))
	m.traffic.add(s.kind, len(p.frame)-at)

	switch {
	case p.belongsInStream(s, len(p.frame)-at):
		m.addToStream(p, s, p.frame[at:])
		p.frame = p.frame[:at]
		m.sendPieces(p.out)
	case len(p.frame) >= fullFrame:
		m.sendFrame(p)
	case priority == Immediate:
		m.sendSoon(p)
	case priority != Piggyback:
		m.addToFlush(p)
	}
}

func (m *Mesh) takeBuffer() []byte {
	n := len(m.buffers) - 1
	if n < 0 {
		return make([]byte, 0, 1024)
	}
	buffer := m.buffers[n]
	m.buffers = m.buffers[:n]
	return buffer[:0]
}

// sendSoon has p's frame sent once the loop has run what is already queued.
func (m *Mesh) sendSoon(p *peer) {
	if p.hasImmediate {
		return
	}
	if len(m.immediate) == 0 {
		m.loop.Post(m.postSendImmediate)
	}
	p.lastImmediate = m.Runtime.Now()
	p.directUntil.advance(p.lastImmediate + directFor)
	m.immediate = append(m.immediate, p)
	p.hasImmediate = true
}

func (m *Mesh) sendImmediate() {
	for _, p := range m.immediate {
		p.hasImmediate = false
		if p.hasNews() {
			m.sendFrame(p)
		}
	}
	m.immediate = m.immediate[:0]
}

// hasNews reports whether a frame to p would be more than an echo that can wait.
func (p *peer) hasNews() bool { return p.hasMessages() || p.pings || p.owedPromptly }

func (p *peer) hasMessages() bool { return p.frame != nil || p.isTrunk && p.trunk.isFilled.Load() }

// sendFrame sends all that is queued for p directly. If nothing is, the frame is only a header.
func (m *Mesh) sendFrame(p *peer) {
	var labels []byte
	if p.isTrunk {
		labels = m.takeLabels(p)
	}
	now := m.Runtime.Now()
	// Other lanes and the readers add labels at any time, so the numbers of backups must be read after those are taken.
	first := preamble{cluster: m.Cluster, backup: m.LatestBackup(), points: m.Points(), time: m.Clock.NoteFor(p.id, p.boot)}
	p.framesSent++
	h := m.headerFor(p, now, p.frame != nil || len(labels) > 0)
	h.number = p.framesSent
	frame := h.append(first.append(buffers.Get(maxHeaderSize + len(labels) + len(p.frame))[:0]))
	frame = append(append(binary.AppendUvarint(frame, uint64(len(labels))), labels...), p.frame...)
	if p.frame != nil && cap(p.frame) <= maxBufferBytes && len(m.buffers) < maxBuffers {
		m.buffers = append(m.buffers, p.frame)
	} else {
		buffers.Put(p.frame)
	}
	p.frame = nil
	m.traffic.addFrame(p.isTrunk)
	m.Network.Send(m.Address(p.id), lane.Channel{Local: m.id, Remote: p.lane}, frame)
}

// headerFor returns the next header for p, and takes it as sent.
func (m *Mesh) headerFor(p *peer, now time.Duration, hasMessages bool) header {
	h := header{
		from: m.Self, to: p.id, channel: lane.Channel{Local: m.id, Remote: p.lane}, lanes: m.Lanes, assumed: p.assumed,
		boot: m.Boot, sent: now, echoBoot: p.boot, echo: p.sent, held: now - p.sentHeardAt, gaps: p.gaps, order: m.Order(),
		asksEcho: hasMessages || p.pings, hurries: p.pings && m.relays() && p.nearFor == 0,
		asksDirect: p.wantsDirect(now), insists: p.bypassed.Load() && p.isUnreached(now),
		crowded: now < m.crowdedUntil.get(), condition: m.condition(),
	}
	if h.asksEcho {
		p.await(now, now)
	}
	p.lastSent = now
	p.pings = false
	p.owedEcho = false
	p.owedPromptly = false
	return h
}

func (n *Node) condition() condition {
	return condition{relayDelay: n.relayDelay.get(), stuck: n.stuckLanes.Load() != 0}
}

// Package mesh carries messages between nodes. It has three jobs:
//
//   - It packs messages into few frames, because a packet costs far more than the bytes in it. See
//     flush.go and relay.go.
//   - It detects peers that do not answer. See peer.go.
//   - It puts bounds on the peers' clocks. See clock.go.
//
// Delivery is best effort: a message may be lost, late or repeated. A caller that needs an answer
// must retry.
package mesh

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/platform/loop"
)

// A Network delivers frames to addresses, or drops them. Send never blocks.
type Network interface {
	Send(address string, frame []byte)
}

// Priority says how long a message may wait for others to share its frame.
type Priority int

const (
	// Immediate messages are sent as soon as the loop has run what is already queued.
	Immediate Priority = iota
	// Batched messages are sent with the next flush, which on a quiet node is at once.
	Batched
	// Piggyback messages are sent with the next frame to that peer, or at the next tick.
	Piggyback
)

const (
	tick                       = 100 * time.Millisecond
	fullFrame                  = 1 << 20
	maxBufferBytes, maxBuffers = 512 << 10, 32
)

// Config holds the dependencies of a Mesh.
type Config struct {
	Runtime loop.Runtime
	Loop    loop.Loop
	Network Network
	Logger  *slog.Logger

	Cluster, Self, Boot uint64
	// Address returns where a node is, or "" if that is not known yet.
	Address func(node uint64) string
	// Relay returns the relay through which a node is best reached, or the node itself.
	Relay func(node uint64) uint64
	// RelayFrom is how many peers an average flush must go to before relays are used.
	RelayFrom float64
}

// A Mesh is one node's end of the mesh. It must be used only on Config.Loop.
type Mesh struct {
	Config
	handlers [kinds]func(from uint64, payload []byte)
	peers    map[uint64]*peer
	// all has the peers in the order in which they were first met. Iterating over the map would
	// make the simulation nondeterministic.
	all []*peer
	// immediate has the peers for which an Immediate message is queued.
	immediate []*peer
	flushSchedule
	relaying
	// buffers are spare buffers to build frames in. A frame's size is not known beforehand, and one
	// exact copy costs less than growing a new buffer each time.
	buffers       [][]byte
	sendImmediate func()
	nextWarning   time.Duration
	backup        uint64
	startedAt     time.Duration
}

// New returns a mesh that ticks on config.Loop.
func New(config Config) *Mesh {
	m := &Mesh{Config: config, peers: map[uint64]*peer{}, startedAt: config.Runtime.Now()}
	m.sendImmediate = func() {
		for _, p := range m.immediate {
			p.hasImmediate = false
			m.sendFrameIfAny(p)
		}
		m.immediate = m.immediate[:0]
	}
	loop.Every(m.Loop, tick, m.tick)
	return m
}

// A Message is a generated protobuf message.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVT([]byte) error
}

// HandleBytes sets the handler for a kind of message. It must copy whatever it keeps of the payload.
func (m *Mesh) HandleBytes(kind Kind, handle func(from uint64, payload []byte)) {
	if kind == ping || kind == relayed || kind >= kinds {
		panic(fmt.Sprintf("mesh: kind %d is the mesh's own or unknown, and cannot have a handler", kind))
	}
	m.handlers[kind] = handle
}

// Handle sets the handler for a kind whose messages are of type T. A message that cannot be decoded
// is dropped.
func Handle[T any, P interface {
	*T
	Message
}](m *Mesh, kind Kind, handle func(from uint64, msg P)) {
	m.HandleBytes(kind, func(from uint64, payload []byte) {
		if msg := P(new(T)); msg.UnmarshalVT(payload) == nil {
			handle(from, msg)
		}
	})
}

// Send queues a message for another node.
func (m *Mesh) Send(to uint64, kind Kind, priority Priority, msg Message) {
	m.SendBytes(to, kind, priority, func(frame []byte) []byte {
		at := len(frame)
		size := msg.SizeVT()
		frame = slices.Grow(frame, size)[:at+size]
		_, _ = msg.MarshalToSizedBufferVT(frame[at:]) // Generated code fails only if the buffer is too small.
		return frame
	})
}

// SendBytes queues a message whose payload is what write appends to the frame.
func (m *Mesh) SendBytes(to uint64, kind Kind, priority Priority, write func(frame []byte) []byte) {
	p := m.peer(to)
	if p == nil {
		return
	}
	if p.frame == nil {
		p.frame = m.takeBuffer()
	}
	at := len(p.frame)
	p.frame = write(append(p.frame, byte(kind), 0, 0, 0, 0))
	binary.LittleEndian.PutUint32(p.frame[at+1:], uint32(len(p.frame)-at-prefixSize))

	switch {
	case len(p.frame) >= fullFrame:
		p.directUntil = m.Runtime.Now() + directFor
		m.sendFrame(p)
	case priority == Immediate:
		m.sendSoon(p)
	case priority == Batched && !p.hasImmediate && !p.awaitsFlush:
		m.addToFlush(p)
	}
}

func (m *Mesh) takeBuffer() []byte {
	n := len(m.buffers) - 1
	if n < 0 {
		return make([]byte, headerSize, 1024)
	}
	buffer := m.buffers[n]
	m.buffers = m.buffers[:n]
	return buffer[:headerSize]
}

// sendSoon has p's frame sent once the loop has run what is already queued.
func (m *Mesh) sendSoon(p *peer) {
	if p.hasImmediate {
		return
	}
	if len(m.immediate) == 0 {
		m.Loop.Post(m.sendImmediate)
	}
	p.lastImmediate = m.Runtime.Now()
	p.directUntil = p.lastImmediate + directFor
	m.immediate = append(m.immediate, p)
	p.hasImmediate = true
}

func (m *Mesh) sendFrameIfAny(p *peer) {
	if p.frame != nil {
		m.sendFrame(p)
	}
}

func (m *Mesh) sendFrame(p *peer) { m.Network.Send(m.Address(p.id), m.finishFrame(p)) }

// finishFrame returns a frame with all that is queued for p. If nothing is queued, the frame is
// only a header, which acknowledges p's frames and needs no acknowledgement itself.
func (m *Mesh) finishFrame(p *peer) []byte {
	frame := p.frame
	now := m.Runtime.Now()
	if frame == nil {
		frame = make([]byte, headerSize)
	} else {
		if p.awaited <= p.echoed {
			p.waitingSince = now
		}
		p.awaited = now
		frame = slices.Clone(frame)
		if cap(p.frame) <= maxBufferBytes && len(m.buffers) < maxBuffers {
			m.buffers = append(m.buffers, p.frame)
		}
	}
	h := header{
		cluster: m.Cluster, from: m.Self, to: p.id, boot: m.Boot,
		sent: now, wall: time.Duration(m.Runtime.Wall().UnixNano()),
		echoBoot: p.boot, echo: p.sent, held: now - p.heardAt,
		previous: p.lastSent, gaps: p.gaps, backup: m.backup,
	}
	p.frame = nil
	p.lastSent = now
	p.owedEcho = false
	p.carriesRelayed = false
	h.put(frame)
	return frame
}

// Receive hands the messages of a frame to their handlers.
func (m *Mesh) Receive(frame []byte) { m.receive(frame, true) }

func (m *Mesh) receive(frame []byte, direct bool) {
	if len(frame) > 0 && frame[0] != Version {
		m.warn("refusing a node whose frames this build cannot read; run the same release or the next on both", "its version", frame[0], "ours", Version)
	}
	h, ok := parseHeader(frame)
	if !ok {
		return
	}
	now := m.Runtime.Now()
	if h.cluster != m.Cluster || h.to != m.Self || h.from == m.Self {
		m.warn("refusing a node of another cluster", "its cluster", h.cluster, "its id", h.from)
		return
	}
	m.HearOfBackup(h.backup)
	p := m.peer(h.from)
	if p == nil || !m.acceptHeader(p, &h, now) {
		return
	}
	for rest := frame[headerSize:]; ; {
		kind, payload, next, ok := nextMessage(rest)
		if !ok {
			return
		}
		rest = next
		p.owedEcho = true
		if kind == relayed && direct {
			m.receiveRelayed(h.from, payload)
		} else if kind < kinds && m.handlers[kind] != nil {
			m.handlers[kind](h.from, payload)
		}
	}
}

func (m *Mesh) warn(message string, about ...any) {
	if now := m.Runtime.Now(); now >= m.nextWarning {
		m.nextWarning = now + time.Minute
		m.Logger.Warn(message, about...)
	}
}

// HearOfBackup makes every later frame carry the id of a backup. A node thus learns of a backup no
// later than it receives anything that was sent after a backup barrier, which keeps the shards'
// parts consistent with each other.
func (m *Mesh) HearOfBackup(id uint64) { m.backup = max(m.backup, id) }

// LatestBackup returns the highest backup id that this node, or the sender of any frame that it has
// received, has heard of.
func (m *Mesh) LatestBackup() uint64 { return m.backup }

// tick sends pings, Piggyback messages, and acknowledgements that no other frame has carried.
func (m *Mesh) tick() {
	now := m.Runtime.Now()
	for _, p := range m.all {
		quiet := now - p.lastSent
		// A lost frame is never echoed, so a peer is pinged before it is suspected.
		unanswered := p.awaited > p.echoed && (now-p.waitingSince < pingFor || now-p.queriedAt < pingFor)
		if unanswered && quiet >= pingEvery {
			m.SendBytes(p.id, ping, Piggyback, func(frame []byte) []byte { return frame })
		}
		// A frame that awaits the next flush is left to it. It might go through a relay, and should
		// not overtake the earlier frames that did.
		if p.frame != nil && !p.awaitsFlush || p.frame == nil && p.owedEcho && quiet >= tick {
			m.sendFrame(p)
		}
	}
}

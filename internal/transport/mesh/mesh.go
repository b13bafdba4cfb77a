// Package mesh carries messages between nodes. It packs them into few frames,
// notices peers that do not answer, and reads their clocks.
//
// A message may be lost, late or repeated. Whoever needs more asks again.
package mesh

import (
	"encoding/binary"
	"log/slog"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/platform/loop"
)

// A Network delivers frames to addresses, or drops them. Send never blocks.
type Network interface {
	Send(address string, frame []byte)
}

// Priority says how long a message may wait for company. A packet costs far more
// than the bytes in it.
type Priority int

const (
	// Immediate leaves once the loop has run what is already queued.
	Immediate Priority = iota
	// Batched leaves now on a quiet link, and otherwise with the next frame.
	Batched
	// Piggyback leaves with the next frame, or the next tick.
	Piggyback
)

const (
	tick                = 100 * time.Millisecond
	fullFrame           = 1 << 20
	maxDraft, maxDrafts = 512 << 10, 32
)

// Config is what a Mesh is handed.
type Config struct {
	Runtime loop.Runtime
	Loop    loop.Loop
	Network Network
	Logger  *slog.Logger

	Cluster, Self, Boot uint64
	// Address returns where a node is, or "" if that is not known yet.
	Address func(node uint64) string
	// Relay returns the node by way of which another is best reached, which may be that one.
	Relay func(node uint64) uint64
	// RelayFrom is how many peers a round must have for relays to be used.
	RelayFrom float64
}

// A Mesh belongs to its loop.
type Mesh struct {
	Config
	handlers [kinds]func(from uint64, payload []byte)
	peers    map[uint64]*peer
	// all is peers in the order first met, since map order would spoil a replay.
	all    []*peer
	urgent []*peer
	rounds
	relaying
	// drafts are buffers to build frames in. Nobody knows a frame's size beforehand,
	// and one exact copy costs less than growing a new buffer each time.
	drafts      [][]byte
	flushUrgent func()
	nextWarning time.Duration
	backup      uint64
	startedAt   time.Duration
}

// New returns a mesh that ticks on config.Loop.
func New(config Config) *Mesh {
	m := &Mesh{Config: config, peers: map[uint64]*peer{}, startedAt: config.Runtime.Now()}
	m.flushUrgent = func() {
		for _, p := range m.urgent {
			p.isUrgent = false
			m.flushIfAny(p)
		}
		m.urgent = m.urgent[:0]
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

// HandleBytes sets the handler of a kind.
func (m *Mesh) HandleBytes(kind Kind, handle func(from uint64, payload []byte)) {
	m.handlers[kind] = handle
}

// Handle sets the handler of a kind whose messages are of type T.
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
func (m *Mesh) Send(to uint64, kind Kind, haste Priority, msg Message) {
	m.SendBytes(to, kind, haste, func(frame []byte) []byte {
		at := len(frame)
		size := msg.SizeVT()
		frame = slices.Grow(frame, size)[:at+size]
		_, _ = msg.MarshalToSizedBufferVT(frame[at:]) // Generated code fails only for want of room.
		return frame
	})
}

// SendBytes queues the message that write appends.
func (m *Mesh) SendBytes(to uint64, kind Kind, haste Priority, write func(frame []byte) []byte) {
	p := m.peer(to)
	if p == nil {
		return
	}
	if p.frame == nil {
		p.frame = m.draft()
	}
	at := len(p.frame)
	p.frame = write(append(p.frame, byte(kind), 0, 0, 0, 0))
	binary.LittleEndian.PutUint32(p.frame[at+1:], uint32(len(p.frame)-at-prefixSize))

	switch {
	case len(p.frame) >= fullFrame:
		p.directUntil = m.Runtime.Now() + directFor
		m.flush(p)
	case haste == Immediate:
		m.hasten(p)
	case haste == Batched && !p.isUrgent && !p.lingers:
		m.joinRound(p)
	}
}

func (m *Mesh) draft() []byte {
	n := len(m.drafts) - 1
	if n < 0 {
		return make([]byte, headerSize, 1024)
	}
	draft := m.drafts[n]
	m.drafts = m.drafts[:n]
	return draft[:headerSize]
}

func (m *Mesh) hasten(p *peer) {
	if p.isUrgent {
		return
	}
	if len(m.urgent) == 0 {
		m.Loop.Post(m.flushUrgent)
	}
	p.urgentAt = m.Runtime.Now()
	p.directUntil = p.urgentAt + directFor
	m.urgent = append(m.urgent, p)
	p.isUrgent = true
}

func (m *Mesh) flushIfAny(p *peer) {
	if p.frame != nil {
		m.flush(p)
	}
}

func (m *Mesh) flush(p *peer) { m.Network.Send(m.Address(p.id), m.seal(p)) }

// seal makes a frame of what is queued for p, or a bare echo.
func (m *Mesh) seal(p *peer) []byte {
	frame := p.frame
	now := m.Runtime.Now()
	if frame == nil {
		frame = make([]byte, headerSize)
	} else {
		if p.asked <= p.echoed {
			p.waitingSince = now
		}
		p.asked = now
		frame = slices.Clone(frame)
		if cap(p.frame) <= maxDraft && len(m.drafts) < maxDrafts {
			m.drafts = append(m.drafts, p.frame)
		}
	}
	h := header{
		cluster: m.Cluster, from: m.Self, to: p.id, boot: m.Boot,
		sent: now, wall: time.Duration(m.Runtime.Wall().UnixNano()),
		echoBoot: p.boot, echo: p.sent, held: now - p.heardAt,
		previous: p.lastFlush, gaps: p.gaps, backup: m.backup,
	}
	p.frame = nil
	p.lastFlush = now
	p.owedEcho = false
	p.carries = false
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
	if p == nil || !m.hear(p, &h, now) {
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

// HearOfBackup has every later frame carry the news of a backup; replica/cut.go says why.
func (m *Mesh) HearOfBackup(id uint64) { m.backup = max(m.backup, id) }

// LatestBackup is no earlier than what the sender of any frame so far had heard of.
func (m *Mesh) LatestBackup() uint64 { return m.backup }

func (m *Mesh) tick() {
	now := m.Runtime.Now()
	for _, p := range m.all {
		quiet := now - p.lastFlush
		// A lost frame is never echoed, so a peer is asked again before it is blamed.
		unanswered := p.asked > p.echoed && (now-p.waitingSince < pingFor || now-p.wantedAt < pingFor)
		if unanswered && quiet >= pingEvery {
			m.SendBytes(p.id, ping, Piggyback, func(frame []byte) []byte { return frame })
		}
		// A frame that is about to leave anyway might go by a relay, and should not pass those that did.
		if p.frame != nil && !p.lingers || p.frame == nil && p.owedEcho && quiet >= tick {
			m.flush(p)
		}
	}
}

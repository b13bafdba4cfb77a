package mesh

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"
)

// Large messages.
//
// The problem: a message of megabytes fills a narrow link for seconds. The heartbeats behind it are late, and the election
// that follows discards the very entry that it held.
//
// The invariant: the messages of one sequence stay in order, and all others wait for about streamDelay at most.
//
// The steps:
//
//  1. A large message joins its peer's stream of bytes. So do the later ones of its sequence, while it is there.
//  2. The stream is sent in pieces, of which only a window is under way. That grows while acknowledgements are prompt.
//  3. The receiver takes pieces only in order, and delivers each message once it is whole.
//  4. If acknowledgements stop, the sender goes back to the last one. In the end it drops the stream, which counts as a loss.
const (
	// LargeMessage is the size beyond which a message is sent in pieces. An entry of many commands is smaller.
	LargeMessage = 640 << 10

	leastWindow, largestPiece = 128 << 10, 256 << 10
	streamDelay               = 50 * time.Millisecond
	// Only a link with room to spare lets the window grow to wideWindow.
	wideWindow       = 4 * leastWindow
	longestRoundTrip = 3 * time.Second
	// A distant peer's first window is what modestRate, in bytes a second, carries in a round trip.
	modestRate = 4 << 20
	// maxStreamBytes bounds what waits for one peer, apart from its last message.
	maxStreamBytes = 32 << 20
	// These are the times without progress for step 4, beyond two round trips.
	resendPiecesAfter, dropStreamAfter = tick, 2 * time.Second
	// forgetPiecesAfter is when the receiver frees a message that has not been finished.
	forgetPiecesAfter = 10 * time.Second
)

// A sequence is the messages to one peer that must stay in order.
type sequence struct {
	kind Kind
	id   uint64
}

type streamed struct {
	sequence sequence
	// bytes has the message as it would be in a frame.
	bytes []byte
}

// An outStream has what a peer has yet to acknowledge.
type outStream struct {
	to *peer
	// id is higher for each new stream of this boot. boot is the peer's, or zero.
	id, boot uint64
	messages []streamed
	// These count bytes from the start of the stream. The first message begins at first.
	first, acknowledged, sent, end int
	window                         int
	// quickest is the shortest round trip, and latest that of the last piece.
	quickest, latest time.Duration
	// distance is the round trip from before the stream.
	distance time.Duration
	// progressAt is when the last byte was acknowledged, and lastPieceAt when the last was sent.
	progressAt, lastPieceAt time.Duration
}

// An inStream has the unfinished message of a peer's latest stream.
type inStream struct {
	boot, id uint64
	received int
	pending  []byte
	// forgetting says that a timer watches over pending, which last grew at grownAt.
	forgetting bool
	grownAt    time.Duration
}

// Streaming reports whether large messages are leaving this lane, which may delay all its frames a little.
func (m *Mesh) Streaming() bool { return len(m.streams) > 0 }

// belongsInStream lets replies pass in any case, because their order means nothing.
func (p *peer) belongsInStream(l sequence, size int) bool {
	return isLarge(l.kind, size) || p.out != nil && l.kind != Reply && slices.ContainsFunc(p.out.messages, func(s streamed) bool { return s.sequence == l })
}

func isLarge(kind Kind, size int) bool {
	switch kind {
	case Chunk, LogStream: // These are paced or bounded by their senders.
		return false
	case WriteSet: // A busy leader's ordinary ones nearly fill a frame.
		return size > 2*fullFrame
	default:
		return size > LargeMessage
	}
}

// addToStream is step 1. It copies the message.
func (m *Mesh) addToStream(p *peer, l sequence, message []byte) {
	now := m.Runtime.Now()
	if p.out == nil {
		m.lastStream++
		roundTrip := p.roundTrips.lastShortest
		distance := roundTrip
		if now < p.queuedUntil {
			distance = min(distance, p.unqueuedRoundTrip)
		}
		p.out = &outStream{
			to: p, id: m.lastStream, boot: p.boot, window: leastWindow + int(distance.Seconds()*modestRate), distance: distance,
			quickest: longestRoundTrip, latest: roundTrip, progressAt: now,
		}
		m.streams = append(m.streams, p.out)
	}
	s := p.out
	switch {
	case len(message) > LargeMessage && slices.ContainsFunc(s.messages, func(other streamed) bool { return bytes.Equal(other.bytes, message) }):
		// The first copy will arrive, or be reported as lost.
	case s.end-s.first > maxStreamBytes:
		p.lossAt.set(now)
	default:
		s.end += len(message)
		if last := len(s.messages) - 1; last >= 0 && s.messages[last].sequence == l && len(s.messages[last].bytes)+len(message) <= LargeMessage {
			s.messages[last].bytes = append(s.messages[last].bytes, message...)
		} else {
			s.messages = append(s.messages, streamed{l, bytes.Clone(message)})
		}
	}
}

// sendPieces is step 2.
func (m *Mesh) sendPieces(s *outStream) {
	begins := s.first
	for _, message := range s.messages {
		for s.sent < begins+len(message.bytes) {
			if s.sent-s.acknowledged >= s.window {
				return
			}
			rest := message.bytes[s.sent-begins:]
			rest = rest[:min(len(rest), s.window/4, largestPiece)]
			m.queue(s.to, sequence{kind: piece}, Immediate, func(frame []byte) []byte {
				return append(appendStreamPlace(frame, s.id, s.sent, m.Runtime.Now()), rest...)
			})
			s.lastPieceAt = m.Runtime.Now()
			if s.to.frame != nil {
				m.sendFrame(s.to)
			}
			s.sent += len(rest)
		}
		begins += len(message.bytes)
	}
}

// A piece and its acknowledgement both begin with a stream, an offset in it, and the time at which the piece was sent.
func appendStreamPlace(b []byte, id uint64, offset int, sentAt time.Duration) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(b, id), uint64(offset)), uint64(sentAt))
}

func parseStreamPlace(b []byte) (id uint64, offset int, sentAt time.Duration, rest []byte, ok bool) {
	in := decoder{rest: b}
	id = in.uvarint()
	offset = int(in.uvarint())
	sentAt = time.Duration(in.uvarint())
	return id, offset, sentAt, in.rest, !in.failed
}

// receivePiece is step 3.
func (m *Mesh) receivePiece(p *peer, payload []byte) {
	id, offset, sentAt, data, ok := parseStreamPlace(payload)
	s := &p.in
	if ok && offset == 0 && (s.boot != p.boot || id > s.id) {
		*s = inStream{boot: p.boot, id: id, forgetting: s.forgetting}
	}
	if !ok || s.boot != p.boot || id != s.id || s.received < 0 {
		return
	}
	if offset <= s.received && s.received < offset+len(data) {
		s.pending = append(s.pending, data[s.received-offset:]...)
		s.received = offset + len(data)
		s.grownAt = m.Runtime.Now()
	}
	m.queue(p, sequence{kind: pieceReceived}, Immediate, func(frame []byte) []byte {
		return binary.LittleEndian.AppendUint64(appendStreamPlace(frame, id, s.received, sentAt), s.boot)
	})
	for kind, message, rest, whole := nextMessage(s.pending); whole; kind, message, rest, whole = nextMessage(s.pending) {
		s.pending = rest
		m.deliver(p.remote, kind, message, nil)
	}
	if len(s.pending) == 0 {
		s.pending = nil
	} else if !s.forgetting {
		m.forgetLater(s)
	}
}

func (m *Mesh) forgetLater(s *inStream) {
	s.forgetting = true
	m.loop.After(forgetPiecesAfter, func() {
		s.forgetting = false
		switch {
		case s.pending == nil:
		case m.Runtime.Now()-s.grownAt < forgetPiecesAfter:
			m.forgetLater(s)
		default:
			s.pending = nil
			s.received = -1 // The id stays, so that a late copy cannot begin the stream again.
		}
	})
}

func (m *Mesh) receiveAcknowledgement(p *peer, payload []byte) {
	id, received, sentAt, rest, ok := parseStreamPlace(payload)
	boot := decoder{rest: rest}
	s := p.out
	if !ok || boot.fixed() != m.Boot || s == nil || s.id != id || received <= s.acknowledged || received > s.end {
		return
	}
	now := m.Runtime.Now()
	s.latest = now - sentAt
	s.quickest = min(s.quickest, s.latest)
	if gained := received - s.acknowledged; s.latest < s.quickest+streamDelay {
		s.window += gained
		s.to.wasWide = s.to.wasWide || s.window >= wideWindow
	} else {
		s.window = max(leastWindow, s.window-gained/2)
		if s.window == leastWindow && s.to.wasWide {
			s.quickest = s.latest // So little fills no queue on that link, which must have grown longer.
			s.to.wasWide = false
		}
	}
	s.acknowledged = received
	s.sent = max(s.sent, received)
	s.progressAt = now
	for len(s.messages) > 0 && s.first+len(s.messages[0].bytes) <= received {
		s.first += len(s.messages[0].bytes)
		s.messages = slices.Delete(s.messages, 0, 1)
	}
	if len(s.messages) == 0 {
		m.endStream(s)
	}
	m.sendPieces(s)
}

func (m *Mesh) endStream(s *outStream) {
	s.to.out = nil
	s.to.unqueuedRoundTrip = s.distance
	s.to.queuedUntil = m.Runtime.Now() + activeFor
	m.streams = slices.DeleteFunc(m.streams, func(other *outStream) bool { return other == s })
}

// reviewStreams is step 4.
func (m *Mesh) reviewStreams(now time.Duration) {
	for _, s := range slices.Clone(m.streams) {
		p := s.to
		roundTrips := 2 * max(s.latest, p.roundTrips.lastShortest)
		switch {
		case p.refused.Load() || s.boot != 0 && s.boot != p.boot || now-s.progressAt > dropStreamAfter+roundTrips:
			m.endStream(s)
			p.lossAt.set(now)
		case now-max(s.progressAt, s.lastPieceAt) > resendPiecesAfter+roundTrips && p.echoed >= s.lastPieceAt:
			s.sent = s.acknowledged
			s.window = max(leastWindow, s.window/2)
			m.sendPieces(s)
		}
	}
}

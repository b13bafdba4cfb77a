package mesh

import "fmt"

// The mesh's loop also runs Raft and the router, so its work grows with all of a node's cores. So a frame's
// messages are decoded before it is posted there, by the goroutine that has read it. That needs none of the mesh's state.

const (
	// maxDecodedBytes bounds the messages that wait for the loop in decoded form, beside their frames. The loop decodes any more itself.
	maxDecodedBytes = 4 << 20
	// decodedOverhead is about what a small message takes beside its payload once it is decoded.
	decodedOverhead = 384
)

// A handler takes the messages of one kind.
type handler struct {
	decode func(payload []byte) any
	handle func(from uint64, payload []byte, msg any)
}

// HandleDecoded sets the handler for a kind of message. decode must be safe on any goroutine, and returns nil for a
// message that is to be dropped. Both must copy whatever they keep of the payload.
func (m *Mesh) HandleDecoded(kind Kind, decode func(payload []byte) any, handle func(from uint64, payload []byte, msg any)) {
	if kind == ping || kind == relayed || kind == undeliverable || kind >= piece {
		panic(fmt.Sprintf("mesh: kind %d is the mesh's own or unknown, and cannot have a handler", kind))
	}
	m.handlers[kind] = handler{decode, handle}
}

// HandleBytes sets the handler for a kind of message that is not decoded. It must copy whatever it keeps of the payload.
func (m *Mesh) HandleBytes(kind Kind, handle func(from uint64, payload []byte)) {
	m.HandleDecoded(kind, nil, func(from uint64, payload []byte, _ any) { handle(from, payload) })
}

// Handle sets the handler for a kind whose messages are of type T. A message that cannot be decoded
// is dropped.
func Handle[T any, P interface {
	*T
	Message
}](m *Mesh, kind Kind, handle func(from uint64, msg P)) {
	HandleFrom(m, kind, func() P { return new(T) }, handle)
}

// HandleFrom is Handle with a source of empty messages, which must be safe on any goroutine.
func HandleFrom[P Message](m *Mesh, kind Kind, empty func() P, handle func(from uint64, msg P)) {
	decode := func(payload []byte) any {
		if msg := empty(); msg.UnmarshalVT(payload) == nil {
			return msg
		}
		return nil
	}
	m.HandleDecoded(kind, decode, func(from uint64, _ []byte, msg any) { handle(from, msg.(P)) })
}

// Decoded has the first messages of a frame in order, and nil for any that has not been decoded.
type Decoded struct {
	messages []any
	bytes    int64
}

// Messages returns them.
func (d Decoded) Messages() []any { return d.messages }

// Decode prepares a frame for Receive, to which the result must be passed. It is safe on any goroutine once all handlers are set.
func (m *Mesh) Decode(frame []byte) (d Decoded) {
	first, rest, ok := parsePreamble(frame)
	if !ok || first.cluster != m.Cluster {
		return d
	}
	room := maxDecodedBytes - m.decodedBytes.Load()
	_, rest, ok = parseHeader(rest)
	d.messages = make([]any, 0, countMessages(rest))
	for ok {
		kind, payload, next, whole := nextMessage(rest)
		if !whole {
			break
		}
		var msg any
		if kind < kinds && m.handlers[kind].decode != nil {
			size := int64(len(payload) + decodedOverhead)
			if d.bytes+size > room {
				break
			}
			d.bytes += size
			msg = m.handlers[kind].decode(payload)
		}
		d.messages = append(d.messages, msg)
		rest = next
	}
	m.decodedBytes.Add(d.bytes)
	return d
}

// countMessages stops at the most that can wait in decoded form.
func countMessages(messages []byte) (count int) {
	for ; count < maxDecodedBytes/decodedOverhead; count++ {
		_, _, rest, whole := nextMessage(messages)
		if !whole {
			break
		}
		messages = rest
	}
	return count
}

// deliver hands a message to its handler. msg is nil unless it has been decoded already.
func (h handler) deliver(from uint64, payload []byte, msg any) {
	if msg == nil && h.decode != nil {
		msg = h.decode(payload)
	}
	if msg != nil || h.decode == nil && h.handle != nil {
		h.handle(from, payload, msg)
	}
}

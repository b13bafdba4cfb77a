package mesh

import "fmt"

// A handler takes the messages of one kind, on one lane.
type handler struct {
	decode func(payload []byte) any
	handle func(from uint64, payload []byte, msg any)
}

// HandleDecoded sets the handler for a kind of message. decode must be safe on any goroutine, and returns nil for a
// message that is to be dropped. Both must copy whatever they keep of the payload.
func (m *Mesh) HandleDecoded(kind Kind, decode func(payload []byte) any, handle func(from uint64, payload []byte, msg any)) {
	if kind >= relayedHeader {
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

// Foresee has f shown the decoded messages of each frame before any of them is handled, so that it can fetch what they
// will need into the processor's cache. It is given nil for a message that has not been decoded.
func (m *Mesh) Foresee(f func(msg any)) { m.foresee = f }

// deliver hands a message to its handler. msg is nil unless it has been decoded already.
func (m *Mesh) deliver(from *remote, kind Kind, payload []byte, msg any) {
	if kind >= kinds {
		return
	}
	if kind == Reply && from.askedAt.get() != 0 {
		from.askedAt.set(0)
	}
	h := m.handlers[kind]
	if msg == nil && h.decode != nil {
		msg = h.decode(payload)
	}
	if msg != nil || h.decode == nil && h.handle != nil {
		h.handle(from.id, payload, msg)
	}
}

package mesh

import (
	"encoding/binary"
	"math/bits"
)

// A label is a message that travels alone, so that each relay can pass it on without the frame that has brought it.
// These are its parts. Numbers are varints, so a label adds about eleven bytes in a cluster of 400.
//
//   - The length of all that follows.
//   - A byte for the relays: four bits count the nodes on the path, and the others the detours so far.
//   - The path: the nodes that come after the one that gets this frame.
//   - The body, which relays do not change: a byte with the kind and two flags, the target, the sender, its relay delay,
//     its order unless that is zero, and the payload.
type label struct {
	kind      Kind
	target    Target
	from      uint64
	order     uint64
	condition condition
	payload   []byte
}

// A route is the first part of a label.
type route struct {
	// hops counts the nodes in path, which is encoded.
	hops, detours byte
	path          []byte
}

const (
	hopBits, hopMask = 4, 1<<hopBits - 1
	maxDetours       = 4

	// kindMask is for the kind's distance from Call.
	kindMask       = 1<<4 - 1
	labelStuckFlag = 1 << 4
	labelOrderFlag = 1 << 5
)

// appendHead appends the body up to the payload.
func (l *label) appendHead(b []byte) []byte {
	first := byte(l.kind-Call) | flagIf(l.condition.stuck, labelStuckFlag) | flagIf(l.order != 0, labelOrderFlag)
	b = binary.AppendUvarint(append(b, first, byte(l.target)), l.from)
	b = binary.AppendUvarint(b, uint64(l.condition.relayDelay.Milliseconds()))
	if l.order != 0 {
		b = binary.AppendUvarint(b, l.order)
	}
	return b
}

// kindOf returns a kind that exists, whatever the body says.
func kindOf(body []byte) Kind { return min(Call+Kind(body[0]&kindMask), kinds-1) }

func parseBody(body []byte) (l label, ok bool) {
	in := decoder{rest: body}
	first := in.byte()
	l.kind = Call + Kind(first&kindMask)
	l.target = Target(in.byte())
	l.from = in.uvarint()
	l.condition = condition{relayDelay: in.relayDelay(), stuck: first&labelStuckFlag != 0}
	if first&labelOrderFlag != 0 {
		l.order = in.uvarint()
	}
	l.payload = in.rest
	return l, !in.failed
}

// routeAlong returns the route of a label in a frame to the first node of a path. It encodes the rest in room.
func routeAlong(way path, room []byte) route {
	for _, node := range way[1:] {
		room = binary.AppendUvarint(room, node)
	}
	return route{hops: byte(len(way) - 1), path: room}
}

// advance removes the next node from a route that has one.
func (r *route) advance() (next uint64) {
	next, size := binary.Uvarint(r.path)
	r.path = r.path[size:]
	r.hops--
	return next
}

// destination returns the last node of a route that has one.
func (r route) destination() (last uint64) {
	for r.hops > 0 {
		last = r.advance()
	}
	return last
}

// labelSize returns the bytes of a label with a body of some size.
func (r *route) labelSize(body int) int {
	length := 1 + len(r.path) + body
	return (bits.Len(uint(length))+6)/7 + length
}

// appendLabel takes the body in two parts.
func (r *route) appendLabel(b, head, payload []byte) []byte {
	b = binary.AppendUvarint(b, uint64(1+len(r.path)+len(head)+len(payload)))
	b = append(b, r.hops|r.detours<<hopBits)
	return append(append(append(b, r.path...), head...), payload...)
}

// nextLabel splits the first label off b. It returns false unless b holds a whole one, with a whole route and some body.
func nextLabel(b []byte) (r route, body, rest []byte, ok bool) {
	outer := decoder{rest: b}
	in := decoder{rest: outer.bytes(outer.uvarint())}
	first := in.byte()
	r = route{hops: first & hopMask, detours: first >> hopBits, path: in.rest}
	for range r.hops {
		in.uvarint()
	}
	r.path = r.path[:len(r.path)-len(in.rest)]
	return r, in.rest, outer.rest, !outer.failed && !in.failed && len(in.rest) > 0
}

package mesh

import (
	"encoding/binary"
	"time"
)

// Version is the first byte of every frame. Other first bytes on the same links
// are not the mesh's.
const Version = 1

// A Kind says which handler a message is for.
type Kind byte

// The kinds of message. Their numbers are on the wire.
const (
	ping Kind = iota
	Raft
	Probe
	Chunk
	Call
	Reply
	Gossip
	Demand
	Supply
	Report
	LogStream
	MoveProgress
	relayed
	WriteSet
	Comparison
	kinds
)

// A frame is a header, then messages: a kind, four bytes of length and a payload.
type header struct {
	cluster, from, to uint64
	// boot tells one run of the sender from the next, whose monotonic clock begins anew.
	boot uint64
	sent time.Duration
	wall time.Duration
	// The boot and sent of the receiver's latest frame, and how long ago the sender read it.
	echoBoot   uint64
	echo, held time.Duration
	// previous is the sent of the frame before this one, by which the receiver notices
	// a gap, and gaps counts those that the sender has noticed.
	previous time.Duration
	gaps     uint64
	// backup is the latest that the sender has heard of.
	backup uint64
}

const (
	headerSize = 1 + 12*8
	prefixSize = 1 + 4
)

func (h *header) put(frame []byte) {
	frame[0] = Version
	for i, field := range [...]uint64{
		h.cluster, h.from, h.to, h.boot, uint64(h.sent), uint64(h.wall), h.echoBoot, uint64(h.echo), uint64(h.held),
		uint64(h.previous), h.gaps, h.backup,
	} {
		binary.LittleEndian.PutUint64(frame[1+8*i:], field)
	}
}

func parseHeader(frame []byte) (h header, ok bool) {
	if len(frame) < headerSize || frame[0] != Version {
		return h, false
	}
	field := func(i int) uint64 { return binary.LittleEndian.Uint64(frame[1+8*i:]) }
	return header{
		cluster: field(0), from: field(1), to: field(2), boot: field(3),
		sent: time.Duration(field(4)), wall: time.Duration(field(5)),
		echoBoot: field(6), echo: time.Duration(field(7)), held: time.Duration(field(8)),
		previous: time.Duration(field(9)), gaps: field(10), backup: field(11),
	}, true
}

func nextMessage(b []byte) (kind Kind, payload, rest []byte, ok bool) {
	if len(b) < prefixSize {
		return 0, nil, nil, false
	}
	end := prefixSize + int64(binary.LittleEndian.Uint32(b[1:]))
	if end > int64(len(b)) {
		return 0, nil, nil, false
	}
	return Kind(b[0]), b[prefixSize:end], b[end:], true
}

package mesh

import (
	"encoding/binary"
	"time"
)

// Version is the first byte of every frame of the mesh. The same links also carry the greetings of
// nodes that are not members yet, which begin with another byte.
const Version = 1

// A Kind says which handler a message is for.
type Kind byte

// The kinds of message. Their numbers are part of the wire format.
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

// A header begins each frame. Messages follow it, each as a kind, a length of four bytes and a
// payload.
type header struct {
	cluster, from, to uint64
	// boot identifies one run of the sender's process. Its monotonic clock restarts with each run.
	boot uint64
	// sent and wall are the sender's monotonic clock and wall clock when the frame left.
	sent time.Duration
	wall time.Duration
	// echoBoot and echo repeat the boot and sent of the latest frame that the sender has had from
	// the receiver, and so acknowledge it. held is how long ago that frame arrived.
	echoBoot   uint64
	echo, held time.Duration
	// previous is the sent of the frame before this one, by which the receiver notices a lost
	// frame. gaps counts the losses that the sender has noticed in the other direction.
	previous time.Duration
	gaps     uint64
	// backup is the id of the latest backup that the sender has heard of.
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

// nextMessage splits the first message off b. It returns false if b does not hold a whole one.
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

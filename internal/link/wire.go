package link

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"iter"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
)

const (
	serviceName = "millrace.internal.v1.Link"

	// A frame travels in pieces, each of which counts as progress. Otherwise a large
	// frame on a slow network would look like a dead connection, at every attempt.
	pieceBytes = 64 << 10
	// Each piece begins with the whole frame's length and CRC-32C. TCP's own checksum
	// is too weak for bytes that replicas will store.
	pieceHeaderBytes = 8

	// windowBytes allows 80 MB/s at a round trip of 100 ms. A static window also
	// turns off the pings by which gRPC would size it.
	windowBytes = 8 << 20
	// socketBufferBytes lets a piece pass in one system call.
	socketBufferBytes = pieceBytes + 1024
)

var (
	streamDesc = grpc.StreamDesc{StreamName: "Carry", ClientStreams: true, ServerStreams: true}
	castagnoli = crc32.MakeTable(crc32.Castagnoli)

	errCorrupt = errors.New("corrupt message; check the network between the nodes")
)

// rawCodec lets messages handle their own bytes.
type rawCodec struct{}

func (rawCodec) Name() string { return "millrace-link" }

func (rawCodec) Marshal(message any) (mem.BufferSlice, error) {
	return message.(interface{ encode() mem.BufferSlice }).encode(), nil
}

func (rawCodec) Unmarshal(data mem.BufferSlice, message any) error {
	return message.(interface{ decode(mem.BufferSlice) error }).decode(data)
}

// A piece refers to its frame's bytes, which are not copied until they are written.
type piece struct {
	header [pieceHeaderBytes]byte
	data   []byte
}

func pieces(frame []byte) iter.Seq[*piece] {
	return func(yield func(*piece) bool) {
		var header [pieceHeaderBytes]byte
		binary.LittleEndian.PutUint32(header[:], uint32(len(frame)))
		binary.LittleEndian.PutUint32(header[4:], crc32.Checksum(frame, castagnoli))
		for rest := frame; ; rest = rest[pieceBytes:] {
			if !yield(&piece{header, rest[:min(len(rest), pieceBytes)]}) || len(rest) <= pieceBytes {
				return
			}
		}
	}
}

func (p *piece) encode() mem.BufferSlice {
	return mem.BufferSlice{mem.SliceBuffer(p.header[:]), mem.SliceBuffer(p.data)}
}

// An assembly gathers the pieces of one frame after another.
type assembly struct {
	frame  []byte
	filled int
}

func (a *assembly) decode(data mem.BufferSlice) error {
	reader := data.Reader()
	defer reader.Close()
	var header [pieceHeaderBytes]byte
	if n, _ := reader.Read(header[:]); n < len(header) {
		return fmt.Errorf("%w: a piece of %d bytes", errCorrupt, n)
	}
	length := binary.LittleEndian.Uint32(header[:])
	if length > MaxFrameBytes {
		return fmt.Errorf("%w: a frame of %d bytes", errCorrupt, length)
	}
	if a.frame == nil {
		a.frame = make([]byte, length)
	}
	n, _ := reader.Read(a.frame[a.filled:])
	a.filled += n
	if reader.Remaining() > 0 {
		return fmt.Errorf("%w: a piece overruns its frame", errCorrupt)
	}
	if a.filled == len(a.frame) && crc32.Checksum(a.frame, castagnoli) != binary.LittleEndian.Uint32(header[4:]) {
		return fmt.Errorf("%w: wrong checksum", errCorrupt)
	}
	return nil
}

// take hands over the frame if the piece just decoded was its last.
func (a *assembly) take() (frame []byte, whole bool) {
	if a.filled < len(a.frame) {
		return nil, false
	}
	frame, *a = a.frame, assembly{}
	return frame, true
}

// An acknowledgement is the number of pieces received on the stream so far.
type acknowledgement uint64

func (a acknowledgement) encode() mem.BufferSlice {
	return mem.BufferSlice{mem.SliceBuffer(binary.LittleEndian.AppendUint64(nil, uint64(a)))}
}

func (a *acknowledgement) decode(data mem.BufferSlice) error {
	if data.Len() != 8 {
		return fmt.Errorf("%w: an acknowledgement of %d bytes", errCorrupt, data.Len())
	}
	*a = acknowledgement(binary.LittleEndian.Uint64(data.Materialize()))
	return nil
}

package tcp

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"

	"github.com/millrace-io/millrace/internal/platform/buffers"
	"github.com/millrace-io/millrace/internal/platform/lane"
)

// The end that dials sends a preface and its own address, and then its own lane and the other's, unless it dials a trunk.
// From then on both ends send records. A record is a frame after a header, or a header alone. The header has:
//
//   - Four bytes with the frame's weight, which is its length plus one, or zero if there is no frame.
//   - Four bytes with its CRC-32C. TCP's own checksum is too weak for bytes that replicas will store.
//   - Eight bytes with the acknowledgement, which is the weight that the sender has received in all.
//
// Each end's first record is an introduction, which is a header alone with a name in place of the checksum; see introduction.go.
const (
	preface     = "millrace link 2\n"
	lanePreface = "millrace lane 2\n"
	headerBytes = 16
	// bufferBytes lets all but a large frame pass in one system call, with its header.
	bufferBytes = 64 << 10
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)

	errCorrupt      = errors.New("corrupt message; check the network between the nodes")
	errTooManyLinks = errors.New("this node has too many links from others")
	errNotANode     = errors.New("it is not a node, or only one of the two has --certs")
)

// appendPreface leaves out an address that is too long, so that the connection is used one way only.
func appendPreface(dst []byte, address string, c lane.Channel) []byte {
	if len(address) > math.MaxUint8 {
		address = anonymous
	}
	if c == lane.Trunk {
		return append(append(append(dst, preface...), byte(len(address))), address...)
	}
	dst = append(append(append(dst, lanePreface...), byte(len(address))), address...)
	return append(dst, byte(c.Local), byte(c.Remote))
}

// readPreface returns the end that has dialed.
func readPreface(r io.Reader) (from endpoint, err error) {
	var got [len(preface) + 1]byte
	if _, err := io.ReadFull(r, got[:]); err != nil {
		return from, err
	}
	kind := string(got[:len(preface)])
	if kind != preface && kind != lanePreface {
		return from, errNotANode
	}
	text := make([]byte, got[len(preface)])
	_, err = io.ReadFull(r, text)
	var lanes [2]byte
	if err == nil && kind == lanePreface {
		_, err = io.ReadFull(r, lanes[:])
	}
	return endpoint{string(text), lane.Channel{Remote: lane.ID(lanes[0]), Local: lane.ID(lanes[1])}}, err
}

func weight(frame []byte) uint64 { return uint64(len(frame)) + 1 }

func appendHeader(dst, frame []byte, acknowledgement uint64) []byte {
	dst = binary.LittleEndian.AppendUint32(dst, uint32(weight(frame)))
	dst = binary.LittleEndian.AppendUint32(dst, crc32.Checksum(frame, castagnoli))
	return binary.LittleEndian.AppendUint64(dst, acknowledgement)
}

func appendAcknowledgement(dst []byte, acknowledgement uint64) []byte {
	dst = binary.LittleEndian.AppendUint64(dst, 0)
	return binary.LittleEndian.AppendUint64(dst, acknowledgement)
}

func appendIntroduction(dst []byte, acceptor name) []byte {
	dst = binary.LittleEndian.AppendUint32(dst, 0)
	dst = binary.LittleEndian.AppendUint32(dst, uint32(acceptor))
	return binary.LittleEndian.AppendUint64(dst, 0)
}

// progress is told what arrives, even in the middle of a frame.
type progress interface {
	onAcknowledged(count uint64)
	onReceived(weight uint64)
	onIntroduced(acceptor name)
}

// readFrame reads records up to the end of the next frame. largest is the size of the largest that has come before.
func readFrame(r io.Reader, p progress, largest int) ([]byte, error) {
	var header [headerBytes]byte
	var weight uint32
	for weight == 0 {
		if _, err := io.ReadFull(r, header[:]); err != nil {
			return nil, err
		}
		weight = binary.LittleEndian.Uint32(header[:])
		p.onAcknowledged(binary.LittleEndian.Uint64(header[8:]))
		if acceptor := name(binary.LittleEndian.Uint32(header[4:])); weight == 0 && acceptor != 0 {
			p.onIntroduced(acceptor)
		}
	}
	length := weight - 1
	if length > maxFrameBytes {
		return nil, fmt.Errorf("%w: a frame of %d bytes", errCorrupt, length)
	}
	uncounted := weight
	if length > bufferBytes {
		r = largeFrameReader{r, p}
		uncounted = 1
	}
	frame, err := readBody(r, int(length), largest)
	if err != nil {
		return nil, err
	}
	if crc32.Checksum(frame, castagnoli) != binary.LittleEndian.Uint32(header[4:]) {
		return nil, fmt.Errorf("%w: wrong checksum", errCorrupt)
	}
	p.onReceived(uint64(uncounted))
	return frame, nil
}

// A largeFrameReader reports each part of a frame as it arrives.
type largeFrameReader struct {
	io.Reader
	progress progress
}

func (r largeFrameReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	if n > 0 {
		r.progress.onReceived(uint64(n))
	}
	return n, err
}

// readBody reads length bytes. It claims memory in steps as they arrive, so that a header alone
// cannot claim much more than its connection has already delivered in one frame.
func readBody(r io.Reader, length, delivered int) ([]byte, error) {
	const growth = 8
	var body []byte
	for len(body) < length {
		larger := buffers.Get(min(length, growth*max(len(body), delivered, bufferBytes/2)))
		if _, err := io.ReadFull(r, larger[copy(larger, body):]); err != nil {
			return nil, err
		}
		body = larger
	}
	return body, nil
}

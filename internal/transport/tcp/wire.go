package tcp

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/millrace-io/millrace/internal/platform/buffers"
)

// The end that dials sends the preface, and then frames. The other end sends
// acknowledgements: in eight bytes, how many bytes it has read since the preface.
const (
	preface = "millrace link 1\n"
	// A frame comes after its length and CRC-32C. TCP's own checksum is too weak for
	// bytes that replicas will store.
	headerBytes = 8
	// bufferBytes lets all but a large frame pass in one system call, with its header.
	bufferBytes = 64 << 10
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)

	errCorrupt      = errors.New("corrupt message; check the network between the nodes")
	errTooManyLinks = errors.New("this node has too many links from others")
	errNotANode     = errors.New("it is not a node, or only one of the two has --certs")
)

func readPreface(r io.Reader) error {
	var got [len(preface)]byte
	if _, err := io.ReadFull(r, got[:]); err != nil {
		return err
	}
	if string(got[:]) != preface {
		return errNotANode
	}
	return nil
}

func appendHeader(dst, frame []byte) []byte {
	dst = binary.LittleEndian.AppendUint32(dst, uint32(len(frame)))
	return binary.LittleEndian.AppendUint32(dst, crc32.Checksum(frame, castagnoli))
}

func readFrame(r io.Reader) ([]byte, error) {
	var header [headerBytes]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return nil, err
	}
	length := binary.LittleEndian.Uint32(header[:])
	if length > MaxFrameBytes {
		return nil, fmt.Errorf("%w: a frame of %d bytes", errCorrupt, length)
	}
	frame, err := readBody(r, int(length))
	if err != nil {
		return nil, err
	}
	if crc32.Checksum(frame, castagnoli) != binary.LittleEndian.Uint32(header[4:]) {
		return nil, fmt.Errorf("%w: wrong checksum", errCorrupt)
	}
	return frame, nil
}

// readBody reads length bytes. It claims memory in steps as they arrive, so that a header alone
// cannot claim that of the largest frame.
func readBody(r io.Reader, length int) ([]byte, error) {
	const growth = 8
	var body []byte
	for len(body) < length {
		larger := buffers.Get(min(length, growth*max(len(body), bufferBytes/2)))
		if _, err := io.ReadFull(r, larger[copy(larger, body):]); err != nil {
			return nil, err
		}
		body = larger
	}
	return body, nil
}

package serve

import "encoding/binary"

// These are from HTTP/2, RFC 9113.
const (
	clientPrefaceBytes = 24
	frameHeaderBytes   = 9

	dataFrame         = 0
	headersFrame      = 1
	resetFrame        = 3
	settingsFrame     = 4
	continuationFrame = 9

	endStreamFlag  = 1
	endHeadersFlag = 4
	paddedFlag     = 8
)

// A frame is the header of an HTTP/2 frame.
type frame struct {
	length      int
	kind, flags byte
	stream      uint32
}

func parseFrame(header []byte) frame {
	const reservedBit = 1 << 31
	return frame{
		length: int(binary.BigEndian.Uint32(header) >> 8), kind: header[3], flags: header[4],
		stream: binary.BigEndian.Uint32(header[5:]) &^ reservedBit,
	}
}

// endsCall reports whether a frame from the server is a call's trailers, or resets its stream.
func (f frame) endsCall() bool {
	return f.kind == resetFrame || f.kind == headersFrame && f.flags&endStreamFlag != 0
}

// leavesHeadersOpen reports whether a frame has headers, and more of them must follow.
func (f frame) leavesHeadersOpen() bool {
	return (f.kind == headersFrame || f.kind == continuationFrame) && f.flags&endHeadersFlag == 0
}

// A frameFollower finds the frames in the bytes that a server writes.
type frameFollower struct {
	header [frameHeaderBytes]byte
	filled int
	// left is what is still to come of the payload, once the header is filled.
	left int
}

// follow calls whole for each frame that ends in p.
func (f *frameFollower) follow(p []byte, whole func(frame)) {
	for len(p) > 0 {
		if f.filled < frameHeaderBytes {
			n := copy(f.header[f.filled:], p)
			f.filled += n
			p = p[n:]
			if f.filled < frameHeaderBytes {
				return
			}
			f.left = parseFrame(f.header[:]).length
		}
		n := min(f.left, len(p))
		f.left -= n
		p = p[n:]
		if f.left == 0 {
			f.filled = 0
			whole(parseFrame(f.header[:]))
		}
	}
}

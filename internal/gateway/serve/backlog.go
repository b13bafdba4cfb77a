package serve

// gRPC keeps each frame that it has read, and each reply that it has not yet written, as an object of
// its own. These are about what the smallest one takes. A larger one takes at most twice its length.
const (
	leastFrameBytes = 64
	leastReplyBytes = 256
)

// A backlog follows the pieces that gRPC has buffered in one direction of a call, oldest first.
type backlog struct {
	pieces []piece
	// passed is how much of the oldest piece has left the buffer. A reply may leave before it is reported.
	passed int
}

// A piece has length bytes of the call's messages, and is charged until the last of them has left.
type piece struct{ length, charge int32 }

// add returns what the call now holds in addition.
func (b *backlog) add(length, charge int) int {
	b.pieces = append(b.pieces, piece{int32(length), int32(charge)})
	return charge - b.pass(0)
}

// pass notes that bytes have left the buffer, and returns what the call no longer holds.
func (b *backlog) pass(bytes int) (refund int) {
	b.passed += bytes
	for len(b.pieces) > 0 && int(b.pieces[0].length) <= b.passed {
		b.passed -= int(b.pieces[0].length)
		refund += int(b.pieces[0].charge)
		b.pieces = b.pieces[1:]
	}
	return refund
}

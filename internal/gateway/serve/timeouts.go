package serve

import (
	"slices"
	"sync/atomic"
	"time"
)

// progressBytes is how much a client must read within each timeout. A deadline for the whole answer
// would cut off long polls and profiles.
const progressBytes = 64 << 10

// A timeoutConn bounds the time of reads and writes. Moving a deadline is not cheap, so it
// does that only for a read that is made, and leaves a deadline that is up to a sixteenth too late.
type timeoutConn struct {
	halfCloser
	// timeout applies to writes.
	timeout time.Duration
	// allowed is the time for the reads from the next one on, or zero if their deadline has been set.
	allowed                     atomic.Int64
	readDeadline, writeDeadline time.Time
}

// allowToRead gives the following reads so much time together, from the first of them on. With atOnce, it also applies
// to a read that is under way on another goroutine, and zero stands for no limit.
func (c *timeoutConn) allowToRead(allowed time.Duration, atOnce bool) {
	switch {
	case !atOnce:
		c.allowed.Store(int64(allowed))
	case allowed == 0:
		c.allowed.Store(0)
		c.readDeadline = time.Time{}
		_ = c.SetReadDeadline(c.readDeadline)
	default:
		c.allowed.Store(0)
		c.limitReads(allowed)
	}
}

func (c *timeoutConn) limitReads(allowed time.Duration) {
	if renew(&c.readDeadline, allowed) {
		_ = c.SetReadDeadline(c.readDeadline) // On a closed connection the read fails too.
	}
}

// renew makes sure that a deadline is about so far ahead, and reports whether it had to be moved.
func renew(deadline *time.Time, allowed time.Duration) bool {
	latest := allowed + allowed/16
	if left := time.Until(*deadline); allowed <= left && left <= latest {
		return false
	}
	*deadline = time.Now().Add(latest)
	return true
}

func (c *timeoutConn) Read(p []byte) (int, error) {
	if allowed := c.allowed.Swap(0); allowed != 0 {
		c.limitReads(time.Duration(allowed))
	}
	return c.halfCloser.Read(p)
}

func (c *timeoutConn) Write(data []byte) (written int, err error) {
	for piece := range slices.Chunk(data, progressBytes) {
		if renew(&c.writeDeadline, c.timeout) {
			_ = c.SetWriteDeadline(c.writeDeadline) // On a closed connection the write fails too.
		}
		n, err := c.halfCloser.Write(piece)
		written += n
		if err != nil {
			return written, err
		}
	}
	return written, nil
}

package rpc

import (
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/net/http2"

	"github.com/millrace-io/millrace/internal/platform/buffers"
)

const (
	// writeBytes is the size of one write, less room for the trailers that may follow its last data.
	writeBytes, trailersRoom = 32 << 10, 256
	// maxControlBytes is how much may wait in output.control before the connection is no longer read.
	maxControlBytes = 8 << 10
	// lingerFrom is how many calls must be awaited for a connection to linger. With fewer, it would add to their time and save few writes.
	lingerFrom = 8
)

// output is what a connection has to write.
type output struct {
	// control has whole frames that flow control does not apply to, and hasRoom says that they have been taken.
	control []byte
	hasRoom *sync.Cond
	// answered has the translated calls that are to be rendered, and ready the calls that take turns to be written.
	answered, ready []*call
	// window is how much data the connection may still send, and streamWindow is what each stream begins with.
	window, streamWindow int
	// tableShrunk says that the client must be told that the server's headers use no table.
	tableShrunk bool
	// sentSincePing says that a call has sent something since the client's last ping.
	sentSincePing, tooManyPings bool
	// sentData says that a call has sent some since the last keepalive check.
	sentData bool
}

// write sends what the connection has for its client, until it is over.
func (c *conn) write(link net.Conn) {
	var answered []*call
	for range c.wake {
		c.mu.Lock()
		answered, c.answered = c.answered, answered[:0]
		c.mu.Unlock()
		for _, call := range answered {
			call.render()
		}
		clear(answered)

		c.mu.Lock()
		select {
		case <-c.wake: // Rendering has asked for this very write.
		default:
		}
		frames := c.gather(buffers.Get(writeBytes)[:0])
		full := len(frames) >= writeBytes-trailersRoom
		if full || len(c.answered) > 0 {
			notify(c.wake)
		}
		done := c.phase == over || c.phase == closing && len(c.calls) == 0
		busy := c.awaited >= lingerFrom
		c.mu.Unlock()

		if len(frames) > 0 && c.flush(link, frames) != nil {
			return
		}
		buffers.Put(frames)
		if done {
			c.hangUp()
			return
		}
		if busy && !full && c.config.Linger != nil {
			time.Sleep(c.config.Linger())
		}
	}
}

// flush closes the connection if it fails.
func (c *conn) flush(link net.Conn, frames []byte) error {
	_ = link.SetWriteDeadline(time.Now().Add(c.config.Timeout)) // On a closed connection the write fails too.
	_, err := link.Write(frames)
	if err != nil {
		c.abort()
	}
	return err
}

// gather appends the frames of one write.
func (c *conn) gather(frames []byte) []byte {
	if c.phase == over {
		return frames
	}
	frames = append(frames, c.control...)
	c.control = c.control[:0]
	c.hasRoom.Signal()
	turns := 0
	waiting := len(c.ready)
	for ; turns < waiting && len(frames) < writeBytes-trailersRoom; turns++ {
		call := c.ready[turns]
		call.queued = false
		frames = call.appendFrames(frames)
		call.queued = call.hasFrames()
		if call.queued {
			c.ready = append(c.ready, call)
		}
		call.settle()
	}
	c.ready = slices.Delete(c.ready, 0, turns)
	return frames
}

// widen takes in that the client has room for more data on a stream, or on the connection if that is zero.
func (c *conn) widen(stream uint32, bytes int) {
	if stream == 0 {
		c.window += bytes
		if len(c.ready) > 0 {
			notify(c.wake)
		}
	} else if call := c.calls[stream]; call != nil {
		call.credit += bytes
		call.schedule()
	}
}

// schedule gives the call a turn to be written, if it needs one.
func (c *call) schedule() {
	if !c.queued && c.hasFrames() {
		c.queued = true
		c.conn.ready = append(c.conn.ready, c)
	}
	if c.queued {
		notify(c.conn.wake)
	}
}

// hasFrames reports whether the call has something to write that its stream's window allows.
func (c *call) hasFrames() bool {
	switch {
	case c.closed:
		return false
	case !c.sentHeaders && (c.wantsHeaders || len(c.out) > 0):
		return true
	case len(c.out) > 0:
		return c.conn.streamWindow+c.credit > 0
	}
	return c.finished
}

// appendFrames appends as much of the call as the windows and one write allow.
func (c *call) appendFrames(frames []byte) []byte {
	if !c.hasFrames() {
		return frames
	}
	conn := c.conn
	conn.sentSincePing = true
	if !c.sentHeaders && (c.wantsHeaders || len(c.out) > 0) {
		c.sentHeaders = true
		frames = conn.appendHeaders(frames, c.id)
	}
	for len(c.out) > 0 {
		rest := c.out[0][c.written:]
		n := min(len(rest), maxFrameBytes, conn.window, conn.streamWindow+c.credit, max(writeBytes-trailersRoom-len(frames), 0))
		if n <= 0 {
			return frames
		}
		frames = appendFrame(frames, http2.FrameData, 0, c.id, rest[:n])
		conn.window -= n
		conn.sentData = true
		c.stalledChecks = 0
		c.credit -= n
		c.written += n
		if n == len(rest) {
			c.dropWritten()
		}
	}
	if c.finished {
		frames = c.appendEnd(frames, c.result)
	}
	return frames
}

// appendEnd appends the call's status, and closes its stream.
func (c *call) appendEnd(frames []byte, result error) []byte {
	httpStatus := http.StatusOK
	if c.sentHeaders {
		httpStatus = 0
	}
	frames = c.conn.appendTrailers(frames, c.id, httpStatus, result)
	if !c.inEnded {
		frames = appendWords(frames, http2.FrameRSTStream, c.id, uint32(http2.ErrCodeNo))
	}
	c.close()
	return frames
}

// dropWritten lets go of the first message.
func (c *call) dropWritten() {
	message := c.out[0]
	c.out[0] = nil
	c.out = c.out[1:]
	c.written = 0
	c.outBytes -= cap(message)
	c.hold(-cap(message))
	buffers.Put(message)
	notify(c.writable)
}

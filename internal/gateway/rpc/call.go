package rpc

import (
	"context"
	"encoding/binary"
	"time"

	"golang.org/x/net/http2"

	"github.com/millrace-io/millrace/internal/gateway/exchange"
	"github.com/millrace-io/millrace/internal/platform/buffers"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// These are the most that an open call takes beside its messages, without and with a goroutine.
const translatedCallBytes, streamBytes = 2 << 10, 16 << 10

// A call is one gRPC call, and is also its context. That ends when the stream is closed or the call is interrupted.
type call struct {
	context.Context
	cancel context.CancelCauseFunc
	// release, if set, is Config.Admit's.
	release func()

	conn      *conn
	id        uint32
	method    *method
	requestID string
	gzipped   bool
	// deadline is the caller's, and givenUpAt is a Margin before it. Both are zero if there is none.
	deadline, givenUpAt time.Time
	// overhead is what the call is charged for being open.
	overhead int

	// The connection's mutex guards the rest, and must be held for all methods that do not say otherwise.

	// held is all that the call holds on the account, and admitted is what its request has had admitted.
	held, admitted int
	// in has what has arrived and not been decoded. It is a part of a buffer of inBytes.
	in      []byte
	inBytes int
	// unacknowledged is what has arrived since the stream's window was last widened.
	unacknowledged int
	inEnded        bool
	// out has the messages that wait to be written, and outBytes is their memory. written bytes of the first have gone.
	out               [][]byte
	outBytes, written int
	// credit is what the client has added to the stream's window, less what has been sent.
	credit int
	// stalledChecks counts how long the call has waited for its client.
	stalledChecks int
	// wantsHeaders says that the response's headers are due even without a message.
	wantsHeaders, sentHeaders bool
	// finished says that result follows the messages.
	finished bool
	result   error
	// readable and writable wake the goroutines of a stream.
	readable, writable chan struct{}
	// request and response are those of a translated call, and awaited says that the response is yet to come.
	request  any
	response *api.Response
	awaited  bool

	// taken says that the call has reached its handler, so it may have had an effect.
	taken bool
	// The call is charged until its stream is closed, it is no longer being handled, and it has left the writer's queue.
	closed, handling, queued, settled bool
}

// Deadline implements context.Context. It needs no mutex.
func (c *call) Deadline() (time.Time, bool) { return c.deadline, !c.deadline.IsZero() }

// begin starts a call that has been admitted.
func (c *call) begin(inEnded bool) {
	c.inEnded = inEnded
	if c.method.translation == nil {
		c.startHandler()
	} else if inEnded {
		c.finish(errNotOneMessage)
	}
}

// receive takes the data of a frame of length bytes. If that completes the request of a translated call, it
// returns the request with its prefix, and the caller must pass that to translate.
func (c *call) receive(data []byte, length int, last bool) (request []byte) {
	c.unacknowledged += length
	if c.inEnded || c.unacknowledged > exchange.Window {
		c.reset(http2.ErrCodeFlowControl)
		return nil
	}
	c.inEnded = last
	if !c.taken && len(data) > 0 {
		c.stalledChecks = 0
	}
	if c.finished {
		return nil
	}
	translated := c.method.translation != nil
	request = data
	if !translated || !last || len(c.in) > 0 {
		c.buffer(data)
		request = c.in
	}
	switch size := messageSize(request); {
	case !translated:
		notify(c.readable)
	case size > maxMessageSize:
		c.finish(tooLarge(size))
	case len(request) > size || last && len(request) < size:
		c.finish(errNotOneMessage)
	case last:
		c.handling = true
		return request
	}
	c.acknowledge()
	return nil
}

// A message has a prefix of one byte that says whether it is compressed, and four for its length.
const prefixBytes, maxMessageSize = 5, 5 + exchange.MaxMessage

// messageSize returns the size of the first message with its prefix, as far as that is known.
func messageSize(data []byte) int {
	if len(data) < prefixBytes {
		return prefixBytes
	}
	return prefixBytes + int(binary.BigEndian.Uint32(data[1:]))
}

// buffer appends to in. It allocates for what has arrived, not for what a prefix announces. It never
// overwrites or recycles a buffer, from which a message may be being decoded.
func (c *call) buffer(data []byte) {
	if need := len(c.in) + len(data); need > cap(c.in) {
		size := need + len(c.in)
		if whole := messageSize(c.in); whole >= need {
			size = min(size, whole)
		}
		c.in = append(buffers.Get(size)[:0], c.in...)
		c.hold(cap(c.in) - c.inBytes)
		c.inBytes = cap(c.in)
	}
	c.in = append(c.in, data...)
}

// acknowledge lets the client send more, unless a whole message is waiting for the handler.
func (c *call) acknowledge() {
	if size := messageSize(c.in); c.unacknowledged >= windowStep && !c.inEnded && len(c.in) < size && size <= maxMessageSize {
		c.conn.grant(c.id, c.unacknowledged)
		c.unacknowledged = 0
	}
}

// hold charges the account, or refunds it if bytes is negative.
func (c *call) hold(bytes int) {
	if !c.settled {
		c.held += bytes
		c.conn.account.Hold(bytes)
	}
}

// take reports whether the call may go to its handler with a request of so many bytes. If so, an eviction lets it answer.
func (c *call) take(bytes int) bool {
	if c.closed || c.conn.evicted || bytes > 0 && !c.conn.account.Admit(bytes) {
		return false
	}
	c.admitted = bytes
	c.taken = true
	c.conn.tookCalls = true
	return true
}

// send queues a message that encode has made.
func (c *call) send(message []byte) {
	if !c.closed {
		c.out = append(c.out, message)
		c.outBytes += cap(message)
		c.hold(cap(message))
		c.schedule()
	}
}

// finish ends the handling of the call. Its status is sent after its messages.
func (c *call) finish(result error) {
	c.finished = true
	c.handling = false
	c.result = result
	c.conn.account.Release(c.admitted)
	c.admitted = 0
	c.schedule()
	c.settle()
}

// end interrupts the call. It takes the mutex itself.
func (c *call) end(cause error) {
	c.conn.mu.Lock()
	defer c.conn.mu.Unlock()
	c.interrupt(cause)
}

// interrupt has the call answered now, without waiting for the backend.
func (c *call) interrupt(cause error) {
	c.cancel(cause)
	c.accept(Unanswered)
}

// reset closes the stream without an answer.
func (c *call) reset(reason http2.ErrCode) {
	c.conn.sendReset(c.id, reason)
	c.close()
}

// close notes that nothing more is sent or received on the stream.
func (c *call) close() {
	c.closed = true
	delete(c.conn.calls, c.id)
	c.in = nil
	c.out = nil
	c.interrupt(nil)
	c.settle()
	if c.queued || c.conn.phase == closing {
		notify(c.conn.wake)
	}
}

// settle gives back all that the call holds, if it is over.
func (c *call) settle() {
	if c.closed && !c.handling && !c.queued && !c.settled {
		c.settled = true
		c.conn.account.Drop(c.held)
		c.conn.account.CloseCall(c.overhead)
		if c.release != nil {
			c.release()
		}
	}
}

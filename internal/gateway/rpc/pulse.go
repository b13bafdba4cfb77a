package rpc

import (
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/millrace-io/millrace/internal/schema/api"
)

const (
	pulsesPerTimeout = 6
	// A silent client is pinged after two timeouts, and is taken for dead after three.
	pingAfter, deadAfter = 2 * pulsesPerTimeout, 3 * pulsesPerTimeout
)

var (
	errNoRequest = status.Error(codes.DeadlineExceeded, "the call's message has not come in time, and nothing was stored")
	unread       = api.Failure(api.Code_UNKNOWN, "the client has left its answer unread, and a write may have taken effect: repeat it with the same request id")
)

// checkPulse ends whatever has waited too long for the client.
func (c *conn) checkPulse() {
	c.mu.Lock()
	c.silentPulses++
	if c.silentPulses == pingAfter {
		c.ping(0, alivePing)
	}
	if len(c.calls) == 0 {
		c.idle += c.config.Timeout / pulsesPerTimeout
	}
	now := time.Now()
	for _, call := range c.calls {
		call.checkPulse(now)
	}
	c.sentData = false
	dead := c.silentPulses >= deadAfter
	idle := c.idle > c.config.Idle
	if c.phase != over {
		c.pulse.Reset(c.config.Timeout / pulsesPerTimeout)
	}
	c.mu.Unlock()
	if dead {
		c.abort()
	} else if idle {
		c.drain()
	}
}

// checkPulse ends the call if its client has for a whole timeout taken nothing of its answer, or sent nothing of its request.
func (c *call) checkPulse(now time.Time) {
	lacksRequest := !c.taken && !c.finished && !c.inEnded
	awaitsTurn := c.conn.sentData && c.conn.streamWindow+c.credit > 0
	if !lacksRequest && (len(c.out) == 0 || awaitsTurn) {
		c.stalledPulses = 0
		return
	}
	c.stalledPulses++
	stalled := c.stalledPulses > pulsesPerTimeout
	if lacksRequest && (stalled || !c.deadline.IsZero() && now.After(c.deadline)) {
		c.abandon(errNoRequest)
	} else if stalled {
		c.abandon(StatusOf(unread))
	}
}

// abandon closes the stream with a status, which flow control does not hold back, in place of all that is still to be sent.
func (c *call) abandon(result error) {
	c.conn.control = c.appendEnd(c.conn.control, result)
	notify(c.conn.wake)
}

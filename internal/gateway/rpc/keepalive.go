package rpc

import (
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/millrace-io/millrace/internal/schema/api"
)

const (
	checksPerTimeout = 6
	// A silent client is pinged after two timeouts, and is taken for dead after three.
	pingAfter, deadAfter = 2 * checksPerTimeout, 3 * checksPerTimeout
)

var (
	errNoRequest = status.Error(codes.DeadlineExceeded, "the call's message has not come in time, and nothing was stored")
	unread       = api.Failure(api.Code_UNKNOWN, "the client has left its answer unread, and a write may have taken effect: repeat it with the same request id")
)

// checkKeepalive ends whatever has waited too long for the client.
func (c *conn) checkKeepalive() {
	c.mu.Lock()
	c.silentChecks++
	if c.silentChecks == pingAfter {
		c.ping(0, alivePing)
	}
	if len(c.calls) == 0 {
		c.idle += c.config.Timeout / checksPerTimeout
	}
	now := time.Now()
	for _, call := range c.calls {
		call.checkKeepalive(now)
	}
	c.sentData = false
	dead := c.silentChecks >= deadAfter
	idle := c.idle > c.config.Idle
	if c.phase != over {
		c.keepalive.Reset(c.config.Timeout / checksPerTimeout)
	}
	c.mu.Unlock()
	if dead {
		c.abort()
	} else if idle {
		c.drain()
	}
}

// checkKeepalive ends the call if its client has for a whole timeout taken nothing of its answer, or sent nothing of its request.
func (c *call) checkKeepalive(now time.Time) {
	lacksRequest := !c.taken && !c.finished && !c.inEnded
	awaitsTurn := c.conn.sentData && c.conn.streamWindow+c.credit > 0
	if !lacksRequest && (len(c.out) == 0 || awaitsTurn) {
		c.stalledChecks = 0
		return
	}
	c.stalledChecks++
	stalled := c.stalledChecks > checksPerTimeout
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

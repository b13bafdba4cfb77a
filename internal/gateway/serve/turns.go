package serve

import (
	"time"

	"golang.org/x/time/rate"
)

// turnsPerCore is how many small requests in a second take about a third of a core, each on a connection of its own.
const turnsPerCore = 6000

// requestsPerTurn is how many requests an event loop serves in the time of one of those.
const requestsPerTurn = 2

// Turns bound the processor time that clients get while the node needs it for work that has a deadline.
//
// Go gives each connection the same share as a shard, whatever it asks for, and so before any admission can judge it. A
// connection therefore waits for a turn whenever it speaks after it has been answered. One turn covers a whole upload, or
// all the calls that a gRPC client has sent at once.
type Turns struct {
	// Scarce says when turns have to be waited for. It must be set, if at all, before the first connection is accepted.
	Scarce  func() bool
	limiter *rate.Limiter
}

// NewTurns returns those of a node with so many cores.
func NewTurns(cores int) *Turns {
	perSecond := turnsPerCore * cores
	return &Turns{limiter: rate.NewLimiter(rate.Limit(perSecond), perSecond/20)}
}

// await takes no longer than one turn for each open connection.
func (t *Turns) await(turns int) {
	if t != nil && t.Scarce != nil && t.Scarce() {
		time.Sleep(t.limiter.ReserveN(time.Now(), turns).Delay())
	}
}

func (c *countedConn) Read(p []byte) (int, error) {
	if c.nonblocking.on {
		return c.nonblocking.Read(p)
	}
	n, err := c.halfCloser.Read(p)
	if n > 0 && !c.hasTurn.Swap(true) {
		c.listener.slots.Turns.await(1)
	}
	return n, err
}

func (c *countedConn) Write(p []byte) (int, error) {
	if c.nonblocking.on {
		return c.nonblocking.Write(p)
	}
	c.hasTurn.Store(false)
	return c.halfCloser.Write(p)
}

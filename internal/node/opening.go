package node

import (
	"context"
	"sync"
	"time"

	"github.com/millrace-io/millrace/internal/engine"
	"github.com/millrace-io/millrace/internal/gateway"
	"github.com/millrace-io/millrace/internal/schema/api"
)

const (
	// maxOpeningWait bounds how long after binding its ports a node holds requests.
	maxOpeningWait = 5 * time.Second
	// backlogReadWithin is how long a node may take to read the requests that came before it served its ports.
	backlogReadWithin = 2 * time.Second
)

// holdWhileOpening returns a backend that holds requests while the engine opens the replicas that are on its
// disk. Until then the engine does not know that it is a member, and would refuse them. Clients have been able to send since boundAt.
func holdWhileOpening(e *engine.Engine, boundAt time.Time) api.Backend {
	opening, opened := context.WithDeadline(context.Background(), boundAt.Add(maxOpeningWait))
	// The engine opens them in the first task of its control loop, which answers this afterwards.
	e.Health(func(engine.Health) { opened() })
	return holdUntil(opening, boundAt, e.SubmitHeld)
}

// maxHeldBytes bounds the queue. The gateways' memory budget does not, because a caller that gives up has its memory
// back while its request is still queued. heldOverhead is about what a request takes besides its content.
const maxHeldBytes, heldOverhead = 32 << 20, 512

type submitHeld func(ctx context.Context, req *api.Request, held time.Duration, done func(*api.Response))

// An openingEngine queues requests instead of blocking their callers. A blocked stream would leave its next requests
// unread, and nobody would know how long those had waited.
type openingEngine struct {
	submit submitHeld
	// released is closed once the whole queue has been submitted.
	released chan struct{}
	// A request that is read before backlogUntil may have lain in its socket for as long as the ports were unserved.
	backlogUntil time.Time
	unserved     time.Duration

	mu     sync.Mutex
	queue  []func()
	bytes  int
	opened bool
}

func holdUntil(opening context.Context, boundAt time.Time, submit submitHeld) *openingEngine {
	e := &openingEngine{
		submit: submit, released: make(chan struct{}),
		backlogUntil: time.Now().Add(backlogReadWithin), unserved: min(time.Since(boundAt), maxOpeningWait),
	}
	context.AfterFunc(opening, e.release)
	return e
}

func (e *openingEngine) Submit(ctx context.Context, req *api.Request, done func(*api.Response)) {
	var unread time.Duration
	if time.Until(e.backlogUntil) > 0 {
		unread = e.unserved
	}
	select {
	case <-e.released:
		e.submit(ctx, req, unread, done)
		return
	default:
	}
	began := time.Now().Add(-unread)
	submit := func() { e.submit(ctx, req, time.Since(began), done) }
	switch opened, full := e.enqueue(submit, heldOverhead+req.SizeVT()); {
	case opened:
		submit()
	case full:
		done(gateway.NoMemory())
	}
}

// enqueue adds to the queue, unless it reports a reason not to.
func (e *openingEngine) enqueue(submit func(), bytes int) (opened, full bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	full = e.bytes >= maxHeldBytes
	if !e.opened && !full {
		e.queue = append(e.queue, submit)
		e.bytes += bytes
	}
	return e.opened, full
}

// release submits the queue, and what joins it meanwhile. That keeps a stream's requests in order, and deployments from being
// parsed side by side. No caller waits for it, since the answer to one request may submit the next.
func (e *openingEngine) release() {
	for queue := e.takeOrOpen(); len(queue) > 0; queue = e.takeOrOpen() {
		for _, submit := range queue {
			submit()
		}
	}
	close(e.released)
}

// takeOrOpen empties the queue, and ends the queueing if it was empty already.
func (e *openingEngine) takeOrOpen() []func() {
	e.mu.Lock()
	defer e.mu.Unlock()
	queue := e.queue
	e.queue = nil
	e.bytes = 0
	e.opened = len(queue) == 0
	return queue
}

package node

import (
	"context"
	"sync"
	"time"

	"github.com/millrace-io/millrace/internal/engine"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// maxOpeningWait bounds how long after its start a node holds requests.
const maxOpeningWait = 5 * time.Second

// holdWhileOpening returns a backend that holds requests while the engine opens the replicas that are on its
// disk. Until then the engine does not know that it is a member, and would refuse them.
func holdWhileOpening(e *engine.Engine) api.Backend {
	opening, opened := context.WithTimeout(context.Background(), maxOpeningWait)
	// The engine opens them in the first task of its control loop, which answers this afterwards.
	e.Health(func(engine.Health) { opened() })
	return holdUntil(opening, e.SubmitHeld)
}

type submitHeld func(ctx context.Context, req *api.Request, held time.Duration, done func(*api.Response))

// An openingEngine queues requests instead of blocking their callers. A blocked stream would leave its next requests
// unread, and nobody would know how long those had waited. The gateways' memory budget bounds the queue.
type openingEngine struct {
	submit submitHeld
	// released is closed once the whole queue has been submitted.
	released chan struct{}

	mu     sync.Mutex
	queue  []func()
	opened bool
}

func holdUntil(opening context.Context, submit submitHeld) *openingEngine {
	e := &openingEngine{submit: submit, released: make(chan struct{})}
	context.AfterFunc(opening, e.release)
	return e
}

func (e *openingEngine) Submit(ctx context.Context, req *api.Request, done func(*api.Response)) {
	select {
	case <-e.released:
		e.submit(ctx, req, 0, done)
		return
	default:
	}
	began := time.Now()
	submit := func() { e.submit(ctx, req, time.Since(began), done) }
	if !e.enqueue(submit) {
		// This keeps a stream's requests in order, and deployments from being parsed side by side.
		<-e.released
		submit()
	}
}

func (e *openingEngine) enqueue(submit func()) (queued bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if !e.opened {
		e.queue = append(e.queue, submit)
	}
	return !e.opened
}

func (e *openingEngine) release() {
	e.mu.Lock()
	e.opened = true
	queue := e.queue
	e.queue = nil
	e.mu.Unlock()
	for _, submit := range queue {
		submit()
	}
	close(e.released)
}

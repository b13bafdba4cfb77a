package node

import (
	"context"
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
	return openingEngine{e, opening}
}

type openingEngine struct {
	engine interface {
		Joined() bool
		SubmitHeld(ctx context.Context, req *api.Request, held time.Duration, done func(*api.Response))
	}
	opening context.Context
}

func (e openingEngine) Submit(ctx context.Context, req *api.Request, done func(*api.Response)) {
	var held time.Duration
	if !e.engine.Joined() {
		began := time.Now()
		<-e.opening.Done()
		held = time.Since(began)
	}
	e.engine.SubmitHeld(ctx, req, held, done)
}

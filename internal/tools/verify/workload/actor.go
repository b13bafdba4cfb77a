package workload

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/millrace-io/millrace/internal/platform/nap"
)

// An actor is one client, used by one goroutine, with its own stream of choices.
type actor struct {
	*Workload
	ctx    context.Context
	random *rand.Rand
}

func (a *actor) fork() *actor {
	return &actor{a.Workload, a.ctx, rand.New(rand.NewPCG(a.random.Uint64(), a.random.Uint64()))}
}

// together runs each function as an actor of its own, and waits for them all.
func (a *actor) together(parts ...func(*actor)) {
	var group sync.WaitGroup
	for _, part := range parts {
		other := a.fork()
		group.Go(func() { part(other) })
	}
	group.Wait()
}

func (a *actor) chance(p float64) bool { return a.random.Float64() < p }

func (a *actor) between(least, most time.Duration) time.Duration {
	return least + time.Duration(a.random.Int64N(int64(most-least)+1))
}

// millis is between, rounded to what the API can express.
func (a *actor) millis(least, most time.Duration) time.Duration {
	return a.between(least, most).Truncate(time.Millisecond)
}

func (a *actor) linger(most time.Duration) { nap.For(a.ctx, a.between(0, most)) }

func (a *actor) anyNode() node { return oneOf(a, *a.endpoints.Load()...) }

func oneOf[T any](a *actor, choices ...T) T { return choices[a.random.IntN(len(choices))] }

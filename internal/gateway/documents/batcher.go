package documents

import (
	"context"
	"sync"
)

// A batcher runs one task at a time. Callers that arrive during a run share the next, as in a group commit.
type batcher struct {
	running sync.Mutex
	mu      sync.Mutex
	next    *batch
}

type batch struct {
	done chan struct{}
	err  error
}

// do returns the result of a run that has begun after the call. The task is that of the first of its callers, but outlasts that caller.
func (b *batcher) do(ctx context.Context, task func(context.Context) error) error {
	b.mu.Lock()
	if b.next == nil {
		b.next = &batch{done: make(chan struct{})}
		go b.run(context.WithoutCancel(ctx), task)
	}
	joined := b.next
	b.mu.Unlock()
	select {
	case <-joined.done:
		return joined.err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (b *batcher) run(ctx context.Context, task func(context.Context) error) {
	b.running.Lock()
	defer b.running.Unlock()
	b.mu.Lock()
	current := b.next
	b.next = nil
	b.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, storeTimeout(0))
	defer cancel()
	current.err = task(ctx)
	close(current.done)
}

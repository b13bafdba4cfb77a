package exchange

import (
	"context"
	"sync"
	"time"

	"github.com/millrace-io/millrace/internal/platform/loop"
)

// An Outbox gathers items from many goroutines for one sender, because a packet costs a node far
// more than a request in it does. It has no bound of its own, so its users must apply
// back-pressure.
type Outbox[T any] struct {
	mu    sync.Mutex
	items []T
	wake  chan struct{}
}

// NewOutbox returns an empty Outbox.
func NewOutbox[T any]() *Outbox[T] { return &Outbox[T]{wake: make(chan struct{}, 1)} }

// Put queues item and never blocks.
func (o *Outbox[T]) Put(item T) {
	o.mu.Lock()
	o.items = append(o.items, item)
	first := len(o.items) == 1
	o.mu.Unlock()
	if first {
		select {
		case o.wake <- struct{}{}:
		default:
		}
	}
}

// Drain passes what is queued to send until ctx ends or send fails. Sends are a linger apart on average. So items that
// find the stream quiet leave at once, even if they follow each other as closely as a client's requests can.
func (o *Outbox[T]) Drain(ctx context.Context, linger func() time.Duration, send func([]T) error) error {
	var taken []T
	var cadence loop.Cadence
	opened := time.Now().Add(-time.Hour) // The stream begins as a quiet one.
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-o.wake:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		interval := linger()
		if wait := cadence.Wait(time.Since(opened), interval); wait > 0 {
			timer.Reset(wait)
			select {
			case <-timer.C:
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		}
		cadence.Begin(time.Since(opened), interval)
		o.mu.Lock()
		taken, o.items = o.items, taken[:0]
		o.mu.Unlock()
		if err := send(taken); err != nil {
			return err
		}
		clear(taken)
	}
}

package connect

import (
	"context"
	"sync"
	"time"
)

// rounds gives each caller the result of a read that began after its call. Those that wait together share one.
type rounds[T any] struct {
	read func() (T, error)
	// gap is the least time between two reads.
	gap time.Duration

	reading, mu sync.Mutex
	next        *round[T]
}

type round[T any] struct {
	ended  chan struct{}
	result T
	err    error
}

// join returns the next round, and sees to it that there is one.
func (r *rounds[T]) join() *round[T] {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.next == nil {
		r.next = &round[T]{ended: make(chan struct{})}
		go r.run(r.next)
	}
	return r.next
}

func (r *rounds[T]) get(ctx context.Context) (T, error) {
	mine := r.join()
	select {
	case <-mine.ended:
		return mine.result, mine.err
	case <-ctx.Done():
		return *new(T), ctx.Err()
	}
}

// await is get for a read that is made for its effect.
func (r *rounds[T]) await(ctx context.Context) error {
	_, err := r.get(ctx)
	return err
}

// repeat has a round made at once, and then after each pause, until ctx ends.
func (r *rounds[T]) repeat(ctx context.Context, pause time.Duration) {
	for ctx.Err() == nil {
		_ = r.await(ctx) // The read reports its own failure.
		select {
		case <-time.After(pause):
		case <-ctx.Done():
		}
	}
}

func (r *rounds[T]) run(this *round[T]) {
	r.reading.Lock()
	defer r.reading.Unlock()
	r.mu.Lock()
	r.next = nil
	r.mu.Unlock()
	this.result, this.err = r.read()
	close(this.ended)
	time.Sleep(r.gap)
}

// Package reload keeps a value in step with the files that it is read from, so
// that tokens and certificates can be replaced without a restart.
package reload

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"
)

// Interval is how long a change may go unnoticed, if loading takes no longer than Patience.
const Interval, Patience = time.Second, 300 * time.Millisecond

// Every calls load at once and then twice in each Interval, until ctx ends. It returns a function that
// gives the latest value that loaded without an error, since a file may be read while it is half
// written.
func Every[T any](ctx context.Context, logger *slog.Logger, load func() (T, error)) (latest func() T, err error) {
	first, err := load()
	if err != nil {
		return nil, err
	}
	var current atomic.Pointer[T]
	current.Store(&first)
	go func() {
		for ticks, failing := time.Tick(Interval/2), false; ; {
			select {
			case <-ticks:
			case <-ctx.Done():
				return
			}
			next, err := load()
			if err == nil {
				current.Store(&next)
			} else if !failing {
				logger.Error("cannot read a file again; going on with what it held before", "error", err)
			}
			failing = err != nil
		}
	}()
	return func() T { return *current.Load() }, nil
}

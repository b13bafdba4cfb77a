// Package reload keeps a value in step with the files that it is read from, so
// that tokens and certificates can be replaced without a restart.
package reload

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"
)

// Interval is how long a change may go unnoticed, if loading takes no longer than LoadTimeout.
const Interval, LoadTimeout = time.Second, 300 * time.Millisecond

// TrustedFor is how long a file that can revoke a credential counts after it was last read. It leaves an operator time to act on the alert.
const TrustedFor = 15 * time.Minute

// A Value is what some files held when they last loaded without an error, since a file may be read while it is half
// written. It is safe for concurrent use.
type Value[T any] struct{ last atomic.Pointer[loaded[T]] }

type loaded[T any] struct {
	value T
	at    time.Time
}

// Latest returns the value.
func (v *Value[T]) Latest() T { return v.last.Load().value }

// Age returns how long ago the value was loaded. It grows while the files fail to load, and while reading them hangs.
func (v *Value[T]) Age() time.Duration { return time.Since(v.last.Load().at) }

// Every calls load at once and then twice in each Interval, until ctx ends.
func Every[T any](ctx context.Context, logger *slog.Logger, load func() (T, error)) (*Value[T], error) {
	v := new(Value[T])
	update := func() error {
		began := time.Now()
		value, err := load()
		if err == nil {
			v.last.Store(&loaded[T]{value, began})
		}
		return err
	}
	if err := update(); err != nil {
		return nil, err
	}
	go func() {
		for ticks, failing := time.Tick(Interval/2), false; ; {
			select {
			case <-ticks:
			case <-ctx.Done():
				return
			}
			err := update()
			if err != nil && !failing {
				logger.Error("cannot read a file again; going on for now with what it held before", "error", err)
			}
			failing = err != nil
		}
	}()
	return v, nil
}

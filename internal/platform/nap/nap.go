// Package nap sleeps in a way that a context can cut short.
package nap

import (
	"context"
	"time"
)

// For reports whether ctx outlasted d.
func For(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

package rpc

import (
	"context"
	"time"
)

// Config.Admit runs on a connection's only reader. While it waits, later calls and their cancellations lie unread.
// So one wait lasts at most longestWait, and one that is longer than briefWait is followed by restFactor times as long without any.
const (
	briefWait, longestWait = 50 * time.Millisecond, time.Second
	restFactor             = 20
)

// A waitBudget belongs to the reader of one connection.
type waitBudget struct{ restsUntil time.Time }

type waitBudgetKey struct{}

// WithWaitBudget is for Config.Admit, with its context. If the connection can afford to wait, it calls wait with a context that bounds that.
func WithWaitBudget(ctx context.Context, wait func(context.Context)) {
	p := ctx.Value(waitBudgetKey{}).(*waitBudget)
	began := time.Now()
	if began.Before(p.restsUntil) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, longestWait)
	defer cancel()
	wait(ctx)
	if took := time.Since(began); took > briefWait {
		p.restsUntil = time.Now().Add(restFactor * took)
	}
}

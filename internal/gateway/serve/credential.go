package serve

import (
	"context"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// recheckInterval is how long a call may outlive its credential.
const recheckInterval = time.Second

// noWait is a context that has ended.
var noWait = func() context.Context {
	ctx, end := context.WithCancel(context.Background())
	end()
	return ctx
}()

// authenticate attaches the caller to ctx. It calls end if the credential expires, is revoked or
// loses a role or a group before ctx ends or release is called. That holds for every kind of call, because polls, awaited results
// and profiles stay open for as long as streams do. The first check may wait until waitCtx ends.
func (r *Rules) authenticate(ctx, waitCtx context.Context, authorization string, end context.CancelCauseFunc) (authenticated context.Context, release func()) {
	release = func() {}
	if r.Identify == nil {
		return ctx, release
	}
	caller := r.Identify(waitCtx, authorization)
	if caller.AuthFailure == nil {
		// Most calls end before the first check, and so need no goroutine.
		first := time.AfterFunc(recheckInterval, func() {
			defer end(api.ErrCredentialLapsed)
			ticks := time.Tick(recheckInterval)
			for ctx.Err() == nil && r.Identify(ctx, authorization).Keeps(caller) {
				select {
				case <-ticks:
				case <-ctx.Done():
				}
			}
		})
		release = func() { first.Stop() }
	}
	return api.WithCaller(ctx, caller), release
}

package engine

import (
	"context"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// getInstance reads an instance, if asked to once it has ended. A leader holds one
// read for a short while only, so a long wait is many of them.
func (e *Engine) getInstance(ctx context.Context, op *api.GetInstance, done func(*api.Response)) {
	req := &api.Request{Op: &api.Request_GetInstance{GetInstance: op}}
	if op.Await == nil {
		e.read(req, done)
		return
	}
	until := e.Runtime.Now() + time.Duration(op.Await.Timeout)*time.Millisecond
	var answered func(*api.Response)
	answered = func(response *api.Response) {
		left := (until - e.Runtime.Now()).Milliseconds()
		final := response.Code == api.Code_NOT_FOUND || response.GetInstance().GetSummary().GetState() != api.State_ACTIVE
		op.Await.Timeout = left
		switch {
		case final || left <= 0 || ctx.Err() != nil:
			done(response)
		case response.Code == api.Code_OK:
			e.read(req, answered)
		default:
			e.loop.After(retryBusyAfter, func() { e.read(req, answered) })
		}
	}
	e.read(req, answered)
}

// thenAwait returns what takes a start's answer, and passes on the instance's end instead.
// By then the start is stored, so whatever goes wrong is not a refusal.
func (e *Engine) thenAwait(ctx context.Context, await *api.Await, done func(*api.Response)) func(*api.Response) {
	until := e.Runtime.Now() + time.Duration(await.Timeout)*time.Millisecond
	return func(started *api.Response) {
		if started.Code != api.Code_OK {
			done(started)
			return
		}
		rest := &api.Await{Timeout: (until - e.Runtime.Now()).Milliseconds(), FetchVariables: await.FetchVariables}
		e.getInstance(ctx, &api.GetInstance{InstanceKey: started.Key, Await: rest}, func(response *api.Response) {
			switch response.GetInstance().GetSummary().GetState() {
			case api.State_COMPLETED:
			case api.State_TERMINATED:
				response = api.Failure(api.Code_UNKNOWN, "instance %d was started, and was cancelled before it had a result", started.Key)
			default:
				response = api.Failure(api.Code_UNKNOWN,
					"instance %d was started, and has no result yet: repeat this with the same request id to wait longer", started.Key)
			}
			response.Key = started.Key
			done(response)
		})
	}
}

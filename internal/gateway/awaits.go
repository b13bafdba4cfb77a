package gateway

import (
	"context"
	"sync/atomic"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// EndingAwaits returns a backend whose waits for an instance's end are answered as soon as end is called.
// A node that stops calls it, because such a wait may last an hour.
func EndingAwaits(engine api.Backend) (backend api.Backend, end func()) {
	open, end := context.WithCancel(context.Background())
	return endingAwaits{engine, open}, end
}

type endingAwaits struct {
	engine api.Backend
	open   context.Context
}

func (b endingAwaits) Submit(ctx context.Context, req *api.Request, done func(*api.Response)) {
	if !req.Awaits() {
		b.engine.Submit(ctx, req, done)
		return
	}
	var answered atomic.Bool
	answer := func(response *api.Response) {
		if !answered.Swap(true) {
			done(response)
		}
	}
	isStart := req.GetStart() != nil
	forget := context.AfterFunc(b.open, func() {
		if isStart {
			answer(api.Failure(api.Code_UNKNOWN, "this node is stopping, and the instance may have been started: repeat this with the same request id"))
		} else {
			answer(api.Failure(api.Code_UNAVAILABLE, "this node is stopping: ask another"))
		}
	})
	b.engine.Submit(ctx, req, func(response *api.Response) {
		forget()
		answer(response)
	})
}

package frontend

import (
	"context"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// A node that has just started may not have heard of a job type's limit. So it serves no poll until its cache of the catalog
// has settled, or else for pollsAwaitCatalog, since jobs must not depend on the catalog. After that it refuses
// polls only if it knows that it is behind.
const pollsAwaitCatalog, retryPollAfter = 3 * time.Second, 20 * time.Millisecond

// poll hands a request for jobs to the dispatcher.
func (f *Frontend) poll(ctx context.Context, op *api.ActivateJobs, done func(*api.Response)) {
	if !f.queuedPolls.admit(1, maxQueuedPolls) {
		done(tooManyRequests(true))
		return
	}
	f.Loop.Post(func() { f.dispatchPoll(ctx, op, done) })
}

func (f *Frontend) dispatchPoll(ctx context.Context, op *api.ActivateJobs, done func(*api.Response)) {
	if !f.Settled() && f.Runtime.Now() < f.startedAt+pollsAwaitCatalog {
		f.Loop.After(retryPollAfter, func() { f.dispatchPoll(ctx, op, done) })
		return
	}
	f.queuedPolls.release(1)
	switch {
	case op.IsSignOfLife():
		f.Dispatcher.NoteWorker(op)
		done(&api.Response{Result: &api.Response_Jobs{Jobs: new(api.Jobs)}})
	case !f.Settled() && f.Gossip.IsBehind():
		done(api.Failure(api.Code_UNAVAILABLE, "this node has just started, and is still fetching the catalog: ask another for jobs"))
	default:
		f.Dispatcher.Activate(ctx, op, done)
	}
}

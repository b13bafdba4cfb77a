package frontend

import (
	"cmp"
	"context"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// maxAwaitPause is the longest pause before a wait that a shard had no room for is tried again.
const maxAwaitPause = 3 * time.Second

// getInstance reads an instance or its journal, and first waits for its end or its next events if asked to.
func (f *Frontend) getInstance(ctx context.Context, req *api.Request, done func(*api.Response)) {
	await := cmp.Or(req.GetGetInstance().GetAwait(), req.GetGetJournal().GetAwait())
	if await == nil {
		f.read(req, done)
		return
	}
	isFinal := hasEnded
	if req.GetGetJournal() != nil {
		isFinal = hasNews
	}
	f.awaitEnd(ctx, await, isFinal, func(answered func(*api.Response)) { f.read(req, answered) }, done)
}

func hasEnded(response *api.Response) bool {
	return response.GetInstance().GetSummary().GetState().Ended()
}

func hasNews(response *api.Response) bool {
	return response.Code == api.Code_INVALID_STATE || response.Code == api.Code_OK && !response.GetJournal().IsQuiet()
}

// awaitEnd repeats a read that carries await, because a leader holds one for a short time only. Those that fail come
// ever more slowly, because the waits that no shard has room for would otherwise keep the control loop busy. An
// instance that is too wide to be read is waited for all the same, since it has no waits left once it has ended.
func (f *Frontend) awaitEnd(ctx context.Context, await *api.Await, isFinal func(*api.Response) bool, read func(answered func(*api.Response)), done func(*api.Response)) {
	until := f.Runtime.Now() + time.Duration(await.Timeout)*time.Millisecond
	pause := retryBusyAfter
	var answered func(*api.Response)
	readAgain := func() {
		await.Timeout = (until - f.Runtime.Now()).Milliseconds()
		read(answered)
	}
	answered = func(response *api.Response) {
		left := (until - f.Runtime.Now()).Truncate(time.Millisecond)
		final := response.Code == api.Code_NOT_FOUND || isFinal(response)
		switch {
		case final || left <= 0 || ctx.Err() != nil:
			done(response)
		case response.Code == api.Code_OK:
			pause = retryBusyAfter
			readAgain()
		default:
			wait := min(pause, left)
			pause = min(2*pause, maxAwaitPause)
			f.Loop.After(wait, readAgain)
		}
	}
	read(answered)
}

// thenAwait wraps the callback of a start, so that it gets the instance's result instead. By then the
// start is stored, so whatever goes wrong is UNKNOWN and not a refusal. If there will never be a result, the shard refuses the next repeat.
func (f *Frontend) thenAwait(ctx context.Context, await *api.Await, done func(*api.Response)) func(*api.Response) {
	until := f.Runtime.Now() + time.Duration(await.Timeout)*time.Millisecond
	return func(started *api.Response) {
		if started.Code != api.Code_OK || started.GetInstance() != nil {
			done(started)
			return
		}
		rest := &api.Await{Timeout: (until - f.Runtime.Now()).Milliseconds(), FetchVariables: await.FetchVariables}
		f.getInstance(ctx, &api.Request{Op: &api.Request_GetInstance{GetInstance: &api.GetInstance{InstanceKey: started.Key, Await: rest}}}, func(response *api.Response) {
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

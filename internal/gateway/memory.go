package gateway

import (
	"context"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// RequestCopies is how many copies of a request a node holds until it answers: the decoded request,
// and the command that is made from it.
const RequestCopies = 2

// NoMemory is the refusal of a request for which the node's memory budget has no room.
func NoMemory() *api.Response {
	return api.NoRoomForWrite(api.Reason_NODE_FULL, "this node has no memory for more requests")
}

// OneDeploymentAtATime returns a backend that lets engine parse only one deployment at a time. The
// engine parses on the caller's goroutine, and that takes many times the files' size in memory.
// One whose caller leaves while it waits is dropped, since no account pays for it any more.
func OneDeploymentAtATime(engine api.Backend) api.Backend {
	return &deploymentQueue{engine: engine, parsing: make(chan struct{}, 1)}
}

type deploymentQueue struct {
	engine  api.Backend
	parsing chan struct{}
}

func (q *deploymentQueue) Submit(ctx context.Context, req *api.Request, done func(*api.Response)) {
	if req.GetDeploy() != nil {
		select {
		case q.parsing <- struct{}{}:
			defer func() { <-q.parsing }()
		case <-ctx.Done():
			done(api.RefuseForNow(api.Code_UNAVAILABLE, "the call ended while this node was parsing other deployments"))
			return
		}
	}
	q.engine.Submit(ctx, req, done)
}

package gateway

import (
	"context"
	"sync"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// RequestCopies is how many copies of a request a node holds until it answers: the decoded request,
// and the command that is made from it.
const RequestCopies = 2

// NoMemory is the refusal of a request for which the node's memory budget has no room.
func NoMemory() *api.Response {
	return api.RefuseForNow(api.Code_RESOURCE_EXHAUSTED, "this node has no memory for more requests")
}

// OneDeploymentAtATime returns a backend that lets engine parse only one deployment at a time. The
// engine parses on the caller's goroutine, and that takes many times the files' size in memory.
func OneDeploymentAtATime(engine api.Backend) api.Backend { return &deploymentQueue{engine: engine} }

type deploymentQueue struct {
	engine  api.Backend
	parsing sync.Mutex
}

func (q *deploymentQueue) Submit(ctx context.Context, req *api.Request, done func(*api.Response)) {
	if req.GetDeploy() != nil {
		q.parsing.Lock()
		defer q.parsing.Unlock()
	}
	q.engine.Submit(ctx, req, done)
}

package frontend

import (
	"sync/atomic"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// Raft's messages share their loops with clients' requests, so nothing of a client's may be posted
// there before it has been weighed. A request that is one call to a shard is weighed as that call. These
// bound the others, in the units of weigh. Those that go on to make reads leave a part of maxReadLoad to the rest.
const (
	// maxAwaitLoad bounds the requests that wait for an instance's end. Reads are refused from maxAwaitLoadForReads
	// on, so that the role read cannot have all starts refused that await their result.
	maxAwaitLoad, maxAwaitLoadForReads = 30_000, 25_000
	// maxGatherLoad bounds the reads of many shards or nodes.
	maxGatherLoad = 20_000
	// maxQueuedPolls bounds the polls that the control loop has not come to yet.
	maxQueuedPolls = 10_000
	// maxDeploying bounds the bytes of the deployments that are under way. Those up to smallDeployment have as much room again.
	maxDeploying, smallDeployment = 4 << 20, 64 << 10
)

// A load is the weight of some kind of request that a node has under way. It is safe on any goroutine.
type load struct{ weight atomic.Int64 }

// admit adds a weight unless the load would then exceed limit. A lone request is admitted whatever it weighs.
func (l *load) admit(weight, limit int64) bool {
	if total := l.weight.Add(weight); total > limit && total > weight {
		l.release(weight)
		return false
	}
	return true
}

func (l *load) release(weight int64) { l.weight.Add(-weight) }

// admitUntilDone admits a request until the function that it returns is called in place of done. If there is
// no room, it refuses the request and returns nil.
func (l *load) admitUntilDone(req *api.Request, limit int64, done func(*api.Response)) func(*api.Response) {
	weight := weigh(req.SizeVT() - len(req.GetStart().GetVariables()))
	if !l.admit(weight, limit) {
		done(tooManyRequests(req.Role() != api.RoleRead))
		return nil
	}
	return func(response *api.Response) {
		l.release(weight)
		done(response)
	}
}

// admitDeployment comes before the parsing, which no queue orders and no deadline ends. It returns nil if there is no room.
func (f *Frontend) admitDeployment(op *api.Deploy) (release func()) {
	limit := int64(maxDeploying)
	size := int64(op.SizeVT())
	if size <= smallDeployment {
		limit *= 2
	}
	if !f.deployments.admit(size, limit) {
		return nil
	}
	return func() { f.deployments.release(size) }
}

// admitLocalRead is like admitUntilDone for a read that needs no shard. It counts among the node's other reads.
func (f *Frontend) admitLocalRead(bytes int, done func(*api.Response)) func(*api.Response) {
	weight := weigh(bytes)
	finish := func(response *api.Response) {
		f.calls.readLoad.Add(-weight)
		done(response)
	}
	if f.calls.readLoad.Add(weight) > maxReadLoad {
		finish(tooManyRequests(false))
		return nil
	}
	return finish
}

// CallsUnderWay leaves out the writes that wait for a shard which is down.
func (f *Frontend) CallsUnderWay() int64 { return f.calls.load.Load() + f.calls.readLoad.Load() }

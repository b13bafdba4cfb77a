package gateway

import (
	"context"
	"hash/maphash"
	"sync"
	"sync/atomic"
	"time"

	"github.com/millrace-io/millrace/internal/flow"
	"github.com/millrace-io/millrace/internal/schema/api"
)

const (
	// The load shedder has room for the requests that the node has lately answered in shedWindow, within these bounds. The second is for each core.
	shedWindow          = 100 * time.Millisecond
	leastRoom, mostRoom = 64, 1000
	// heldBackFor is how long the starts of a source are held back after a refusal.
	heldBackFor = time.Second
)

// A loadShedder keeps starts from taking the connections and calls that running instances need.
//
// The problem: a REST client has only so many connections, and a gRPC connection only so many calls. A shard lets a backlog
// of seconds form before it has found its level. That takes them all, and every further request then waits in the
// client, where the node can neither refuse it nor prefer it.
//
// The rule: once a caller's starts of a process have been refused for overload, they pass only while the node has few requests
// open. The others are refused before any check or look-up. That lasts for as long as it keeps the node busy.
type loadShedder struct {
	next  api.Backend
	cores int64
	busy  func() bool
	// taken and answered count the requests that do not wait on purpose.
	taken, answered atomic.Int64
	seed            maphash.Seed
	opened          time.Time

	mu sync.Mutex
	// heldBack is by a hash of the source. One that loses its slot to another is let through, until it is refused again.
	heldBack [256]heldSource
	// room was measured at measuredAt, when so many had been answered.
	room, answeredThen int64
	measuredAt         time.Duration
}

type heldSource struct {
	hash  uint64
	until time.Duration
}

// A source is a caller's requests of one kind. The starts of each process, as the caller names it, are a kind of their own.
type source struct {
	caller, tenant, operation, process string
	definition                         uint64
}

func sourceOf(ctx context.Context, req *api.Request) source {
	return source{api.Actor(ctx), req.Tenant, req.Operation(), req.GetStart().GetProcessId(), req.GetStart().GetDefinitionKey()}
}

var crowded = api.NoRoomForWrite(api.Reason_OVER_SHARE, "this process is over its share, and this node keeps its time for the instances that are running")

// WithLoadShedder returns a backend for the protocols that make one call for each request. busy says whether the node is short of CPU time.
func WithLoadShedder(next api.Backend, cores int, busy func() bool) api.Backend {
	return &loadShedder{next: next, cores: int64(cores), busy: busy, seed: maphash.MakeSeed(), opened: time.Now(), room: leastRoom}
}

func (d *loadShedder) Submit(ctx context.Context, req *api.Request, done func(*api.Response)) {
	if req.GetActivateJobs() != nil || req.Awaits() {
		d.next.Submit(ctx, req, done)
		return
	}
	var hash uint64
	if req.GetStart() != nil {
		hash = maphash.Comparable(d.seed, sourceOf(ctx, req))
		if d.turnsAway(hash) {
			done(crowded)
			return
		}
	}
	d.taken.Add(1)
	d.next.Submit(ctx, req, func(response *api.Response) {
		if response.Code != api.Code_RESOURCE_EXHAUSTED {
			d.answered.Add(1)
		} else {
			d.refused(hash, response.Reason)
		}
		done(response)
	})
}

// refused is given zero for a request that is no start.
func (d *loadShedder) refused(hash uint64, reason api.Reason) {
	d.taken.Add(-1)
	if hash != 0 && flow.IsOfProcess(reason) {
		d.mu.Lock()
		defer d.mu.Unlock()
		*d.slotOf(hash) = heldSource{hash, time.Since(d.opened) + heldBackFor}
	}
}

func (d *loadShedder) slotOf(hash uint64) *heldSource {
	return &d.heldBack[hash%uint64(len(d.heldBack))]
}

func (d *loadShedder) turnsAway(hash uint64) bool {
	now := time.Since(d.opened)
	d.mu.Lock()
	defer d.mu.Unlock()
	answered := d.answered.Load()
	if elapsed := now - d.measuredAt; elapsed >= shedWindow {
		d.room = min(max((answered-d.answeredThen)*int64(shedWindow)/int64(elapsed), leastRoom), mostRoom*d.cores)
		d.answeredThen = answered
		d.measuredAt = now
	}
	held := d.slotOf(hash)
	if held.hash != hash || now >= held.until || d.taken.Load()-answered < d.room {
		return false
	}
	if d.busy() {
		held.until = now + heldBackFor
	}
	return true
}

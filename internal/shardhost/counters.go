package shardhost

import (
	"github.com/millrace-io/millrace/internal/platform/knob"
	"sync"
	"sync/atomic"
	"time"

	"github.com/millrace-io/millrace/internal/platform/loop"
	"github.com/millrace-io/millrace/internal/raft/replica"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/shard"
	"github.com/millrace-io/millrace/internal/shardhost/quota"
	"github.com/millrace-io/millrace/internal/view"
)

// Counters sum what a node's shards did while it led them, so the counters of all nodes add up to the
// cluster's work. They are safe on any goroutine.
type Counters struct {
	Tenants quota.Usage

	mu    sync.Mutex
	tally shard.Tally
	// viewLags has the replicas whose views are behind, by shard, led here or not.
	viewLags map[uint64]uint64
	// queues has the last count of the queues of each shard that is led here. Its reports are never changed.
	queues map[uint64][]*api.JobQueue
	// totals has the last report of each shard that is led here.
	totals map[uint64]map[string]view.Total
	// lossesReported has a version for each shard that is led here, and has done its part after an accepted loss.
	lossesReported sync.Map
	// expiryLags has a duration for each shard that is led here, and whose expiry is behind.
	expiryLags sync.Map
	// lateUntil is when the last report of late timers lapses.
	lateUntil atomic.Int64
}

// Timers count as late from lateAfter on, which leaves them most of their 5 s. A report of that holds for lateFor,
// since a shard that is starved commits only now and then.
const lateAfter, lateFor = time.Second, 2 * time.Second

func (c *Counters) noteLateness(lateness time.Duration, runtime loop.Runtime) {
	if lateness > lateAfter {
		c.lateUntil.Store(int64(runtime.Now() + lateFor))
	}
}

// TimersAreLate reports whether the timers of some shard have just been found to be well behind.
func (c *Counters) TimersAreLate(runtime loop.Runtime) bool {
	return runtime.Now() < time.Duration(c.lateUntil.Load())
}

func (c *Counters) add(t *shard.Tally) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.tally.Add(t)
	for _, fired := range t.Timers {
		if fired > 0 {
			knob.LastEnd.Store(time.Now().UnixMilli())
			break
		}
	}
}

// Tally returns the sum since the node started.
func (c *Counters) Tally() shard.Tally {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.tally
}

func (c *Counters) setViewLag(shard, changes uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.viewLags == nil {
		c.viewLags = map[uint64]uint64{}
	}
	c.viewLags[shard] = changes
	if changes == 0 {
		delete(c.viewLags, shard)
	}
}

// ViewLag returns how many commits the view of a replica has yet to take in.
func (c *Counters) ViewLag(shard uint64) uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.viewLags[shard]
}

func (c *Counters) setExpiryLag(shard uint64, lag time.Duration) {
	if lag == 0 {
		c.expiryLags.Delete(shard)
	} else {
		c.expiryLags.Store(shard, lag)
	}
}

// ExpiryLag returns for how long the oldest data of a shard that is led here has been due for deletion.
func (c *Counters) ExpiryLag(shard uint64) time.Duration {
	stored, _ := c.expiryLags.Load(shard)
	lag, _ := stored.(time.Duration)
	return lag
}

func (c *Counters) setQueues(shard uint64, report []*api.JobQueue) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.queues == nil {
		c.queues = map[uint64][]*api.JobQueue{}
	}
	c.queues[shard] = report
	if len(report) == 0 {
		delete(c.queues, shard)
	}
}

// Queues returns the jobs that wait for a worker on those of some replicas that lead.
func (c *Counters) Queues(replicas []replica.Status) []*api.JobQueue {
	c.mu.Lock()
	defer c.mu.Unlock()
	var all []*api.JobQueue
	for _, r := range replicas {
		if r.Leading {
			all = append(all, c.queues[r.Group]...)
		}
	}
	return api.MergeQueues(all)
}

func (c *Counters) setTotals(shard uint64, report map[string]view.Total) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.totals == nil {
		c.totals = map[uint64]map[string]view.Total{}
	}
	c.totals[shard] = report
	if report == nil {
		delete(c.totals, shard)
	}
}

// Totals adds up, by process, the instances and incidents on those of some replicas that lead.
func (c *Counters) Totals(replicas []replica.Status) map[string]view.Total {
	c.mu.Lock()
	defer c.mu.Unlock()
	all := map[string]view.Total{}
	for _, r := range replicas {
		for id, total := range c.totals[r.Group] {
			if r.Leading {
				all[id] = all[id].Plus(total)
			}
		}
	}
	return all
}

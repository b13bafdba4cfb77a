package scheduler

import (
	"time"
)

// The pace of expiry.
//
// The problem: data expires at whole seconds, on all shards at once. At full speed that would take every core for a part
// of each second, and after an outage for minutes.
//
// So a batch grows with the time for which the work has been due, which spreads a second's work over that second at any rate.
// While the node is crowded or starts are refused, the batches stay small, and expiry falls behind. It hurries only when the disk needs it to.
const (
	fewestSweeps, crowdedSweeps, mostSweeps = 16, 64, 2 * sweepsPerBatch
	lagPerSweep                             = 8 * time.Millisecond
	// One more batch may be on its way for each lagPerBatch, which distant replicas need.
	lagPerBatch, mostExpiryBatches = 3 * time.Second, 8
)

// An expiryPace says how many batches may be on their way, and how many sweeps each has.
type expiryPace struct {
	batches int
	size    uint32
}

// ExpiryLag returns for how long the oldest data has been due for deletion.
func (t *Scheduler) ExpiryLag(now int64) time.Duration {
	return time.Duration(now-min(now, t.Shard.Pending().NextExpiry)) * time.Millisecond
}

func (t *Scheduler) expiryPace(now int64) expiryPace {
	lag := t.ExpiryLag(now)
	size := uint32(min(mostSweeps, fewestSweeps+lag/lagPerSweep))
	switch {
	case t.Shard.Meta.DiskLow || t.Shard.Meta.DiskNearlyFull:
		return expiryPace{backlogBatches, sweepsPerBatch}
	case t.Env.Crowded() || t.Env.Pace().RefusesStarts:
		return expiryPace{1, min(size, crowdedSweeps)}
	default:
		return expiryPace{int(min(mostExpiryBatches, 1+lag/lagPerBatch)), size}
	}
}

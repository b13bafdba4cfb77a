package shardhost

import (
	"math"

	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard"
)

// Pending describes what a shard has yet to do. Times are in Unix milliseconds.
type Pending struct {
	// Busy says that the shard will change without another request, and without its clock moving on.
	Busy bool
	// NextTimer is a lower bound on when the first timer is due, or shard.Never.
	NextTimer int64
	// JobTypes has the types of the open jobs, leased or not.
	JobTypes []string
}

// Probe logs a command that does nothing, and reports what is pending after it. The command brings a fresh
// timestamp, so the leader notices at once that its clock has been moved. If the term ends meanwhile, done
// is never called.
func (h *Host) Probe(done func(Pending)) {
	if h.leader == nil {
		done(Pending{Busy: true})
		return
	}
	h.leader.Propose(new(record.Command), func(applied bool) {
		nextTimer := int64(shard.Never)
		for _, q := range h.Shard.TimerQueues() {
			nextTimer = min(nextTimer, q.Next)
		}
		busy := !applied || h.Shard.Pending().Delivering || nextTimer <= h.Shard.Now() || h.hasEnvelopes() || h.wantsBindings() ||
			h.leader.scheduler.LacksSchedules() || h.Shard.NextBatch(0) != nil
		done(Pending{Busy: busy, NextTimer: nextTimer, JobTypes: h.Shard.JobTypes(math.MaxInt)})
	})
}

// Time implements replica.Timed. It returns the latest timestamp in the shard's log.
func (h *Host) Time() int64 { return h.Shard.Now() }

func (h *Host) hasEnvelopes() (found bool) {
	h.Shard.Outbox(keys.Range{Last: keys.Slots - 1}, nil, func(*record.Envelope) bool {
		found = true
		return false
	})
	return found
}

func (h *Host) wantsBindings() bool {
	for range h.Shard.WantedBindings {
		return true
	}
	return false
}

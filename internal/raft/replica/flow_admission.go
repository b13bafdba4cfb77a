package replica

import (
	"sync/atomic"
	"time"

	"github.com/millrace-io/millrace/internal/platform/loop"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/storage/store"
)

// The signs of trouble, each of which comes before the trouble itself. Starts are
// refused on the first of them, since every start brings several steps after it.
// Other writes are refused only to keep the queue bounded.
const (
	// A storm makes timers late whatever else goes on, so this is half of their bound.
	startLateness  = 2500 * time.Millisecond
	startSublevels = 20

	writeDelay  = 2 * time.Second
	writeQueued = 32 << 20
	largeWrite  = 32 << 10

	// currentDelay is how far behind a replica may be and still count as caught up.
	currentDelay = time.Second
	unfitDelay   = 2 * time.Second

	// A disk crawls after two slow syncs in a row, or during one that is stuck.
	slowSync, stuckSync = 250 * time.Millisecond, time.Second
	slowFor             = 5 * time.Second

	// Below the lesser of these, the disk is nearly full.
	reserveBytes, reserveShare = 1 << 30, 10
)

// vitals are what the apply loop last said of itself.
type vitals struct {
	store.Health
	// backedUp says that checkpoints are not keeping up.
	backedUp bool
}

// pace measures how long entries wait to be applied, by following one at a time.
type pace struct {
	// The entry being followed, if any, and since when.
	mark   uint64
	markAt time.Duration
	// briskAt is when one last came through quickly, and caughtUp says that one has
	// come through at all.
	briskAt  time.Duration
	caughtUp bool
}

// forget drops a mark that a new leader may never commit.
func (p *pace) forget() { p.mark = 0 }

func (rn *raftNode) measureDelay() {
	now := rn.host.Runtime.Now()
	if rn.pace.mark != 0 && rn.applied < rn.pace.mark {
		return
	}
	if rn.pace.mark == 0 || now-rn.pace.markAt < rn.briskDelay() {
		rn.pace.briskAt = now
	}
	if rn.leader != 0 && (rn.applied >= rn.committed || rn.pace.mark != 0 && now-rn.pace.markAt < currentDelay) {
		rn.pace.caughtUp = true
	}
	rn.pace.mark = rn.committed
	rn.pace.markAt = now
	if rn.leading {
		rn.pace.mark = rn.appended
	}
	if rn.applied >= rn.pace.mark {
		rn.pace.mark = 0
	}
}

func (rn *raftNode) briskDelay() time.Duration {
	if rn.host.bursting() {
		return stormDelay
	}
	return busyDelay
}

func (rn *raftNode) delay() time.Duration {
	if rn.pace.mark == 0 {
		return 0
	}
	return rn.host.Runtime.Now() - rn.pace.markAt
}

func (rn *raftNode) current() bool { return rn.pace.caughtUp && rn.delay() < currentDelay }

func (rn *raftNode) busy() bool { return rn.host.Runtime.Now()-rn.pace.briskAt > busyFor }

// refusal says why a write cannot be taken now, or is empty.
func (rn *raftNode) refusal(call *wire.Call) string {
	delay := rn.delay()
	switch {
	case delay > writeDelay || rn.intake.queuedSize > writeQueued:
		return "its queue is full"
	case rn.replica.vitals.backedUp && len(call.Body) > largeWrite:
		return "its disk is not keeping up"
	case call.Kind != wire.Call_START:
		return ""
	case time.Duration(rn.replica.applier.lateness.Load()) > startLateness:
		return "its timers are running late"
	case rn.replica.vitals.backedUp || rn.replica.vitals.L0Sublevels > startSublevels:
		return "its disk is not keeping up"
	case rn.host.disk.nearlyFull.Load():
		return "its disk is nearly full"
	case !rn.intake.throttle.admit(delay):
		return "it has more work than it can do in time"
	default:
		return ""
	}
}

func (rn *raftNode) fit() bool { return rn.unfitness() == "" }

// unfitness says why another replica had better lead, or is empty.
func (rn *raftNode) unfitness() string {
	switch now := rn.host.Runtime.Now(); {
	case rn.replica.logOnly:
		return "it has the log, and is still fetching the rest"
	case rn.replica.breaker.stopped():
		return "it has stopped after a panic"
	case rn.host.resigned:
		return "its node is stopping"
	case now < rn.host.disk.slowUntil || rn.host.writing && now-rn.host.disk.writeBegan > stuckSync:
		return "its disk is slow"
	case rn.delay() > unfitDelay && rn.applied < rn.handed:
		return "it is behind in applying the log"
	case rn.intake.timeless > stuckTicks:
		return "it cannot find a majority of clocks that agree"
	default:
		return ""
	}
}

// LogWrites counts the batches written to the log, each with its fsync.
type LogWrites struct {
	Syncs    uint64
	SyncTime time.Duration
}

// LogWrites returns the count since the host started.
func (h *Host) LogWrites() LogWrites { return h.disk.LogWrites }

type diskWatch struct {
	LogWrites
	writeBegan, slowUntil time.Duration
	wasSlow               bool
	// nearlyFull is shared with the other loops.
	nearlyFull atomic.Bool
}

func (d *diskWatch) wrote(took, now time.Duration) {
	if took > stuckSync || took > slowSync && d.wasSlow {
		d.slowUntil = now + slowFor
	}
	d.wasSlow = took > slowSync
	d.Syncs = d.Syncs + 1
	d.SyncTime = d.SyncTime + took
}

func (h *Host) watchFreeSpace() {
	look := func() {
		usage, err := h.Store.FS.GetDiskUsage(h.Dir)
		nearlyFull := err == nil && usage.AvailBytes < min(reserveBytes, usage.TotalBytes/reserveShare)
		h.Loop.Post(func() { h.disk.nearlyFull.Store(nearlyFull) })
	}
	h.syncLoop.Post(look)
	loop.Every(h.syncLoop, time.Second, look)
}

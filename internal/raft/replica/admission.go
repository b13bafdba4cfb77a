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
	crawlsFor           = 5 * time.Second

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

func (r *run) notePace() {
	now := r.host.Runtime.Now()
	if r.mark != 0 && r.applied < r.mark {
		return
	}
	if r.mark == 0 || now-r.markAt < r.briskDelay() {
		r.briskAt = now
	}
	if r.leader != 0 && (r.applied >= r.committed || r.mark != 0 && now-r.markAt < currentDelay) {
		r.caughtUp = true
	}
	r.mark = r.committed
	r.markAt = now
	if r.leading {
		r.mark = r.appended
	}
	if r.applied >= r.mark {
		r.mark = 0
	}
}

func (r *run) briskDelay() time.Duration {
	if r.host.bursting() {
		return stormDelay
	}
	return busyDelay
}

func (r *run) delay() time.Duration {
	if r.mark == 0 {
		return 0
	}
	return r.host.Runtime.Now() - r.markAt
}

func (r *run) current() bool { return r.caughtUp && r.delay() < currentDelay }

func (r *run) busy() bool { return r.host.Runtime.Now()-r.briskAt > busyFor }

// refusal says why a write cannot be taken now, or is empty.
func (r *run) refusal(call *wire.Call) string {
	delay := r.delay()
	switch {
	case delay > writeDelay || r.queuedSize > writeQueued:
		return "its queue is full"
	case r.vitals.backedUp && len(call.Body) > largeWrite:
		return "its disk is not keeping up"
	case call.Kind != wire.Call_START:
		return ""
	case time.Duration(r.applier.lateness.Load()) > startLateness:
		return "its timers are running late"
	case r.vitals.backedUp || r.vitals.L0Sublevels > startSublevels:
		return "its disk is not keeping up"
	case r.host.disk.nearlyFull.Load():
		return "its disk is nearly full"
	case !r.throttle.admit(delay):
		return "it has more work than it can do in time"
	default:
		return ""
	}
}

func (r *run) fit() bool { return r.unfitness() == "" }

// unfitness says why another replica had better lead, or is empty.
func (r *run) unfitness() string {
	switch now := r.host.Runtime.Now(); {
	case r.hollow:
		return "it has the log, and is still fetching the rest"
	case r.breaker.stopped():
		return "it has stopped after a panic"
	case r.host.resigned:
		return "its node is stopping"
	case now < r.host.disk.crawlsUntil || r.host.writing && now-r.host.disk.writeBegan > stuckSync:
		return "its disk is slow"
	case r.delay() > unfitDelay && r.applied < r.handed:
		return "it is behind in applying the log"
	case r.timeless > stuckTicks:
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
	writeBegan, crawlsUntil time.Duration
	wasSlow                 bool
	// nearlyFull is shared with the other loops.
	nearlyFull atomic.Bool
}

func (d *diskWatch) wrote(took, now time.Duration) {
	if took > stuckSync || took > slowSync && d.wasSlow {
		d.crawlsUntil = now + crawlsFor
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

package replica

import (
	"time"

	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/storage/store"
)

// The files named flow*.go hold all of this package's load heuristics. No guarantee of safety depends
// on them. The rest of the package uses them only through the methods of three types:
//
//   - flowControl, one for each raftNode, measures the apply delay and admits or refuses calls.
//   - applyScheduler, one for each applier, decides which apply loop gets the processor first.
//   - nodeLoad, one for each Host, is what the apply loops know of each other.

// Starts are refused at the first sign of overload, because every start brings several steps after it.
// Other writes are refused only to keep the queue bounded.
const (
	// A storm makes timers late whatever else goes on, so this is half of their bound.
	startLateness  = 2500 * time.Millisecond
	startSublevels = 20

	writeDelay  = 2 * time.Second
	writeQueued = 32 << 20
	largeWrite  = 32 << 10

	// currentDelay is how far behind a replica may be and still count as caught up, and unfitDelay as fit to lead.
	currentDelay = time.Second
	unfitDelay   = 2 * time.Second
)

// vitals are what the apply loop last reported about its store.
type vitals struct {
	store.Health
	// backedUp says that checkpoints are not keeping up.
	backedUp bool
}

// flowControl belongs to the control loop. It measures how long entries wait to be applied by
// following one at a time.
type flowControl struct {
	node *raftNode
	// sample is the entry that is being followed since sampledAt, or zero.
	sample    uint64
	sampledAt time.Duration
	// quickAt is when an entry last came through quickly.
	quickAt time.Duration
	// caughtUp says that the replica has been level with its leader at some time.
	caughtUp bool
	throttle throttle
}

// onNewTerm drops a sample that the new leader may never commit.
func (f *flowControl) onNewTerm() { f.sample = 0 }

// onLeadWon forgives the delay so far: the entries waited for write sets, not for the processor.
func (f *flowControl) onLeadWon() { f.quickAt = f.node.host.Runtime.Now() }

func (f *flowControl) onLeadLost() { f.throttle = throttle{} }

func (f *flowControl) tick() {
	f.measureDelay()
	f.node.replica.applier.scheduler.priority.Store(f.applyPriority())
}

func (f *flowControl) tickLeader() {
	busy := f.node.host.Runtime.Now()-f.quickAt > busyFor
	f.throttle.tick(busy)
}

// measureDelay takes the next sample, once the last one has been applied.
func (f *flowControl) measureDelay() {
	rn := f.node
	now := rn.host.Runtime.Now()
	if f.sample != 0 && rn.applied < f.sample {
		return
	}
	if f.sample == 0 || now-f.sampledAt < f.quickDelay() {
		f.quickAt = now
	}
	if rn.leader != 0 && (rn.applied >= rn.committed || f.sample != 0 && now-f.sampledAt < currentDelay) {
		f.caughtUp = true
	}
	f.sample = rn.committed
	f.sampledAt = now
	if rn.leading {
		f.sample = rn.appended
	}
	if rn.applied >= f.sample {
		f.sample = 0
	}
}

func (f *flowControl) quickDelay() time.Duration {
	if f.node.host.load.bursting() {
		return stormDelay
	}
	return busyDelay
}

// delay returns how long the sampled entry has waited.
func (f *flowControl) delay() time.Duration {
	if f.sample == 0 {
		return 0
	}
	return f.node.host.Runtime.Now() - f.sampledAt
}

func (f *flowControl) current() bool { return f.caughtUp && f.delay() < currentDelay }

func (f *flowControl) tooFarBehindToLead() bool { return f.delay() > unfitDelay && f.node.applying() }

// admitsUrgentRead is for a read that a refusal waits for, which must be answered promptly or not at all.
func (f *flowControl) admitsUrgentRead() bool { return f.delay() <= burstDelay }

// refusal says why a write cannot be taken now, or is empty.
func (f *flowControl) refusal(call *wire.Call) string {
	r := f.node.replica
	delay := f.delay()
	switch {
	case delay > writeDelay || f.node.leadership.proposals.bytes > writeQueued:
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
	case !f.throttle.admit(delay):
		return "it has more work than it can do in time"
	default:
		return ""
	}
}

package handoff

import "time"

// A Stage says how close a node is to taking its part in the successors. The values are sent
// between nodes, and a greater one is closer.
type Stage int32

const (
	// Stalled means that the node is making no progress.
	Stalled Stage = iota
	// Copying means that it is behind the parent's log, and is catching up.
	Copying
	// Current means that it keeps up with the log, and that its successors are founded.
	Current
	// Ready means that it has also written a checkpoint recently, so that a fork will be quick.
	Ready
)

func (s Stage) String() string { return [...]string{"stalled", "copying", "current", "ready"}[s] }

// checkpointTTL is how long a request for a checkpoint counts as recent.
const checkpointTTL = 10 * time.Second

// Local describes a node's copy of the parent, and the successors on that node.
type Local struct {
	// CanReceive says that the successors run, have verified their disks, and have room for the state.
	CanReceive bool
	// CaughtUp says that the copy keeps up with the parent's log. If not, Advancing says that it gains.
	CaughtUp, Advancing bool
	// Applied is the copy's last applied entry, and Checkpointed the last one in its files.
	Applied, Checkpointed uint64
}

// A Participant is the part in one move of a node that is to hold a successor. The shard pauses
// between the seal and the successors' elections, and a fork must first write all that the store
// holds in memory. So the leader asks each participant for a checkpoint just before it seals.
type Participant struct {
	// requestedAt is when the leader last asked, or zero. The checkpoint must reach requiredIndex.
	requestedAt   time.Duration
	requiredIndex uint64
}

// OnCheckpointRequest reports whether the node has yet to write the checkpoint. Repeated requests
// keep the index of the first one, because a busy store would never catch up with a moving target.
func (p *Participant) OnCheckpointRequest(now time.Duration, local Local) (mustWrite bool) {
	expired := now-p.requestedAt > checkpointTTL && local.Checkpointed >= p.requiredIndex
	if p.requestedAt == 0 || expired {
		p.requiredIndex = local.Applied
	}
	p.requestedAt = now
	return local.Checkpointed < p.requiredIndex
}

// Stage returns what the node is to report.
func (p *Participant) Stage(now time.Duration, local Local) Stage {
	switch {
	case !local.CanReceive:
		return Stalled
	case !local.CaughtUp && local.Advancing:
		return Copying
	case !local.CaughtUp:
		return Stalled
	case p.requestedAt == 0 || now-p.requestedAt > checkpointTTL || local.Checkpointed < p.requiredIndex:
		return Current
	default:
		return Ready
	}
}

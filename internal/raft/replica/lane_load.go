package replica

import (
	"slices"
	"sync"
	"time"

	"github.com/millrace-io/millrace/internal/flow"
	"github.com/millrace-io/millrace/internal/platform/lane"
	"github.com/millrace-io/millrace/internal/raft/leadership"
)

// A laneLoad is what one or more lanes ask of the node's cores, memory and links. A lane decides by its own as of now, and
// by that of the others as of their last ticks. So a node behaves alike however many lanes it has.
type laneLoad struct {
	leadership.Load
	// followersBacklog is the longest delay of the followers that have been level, and are now too far behind to lead.
	followersBacklog time.Duration
	// slowFollowers are those for which its leaders refuse starts. Lanes share the slice, so it is never changed.
	slowFollowers []flow.SlowFollower
	// ledSlots is how many slots it would lead after the loss of a machine, which is twice its share.
	ledSlots    float64
	storedBytes uint64
	// digesting counts the replicas that are hashing many rows.
	digesting int
	streaming bool
}

func (l *laneLoad) add(more laneLoad) {
	l.Load.Add(more.Load)
	l.followersBacklog = max(l.followersBacklog, more.followersBacklog)
	l.slowFollowers = slices.Concat(l.slowFollowers, more.slowFollowers)
	l.ledSlots += more.ledSlots
	l.storedBytes += more.storedBytes
	l.digesting += more.digesting
	l.streaming = l.streaming || more.streaming
}

// laneLoads has the latest of each lane.
type laneLoads struct {
	mu sync.Mutex
	of [lane.Most + 1]laneLoad
}

func (h *Host) ownLoad() laneLoad {
	l := laneLoad{Load: h.machine.Load(), streaming: h.Mesh.Streaming()}
	now := h.Runtime.Now()
	for _, r := range h.replicas {
		rn := r.node
		if rn != nil && !rn.leading && rn.flow.caughtUp && rn.flow.tooFarBehindToLead() {
			l.followersBacklog = max(l.followersBacklog, rn.flow.delay())
		}
		if r.classifier != nil && rn != nil && rn.leading {
			l.slowFollowers = rn.leadership.proposals.scheduler.AppendSlowFollowers(l.slowFollowers, now)
		}
		if r.classifier != nil && rn != nil && r.Move.ID == 0 {
			l.ledSlots += float64(r.Slots) * min(1, 2/float64(len(r.Replicas)))
		}
		if now < time.Duration(r.applier.digestsUntil.Load()) {
			l.digesting++
		}
		l.storedBytes += r.vitals.DiskBytes
	}
	return l
}

// exchangeLoad runs at each tick.
func (h *Host) exchangeLoad() {
	if len(h.hosts.lanes) == 1 {
		return
	}
	own := h.ownLoad()
	h.loads.mu.Lock()
	defer h.loads.mu.Unlock()
	h.loads.of[h.lane] = own
	h.otherLanes = laneLoad{}
	for id, load := range h.loads.of[:len(h.hosts.lanes)] {
		if lane.ID(id) != h.lane {
			h.otherLanes.add(load)
		}
	}
}

func (h *Host) wholeLoad() laneLoad {
	l := h.ownLoad()
	l.add(h.otherLanes)
	return l
}

func (h *Host) followersBacklog() time.Duration { return h.wholeLoad().followersBacklog }

// leadersPerCore returns how many shards of some size would share a core after the loss of a machine. Load comes in
// proportion to the slots, so a small piece from a split takes little from a large shard.
func (h *Host) leadersPerCore(slots uint32) float64 {
	return max(1, h.wholeLoad().ledSlots/float64(max(1, slots))/float64(max(1, h.Cores)))
}

func (h *Host) storesOutgrowMemory() bool {
	return h.WarmStores > 0 && h.wholeLoad().storedBytes > h.WarmStores
}

// hasCoreToDigest reports whether fewer replicas than cores are hashing many rows.
func (h *Host) hasCoreToDigest() bool { return h.wholeLoad().digesting < max(1, h.Cores) }

// isStreaming reports whether the node is sending a large message, which delays what any lane sends.
func (h *Host) isStreaming() bool { return h.otherLanes.streaming || h.Mesh.Streaming() }

package replica

import (
	"slices"

	"github.com/millrace-io/millrace/internal/raft/recovery"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/transport/mesh"
)

// A node that is told to stop first finds out which of its peers answer. Where one of a group's does and the other
// does not, it leaves a fence with the first, so that it can return without its mark. See fence.go in package recovery.

// shutdownNonce is the nonce of its probes. A peer writes to its log before it answers one, since a dead disk goes unnoticed on an idle node.
const shutdownNonce = 1

// Resign has the host pass on the lead of all its groups, take none again, and offer its fences. It is called until it
// reports that the host leads no group that another node could, and has no fence left to offer.
func (h *Host) Resign() (mayStop bool) {
	if !h.resigned {
		h.resigned = true
		h.answeredShutdownProbe = map[uint64]bool{}
		for _, r := range h.replicas {
			r.updateShutdownFence()
		}
	}
	return !slices.ContainsFunc(h.replicas, (*Replica).leadsWithOthers) && !slices.ContainsFunc(h.replicas, (*Replica).mayOweFence)
}

func (r *Replica) leadsWithOthers() bool {
	return r.serving() && !r.dormant() && slices.ContainsFunc(r.others(), func(peer uint64) bool { return !r.host.Mesh.Dead(peer) })
}

// mayOweFence reports whether exactly one peer is absent, or may yet turn out to be.
func (r *Replica) mayOweFence() bool {
	h := r.host
	present := slices.DeleteFunc(r.others(), h.isAbsentAtShutdown)
	unheard := slices.ContainsFunc(present, func(peer uint64) bool { return !h.answeredShutdownProbe[peer] })
	return r.mayOfferFence() && (len(present) == 1 || unheard)
}

// onShutdownProbe is both sides' part for a probe that may announce a shutdown.
func (h *Host) onShutdownProbe(from uint64, probe *wire.Probe) {
	switch {
	case probe.Nonce != shutdownNonce:
	case !probe.Answer:
		h.Log.RequestBatch()
	case h.resigned:
		h.answeredShutdownProbe[from] = true
	}
}

func (h *Host) isAbsentAtShutdown(peer uint64) bool {
	return h.resigned && h.Mesh.Dead(peer)
}

func (r *Replica) mayOfferFence() bool {
	return len(r.Replicas) == 3 && r.needsFences() && r.lifecycle.logReconciled() && !r.isObserver() && r.verified() && !r.shutdownFenceHeld
}

// updateShutdownFence offers the fence before a stop, and takes it back afterwards.
func (r *Replica) updateShutdownFence() {
	h := r.host
	if !h.resigned {
		r.sendProbes(r.recovery.SeekRelease())
	}
	if !h.resigned || !r.mayOfferFence() {
		return
	}
	purpose := recovery.Observe
	if slices.ContainsFunc(r.others(), h.isAbsentAtShutdown) {
		purpose = recovery.OfferFence
	}
	for _, peer := range r.others() {
		h.Mesh.Send(peer, mesh.Probe, mesh.Immediate, &wire.Probe{Group: r.ID, Purpose: wire.Probe_Purpose(purpose), Nonce: shutdownNonce})
	}
}

// takeOfferedFence asks for the fence that a probe offers. A node that is stopping too would only be missed for its release.
func (r *Replica) takeOfferedFence(from uint64, probe *wire.Probe) {
	if probe.Purpose == wire.Probe_OFFER_FENCE && !r.host.resigned && r.verified() {
		r.sendProbes([]recovery.Probe{r.recovery.FenceRequest(from)})
	}
}

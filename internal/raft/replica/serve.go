package replica

import "github.com/millrace-io/millrace/internal/schema/wire"

// Serve answers a call, if this node leads its group.
// A call that has an effect is taken only in the term that it names, which package router relies on to keep a refusal final.
func (h *Host) Serve(call *wire.Call, reply Reply) {
	r := h.byID[call.Group]
	inTerm := r != nil && r.node != nil && (!call.Kind.HasEffect() || call.Term == r.node.term)
	if r != nil && r.decision.Sealed {
		reply(&wire.Reply{Status: wire.Reply_MOVED})
	} else if r != nil && isSealedForUpgrade(r.controlState) {
		reply(&wire.Reply{Status: wire.Reply_NOT_LEADER})
	} else if inTerm && r.serving() {
		r.calls++
		r.node.serve(call, reply)
	} else if inTerm && r.node.leading && r.breaker.stopped() && (call.Kind == wire.Call_PING || call.Kind == wire.Call_OVERRIDE) {
		r.node.serve(call, reply) // The operator must be able to find a leader that serves nobody else.
	} else if r != nil && r.node != nil {
		reply(&wire.Reply{Status: wire.Reply_NOT_LEADER, Leader: r.node.leader, Term: r.node.term})
	} else {
		reply(&wire.Reply{Status: wire.Reply_NOT_LEADER})
	}
}

// LeadsIn returns the term in which this node leads a group, or zero. It may not serve yet, or any more.
func (h *Host) LeadsIn(id uint64) uint64 {
	if r := h.byID[id]; r != nil && r.node != nil && r.node.leading {
		return r.node.term
	}
	return 0
}

// Leader returns the node that this one takes for a group's leader, or zero.
func (h *Host) Leader(id uint64) uint64 {
	if r := h.byID[id]; r != nil && r.node != nil && !r.decision.Sealed && !isSealedForUpgrade(r.controlState) {
		return r.node.leader
	}
	return 0
}

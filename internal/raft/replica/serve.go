package replica

import "github.com/millrace-io/millrace/internal/schema/wire"

// Serve answers a call, if this node leads its group.
//
// The problem: a caller that has timed out sends its write again, and the earlier attempt may still be
// on its way.
//
// The invariant: once the log has answered an attempt, no earlier attempt can still take effect. So the
// answer is final, even if it is a refusal.
//
// To keep that, a write is taken only in the term that it names, and only if no later write of the same
// caller has arrived first. Calls for jobs follow the same rule among themselves, so that a frame which the
// network repeats leases nothing more.
func (h *Host) Serve(call *wire.Call, reply Reply) {
	r := h.byID[call.Group]
	ordered := call.Kind == wire.Call_WRITE || call.Kind == wire.Call_START || call.Kind == wire.Call_LEASE
	if r != nil && ordered {
		from := callSequence{caller: call.Caller, ofLeases: call.Kind == wire.Call_LEASE}
		if call.Id <= r.latestCalls[from] {
			reply(&wire.Reply{Status: wire.Reply_NOT_YET})
			return
		}
		r.latestCalls[from] = call.Id
	}
	if r != nil && r.decision.Sealed {
		reply(&wire.Reply{Status: wire.Reply_MOVED})
	} else if r != nil && isSealedForUpgrade(r.controlState) {
		reply(&wire.Reply{Status: wire.Reply_NOT_LEADER})
	} else if r != nil && r.serving() && (!ordered || call.Term == r.node.term) {
		r.calls++
		r.node.serve(call, reply)
	} else if r != nil && r.node != nil && r.node.leading && r.breaker.stopped() && (call.Kind == wire.Call_PING || call.Kind == wire.Call_OVERRIDE) {
		r.node.serve(call, reply) // The operator must be able to find a leader that serves nobody else.
	} else if r != nil && r.node != nil {
		reply(&wire.Reply{Status: wire.Reply_NOT_LEADER, Leader: r.node.leader, Term: r.node.term})
	} else {
		reply(&wire.Reply{Status: wire.Reply_NOT_LEADER})
	}
}

// A callSequence is the writes of one caller, or its calls for jobs.
type callSequence struct {
	caller   uint64
	ofLeases bool
}

// Leader returns the node that this one takes for a group's leader, or zero.
func (h *Host) Leader(id uint64) uint64 {
	if r := h.byID[id]; r != nil && r.node != nil && !r.decision.Sealed && !isSealedForUpgrade(r.controlState) {
		return r.node.leader
	}
	return 0
}

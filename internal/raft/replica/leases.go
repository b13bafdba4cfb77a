package replica

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/transport/mesh"
)

// Leases in a change of leader.
//
// The problem: leases are not logged, so the next leader would hand out the jobs that workers still hold.
//
// The steps:
//
//  1. A new leader keeps the calls for jobs back.
//  2. The leader of the term before sends it the leases, as soon as it hears from it.
//  3. The calls go on when those have come, when that leader is suspect, or after awaitLeasesFor. Leases that come later are dropped.
const (
	awaitLeasesFor = 500 * time.Millisecond
	// maxAwaitingLeases bounds the calls that are kept back. One more ends the wait.
	maxAwaitingLeases = 1024
)

// A leaseWait is a new leader's state in step 1.
type leaseWait struct {
	// from is the former leader, or zero if there is no wait.
	from  uint64
	until time.Duration
	calls []awaitingLease
	// passed is nil until the leases have come.
	passed []byte
}

type awaitingLease struct {
	body  []byte
	reply Reply
}

type leaderTerm struct{ leader, term uint64 }

// beginLeaseWait is called as the replica begins to lead.
func (rn *raftNode) beginLeaseWait() {
	if rn.former.term+1 == rn.term && rn.former.leader != rn.host.Self && rn.replica.classifier != nil {
		rn.leadership.leases = leaseWait{from: rn.former.leader, until: rn.host.Runtime.Now() + awaitLeasesFor}
	}
	rn.former = leaderTerm{rn.host.Self, rn.term}
}

// keepsBack reports whether a call has to wait.
func (rn *raftNode) keepsBack(call *wire.Call, reply Reply) bool {
	w := &rn.leadership.leases
	if w.from == 0 || call.Kind != wire.Call_LEASE {
		return false
	}
	w.calls = append(w.calls, awaitingLease{call.Body, reply})
	rn.reviewLeaseWait()
	return true
}

// reviewLeaseWait is step 3. The leases are taken only after the entries of earlier terms, which may end some.
func (rn *raftNode) reviewLeaseWait() {
	w := rn.leadership.leases
	switch a := rn.replica.applier; {
	case w.from == 0:
		return
	case w.passed != nil && rn.serving && rn.backlog.handed >= rn.leadership.firstIndex:
		a.withLeaser(func(l Leaser) { l.TakeLeases(w.passed) })
	case len(w.calls) > maxAwaitingLeases:
	case w.passed != nil || rn.host.Runtime.Now() < w.until && !rn.host.Mesh.Suspect(w.from):
		return
	}
	rn.leadership.leases = leaseWait{}
	for _, c := range w.calls {
		rn.enqueueRead(&wire.Call{Kind: wire.Call_LEASE, Body: c.body}, c.reply)
	}
}

func (w *leaseWait) onLeadLost() {
	for _, c := range w.calls {
		c.reply(&wire.Reply{Status: wire.Reply_NOT_LEADER})
	}
}

// noteOtherLeader has the state machine forget its leases, after step 2.
func (rn *raftNode) noteOtherLeader(leader, term uint64) {
	a := rn.replica.applier
	passes := rn.former == leaderTerm{rn.host.Self, term - 1} && rn.replica.classifier != nil
	rn.former = leaderTerm{leader, term}
	a.withLeaser(func(l Leaser) {
		if passes {
			leases := l.PassLeases()
			a.postToControl(func(r *Replica) {
				r.host.Mesh.SendBytes(leader, r.ID, mesh.Leases, mesh.Immediate, func(frame []byte) []byte {
					return append(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(frame, r.ID), term), leases...)
				})
			})
		}
		l.ForgetLeases()
	})
}

func (h *Host) receiveLeases(from uint64, payload []byte) {
	if len(payload) < 16 {
		return
	}
	r := h.sharedWith(from, binary.LittleEndian.Uint64(payload))
	if r != nil && r.node != nil && r.node.leadership.leases.from == from && r.node.term == binary.LittleEndian.Uint64(payload[8:]) {
		r.node.leadership.leases.passed = bytes.Clone(payload[16:])
		r.node.reviewLeaseWait()
	}
}

func (a *applier) withLeaser(f func(Leaser)) {
	a.Post(func() {
		if leaser, ok := a.machine.(Leaser); ok && !a.decision.Sealed {
			f(leaser)
		}
	})
}

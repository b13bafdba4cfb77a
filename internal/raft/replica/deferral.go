package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/millrace-io/millrace/internal/transport/mesh"
)

// Deferred receipts.
//
// The problem: while all three replicas are prompt, no commit needs the receipts (acks.go). Yet they are two of a round's three syncs.
//
// The invariant: that of acks.go. This file decides only when receipts are written, and never what counts as committed.
//
// The steps:
//
//  1. A busy leader whose third replica has lately been prompt marks its entries.
//  2. A node defers its receipts, by up to maxDeferral, while nothing waits for them but the acknowledgements of such entries.
//  3. If two replicas have stored an entry and the third is late, the leader demands the receipts, and stops marking.

// receiptDemand is the type of the message of step 3. Raft itself never sends it.
const receiptDemand = raftpb.MsgSnapStatus

// deferContext is the mark of step 1.
var deferContext = []byte{1}

const (
	// The third replica is prompt up to promptIntervals after the second, and late from lateIntervals. That
	// is the most that a commit loses when a replica stops, apart from a round trip.
	promptIntervals, lateIntervals = 0.5, 1.5
	// Receipts are deferred from a credit of leastCredit.
	leastCredit, mostCredit = 4, 8
)

// A thirdWatch follows one entry at a time, from when two replicas have stored it until the third has.
type thirdWatch struct {
	// index is zero while there is none.
	index               uint64
	promptUntil, lateAt time.Duration
	late                bool
	// credit rises with each entry that was prompt, and falls with each other. A late one takes all of it.
	credit int
	// deferred says that receipts may have been deferred since they were last demanded.
	deferred bool
}

func (w *thirdWatch) onStored(stored [3]uint64, now, interval time.Duration) {
	slices.Sort(stored[:])
	if w.index != 0 && stored[0] >= w.index {
		if now < w.promptUntil {
			w.credit = min(w.credit+1, mostCredit)
		} else {
			w.credit = max(w.credit-1, 0)
		}
		w.index = 0
	}
	if w.index == 0 && stored[1] > stored[0] {
		w.index = stored[1]
		w.promptUntil = now + time.Duration(promptIntervals*float64(interval))
		w.lateAt = now + time.Duration(lateIntervals*float64(interval))
		w.late = false
	}
}

// defersReceipts is step 1. Where frames are relayed, the tail matters more than the syncs, and each demand lengthens it.
func (rn *raftNode) defersReceipts() bool {
	w := &rn.leadership.third
	defers := w.credit >= leastCredit && rn.host.batches.isBusy() && !rn.host.Mesh.Relays()
	w.deferred = w.deferred || defers
	return defers
}

// mayDeferReceipts is step 2, for what Raft gives to the log.
func (rn *raftNode) mayDeferReceipts(m *raftpb.Message) bool {
	isUrgent := func(response *raftpb.Message) bool {
		return !isAck(response) && response.GetType() != raftpb.MsgStorageAppendResp
	}
	if !rn.acknowledgesEarly() || m.GetTerm() > rn.receipted.term || slices.ContainsFunc(m.Responses, isUrgent) {
		return false
	}
	if rn.leading {
		return rn.defersReceipts()
	}
	return rn.leaderDefers
}

// tendDeferral sends one acknowledgement for all that were deferred, and watches the time for step 3.
func (rn *raftNode) tendDeferral() {
	if rn.deferredAck != nil {
		rn.send(rn.deferredAck, mesh.Immediate)
		rn.deferredAck = nil
	}
	w := &rn.leadership.third
	if w.index == 0 || w.late {
		return
	}
	if wait := w.lateAt - rn.host.Runtime.Now(); wait <= 0 {
		w.late = true
		rn.demandReceipts()
	} else if w.deferred {
		rn.host.wakeAlarm.Within(wait)
	}
}

func (rn *raftNode) demandReceipts() {
	w := &rn.leadership.third
	w.credit = 0
	if !w.deferred {
		return
	}
	w.deferred = false
	rn.host.writer.hurryReceipts()
	for _, id := range rn.replica.others() {
		rn.send(&raftpb.Message{Type: receiptDemand.Enum(), From: new(rn.host.Self), To: new(id), Term: new(rn.term)}, mesh.Immediate)
	}
}

package shard

import (
	"slices"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// A request is acknowledged only once the signal waits that it leads to are open, so
// that a signal sent straight afterwards finds them. Until then its reply is held.
//
// An instance is held while a wait of its awaits the directory, or while it has work left,
// such as a decision or the rest of a step, that may lead to such a wait.
//
// A wait is chained if ending it may lead there, and then the hold is passed back: the
// instance's holds up the reply to the mail that moved it, so that stays unconfirmed, which
// holds the publication, the broadcast, the parent or the child that sent it. The mailbox must
// know of a chained wait for that, so until it does the instance is held too.
//
// Whether calls, or the ends of instances that messages started, can lead there depends on
// other models, even on ones deployed later. So a wait is filed with the relays that would
// chain it, and whoever ends it compares those with what is deployed by then.
//
// Parent and child never hold each other. The child's last news withdraws the call. A throw that
// comes while the call is held is answered at once, and its echo holds the child for all but that call.
//
// A signal that an instance throws holds nothing. Its takers may be throwing to that instance in turn.
//
// Models without chained waits pay for none of this.
type ackBarriers struct {
	*state
	instances *instanceTable
	fanouts   *signalFanouts
	outbox    *outbox

	// reviews lists the instances whose barriers may have ended in the current commit.
	reviews []uint64
}

// forCaller is added to a child's key in the hold of its call. No key has this bit.
const forCaller = 1 << 63

// HasBarrier reports whether a Result.Hold still stands.
func (s *Shard) HasBarrier(key uint64) bool {
	defer s.instances.cache.release()
	if key&forCaller != 0 {
		return s.barriers.blocksCall(s.instances.get(key &^ forCaller))
	}
	b := s.directory.broadcastRow(key)
	return b.GetUnlogged() > 0 || b.GetContested() || s.barriers.blocks(s.instances.get(key)) || s.fanouts.open.hasBarrier(key) || s.mailboxes.barrierStands(key)
}

// exits returns the relays that an instance's end, or a throw of its, may set off.
func exitPaths(inst *process.Instance) uint32 {
	switch {
	case inst.Caller.Instance != 0:
		return record.ByCall
	case inst.StartCorrelationKey != "":
		return record.BySuccession
	}
	return 0
}

// relays returns those that the end of a wait may set off.
func barrierPaths(inst *process.Instance, w *process.Wait) (paths uint32) {
	if w.Leads()&bpmn.ToChild != 0 {
		paths = record.ByCall
	}
	if w.Leads()&bpmn.ToParent != 0 {
		paths |= exitPaths(inst)
	}
	return paths
}

// pathDeployed reports whether one of some relays may lead to a wait for a signal.
func (ab *ackBarriers) pathDeployed(paths uint32) bool { return ab.meta.BarrierPaths&paths != 0 }

// goals returns those by which an instance's course may open a wait for a signal.
func (ab *ackBarriers) goals(inst *process.Instance) bpmn.Goals {
	goals := bpmn.ToSignal
	if ab.pathDeployed(record.ByCall) {
		goals |= bpmn.ToChild
	}
	if ab.pathDeployed(exitPaths(inst)) {
		goals |= bpmn.ToParent
	}
	return goals
}

// leadsToSignalWait reports whether the end of a wait may open one for a signal.
func (ab *ackBarriers) leadsToSignalWait(inst *process.Instance, w *process.Wait) bool {
	return w.Leads()&ab.goals(inst) != 0
}

// keyFor returns the key that a reply about an instance may have to wait for, or zero.
func (ab *ackBarriers) keyFor(i *instance) uint64 {
	if i != nil && (ab.pathDeployed(exitPaths(i.Instance)) || i.nears&ab.goals(i.Instance) != 0) {
		return i.Key
	}
	return 0
}

// blocks is only right between commits, when no local mail is under way.
func (ab *ackBarriers) blocks(i *instance) bool {
	return ab.blocksCall(i) || ab.keyFor(i) != 0 && ab.rows.Get(annex(i.Key, annexEchoCount)) != nil
}

// blocksCall reports whether an instance is held by anything but echoes.
func (ab *ackBarriers) blocksCall(i *instance) bool {
	return ab.keyFor(i) != 0 && (i.HeadsFor(ab.goals(i.Instance)) || ab.rows.Get(annex(i.Key, annexBarrierCount)) != nil)
}

// countEnvelope notes that a mail has entered or left the outbox.
func (ab *ackBarriers) countEnvelope(m *record.Envelope, entered bool) {
	if m.GetBarrierInstance() == 0 {
		return
	}
	key := annex(m.BarrierInstance, annexBarrierCount)
	count := uint64(0)
	if m.Throw.GetEcho() {
		key = annex(m.BarrierInstance, annexEchoCount)
	}
	if row := ab.rows.Get(key); row != nil {
		count = rows.Number(row)
	}
	switch {
	case entered:
		ab.rows.Put(key, rows.NumberValue(count+1))
	case count > 1:
		ab.rows.Put(key, rows.NumberValue(count-1))
	default:
		if count == 1 { // Otherwise it has been swept with its instance.
			ab.rows.Delete(key)
		}
		ab.reviews = append(ab.reviews, m.BarrierInstance)
	}
}

// detachEnvelope leaves a mail in the outbox, if it is there, without its hold.
func (ab *ackBarriers) detachEnvelope(key rows.Key) {
	if m := rows.Load[record.Envelope](ab.rows, key); m.GetBarrierInstance() != 0 {
		ab.countEnvelope(m, false)
		m.BarrierInstance = 0
		ab.rows.Put(key, ab.encode(m))
	}
}

// keyForExit returns what the mail of an instance's end or throw is to hold.
func (ab *ackBarriers) keyForExit(i *instance) uint64 {
	if ab.pathDeployed(exitPaths(i.Instance)) {
		return i.Key
	}
	return 0
}

// openings begins the keys of the instances that a chained pass has left held.
func fanoutBarrierKey(f *fanout) rows.Key { return rows.In(tableFanoutBarrier).Number(f.Serial) }

// review ends a commit by releasing the instances that are no longer held, and
// the passes that waited for them.
func (ab *ackBarriers) review() {
	for len(ab.reviews) > 0 {
		slices.Sort(ab.reviews)
		for _, key := range slices.Compact(ab.reviews) {
			i := ab.instances.get(key)
			if (i == nil || i.Caller.Instance != 0) && !ab.blocksCall(i) {
				ab.effects.Released = append(ab.effects.Released, key|forCaller)
			}
			if !ab.blocks(i) {
				ab.releaseInstance(key)
			}
			ab.instances.cache.release()
		}
		ab.reviews = ab.reviews[:0]
		for _, f := range slices.Clone(ab.fanouts.open.walked) {
			if !ab.rows.Any(fanoutBarrierKey(f)) {
				ab.fanouts.end(f)
			}
		}
		ab.outbox.deliverLocal()
	}
}

func (ab *ackBarriers) releaseInstance(key uint64) {
	ab.effects.Released = append(ab.effects.Released, key)
	for _, f := range ab.fanouts.open.all() {
		if row := fanoutBarrierKey(f).Key(key); f.LeadsToSignalWait && ab.rows.Get(row) != nil {
			ab.rows.Delete(row)
		}
	}
}

package shard

import (
	"slices"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// ackBarriers holds a reply back until the signal waits that its request leads to are open.
//
// The problem: a client completes a job, gets its reply, and broadcasts a signal at once. If the job
// led to a signal wait, the client expects that wait to get the signal. But opening a signal wait can
// take a round trip to the name's directory, and the way there can lead through a decision, a
// message, a child or a parent on other shards.
//
// The invariant: when a request is acknowledged, every signal wait that it leads to is open.
//
// The steps:
//
//  1. A command whose instance may be heading for a signal wait is answered with Result.Barrier. The
//     leader keeps that reply until the key appears in Effects.Released.
//  2. An instance blocks its barrier while one of its signal waits awaits the directory, while it has
//     work left that may lead to such a wait, or while an envelope that names it in
//     Envelope.barrier_instance is unconfirmed.
//  3. The receiver of such an envelope answers with a barrier of its own. The envelope therefore
//     stays unconfirmed, and the barrier extends back to the publication, the broadcast, the parent
//     or the child that began it.
//  4. Whatever may have ended a barrier adds the instance to reviews. The end of the commit checks
//     those instances and releases them.
//
// A mailbox must know that a message wait leads to a signal wait before it acknowledges a message for
// it. So the instance also blocks until the mailbox has confirmed that subscription.
//
// Whether a call, or the end of an instance that a message started, can lead to a signal wait depends
// on other models, even on ones deployed later. These two ways are the barrier paths. A wait is
// stored with the paths that it could take, and whoever ends it compares them with
// Meta.barrier_paths, the paths that are deployed by then.
//
// Two rules avoid deadlocks. A parent waiting for its call to be confirmed must not wait for a child
// that is waiting for the parent to confirm its end or its throw. So the child's last update removes
// the call from the outbox, and a throw that arrives early is answered at once and repeated as an
// echo (see call_throw.go). Secondly, a signal that an instance throws has no barrier, because its
// receivers may be throwing signals to that instance in turn.
//
// The same chain serves a child whose call has a deadline. A message that ends such a child has not
// beaten the timer until the parent has the result, so its publication waits for the child's barrier
// too. No other request does, unless it leads to a signal wait.
//
// Other models pay for none of this.
type ackBarriers struct {
	*state
	instances *instanceTable
	fanouts   *signalFanouts
	outbox    *outbox

	// reviews lists the instances whose barriers may have ended in the current commit.
	reviews []uint64
}

// forCaller is added to a child's key to name the barrier of its call, which echoes do not block. No
// key has this bit.
const forCaller = 1 << 63

// HasBarrier reports whether a Result.Barrier still stands. It is for use between commits.
func (s *Shard) HasBarrier(key uint64) bool {
	defer s.instances.cache.release()
	if key&forCaller != 0 {
		return s.barriers.blocksCall(s.instances.get(key &^ forCaller))
	}
	b := s.directory.broadcastRow(key)
	return b.GetUnlogged() > 0 || b.GetContested() || s.barriers.blocks(s.instances.get(key)) || s.fanouts.open().hasBarrier(key) || s.mailboxes.barrierStands(key)
}

// exitPaths returns the barrier paths that an instance's end, or a throw of its, may take.
func exitPaths(inst *process.Instance) uint32 {
	switch {
	case inst.Caller.Instance != 0:
		return record.ByCall
	case inst.StartCorrelationKey != "":
		return record.BySuccession
	}
	return 0
}

// barrierPaths returns the barrier paths that the end of a wait may take.
func barrierPaths(inst *process.Instance, w *process.Wait) (paths uint32) {
	if w.Leads()&bpmn.ToChild != 0 {
		paths = record.ByCall
	}
	if w.Leads()&bpmn.ToParent != 0 {
		paths |= exitPaths(inst)
	}
	return paths
}

// pathDeployed reports whether, by what is deployed, one of some paths may lead to a signal wait.
func (ab *ackBarriers) pathDeployed(paths uint32) bool { return ab.meta.BarrierPaths&paths != 0 }

// goals returns the places in a model from which an instance may cause a signal wait to open.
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

// leadsToSignalWait reports whether the end of a wait may open a signal wait.
func (ab *ackBarriers) leadsToSignalWait(inst *process.Instance, w *process.Wait) bool {
	return w.Leads()&ab.goals(inst) != 0
}

// keyFor returns the barrier that a reply about an instance may have to wait for, or zero. i may be
// nil.
func (ab *ackBarriers) keyFor(i *instance) uint64 {
	if i != nil && (ab.pathDeployed(exitPaths(i.Instance)) || i.nears&ab.goals(i.Instance) != 0) {
		return i.Key
	}
	return 0
}

// messageHasBarrier reports whether a message that a wait takes must not be acknowledged before its
// instance's barrier has ended.
func (ab *ackBarriers) messageHasBarrier(inst *process.Instance, w *process.Wait) bool {
	return ab.leadsToSignalWait(inst, w) || inst.Caller.HasDeadline && w.Leads()&bpmn.ToParent != 0
}

// keyForMessage is like keyFor, for the reply to an envelope that carries a message or its consequence
// towards a parent's deadline. i may be nil.
func (ab *ackBarriers) keyForMessage(i *instance) uint64 {
	if i != nil && i.Caller.HasDeadline {
		return i.Key
	}
	return ab.keyFor(i)
}

// blocks reports whether an instance's barrier stands. The answer is right only while no local
// envelope is waiting to be received.
func (ab *ackBarriers) blocks(i *instance) bool {
	return ab.blocksCall(i) || ab.keyFor(i) != 0 && ab.rows.Get(annex(i.Key, annexEchoCount)) != nil
}

// blocksCall is like blocks, but ignores the echoes of throws.
func (ab *ackBarriers) blocksCall(i *instance) bool {
	if ab.keyForMessage(i) == 0 {
		return false
	}
	goals := ab.goals(i.Instance)
	if i.Caller.HasDeadline {
		goals |= bpmn.ToParent
	}
	return i.HeadsFor(goals) || ab.rows.Get(annex(i.Key, annexBarrierCount)) != nil
}

// countEnvelope records that an envelope has entered or left the outbox, if a barrier depends on it.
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
		if count == 1 { // Otherwise the count has been swept with its instance.
			ab.rows.Delete(key)
		}
		ab.reviews = append(ab.reviews, m.BarrierInstance)
	}
}

// detachEnvelope makes the envelope at an outbox key, if there is one, stop blocking its instance's
// barrier. The envelope stays in the outbox.
func (ab *ackBarriers) detachEnvelope(key rows.Key) {
	if m := rows.Load[record.Envelope](ab.rows, key); m.GetBarrierInstance() != 0 {
		ab.countEnvelope(m, false)
		m.BarrierInstance = 0
		ab.rows.Put(key, ab.encode(m))
	}
}

// keyForExit returns the barrier that the envelope of an instance's end or throw is to block, or
// zero.
func (ab *ackBarriers) keyForExit(i *instance) uint64 {
	if ab.pathDeployed(exitPaths(i.Instance)) || i.Caller.HasDeadline {
		return i.Key
	}
	return 0
}

// review ends a commit by releasing the barriers that no longer stand, and ending the fan-outs that
// waited for them. That sends envelopes, which may end more barriers, so it repeats until nothing is
// left to review.
func (ab *ackBarriers) review() {
	for len(ab.reviews) > 0 {
		slices.Sort(ab.reviews)
		for _, key := range slices.Compact(ab.reviews) {
			i := ab.instances.get(key)
			if (i == nil || i.Caller.Instance != 0) && !ab.blocksCall(i) {
				ab.effects.Released = append(ab.effects.Released, key|forCaller)
			}
			if !ab.blocks(i) {
				ab.effects.Released = append(ab.effects.Released, key)
				ab.fanouts.onBarrierEnded(key)
			}
			ab.instances.cache.release()
		}
		ab.reviews = ab.reviews[:0]
		ab.fanouts.endUnblocked()
		ab.outbox.deliverLocal()
	}
}

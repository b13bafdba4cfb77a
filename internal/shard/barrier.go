package shard

import (
	"slices"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// ackBarriers holds a reply back until the consequences of its request are in place.
//
// The problem: a client gets a reply and sends its next request at once, which must find the state that
// the first one has brought about. But a step reaches other shards only by envelopes, which can take
// any time. The next request could overtake them, and close a wait before its message has arrived, or
// publish a message that expires before its wait has opened.
//
// The invariant: when a request is acknowledged,
//
//   - every signal wait that it has led to is open,
//   - every message wait that it has led to is known to its mailbox, and has been offered all the
//     acknowledged messages that it may take,
//   - every child whose call it has ended is terminated, wherever calls are followed,
//   - every signal that it has sent, or has made an instance throw, has been delivered, and
//   - a message that it has published has been taken by every process that the mailbox knew to be waiting.
//
// The steps:
//
//  1. An instance's barrier stands while an envelope that names it in Envelope.barrier_instance is
//     unconfirmed, and while the instance has work of its own left that may open a wait.
//  2. A command whose step has raised the barrier is answered with Result.Barrier. The leader keeps that
//     reply until the key appears in Effects.Released.
//  3. The receiver of such an envelope answers with a barrier of its own. The envelope therefore
//     stays unconfirmed, and the barrier extends back to the request that began it.
//  4. Messages and signals have barriers too, which stand until they have been delivered and the
//     barriers of their receivers have ended. See message_barrier.go and signalFanouts.
//  5. Whatever may have ended a barrier adds the instance to reviews. The end of the commit checks
//     those instances and releases them.
//  6. If later requests keep a barrier standing, the earlier ones pass it all the same; see barrier_rounds.go.
//
// Some work never ends, such as a loop of scripts or a process that calls itself, and its start must
// still be answered. So there is one exemption, for work that cannot open any wait. Within an instance
// that follows from its model (bpmn.Goals). For a call it follows from all that is deployed, and
// Meta.barrier_paths has the answer. The end of an instance that a message started is never exempt, because it frees the
// correlation key for the next message.
//
// No barrier may depend on itself:
//
//   - A mailbox never holds its reply to a wait. It has the update sent again until it owes nothing, and
//     that depends only on answers to offers, which are sent at once.
//   - A parent that waits for its call must not wait for a child that is waiting for the parent to
//     confirm its end or its throw. So the child's last update removes the call from the outbox, and
//     a throw that arrives early is answered at once and repeated as an echo (see call_throw.go). So is a last
//     update, if the parent goes on waiting for other envelopes of that child.
//   - The cancellation of a call waits only for the cancellations that it leads to, further down.
//   - A thrown signal can reach its own thrower, or an instance that throws one back. So it waits only for
//     the envelopes that lie further down a chain of signals than its own; see barrier_depth.go.
type ackBarriers struct {
	*state
	instances *instanceTable
	fanouts   *signalFanouts
	outbox    *outbox

	// reviews lists the instances whose barriers may have ended in the current commit.
	reviews []uint64
	// raised counts the envelopes that were sent with a barrier. Only differences are the same on all replicas.
	raised int
	// oldestOpening is the oldest Envelope.barrier_since among the current commit's updates of message waits.
	oldestOpening uint64
	// cause says what has set off the steps that are running.
	cause stepCause
}

// forCaller is added to the name of a child's barrier to name that of its call, which echoes do not block. No
// key has this bit.
const forCaller = 1 << 63

// HasBarrier reports whether a Result.Barrier still stands for a request, or at any depth. It is for use between commits.
func (s *Shard) HasBarrier(key uint64) bool { return s.HasBarrierAt(key, 0) }

// HasBarrierAt is HasBarrier for a Result.Depth.
func (s *Shard) HasBarrierAt(key uint64, depth uint32) bool {
	defer s.instances.cache.release()
	if i := s.instances.get(instanceOfBarrier(key)); i != nil {
		return s.barriers.stands(i, key, depth)
	}
	if key != instanceOfBarrier(key) {
		return false
	}
	if msg := s.mailboxes.message(key); msg != nil {
		return s.mailboxes.loadFor(key, msg).barrierStands(key, msg)
	}
	b := s.directory.broadcastRow(key)
	return len(b.GetDelivering()) > 0 || s.barriers.hasEnvelopes(key)
}

// MayWaitAtBarrier reports whether the receiver of an envelope may hold its reply back.
func MayWaitAtBarrier(m *record.Envelope) bool {
	return m.BarrierInstance != 0 && m.Wait == nil || m.Offer.GetAwaited()
}

// followsExit reports whether an instance's barrier extends to what its end, or a throw of its, brings about.
// A message that ends a child has not beaten the deadline of its call until the parent has the result.
func (ab *ackBarriers) followsExit(inst *process.Instance) bool {
	if inst.Caller.Instance != 0 {
		return inst.Caller.HasDeadline || ab.meta.BarrierPaths&record.ByCall != 0
	}
	return inst.StartCorrelationKey != ""
}

// sendExit sends the envelope of an instance's end or throw.
func (ab *ackBarriers) sendExit(i *instance, m *record.Envelope) {
	if ab.followsExit(i.Instance) {
		ab.attach(i, m)
	}
	ab.outbox.send(m)
}

// isBusy reports whether an instance has work of its own left that may open a wait, in it or in another instance.
func (ab *ackBarriers) isBusy(i *instance) bool {
	if !i.unsettled {
		return false
	}
	goals := bpmn.ToWait
	if ab.meta.BarrierPaths&record.ByCall != 0 {
		goals |= bpmn.ToChild
	}
	if ab.followsExit(i.Instance) {
		goals |= bpmn.ToParent
	}
	if i.Pause() != nil && ab.load(i.Key).pausedSteps >= maxPausedSteps {
		goals &^= bpmn.ToThrow
	}
	return i.HeadsFor(goals)
}

// A barrierMark is the state before a command, by which keySince tells what the command has done.
type barrierMark struct {
	version uint64
	raised  int
}

// mark is called before a command moves an instance. i may be nil.
func (ab *ackBarriers) mark(i *instance) barrierMark {
	if i == nil {
		return barrierMark{raised: ab.raised}
	}
	return barrierMark{i.Version, ab.raised}
}

// keySince returns the barrier that the reply to a command has to wait for, or zero. A step that has left
// nothing to do need not wait for the consequences of other steps. A command that made no step may be a repeat, and
// what its first attempt left to do is not known. i may be nil.
func (ab *ackBarriers) keySince(mark barrierMark, i *instance) uint64 {
	if i == nil || i.Version > mark.version && ab.raised == mark.raised && !ab.isBusy(i) {
		return 0
	}
	return ab.await(i.Key, ab.cause.chain)
}

// blocks reports whether an instance's barrier stands for a request. i may be nil.
func (ab *ackBarriers) blocks(i *instance) bool { return i != nil && ab.stands(i, i.Key, 0) }

// stands reports whether the barrier of some name stands at some depth in its instance, which may be nil. The answer is right only
// while no local envelope is waiting to be received.
func (ab *ackBarriers) stands(i *instance, name uint64, depth uint32) bool {
	if i == nil {
		return false
	}
	row := ab.load(i.Key)
	if name == cancellationsOf(i.Key) {
		return row.cancellations > 0
	}
	return row.blocks(name, depth) || ab.isBusy(i)
}

// hasEnvelopes reports whether any unconfirmed envelope names a key as its barrier.
func (ab *ackBarriers) hasEnvelopes(key uint64) bool {
	row := ab.load(key)
	return row.envelopes() > 0
}

// movesOthers reports whether an instance has unconfirmed envelopes for other instances that block its barrier.
func (ab *ackBarriers) movesOthers(instance uint64) bool {
	row := ab.load(instance)
	row.waits = 0
	return row.blocks(instance|forCaller, 0)
}

// countEnvelope records that an envelope has entered or left the outbox, if a barrier depends on it.
func (ab *ackBarriers) countEnvelope(m *record.Envelope, entered bool) {
	instance := m.GetBarrierInstance()
	if instance == 0 {
		return
	}
	row := ab.load(instance)
	count := row.countOf(m)
	inRound := row.includes(m)
	switch {
	case entered:
		*count++
		if inRound {
			row.left++
		}
	case *count > 0: // Otherwise the row has been swept with its instance.
		*count--
		if inRound && row.left > 0 {
			row.left--
		}
	}
	if row.envelopes() == 0 && row.workThrough == 0 {
		row.barrierRounds = barrierRounds{}
	}
	ab.save(instance, row)
	if !entered && (*count == 0 || row.left == 0) {
		ab.reviews = append(ab.reviews, instance)
	}
}

// review ends a commit by releasing the barriers that no longer stand, and ending the fan-outs that
// waited for them. That sends envelopes, which may end more barriers, so it repeats until nothing is
// left to review.
func (ab *ackBarriers) review() {
	for len(ab.reviews) > 0 {
		slices.Sort(ab.reviews)
		for _, key := range slices.Compact(ab.reviews) {
			ab.reviewInstance(key)
			ab.instances.cache.release()
		}
		ab.reviews = ab.reviews[:0]
		ab.fanouts.endUnblocked()
		ab.outbox.deliverLocal()
	}
	ab.oldestOpening = 0
}

func (ab *ackBarriers) reviewInstance(key uint64) {
	i := ab.instances.get(key)
	stored := ab.load(key)
	row := stored
	busy := i != nil && ab.isBusy(i)
	hasEnded := func(name uint64, depth uint32) bool { return i == nil || !busy && !row.blocks(name, depth) }
	if hasEnded(key, 0) {
		row.deepest = chain{}
		row.ofWork = chain{}
		row.barrierRounds = barrierRounds{}
	} else {
		ab.nextRound(&row, i, busy)
	}
	if i == nil || i.Pause() == nil {
		row.pausedSteps = 0
	}
	if row != stored {
		ab.save(key, row)
	}

	roundEnded := row.passed > stored.passed
	announce := func(name uint64, ended bool) {
		if ended || roundEnded {
			ab.effects.Released = append(ab.effects.Released, name)
		}
	}
	// A barrier that has ended at any depth has ended at the greatest.
	announce(key, hasEnded(key, stored.deepest.depth))
	if i == nil || i.Caller.Instance != 0 {
		announce(key|forCaller, hasEnded(key|forCaller, stored.deepest.depth))
		announce(cancellationsOf(key), i == nil || row.cancellations == 0)
	}
	if roundEnded || hasEnded(key, maxDepth) { // Otherwise it stands at every depth.
		ab.fanouts.onBarrierEnded(key, func(b blockedFanout) bool {
			return row.hasPassed(b.since) || hasEnded(key, b.Signal.Depth)
		})
	}
}

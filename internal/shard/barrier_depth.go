package shard

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// This is the part of ackBarriers that follows chains of thrown signals.
//
// The problem: the receivers of a thrown signal can call children, end, or throw further signals, and the request
// that began it must wait for all that. But a receiver's barrier may itself be waiting for the signal, as when a
// child signals to its parent. And instances can answer each other for ever.
//
// The invariant: whatever waits at some depth waits only for envelopes of that depth or more, and the
// envelope of a throw waits at a greater depth than its own. So no cycle of barriers goes through a signal.
//
// The steps:
//
//  1. A step's depth is the number of thrown signals between a request and the step. The envelopes that it sends
//     have that depth, and so do the steps that they cause. A signal is one deeper than the step that throws it.
//  2. An instance counts its unconfirmed envelopes by depth, and so has a barrier for each depth.
//  3. A step that goes on with earlier work, such as that after a pause, cannot tell whose work that is. It takes the
//     greatest depth of any that it may be, so that all of them see its envelopes. That leaves out the chains from before the
//     instance last had no work left. Otherwise short chains that come back to it would add up under a steady load.
//  4. Each link of a chain waits for the next, so an endless chain must be given up, or its envelopes would fill the
//     outboxes. Nothing waits for a signal that is deeper than maxDepth, or that a timer has led to.
//  5. A circle that branches would hold exponentially many links before that. So the names travel with the depth, and a signal
//     that repeats one of them, and is deeper than maxRepeatDepth, is followed only while its outbox is nearly empty.

const (
	// maxRepeatDepth is how many thrown signals in a chain a request waits for, however many others are waiting.
	maxRepeatDepth = 6
	// maxOutboxForCircles is the weight of an outbox at which circles get no more links. An envelope weighs one unit, and one more for
	// each KiB. Only 512 units may wait at another shard's barriers, and endless circles must leave room there for other processes.
	maxOutboxForCircles = 256
	// maxDepth ends every chain.
	maxDepth = 64
	// unfollowed is the depth of the steps and the signals that nothing waits for.
	unfollowed = maxDepth + 1
	// maxPausedSteps is for how many steps that throw a paused instance is followed, if its loop has no exit.
	maxPausedSteps = 64
	// maxUnconfirmed is how many of a paused instance's envelopes may be unconfirmed before it counts as such a loop too.
	// A receiver that never comes to rest confirms none, and they must not fill the shard.
	maxUnconfirmed = 4096
)

// A chain is the thrown signals that lie between a request and a step.
type chain struct {
	depth uint32
	// names has a hash of each one's name, unless the depth is unfollowed.
	names string
}

const nameHashSize = 8

func chainOfEnvelope(m *record.Envelope) chain { return chain{m.BarrierDepth, string(m.BarrierNames)} }

func chainOfBroadcast(b *record.Broadcast) chain { return chain{b.Depth, string(b.ChainNames)} }

func (c chain) writeTo(m *record.Envelope) {
	m.BarrierDepth = c.depth
	m.BarrierNames = []byte(c.names)
}

// extend returns the chain of a signal that is thrown at the end of c.
func (ab *ackBarriers) extend(c chain, name string) chain {
	hash := string(binary.BigEndian.AppendUint64(nil, xxhash.Sum64String(name)))
	if c.depth >= maxDepth || c.depth >= maxRepeatDepth && c.has(hash) && !ab.hasRoomForLink() {
		return chain{depth: unfollowed}
	}
	return chain{c.depth + 1, c.names + hash}
}

// hasRoomForLink reports whether the outbox weighs less than maxOutboxForCircles. All envelopes count, because a
// link can also hold calls, and there can be circles of many names.
func (ab *ackBarriers) hasRoomForLink() bool {
	all := rows.In(tableOutbox)
	weight := 0
	ab.rows.Scan(all, all.End(), func(_, envelope []byte) bool {
		weight += 1 + len(envelope)/1024
		return weight < maxOutboxForCircles
	})
	return weight < maxOutboxForCircles
}

func deeper(a, b chain) chain {
	if b.depth > a.depth {
		return b
	}
	return a
}

func (c chain) has(hash string) bool {
	for at := 0; at < len(c.names); at += nameHashSize {
		if c.names[at:at+nameHashSize] == hash {
			return true
		}
	}
	return false
}

// cancellationsOf names the barrier that stands until the children of an instance's closed calls, and theirs, are terminated.
// It is the second key in the instance's block.
func cancellationsOf(instance uint64) uint64 { return instance + 1 }

func instanceOfBarrier(name uint64) uint64 { return keys.Head(name &^ forCaller) }

// A stepCause is what the barriers know about the cause of a step. It is zero for a request.
type stepCause struct {
	chain
	// buffered says that the step may take a message which was there before its wait. It then goes on with
	// the work of the step that opened the wait.
	buffered bool
	// fromCall says that the step takes a child's result or throw, or the answer to its own throw.
	fromCall bool
	// childStarted says that it only notes the start of a child, which leads to nothing.
	childStarted bool
	// since is the Envelope.barrier_since of the call or the opening whose work the step continues, or zero.
	since uint64
}

func causeOf(m *record.Envelope) stepCause {
	return stepCause{
		chain: chainOfEnvelope(m), buffered: m.Offer != nil && !m.Offer.NothingOwed,
		fromCall: m.Child != nil || m.Throw != nil, childStarted: m.Child != nil && !isLast(m.Child),
	}
}

// causedBy runs some steps.
func (ab *ackBarriers) causedBy(cause stepCause, steps func()) {
	outer := ab.cause
	ab.cause = cause
	steps()
	ab.cause = outer
}

// await notes that something is going to wait for an instance's barrier at the depth of a chain, and returns that barrier's name.
func (ab *ackBarriers) await(instance uint64, at chain) uint64 {
	if at.depth == 0 {
		return instance
	}
	if row := ab.load(instance); min(row.deepest.depth, row.ofWork.depth) < at.depth {
		row.deepest = deeper(row.deepest, at)
		row.ofWork = deeper(row.ofWork, at)
		ab.save(instance, row)
		ab.reviews = append(ab.reviews, instance)
	}
	return instance
}

// chainOfStep returns the chain of the step that an instance is making.
func (ab *ackBarriers) chainOfStep(i *instance) chain {
	if !ab.mayContinueWork(i) {
		return ab.cause.chain
	}
	row := ab.load(i.Key)
	return ab.chainOfStepIn(i, &row)
}

// mayContinueWork reports whether the running step may go on with the work of earlier ones.
func (ab *ackBarriers) mayContinueWork(i *instance) bool { return i.unsettled || ab.cause.buffered }

// chainOfStepIn is chainOfStep for a caller that has read the instance's row.
func (ab *ackBarriers) chainOfStepIn(i *instance, row *barrierRow) chain {
	if !ab.mayContinueWork(i) {
		return ab.cause.chain
	}
	earlier := ab.earlierWork(i, row)
	if earlier.depth > ab.cause.depth || ab.cause.depth == unfollowed && 0 < row.pausedSteps && row.pausedSteps < maxPausedSteps {
		return earlier
	}
	return ab.cause.chain
}

// earlierWork returns the longest chain whose work the running step may go on with. The wait that takes a buffered
// message may have opened before the instance's present work began.
func (ab *ackBarriers) earlierWork(i *instance, row *barrierRow) chain {
	if i.unsettled && !ab.cause.buffered {
		return row.ofWork
	}
	return deeper(row.deepest, row.ofWork)
}

// attach makes an envelope that moves another instance block the barrier of the instance whose step sends it.
// An unfollowed step may be the end of a pause that a request is waiting for, so its envelopes count too.
func (ab *ackBarriers) attach(i *instance, m *record.Envelope) {
	at := ab.chainOfStep(i)
	if at.depth == unfollowed {
		row := ab.load(i.Key)
		at = ab.earlierWork(i, &row)
	}
	m.BarrierInstance = i.Key
	at.writeTo(m)
}

// attachThrow is like attach for the envelope of a thrown signal, and gives the signal its place in a chain.
func (ab *ackBarriers) attachThrow(i *instance, m *record.Envelope) {
	i.threw = true
	at := ab.chainOfStep(i)
	next := ab.extend(at, m.BroadcastRequest.Name)
	m.BroadcastRequest.Depth = next.depth
	m.BroadcastRequest.ChainNames = []byte(next.names)
	if next.depth != unfollowed {
		m.BarrierInstance = i.Key
		m.BarrierDepth = at.depth
	}
}

// noteStep is called after each step of an instance, once all its envelopes are sent.
func (ab *ackBarriers) noteStep(i *instance) {
	if i.unsettled {
		ab.reviews = append(ab.reviews, i.Key)
	}
	hasWork := i.HeadsFor(bpmn.AllGoals)
	if i.unsettled || hasWork {
		stored := ab.load(i.Key)
		row := stored
		if hasWork {
			ab.noteWork(i, &row)
		}
		ab.noteProgress(i, &row)
		if row != stored {
			ab.save(i.Key, row)
		}
	}
	i.unsettled = hasWork
	if i.Pause() != nil && i.HeadsFor(bpmn.ToThrow) {
		ab.countPausedStep(i)
	}
	i.threw = false
}

// noteWork is called after a step that leaves its instance with work of its own, while i.unsettled is as that step found it.
// An unfollowed step adds nothing to that work's chain.
func (ab *ackBarriers) noteWork(i *instance, row *barrierRow) {
	at := ab.chainOfStepIn(i, row)
	if at.depth == unfollowed {
		at = ab.earlierWork(i, row)
	}
	row.ofWork = at
}

// countPausedStep measures one run of work that may be a loop of throws. An instance that is paused for long because it has many
// events, each with a short path, has no such run. Nor is a run measured that may come to an end, however long it is.
func (ab *ackBarriers) countPausedStep(i *instance) {
	stored := ab.load(i.Key)
	row := stored
	isBounded := i.Model.ThrowsForEver || row.envelopes() >= maxUnconfirmed
	switch pause := i.Pause(); {
	case isBounded && pause.DueAt > pause.OpenedAt:
		row.pausedSteps = maxPausedSteps // It is throttled, and a loop of throws would take a second for each step.
	case row.pausedSteps == 0 || i.CaughtUpThrough() != 0:
		row.pausedSteps = 1
	case isBounded && i.threw:
		row.pausedSteps = min(row.pausedSteps+1, maxPausedSteps)
	}
	if row != stored {
		ab.save(i.Key, row)
	}
}

package shard

import (
	"cmp"

	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// This is the part of ackBarriers that keeps a busy instance from holding up its replies for ever.
//
// The problem: if requests reach an instance faster than the envelopes of each are confirmed, there is
// always one left, and the instance's barrier never ends. Yet a reply need not wait for later requests.
//
// The invariant: all that the instance's steps had led to when the shard's serial was barrierRow.passed is in place.
//
// The steps:
//
//  1. When an envelope is confirmed and others are left, a round begins. It notes the shard's serial, and
//     counts the envelopes that there are.
//  2. An envelope that continues the work of one of those joins the round (Envelope.barrier_since). So does
//     one from an instance that had work left, because it may be that work's.
//  3. The round ends when its envelopes are confirmed and the instance is not busy. That releases whatever began to wait
//     before the round did, and the next round begins.
//  4. An instance with a backlog may be busy for as long as the requests last. But it takes its results in order. So the round
//     notes the instance's version, and for this round the instance is no longer busy once it has caught up to that.
//     That mark moves on whenever the round's work may have joined the backlog again: with the answer to one
//     of its envelopes, or with a message from the inbox.

// unknownOrigin is an Envelope.barrier_since that belongs to every round.
const unknownOrigin = 1

// Serial returns the number by which HasPassedBarrier knows the present moment.
func (s *Shard) Serial() uint64 { return s.meta.Serial }

// HasPassedBarrier reports whether a reply that has waited since Serial returned some number may be given, although
// its barrier still stands for later ones. It is for use between commits.
func (s *Shard) HasPassedBarrier(key, since uint64) bool {
	return s.barriers.load(instanceOfBarrier(key)).hasPassed(since)
}

// barrierRounds is the part of a barrierRow that is about rounds.
type barrierRounds struct {
	// begun is the serial at which the present round began, or zero. passed is that of the last round that has ended.
	begun, passed uint64
	// left counts the present round's unconfirmed envelopes.
	left uint64
	// workThrough is the version of the last event that may be the present round's, or zero if that is not known.
	// doneThrough is the version up to which the instance's own work has been done since.
	workThrough, doneThrough uint64
}

func (r barrierRounds) isWorkDone() bool { return r.workThrough != 0 && r.workThrough <= r.doneThrough }

func (r barrierRounds) hasPassed(since uint64) bool { return since < r.passed }

func (r barrierRounds) includes(m *record.Envelope) bool { return m.BarrierSince < r.begun }

// raise is called for each envelope that a step sends with a barrier.
func (ab *ackBarriers) raise(m *record.Envelope) {
	ab.raised++
	if m.BarrierSince == 0 && !m.Throw.GetEcho() {
		m.BarrierSince = ab.cause.since
		if i := ab.instances.cache.get(m.BarrierInstance); i == nil || i.unsettled && !ab.isLaterWork(i) {
			m.BarrierSince = unknownOrigin
		}
	}
	if m.Wait != nil {
		ab.oldestOpening = olderOrigin(ab.oldestOpening, m.BarrierSince)
	}
}

// isLaterWork reports whether the present round has no part in what an instance has yet to do.
func (ab *ackBarriers) isLaterWork(i *instance) bool {
	row := ab.load(i.Key)
	return row.isWorkDone() && !ab.mayContinueRound(row.barrierRounds)
}

// mayContinueRound reports whether the running step may go on with the work of one of a round's envelopes.
func (ab *ackBarriers) mayContinueRound(r barrierRounds) bool {
	switch {
	case ab.cause.childStarted:
		return false
	case ab.cause.since != 0:
		return ab.cause.since < r.begun
	}
	return ab.cause.buffered || ab.cause.fromCall || ab.cause.depth != 0 && ab.cause.depth != unfollowed
}

// noteProgress is called after each step of an instance that had work left, or that has now.
func (ab *ackBarriers) noteProgress(i *instance, row *barrierRow) {
	before := row.barrierRounds
	if before.workThrough == 0 {
		return
	}
	row.doneThrough = max(row.doneThrough, i.CaughtUpThrough())
	if ab.mayContinueRound(before) || i.HasPostponedFromInbox() && !before.isWorkDone() {
		row.workThrough = i.Version
	}
}

// continueFrom is called before a step that continues the work of an envelope, which may be nil.
func (ab *ackBarriers) continueFrom(m *record.Envelope) {
	ab.cause.since = olderOrigin(ab.cause.since, m.GetBarrierSince())
}

// continueFromOpening is called before an instance takes an offer. answer has the outbox key of the wait's opening. If that
// was a local envelope it has no row, and is one of this commit's.
func (ab *ackBarriers) continueFromOpening(answer *record.Envelope) {
	if ab.cause.buffered {
		ab.cause.since = ab.oldestOpening
		ab.continueFrom(rows.Load[record.Envelope](ab.rows, OutboxKey(answer)))
	}
}

// olderOrigin compares two values of Envelope.barrier_since, of which zero is the newest.
func olderOrigin(a, b uint64) uint64 { return min(cmp.Or(a, b), cmp.Or(b, a)) }

// nextRound ends the round of an instance whose barrier stands, and begins another, if the first has nothing left.
func (ab *ackBarriers) nextRound(row *barrierRow, i *instance, busy bool) {
	hasBacklog := busy && i.HasBacklog()
	if row.left == 0 && (!busy || row.isWorkDone() || hasBacklog && row.begun == 0) {
		row.barrierRounds = barrierRounds{begun: ab.nextSerial(), passed: row.begun, left: row.envelopes()}
	}
	if hasBacklog && row.workThrough == 0 {
		row.workThrough = i.Version
	}
}

package check

import (
	"slices"

	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// P1 says that repeating a message which expired with no receiver renews its time to live. So a message
// has a first life, which begins with its first call, and may have later ones, each begun by a repeat.
// Rules that forbid a delivery use the repeats that may have renewed it. Rules that demand one use
// only the repeats that must have.

// possibleRenewals returns the repeats of m that can have found it expired and not yet taken.
func (h *history) possibleRenewals(m *request) []*record.Call {
	return where(m.calls, func(c *record.Call) bool {
		alreadyTaken := slices.ContainsFunc(m.effects, func(s *step) bool { return s.by < c.Sent })
		stillAlive := h.latest(appliedBy(c)) < m.offered.Add(m.TTL)
		return c != m.ack && !c.Refused() && !alreadyTaken && !stillAlive
	})
}

// appliedBy is the latest time at which a call can have taken effect. One of unknown outcome has no such time.
func appliedBy(c *record.Call) record.Time {
	if c.OK() {
		return c.Done
	}
	return record.Never
}

// mayHaveRenewedFor reports whether a repeat explains why w took m: it was sent before the delivery,
// and the life that it began lasted until the wait opened.
func (h *history) mayHaveRenewedFor(m *request, w *wait) bool {
	return slices.ContainsFunc(h.possibleRenewals(m), func(c *record.Call) bool {
		return c.Sent <= w.triggers[0].by && h.claimedAfter(w) <= h.latest(appliedBy(c).Add(m.TTL+drift))
	})
}

// mayHaveBeenOvertaken reports whether a renewal explains why a later message was taken before m:
// m can have expired by that delivery, and can have begun a new life after the other was sent.
func (h *history) mayHaveBeenOvertaken(m *request, delivery *step) bool {
	deliveredBy := h.latest(min(delivery.by, delivery.Time).Add(drift))
	if m.Op != record.Publish || m.offered.Add(m.TTL) > deliveredBy {
		return false
	}
	return slices.ContainsFunc(h.possibleRenewals(m), func(c *record.Call) bool { return appliedBy(c) > delivery.cause.sent })
}

// lastAcknowledgedLife is the time by which the last life of m that a client was told of had begun.
func (h *history) lastAcknowledgedLife(m *request) record.Time {
	begun := m.acked
	for _, c := range h.possibleRenewals(m) {
		if c.OK() {
			begun = max(begun, c.Done)
		}
	}
	return begun
}

// aliveAfter returns a time up to which a repeat, sent after the first life of m, has kept it alive.
// If an earlier repeat may have renewed it already, this one may have added nothing.
func (h *history) aliveAfter(m *request, repeat *record.Call) record.Time {
	renewedBefore := slices.ContainsFunc(h.possibleRenewals(m), func(c *record.Call) bool {
		return c != repeat && c.Sent < repeat.Done && h.latest(appliedBy(c).Add(m.TTL+drift)) >= repeat.Sent
	})
	if renewedBefore {
		return repeat.Sent
	}
	return repeat.Sent.Add(m.TTL)
}

// repeatsRenewExpiredMessages looks for a wait that was open during a renewed life and still waits,
// although the message reached nobody.
func repeatsRenewExpiredMessages(h *history, t *tally) {
	for _, box := range h.correlationBuffers() {
		var waits []*wait
		for _, in := range slices.Concat(box.receivers...) {
			waits = append(waits, in.waitsFor(box.messages[0].Name)...)
		}
		for _, m := range box.messages {
			for _, c := range h.possibleRenewals(m) {
				if m.ID == "" || !c.OK() || c.Sent <= h.latest(m.acked.Add(m.TTL+drift)) {
					continue
				}
				aliveUntil := h.aliveAfter(m, c)
				inTime := where(waits, func(w *wait) bool { return w.openBy() <= aliveUntil })
				if len(inTime) == 0 {
					continue
				}
				stillWaiting := slices.ContainsFunc(inTime, func(w *wait) bool { return w.closed == nil })
				t.expect(len(m.effects) > 0 || !stillWaiting, c.Done, "%s had expired and was repeated by %s, but reached nobody, despite %s", m, &c.Exchange, inTime[len(inTime)-1].opened)
			}
		}
	}
}

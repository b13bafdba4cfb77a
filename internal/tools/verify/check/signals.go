package check

import (
	"slices"

	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// An audience is one signal and one instance that listened for its name at some time.
type audience struct {
	signal *request
	in     *instance
	// waits are those of the instance for that name.
	waits []*wait
	// received is the delivery, if there was one.
	received *step
	// owed is the wait that was open from the first sending until the acknowledgement.
	owed *wait
}

// audiences calls judge for each acknowledged signal and each of its possible receivers.
func (h *history) audiences(judge func(audience)) {
	listeners := map[string][][]*wait{}
	for _, in := range h.instances {
		for _, waits := range groupBy(in.waitsOpenedBy(record.SignalWaitOpened), (*wait).signalName) {
			listeners[waits[0].signalName()] = append(listeners[waits[0].signalName()], waits)
		}
	}
	for _, signal := range where(h.requestsOf(record.Signal), func(r *request) bool { return r.ack != nil }) {
		for _, waits := range listeners[signal.Name] {
			a := audience{signal: signal, in: waits[0].opened.in, waits: waits}
			a.received = a.in.first(func(s *step) bool { return s.Type == record.SignalReceived && s.cause == signal })
			for _, w := range waits {
				if w.openBy() < signal.sent && (w.heldUntil() > signal.acked || a.received != nil && w.closed == a.received) {
					a.owed = w
				}
			}
			judge(a)
		}
	}
}

// signalName is the name that s listens for or has received.
func (s *step) signalName() string {
	if s.Element == record.Encore {
		return s.in.started().Name + record.Encore
	}
	return s.in.started().Name
}

func (w *wait) signalName() string { return w.opened.signalName() }

// heldUntil is the latest time at which a signal wait was certainly free to take
// a signal. Another signal may have had a claim on it ever since it was sent,
// however late it was delivered.
func (w *wait) heldUntil() record.Time {
	if w.closed != nil && w.closed.Type == record.SignalReceived && w.closed.cause != nil {
		return w.closed.cause.offered
	}
	return openUntil(w.closed)
}

func waitsOpenBeforeTheirAcknowledgement(h *history, t *tally) {
	for _, w := range slices.Concat(h.waitsOpenedBy(record.SignalWaitOpened), h.waitsOpenedBy(record.MessageWaitOpened)) {
		if r := w.opener; w.held && r.ack != nil {
			t.expect(w.opened.after <= r.acked, r.acked, "%s was acknowledged before %s", r, w.opened)
		}
	}
}

func signalsReachThoseOwed(h *history, t *tally) {
	h.audiences(func(a audience) {
		if a.owed != nil {
			t.expect(a.received != nil, a.signal.acked, "%s never reached %s, open by %s and closed by %v", a.signal, a.owed.opened, a.owed.openBy(), a.owed.closed)
		}
	})
}

func nothingOvertakesSignals(h *history, t *tally) {
	h.audiences(func(a audience) {
		if a.owed == nil || a.received == nil {
			return
		}
		overtaker := a.in.first(func(s *step) bool { return s.cause != nil && s.cause.sent > a.signal.acked })
		if overtaker != nil {
			t.expect(overtaker.Version > a.received.Version, a.signal.acked, "%s, caused by %s, overtook %s", overtaker, overtaker.cause, a.signal)
		}
	})
}

func signalsReachNoLaterWait(h *history, t *tally) {
	h.audiences(func(a audience) {
		for _, w := range a.waits {
			if w.opened.after > a.signal.acked && (w.held || w.causedAfter > a.signal.acked.Add(drift)) {
				t.expect(!slices.Contains(w.triggers, a.received), a.signal.acked, "%s reached %s, which began to wait later", a.signal, w.opened)
			}
		}
	})
}

// signalsArePrompt cannot know which shards carry a signal, so it asks that all were live.
func signalsArePrompt(h *history, t *tally) {
	h.audiences(func(a audience) {
		limit := a.signal.acked.Add(deadline)
		if a.owed != nil && a.received != nil && h.live.everyUp(a.signal.acked, limit) {
			t.expect(!h.isOverdue(a.signal, a.in, a.signal.acked, h.committed(a.received)), a.signal.acked, "%s was delivered more than %s later, as %s", a.signal, deadline, a.received)
		}
	})
	h.deliveriesFromSending(t, true)
}

// committed is a time before which s was not committed. Unlike s.after, it also
// believes the engine's stamp, which another rule keeps from running ahead.
func (h *history) committed(s *step) record.Time {
	if stamp := h.earliest(s.Time); stamp > s.after && stamp <= s.by {
		return stamp
	}
	return s.after
}

func signalStatusesAreTrue(h *history, t *tally) {
	h.statuses(record.Signal, func(signal *request, status *record.Status) {
		t.expect(status.Complete && status.Delivered == len(signal.effects), signal.acked,
			"%s reached %d instances, but its status %s says complete %t, delivered %d", signal, len(signal.effects), &status.Exchange, status.Complete, status.Delivered)
	})
}

package check

import (
	"cmp"
	"slices"

	"github.com/millrace-io/millrace/internal/verify/record"
)

// An audience is one signal and one instance that listened for its name at some time.
type audience struct {
	signal *request
	in     *instance
	// received is the delivery, if there was one.
	received *step
	// owed is the wait that was open from the first sending until the acknowledgement.
	owed *wait
}

// audiences calls judge for each acknowledged signal and each of its possible takers.
func (h *history) audiences(judge func(audience)) {
	listeners := map[string][]*instance{}
	for _, in := range h.instances {
		if len(in.waitsOpenedBy(record.SignalWaitOpened)) > 0 {
			listeners[in.started().Name] = append(listeners[in.started().Name], in)
		}
	}
	for _, signal := range where(h.requestsOf(record.Signal), func(r *request) bool { return r.ack != nil }) {
		for _, in := range listeners[signal.Name] {
			a := audience{signal: signal, in: in}
			a.received = in.first(func(s *step) bool { return s.Type == record.SignalReceived && s.cause == signal })
			for _, w := range in.waitsOpenedBy(record.SignalWaitOpened) {
				if w.openBy() < signal.sent && (w.heldUntil() > signal.acked || a.received != nil && w.closed == a.received) {
					a.owed = w
				}
			}
			judge(a)
		}
	}
}

// opener returns the request that led straight to a wait, if it was one to this
// instance alone. Published messages and signals are acknowledged before they are taken.
func (w *wait) opener() *request {
	for _, s := range slices.Backward(w.opened.in.steps[:slices.Index(w.opened.in.steps, w.opened)]) {
		if s.Version == 1 || s.trigger() != "" {
			if s.cause != nil && s.isAcknowledged() {
				return s.cause
			}
			break
		}
	}
	return nil
}

// openBy is the earliest time at which the contract says that a signal wait was open.
func (w *wait) openBy() record.Time {
	if r := w.opener(); r != nil {
		return min(w.opened.by, r.acked)
	}
	return w.opened.by
}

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
	for _, w := range h.waitsOpenedBy(record.SignalWaitOpened) {
		if r := w.opener(); r != nil && r.ack != nil {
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
		if a.owed != nil {
			return
		}
		for _, w := range a.in.waitsOpenedBy(record.SignalWaitOpened) {
			if w.opened.after > a.signal.acked {
				t.expect(!slices.Contains(w.triggers, a.received), a.signal.acked, "%s reached %s, which began to wait later", a.signal, w.opened)
			}
		}
	})
}

// signalsArePrompt cannot know which shards carry a signal, so it asks that all were live.
func signalsArePrompt(h *history, t *tally) {
	h.audiences(func(a audience) {
		limit := a.signal.acked.Add(deadline)
		if a.owed != nil && a.received != nil && h.live.allUp(h.live.groups, a.signal.acked, limit) {
			t.expect(h.committed(a.received) <= limit, a.signal.acked, "%s was delivered more than %s later, as %s", a.signal, deadline, a.received)
		}
	})
}

// committed is a time before which s was not committed. Unlike s.after, it also
// believes the engine's stamp, which another rule keeps from running ahead.
func (h *history) committed(s *step) record.Time {
	if stamp := s.Time.Add(-h.slack); stamp > s.after && stamp <= s.by {
		return stamp
	}
	return s.after
}

// subscribers calls judge for each signal and each wait that was open when it was first sent.
func (h *history) subscribers(judge func(*request, *wait)) {
	waits := map[string][]*wait{}
	for _, w := range h.waitsOpenedBy(record.SignalWaitOpened) {
		name := w.opened.in.started().Name
		waits[name] = append(waits[name], w)
	}
	for _, signal := range h.requestsOf(record.Signal) {
		for _, w := range waits[signal.Name] {
			if w.openBy() < signal.sent && w.heldUntil() >= signal.sent {
				judge(signal, w)
			}
		}
	}
}

func deadShardsLeaveSignalsUnknown(h *history, t *tally) {
	h.subscribers(func(signal *request, w *wait) {
		if key := w.opened.in.Key; h.live.shardDown(key, signal.sent, signal.sent) {
			t.expect(signal.ack == nil || !h.live.shardDown(key, signal.sent, signal.acked), signal.sent,
				"%s was acknowledged while most replicas %s of its subscriber %d were down", signal, replicasOf{h.live, key}, key)
		}
	})
}

// liveShardsDeliverAnyway examines signals sent while some shard was down. The
// one that carries the signal may be that shard, so the 5 s run from the first
// delivery anywhere, and only while no further fault could have stopped it.
func liveShardsDeliverAnyway(h *history, t *tally) {
	h.subscribers(func(signal *request, w *wait) {
		i := slices.IndexFunc(w.triggers, func(s *step) bool { return s.cause == signal })
		if i < 0 || !slices.ContainsFunc(h.live.groups, func(g *group) bool { return h.live.throughout(g.down, signal.sent, signal.sent) }) {
			return
		}
		first := slices.MinFunc(signal.effects, func(a, b *step) int { return cmp.Compare(a.Time, b.Time) })
		limit := max(first.Time, first.after).Add(deadline)
		unsettled := slices.ContainsFunc(h.faultsBetween(signal.sent, limit), func(f *record.Fault) bool {
			return !f.Kind.OfClients() && (record.At(f.From) > signal.sent || f.Kind.OfLinks())
		})
		if first != w.triggers[i] && !unsettled && h.live.allUp(h.live.groupsOf(w.opened.in.Key), signal.sent, limit) {
			t.expect(h.committed(w.triggers[i]) <= limit, signal.sent, "%s reached %s, but a live shard had to wait for a dead one until %s", signal, first, w.triggers[i])
		}
	})
}

func signalStatusesAreTrue(h *history, t *tally) {
	h.statuses(record.Signal, func(signal *request, status *record.Status) {
		t.expect(status.Complete && status.Delivered == len(signal.effects), signal.acked,
			"%s reached %d instances, but its status %s says complete %t, delivered %d", signal, len(signal.effects), &status.Exchange, status.Complete, status.Delivered)
	})
}

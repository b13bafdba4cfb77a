package check

import (
	"cmp"
	"net/http"
	"slices"

	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// subscribers calls judge for each signal and each wait that was open when it was first sent.
func (h *history) subscribers(judge func(*request, *wait)) {
	waits := map[string][]*wait{}
	for _, w := range h.waitsOpenedBy(record.SignalWaitOpened) {
		waits[w.signalName()] = append(waits[w.signalName()], w)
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

// deadShardsRefuseNoSignal keeps an engine from escaping its duty to the live
// shards by refusing. A node may refuse if it cannot reach the name's shard, or any live subscriber.
func deadShardsRefuseNoSignal(h *history, t *tally) {
	waits := map[*request][]*wait{}
	impostors := h.impostorSignals()
	h.subscribers(func(signal *request, w *wait) { waits[signal] = append(waits[signal], w) })
	for _, signal := range h.requestsOf(record.Signal) {
		for _, c := range where(signal.calls, func(c *record.Call) bool { return c.Status > 0 && c.Sent < signal.acked }) {
			var dead, live bool
			for _, w := range where(waits[signal], func(w *wait) bool { return w.heldUntil() > c.Done || w.triggerBy(signal) != nil }) {
				dead = dead || w.heldUntil() >= c.Sent && h.live.shardDown(w.opened.in.Key, c.Sent, c.Sent)
				live = live || h.live.reaches(c.Node, w.opened.in.Key, c.Sent.Add(-deadline), c.Done)
			}
			if dead && live && !impostors[signal] && h.reachesName(c.Node, signal, c.Sent.Add(-deadline), c.Done) {
				t.expect(c.Status != http.StatusServiceUnavailable, c.Sent, "%s was refused by %s, with subscribers on a live shard and on a dead one", signal, &c.Exchange)
			}
		}
	}
}

// reachesName reports whether a node could reach the shard of a signal's name, which the key of any signal of that name gives.
func (h *history) reachesName(node string, signal *request, from, until record.Time) bool {
	key := h.keyOfSignal[signal.Name]
	return key != 0 && h.live.reaches(node, key, from, until)
}

// triggerBy returns the step in which a wait took a request, or nil.
func (w *wait) triggerBy(r *request) *step {
	if i := slices.IndexFunc(w.triggers, func(s *step) bool { return s.cause == r }); i >= 0 {
		return w.triggers[i]
	}
	return nil
}

func liveShardsDeliverAnyway(h *history, t *tally) { h.deliveriesFromSending(t, false) }

// deliveriesFromSending gives a subscriber's shard 5 s from the first call that a
// node took on while it could reach that shard and the name's. It counts either the cases in which
// all other shards were live too, or the rest. A call without an answer may not have
// been read.
func (h *history) deliveriesFromSending(t *tally, allLive bool) {
	impostors := h.impostorSignals()
	h.subscribers(func(signal *request, w *wait) {
		i := slices.IndexFunc(signal.calls, func(c *record.Call) bool {
			limit := c.Sent.Add(deadline)
			return c.Status > 0 && !c.Refused() && h.live.reaches(c.Node, w.opened.in.Key, c.Sent, limit) && h.reachesName(c.Node, signal, c.Sent, limit)
		})
		if i < 0 || impostors[signal] {
			return
		}
		c := signal.calls[i]
		if h.live.everyUp(c.Sent, c.Sent.Add(deadline)) != allLive {
			return
		}
		if received := w.triggerBy(signal); received != nil {
			t.expect(!h.isOverdue(signal, w.opened.in, c.Sent, h.committed(received)), c.Sent, "%s was taken on by %s, but took over %s to reach a live shard, as %s", signal, &c.Exchange, deadline, received)
		} else if held := w.heldUntil(); held <= signal.acked && h.isOverdue(signal, w.opened.in, c.Sent, held) {
			// A wait that outlasted the acknowledgement is judged by signalsReachThoseOwed.
			t.expect(false, c.Sent, "%s was taken on by %s, but never reached %s on a live shard, closed by %v", signal, &c.Exchange, w.opened, w.closed)
		}
	})
}

// isOverdue reports whether a signal, whose 5 s began at one time, should have reached an instance before another.
// An instance's inputs queue behind a message wait that is unanswered. If the shard of that wait is out of touch,
// the 5 s begin anew once it and the name's shard are in touch with the instance's. No other shard excuses anything.
func (h *history) isOverdue(signal *request, in *instance, from, at record.Time) bool {
	limit := from.Add(deadline)
	if at <= limit {
		return false
	}
	correlationBuffer := h.keyOfBox[in.started().Box]
	if !h.mayAwaitAnswer(signal, in, from, limit) || h.live.inTouch(in.Key, correlationBuffer, from, limit) {
		return true
	}
	_, hadTime := h.firstSpell(from, at, func(from, until record.Time) bool {
		return h.live.inTouch(in.Key, correlationBuffer, from, until) && h.live.inTouch(in.Key, h.keyOfSignal[signal.Name], from, until)
	})
	return hadTime
}

// mayAwaitAnswer reports whether, between two times and before it took a signal, an instance may have had an unanswered message wait.
func (h *history) mayAwaitAnswer(signal *request, in *instance, from, until record.Time) bool {
	received := in.first(func(s *step) bool { return s.Type == record.SignalReceived && s.cause == signal })
	return slices.ContainsFunc(in.waitsOpenedBy(record.MessageWaitOpened), func(w *wait) bool {
		isAhead := received == nil || w.opened.Version < received.Version
		return isAhead && w.opened.after < until && (w.closed == nil || w.closed.by > from) && !h.wasAnswered(w, from)
	})
}

// impostorSignals are those with an earlier one's id. They are owed to nobody,
// even when an outage keeps the engine from saying so.
func (h *history) impostorSignals() map[*request]bool {
	impostors := map[*request]bool{}
	taken := map[pair]bool{}
	for _, r := range h.requestsOf(record.Signal) {
		id := pair{r.Name, r.ID}
		impostors[r] = taken[id]
		taken[id] = r.ID != ""
	}
	return impostors
}

// liveShardsKeepPace needs no call to have been answered: a delivery anywhere shows
// that the signal was taken on, and the 5 s run from when the name's shard could pass it on,
// as long as no further fault could have stopped it.
func liveShardsKeepPace(h *history, t *tally) {
	h.subscribers(func(signal *request, w *wait) {
		received := w.triggerBy(signal)
		if received == nil || !slices.ContainsFunc(h.live.groups, func(g *group) bool { return h.live.throughout(g.down, signal.sent, signal.sent) }) {
			return
		}
		first := slices.MinFunc(signal.effects, func(a, b *step) int { return cmp.Compare(a.Time, b.Time) })
		from := max(first.Time, first.after)
		if h.committed(received) > from.Add(deadline) {
			from = h.spreadsFrom(signal, w.opened.in, from)
		}
		limit := from.Add(deadline)
		unsettled := slices.ContainsFunc(h.faultsBetween(signal.sent, limit), func(f *record.Fault) bool {
			return !f.Kind.OfClients() && (record.At(f.From) > signal.sent || f.Kind.OfLinks())
		})
		if first != received && !unsettled && h.live.keyUp(w.opened.in.Key, signal.sent, limit) {
			t.expect(!h.isOverdue(signal, w.opened.in, from, h.committed(received)), signal.sent,
				"%s reached %s, but a live shard had to wait for a dead one until %s", signal, first, received)
		}
	})
}

// spreadsFrom is when the shard of a signal's name could pass it on to an instance's, given the stamp of its first delivery.
// A leader without a majority stamps what it cannot commit, so the stamp alone proves nothing. A delivery that a client
// has seen does, even while that shard's replicas are in their grace periods, if they go on running.
func (h *history) spreadsFrom(signal *request, in *instance, stamp record.Time) record.Time {
	name := h.keyOfSignal[signal.Name]
	from, found := h.firstSpell(stamp, record.Never, func(from, until record.Time) bool { return h.live.inTouch(in.Key, name, from, until) })
	if !found {
		from = h.Audit.Ended
	}
	seen := slices.MinFunc(signal.effects, func(a, b *step) int { return cmp.Compare(a.by, b.by) }).by
	if seen >= from || name == 0 {
		return from
	}
	stops := func(g *group) bool { return slices.Contains(h.live.during(g.down, seen, seen.Add(deadline)), true) }
	if slices.ContainsFunc(h.live.groupsOf(name, seen, seen.Add(deadline)), stops) {
		return from
	}
	return max(stamp, seen)
}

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
		limit := signal.calls[i].Sent.Add(deadline)
		if h.live.everyUp(c.Sent, limit) != allLive || h.mayAwaitDeadShard(w.opened.in, c.Sent, limit) {
			return
		}
		if received := w.triggerBy(signal); received != nil {
			t.expect(h.committed(received) <= limit, c.Sent, "%s was taken on by %s, but took over %s to reach a live shard, as %s", signal, &c.Exchange, deadline, received)
		} else if held := w.heldUntil(); limit < held && held <= signal.acked {
			// A wait that outlasted the acknowledgement is judged by signalsReachThoseOwed.
			t.expect(false, c.Sent, "%s was taken on by %s, but never reached %s on a live shard, closed by %v", signal, &c.Exchange, w.opened, w.closed)
		}
	})
}

// mayAwaitDeadShard reports whether an instance had a message wait, between two times, that a shard which was down may not have
// answered. Its inputs queue meanwhile.
func (h *history) mayAwaitDeadShard(in *instance, from, until record.Time) bool {
	return !h.live.everyUp(from, until) && slices.ContainsFunc(in.waitsOpenedBy(record.MessageWaitOpened), func(w *wait) bool {
		return w.opened.after < until && (w.closed == nil || w.closed.by > from) && !h.wasAnswered(w, from)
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
// that the signal was taken on, and the 5 s run from there, as long as no further
// fault could have stopped it.
func liveShardsKeepPace(h *history, t *tally) {
	h.subscribers(func(signal *request, w *wait) {
		received := w.triggerBy(signal)
		if received == nil || !slices.ContainsFunc(h.live.groups, func(g *group) bool { return h.live.throughout(g.down, signal.sent, signal.sent) }) {
			return
		}
		first := slices.MinFunc(signal.effects, func(a, b *step) int { return cmp.Compare(a.Time, b.Time) })
		limit := max(first.Time, first.after).Add(deadline)
		unsettled := slices.ContainsFunc(h.faultsBetween(signal.sent, limit), func(f *record.Fault) bool {
			return !f.Kind.OfClients() && (record.At(f.From) > signal.sent || f.Kind.OfLinks())
		})
		if first != received && !unsettled && h.live.keyUp(w.opened.in.Key, signal.sent, limit) && !h.mayAwaitDeadShard(w.opened.in, signal.sent, limit) {
			t.expect(h.committed(received) <= limit, signal.sent, "%s reached %s, but a live shard had to wait for a dead one until %s", signal, first, received)
		}
	})
}

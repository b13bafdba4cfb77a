package check

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// drift is how far apart two shards' times may be, since clocks are read
// over a network. The contract gives no figure; this is half the smallest step injected.
const drift = 100 * time.Millisecond

// A correlationBuffer is the messages published under one name and correlation key, and
// the instances that have that key.
type correlationBuffer struct {
	messages []*request
	// receivers has the instances of each process.
	receivers [][]*instance
}

func (b correlationBuffer) starts() bool {
	return strings.HasSuffix(b.messages[0].Name, record.StartMessage)
}

func (h *history) correlationBuffers() (boxes []correlationBuffer) {
	byBox := map[string][]*instance{}
	for _, in := range h.instances {
		if box := in.started().Box; box != "" {
			byBox[box] = append(byBox[box], in)
		}
	}
	for _, messages := range groupBy(h.requestsOf(record.Publish), func(r *request) pair { return pair{r.Name, r.Box} }) {
		boxes = append(boxes, correlationBuffer{messages, groupBy(byBox[messages[0].Box], func(in *instance) string { return in.Process })})
	}
	return boxes
}

func (r *request) reached(process string) bool {
	return slices.ContainsFunc(r.effects, func(s *step) bool { return s.in.Process == process })
}

func oneTakerPerProcess(h *history, t *tally) {
	for _, r := range h.requestsOf(record.Publish) {
		for _, effects := range groupBy(r.effects, func(s *step) string { return s.in.Process }) {
			t.expect(len(effects) == 1, r.sent, "%s reached %v", r, effects)
		}
	}
}

// receiversGetTheirMessages looks for a wait, or a run of them, that was open before a message can
// have expired, and that either still waits or took a later message instead.
// Among several instances of a process, only the first proves a loss: the message
// may have been on its way to another, which then left.
func receiversGetTheirMessages(h *history, t *tally) {
	for _, box := range h.correlationBuffers() {
		for _, m := range where(box.messages, func(r *request) bool { return r.ack != nil }) {
			for _, receivers := range box.receivers {
				var inTime, slighted []*step
				for _, in := range receivers {
					for _, w := range in.waitsFor(m.Name) {
						claim := w
						if len(receivers) == 1 {
							claim = w.firstOfItsRun()
						}
						if min(claim.openBy(), claim.opened.Time.Add(drift)) > m.offered.Add(m.TTL) {
							continue
						}
						inTime = append(inTime, w.opened)
						if w.closed == nil || len(receivers) == 1 && w.tookOneSentAfter(m.acked) {
							slighted = append(slighted, w.opened)
						}
					}
				}
				if len(inTime) > 0 {
					t.expect(m.reached(receivers[0].Process) || len(slighted) == 0, m.acked, "%s reached no instance of %s, despite %v", m, receivers[0].Process, slighted)
				}
			}
		}
	}
}

// firstOfItsRun returns the first of the message waits that followed each other up to w, with no time
// between them. They all have its claim. The models have no other way of coming back to wait for a published message.
func (w *wait) firstOfItsRun() *wait { return cmp.Or(w.runsOnFrom, w) }

func (w *wait) tookOneSentAfter(moment record.Time) bool {
	return w.took() != nil && w.took().sent > moment
}

// took returns the message that a wait took, or nil.
func (w *wait) took() *request {
	if len(w.triggers) == 0 {
		return nil
	}
	return w.triggers[0].arrival().cause
}

// messagesStartInstances excuses a message only while another holds its key.
func messagesStartInstances(h *history, t *tally) {
	for _, box := range where(h.correlationBuffers(), correlationBuffer.starts) {
		held := slices.ContainsFunc(slices.Concat(box.receivers...), func(in *instance) bool { return in.end() == nil })
		for _, m := range box.messages {
			if m.ack != nil && m.offered.Add(m.TTL) > h.Audit.Ended {
				t.expect(len(m.effects) > 0 || held, m.acked, "%s started no instance, although none with its key is active", m)
			}
		}
	}
}

func expiredMessagesReachNoLaterWait(h *history, t *tally) {
	for _, box := range h.correlationBuffers() {
		for _, in := range slices.Concat(box.receivers...) {
			for _, w := range in.waitsFor(box.messages[0].Name) {
				for _, m := range box.messages {
					if h.claimedAfter(w) > h.latest(m.acked.Add(m.TTL+drift)) {
						t.expect(w.took() != m || h.mayHaveRenewedFor(m, w), m.acked, "%s had expired before %s and was not renewed, yet reached it", m, w.opened)
					}
				}
			}
		}
	}
}

func messagesKeepTheirOrder(h *history, t *tally) {
	for _, in := range h.instances {
		taken := where(in.steps, func(s *step) bool { return s.Type == record.MessageReceived && s.cause != nil })
		for i, earlier := range taken {
			for _, later := range taken[i+1:] {
				a := earlier.cause
				b := later.cause
				if a.Op == b.Op && a.Name == b.Name && (a.acked < b.sent || b.acked < a.sent) {
					t.expect(a.acked < b.sent || h.mayHaveBeenOvertaken(b, earlier), a.sent, "instance %d took %s at v%d, before %s at v%d", in.Key, a, earlier.Version, b, later.Version)
				}
			}
		}
	}
}

func directMessagesWaitForTheirCatch(h *history, t *tally) {
	for _, r := range h.requestsOf(record.Send) {
		if in := h.byKey[r.Target]; in != nil && r.ack != nil {
			waits := in.waitsOpenedBy(record.MessageWaitOpened)
			// The first wait to do any of these must be the one that takes it.
			i := slices.IndexFunc(waits, func(w *wait) bool { return w.took() == r || w.closed == nil || w.tookOneSentAfter(r.acked) })
			if i >= 0 {
				t.expect(waits[i].took() == r, r.acked, "%s was passed over by %s", r, waits[i].opened)
			}
		}
	}
}

func endedInstancesRefuseMessages(h *history, t *tally) {
	for _, r := range h.requestsOf(record.Send) {
		if in := h.byKey[r.Target]; in != nil && in.end() != nil && in.end().by < r.sent {
			t.expect(r.ack == nil && len(r.effects) == 0, r.sent, "%s was accepted after %s", r, in.end())
		}
	}
}

// statuses calls judge for each acknowledged request of a kind, with its final status.
func (h *history) statuses(op record.Op, judge func(*request, *record.Status)) {
	byKey := map[record.Key]*record.Status{}
	for _, s := range h.Statuses {
		if s.Op == op {
			byKey[s.Key] = s
		}
	}
	for _, r := range h.requestsOf(op) {
		if r.ack != nil && byKey[r.ack.Key] != nil {
			judge(r, byKey[r.ack.Key])
		} else if r.ack != nil {
			judge(r, new(record.Status))
		}
	}
}

func messageStatusesAreTrue(h *history, t *tally) {
	h.statuses(record.Publish, func(m *request, status *record.Status) {
		var receivers []record.Key
		for _, s := range m.effects {
			receivers = append(receivers, s.in.Key)
		}
		slices.Sort(receivers)
		var ok bool
		switch status.State {
		case "DELIVERED":
			ok = len(receivers) > 0
		case "BUFFERED":
			ok = len(receivers) == 0 && status.Sent < h.lastAcknowledgedLife(m).Add(m.TTL+deadline)
		case "EXPIRED":
			ok = len(receivers) == 0 && h.latest(status.Done) >= m.offered.Add(m.TTL)
		}
		t.expect(ok && slices.Equal(receivers, slices.Sorted(slices.Values(status.Takers))), m.acked,
			"%s was taken by %v, but its status %s is %q, delivered to %v", m, receivers, &status.Exchange, status.State, status.Takers)
	})
}

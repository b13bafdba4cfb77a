package check

import "github.com/millrace-io/millrace/internal/tools/verify/record"

// findOpeners gives each wait the request that led straight to it, if its acknowledgement says that the
// wait is open. That of a published message or a signal says so only of a wait for a message or a signal,
// and only if it found the instance waiting.
func (in *instance) findOpeners() {
	opens := map[*step]*wait{}
	triggers := map[*step]*wait{}
	for _, w := range in.waits {
		opens[w.opened] = w
		for _, s := range w.triggers {
			triggers[s] = w
		}
	}
	foundWaiting := func(s *step) bool {
		w := triggers[s]
		return w != nil && w.openBy() < s.cause.sent
	}
	prompt := in.at(1)
	for _, s := range in.steps {
		if s.trigger() != "" || s.isRepair() {
			prompt = s
		}
		if w := opens[s]; w != nil {
			w.prompt = prompt
			if prompt.Type == record.TimerFired {
				w.timer = triggers[prompt]
			}
			if prompt.cause != nil && (prompt.cause.Op == record.Publish || prompt.cause.Op == record.Signal) {
				w.behind = triggers[prompt]
			}
			listens := s.Type == record.SignalWaitOpened || s.Type == record.MessageWaitOpened
			if prompt.cause != nil && (prompt.isAcknowledged() || listens && foundWaiting(prompt)) {
				w.opener = prompt.cause
			}
		}
	}
}

func (s *step) isRepair() bool {
	return s.Type == record.InstanceModified || s.Type == record.InstanceMigrated
}

// openBy is the earliest time at which the contract says that a wait was open.
func (w *wait) openBy() record.Time {
	if w.opener != nil {
		return min(w.opened.by, w.opener.acked)
	}
	return w.opened.by
}

// heldReply reports whether a wait's opener cannot have been acknowledged before the wait was open and answered.
// A message or a signal is acknowledged without waiting for a wait that its shard has not heard of.
func (h *history) heldReply(w *wait) bool {
	return w.opener != nil && (w.behind == nil || h.wasAnswered(w.behind, w.opener.sent))
}

// wasAnswered reports whether the shard of a wait's key or name must have heard of it by some time.
func (h *history) wasAnswered(w *wait, by record.Time) bool {
	if w.opened.Type == record.SignalWaitOpened && w.opened.by < by || w.held && w.opener.acked < by {
		return true
	}
	_, connected := h.firstConnection(min(w.opened.by, by), by)
	return connected
}

// findCauses sets held and causedAfter for waits in the order of their journal.
func (h *history) findCauses(waits []*wait) {
	for _, w := range waits {
		w.held = h.heldReply(w)
		w.causedAfter = h.earliest(w.prompt.Time)
		if w.timer != nil { // One that was set for the past counts from its own cause.
			w.causedAfter = min(w.causedAfter, max(w.timer.causedAfter, h.earliest(w.timer.opened.DueAt)))
		}
		if w.behind != nil && !w.held {
			w.causedAfter = min(w.causedAfter, max(w.behind.causedAfter, w.prompt.cause.offered))
		}
	}
}

// claimedAfter is a time before which a message wait did not count as open.
func (h *history) claimedAfter(w *wait) record.Time {
	first := w.firstOfItsRun()
	if first.behind != nil && !first.held || first.prompt.Type == record.TimerFired {
		return first.causedAfter
	}
	return h.committed(first.opened)
}

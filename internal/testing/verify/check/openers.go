package check

import "github.com/millrace-io/millrace/internal/testing/verify/record"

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

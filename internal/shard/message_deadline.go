package shard

import (
	"slices"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// Answered implements process.Host. It reports whether the mailbox has said that it owes a wait no
// acknowledged message; see message_barrier.go.
func (ph *processHost) Answered(inst *process.Instance, w *process.Wait) bool {
	if w.Kind == process.ChildWait {
		return ph.calls.answered(inst, w)
	}
	update := ph.messageWaits.updateFor(inst, w)
	isUpdate := func(m *record.Envelope) bool {
		return sameWait(m.GetWait().GetSubscription(), update.Wait.Subscription)
	}
	if w.OpenedAt == ph.meta.Now && slices.ContainsFunc(ph.outbox.local, isUpdate) {
		return false
	}
	// A wait that stays open has an update in the outbox after each offer, so the offer gives the answer
	// too.
	return ph.rows.Get(OutboxKey(update)) == nil || ph.messageWaits.took(inst.Key, w.ID).GetNothingOwed()
}

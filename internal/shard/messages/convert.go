package messages

import (
	"math"

	"github.com/millrace-io/millrace/internal/shard/rows"
)

// Format 2 had no call trees. Its unfinished work is adopted when its instance is next used, and this file converts the
// rest.

// Convert makes the waits whose updates are still in the outbox unconfirmed, and gives attempts their times.
func Convert(mb *CorrelationBuffers, mw *Waits) {
	for _, key := range mw.Rows.FirstKeys(rows.In(rows.TableUnheard), rows.In(rows.TableUnheard).End(), math.MaxInt) {
		mw.Rows.Delete(key)
	}
	for m := range mw.Outbox.All {
		switch {
		case m.DeliveryAttempt != nil:
			m.DeliveryAttempt.StoredAt = mb.Message(m.DeliveryAttempt.Message).GetPublishedAt()
			for _, next := range m.DeliveryAttempt.Following {
				next.StoredAt = mb.Message(next.Message).GetPublishedAt()
			}
			mw.Outbox.Rewrite(m)
		case m.Wait != nil && !m.Wait.Closed:
			t := m.Wait.Subscription
			if i := mw.Instances.Get(t.Instance); i != nil && i.Wait(t.Wait) != nil {
				w := mw.load(i.Instance, i.Wait(t.Wait))
				w.Parked = i.Suspended()
				mw.save(w)
				mw.announceAgain(w)
			}
			mw.Instances.Release()
		}
	}
}

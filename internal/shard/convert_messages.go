package shard

import (
	"math"

	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// Format 2 had no families. Its unfinished work is adopted when its instance is next used, and this file converts the rest.

// convertMessages makes the waits whose updates are still in the outbox unconfirmed, and gives offers their times.
func convertMessages(mb *mailboxTable, mw *messageWaits) {
	for _, key := range mw.rows.FirstKeys(rows.In(tableUnheard), rows.In(tableUnheard).End(), math.MaxInt) {
		mw.rows.Delete(key)
	}
	for m := range mw.outbox.all {
		switch {
		case m.Offer != nil:
			m.Offer.StoredAt = mb.message(m.Offer.Message).GetPublishedAt()
			for _, next := range m.Offer.Following {
				next.StoredAt = mb.message(next.Message).GetPublishedAt()
			}
			mw.outbox.rewrite(m)
		case m.Wait != nil && !m.Wait.Closed:
			t := m.Wait.Subscription
			if i := mw.instances.get(t.Instance); i != nil && i.Wait(t.Wait) != nil {
				w := mw.load(i.Instance, i.Wait(t.Wait))
				w.Parked = i.Suspended()
				mw.save(w)
				mw.announceAgain(w)
			}
			mw.instances.release()
		}
	}
}

// convertBatches leaves the incidents that a batch operation had begun to resolve to their instance's queue.
func convertBatches(bo *batchOperations) {
	all := rows.In(tableBatch).Kind(batchByKey)
	for _, key := range bo.rows.FirstKeys(all, all.End(), math.MaxInt) {
		part := bo.load(rows.Number(key[len(all):]))
		left := part.Unfinished
		if left == nil || !bo.Slots.Contains(keys.Slot(left.Instance)) {
			continue
		}
		part.Unfinished = nil
		bo.save(part)
		if i := bo.instances.get(left.Instance); i != nil {
			bo.families.adoptWork(i)
			bo.queue(i, &record.Input{Instance: i.Key, At: bo.meta.Now, Batch: &record.BatchTurn{Batch: part.Batch.Key, Incidents: left}})
		}
	}
}

package shard

import (
	"math"

	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// Format 2 had no families. Its unfinished work is adopted when its instance is next used, and this file converts the rest.

// convertMessages makes the waits whose updates are still in the outbox unconfirmed, and gives offers their times.
func convertMessages(s *Shard) {
	for _, key := range s.rows.FirstKeys(rows.In(tableUnheard), rows.In(tableUnheard).End(), math.MaxInt) {
		s.rows.Delete(key)
	}
	for _, key := range s.rows.FirstKeys(rows.In(tableOutbox), rows.In(tableOutbox).End(), math.MaxInt) {
		switch m := rows.Load[record.Envelope](s.rows, key); {
		case m.Offer != nil:
			m.Offer.StoredAt = s.mailboxes.message(m.Offer.Message).GetPublishedAt()
			for _, next := range m.Offer.Following {
				next.StoredAt = s.mailboxes.message(next.Message).GetPublishedAt()
			}
			s.rows.Put(key, s.encode(m))
		case m.Wait != nil && !m.Wait.Closed:
			t := m.Wait.Subscription
			if i := s.instances.get(t.Instance); i != nil && i.Wait(t.Wait) != nil {
				w := s.messageWaits.load(i.Instance, i.Wait(t.Wait))
				w.Parked = i.Suspended()
				s.messageWaits.save(w)
				s.messageWaits.announceAgain(w)
			}
			s.instances.cache.release()
		}
	}
}

// convertBatches leaves the incidents that a batch operation had begun to resolve to their instance's queue.
func convertBatches(s *Shard) {
	all := rows.In(tableBatch).Kind(batchByKey)
	for _, key := range s.rows.FirstKeys(all, all.End(), math.MaxInt) {
		part := s.batches.load(rows.Number(key[len(all):]))
		left := part.Unfinished
		if left == nil || !s.Slots.Contains(keys.Slot(left.Instance)) {
			continue
		}
		part.Unfinished = nil
		s.batches.save(part)
		if i := s.instances.get(left.Instance); i != nil {
			s.families.adoptWork(i)
			s.batches.queue(i, &record.Input{Instance: i.Key, At: s.meta.Now, Batch: &record.BatchTurn{Batch: part.Batch.Key, Incidents: left}})
		}
	}
}

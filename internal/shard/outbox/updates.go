package outbox

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// FirstUpdates returns the first SubscriptionUpdates of an instance for one slot. It does not decode the
// rest of their envelopes, each of which may carry many earlier updates.
func (ob *Outbox) FirstUpdates(slot uint32, instance uint64, limit int) (updates []*record.SubscriptionUpdate) {
	const waitField = 4
	ob.scanUpdates(slot, instance, limit, func(row []byte) {
		for field, _, size := protowire.ConsumeField(row); field != waitField; field, _, size = protowire.ConsumeField(row) {
			row = row[size:]
		}
		update, _ := protowire.ConsumeBytes(row[protowire.SizeTag(waitField):])
		updates = append(updates, rows.Parse[record.SubscriptionUpdate](update))
	})
	return updates
}

// VisitUpdates visits the envelopes of those updates.
func (ob *Outbox) VisitUpdates(slot uint32, instance uint64, limit int, visit func(*record.Envelope)) {
	ob.scanUpdates(slot, instance, limit, func(row []byte) { visit(rows.Parse[record.Envelope](row)) })
}

func (ob *Outbox) scanUpdates(slot uint32, instance uint64, limit int, visit func(row []byte)) {
	prefix := rows.In(rows.TableOutbox).Slot(slot).Kind(outboxSubscriptionUpdate).Number(instance)
	ob.Rows.Scan(prefix, prefix.End(), func(_, row []byte) bool {
		visit(row)
		limit--
		return limit > 0
	})
}

package early

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/millrace-io/millrace/internal/shard/rows"
)

// The numbers of fields, each named after its message.
const (
	bufferNewest, bufferHasBarrier, bufferLongestLife = 2, 6, 8
	// segmentLife is that of a correlation buffer and of a buffered message alike.
	segmentLife                                = 110
	envelopeOffer, offerMessage, offerPosition = 5, 5, 7
	messagePosition                            = 7
	updateTook                                 = 6
	pastUnlistedUntil                          = 2
)

func (r *rewriter) rewriteMessages() {
	r.each(rows.In(tableBuffer), func(key rows.Key, value []byte) {
		box := message(value).withoutNumber(bufferHasBarrier)
		if life := box.number(bufferLongestLife); life != 0 && box.number(segmentLife) == 0 {
			box = box.withNumber(segmentLife, life)
			if box.inner(bufferNewest) != nil {
				box = box.withInner(bufferNewest, message(nil).withNumber(segmentLife, life))
			}
			r.each(key.Under(tableBuffered), func(key rows.Key, buffered []byte) { r.Put(key, message(buffered).withNumber(segmentLife, life)) })
		}
		if len(box) != len(value) {
			r.Put(key, box)
		}
	})
	r.rekey(tableLastTaken, func(key rows.Key) rows.Key {
		const nameAt = 1 + 3
		if instanceAt := rows.SkipText(key, rows.SkipText(key, rows.SkipText(key, nameAt))); len(key) == instanceAt+8 {
			return key.Key(0) // Its correlation buffer has no first message on record.
		}
		return key
	})
	if r.oldest {
		r.each(rows.In(tableOutbox), r.addPositionToOffer)
	}
}

func (r *rewriter) addPositionToOffer(key rows.Key, envelope []byte) {
	offered, _ := message(envelope).inner(envelopeOffer).field(offerMessage, protowire.Fixed64Type)
	if messageKey, size := protowire.ConsumeFixed64(offered); size > 0 {
		position := message(r.Get(rows.In(tableMessage).Key(messageKey))).number(messagePosition)
		r.Put(key, message(envelope).withInner(envelopeOffer, message(nil).withNumber(offerPosition, position)))
	}
}

// tookRow returns what a wait that stays open remembers of the last message that it took.
func tookRow(messageKey uint64) []byte {
	return protowire.AppendFixed64(protowire.AppendTag(nil, updateTook, protowire.Fixed64Type), messageKey)
}

func (r *rewriter) rewriteSignals() {
	r.each(rows.In(tablePastSignals), func(key rows.Key, ids []byte) {
		if len(key) == rows.SkipText(key, 1) {
			r.Delete(key)
			r.Put(key.Number(0).Kind('l'), message(ids).withoutNumber(pastUnlistedUntil)) // It becomes the last page of the first listing.
		}
	})
	r.each(rows.In(tableFanoutBarrier), func(key rows.Key, _ []byte) { r.Put(key, rows.NumberValue(0)) })
}

package messages

import (
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// reservedReview is how often an erased message is looked at while it is kept for a suspended instance.
const reservedReview = 60 * state.Second

// OnTakerErased has a message lose its variables once no other process can take it; see erasure/copies.go.
func (mb *CorrelationBuffers) OnTakerErased(key uint64) {
	msg := mb.Message(key)
	if msg == nil || msg.TakerErased || len(msg.Variables) == 0 {
		return
	}
	if !mb.dropVariables(mb.loadFor(key, msg), key, msg) {
		msg.TakerErased = true
		mb.Rows.Put(RowKey(key), mb.Encode(msg))
	}
}

// dropVariables reports false if it is too early for that, and has then scheduled the message's sweep.
func (mb *CorrelationBuffers) dropVariables(b *buffer, key uint64, msg *record.Message) bool {
	again := mb.expiryOf(b, msg, false)
	switch {
	case again >= mb.Meta.Passed:
	case b.isInFlight(msg):
		again = mb.Meta.Now + state.Second
	case mb.isReserved(b, msg) || mb.isPinned(b, msg):
		again = mb.Meta.Now + reservedReview
	default:
		msg.Variables = api.WithoutData(msg.Variables)
		msg.TakerErased = false
		mb.Rows.Put(RowKey(key), mb.Encode(msg))
		return true
	}
	mb.Sweeps.At(again, state.SweepMessage, rows.NumberValue(key))
	return false
}

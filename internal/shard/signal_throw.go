package shard

import (
	"bytes"
	"fmt"

	"github.com/millrace-io/millrace/internal/model/variables"
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// Broadcast implements process.Host. The event's place in its journal is the signal's
// request id, by which the name's shard knows a repeat.
func (ph *processHost) Broadcast(inst *process.Instance, name string, doc []byte) {
	signal := &record.Signal{Name: name, RequestId: fmt.Sprintf("~%d.%d", inst.Key, inst.Version), Fingerprint: variables.Fingerprint(doc) | 1}
	m := ph.fallback.broadcastRequest(signal, bytes.Clone(doc))
	m.BroadcastRequest.Thrower = inst.Key
	ph.outbox.send(m)
}

// onBroadcastRequest returns the signal's key, or zero if its id had other content.
func (sd *signalDirectory) onBroadcastRequest(slot uint32, a *record.BroadcastRequest, cmd *record.Command) uint64 {
	if !a.Confirmed {
		return sd.broadcast(slot, a, cmd).Key
	}
	key := rows.Load[record.Answer](sd.rows, signalIDKey(a.Name, a.RequestId)).GetKey()
	if b := sd.broadcastRow(key); b.GetRepeatable() {
		b.Repeatable = false
		sd.saveBroadcast(key, b)
	}
	return key
}

// confirmThrow lets the name's shard forget a thrown signal, which it may not while this
// shard could be away with the announcement unconfirmed.
func (sd *signalDirectory) confirmThrow(m *record.Envelope) {
	if a := m.BroadcastRequest; a.Thrower != 0 && !a.Confirmed {
		sd.outbox.send(&record.Envelope{Slot: m.Slot, BroadcastRequest: &record.BroadcastRequest{Name: a.Name, RequestId: a.RequestId, Thrower: a.Thrower, Confirmed: true}})
	}
}

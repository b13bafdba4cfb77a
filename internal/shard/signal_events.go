package shard

import (
	"bytes"
	"fmt"

	"github.com/millrace-io/millrace/internal/model/variables"
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// Broadcast implements process.Host. The event's place in its journal is the signal's
// request id, by which the name's shard knows a repeat.
func (x *processHost) Broadcast(inst *process.Instance, name string, doc []byte) {
	s := (*Shard)(x)
	signal := &record.Signal{Name: name, RequestId: fmt.Sprintf("~%d.%d", inst.Key, inst.Version), Fingerprint: variables.Fingerprint(doc) | 1}
	m := s.announcement(signal, bytes.Clone(doc))
	m.BroadcastRequest.Thrower = inst.Key
	s.post(m)
}

// hearAnnouncement returns the signal's key, or zero if its id had other content.
func (s *Shard) hearAnnouncement(slot uint32, a *record.BroadcastRequest, cmd *record.Command) uint64 {
	if !a.Confirmed {
		return s.broadcast(slot, a, cmd).Key
	}
	key := load[record.Answer](s.rows, signalIDKey(a.Name, a.RequestId)).GetKey()
	if b := s.broadcastRow(key); b.GetRepeatable() {
		b.Repeatable = false
		s.saveBroadcast(key, b)
	}
	return key
}

// confirmThrow lets the name's shard forget a thrown signal, which it may not while this
// shard could be away with the announcement unconfirmed.
func (s *Shard) confirmThrow(m *record.Envelope) {
	if a := m.BroadcastRequest; a.Thrower != 0 && !a.Confirmed {
		s.post(&record.Envelope{Slot: m.Slot, BroadcastRequest: &record.BroadcastRequest{Name: a.Name, RequestId: a.RequestId, Thrower: a.Thrower, Confirmed: true}})
	}
}

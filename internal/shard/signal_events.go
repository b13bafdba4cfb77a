package shard

import (
	"bytes"
	"fmt"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/record"
	"github.com/millrace-io/millrace/internal/variables"
)

// Broadcast implements process.Host. The event's place in its journal is the signal's
// request id, by which the name's shard knows a repeat.
func (x *indexer) Broadcast(inst *process.Instance, name string, doc []byte) {
	s := (*Shard)(x)
	signal := &record.Signal{Name: name, RequestId: fmt.Sprintf("~%d.%d", inst.Key, inst.Version), Fingerprint: variables.Fingerprint(doc) | 1}
	m := s.announcement(signal, bytes.Clone(doc))
	m.Announcement.Thrower = inst.Key
	s.post(m)
}

// hearAnnouncement returns the signal's key, or zero if its id had other content.
func (s *Shard) hearAnnouncement(slot uint32, a *record.Announcement, cmd *record.Command) uint64 {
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
func (s *Shard) confirmThrow(m *record.Mail) {
	if a := m.Announcement; a.Thrower != 0 && !a.Confirmed {
		s.post(&record.Mail{Slot: m.Slot, Announcement: &record.Announcement{Name: a.Name, RequestId: a.RequestId, Thrower: a.Thrower, Confirmed: true}})
	}
}

// startBySignal starts instances on the shard of the signal's name, in the commit that
// stores the signal unless they were postponed, and returns the broadcast's row.
func (s *Shard) startBySignal(key uint64, op *record.Announcement, definitions []uint64) *record.Broadcast {
	// This shard's own subscribers are settled first, so that an instance which goes
	// on to wait for the name is not owed the signal that started it.
	s.localQuota += len(s.localMail)
	s.deliverLocalMail()
	var started []uint64
	for _, definition := range definitions {
		i := s.newInstance(s.anySlot(), s.model(definition))
		s.createUnasked(i, s.runner.StartBySignal(i.Instance, definition, process.Cause{Time: s.meta.Now, RequestID: op.RequestId}, key, op.Name, op.Variables))
		started = append(started, i.Key)
		s.instances.release()
	}
	s.deliverLocalMail()
	b := s.broadcastRow(key)
	b.Started, b.StartsDue, b.Delivered = started, false, b.Delivered+uint64(len(started))
	s.rows.Put(in(tableBroadcast).key(key), s.encode(b))
	return b
}

package shard

import (
	"slices"

	"github.com/millrace-io/millrace/internal/keys"
	"github.com/millrace-io/millrace/internal/record"
)

// The shard that owns a signal name's slot keeps its directory: which shards
// have subscribers, never which instances. A broadcast mails those shards, and is
// acknowledged when all of them have logged it. subscribers.go is their side, and
// detour.go what happens while this shard is away.

func (s *Shard) hearOfInterest(news *record.InterestNews) *record.Receipt {
	key := in(tableDirectory).text(news.Name).slot(news.FirstSlot)
	known := load[record.InterestNews](s.rows, key)
	switch {
	case known.GetEpoch() >= news.Epoch:
	case !news.Withdrawn:
		s.rows.Put(key, s.encode(news))
	case known != nil:
		s.rows.Delete(key)
	}
	if news.Withdrawn {
		return nil
	}
	return s.listPast(news.Name)
}

func (s *Shard) broadcastRow(key uint64) *record.Broadcast {
	return load[record.Broadcast](s.rows, in(tableBroadcast).key(key))
}

func signalIDKey(name, requestID string) rowKey { return in(tableSignalID).text(name).text(requestID) }

// broadcast also starts an instance of each definition.
func (s *Shard) broadcast(slot uint32, op *record.Announcement, definitions []uint64) Result {
	id := op.RequestId
	if first := load[record.Answer](s.rows, signalIDKey(op.Name, id)); first != nil {
		if first.Fingerprint != op.Fingerprint {
			return reused(id)
		}
		return s.broadcastResult(first.Key, s.broadcastRow(first.Key))
	}

	key := s.newKey(slot)
	b := &record.Broadcast{Name: op.Name, RequestId: id, Variables: op.Variables, At: s.meta.Now}
	directory := in(tableDirectory).text(op.Name)
	s.rows.Scan(directory, directory.end(), func(_, value []byte) bool {
		var interest record.InterestNews
		decode(value, &interest)
		b.Delivering = append(b.Delivering, interest.FirstSlot)
		return true
	})
	b.Shards, b.Unlogged = uint32(len(b.Delivering)), uint32(len(b.Delivering))
	for _, slot := range b.Delivering {
		s.post(&record.Mail{Slot: slot, Variables: op.Variables, Signal: &record.Signal{
			Key: key, Name: op.Name, RequestId: id, Fingerprint: op.Fingerprint,
		}})
	}
	s.rows.Insert(signalIDKey(op.Name, id), s.encode(&record.Answer{Key: key, Fingerprint: op.Fingerprint}))
	s.saveBroadcast(key, b)
	if len(definitions) > 0 {
		b = s.startBySignal(key, op, definitions)
	}
	return s.broadcastResult(key, b)
}

func (s *Shard) broadcastResult(key uint64, b *record.Broadcast) Result {
	if b.Unlogged > 0 {
		return Result{Key: key, Hold: key, Provisional: len(b.Started) > 0}
	}
	for _, started := range b.Started {
		if s.held(s.instance(started)) {
			return Result{Key: key, Hold: started, Provisional: true}
		}
	}
	return Result{Key: key}
}

func (s *Shard) saveBroadcast(key uint64, b *record.Broadcast) {
	if b.Unlogged == 0 {
		b.Variables = nil
		if len(b.Delivering) == 0 {
			s.sweepAt(s.meta.Now+s.meta.Settings.DedupWindow, sweepBroadcast, numberValue(key))
		}
	}
	s.rows.Put(in(tableBroadcast).key(key), s.encode(b))
}

func (s *Shard) signalLogged(key uint64) {
	b := s.broadcastRow(key)
	if b.Unlogged--; b.Unlogged == 0 {
		s.effects.Released = append(s.effects.Released, key)
	}
	s.saveBroadcast(key, b)
}

func (s *Shard) hearOfReach(r *record.Reached) {
	// The shard will forget the signal in time, so its mail must never be sent again.
	if mail := OutboxKey(&record.Mail{Slot: r.FirstSlot, Signal: &record.Signal{Key: r.Signal}}); s.rows.Get(mail) != nil {
		s.rows.Delete(mail)
		s.signalLogged(r.Signal)
	}
	b := s.broadcastRow(r.Signal)
	if at := slices.Index(b.GetDelivering(), r.FirstSlot); at >= 0 {
		b.Delivering = slices.Delete(b.Delivering, at, at+1)
		b.Delivered += r.Instances
		s.saveBroadcast(r.Signal, b)
	}
}

func (s *Shard) forgetBroadcast(key uint64) {
	b := s.broadcastRow(key)
	s.rows.Delete(signalIDKey(b.Name, b.RequestId))
	s.rows.Delete(in(tableBroadcast).key(key))
}

func (s *Shard) directoryMail(name string, epoch uint64, withdrawn bool) *record.Mail {
	return &record.Mail{Slot: keys.SlotOf(s.Salt, name), Interest: &record.InterestNews{
		Name: name, FirstSlot: s.Slots.First, LastSlot: s.Slots.Last, Epoch: epoch, Withdrawn: withdrawn,
	}}
}

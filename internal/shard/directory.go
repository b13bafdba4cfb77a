package shard

import (
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// The shard that owns a signal name's slot keeps its directory: which shards
// have subscribers, never which instances. A broadcast mails those shards, and is
// acknowledged when all of them have logged it. subscribers.go is their side, and
// detour.go what happens while this shard is away.

// hearOfInterest keeps the latest news of each slot. It can be that of an earlier shard
// with more slots, so a row may lose a part to later news, or leave news only a part.
func (s *Shard) hearOfInterest(news *record.InterestUpdate) *record.Receipt {
	next := news.FirstSlot
	for _, known := range s.listedIn(news) {
		if known.Epoch >= news.Epoch {
			s.enlist(news, next, known.FirstSlot)
			next = known.LastSlot + 1
			continue
		}
		s.rows.Delete(directoryKey(known.Name, known.LastSlot))
		s.enlist(known, known.FirstSlot, news.FirstSlot)
		s.enlist(known, news.LastSlot+1, known.LastSlot+1)
	}
	s.enlist(news, next, news.LastSlot+1)
	if news.Withdrawn {
		return nil
	}
	return s.listPast(news.Name)
}

func directoryKey(name string, lastSlot uint32) rowKey {
	return in(tableDirectory).text(name).slot(lastSlot)
}

// listedIn returns the rows of a directory that share a slot with some news.
func (s *Shard) listedIn(news *record.InterestUpdate) (rows []*record.InterestUpdate) {
	s.rows.Scan(directoryKey(news.Name, news.FirstSlot), in(tableDirectory).text(news.Name).end(), func(_, value []byte) bool {
		known := new(record.InterestUpdate)
		decode(value, known)
		if known.FirstSlot <= news.LastSlot {
			rows = append(rows, known)
		}
		return known.LastSlot < news.LastSlot
	})
	return rows
}

// enlist writes what some news says of the slots from first and before end.
func (s *Shard) enlist(news *record.InterestUpdate, first, end uint32) {
	if first < end && !news.Withdrawn {
		s.rows.Put(directoryKey(news.Name, end-1), s.encode(&record.InterestUpdate{Name: news.Name, FirstSlot: first, LastSlot: end - 1, Epoch: news.Epoch}))
	}
}

func (s *Shard) broadcastRow(key uint64) *record.Broadcast {
	return load[record.Broadcast](s.rows, in(tableBroadcast).key(key))
}

func signalIDKey(name, requestID string) rowKey { return in(tableSignalID).text(name).text(requestID) }

// broadcast also starts an instance of each of the command's definitions.
func (s *Shard) broadcast(slot uint32, op *record.BroadcastRequest, cmd *record.Command) Result {
	id := op.RequestId
	definitions := cmd.GetDefinitions()
	if first := load[record.Answer](s.rows, signalIDKey(op.Name, id)); first != nil {
		b := s.broadcastRow(first.Key)
		if first.Fingerprint != op.Fingerprint {
			return rivalled(first.Key, b)
		}
		if b.StartsDue && len(definitions) > 0 {
			b = s.startBySignal(first.Key, op, definitions)
		} else {
			b = s.continueSignalStarts(first.Key, b)
		}
		return s.broadcastResult(first.Key, b)
	}

	key := s.newKey(slot)
	b := &record.Broadcast{Name: op.Name, RequestId: id, Variables: op.Variables, At: s.meta.Now, Repeatable: op.Thrower != 0, StartsDue: cmd.GetPostponeStarts()}
	directory := in(tableDirectory).text(op.Name)
	s.rows.Scan(directory, directory.end(), func(_, value []byte) bool {
		var interest record.InterestUpdate
		decode(value, &interest)
		b.Delivering = append(b.Delivering, &record.Span{First: interest.FirstSlot, Last: interest.LastSlot})
		return true
	})
	b.Shards = uint32(len(b.Delivering))
	s.mailSpans(b, &record.Signal{Key: key, Name: op.Name, RequestId: id, Fingerprint: op.Fingerprint}, keys.Range{Last: keys.Slots - 1})
	s.rows.Insert(signalIDKey(op.Name, id), s.encode(&record.Answer{Key: key, Fingerprint: op.Fingerprint}))
	s.saveBroadcast(key, b)
	if len(definitions) > 0 {
		b = s.startBySignal(key, op, definitions)
	}
	return s.broadcastResult(key, b)
}

func (s *Shard) broadcastResult(key uint64, b *record.Broadcast) Result {
	if b.Contested {
		return contested(key, b)
	} else if len(b.Unstarted) > 0 {
		return Result{Key: key, Provisional: true, PutOff: true}
	} else if b.Unlogged > 0 {
		return Result{Key: key, Barrier: key, Provisional: len(b.Started) > 0}
	}
	for _, started := range b.Started {
		if s.held(s.instance(started)) {
			return Result{Key: key, Barrier: started, Provisional: true}
		}
	}
	return Result{Key: key}
}

func (s *Shard) saveBroadcast(key uint64, b *record.Broadcast) {
	if b.Unlogged == 0 {
		b.Variables = nil
		if len(b.Delivering) == 0 && !b.Repeatable {
			s.sweepAt(s.meta.Now+s.meta.Settings.DedupWindow, sweepBroadcast, numberValue(key))
		}
	}
	s.rows.Put(in(tableBroadcast).key(key), s.encode(b))
}

// forgetBroadcast deletes a signal and its id, unless it has processes left to start.
func (s *Shard) forgetBroadcast(key uint64) bool {
	b := s.broadcastRow(key)
	if len(b.Unstarted) > 0 {
		return false
	}
	s.rows.Delete(signalIDKey(b.Name, b.RequestId))
	s.rows.Delete(in(tableBroadcast).key(key))
	return true
}

func (s *Shard) directoryMail(name string, epoch uint64, withdrawn bool) *record.Envelope {
	return &record.Envelope{Slot: keys.SlotOf(s.Salt, name), Interest: &record.InterestUpdate{
		Name: name, FirstSlot: s.Slots.First, LastSlot: s.Slots.Last, Epoch: epoch, Withdrawn: withdrawn,
	}}
}

package shard

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// While the shard of a signal's name does not answer, the node that has the request
// takes it to every shard itself, without a key. One with subscribers delivers it, and
// announces it to the name's shard, which sends it round as usual when it is back.
//
// The request may be the repeat of one that was acknowledged long ago, which must not
// reach waits that have opened since. So a shard in a name's directory knows all of
// that name's request ids: the later ones from having been sent them, and the earlier
// ones from the receipt for its registration.
//
// A shard takes one content for an id, the first that it gets. If the name's shard has
// given the id to another, the shard declines that, and it is never acknowledged.

// maxPast bounds that receipt. A shard that cannot be told all waits for the name's shard.
const maxPast = 16 << 10

func (s *Shard) listPast(name string) *record.Receipt {
	past := new(record.PastSignals)
	ids := in(tableSignalID).text(name)
	s.rows.Scan(ids, ids.end(), func(key, _ []byte) bool {
		past.Ids = append(past.Ids, xxhash.Sum64String(textAt(key, len(ids))))
		return len(past.Ids) <= maxPast
	})
	if len(past.Ids) == 0 {
		return nil
	} else if len(past.Ids) > maxPast {
		past.Ids = nil
		past.UnlistedUntil = s.meta.Now + s.meta.Settings.DedupWindow
	}
	return &record.Receipt{Past: past}
}

// hearDetour reports whether this shard delivers the signal, or has.
func (s *Shard) hearDetour(m *record.Envelope) bool {
	signal := m.Signal
	if heard := load[record.SeenSignal](s.rows, heardKey(signal.Name, signal.RequestId)); heard != nil {
		return heard.Fingerprint == signal.Fingerprint
	} else if !s.interest(signal.Name).GetListening() {
		return false
	}
	past := load[record.PastSignals](s.rows, in(tablePast).text(signal.Name))
	if past.GetUnlistedUntil() > s.meta.Passed || slices.Contains(past.GetIds(), xxhash.Sum64String(signal.RequestId)) {
		return false
	}
	s.beginSignal(m)
	s.post(s.announcement(signal, m.Variables))
	return true
}

func (s *Shard) announcement(signal *record.Signal, variables []byte) *record.Envelope {
	return &record.Envelope{
		Slot: keys.SlotOf(s.Salt, signal.Name), Binding: &record.Binding{Kind: record.Binding_SIGNAL_STARTS, Id: signal.Name},
		BroadcastRequest: &record.BroadcastRequest{Name: signal.Name, RequestId: signal.RequestId, Fingerprint: signal.Fingerprint, Variables: variables},
	}
}

// endDetour keeps the count of a pass until there is a key to report it under.
func (s *Shard) endDetour(p *pass) {
	row := heardKey(p.Name, p.Signal.RequestId)
	if heard := load[record.SeenSignal](s.rows, row); heard != nil && heard.Key == 0 {
		heard.Reached = p.Reached
		heard.Slot = p.Slot
		s.rows.Put(row, s.encode(heard))
	}
}

// announced takes the key that the name's shard has for a signal. There is none if
// the id has gone to another signal.
func (s *Shard) announced(a *record.BroadcastRequest, key uint64) {
	switch heard := load[record.SeenSignal](s.rows, heardKey(a.Name, a.RequestId)); {
	case heard == nil || heard.Key != 0:
	case key == 0:
		s.reachConfirmed(&record.FanoutResult{Name: a.Name, RequestId: a.RequestId})
	default:
		s.adopt(&record.Signal{Key: key, Name: a.Name, RequestId: a.RequestId}, heard)
	}
}

// adopt makes a detour count as this shard's delivery of a signal.
func (s *Shard) adopt(signal *record.Signal, heard *record.SeenSignal) {
	heard.Key = signal.Key
	s.rows.Put(heardKey(signal.Name, signal.RequestId), s.encode(heard))
	for _, p := range s.passes.all() {
		if p.Signal != nil && p.Signal.Key == 0 && p.Name == signal.Name && p.Signal.RequestId == signal.RequestId {
			p.Signal = signal
			p.changed = true
			return
		}
	}
	s.post(s.reach(signal, s.counted(heard)))
}

// decline ends this shard's part in a signal without delivering it. The fingerprint stays
// that of the signal which it did deliver.
func (s *Shard) decline(signal *record.Signal, heard *record.SeenSignal) {
	heard.Key = signal.Key
	s.rows.Put(heardKey(signal.Name, signal.RequestId), s.encode(heard))
	m := s.reach(signal, 0)
	m.Reached.Declined = true
	s.post(m)
}

// contested answers a signal that a shard has declined. A refusal would say that nobody got
// it, and an acknowledgement that everybody did. The hold never ends, so the request is repeated.
func contested(key uint64, b *record.Broadcast) (result Result) {
	switch {
	case b.Delivered > 0:
		result = refuse(api.Code_UNKNOWN,
			"request id %q was used with other content while this signal's shard was down, and some instances may have had that instead: look at their journals before you send it with a new id", b.RequestId)
	case len(b.Delivering) > 0:
		result.Barrier = key
	default:
		result = reused(b.RequestId)
	}
	result.Key = key
	return result
}

// rivalled answers a signal whose id belongs to another. A detour may have delivered it all the
// same, which shows once every shard has logged or declined the other.
func rivalled(key uint64, other *record.Broadcast) Result {
	switch {
	case other.Contested:
		return refuse(api.Code_UNKNOWN,
			"request id %q was used with two contents while this signal's shard was down, and some instances may have had this one: look at their journals before you send it with a new id", other.RequestId)
	case other.Unlogged > 0:
		return Result{Barrier: key, Provisional: true}
	default:
		return reused(other.RequestId)
	}
}

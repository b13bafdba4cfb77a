package shard

import (
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// fallbackBroadcasts delivers a signal while the shard of its name has no quorum. It
// marks rows of tableSeenSignal.
//
// The problem: the directory is on one shard, and losing that shard must not stop the signals for
// instances on all others. But the directory is also what recognizes a repeated request, and the
// repeat of a broadcast that was acknowledged long ago must not reach the waits that have opened
// since.
//
// The invariant: a shard in a name's directory knows all of that name's request ids, and delivers
// each at most once. It knows the later ones from having been sent them, and the earlier ones from
// the receipts for its registration (signal_past.go).
//
// The steps:
//
//  1. The node that has the request takes the signal to every shard itself. The signal has no key
//     yet.
//  2. A shard that has subscribers, and does not know the id, begins a fan-out. It also puts a
//     BroadcastRequest for the name's shard in its outbox.
//  3. When the name's shard is back, it gives the signal a key and broadcasts it as usual. A shard
//     that has delivered it already adopts the key and reports its count.
//
// A shard accepts one content for an id, the first that it gets. If the name's shard has given the id
// to another content, the shard declines that one, and it is never acknowledged. The calls that delivered
// either content stay unknown, and their repeats are refused.
type fallbackBroadcasts struct {
	*state
	signalWaits *signalWaits
	fanouts     *signalFanouts
	outbox      *outbox
}

// onSignal receives a signal without a key. It reports whether this shard delivers it, or has done
// so.
func (fb *fallbackBroadcasts) onSignal(m *record.Envelope) bool {
	signal := m.Signal
	if seen := rows.Load[record.SeenSignal](fb.rows, seenSignalKey(signal.Name, signal.RequestId)); seen != nil {
		return seen.Fingerprint == signal.Fingerprint
	} else if !fb.signalWaits.interest(signal.Name).GetListening() || fb.signalWaits.isPastSignal(signal.Name, signal.RequestId) {
		return false
	}
	fb.fanouts.beginSignal(m)
	fb.outbox.send(fb.broadcastRequest(signal, m.Variables))
	return true
}

// broadcastRequest returns the envelope that asks the shard of a signal's name to broadcast it.
func (fb *fallbackBroadcasts) broadcastRequest(signal *record.Signal, variables []byte) *record.Envelope {
	return &record.Envelope{
		Slot: keys.SlotOf(fb.Salt, signal.Name), Binding: &record.Binding{Kind: record.Binding_SIGNAL_STARTS, Id: signal.Name},
		BroadcastRequest: &record.BroadcastRequest{Name: signal.Name, RequestId: signal.RequestId, Fingerprint: signal.Fingerprint, Variables: variables},
	}
}

// onFanoutEnded keeps the count of a fan-out until there is a key to report it under.
func (fb *fallbackBroadcasts) onFanoutEnded(f *fanout) {
	row := seenSignalKey(f.Name, f.Signal.RequestId)
	if seen := rows.Load[record.SeenSignal](fb.rows, row); seen != nil && seen.Key == 0 {
		seen.Reached = f.Reached
		seen.Slot = f.Slot
		fb.rows.Put(row, fb.encode(seen))
	}
}

// onRequestConfirmed receives the key that the name's shard has given a signal. The key is zero if
// the request id has gone to another signal.
func (fb *fallbackBroadcasts) onRequestConfirmed(a *record.BroadcastRequest, key uint64) {
	switch seen := rows.Load[record.SeenSignal](fb.rows, seenSignalKey(a.Name, a.RequestId)); {
	case seen == nil || seen.Key != 0:
	case key == 0:
		fb.fanouts.onResultConfirmed(&record.FanoutResult{Name: a.Name, RequestId: a.RequestId})
	default:
		fb.adopt(&record.Signal{Key: key, Name: a.Name, RequestId: a.RequestId}, seen)
	}
}

// adopt makes an earlier delivery count as this shard's delivery of a signal that has a new key. That was a
// fallback broadcast, or one that the name's shard has lost.
func (fb *fallbackBroadcasts) adopt(signal *record.Signal, seen *record.SeenSignal) {
	former := idOf(&record.Signal{Key: seen.Key, Name: signal.Name, RequestId: signal.RequestId})
	seen.Key = signal.Key
	fb.rows.Put(seenSignalKey(signal.Name, signal.RequestId), fb.encode(seen))
	if !fb.fanouts.open().giveKey(former, signal) {
		fb.outbox.send(fb.fanouts.resultEnvelope(signal, fb.reachedCount(seen)))
	}
}

// decline ends this shard's part in a signal without delivering it. The fingerprint stays
// that of the signal which it did deliver.
func (fb *fallbackBroadcasts) decline(signal *record.Signal, seen *record.SeenSignal) {
	seen.Key = signal.Key
	fb.rows.Put(seenSignalKey(signal.Name, signal.RequestId), fb.encode(seen))
	m := fb.fanouts.resultEnvelope(signal, 0)
	m.FanoutResult.Declined = true
	fb.outbox.send(m)
}

// refuseSignal is the refusal of a signal for overload. The name's shard has not found the request id, but
// other shards may have delivered an earlier attempt as a fallback broadcast. So the refusal speaks only for
// this attempt.
func refuseSignal(format string, args ...any) Result {
	refusal := api.RefuseForNow(api.Code_RESOURCE_EXHAUSTED, format, args...)
	return Result{Code: refusal.Code, Detail: refusal.Detail}
}

// contestedResult answers a broadcast that a shard has declined. A refusal would say that nobody got
// the signal, and an acknowledgement that everybody did, so it is refused only once it is known to
// have reached nobody. Until then it gets a barrier that never ends, and the request is repeated.
func contestedResult(key uint64, b *record.Broadcast) (result Result) {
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

// settledAfter is longer than a node goes on repeating one call.
const settledAfter = 8 * second

// isPartlyDelivered reports whether the repeats of a contested signal can be given a final answer. That is a refusal, and so
// must not reach the call that stored the signal.
func (sd *signalDirectory) isPartlyDelivered(b *record.Broadcast, fingerprintMatches bool) bool {
	return b.Contested && len(b.Delivering) == 0 && (b.Delivered > 0 || !fingerprintMatches) && sd.meta.Passed > b.At+settledAfter
}

func partlyDelivered(requestID string) Result {
	return refuse(api.Code_INVALID_STATE,
		"request id %q was used with two contents while this signal's shard was down, so an earlier attempt may have reached some instances and not others: "+
			"look at their journals before you send it with a new id", requestID)
}

// idTakenResult answers a broadcast whose request id belongs to another signal. A fallback broadcast
// may have delivered this one all the same. That shows once every shard has logged or declined the
// other.
func idTakenResult(key uint64, other *record.Broadcast) Result {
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

// reachedCount returns how many instances a finished fallback broadcast reached. After a split only
// one successor reports them, and the other gets zero.
func (fb *fallbackBroadcasts) reachedCount(seen *record.SeenSignal) uint64 {
	if fb.Slots.Contains(seen.Slot) {
		return seen.Reached
	}
	return 0
}

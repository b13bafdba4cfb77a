package shard

import (
	"bytes"

	"github.com/millrace-io/millrace/internal/model/variables"
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// maxThrown is how many thrown signals of one name an outbox takes before their throwers are throttled. Without
// that, a loop would fill the outbox far faster than any name's shard accepts signals. maxThrownBytes is a
// second bound, because they are counted anew at each throw, and that reads their variables too.
const maxThrown, maxThrownBytes = 128, 2 << 20

// Broadcast implements process.Host, for a signal throw event. The event's place in its journal
// serves as the signal's request id, by which the name's shard recognizes a repeat.
func (ph *processHost) Broadcast(inst *process.Instance, name string, doc []byte) {
	m := &record.Envelope{
		Slot: keys.SlotOf(ph.Salt, name), Binding: &record.Binding{Kind: record.Binding_SIGNAL_STARTS, Id: name},
		BroadcastRequest: &record.BroadcastRequest{
			Name: name, RequestId: api.ThrownSignalID(inst.Key, inst.Version), Fingerprint: variables.Fingerprint(doc) | 1,
			Variables: bytes.Clone(doc), Thrower: inst.Key,
		},
	}
	ph.barriers.attachThrow(ph.instances.cache.get(inst.Key), m)
	ph.outbox.send(m)
}

// MustThrottle implements process.Host.
func (ph *processHost) MustThrottle(inst *process.Instance, name string) bool {
	thrown := rows.In(tableOutbox).Slot(keys.SlotOf(ph.Salt, name)).Kind(outboxBroadcastRequest).Text(name)
	var count, size int
	hasRoom := true
	ph.rows.Scan(thrown, thrown.End(), func(_, envelope []byte) bool {
		count++
		size += len(envelope)
		hasRoom = count < maxThrown && size < maxThrownBytes
		return hasRoom
	})
	if hasRoom {
		return false
	}
	ph.usageOf(inst.FirstDefinition()).Throttled = true
	return true
}

// onBroadcastRequest broadcasts a signal for another shard. The receipt has the signal's key, or zero if
// its request id was used with other content. A thrown signal that is refused stays in its outbox.
func (sd *signalDirectory) onBroadcastRequest(m *record.Envelope, cmd *record.Command) Result {
	a := m.BroadcastRequest
	if !a.Confirmed {
		result := sd.broadcast(m.Slot, a, cmd)
		if result.Key == 0 && (result.Code == api.Code_RESOURCE_EXHAUSTED || result.Provisional && result.Barrier == 0) {
			return result
		}
		return Result{Receipt: &record.Receipt{Signal: result.Key}}
	}
	key := rows.Load[record.Answer](sd.rows, signalIDKey(a.Name, a.RequestId)).GetKey()
	b := sd.broadcastRow(key)
	if b.GetRepeatable() {
		b.Repeatable = false
		sd.saveBroadcast(key, b)
	}
	if m.BarrierInstance == 0 || b == nil {
		return Result{}
	}
	return sd.broadcastResult(key, b)
}

// confirmThrow tells the name's shard that a thrown signal's request will not be sent again. Until
// then that shard must remember the id, because this one could be down for longer than the dedup
// window with the request unconfirmed.
//
// It is this second envelope that waits for the signal's barrier. The first must not, because it counts towards
// maxThrown, and one shard that is down would then throttle the throwers on all others.
func (sd *signalDirectory) confirmThrow(m *record.Envelope) {
	if a := m.BroadcastRequest; a.Thrower != 0 && !a.Confirmed {
		sd.outbox.send(&record.Envelope{
			Slot: m.Slot, BarrierInstance: m.BarrierInstance, BarrierDepth: m.BarrierDepth, BarrierSince: m.BarrierSince,
			BroadcastRequest: &record.BroadcastRequest{Name: a.Name, RequestId: a.RequestId, Thrower: a.Thrower, Confirmed: true},
		})
	}
}

package shard

import (
	"cmp"
	"fmt"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// signalDirectory broadcasts the signals whose names hash to this shard's slots. It owns
// tableDirectory, tableBroadcast and tableSignalID.
//
// The problem: a signal must reach every wait for its name, on any shard, but a broadcast must not
// cost anything on the shards that have none. So the shard of a name keeps its directory: which
// shards have subscriptions to it, never which instances.
//
// The invariant: a wait that was open before a broadcast began gets the signal exactly once. A wait
// whose cause came after the broadcast was acknowledged does not get it.
//
// The steps:
//
//  1. Before a shard opens its first wait for a name, it registers in the directory (signalWaits).
//  2. broadcast gives the signal a key, and sends one envelope to each shard in the directory.
//  3. Each of those logs the signal and begins a fan-out to its own subscriptions (signalFanouts).
//     From then on the signal cannot be lost there, so the shard confirms the envelope.
//  4. Each shard sends a FanoutResult when its fan-out and the runs that it caused have ended. The last of these ends the broadcast's hold,
//     so nothing that is sent after the acknowledgement can overtake a delivery. If all fan-outs end as they begin, the
//     leader need not wait for that; see delays.
//  5. After the dedup window, a sweep deletes the broadcast.
//
// signal_span.go deals with shards that have split since they registered. signal_admission.go says when a signal is refused.
type signalDirectory struct {
	*state
	models    *modelTable
	instances *instanceTable
	keptIDs   *keptIDs
	starts    *startTable
	fanouts   *signalFanouts
	families  *familyTable
	outbox    *outbox
	// deliverLocal does what the steps so far have led to on this shard.
	deliverLocal func()
	retained     *retainedSignals
	holds        *holdTable
}

// onInterestUpdate keeps the latest update for each slot. An update or a row may be that of a shard
// which has split since, so their ranges can overlap in any way. Where they do, the higher epoch
// wins.
func (sd *signalDirectory) onInterestUpdate(update *record.InterestUpdate) {
	next := update.FirstSlot
	var busyUntil int64
	for _, known := range sd.overlapping(update) {
		busyUntil = max(busyUntil, known.BusyUntil)
		if known.Epoch >= update.Epoch {
			sd.register(update, next, known.FirstSlot, busyUntil)
			next = known.LastSlot + 1
			continue
		}
		sd.rows.Delete(directoryKey(known.Name, known.LastSlot))
		sd.register(known, known.FirstSlot, update.FirstSlot, known.BusyUntil)
		sd.register(known, update.LastSlot+1, known.LastSlot+1, known.BusyUntil)
	}
	sd.register(update, next, update.LastSlot+1, busyUntil)
}

func directoryKey(name string, lastSlot uint32) rows.Key {
	return rows.In(tableDirectory).Text(name).Slot(lastSlot)
}

// overlapping returns the rows of a directory that share a slot with an update.
func (sd *signalDirectory) overlapping(update *record.InterestUpdate) (found []*record.InterestUpdate) {
	sd.rows.Scan(directoryKey(update.Name, update.FirstSlot), rows.In(tableDirectory).Text(update.Name).End(), func(_, value []byte) bool {
		known := new(record.InterestUpdate)
		rows.Decode(value, known)
		if known.FirstSlot <= update.LastSlot {
			found = append(found, known)
		}
		return known.LastSlot < update.LastSlot
	})
	return found
}

// register writes what an update says about the slots in [first, end). What their signals
// cost is learned anew, because the subscribers have changed. The deliveries that they owe remain.
func (sd *signalDirectory) register(update *record.InterestUpdate, first, end uint32, busyUntil int64) {
	if first < end && !update.Withdrawn {
		sd.saveRow(&record.InterestUpdate{
			Name: update.Name, FirstSlot: first, LastSlot: end - 1, Epoch: update.Epoch, Subscribers: update.Subscribers, BusyUntil: busyUntil,
		})
	}
}

// broadcastRow returns the broadcast of a signal, or nil.
func (sd *signalDirectory) broadcastRow(key uint64) *record.Broadcast {
	return rows.Load[record.Broadcast](sd.rows, rows.In(tableBroadcast).Key(key))
}

func signalIDKey(name, requestID string) rows.Key {
	return rows.In(tableSignalID).Text(name).Text(requestID)
}

// broadcast sends a signal to the shards in its name's directory, and starts an instance of each of
// the command's definitions. A repeat sends nothing, and goes on with any starts that are left.
func (sd *signalDirectory) broadcast(slot uint32, op *record.BroadcastRequest, cmd *record.Command) Result {
	id := op.RequestId
	definitions := cmd.GetDefinitions()
	if first := rows.Load[record.Answer](sd.rows, signalIDKey(op.Name, id)); first != nil {
		b := sd.broadcastRow(first.Key)
		if first.Fingerprint != op.Fingerprint || b.Contested {
			return reused(id)
		}
		if b.StartsDue && len(definitions) > 0 {
			b = sd.startBySignal(first.Key, op, definitions)
		} else {
			b = sd.continueSignalStarts(first.Key, b)
		}
		return sd.broadcastResult(first.Key, b)
	}
	if result, known := sd.keptIDs.answer(keptSignalKey(slot, op.Name, id), id, op.Fingerprint); known {
		return result
	}

	directory := sd.overlapping(&record.InterestUpdate{Name: op.Name, LastSlot: keys.Slots - 1})
	if refusal := sd.refusal(op, directory); refusal.Code != api.Code_OK || refusal.Provisional {
		return refusal
	}
	key := sd.newKey(slot)
	b := &record.Broadcast{Name: op.Name, RequestId: id, Variables: op.Variables, At: sd.meta.Now, Repeatable: op.Thrower != 0, StartsDue: cmd.GetPostponeStarts()}
	b.Cause = sd.cause.record()
	if len(b.Cause.Holds) > 0 || cmd.GetRequest() != nil {
		b.Cause.Holds = []uint64{key}
		b.Cause.Late = b.Cause.Late && cmd.GetRequest() == nil
	}
	b.AfterLoss = sd.latestLoss()
	sd.charge(b, directory)
	for _, interest := range directory {
		b.Delivering = append(b.Delivering, &record.Span{First: interest.FirstSlot, Last: interest.LastSlot})
	}
	if sd.directoriesInDoubt() {
		b.Delivering = []*record.Span{{Last: keys.Slots - 1}}
	}
	b.Shards = uint32(len(b.Delivering))
	divide(b, sd.Slots.First) // After a split too, this shard must get its own envelope before the starts.
	signal := &record.Signal{Key: key, Name: op.Name, RequestId: id, Fingerprint: op.Fingerprint, Costly: b.Charged}
	sd.retained.add(retainedAtOrigin, &record.SignalInput{Signal: signal, Variables: op.Variables, At: b.At, Serial: sd.nextSerial(), From: b.Cause.From, Held: len(b.Cause.Holds) > 0})
	sd.sendToSpans(b, signal, keys.Range{Last: keys.Slots - 1})
	sd.rows.Insert(signalIDKey(op.Name, id), sd.encode(&record.Answer{Key: key, Fingerprint: op.Fingerprint}))
	sd.saveBroadcast(key, b)
	if len(definitions) > 0 {
		b = sd.startBySignal(key, op, definitions)
	}
	return sd.broadcastResult(key, b)
}

// broadcastResult returns the reply to a broadcast as it stands now.
func (sd *signalDirectory) broadcastResult(key uint64, b *record.Broadcast) Result {
	if len(b.Unstarted) > 0 {
		return Result{Key: key, Provisional: true, PutOff: true}
	}
	if len(b.Delivering) > 0 {
		sd.remindAfterLoss(key, b)
	}
	return Result{Key: key, Hold: key}
}

// causeOfBroadcast takes a broadcast of format 2, which has no cause, for a late one.
func causeOfBroadcast(b *record.Broadcast) cause {
	return causeOf(cmp.Or(b.Cause, &record.Cause{From: b.At, Late: true}))
}

// saveBroadcast writes a broadcast's row, and schedules its deletion once nothing is left to do.
func (sd *signalDirectory) saveBroadcast(key uint64, b *record.Broadcast) {
	if len(b.Delivering) > int(b.Shards) {
		panic(fmt.Sprintf("shard: signal %d is being delivered by %d spans out of %d", key, len(b.Delivering), b.Shards))
	}
	if b.Unlogged == 0 {
		b.Variables = nil
		if len(b.Delivering) == 0 && !b.Repeatable {
			sd.sweeps.at(sd.meta.Now+sd.meta.Settings.DedupWindow, sweepBroadcast, rows.NumberValue(key))
		}
	}
	sd.rows.Put(rows.In(tableBroadcast).Key(key), sd.encode(b))
}

// forgetBroadcast deletes a signal and leaves its id to keptIDs, unless it has processes left to start.
func (sd *signalDirectory) forgetBroadcast(key uint64) bool {
	b := sd.broadcastRow(key)
	if len(b.Unstarted) > 0 {
		return false
	}
	if !api.IsThrownSignalID(b.RequestId) { // A thrower has said that it will send no repeat.
		first := rows.Load[record.Answer](sd.rows, signalIDKey(b.Name, b.RequestId))
		id := &record.KeptID{Key: key, Fingerprint: first.GetFingerprint(), Instances: b.Started, Reaches: b.Reaches}
		sd.keptIDs.keep(keptSignalKey(keys.Slot(key), b.Name, b.RequestId), id, b.At)
	}
	sd.rows.Delete(signalIDKey(b.Name, b.RequestId))
	sd.rows.Delete(rows.In(tableBroadcast).Key(key))
	return true
}

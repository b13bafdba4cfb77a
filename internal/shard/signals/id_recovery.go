package signals

import (
	"github.com/millrace-io/millrace/internal/model/variables"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/instances"
	"github.com/millrace-io/millrace/internal/shard/keptid"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// This file brings back the ids of signals that format 2 forgot after the dedup window.
//
// The problem: the shard of the name has nothing left of such a signal, so it would deliver a repeat. The only trace is in
// the journals of the instances that it reached. Rows of format 3 do not show whether they were once of format 2.
//
// The steps:
//
//  1. After the conversion, a sweep reads every journal that the shard had then.
//  2. For each id in a batch of journals, it sends a RecoveredSignal to the shard of the name.
//  3. That shard keeps the id for those instances. A second copy adds the same range again, which is harmless.

// eventsPerRecovery bounds the events that one item of the sweep reads.
const eventsPerRecovery = 8 * state.RowsPerItem

// BeginIDRecovery schedules the sweep, unless the shard has no instance.
func (sd *Directory) BeginIDRecovery() {
	sd.recoverLater(sd.instanceAfter(0), 1, sd.Meta.Block)
}

func (sd *Directory) recoverLater(instance, version, lastBlock uint64) {
	if instance != 0 && keys.Block(instance) <= lastBlock {
		sd.Sweeps.Soon(state.SweepOldSignals, rows.Key(nil).Number(instance).Number(version).Number(lastBlock))
	}
}

// instanceAfter returns the oldest instance that is younger than a key, or zero.
func (sd *Directory) instanceAfter(key uint64) uint64 {
	found, _ := sd.Instances.InstancesAfter(key, 1)
	if len(found) == 0 {
		return 0
	}
	return found[0]
}

// RecoverOldIDs reads on through the journals, and returns how many instances it has visited.
func (sd *Directory) RecoverOldIDs(cursor []byte) (visited int) {
	instance := rows.Number(cursor)
	version := rows.Number(cursor[8:])
	lastBlock := rows.Number(cursor[16:])
	found := recovered{slots: sd.Slots, byID: map[[2]string]*record.RecoveredSignal{}}
	for left := eventsPerRecovery; instance != 0 && keys.Block(instance) <= lastBlock && left > 0; {
		var events []*api.Event
		i := sd.Instances.Get(instance)
		if i != nil && sd.Models.Definition(i.DefinitionKey).Tenant == "" { // Format 2 had no tenants.
			events = sd.Instances.Events(i, version, left)
			found.add(i, events)
		}
		version += uint64(len(events))
		left -= len(events)
		if len(events) == 0 || version > i.Version {
			instance = sd.instanceAfter(instance)
			version = 1
			visited++
			left--
		}
		sd.Instances.Release()
		if sd.Meter.Exhausted() {
			break
		}
	}
	for _, r := range found.all {
		sd.Outbox.Send(&record.Envelope{Slot: keys.SlotOf(sd.Salt, r.Name), RecoveredSignal: r})
	}
	sd.recoverLater(instance, version, lastBlock)
	return visited
}

// recovered has the signals of a batch of journals, in the order in which they were found.
type recovered struct {
	slots keys.Range
	all   []*record.RecoveredSignal
	byID  map[[2]string]*record.RecoveredSignal
}

func (found *recovered) add(i *instances.Instance, events []*api.Event) {
	for _, e := range events {
		// Nobody repeats a thrown signal once it is confirmed.
		if e.Type != "SIGNAL_RECEIVED" || e.RequestId == "" || api.IsThrownSignalID(e.RequestId) {
			continue
		}
		id := [2]string{e.Name, e.RequestId}
		r := found.byID[id]
		if r == nil {
			reach := &record.Reach{FirstSlot: found.slots.First, LastSlot: found.slots.Last, Oldest: keys.Block(i.Key)}
			r = &record.RecoveredSignal{Name: e.Name, RequestId: e.RequestId, Fingerprint: variables.Fingerprint(nil), Reach: reach}
			found.byID[id] = r
			found.all = append(found.all, r)
		}
		r.Reach.Newest = keys.Block(i.Key)
		r.Key, r.Fingerprint = better(r.Key, r.Fingerprint, e.Key, variables.Fingerprint(e.Variables))
	}
}

// better combines two records of one signal. Either may lack its key, or variables that its instance did not need.
func better(key, fingerprint, otherKey, otherFingerprint uint64) (uint64, uint64) {
	if key == 0 {
		key = otherKey
	}
	if fingerprint == variables.Fingerprint(nil) && (otherKey == 0 || otherKey == key) {
		fingerprint = otherFingerprint
	}
	return key, fingerprint
}

// OnRecoveredSignal keeps a signal's id for the instances that have it in their journals.
func (sd *Directory) OnRecoveredSignal(slot uint32, r *record.RecoveredSignal) {
	if first := rows.Load[record.Answer](sd.Rows, SignalIDKey(r.Name, r.RequestId)); first != nil {
		b := sd.BroadcastRow(first.Key)
		b.Reaches = keptid.AddReach(b.Reaches, r.Reach)
		sd.Rows.Put(rows.In(rows.TableBroadcast).Key(first.Key), sd.Encode(b))
		return
	}
	row := keptid.OfSignal(slot, r.Name, r.RequestId)
	id := rows.Load[record.KeptID](sd.Rows, row)
	if id == nil {
		sd.KeptIDs.Keep(row, &record.KeptID{Recovered: true, Key: r.Key, Fingerprint: r.Fingerprint, Reaches: []*record.Reach{r.Reach}}, sd.Meta.Now)
		return
	}
	if id.Recovered {
		id.Key, id.Fingerprint = better(id.Key, id.Fingerprint, r.Key, r.Fingerprint)
	}
	id.Reaches = keptid.AddReach(id.Reaches, r.Reach)
	sd.Rows.Put(row, sd.Encode(id))
}

// answerByKeptID returns the reply to a signal whose id is kept, and reports whether it is.
func (sd *Directory) answerByKeptID(slot uint32, op *record.BroadcastRequest) (_ state.Result, known bool) {
	row := keptid.OfSignal(slot, op.Name, op.RequestId)
	id := rows.Load[record.KeptID](sd.Rows, row)
	switch {
	case id == nil:
		return state.Result{}, false
	case !id.Recovered:
		return sd.KeptIDs.Answer(row, op.RequestId, op.Fingerprint)
	case id.Key == 0: // The first answer is gone.
		return state.Reused(op.RequestId), true
	}
	return sd.KeptIDs.Answer(row, op.RequestId, variables.Fingerprint(op.Variables))
}

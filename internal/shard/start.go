package shard

import (
	"bytes"
	"slices"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// startTable starts instances. It owns tableStart.
//
// The problem: a client that gets no reply repeats its start, and a business id may have only one
// active instance of a process. The node sends a start to the slot of its business id, or of its
// request id if it has none, so both questions are settled on one shard.
//
// The invariant: every instance has exactly one row in this table, written in the commit that creates
// it. The row is deleted only after both the journal's retention and the dedup window have passed.
//
// The steps of a start:
//
//  1. Look up the row. If the request id is known, give the first answer again.
//  2. Refuse the start if the business id's latest instance is still active.
//  3. Run the instance until it waits, and store its journal and its row.
//
// The table also lists a shard's instances by slot.
type startTable struct {
	*state
	models    *modelTable
	instances *instanceTable
}

// The kinds of row in the start table, with the rest of each key. A business id's row stands for its
// latest start, so one look-up says both whether a start is a repeat and whether the id is in use.
// Its earlier starts move to rows of their own. They are found only through the business id's row, so one of
// them takes that over if the latest start is forgotten first.
const (
	startByBusinessID  = 'b' // process, business id
	startEarlier       = 'e' // process, business id, request id
	startByRequestID   = 'r' // process, request id
	startByInstanceKey = 'm' // instance
)

// startKindAt is where a key of the start table has its kind.
const startKindAt = 4

func startKey(slot uint32, kind byte, processID, id string) rows.Key {
	return rows.In(tableStart).Slot(slot).Kind(kind).Text(processID).Text(id)
}

// start applies a Start request.
func (st *startTable) start(cmd *record.Command, op *api.Start) Result {
	m := st.models.process(cmd.Definitions[0])
	requestID := cmd.Request.RequestId
	key, latest, first := st.findStart(cmd.Slot, m.ID, op.BusinessId, requestID)
	if first != nil {
		return st.repeatStart(cmd, first)
	}
	if cmd.Deleted {
		return deleted(cmd)
	}
	if st.definitionSuspended(m.definition.Key) {
		return refuse(api.Code_INVALID_STATE, "version %d of process %q is suspended: resume it, or deploy a new version", m.definition.Version, m.ID)
	}
	if latest != nil {
		if i := st.instances.get(latest.Key); i != nil && i.State == api.State_ACTIVE {
			result := refuse(api.Code_ALREADY_EXISTS,
				"business id %q belongs to the active instance %d of %q: wait for it to end, or cancel it", op.BusinessId, i.Key, m.ID)
			result.Key = i.Key
			return result
		}
	}

	inst := st.instances.blank(cmd.Slot, m)
	st.cause = st.heldBy(holdOfStart(inst.Key))
	step, refusal := st.runner.Start(inst.Instance, m.definition.Key, process.Cause{Time: st.meta.Now, RequestID: requestID}, op)
	if refusal != nil {
		st.instances.evict(inst.Key)
		return Result{Code: refusal.Code, Detail: refusal.Detail}
	}
	answer := &record.Answer{Key: inst.Key, Fingerprint: cmd.Fingerprint, RequestId: requestID, Definition: m.definition.Key, Awaited: op.Await != nil}
	if latest != nil {
		answer.Earlier = latest.Earlier + 1
		latest.Earlier = 0
		st.rows.Put(startKey(cmd.Slot, startEarlier, m.ID, op.BusinessId).Text(latest.RequestId), st.encode(latest))
	}
	st.rows.Put(key, st.encode(answer))
	st.instances.create(inst, step)
	return Result{Key: inst.Key, Definition: m.definition, Hold: holdOfStart(inst.Key)}
}

// findStart returns the key of a start's row in the start table, the start that is in that row
// now, and the one that was made under the request id. Either start may be nil.
func (st *startTable) findStart(slot uint32, processID, businessID, requestID string) (key rows.Key, latest, first *record.Answer) {
	key = startKey(slot, startByRequestID, processID, requestID)
	if businessID != "" {
		key = startKey(slot, startByBusinessID, processID, businessID)
	}
	latest = rows.Load[record.Answer](st.rows, key)
	if latest == nil || latest.RequestId == requestID {
		return key, latest, latest
	}
	return key, latest, rows.Load[record.Answer](st.rows, startKey(slot, startEarlier, processID, businessID).Text(requestID))
}

func deleted(cmd *record.Command) Result {
	return refuse(api.Code_NOT_FOUND, "process definition %d has been deleted: deploy it again, or name another version", cmd.Definitions[0])
}

// repeatStart answers a start whose request id is known.
func (st *startTable) repeatStart(cmd *record.Command, first *record.Answer) Result {
	if first.Fingerprint != cmd.Fingerprint {
		return reused(cmd.Request.RequestId)
	}
	if await := cmd.Request.GetStart().GetAwait(); await != nil {
		if result, settled := st.settledOutcome(first.Key, await); settled {
			return result
		}
	}
	return Result{Key: first.Key, Definition: st.models.Definition(first.Definition), Hold: holdOfStart(first.Key)}
}

// startByMessage starts an instance. For a message with a correlation key the slot is its own, so that its mailbox
// learns of the instance's end within the same commit.
func (st *startTable) startByMessage(slot uint32, m *model, key uint64, msg *record.Message) *instance {
	inst := st.instances.blank(slot, m)
	step := st.runner.StartByMessage(inst.Instance, m.definition.Key,
		process.Cause{Time: st.meta.Now, RequestID: msg.MessageId},
		process.Message{Key: key, Name: msg.Name, CorrelationKey: msg.CorrelationKey, Variables: msg.Variables})
	return st.createWithoutRequest(inst, step)
}

// createWithoutRequest stores an instance that a message, a signal, a timer, a condition or a call has started, and that
// therefore has no request id.
func (st *startTable) createWithoutRequest(i *instance, step []byte) *instance {
	st.rows.Insert(rows.In(tableStart).Slot(keys.Slot(i.Key)).Kind(startByInstanceKey).Key(i.Key), st.encode(&record.Answer{Key: i.Key}))
	return st.instances.create(i, step)
}

// anySlot draws one of the shard's slots, so that a split shares out the instances
// that have no slot of their own.
func (st *startTable) anySlot() uint32 {
	return st.Slots.First + keys.SlotOf(st.Salt, string(rows.NumberValue(st.meta.Block)))%(st.Slots.Last-st.Slots.First+1)
}

// startRow returns the key that the instance's row in the start table has now,
// or had before a later start took over its business id.
func (st *startTable) startRow(i *instance) rows.Key {
	slot := keys.Slot(i.Key)
	requestID := st.instances.events(i, 1, 1)[0].RequestId
	if requestID == "" {
		return rows.In(tableStart).Slot(slot).Kind(startByInstanceKey).Key(i.Key)
	}
	if i.BusinessID == "" {
		return startKey(slot, startByRequestID, i.ModelAt(1).ID, requestID)
	}
	return startKey(slot, startEarlier, i.ModelAt(1).ID, i.BusinessID).Text(requestID)
}

// businessKeys takes the key of an earlier start. It returns the prefix of all those of its business id, and the key of the latest.
func businessKeys(own rows.Key) (earlier, latest rows.Key) {
	earlier = bytes.Clone(own[:rows.SkipText(own, rows.SkipText(own, startKindAt+1))])
	latest = bytes.Clone(earlier)
	latest[startKindAt] = startByBusinessID
	return earlier, latest
}

// forgetStart deletes the row that startRow named.
func (st *startTable) forgetStart(instance uint64, row rows.Key) {
	if row[startKindAt] == startEarlier {
		st.forgetBusinessStart(instance, row)
	} else if rows.Load[record.Answer](st.rows, row).GetKey() == instance {
		st.rows.Delete(row)
	}
}

// forgetBusinessStart deletes a start that has a business id. own is the key that it has while it is not the latest.
func (st *startTable) forgetBusinessStart(instance uint64, own rows.Key) {
	earlier, latestKey := businessKeys(own)
	latest := rows.Load[record.Answer](st.rows, latestKey)
	switch {
	case latest.GetKey() == instance && latest.Earlier == 0:
		st.rows.Delete(latestKey)
	case latest.GetKey() == instance:
		// Any earlier start can stand for the latest, because all their instances have ended.
		heirKey := st.rows.FirstKeys(earlier, earlier.End(), 1)[0]
		heir := rows.Load[record.Answer](st.rows, heirKey)
		heir.Earlier = latest.Earlier - 1
		st.rows.Delete(heirKey)
		st.rows.Put(latestKey, st.encode(heir))
	case rows.Load[record.Answer](st.rows, own).GetKey() == instance:
		latest.Earlier--
		st.rows.Delete(own)
		st.rows.Put(latestKey, st.encode(latest))
	}
}

// processesIn returns the processes that have business ids in a slot, at the cost of one seek for each.
func (st *startTable) processesIn(slot uint32) (ids []string) {
	all := rows.In(tableStart).Slot(slot).Kind(startByBusinessID)
	for from := rows.Key(bytes.Clone(all)); ; {
		found := st.rows.FirstKeys(from, all.End(), 1)
		if len(found) == 0 {
			return ids
		}
		ids = append(ids, rows.TextAt(found[0], len(all)))
		from = found[0][:rows.SkipText(found[0], len(all))].End()
	}
}

// list returns a page of the keys above afterKey. The start table is ordered by
// slot and not within one, so each slot is read whole.
func (st *startTable) list(afterKey uint64, limit int) []uint64 {
	var page, ofSlot []uint64
	endSlot := func() {
		slices.Sort(ofSlot)
		for _, key := range ofSlot {
			if len(page) < limit && st.instances.kept(key) {
				page = append(page, key)
			}
		}
		ofSlot = ofSlot[:0]
	}
	slot := max(keys.Slot(afterKey), st.Slots.First)
	st.rows.Scan(rows.In(tableStart).Slot(slot), rows.In(tableStart).End(), func(_, value []byte) bool {
		var answer record.Answer
		rows.Decode(value, &answer)
		if keys.Slot(answer.Key) != slot {
			endSlot()
			slot = keys.Slot(answer.Key)
		}
		if answer.Key > afterKey {
			ofSlot = append(ofSlot, answer.Key)
		}
		return len(page) < limit
	})
	endSlot()
	return page
}

// StartedAs returns instances that were started with a business id, of one process or
// of any. Some may no longer be kept. It stops once it has limit.
func (st *startTable) StartedAs(processID, businessID string, limit int) (instances []uint64) {
	slot := keys.SlotOf(st.Salt, businessID)
	processIDs := []string{processID}
	if processID == "" {
		processIDs = st.processesIn(slot)
	}
	for _, id := range processIDs {
		latest := rows.Load[record.Answer](st.rows, startKey(slot, startByBusinessID, id, businessID))
		if latest == nil {
			continue
		}
		instances = append(instances, latest.Key)
		earlier := startKey(slot, startEarlier, id, businessID)
		st.rows.Scan(earlier, earlier.End(), func(_, value []byte) bool {
			var answer record.Answer
			rows.Decode(value, &answer)
			instances = append(instances, answer.Key)
			return len(instances) < limit
		})
	}
	return instances
}

// InstancesOfSlot returns up to limit of a slot's instances, in no order. Some may no longer be kept. from is
// nil at first, and next is nil once there are no more.
func (st *startTable) InstancesOfSlot(slot uint32, from []byte, limit int) (instances []uint64, next []byte) {
	all := rows.In(tableStart).Slot(slot)
	if from == nil {
		from = all
	}
	st.rows.Scan(from, all.End(), func(key, value []byte) bool {
		if len(instances) == limit {
			next = bytes.Clone(key)
			return false
		}
		var answer record.Answer
		rows.Decode(value, &answer)
		instances = append(instances, answer.Key)
		return true
	})
	return instances, next
}

// firstAnswer answers a start as a repeat, or with NOT_FOUND if it is none.
func (st *startTable) firstAnswer(cmd *record.Command) Result {
	op := cmd.Request.GetStart()
	_, _, first := st.findStart(cmd.Slot, op.ProcessId, op.BusinessId, cmd.Request.RequestId)
	if first == nil {
		return Result{Code: api.Code_NOT_FOUND}
	}
	return st.repeatStart(cmd, first)
}

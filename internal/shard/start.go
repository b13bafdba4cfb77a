package shard

import (
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// Every instance has one row in the start table, which also lists a shard's
// instances by slot. A business id's row stands for its latest start, and so
// answers both "is this a repeat" and "is this id in use" with one look-up.
const (
	startByBusinessID = 'b' // process, business id
	startEarlier      = 'e' // process, business id, request id
	startByRequestID  = 'r' // process, request id
	startUnasked      = 'm' // instance
)

func startKey(slot uint32, kind byte, processID, id string) rowKey {
	return in(tableStart).slot(slot).kind(kind).text(processID).text(id)
}

func (s *Shard) start(cmd *record.Command, op *api.Start) Result {
	m := s.model(cmd.Definitions[0])
	requestID := cmd.Request.RequestId
	key, latest, first := s.findStart(cmd.Slot, m.ID, op.BusinessId, requestID)
	if first != nil {
		return s.repeatStart(cmd, first)
	}
	if cmd.Deleted {
		return deleted(cmd)
	}
	if latest != nil {
		if i := s.instance(latest.Key); i != nil && i.State == api.State_ACTIVE {
			result := refuse(api.Code_ALREADY_EXISTS,
				"business id %q belongs to the active instance %d of %q: wait for it to end, or cancel it", op.BusinessId, i.Key, m.ID)
			result.Key = i.Key
			return result
		}
	}

	cause := process.Cause{Time: s.meta.Now, RequestID: requestID}
	inst := s.newInstance(cmd.Slot, m)
	step, refusal := s.runner.Start(inst.Instance, m.definition.Key, cause, op)
	if refusal != nil {
		s.instances.drop(inst.Key)
		return Result{Code: refusal.Code, Detail: refusal.Detail}
	}
	if latest != nil {
		s.rows.Put(startKey(cmd.Slot, startEarlier, m.ID, op.BusinessId).text(latest.RequestId), s.encode(latest))
	}
	s.rows.Put(key, s.encode(&record.Answer{Key: inst.Key, Fingerprint: cmd.Fingerprint, RequestId: requestID, Definition: m.definition.Key}))
	return Result{Key: inst.Key, Definition: m.definition, Barrier: s.hold(s.create(inst, step))}
}

// findStart returns the key of a start's row in the start table, the start that is in that row
// now, and the one that was made under the request id. Either start may be nil.
func (s *Shard) findStart(slot uint32, processID, businessID, requestID string) (key rowKey, latest, first *record.Answer) {
	key = startKey(slot, startByRequestID, processID, requestID)
	if businessID != "" {
		key = startKey(slot, startByBusinessID, processID, businessID)
	}
	latest = load[record.Answer](s.rows, key)
	if latest == nil || latest.RequestId == requestID {
		return key, latest, latest
	}
	return key, latest, load[record.Answer](s.rows, startKey(slot, startEarlier, processID, businessID).text(requestID))
}

// FirstAnswer returns what a repeat of a start would be told, or NOT_FOUND if no start with its request
// id is stored. It writes nothing, and is for use between commits. The command must name its process by id.
func (s *Shard) FirstAnswer(cmd *record.Command) Result {
	defer s.instances.release()
	op := cmd.Request.GetStart()
	_, _, first := s.findStart(cmd.Slot, op.ProcessId, op.BusinessId, cmd.Request.RequestId)
	if first == nil {
		return Result{Code: api.Code_NOT_FOUND}
	}
	result := s.repeatStart(cmd, first)
	if result.Barrier != 0 && s.HasBarrier(result.Barrier) {
		return refuse(api.Code_UNKNOWN, "this start is stored, but its signal waits are not open yet: repeat it with the same request id")
	}
	return result
}

func deleted(cmd *record.Command) Result {
	return refuse(api.Code_NOT_FOUND, "process definition %d has been deleted: deploy it again, or name another version", cmd.Definitions[0])
}

func (s *Shard) repeatStart(cmd *record.Command, first *record.Answer) Result {
	if first.Fingerprint != cmd.Fingerprint {
		return reused(cmd.Request.RequestId)
	}
	return Result{Key: first.Key, Definition: s.model(first.Definition).definition, Barrier: s.hold(s.instance(first.Key))}
}

// startByMessage starts an instance in the message's own slot, so that its
// mailbox hears of its end within the same commit.
func (s *Shard) startByMessage(m *model, key uint64, msg *record.Message) *instance {
	slot := keys.Slot(key)
	inst := s.newInstance(slot, m)
	step := s.runner.StartByMessage(inst.Instance, m.definition.Key,
		process.Cause{Time: s.meta.Now, RequestID: msg.MessageId},
		process.Message{Key: key, Name: msg.Name, CorrelationKey: msg.CorrelationKey, Variables: msg.Variables})
	return s.createUnasked(inst, step)
}

// createUnasked stores an instance that no start request stands for.
func (s *Shard) createUnasked(i *instance, step []byte) *instance {
	s.rows.Insert(in(tableStart).slot(keys.Slot(i.Key)).kind(startUnasked).key(i.Key), s.encode(&record.Answer{Key: i.Key}))
	return s.create(i, step)
}

// anySlot draws one of the shard's slots, so that a split shares out the instances
// that have no slot of their own.
func (s *Shard) anySlot() uint32 {
	return s.Slots.First + keys.SlotOf(s.Salt, string(numberValue(s.meta.Block)))%(s.Slots.Last-s.Slots.First+1)
}

// startRow returns the key that the instance's row in the start table has now,
// or had before a later start took over its business id.
func (s *Shard) startRow(i *instance) rowKey {
	slot := keys.Slot(i.Key)
	requestID := s.events(i, 1, 1)[0].RequestId
	if requestID == "" {
		return in(tableStart).slot(slot).kind(startUnasked).key(i.Key)
	}
	if i.BusinessID == "" {
		return startKey(slot, startByRequestID, i.ModelAt(1).ID, requestID)
	}
	return startKey(slot, startEarlier, i.ModelAt(1).ID, i.BusinessID).text(requestID)
}

// forgetStart deletes the row that startRow named.
func (s *Shard) forgetStart(instance uint64, row rowKey) {
	const kindAt = 4
	if row[kindAt] == startEarlier && s.rows.Get(row) == nil {
		row = append(rowKey(nil), row[:skipText(row, skipText(row, kindAt+1))]...)
		row[kindAt] = startByBusinessID
	}
	if answer := load[record.Answer](s.rows, row); answer.GetKey() == instance {
		s.rows.Delete(row)
	}
}

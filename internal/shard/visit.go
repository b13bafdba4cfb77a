package shard

import (
	"bytes"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// These reads are for the shard's view. None of them changes a row.

// Kept is a stored instance during a call of Visit. Its variables must be copied to outlast that
// call.
type Kept struct {
	*process.Instance
	shard  *Shard
	stored *instance
}

// Visit calls f with an instance if it is kept, and reports whether it is. f must not
// call the shard for another.
func (s *Shard) Visit(key uint64, f func(Kept)) bool {
	defer s.instances.cache.release()
	i := s.instances.get(key)
	if i != nil {
		f(Kept{i.Instance, s, i})
	}
	return i != nil
}

// At returns the instance as it was at a version. ok is false if that lies too deep in a long journal.
func (k Kept) At(version uint64) (_ Kept, ok bool) {
	then, refusal := k.shard.instances.past(k.stored, version)
	return Kept{then, k.shard, k.stored}, refusal == nil
}

// Definition returns the definition that the instance runs now.
func (k Kept) Definition() *api.Definition { return k.shard.Definition(k.DefinitionKey) }

// View returns the instance's summary.
func (k Kept) View() *api.View {
	view := k.Summary().View(k.Key)
	view.Definition = k.Definition()
	return view
}

// Events returns events from a version on: up to limit, and fewer if they are large.
func (k Kept) Events(from uint64, limit int) []*api.Event {
	return k.shard.instances.events(k.stored, from, limit)
}

// Decision returns a decision in a DMN file that the shard has logged, and the type of its logic.
func (s *Shard) Decision(fileKey uint64, id string) (_ *api.Decision, logic string) {
	file := s.models.dmnFile(fileKey)
	return file.deployed(id), file.Decision(id).Type()
}

// Model returns the process of a definition that the shard has logged.
func (s *Shard) Model(definition uint64) *bpmn.Process { return s.models.processOf(definition) }

// Owner returns the key of the instance that a key would belong to.
func (s *Shard) Owner(member uint64) uint64 {
	defer s.instances.cache.release()
	key, _ := s.instances.owner(member)
	return key
}

// LoadedBytes counts the bytes that have been read from the store. Only the difference between two
// readings means anything, and only if no entry was applied between them.
func (s *Shard) LoadedBytes() int { return s.meter.Reading().Loaded }

// LastKey returns a key that no instance is younger than.
func (s *Shard) LastKey() uint64 { return keys.New(s.Slots.Last, s.meta.Block) }

// InstancesAfter returns some of the oldest instances that are younger than a key, and
// whether there may be more.
func (s *Shard) InstancesAfter(key uint64, limit int) (instances []uint64, more bool) {
	// A scan sorts all the rows in its range that await a checkpoint, so it has a near end.
	from := rows.After(rows.In(tableInstance).Key(key))
	near := keys.Block(key) + 4*uint64(limit)
	found := s.rows.FirstKeys(from, rows.In(tableInstance).Key(keys.New(0, near)), limit)
	more = len(found) == limit || near <= s.meta.Block
	if len(found) == 0 {
		found = s.rows.FirstKeys(from, rows.In(tableInstance).End(), 1)
		more = len(found) > 0
	}
	for _, row := range found {
		instances = append(instances, keys.FromAge(row[1:]))
	}
	return instances, more
}

// StartedAs returns instances that were started with a business id, of one process or
// of any. Some may no longer be kept. It stops once it has limit.
func (s *Shard) StartedAs(processID, businessID string, limit int) (instances []uint64) {
	slot := keys.SlotOf(s.Salt, businessID)
	processIDs := []string{processID}
	if processID == "" {
		processIDs = s.starts.processesIn(slot)
	}
	for _, id := range processIDs {
		latest := rows.Load[record.Answer](s.rows, startKey(slot, startByBusinessID, id, businessID))
		if latest == nil {
			continue
		}
		instances = append(instances, latest.Key)
		earlier := startKey(slot, startEarlier, id, businessID)
		s.rows.Scan(earlier, earlier.End(), func(_, value []byte) bool {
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
func (s *Shard) InstancesOfSlot(slot uint32, from []byte, limit int) (instances []uint64, next []byte) {
	all := rows.In(tableStart).Slot(slot)
	if from == nil {
		from = all
	}
	s.rows.Scan(from, all.End(), func(key, value []byte) bool {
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

package shard

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// Kept is a stored instance during a call of Visit. Its variables must be copied to outlast that
// call.
type Kept struct {
	*process.Instance
	table  *instanceTable
	stored *instance
}

// view returns an instance for reading.
func (it *instanceTable) view(i *instance) Kept { return Kept{i.Instance, it, i} }

// Visit calls f with an instance if it is kept, and reports whether it is. f must not
// call the shard for another.
func (it *instanceTable) Visit(key uint64, f func(Kept)) bool {
	defer it.release()
	i := it.get(key)
	if i != nil {
		f(it.view(i))
	}
	return i != nil
}

// At returns the instance as it was at a version. ok is false if that lies too deep in a long journal.
func (k Kept) At(version uint64) (_ Kept, ok bool) {
	then, refusal := k.table.past(k.stored, version)
	return Kept{then, k.table, k.stored}, refusal == nil
}

// Definition returns the definition that the instance runs now.
func (k Kept) Definition() *api.Definition { return k.table.models.Definition(k.DefinitionKey) }

// View returns the instance's summary.
func (k Kept) View() *api.View {
	view := k.Summary().View(k.Key)
	view.Definition = k.Definition()
	return view
}

// Events returns events from a version on: up to limit, and fewer if they are large.
func (k Kept) Events(from uint64, limit int) []*api.Event {
	return k.table.events(k.stored, from, limit)
}

// Owner returns the key of the instance that a key would belong to.
func (it *instanceTable) Owner(member uint64) uint64 {
	defer it.release()
	key, _ := it.owner(member)
	return key
}

// LastKey returns a key that no instance is younger than.
func (it *instanceTable) LastKey() uint64 { return keys.New(it.Slots.Last, it.meta.Block) }

// InstancesAfter returns some of the oldest instances that are younger than a key, and
// whether there may be more.
func (it *instanceTable) InstancesAfter(key uint64, limit int) (instances []uint64, more bool) {
	// A scan sorts all the rows in its range that await a checkpoint, so it has a near end.
	from := rows.After(instanceKey(key))
	near := keys.Block(key) + 4*uint64(limit)
	found := it.rows.FirstKeys(from, instanceKey(keys.New(0, near)), limit)
	more = len(found) == limit || near <= it.meta.Block
	if len(found) == 0 {
		found = it.rows.FirstKeys(from, rows.In(tableInstance).End(), 1)
		more = len(found) > 0
	}
	for _, row := range found {
		instances = append(instances, keys.FromAge(row[1:]))
	}
	return instances, more
}

// Job describes a queued job for a worker. It returns nil if the instance has been set aside.
func (it *instanceTable) Job(instance, job uint64, fetch []string) *api.Job {
	defer it.release()
	i := it.get(instance)
	if i == nil {
		return nil
	}
	described := i.Job(job, fetch)
	described.Definition = it.models.Definition(i.DefinitionKey)
	described.Variables = bytes.Clone(described.Variables)
	return described
}

// visitWaits reads rows whose keys end in an instance and a wait, and passes each with the key of its instance's row.
func (it *instanceTable) visitWaits(from, to []byte, limit int, visit func(row, instance []byte)) (next []byte) {
	if limit == 0 || slices.Compare(from, to) >= 0 {
		return from
	}
	next = to
	it.rows.Unmetered.Scan(from, to, func(key, _ []byte) bool {
		if limit == 0 {
			next = slices.Clone(key)
			return false
		}
		instance, _ := instanceAndWait(key)
		limit--
		visit(key, instanceKey(instance))
		return true
	})
	return next
}

// Active reports whether an instance is kept and has not ended.
func (it *instanceTable) Active(key uint64) bool {
	defer it.release()
	i := it.get(key)
	return i != nil && i.State == api.State_ACTIVE
}

// IsSmallRead reports whether a read of one object is sure to be cheap. It looks at two rows at most.
func (it *instanceTable) IsSmallRead(req *api.Request) bool {
	if req.GetGetMessage() != nil || req.GetGetSignal() != nil {
		return true
	}
	key, _ := req.Target()
	row := it.rows.Get(instanceKey(keys.Head(key)))
	if row == nil {
		// A user task may belong to any instance, by an alias. Any other read will find nothing.
		return req.GetGetUserTask() == nil
	}
	var h head
	for _, field := range h.fields() {
		value, n := binary.Uvarint(row)
		*field = value
		row = row[max(0, n):]
	}
	// A journal gets its first snapshot at minSnapshotSpan bytes.
	return h.snapshot == 0 && (it.models.head(h.definition).ParseWork < SliceParseWork || it.models.CachedModel(h.definition) != nil)
}

// eventBytesPerPage bounds a page of a journal.
const eventBytesPerPage = 2 << 20

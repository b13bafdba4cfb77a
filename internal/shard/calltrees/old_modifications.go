package calltrees

import (
	"bytes"
	"slices"
	"sort"

	"github.com/millrace-io/millrace/internal/model/variables"
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/instances"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// maxOldSuspension bounds the bytes of a journal that keepOldModifications reads.
const maxOldSuspension = 64 << 20

// keepOldModifications is called as the thaw of an instance begins. Format 3 kept no out-of-order write for a
// modification, so they are made from the journal. Each has its variable's present value, which the model may have computed from it.
func (ft *Table) keepOldModifications(i *instances.Instance) {
	if i.SuspendedAt() > ft.Meta.ConvertedAt {
		return
	}
	seen := map[string]bool{}
	for _, w := range slices.Backward(ft.modifiedWritesOfSuspension(i)) {
		in := &record.Input{At: w.Time, Serial: 1, Causal: ft.WithoutBarrier().At(state.Moment{At: w.Time, Serial: 1}).Record()}
		for name := range variables.All(w.Variables) {
			variable := string(rows.NumberValue(w.Scope)) + string(name)
			if value := i.ValueIn(w.Scope, name); value != nil && !seen[variable] && w.Time <= ft.Meta.ConvertedAt {
				in.Writes = append(in.Writes, &record.ScopeWrite{Scope: w.Scope, Variables: variables.Append(nil, name, value)})
			}
			seen[variable] = true
		}
		if in.Writes != nil {
			ft.Collect(i.Instance, in)
		}
	}
}

func (ft *Table) modifiedWritesOfSuspension(i *instances.Instance) (writes []process.ModifiedWrite) {
	from := uint64(1 + sort.Search(int(i.Version), func(n int) bool { return ft.Instances.TimeOfEvent(i.Key, uint64(n+1)) >= i.SuspendedAt() }))
	size := 0
	add := func(first uint64, steps []byte) bool {
		found, err := i.ModifiedWrites(steps, first)
		rows.Check(err)
		writes = append(writes, found...)
		size += len(steps)
		return size < maxOldSuspension
	}
	if from <= i.Head.Chunked {
		ft.Instances.Chunks(i.Key, from, add)
	}
	add(i.Head.Chunked+1, bytes.Clone(i.Tail()))
	return slices.DeleteFunc(writes, func(w process.ModifiedWrite) bool { return w.Time < i.SuspendedAt() })
}

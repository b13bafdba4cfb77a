// Package view answers for many instances at once: searches, counts and the change feed.
//
// It keeps an index of its shard, which it brings up to date after the writes are
// answered. The index only says where to look. What a reader is shown comes from the
// journals, so the index is small and can always be made again.
//
// Every replica has its own, so a new leader has little to catch up on. Its rows are
// checkpointed with the shard's, but are no part of the shard's state.
package view

import (
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard"
	"github.com/millrace-io/millrace/internal/storage/store"
	"github.com/millrace-io/millrace/internal/view/index"
)

var stateKey = []byte{store.Local | 3}

// One call of Advance does at most so much of each kind of work, which takes a few milliseconds.
const (
	foldsPerSlice = 256
	pagesPerSlice = 128
	dropsPerSlice = 1024
)

// A View belongs to the goroutine of its shard.
type View struct {
	shard *shard.Shard
	rows  *store.Store
	state record.ViewState
	// These are nil where the state has no generation.
	serving, building *index.Index
	// littered says that rows of earlier generations may be left.
	littered bool

	heard batch
	// The shard's steps since the change unheard are all in heard, unless it is deaf.
	// Those between the cursor and there are found through the commit order.
	unheard uint64
	deaf    bool
	changes []shard.Change
	// news is nil unless the view tells others what it hears.
	news []byte
}

// Open returns the view of s that rows hold, and has it listen to s.
func Open(s *shard.Shard, rows *store.Store) *View {
	v := &View{shard: s, rows: rows, unheard: s.LastChange(), littered: true}
	if v.state.UnmarshalVT(rows.Get(stateKey)) != nil || v.state.Format != index.Format {
		v.startOver()
	} else if v.state.FirstSlot != s.Slots.First || v.state.LastSlot != s.Slots.Last {
		v.inherit()
	}
	v.state.Format = index.Format
	v.state.FirstSlot = s.Slots.First
	v.state.LastSlot = s.Slots.Last
	v.openIndexes()
	s.Listen(v.hear)
	return v
}

func (v *View) openIndexes() {
	v.serving = nil
	v.building = nil
	if v.state.Serving != 0 {
		v.serving = index.Open(v.rows, v.state.Serving)
	}
	if v.state.Building != 0 {
		v.building = index.Open(v.rows, v.state.Building)
	}
}

// inherit takes over the view of the shard that this one is a half of.
func (v *View) inherit() {
	if v.state.Serving != 0 {
		v.state.PruneFrom = new(uint64)
	}
	if v.state.Building != 0 {
		v.Rebuild()
	}
}

// Rebuild begins a new index from the journals. The present one answers until it is done.
func (v *View) Rebuild() {
	v.state.Building = max(v.state.Serving, v.state.Building) + 1
	v.state.BuiltTo = 0
	v.openIndexes()
}

// startOver gives up an index that cannot be brought up to date.
func (v *View) startOver() {
	v.Rebuild()
	v.state.Serving = 0
	v.state.PruneFrom = nil
	v.state.Cursor = v.shard.LastChange()
	v.serving = nil
}

// Reflects reports whether the index can answer, with the commit order up to a change.
func (v *View) Reflects(change uint64) bool { return v.serving != nil && v.state.Cursor >= change }

// Countable reports whether the index has only this shard's instances.
func (v *View) Countable() bool { return v.state.PruneFrom == nil }

// Lag returns how many changes the index lacks.
func (v *View) Lag() uint64 { return v.shard.LastChange() - v.state.Cursor }

// Rebuilding reports whether a new index is being made.
func (v *View) Rebuilding() bool { return v.building != nil }

// Busy reports whether Advance has more to do than to take in new steps.
func (v *View) Busy() bool {
	return v.deaf || v.state.Cursor < v.unheard || v.Rebuilding() || !v.Countable() || v.littered
}

// Follow takes in the steps that the view has heard of. That is cheap, and all there
// is to do unless the view is busy.
func (v *View) Follow() {
	if v.deaf {
		v.unheard = v.shard.LastChange()
		v.deaf = false
	}
	v.apply(&v.heard)
	if v.state.Cursor >= v.unheard {
		v.state.Cursor = v.shard.LastChange()
	}
	state, _ := v.state.MarshalVT()
	v.rows.Put(stateKey, state)
}

// Advance does a slice of whatever keeps the view busy, and follows.
func (v *View) Advance() {
	// Nothing may be folded before an older step of the same instance is applied.
	v.Follow()
	switch {
	case v.state.Cursor < min(v.unheard, v.shard.TrimmedChange()):
		v.startOver()
	case v.state.Cursor < v.unheard:
		v.catchUp()
	case !v.Countable():
		v.prune()
	case v.Rebuilding():
		v.build()
	case v.littered:
		v.littered = v.serving.DropOlder(dropsPerSlice)
	default:
		return
	}
	v.Follow()
}

func (v *View) catchUp() {
	for v.changes = v.changes[:0]; v.state.Cursor < v.unheard && len(v.changes) < foldsPerSlice; {
		v.state.Cursor++
		v.changes = v.shard.AppendChanges(v.changes, v.state.Cursor)
	}
	for _, c := range v.changes {
		v.heard.add(c.Instance, nil)
	}
}

func (v *View) prune() {
	if next, more := v.serving.Prune(v.shard.Slots, *v.state.PruneFrom, pagesPerSlice); more {
		v.state.PruneFrom = &next
	} else {
		v.state.PruneFrom = nil
	}
}

func (v *View) build() {
	instances, more := v.shard.InstancesAfter(v.state.BuiltTo, foldsPerSlice)
	var found batch
	for _, key := range instances {
		found.add(key, nil)
		v.state.BuiltTo = key
	}
	v.building.Apply(found.updates(v.shard))
	if !more {
		v.state.Serving = v.state.Building
		v.state.Building = 0
		v.littered = true
		v.openIndexes()
	}
}

func (v *View) apply(b *batch) {
	updates := b.updates(v.shard)
	for _, x := range [...]*index.Index{v.serving, v.building} {
		if x != nil {
			x.Apply(updates)
		}
	}
	b.clear()
}

func (v *View) coverage(change uint64) *api.Coverage {
	return &api.Coverage{Position: []*api.Progress{{FirstSlot: v.shard.Slots.First, LastSlot: v.shard.Slots.Last, Change: change}}}
}

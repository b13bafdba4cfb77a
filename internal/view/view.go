// Package view answers queries over many instances: searches, counts, statistics and the change feed.
//
// It keeps an index of its shard, which it updates after the writes have been answered. The index
// only says where to look. Results come from the journals, so the index is small and can always be
// rebuilt.
//
// The invariant is that the index reflects every change of the shard's commit order up to the
// view's cursor. Normally the shard reports each step, the view queues the instance's new entry,
// and Follow applies the queue. After a restart or an overflow of the queue, Advance reads the
// missed changes from the commit order. If retention has removed those, it rebuilds the index from
// the journals.
//
// Every replica has its own view, so a new leader has little to catch up on. Its rows are
// checkpointed with the shard's, but are no part of the replicated state.
package view

import (
	"github.com/millrace-io/millrace/internal/platform/lru"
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
	// serving answers queries, and building is the generation being rebuilt. Either may be nil.
	serving, building *index.Index
	// hasOldRows says that rows of earlier generations may be left.
	hasOldRows bool
	// checkedSettings is the version of the process settings that was last searched for new indexes.
	checkedSettings uint64

	pending batch
	// pending has every step after the change pendingFrom, unless overflowed is set. The changes
	// between the cursor and pendingFrom have to be read from the commit order.
	pendingFrom uint64
	overflowed  bool
	changes     []shard.Change
	// delta is the index delta being recorded for the followers, or nil if none is.
	delta []byte

	statistics *statistics

	// These belong to withElements.
	elements      *lru.Cache[index.Term, *element]
	parseUntil    int
	lackedElement bool
}

// Open returns the view of s that is stored in rows, and subscribes it to the steps of s.
func Open(s *shard.Shard, rows *store.Store) *View {
	v := &View{shard: s, rows: rows, pendingFrom: s.LastChange(), hasOldRows: true, elements: lru.New[index.Term, *element](elementCacheBytes)}
	if v.state.UnmarshalVT(rows.Get(stateKey)) != nil || v.state.Format != index.Format {
		v.startOver()
	} else if v.state.FirstSlot != s.Slots.First || v.state.LastSlot != s.Slots.Last {
		v.inherit()
	}
	v.state.Format = index.Format
	v.state.FirstSlot = s.Slots.First
	v.state.LastSlot = s.Slots.Last
	v.openIndexes()
	v.statistics = openStatistics(s, rows)
	s.Listen(v.onStep)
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

// inherit adopts the view of the shard from which this one was split. The other half's instances
// are pruned from it later.
func (v *View) inherit() {
	if v.state.Serving != 0 {
		v.state.PruneFrom = new(uint64)
	}
	if v.state.Building != 0 {
		v.rebuildIndex()
	}
}

// Rebuild begins a new index and new statistics from the journals. The present ones answer until those are done.
func (v *View) Rebuild() {
	v.rebuildIndex()
	v.statistics.beginRecount()
}

func (v *View) rebuildIndex() {
	v.state.Building = max(v.state.Serving, v.state.Building) + 1
	v.state.BuiltTo = 0
	v.state.BuildingSettings = v.shard.ProcessSettingsVersion()
	v.openIndexes()
}

// startOver gives up an index that cannot be brought up to date.
func (v *View) startOver() {
	v.rebuildIndex()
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

// Rebuilding reports whether a new index or new statistics are being made, other than at leisure.
func (v *View) Rebuilding() bool { return v.building != nil || v.statistics.recountsUrgently() }

// Behind reports whether some steps have to be read from their journals, because they are not queued.
func (v *View) Behind() bool {
	return v.overflowed || v.state.Cursor < v.pendingFrom || v.statistics.behind()
}

// Busy reports whether Advance has more to do than to take in new steps.
func (v *View) Busy() bool {
	hasNewSettings := v.checkedSettings != v.shard.ProcessSettingsVersion()
	return v.Behind() || hasNewSettings || v.Rebuilding() || !v.Countable() || v.hasOldRows || v.statistics.busy()
}

// Idle reports whether Advance has nothing to do at all, not even what can wait.
func (v *View) Idle() bool { return v.Lag() == 0 && !v.Busy() && v.statistics.idle() }

// Follow applies the queued steps to the index. That is cheap, and is all that is needed unless the
// view is Busy.
func (v *View) Follow() {
	if v.overflowed {
		v.pendingFrom = v.shard.LastChange()
		v.overflowed = false
	}
	v.apply(&v.pending)
	v.rebuildForNewIndexes()
	if v.state.Cursor >= v.pendingFrom {
		v.state.Cursor = v.shard.LastChange()
	}
	state, _ := v.state.MarshalVT()
	v.rows.Put(stateKey, state)
}

// Advance does a bounded slice of the view's background work, and calls Follow.
func (v *View) Advance() {
	// Apply the queue first, or an older queued entry could overwrite one computed from the journal.
	v.Follow()
	v.FollowStatistics()
	switch {
	case v.state.Cursor < min(v.pendingFrom, v.shard.TrimmedChange()):
		v.startOver()
	case v.state.Cursor < v.pendingFrom:
		v.catchUp()
	case !v.Countable():
		v.prune()
	case v.building != nil:
		v.build()
	case v.hasOldRows:
		v.hasOldRows = v.serving.DropOlder(dropsPerSlice)
	default:
		v.statistics.advance()
		return
	}
	v.Follow()
}

func (v *View) catchUp() {
	parseUntil := v.shard.ParseWork() + shard.SliceParseWork
	folded := map[uint64]bool{}
	for steps := 0; v.state.Cursor < v.pendingFrom && steps < foldsPerSlice && v.shard.ParseWork() < parseUntil; steps += len(v.changes) {
		v.state.Cursor++
		v.changes = v.shard.AppendChanges(v.changes[:0], v.state.Cursor)
		for _, c := range v.changes {
			if !folded[c.Instance] {
				folded[c.Instance] = true
				v.pending.addFolded(c.Instance, v.shard)
			}
		}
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
	parseUntil := v.shard.ParseWork() + shard.SliceParseWork
	for _, key := range instances {
		if v.shard.ParseWork() >= parseUntil {
			more = true
			break
		}
		found.addFolded(key, v.shard)
		v.state.BuiltTo = key
	}
	v.building.Apply(found.updates(v.shard))
	if !more {
		v.state.Serving = v.state.Building
		v.state.ServingSettings = v.state.BuildingSettings
		v.state.Building = 0
		v.hasOldRows = true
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
	return &api.Coverage{Position: []*api.Progress{v.shard.Progress(change)}}
}

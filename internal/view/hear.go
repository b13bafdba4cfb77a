package view

import (
	"cmp"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/shard"
	"github.com/millrace-io/millrace/internal/view/index"
)

const (
	// maxHeard bounds what a stalled view holds in memory.
	maxHeard = 50_000
	// maxOutlined is the breadth up to which an instance is outlined at each step. A
	// broader one is outlined once for all the steps that the view takes in together.
	maxOutlined = 32

	hour = int64(time.Hour / time.Millisecond)
)

// hear is all that the view does on the way of a write. It notes an instance's entry
// while the instance is at hand, which saves folding its journal once more.
func (v *View) hear(key uint64, inst *process.Instance) {
	from := len(v.heard.entries)
	switch {
	case !v.listening():
		v.tell(key, nil)
		return
	case inst != nil && inst.Breadth() > maxOutlined:
		v.heard.add(key, nil)
	default:
		v.heard.add(key, inst)
	}
	v.tell(key, v.heard.entries[from:])
}

// listening reports whether there is room for another step.
func (v *View) listening() bool {
	if len(v.heard.notes) >= maxHeard {
		v.heard = batch{}
		v.deaf = true
	}
	return !v.deaf
}

// A batch gathers updates of the index.
type batch struct {
	notes   []note
	entries []byte

	// Scratch.
	terms  []index.Term
	sorted []index.Update
}

// A note has an instance's entry at entries[from:to]. If that is empty, it has to be looked up.
type note struct {
	age              uint64
	serial, from, to uint32
}

func (b *batch) add(key uint64, inst *process.Instance) {
	from := len(b.entries)
	if inst != nil {
		b.outline(inst)
	}
	b.note(key, from)
}

// note says that the entries from a place on are an instance's.
func (b *batch) note(key uint64, from int) {
	b.notes = append(b.notes, note{keys.Age(key), uint32(len(b.notes)), uint32(from), uint32(len(b.entries))})
}

func (b *batch) outline(inst *process.Instance) {
	b.terms = b.terms[:0]
	add := func(kind index.Kind, value int) {
		b.terms = append(b.terms, index.NewTerm(kind, inst.DefinitionKey, uint64(value)))
	}
	add(index.State, int(inst.State))
	troubled := false
	for active := range inst.ActiveElements() {
		add(index.Element, active.Element().Index)
		if active.HasIncident() {
			add(index.Incident, active.Element().Index)
			troubled = true
		}
	}
	if troubled {
		add(index.Troubled, 0)
	}
	for w := range inst.Waits() {
		switch w.Kind {
		case process.TimerWait:
			b.terms = append(b.terms, index.NewTerm(index.Timer, 0, uint64(max(w.DueAt, w.OpenedAt)/hour)))
		case process.UserTaskWait:
			add(index.Task, w.Holder().Element().Index)
		}
	}
	b.entries = index.AppendEntry(b.entries, inst.StartedAt, inst.EndedAt, inst.DefinitionKey, b.terms)
}

// updates returns the last word on each instance, in the order of age.
func (b *batch) updates(s *shard.Shard) []index.Update {
	slices.SortFunc(b.notes, func(m, n note) int {
		if m.age != n.age {
			return cmp.Compare(m.age, n.age)
		}
		return cmp.Compare(n.serial, m.serial)
	})
	b.sorted = b.sorted[:0]
	for _, n := range slices.CompactFunc(b.notes, func(m, n note) bool { return m.age == n.age }) {
		key := keys.OfAge(n.age)
		entry := b.entries[n.from:n.to]
		if len(entry) == 0 {
			from := len(b.entries)
			s.Visit(key, func(kept shard.Kept) { b.outline(kept.Instance) })
			entry = b.entries[from:]
		}
		b.sorted = append(b.sorted, index.Update{Key: key, Entry: entry})
	}
	return b.sorted
}

func (b *batch) clear() {
	b.notes = b.notes[:0]
	b.entries = b.entries[:0]
}

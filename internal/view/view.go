// Package view builds what readers see of a shard's instances. It follows the
// shard's commit order by a cursor of its own, after the writes are answered.
//
// Every replica builds its own view, so a new leader has little to catch up on.
// The rows are checkpointed with the shard's, but are no part of its state.
package view

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/millrace-io/millrace/internal/api"
	"github.com/millrace-io/millrace/internal/keys"
	"github.com/millrace-io/millrace/internal/shard"
	"github.com/millrace-io/millrace/internal/store"
)

const (
	tableCursor   = store.Local | 1
	tableInstance = store.Local | 2 // instance, by age
)

// A View belongs to the goroutine of its shard.
type View struct {
	shard  *shard.Shard
	rows   *store.Store
	cursor uint64

	// Scratch.
	changes []shard.Change
	done    map[uint64]struct{}
	row     []byte
}

// Open returns the view of s that rows hold.
func Open(s *shard.Shard, rows *store.Store) *View {
	v := &View{shard: s, rows: rows, done: map[uint64]struct{}{}}
	v.cursor, _ = binary.Uvarint(rows.Get([]byte{tableCursor}))
	return v
}

// Position returns the last row of the commit order that the view reflects.
func (v *View) Position() uint64 { return v.cursor }

// Behind reports whether the shard has changes that the view lacks.
func (v *View) Behind() bool { return v.cursor < v.shard.LastChange() }

// Advance follows the commit order for about limit changes.
func (v *View) Advance(limit int) {
	v.changes = v.changes[:0]
	for v.Behind() && len(v.changes) < limit {
		v.cursor++
		v.changes = v.shard.AppendChanges(v.changes, v.cursor)
	}
	clear(v.done)
	for _, c := range v.changes {
		if _, done := v.done[c.Instance]; !done {
			v.done[c.Instance] = struct{}{}
			v.project(c.Instance)
		}
	}
	v.rows.Put([]byte{tableCursor}, binary.AppendUvarint(nil, v.cursor))
}

// project takes in all of an instance's journal so far, which may be more than
// the change that led here.
func (v *View) project(instance uint64) {
	summary, kept := v.shard.Summary(instance)
	if !kept {
		v.rows.Delete(rowKey(instance))
		return
	}
	// The row's key and the shard's models have the rest.
	row := summary.View(0)
	row.Definition = &api.Definition{Key: summary.DefinitionKey}
	size := row.SizeVT()
	v.row = slices.Grow(v.row[:0], size)[:size]
	_, _ = row.MarshalToSizedBufferVT(v.row)
	v.rows.Put(rowKey(instance), v.row)
}

// Instance returns the view of an instance, or nil if the view has not reached it.
func (v *View) Instance(key uint64) *api.View {
	row := v.rows.Get(rowKey(key))
	if row == nil {
		return nil
	}
	summary := new(api.View)
	if err := summary.UnmarshalVT(row); err != nil {
		panic(fmt.Sprintf("view: unreadable row of instance %d: %v", key, err))
	}
	summary.InstanceKey, summary.Definition = key, v.shard.Definition(summary.Definition.Key)
	return summary
}

func rowKey(instance uint64) []byte {
	return keys.AppendByAge(append(make([]byte, 0, 9), tableInstance), instance)
}

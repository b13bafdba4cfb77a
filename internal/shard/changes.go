package shard

import (
	"encoding/binary"
	"time"

	"github.com/millrace-io/millrace/internal/process"
)

// The commit order says which journals grew in each commit. Views follow it at
// their own pace, long after the Raft log has been truncated. Its rows are
// numbered 1, 2, 3, … by a counter that both halves of a split carry on.

const (
	// MinChangeLife is the least time that a change is kept, however short the retention.
	MinChangeLife = int64(time.Minute / time.Millisecond)
	trimEvery     = 10 * second
)

// A Change says that a step took an instance's journal to a version, with so many
// events. Version zero says that the instance was deleted.
type Change struct{ Instance, Version, Events uint64 }

// Listen has the shard call f with an instance after each of its steps, and with nil
// once it is deleted. f must not keep the instance, nor call the shard.
func (s *Shard) Listen(f func(key uint64, inst *process.Instance)) { s.listener = f }

func (s *Shard) noteStep(i *instance) {
	s.noteChange(Change{i.Key, i.Version, i.Version - i.noted}, i.Instance)
	i.noted = i.Version
}

func (s *Shard) noteChange(c Change, inst *process.Instance) {
	s.changes = binary.AppendUvarint(binary.AppendUvarint(binary.BigEndian.AppendUint64(s.changes, c.Instance), c.Version), c.Events)
	if s.listener != nil {
		s.listener(c.Instance, inst)
	}
}

func (s *Shard) saveChanges() {
	if len(s.changes) == 0 {
		return
	}
	s.meta.LastChange++
	s.rows.Insert(in(tableChange).number(s.meta.LastChange), s.changes)
	s.changes = s.changes[:0]
	if s.meta.Now >= s.meta.TrimScheduledAt+trimEvery {
		s.scheduleTrim()
	}
}

func (s *Shard) changeLife() int64 { return max(s.meta.Settings.Retention, MinChangeLife) }

func (s *Shard) scheduleTrim() {
	s.meta.TrimScheduledAt = s.meta.Now
	s.sweepAt(s.meta.Now+s.changeLife(), sweepChanges, numberValue(s.meta.LastChange))
}

func (s *Shard) trimChanges(through uint64) (deleted int) {
	for ; s.meta.TrimmedChange < through && deleted < rowsPerItem; deleted++ {
		s.meta.TrimmedChange++
		s.rows.Delete(in(tableChange).number(s.meta.TrimmedChange))
	}
	// On a shard that has fallen idle, no later change will see to the last ones.
	if through < s.meta.LastChange && s.meta.TrimScheduledAt+s.changeLife() < s.meta.Passed {
		s.scheduleTrim()
	}
	return deleted
}

// LastChange returns the number of the newest row of the commit order.
func (s *Shard) LastChange() uint64 { return s.meta.LastChange }

// TrimmedChange returns the number of the newest row that is no longer kept.
func (s *Shard) TrimmedChange() uint64 { return s.meta.TrimmedChange }

// AppendChanges appends the changes of one row of the commit order.
func (s *Shard) AppendChanges(dst []Change, row uint64) []Change {
	for b := s.rows.Get(in(tableChange).number(row)); len(b) > 0; {
		version, n := binary.Uvarint(b[8:])
		events, m := binary.Uvarint(b[8+n:])
		dst = append(dst, Change{number(b), version, events})
		b = b[8+n+m:]
	}
	return dst
}

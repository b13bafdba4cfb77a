package shard

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// changeLog records which journals grew in each commit. It owns tableChange.
//
// A view follows these rows at its own pace, long after the Raft log has been truncated. The rows are
// numbered 1, 2, 3, … without gaps, by a counter that both successors of a split carry on. Sweeps
// delete them from the oldest on, once the retention has passed.
type changeLog struct {
	*state

	// pending holds the encoded changes of the current commit.
	pending  []byte
	listener func(uint64, *process.Instance)
}

const (
	// MinChangeLife is the least time that a change is kept, however short the retention.
	MinChangeLife = int64(time.Minute / time.Millisecond)
	trimEvery     = 10 * second
)

// A Change says that a step added some events to an instance's journal, and so took it to a version.
// Version zero says that the instance was deleted.
type Change struct{ Instance, Version, Events uint64 }

// Listen has the shard call f with an instance after each of its steps, and with nil
// once it is deleted. f must not keep the instance, nor call the shard.
func (cl *changeLog) Listen(f func(key uint64, inst *process.Instance)) { cl.listener = f }

// addStep records the events that an instance has gained since it was last reported.
func (cl *changeLog) addStep(i *instance) {
	if i.Version < i.reportedVersion {
		panic(fmt.Sprintf("shard: the journal of instance %d went back from version %d to %d", i.Key, i.reportedVersion, i.Version))
	}
	cl.add(Change{i.Key, i.Version, i.Version - i.reportedVersion}, i.Instance)
	i.reportedVersion = i.Version
}

func (cl *changeLog) add(c Change, inst *process.Instance) {
	cl.pending = binary.AppendUvarint(binary.AppendUvarint(binary.BigEndian.AppendUint64(cl.pending, c.Instance), c.Version), c.Events)
	if cl.listener != nil {
		cl.listener(c.Instance, inst)
	}
}

// save writes the changes of the current commit as one row.
func (cl *changeLog) save() {
	if len(cl.pending) == 0 {
		return
	}
	cl.meta.LastChange++
	cl.rows.Insert(rows.In(tableChange).Number(cl.meta.LastChange), cl.pending)
	cl.pending = cl.pending[:0]
	if cl.meta.Now >= cl.meta.TrimScheduledAt+trimEvery {
		cl.scheduleTrim()
	}
}

func (cl *changeLog) lifetime() int64 { return max(cl.meta.Settings.Retention, MinChangeLife) }

func (cl *changeLog) scheduleTrim() {
	cl.meta.TrimScheduledAt = cl.meta.Now
	cl.sweeps.at(cl.meta.Now+cl.lifetime(), sweepChanges, rows.NumberValue(cl.meta.LastChange))
}

// trim deletes the oldest rows up to a number, but no more than rowsPerItem at once.
func (cl *changeLog) trim(through uint64) (deleted int) {
	if through > cl.meta.LastChange {
		panic(fmt.Sprintf("shard: the change log is to be trimmed through row %d, but ends at %d", through, cl.meta.LastChange))
	}
	for ; cl.meta.TrimmedChange < through && deleted < rowsPerItem; deleted++ {
		cl.meta.TrimmedChange++
		cl.rows.Delete(rows.In(tableChange).Number(cl.meta.TrimmedChange))
	}
	// A shard that has fallen idle saves no more changes, so nothing else would schedule the trimming of
	// its last rows.
	if through < cl.meta.LastChange && cl.meta.TrimScheduledAt+cl.lifetime() < cl.meta.Passed {
		cl.scheduleTrim()
	}
	return deleted
}

// LastChange returns the number of the newest row of the change log.
func (cl *changeLog) LastChange() uint64 { return cl.meta.LastChange }

// TrimmedChange returns the number of the newest row that is no longer kept.
func (cl *changeLog) TrimmedChange() uint64 { return cl.meta.TrimmedChange }

// AppendChanges appends to dst the changes in one row of the change log.
func (cl *changeLog) AppendChanges(dst []Change, row uint64) []Change {
	for b := cl.rows.Get(rows.In(tableChange).Number(row)); len(b) > 0; {
		version, n := binary.Uvarint(b[8:])
		events, m := binary.Uvarint(b[8+n:])
		dst = append(dst, Change{rows.Number(b), version, events})
		b = b[8+n+m:]
	}
	return dst
}

package instances

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// ChangeLog records which journals grew in each commit. It owns rows.TableChange.
//
// A view follows these rows at its own pace, long after the Raft log has been truncated. The rows are
// numbered 1, 2, 3, … without gaps, by a counter that both successors of a split carry on. Sweeps
// delete them from the oldest on, once the retention has passed.
type ChangeLog struct {
	*state.State

	// pending holds the encoded changes of the current commit.
	pending  []byte
	listener func(uint64, *process.Instance)
}

const (
	// minChangeLife is the least time that a change is kept, however short the retention.
	minChangeLife = int64(time.Minute / time.Millisecond)
	trimEvery     = 10 * state.Second
)

// A Change says that a step added some events to an instance's journal, and so took it to a version.
// Version zero says that the instance was deleted.
type Change struct{ Instance, Version, Events uint64 }

// Listen has the shard call f with an instance after each of its steps, and with nil
// once it is deleted. f must not keep the instance, call the shard, or read anything that is charged to the meter.
func (cl *ChangeLog) Listen(f func(key uint64, inst *process.Instance)) { cl.listener = f }

// addStep records the events that an instance has gained since it was last reported.
func (cl *ChangeLog) addStep(i *Instance) {
	if i.Version < i.reportedVersion {
		panic(fmt.Sprintf("shard: the journal of instance %d went back from version %d to %d", i.Key, i.reportedVersion, i.Version))
	}
	cl.Add(Change{i.Key, i.Version, i.Version - i.reportedVersion}, i.Instance)
	i.reportedVersion = i.Version
}

func (cl *ChangeLog) Add(c Change, inst *process.Instance) {
	cl.pending = binary.AppendUvarint(binary.AppendUvarint(binary.BigEndian.AppendUint64(cl.pending, c.Instance), c.Version), c.Events)
	if cl.listener != nil {
		cl.listener(c.Instance, inst)
	}
}

// Save writes the changes of the current commit as one row.
func (cl *ChangeLog) Save() {
	if len(cl.pending) == 0 {
		return
	}
	cl.Meta.LastChange++
	cl.Rows.Insert(rows.In(rows.TableChange).Number(cl.Meta.LastChange), cl.pending)
	cl.pending = cl.pending[:0]
	if cl.Meta.Now >= cl.Meta.TrimScheduledAt+trimEvery {
		cl.scheduleTrim()
	}
}

func (cl *ChangeLog) lifetime() int64 { return max(cl.Meta.Settings.Retention, minChangeLife) }

func (cl *ChangeLog) scheduleTrim() {
	cl.Meta.TrimScheduledAt = cl.Meta.Now
	cl.Sweeps.At(cl.Meta.Now+cl.lifetime(), state.SweepChanges, rows.NumberValue(cl.Meta.LastChange))
}

// Trim deletes the oldest rows up to a number, but no more than state.RowsPerItem at once.
func (cl *ChangeLog) Trim(through uint64) (deleted int) {
	if through > cl.Meta.LastChange {
		panic(fmt.Sprintf("shard: the change log is to be trimmed through row %d, but ends at %d", through, cl.Meta.LastChange))
	}
	for ; cl.Meta.TrimmedChange < through && deleted < state.RowsPerItem; deleted++ {
		cl.Meta.TrimmedChange++
		cl.Rows.Delete(rows.In(rows.TableChange).Number(cl.Meta.TrimmedChange))
	}
	// A shard that has fallen idle saves no more changes, so nothing else would schedule the trimming of
	// its last rows.
	if through < cl.Meta.LastChange && cl.Meta.TrimScheduledAt+cl.lifetime() < cl.Meta.Passed {
		cl.scheduleTrim()
	}
	return deleted
}

// LastChange returns the number of the newest row of the change log.
func (cl *ChangeLog) LastChange() uint64 { return cl.Meta.LastChange }

// TrimmedChange returns the number of the newest row that is no longer kept.
func (cl *ChangeLog) TrimmedChange() uint64 { return cl.Meta.TrimmedChange }

// AppendChanges appends to dst the changes in one row of the change log.
func (cl *ChangeLog) AppendChanges(dst []Change, row uint64) []Change {
	for b := cl.Rows.Get(rows.In(rows.TableChange).Number(row)); len(b) > 0; {
		version, n := binary.Uvarint(b[8:])
		events, m := binary.Uvarint(b[8+n:])
		dst = append(dst, Change{rows.Number(b), version, events})
		b = b[8+n+m:]
	}
	return dst
}

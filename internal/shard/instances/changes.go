package instances

import (
	"encoding/binary"
	"fmt"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// ChangeLog records which journals grew or went in each commit. It owns rows.TableChange and rows.TableTombstone.
//
// A view follows these rows at its own pace, long after the Raft log has been truncated. The rows are
// numbered 1, 2, 3, … by a counter that both successors of a split carry on. They are whole until the
// retention has passed; see changes_trim.go.
type ChangeLog struct {
	*state.State

	// pending holds the encoded changes of the current commit.
	pending  []byte
	listener func(key uint64, inst *process.Instance, journalBytes int)
}

// A Change says that a step added some events to an instance's journal, and so took it to a version.
// Version zero says that the instance was deleted. The zero Change stands for one that has been trimmed.
type Change struct {
	Instance, Version, Events uint64
	// Erased says that the deletion was an erasure. The instance has a tombstone for as long as this change is kept.
	Erased bool
}

func changeKey(number uint64) rows.Key      { return rows.In(rows.TableChange).Number(number) }
func tombstoneKey(instance uint64) rows.Key { return rows.In(rows.TableTombstone).Key(instance) }

// appendEncoded appends the instance, the version and the events. An erasure has the version zero and one event.
func appendEncoded(row []byte, c Change) []byte {
	if c.Erased {
		c.Events = 1
	}
	return binary.AppendUvarint(binary.AppendUvarint(binary.BigEndian.AppendUint64(row, c.Instance), c.Version), c.Events)
}

// appendGap appends the place of some trimmed changes. It has the instance zero, and their number as its events.
func appendGap(row []byte, changes uint64) []byte {
	if changes == 0 {
		return row
	}
	return appendEncoded(row, Change{Events: changes})
}

func appendDecoded(dst []Change, row []byte) []Change {
	for len(row) > 0 {
		version, n := binary.Uvarint(row[8:])
		events, m := binary.Uvarint(row[8+n:])
		switch instance := rows.Number(row); {
		case instance == 0:
			dst = append(dst, make([]Change, events)...)
		case version == 0:
			dst = append(dst, Change{Instance: instance, Erased: events > 0})
		default:
			dst = append(dst, Change{Instance: instance, Version: version, Events: events})
		}
		row = row[8+n+m:]
	}
	return dst
}

// Listen has the shard call f with an instance after each of its steps, and with nil
// once it is deleted. f must not keep the instance, call the shard, or read anything that is charged to the meter.
func (cl *ChangeLog) Listen(f func(key uint64, inst *process.Instance, journalBytes int)) {
	cl.listener = f
}

// addStep records the events that an instance has gained since it was last reported.
func (cl *ChangeLog) addStep(i *Instance) {
	if i.Version < i.reportedVersion {
		panic(fmt.Sprintf("shard: the journal of instance %d went back from version %d to %d", i.Key, i.reportedVersion, i.Version))
	}
	cl.add(Change{Instance: i.Key, Version: i.Version, Events: i.Version - i.reportedVersion}, i.Instance, i.JournalBytes())
	i.reportedVersion = i.Version
}

// addDeletion takes a tombstone if the deletion is an erasure, and otherwise nil.
func (cl *ChangeLog) addDeletion(instance uint64, tombstone *record.Tombstone) {
	if tombstone != nil {
		cl.Rows.Put(tombstoneKey(instance), cl.Encode(tombstone))
	}
	cl.add(Change{Instance: instance, Erased: tombstone != nil}, nil, 0)
}

func (cl *ChangeLog) add(c Change, inst *process.Instance, journalBytes int) {
	cl.pending = appendEncoded(cl.pending, c)
	cl.Meta.ChangesSinceTrim++
	if cl.listener != nil {
		cl.listener(c.Instance, inst, journalBytes)
	}
}

// Save writes the changes of the current commit as one row.
func (cl *ChangeLog) Save() {
	if len(cl.pending) == 0 {
		return
	}
	cl.Meta.LastChange++
	cl.Rows.Insert(changeKey(cl.Meta.LastChange), cl.pending)
	cl.pending = cl.pending[:0]
	if cl.Meta.Now >= cl.Meta.TrimScheduledAt+trimEvery || cl.Meta.ChangesSinceTrim >= changesPerTrim {
		cl.scheduleTrim()
	}
}

// LastChange returns the number of the newest row of the change log.
func (cl *ChangeLog) LastChange() uint64 { return cl.Meta.LastChange }

// TrimmedChange returns the number of the newest row that may have been trimmed.
func (cl *ChangeLog) TrimmedChange() uint64 { return cl.Meta.TrimmedChange }

// LastLostChange returns the number of the newest row that may have lost events to a trim. The gaps in later ones stand only
// for notes of expiry, and for the changes that a split has given to another shard.
func (cl *ChangeLog) LastLostChange() uint64 {
	if last := cl.Meta.LastLostChange; last != nil {
		return *last
	}
	return cl.Meta.TrimmedChange
}

// AppendChanges appends to dst the changes in one row of the change log. A row that has been deleted has none.
func (cl *ChangeLog) AppendChanges(dst []Change, row uint64) []Change {
	return appendDecoded(dst, cl.Rows.Get(changeKey(row)))
}

// deletedPerScan bounds a scan, because the store may have to step over each row that it has lately deleted.
const deletedPerScan = 1 << 14

// DeletedThrough takes the number of a deleted row, and returns that of a later one up to which all are deleted, or the same.
func (cl *ChangeLog) DeletedThrough(row uint64) uint64 {
	through := max(row, min(row+deletedPerScan, cl.Meta.TrimmedChange))
	for _, next := range cl.Rows.FirstKeys(changeKey(row), changeKey(through+1), 1) {
		through = rows.Number(next[1:]) - 1
	}
	return through
}

// Tombstone returns nil unless an instance has been erased lately.
func (cl *ChangeLog) Tombstone(instance uint64) *record.Tombstone {
	return rows.Load[record.Tombstone](cl.Rows, tombstoneKey(instance))
}

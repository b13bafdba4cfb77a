package instances

import (
	"bytes"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// Retrace replays a journal, and calls visit with the instance as it was after each step between two versions.
// It stops after maxPastBytes, and then returns the instance as far as it has come, and otherwise nil. Given
// that as then, a later call goes on from there, even if the journal has grown.
func (k Kept) Retrace(then *process.Instance, after, through uint64, visit func(*process.Instance)) (unfinished *process.Instance) {
	head := k.stored.Head
	// A snapshot's pages change, so a replay from there must not stop. Every load does as much.
	fromSnapshot := then == nil && head.Snapshot != 0 && after >= head.Snapshot
	if fromSnapshot {
		then, _ = k.table.openSnapshot(k.Key, head.definition)
	} else if then == nil {
		then = process.New(k.Key, k.ModelAt(1))
	}
	then.Models = k.Models
	var pieces [][]byte
	room := maxPastBytes
	if then.Version < head.Chunked {
		k.table.Chunks(k.Key, then.Version+1, func(first uint64, steps []byte) bool {
			pieces = append(pieces, steps)
			room -= len(steps)
			return first <= through && (room > 0 || fromSnapshot)
		})
	}
	if room > 0 || fromSnapshot {
		pieces = append(pieces, bytes.Clone(k.stored.Tail()))
	}
	for _, steps := range pieces {
		rows.Check(then.ReplayEach(steps, func() bool {
			if then.Version > after {
				visit(then)
			}
			return then.Version < through
		}))
		if then.Version >= through {
			return nil
		}
	}
	return then
}

// TimeOfEvent returns the time of an event in an instance's journal, or zero if that is gone. It does not load the instance.
func (it *Table) TimeOfEvent(key, version uint64) (time int64) {
	row := it.Segments.row(key)
	if row == nil {
		return 0
	}
	chunked, tail, err := rows.JournalTail(row)
	rows.Check(err)
	if version > chunked {
		return process.TimeOfEvent(tail, version-chunked-1)
	}
	it.Rows.Scan(rows.Aux(key, rows.AuxChunk).Number(version), rows.Aux(key, rows.AuxChunk).End(), func(_, chunk []byte) bool {
		time = process.TimeOfEvent(chunk[8:], version-rows.Number(chunk))
		return false
	})
	return time
}

package store

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// minDeadRange is the least number of tombstones that a range replaces. Every read of a file pays for its ranges.
	minDeadRange = 128
	// maxDeadValue keeps a checkpoint from reading much of the disk. Queues have small rows.
	maxDeadValue = 256
)

// addQueue is addRows for an Ordered table. It writes a long run of tombstones as one range, if the disk has no other
// row between them.
//
// Each checkpoint writes the rows that are in a queue just then, and the next one deletes them. Until a compaction, a scan
// from the queue's head would step over all those rows and their tombstones. It seeks past a range instead.
func (d *disk) addQueue(parts *ingestWriter, t *table, rows []entry) error {
	it, err := d.db.NewIter(tableBounds(t.cell(rows[0].row).key()[0]))
	if err != nil {
		return err
	}
	added := 0
	for at := 0; at < len(rows); {
		end := at + len(t.leadingTombstones(rows[at:]))
		for at+minDeadRange <= end {
			dead := t.leadingDead(it, rows[at:end], parts.pace)
			if dead >= minDeadRange {
				parts.addRows(t, rows[added:at])
				parts.addDeadRange(t.cell(rows[at].row).key(), t.cell(rows[at+dead-1].row).key())
				added = at + dead
			}
			at += max(dead, minDeadRange) // So scattered tombstones cost few seeks.
		}
		at = end + 1
	}
	parts.addRows(t, rows[added:])
	return d.fail(it.Close())
}

func (t *table) leadingTombstones(rows []entry) []entry {
	for i, c := range t.layer.arena.cells(rows, false) {
		if c.value() != nil {
			return rows[:i]
		}
	}
	return rows
}

// leadingDead returns how many of a run's tombstones come before the first row of the disk that they spare, or that is large.
func (t *table) leadingDead(it *pebble.Iterator, run []entry, pace func()) (dead int) {
	valid := it.SeekGE(t.cell(run[0].row).key())
	for i, c := range t.layer.arena.cells(run, false) {
		order := 1
		if valid {
			order = bytes.Compare(it.Key(), c.key())
		}
		if it.Error() != nil || order < 0 {
			return i
		}
		if order == 0 {
			if value := it.LazyValue(); value.Len() > maxDeadValue {
				return i
			}
			valid = it.Next()
		}
		if i%rowsPerPace == 0 {
			pace()
		}
	}
	return len(run)
}

package wal

import (
	"cmp"
	"errors"
	"io/fs"
	"syscall"

	"github.com/millrace-io/millrace/internal/storage/folder"
)

// Commit records.
//
// The problem: a last batch that has been damaged looks like one that a loss of power has torn, and a reboot erases
// the mark that tells them apart. Replicas that have all lost power must go on unaided, so a torn batch cannot count as a loss.
//
// The invariant: a file beside the segments, the commit record, names the end of a batch that has been durable, and no
// majority counts on a later one. So a log that falls short of its commit record has been damaged, and one that reaches it has
// at most lost entries that all the other replicas have too.
//
// The steps:
//
//  1. After each batch is durable, and before it counts towards a majority, the commit record is overwritten and synced. This
//     cannot share the batch's own fsync, or else a torn batch could have a commit record.
//  2. Open compares the commit record with the end of the log.
//
// A commit record is copied together with its log, and so says nothing about older copies. For those, see external_record.go.

// The commit record's file has the following layout, and perhaps zeros after it. It fits into one sector, so a loss of power does not tear it.
//
//	record  segment:8 offset:8 sum:8
const (
	commitRecordName  = "receipt"
	commitRecordBytes = 24
)

// A commitRecord says where a batch ends.
type commitRecord struct{ segment, offset uint64 }

func commitRecordAt(s *segment, position int64) commitRecord {
	return commitRecord{segment: s.number, offset: uint64(position - s.start)}
}

func (r commitRecord) before(other commitRecord) bool {
	return cmp.Or(cmp.Compare(r.segment, other.segment), cmp.Compare(r.offset, other.offset)) < 0
}

func (r commitRecord) encode() []byte {
	return appendWords(nil, r.segment, r.offset, hashWords(r.segment, r.offset))
}

func decodeCommitRecord(data []byte) (r commitRecord, valid bool) {
	words := wordReader{rest: data}
	segment := words.word()
	offset := words.word()
	if len(data) < commitRecordBytes || words.word() != hashWords(segment, offset) {
		return commitRecord{}, false
	}
	return commitRecord{segment, offset}, true
}

// WriteCommitRecords makes durable the commit records of the batches that were written since its last call, given in their order. It may
// run beside a Batch.Write but not beside itself, and can be called again after an error.
func (l *Log) WriteCommitRecords(batches []*Batch) error {
	last := batches[len(batches)-1]
	if err := l.commitRecord.write(commitRecordAt(last.segment, last.end)); err != nil {
		return l.cannotWrite(err)
	}
	l.nameMachine()
	for _, b := range batches {
		l.external.recordBatch(b)
		l.external.recordAttestations(b)
	}
	return l.external.save()
}

type commitRecordFile struct {
	options Options
	file    syncedFile
	// valid says that Open found a commit record in the file.
	valid bool
}

func (f *commitRecordFile) path() string {
	return f.options.FS.PathJoin(f.options.Dir, commitRecordName)
}

// read returns a zero commit record if the file is missing or damaged.
func (f *commitRecordFile) read() (r commitRecord, err error) {
	file, err := f.options.FS.Open(f.path())
	if err == nil {
		defer file.Close()
		var data []byte
		data, err = readWhole(file, nil)
		r, f.valid = decodeCommitRecord(data)
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EIO) && !f.options.OnlyCopy {
		return r, nil
	}
	return r, err
}

// write durably replaces the commit record.
func (f *commitRecordFile) write(r commitRecord) error {
	if !f.file.isOpen() {
		if err := f.open(); err != nil {
			return err
		}
	}
	return f.file.write(r.encode(), 0, 0)
}

// open replaces a file that is not valid, since it may lie on a bad sector.
func (f *commitRecordFile) open() error {
	if !f.valid {
		if err := f.options.FS.Remove(f.path()); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if err := f.file.open(f.options.FS, f.path()); err != nil {
		return err
	}
	if err := folder.Sync(f.options.FS, f.options.Dir); err != nil {
		return errors.Join(err, f.close())
	}
	return nil
}

// checkCommitRecord compares the commit record with the end of the log, for the groups that the mark has not verified.
// Whatever speaks against the log stays until the first batch, in which the caller records it.
func (l *Log) checkCommitRecord() error {
	stored, err := l.commitRecord.read()
	if err != nil {
		return err
	}
	blank := len(l.segments) == 0
	var end commitRecord
	if !blank {
		end = commitRecordAt(l.segments[len(l.segments)-1], l.end)
	}
	// Only damage takes a commit record away, and it may have taken the end of the log too.
	missing := !l.commitRecord.valid && !blank
	if missing || end.before(stored) {
		l.rolledBack = true
		for _, g := range l.groups {
			g.rolledBack = g.rolledBack || !g.verified
			g.floor = Floor{}
		}
		return nil
	}
	// Whatever Open has found may be acknowledged from now on.
	return l.commitRecord.write(end)
}

func (f *commitRecordFile) close() error { return f.file.close() }

package wal

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/millrace-io/millrace/internal/storage/folder"
)

// Receipts.
//
// The problem: a last batch that has been damaged looks like one that a loss of power has torn, and a reboot erases
// the mark that tells them apart. Replicas that have all lost power must go on unaided, so a torn batch cannot count as a loss.
//
// The invariant: a file beside the segments, the receipt, names the end of a batch that has been durable.
// So a log that falls short of its receipt has been damaged.
//
// The steps:
//
//  1. After each batch is durable, and before anybody is told of it, the receipt is overwritten.
//  2. The caller syncs it soon afterwards with SyncReceipt, for which no batch waits. A loss of power in between
//     leaves an older receipt, and damage to the batches since then passes for a torn write.
//  3. Open compares the receipt with the end of the log.
//
// With Options.StrictReceipts, each batch waits for that sync. The receipt then also proves that nobody was told
// of the batches after it.
//
// A receipt is copied together with its log, and so says nothing about older copies.

// The receipt's file has the following layout. It fits into one sector, so a loss of power does not tear it.
//
//	receipt  segment:8 offset:8 strict:8 sum:8
const (
	receiptName  = "receipt"
	receiptBytes = 32
)

// A receipt says where a batch ends, and whether it was synced before anybody was told of that batch.
type receipt struct {
	segment, offset uint64
	strict          bool
}

func receiptAt(s *segment, position int64) receipt {
	return receipt{segment: s.number, offset: uint64(position - s.start)}
}

func (r receipt) before(other receipt) bool {
	return cmp.Or(cmp.Compare(r.segment, other.segment), cmp.Compare(r.offset, other.offset)) < 0
}

func (r receipt) encode() []byte {
	var strict uint64
	if r.strict {
		strict = 1
	}
	return appendWords(nil, r.segment, r.offset, strict, hashWords(r.segment, r.offset, strict))
}

func decodeReceipt(data []byte) (r receipt, valid bool) {
	words := wordReader{rest: data}
	segment := words.word()
	offset := words.word()
	strict := words.word()
	if len(data) != receiptBytes || words.word() != hashWords(segment, offset, strict) {
		return receipt{}, false
	}
	return receipt{segment, offset, strict != 0}, true
}

type receiptFile struct {
	options Options
	file    vfs.File
	// valid says that Open found a receipt in the file, and renewed that a batch has durably replaced whatever it found.
	valid, renewed bool
	// unsynced is shared with the goroutine that calls SyncReceipt.
	unsynced atomic.Bool
}

func (f *receiptFile) path() string { return f.options.FS.PathJoin(f.options.Dir, receiptName) }

// read returns a zero receipt if the file is missing or damaged.
func (f *receiptFile) read() (r receipt, err error) {
	file, err := f.options.FS.Open(f.path())
	if err == nil {
		defer file.Close()
		var data []byte
		data, err = readWhole(file, nil)
		r, f.valid = decodeReceipt(data)
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EIO) && !f.options.OnlyCopy {
		return r, nil
	}
	return r, err
}

// update is for a batch that has just become durable. The first since Open always waits for the sync, because the
// receipt before it may be strict, or may lie beyond an end that the log has lost.
func (f *receiptFile) update(r receipt) error {
	r.strict = f.options.StrictReceipts
	if err := f.write(r); err != nil {
		return err
	}
	if f.renewed && !r.strict {
		f.unsynced.Store(true)
		return nil
	}
	err := f.file.SyncData()
	f.renewed = err == nil
	return err
}

func (f *receiptFile) write(r receipt) error {
	if f.file == nil {
		if err := f.open(); err != nil {
			return err
		}
	}
	_, err := f.file.WriteAt(r.encode(), 0)
	return err
}

// open replaces a file that is not valid, since it may lie on a bad sector.
func (f *receiptFile) open() error {
	if !f.valid {
		if err := f.options.FS.Remove(f.path()); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	file, err := f.options.FS.OpenReadWrite(f.path(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := folder.Sync(f.options.FS, f.options.Dir); err != nil {
		return errors.Join(err, file.Close())
	}
	f.file = file
	return nil
}

// SyncReceipt makes the receipt of the last written batch durable. It may run on any goroutine, even during a Write.
// After an error it takes another batch to try again, because a failed fsync leaves a page that looks clean.
func (l *Log) SyncReceipt() error {
	if !l.receipt.unsynced.Swap(false) {
		return nil
	}
	if err := l.receipt.file.SyncData(); err != nil {
		return fmt.Errorf("sync %s; check the disk: %w", l.receipt.path(), err)
	}
	return nil
}

// checkReceipt compares the receipt with the end of the log, for the groups that the mark has not verified.
// remains says that the remains of a batch follow that end. Whatever speaks against the log stays until the first
// batch, in which the caller records it.
func (l *Log) checkReceipt(remains bool) error {
	stored, err := l.receipt.read()
	if err != nil {
		return err
	}
	blank := len(l.segments) == 0
	var end receipt
	if !blank {
		end = receiptAt(l.segments[len(l.segments)-1], l.end)
	}
	// Only damage takes a receipt away. On such a disk, the remains of a batch count as damage too.
	missing := !l.receipt.valid && !blank
	short := end.before(stored) || missing && remains
	l.rolledBack = l.rolledBack || short
	for _, g := range l.groups {
		g.rolledBack = g.rolledBack || short && !g.verified
		g.cutOff = (missing || remains && !stored.strict) && !g.verified
	}
	if short || missing {
		return nil
	}
	// Whatever Open has found may be acknowledged from now on.
	end.strict = stored.strict || blank
	if err := l.receipt.write(end); err != nil {
		return err
	}
	return l.receipt.file.SyncData()
}

func (f *receiptFile) close() error { return closeOnce(&f.file) }

package wal

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/millrace-io/millrace/internal/storage/folder"
)

// The receipt's file has the following layout. It fits into one sector, so a loss of power does not tear it.
//
//	receipt  chain:8 sum:8
const (
	receiptName  = "receipt"
	receiptBytes = 16
)

// A receipt is the chain value of the last batch that anybody may have been told of, in a file beside the segments.
//
// A last batch that has been damaged looks like one that a loss of power has torn, and a reboot erases the mark
// that tells them apart. That does no harm if the replicas then ask their peers. With Options.Receipts they need not:
//
//  1. After each batch is durable, and before anybody is told of it, the receipt is overwritten and synced.
//  2. Open compares it with the end of the log. A batch that was torn has no receipt, so a log that
//     falls short of its receipt has been damaged.
//
// A receipt is copied together with its log, and so says nothing about older copies.
type receipt struct {
	options Options
	file    vfs.File
	// exists says that there may be a file, and valid that Open found a chain value in it.
	exists, valid bool
}

func (r *receipt) path() string { return r.options.FS.PathJoin(r.options.Dir, receiptName) }

// read returns the chain value, or zero if there is no receipt that can be read.
func (r *receipt) read() (chain uint64) {
	file, err := r.options.FS.Open(r.path())
	r.exists = !errors.Is(err, fs.ErrNotExist)
	if err != nil {
		return 0
	}
	defer file.Close()
	data, err := readWhole(file, nil)
	r.valid = err == nil && len(data) == receiptBytes && le.Uint64(data[8:]) == hashWords(le.Uint64(data))
	if !r.valid {
		return 0
	}
	return le.Uint64(data)
}

// update makes the receipt name a batch. A log that keeps no receipts removes it instead, before it is out of date.
func (r *receipt) update(chain uint64) error {
	if !r.options.Receipts {
		return r.remove()
	}
	if r.file == nil {
		if err := r.open(); err != nil {
			return err
		}
	}
	if _, err := r.file.WriteAt(appendWords(nil, chain, hashWords(chain)), 0); err != nil {
		return err
	}
	return r.file.SyncData()
}

// open replaces a file that is not valid, since it may lie on a bad sector.
func (r *receipt) open() error {
	if !r.valid {
		if err := r.remove(); err != nil {
			return err
		}
	}
	file, err := r.options.FS.OpenReadWrite(r.path(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := folder.Sync(r.options.FS, r.options.Dir); err != nil {
		return errors.Join(err, file.Close())
	}
	r.file = file
	return nil
}

func (r *receipt) remove() error {
	if !r.exists {
		return nil
	}
	if err := r.options.FS.Remove(r.path()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	err := folder.Sync(r.options.FS, r.options.Dir)
	r.exists = err != nil
	return err
}

func (r *receipt) close() error { return closeOnce(&r.file) }

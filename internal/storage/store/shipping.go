package store

import (
	"context"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/millrace-io/millrace/internal/platform/buffers"
)

// This is a prototype that survives no fault. It measures what followers save by taking their leader's files.

func (c *Checkpoint) ship(parts *ingestWriter) {
	for number, path := range parts.paths {
		file, _ := c.disk.fs.Open(path)
		for {
			piece := buffers.Get(255 << 10)
			n, _ := io.ReadFull(file, piece)
			if n == 0 {
				break
			}
			c.Ship(number, piece[:n])
			parts.pace()
		}
		_ = file.Close()
	}
	c.Ship(-1, nil)
}

// A Receiver writes the files of a leader's checkpoint.
type Receiver struct {
	disk  *disk
	paths []string
	file  vfs.File
}

// NewReceiver returns a receiver for any one goroutine.
func (s *Store) NewReceiver() *Receiver { return &Receiver{disk: s.disk} }

// Add writes a piece of a file, or with a negative number ingests all.
func (r *Receiver) Add(number int, piece []byte) error {
	if r.file != nil && number != len(r.paths)-1 {
		_ = r.file.Sync()
		_ = r.file.Close()
		r.file = nil
	}
	if number < 0 {
		defer func() { r.paths = nil }()
		return r.disk.db.Ingest(context.Background(), r.paths)
	}
	if r.file == nil {
		r.paths = append(r.paths, r.disk.fs.PathJoin(r.disk.dir, fmt.Sprint(number, partSuffix)))
		file, err := r.disk.fs.Create(r.paths[number], vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		r.file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: bytesPerSync})
	}
	_, err := r.file.Write(piece)
	return err
}

// Adopt makes the received checkpoint the store's whole state.
func (s *Store) Adopt(at Position) {
	s.closeReaders()
	s.filters.checkpointed(nil)
	clear(s.diskGaps)
	s.gathering.callsLeft = gatherCalls
	s.active = new(layer)
	s.durable = at
}

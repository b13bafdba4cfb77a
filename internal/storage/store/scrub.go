package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// scrubPaceBytes is how much a scrub reads between two calls of its pacing function.
const scrubPaceBytes = 64 << 10

// A Scrub reads each file of a store once and verifies its checksums. It opens the files by
// name, past Pebble's caches and open handles, so it sees what the next start would see.
//
// It may be used from one other goroutine. It does not keep files from being deleted: one
// that a compaction replaces meanwhile is passed over, since the compaction has verified it.
type Scrub struct {
	disk  *disk
	begun bool
	// tables are the sorted files that have yet to be read.
	tables []pebble.SSTableInfo
}

// Scrub begins a pass over the store's files.
func (s *Store) Scrub() *Scrub { return &Scrub{disk: s.disk} }

// Next verifies one more file, calling pace as it reads, and returns the file's size. If the
// error is ErrCorrupt, the store has failed just as if a read had met the damage.
func (s *Scrub) Next(pace func()) (bytes int64, more bool, err error) {
	if s.begun {
		table := s.tables[0]
		s.tables = s.tables[1:]
		bytes = int64(table.Size)
		err = s.checkTable(table, pace)
	} else {
		s.begun = true
		err = s.begin()
	}
	if errors.Is(err, ErrCorrupt) {
		s.disk.stop(err)
	}
	return bytes, err == nil && len(s.tables) > 0, err
}

// begin verifies the files that describe the store, and lists the others.
func (s *Scrub) begin() error {
	err := s.disk.use(func() error {
		first := s.checkMetadata()
		if first == nil {
			return nil
		}
		// A manifest that Pebble is extending or replacing looks damaged too. Metrics waits for
		// that write to end, so only a fault that is still in the same place afterwards is real.
		s.disk.db.Metrics()
		second := s.checkMetadata()
		if second == nil || second.Error() != first.Error() || s.disk.failure() != nil {
			return s.disk.failure()
		}
		return asDamage(second)
	})
	if err == nil {
		s.tables, err = s.disk.liveTables()
	}
	return err
}

func (s *Scrub) checkMetadata() error {
	d := s.disk
	if _, err := d.fs.Stat(d.fs.PathJoin(d.dir, formatFile)); err != nil {
		return err
	}
	if _, err := checkFormat(d.fs, d.dir); err != nil {
		return err
	}
	if err := d.checkCurrentManifest(); err != nil && err.Error() != d.tornManifest {
		return err
	}
	return nil
}

func (d *disk) checkCurrentManifest() error {
	description, err := pebble.Peek(d.dir, d.fs)
	if err != nil {
		return err
	}
	if !description.Exists {
		return errors.New("no file names its manifest")
	}
	if err := checkManifest(d.fs, description.ManifestFilename); err != nil {
		return fmt.Errorf("%s: %w", description.ManifestFilename, err)
	}
	return nil
}

func checkManifest(fs vfs.FS, path string) error {
	file, err := fs.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	records := record.NewReader(file, 0)
	for sound := 0; ; sound++ {
		edit, err := records.Next()
		if errors.Is(err, io.EOF) && sound > 0 {
			return nil
		}
		if err == nil {
			_, err = io.Copy(io.Discard, edit)
		}
		if err != nil {
			return fmt.Errorf("after %d records: %w", sound, err)
		}
	}
}

func (s *Scrub) checkTable(table pebble.SSTableInfo, pace func()) error {
	d := s.disk
	if err := d.failure(); err != nil {
		return err
	}
	path := d.fs.PathJoin(d.dir, table.BackingSSTNum.String()+".sst")
	fault := checkBlocks(d.fs, path, pace)
	if fault == nil {
		return nil
	}
	live, err := d.liveTables()
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(live, func(t pebble.SSTableInfo) bool { return t.BackingSSTNum == table.BackingSSTNum }) {
		return nil
	}
	return asDamage(fmt.Errorf("%s: %w", path, fault))
}

// asDamage marks an error as ErrCorrupt, unless it says nothing about the file.
func asDamage(err error) error {
	if err == nil || environmental(err) {
		return err
	}
	return corrupt(err)
}

func (d *disk) liveTables() (tables []pebble.SSTableInfo, err error) {
	err = d.use(func() error {
		levels, err := d.db.SSTables()
		tables = slices.Concat(levels...)
		return err
	})
	return tables, err
}

func checkBlocks(fs vfs.FS, path string, pace func()) error {
	file, err := fs.Open(path)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(&pacedReader{File: &bufferedFile{File: file}, pace: pace})
	if err != nil {
		return errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(context.Background(), readable, sstable.ReaderOptions{})
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	return errors.Join(checkChecksums(reader), reader.Close())
}

// checkChecksums is like Pebble's ValidateBlockChecksums, which would decompress each block into new memory.
func checkChecksums(reader *sstable.Reader) error {
	l, err := reader.Layout()
	if err != nil {
		return err
	}
	var blocks []block.Handle
	for _, data := range l.Data {
		blocks = append(blocks, data.Handle)
	}
	for _, filter := range l.Filter {
		blocks = append(blocks, filter.Handle)
	}
	// Opening the file and finding its layout have read the indexes and the properties.
	blocks = append(append(blocks, l.ValueBlock...), l.RangeDel, l.RangeKey, l.BlobReferenceIndex)
	var stored []byte
	for _, at := range blocks {
		if at.Length == 0 {
			continue
		}
		stored = resized(stored, int(at.Length)+block.TrailerLen)
		if err := reader.BlockReader().Readable().ReadAt(context.Background(), stored, int64(at.Offset)); err != nil {
			return err
		}
		if err := block.ValidateChecksum(reader.BlockReader().ChecksumType(), stored, at); err != nil {
			return err
		}
	}
	return nil
}

type pacedReader struct {
	vfs.File
	pace    func()
	unpaced int
}

func (r *pacedReader) ReadAt(p []byte, offset int64) (int, error) {
	r.unpaced += len(p)
	if r.unpaced >= scrubPaceBytes {
		r.unpaced = 0
		r.pace()
	}
	return r.File.ReadAt(p, offset)
}

package catalog

import (
	"encoding/binary"
	"errors"
	"io"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/millrace-io/millrace/internal/storage/folder"
)

// A MarkFile holds the high-water mark of the local cache: the latest version that the node has
// ever told others it has. It must be in a place that cannot be rolled back unnoticed, as a data
// folder can.
//
// Losing a mark is safe, since the node then verifies its cache by asking others. Leaving a stale
// mark is not, since it would verify a cache that was rolled back.
type MarkFile struct {
	FS   vfs.FS
	Path string
}

// A mark is the content of a MarkFile, or zero if there is none. The file holds the two numbers and
// a checksum.
type mark struct{ cluster, version uint64 }

const markBytes = 24

func (f MarkFile) read() mark {
	file, err := f.FS.Open(f.Path)
	if err != nil {
		return mark{}
	}
	defer file.Close()
	var data [markBytes]byte
	_, err = io.ReadFull(file, data[:])
	if err != nil || binary.LittleEndian.Uint64(data[16:]) != xxhash.Sum64(data[:16]) {
		return mark{}
	}
	return mark{binary.LittleEndian.Uint64(data[:]), binary.LittleEndian.Uint64(data[8:])}
}

// write replaces the mark, or else removes it. It fails only if the old mark may still be there.
func (f MarkFile) write(m mark) error {
	err := f.overwrite(m)
	if err == nil || f.read() == (mark{}) {
		return nil
	}
	if f.FS.Remove(f.Path) != nil {
		return err
	}
	return folder.Sync(f.FS, f.FS.PathDir(f.Path))
}

// overwrite does not truncate, so that there is no moment without a mark.
func (f MarkFile) overwrite(m mark) error {
	dir := f.FS.PathDir(f.Path)
	if err := f.FS.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	file, err := f.FS.OpenReadWrite(f.Path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	data := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, m.cluster), m.version)
	_, err = file.WriteAt(binary.LittleEndian.AppendUint64(data, xxhash.Sum64(data)), 0)
	return errors.Join(err, file.Sync(), file.Close(), folder.Sync(f.FS, dir))
}

// marks are a cache's mark files. Apart from found, they belong to the disk loop.
type marks struct {
	files []MarkFile
	// found is the highest mark when the cache was opened, and kept is the one to write.
	found, kept mark
	// saved is the latest version written in this run.
	saved uint64
}

func readMarks(files []MarkFile) marks {
	m := marks{files: files}
	for _, f := range files {
		if found := f.read(); found.version > m.found.version {
			m.found = found
		}
	}
	m.kept = m.found
	return m
}

// raise updates the marks. It is called before a version becomes visible, and so before any other
// node hears that this one has it.
func (m *marks) raise(version uint64) error {
	m.saved = max(m.saved, version)
	if m.kept.cluster == 0 {
		return nil
	}
	m.kept.version = max(m.kept.version, m.saved)
	var err error
	for _, f := range m.files {
		err = errors.Join(err, f.write(m.kept))
	}
	return err
}

// verifiedByMark reports whether a mark shows that the cache has all that it ever had.
func (c *LocalCache) verifiedByMark() bool {
	m := c.Map()
	found := c.marks.found
	return found.cluster == m.Cluster && found.version <= m.Version()
}

// markVerified writes new marks, once the cache is known to have lost nothing.
func (c *LocalCache) markVerified() {
	m := c.Map()
	c.disk.Post(func() {
		c.marks.kept = mark{m.Cluster, m.Version()}
		if err := c.marks.raise(m.Version()); err != nil {
			c.logger.Error("cannot write the high-water mark of the catalog", "error", err)
		}
	})
}

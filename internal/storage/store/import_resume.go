package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// progressFile lies among an import's parts. It has the form of a chunk, whose header is that of the next one to come. Its
// fields are the last key, the caller's note, and the size of each part.
const progressFile = "PROGRESS"

func (i *Import) progressPath() string { return i.opts.FS.PathJoin(i.staging, progressFile) }

// Save makes the chunks so far durable, so that ResumeImport finds them and the note after a restart.
func (i *Import) Save(note []byte) error {
	return i.step("save", receiving, func() error {
		files := i.opts.FS
		i.parts.endFile()
		if i.parts.err != nil {
			return i.parts.err
		}
		for _, path := range i.parts.paths[len(i.savedSizes)/8:] {
			info, err := files.Stat(path)
			if err != nil {
				return err
			}
			i.savedSizes = binary.BigEndian.AppendUint64(i.savedSizes, uint64(info.Size()))
		}
		progress := appendField(appendField(appendField(make([]byte, chunkHeaderBytes), i.lastKey), note), i.savedSizes)
		chunkHeader{number: i.chunks, at: i.at}.put(progress)
		return writeFile(files, i.progressPath(), progress)
	})
}

// ResumeImport returns an import as it was last saved, and its note. If there is none, or it is not whole, it returns nil.
func ResumeImport(dir string, opts Options) (_ *Import, note []byte) {
	i := newImport(dir, opts)
	file, err := i.opts.FS.Open(i.progressPath())
	if err != nil {
		return nil, nil
	}
	progress, err := io.ReadAll(file)
	err = errors.Join(err, file.Close())
	if err == nil {
		note, err = i.load(progress)
	}
	if err != nil {
		i.opts.Logger.Warn("store: cannot resume an import", "dir", i.staging, "error", err)
		i.Abort()
		return nil, nil
	}
	return i, note
}

func (i *Import) load(progress []byte) (note []byte, err error) {
	files := i.opts.FS
	h, fields, err := openChunk(progress)
	if err != nil {
		return nil, err
	}
	i.chunks = h.number
	i.at = h.at
	i.lastKey, fields = cutField(fields)
	note, fields = cutField(fields)
	i.savedSizes, _ = cutField(fields)
	for size := range slices.Chunk(i.savedSizes, 8) {
		info, err := files.Stat(i.parts.nextPath())
		if err != nil {
			return nil, err
		}
		if uint64(info.Size()) != binary.BigEndian.Uint64(size) {
			return nil, errors.New("one of its parts has changed")
		}
	}
	return note, removeFiles(files, i.staging, func(name string) bool {
		return name != progressFile && !slices.Contains(i.parts.paths, files.PathJoin(i.staging, name))
	})
}

// isResumable reports whether an import has been saved, and not finished.
func isResumable(files vfs.FS, staging string) bool {
	_, err := files.Stat(files.PathJoin(staging, progressFile))
	return err == nil
}

// A Cursor is how far an import has come.
type Cursor struct {
	Chunks  uint32
	LastKey []byte
}

// Cursor returns that, and the position of the export that the chunks have come from.
func (i *Import) Cursor() (Cursor, Position) {
	i.mu.Lock()
	defer i.mu.Unlock()
	return Cursor{i.chunks, bytes.Clone(i.lastKey)}, i.at
}

// Suspend closes the import's files, and leaves what has been saved. After Install it does nothing.
func (i *Import) Suspend() {
	i.mu.Lock()
	defer i.mu.Unlock()
	i.stage = ended
	i.closeParts()
}

// Seek has the export of a store go on with the chunk that follows a cursor.
func (e *Export) Seek(to Cursor) error {
	e.chunks = to.Chunks
	e.ended = false
	return e.snapshot.disk.use(func() error {
		e.snapshot.it.SeekGE(append(bytes.Clone(to.LastKey), 0))
		return nil
	})
}

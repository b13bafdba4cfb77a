package wal

import (
	"errors"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/millrace-io/millrace/internal/platform/aside"
	"github.com/millrace-io/millrace/internal/storage/direct"
)

const (
	blockBytes = direct.BlockBytes
	// directBufferBytes is the most that is written at once.
	directBufferBytes = 1 << 20
	// maxZeros after the largest data that lies in room are still written at once, and so leave that data as it is.
	maxRoom, maxZeros = directBufferBytes / 2, directBufferBytes / 4
)

// A syncedFile is the writing end of a file in which each write is synced, and follows the last or replaces the whole.
//
// It bypasses the page cache where the file system allows that. The log is hardly ever read, and each page that it went
// through would have to be found, filled and written back.
type syncedFile struct {
	file   vfs.File
	direct bool
	// buffer is aligned to a block. It begins with the part of the last block that lies before end.
	buffer []byte
	end    int64
}

func (f *syncedFile) isOpen() bool { return f.file != nil }

// open creates the file if it is missing. Any earlier one is closed.
func (f *syncedFile) open(fs vfs.FS, path string) error {
	if err := f.close(); err != nil {
		return err
	}
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err == nil {
		*f = syncedFile{file: file, direct: direct.Set(file, true), buffer: f.buffer}
	}
	return err
}

// resume says what the file holds up to the place of the next write.
func (f *syncedFile) resume(contents []byte) {
	f.end = int64(len(contents))
	if f.direct {
		copy(f.aligned(blockBytes), contents[len(contents)&^(blockBytes-1):])
	}
}

// room returns an empty slice for the data of the next write. Data of up to a given size that is put there need not be
// copied again. It returns nil if that does not apply.
func (f *syncedFile) room(offset, size int64) []byte {
	if !f.direct || size > maxRoom {
		return nil
	}
	head := int(offset % blockBytes)
	return f.aligned(3*blockBytes + int(size))[blockBytes+head:][:0]
}

// write makes data durable at an offset, which is zero or the end of the last write that succeeded. At least so many zeros
// are written after it.
func (f *syncedFile) write(data []byte, offset int64, zeros int) error {
	var err error
	if f.direct {
		err = f.writeBlocks(data, offset, zeros)
		// A file system may take the flag and still refuse the writes, or need a larger alignment.
		f.direct = !errors.Is(err, syscall.EINVAL) || !direct.Set(f.file, false)
	}
	if !f.direct {
		err = aside.WriteAtAndSync(f.file, append(data, make([]byte, zeros)...), offset)
	}
	if err == nil {
		f.advance(data, offset)
	}
	return err
}

// writeBlocks writes and syncs. It leaves the start of the buffer as it is, in case the write must be repeated.
func (f *syncedFile) writeBlocks(data []byte, offset int64, zeros int) error {
	if offset != 0 && offset != f.end {
		panic("wal: a direct write does not follow the last")
	}
	head := int(offset % blockBytes)
	left := (head + len(data) + zeros + blockBytes - 1) &^ (blockBytes - 1)
	buffer := f.aligned(blockBytes + min(left, directBufferBytes))
	copy(buffer[blockBytes:], buffer[:head])
	for offset -= int64(head); ; head = 0 {
		piece := buffer[blockBytes:][:min(left, directBufferBytes)]
		taken := copy(piece[head:], data)
		clear(piece[head+taken:])
		if len(piece) == left {
			return aside.WriteAtAndSync(f.file, piece, offset)
		}
		if _, err := f.file.WriteAt(piece, offset); err != nil {
			return err
		}
		data = data[taken:]
		offset += int64(len(piece))
		left -= len(piece)
	}
}

func (f *syncedFile) advance(data []byte, offset int64) {
	f.end = offset + int64(len(data))
	if tail := int(f.end % blockBytes); f.direct {
		fresh := min(tail, len(data))
		copy(f.buffer[tail-fresh:], data[len(data)-fresh:])
	}
}

// aligned returns the buffer, grown to a size.
func (f *syncedFile) aligned(size int) []byte {
	if len(f.buffer) < size {
		size = min(2*size, blockBytes+directBufferBytes)
		larger := direct.Buffer(size)
		copy(larger, f.buffer)
		f.buffer = larger
	}
	return f.buffer
}

func (f *syncedFile) close() error { return closeOnce(&f.file) }

package backup

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/klauspost/compress/s2"
)

// A file of a backup is laid out as
//
//	| magic | format: 1 | record | record | … | trailer |
//
// where a record is its length and CRC-32C, 4 bytes each, and then data packed with S2.
// The first record is a label: what the file belongs to, and which part it is.
const (
	magic  = "millrace backup\n"
	format = 1
	// trailer is not all zeros, because the end of a file may be after a crash.
	trailer = "\x00\x00\x00\x00end\n"

	recordHeaderBytes = 8
	// maxRecord keeps a damaged length from claiming all memory. It is far more than any row.
	maxRecord = 1 << 30
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A Writer writes one file. The file gets its name only once it is complete and durable.
type Writer struct {
	file Upload
	// Bytes is the size of the file so far.
	Bytes uint64
	// buffer is reused for each record.
	buffer []byte
}

func create(place Place, name, label string, node uint64) (*Writer, error) {
	file, err := place.Create(name, node)
	if err != nil {
		return nil, err
	}
	w := &Writer{file: file}
	if err := errors.Join(w.write(append([]byte(magic), format)), w.Add([]byte(label))); err != nil {
		w.Abort()
		return nil, err
	}
	return w, nil
}

// Add appends a record.
func (w *Writer) Add(data []byte) error {
	w.buffer = slices.Grow(w.buffer[:0], recordHeaderBytes+s2.MaxEncodedLen(len(data)))
	//lint:ignore SA1019 S2 is part of the format of backups.
	packed := s2.Encode(w.buffer[recordHeaderBytes:cap(w.buffer)], data)
	if len(packed) > maxRecord {
		return fmt.Errorf("a record has %d bytes, and a restore reads at most %d", len(packed), maxRecord)
	}
	header := binary.BigEndian.AppendUint32(w.buffer, uint32(len(packed)))
	header = binary.BigEndian.AppendUint32(header, crc32.Checksum(packed, castagnoli))
	return w.write(header[:recordHeaderBytes+len(packed)])
}

func (w *Writer) write(data []byte) error {
	n, err := w.file.Write(data)
	w.Bytes += uint64(n)
	return err
}

// Finish ends the file and gives it its name. If it cannot, it removes the file.
func (w *Writer) Finish() error {
	if err := w.write([]byte(trailer)); err != nil {
		w.Abort()
		return err
	}
	return w.file.Commit()
}

// Abort removes what was written, if it can.
func (w *Writer) Abort() { w.file.Abort() }

// A Reader gives back the records of a file.
type Reader struct {
	file io.ReadCloser
	path string
	// bytes is the stored size of the records so far.
	bytes int
}

func open(place Place, name string) (r *Reader, label string, err error) {
	r = &Reader{path: place.Sub(name).String()}
	r.file, err = place.Open(name)
	if err != nil {
		return nil, "", fmt.Errorf("cannot read %s: %w", r.path, err)
	}
	var first []byte
	err = r.checkFormat()
	if err == nil {
		first, err = r.Next()
	}
	if err == io.EOF {
		err = r.damaged(errors.New("it has no label"))
	}
	if err != nil {
		r.Close()
		return nil, "", err
	}
	return r, string(first), nil
}

func (r *Reader) checkFormat() error {
	head := make([]byte, len(magic)+1)
	_, err := io.ReadFull(r.file, head)
	if err != nil && !endsEarly(err) {
		return r.unread(err)
	}
	if err != nil || string(head[:len(magic)]) != magic {
		return damage{fmt.Errorf("%s is not a file of a Millrace backup", r.path)}
	}
	if found := head[len(magic)]; found != format {
		return fmt.Errorf("%s is in format %d and this build knows only %d: use the build that wrote it, or a newer one", r.path, found, format)
	}
	return nil
}

// Next returns the next record, or io.EOF after the last.
func (r *Reader) Next() ([]byte, error) {
	var header [recordHeaderBytes]byte
	if _, err := io.ReadFull(r.file, header[:]); err != nil {
		return nil, r.unread(err)
	}
	if string(header[:]) == trailer {
		return nil, io.EOF
	}
	size := binary.BigEndian.Uint32(header[:])
	if size == 0 || size > maxRecord {
		return nil, r.damaged(fmt.Errorf("a record of %d bytes", size))
	}
	packed := make([]byte, size)
	if _, err := io.ReadFull(r.file, packed); err != nil {
		return nil, r.unread(err)
	}
	r.bytes += recordHeaderBytes + len(packed)
	if crc32.Checksum(packed, castagnoli) != binary.BigEndian.Uint32(header[4:]) {
		return nil, r.damaged(errors.New("wrong checksum"))
	}
	return s2.Decode(nil, packed)
}

// endsEarly reports whether io.ReadFull met the end of the file. Storage whose connection breaks only wraps these errors.
func endsEarly(err error) bool { return err == io.EOF || err == io.ErrUnexpectedEOF }

// unread returns the error for a read that failed. Like damaged, it does not wrap the cause.
func (r *Reader) unread(cause error) error {
	if endsEarly(cause) {
		return r.damaged(cause)
	}
	return fmt.Errorf("cannot read %s (%v): check its storage, and try again", r.path, cause)
}

// damaged returns the error for a bad record. It does not wrap the cause, which may be io.EOF.
func (r *Reader) damaged(cause error) error {
	return damage{fmt.Errorf("%s is damaged or cut short (%v): copy it again, or use another backup", r.path, cause)}
}

// A damage is an error that reading the file again would not mend.
type damage struct{ error }

// openLabelled refuses a file that was made for something else.
func openLabelled(place Place, name, want string) (*Reader, error) {
	r, label, err := open(place, name)
	if err == nil && label != want {
		r.Close()
		return nil, damage{fmt.Errorf("%s holds %q, not %q: do not mix backups", r.path, label, want)}
	}
	return r, err
}

// Close releases the file.
func (r *Reader) Close() { _ = r.file.Close() }

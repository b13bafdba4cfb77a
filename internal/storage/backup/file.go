package backup

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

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
	// maxRecord keeps a damaged length from claiming all memory.
	maxRecord = 64 << 20
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A Writer writes one file. The file gets its name only once it is complete and durable.
type Writer struct {
	file Upload
	// Bytes is the size of the file so far.
	Bytes uint64
	// Folder is the name of the backup that the file belongs to.
	Folder string
}

func create(f Folder, name, label string, node uint64) (*Writer, error) {
	file, err := f.Place.Create(name, node)
	if err != nil {
		return nil, err
	}
	w := &Writer{file: file, Folder: f.Name}
	if err := errors.Join(w.write(append([]byte(magic), format)), w.Add([]byte(label))); err != nil {
		w.Abort()
		return nil, err
	}
	return w, nil
}

// Add appends a record.
func (w *Writer) Add(data []byte) error {
	//lint:ignore SA1019 S2 is part of the format of backups.
	packed := s2.Encode(nil, data)
	header := binary.BigEndian.AppendUint32(nil, uint32(len(packed)))
	header = binary.BigEndian.AppendUint32(header, crc32.Checksum(packed, castagnoli))
	return w.write(append(header, packed...))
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
	// Check, if set, is shown each record, and nil after the last. Next returns its errors.
	Check func(data []byte) error

	file io.ReadCloser
	path string
}

func open(place Place, name string) (r *Reader, label string, err error) {
	r = &Reader{path: place.Sub(name).String()}
	r.file, err = place.Open(name)
	if err != nil {
		return nil, "", err
	}
	var first []byte
	err = r.checkFormat()
	if err == nil {
		first, err = r.Next()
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
		return fmt.Errorf("%s is not a file of a Millrace backup", r.path)
	}
	if found := head[len(magic)]; found != format {
		return fmt.Errorf("%s is in format %d and this build knows only %d: use the build that wrote it, or a newer one", r.path, found, format)
	}
	return nil
}

// Next returns the next record, or io.EOF after the last.
func (r *Reader) Next() ([]byte, error) {
	data, err := r.read()
	if r.Check != nil && (err == nil || err == io.EOF) {
		err = cmp.Or(r.Check(data), err)
	}
	return data, err
}

func (r *Reader) read() ([]byte, error) {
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
	return fmt.Errorf("%s is damaged or cut short (%v): copy it again, or use another backup", r.path, cause)
}

// Close releases the file.
func (r *Reader) Close() { _ = r.file.Close() }

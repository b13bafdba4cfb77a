package documents

import (
	"crypto/sha256"
	"encoding/hex"
	"io"
	"os"

	"github.com/millrace-io/millrace/internal/schema/api"
)

const (
	// One request may carry MaxFiles, which together may be as large as filesPerRequest of the largest.
	MaxFiles, filesPerRequest = 100, 10
	// filesPerNode of the largest size bound what all uploads have on a node's disk.
	filesPerNode = 100
)

// A Spool holds the files of one request on the node's disk, in a file without a name, which a crash cannot leave behind.
// So the store gets only whole files within the limit, and a request's metadata may follow its files.
type Spool struct {
	service *Service
	file    *os.File
	size    int64
	count   int
	refusal *api.Response
}

// A File lasts until its spool is closed.
type File struct {
	Content *io.SectionReader
	Hash    string
}

// NewSpool returns an empty spool, which must be closed.
func (s *Service) NewSpool() *Spool { return &Spool{service: s} }

// MaxRequestBytes bounds the files of one request together.
func (s *Service) MaxRequestBytes() int64 { return filesPerRequest * s.MaxBytes }

// Add reads a file to its end. The error is the reader's.
func (s *Spool) Add(content io.Reader) (File, *api.Response, error) {
	s.count++
	if s.count > MaxFiles {
		return File{}, api.Failure(api.Code_TOO_LARGE, "the request has more than %d files: send fewer at a time", MaxFiles), nil
	}
	if s.file == nil && s.create() != nil {
		return File{}, s.refusal, nil
	}
	from := s.size
	sum := sha256.New()
	size, err := io.Copy(io.MultiWriter(sum, spoolWriter{s}), io.LimitReader(content, s.service.MaxBytes+1))
	if size > s.service.MaxBytes {
		return File{}, api.Failure(api.Code_TOO_LARGE, "a document may have at most %d bytes, unless the nodes' --max-document is raised", s.service.MaxBytes), nil
	}
	return File{io.NewSectionReader(s.file, from, size), hex.EncodeToString(sum.Sum(nil))}, s.refusal, err
}

func (s *Spool) create() (err error) {
	if err := os.MkdirAll(s.service.SpoolDir, 0o700); err != nil {
		return s.fail(err)
	}
	s.file, err = os.CreateTemp(s.service.SpoolDir, "")
	if err != nil {
		return s.fail(err)
	}
	return s.fail(os.Remove(s.file.Name()))
}

func (s *Spool) fail(err error) error {
	if err != nil {
		s.refusal = s.service.outage(err)
	}
	return err
}

type spoolWriter struct{ *Spool }

func (w spoolWriter) Write(data []byte) (int, error) {
	w.size += int64(len(data))
	if w.service.spooled.Add(int64(len(data))) > filesPerNode*w.service.MaxBytes {
		w.refusal = api.RefuseForNow(api.Code_RESOURCE_EXHAUSTED, "this node has too many uploads under way")
		return 0, io.ErrShortWrite
	}
	n, err := w.file.Write(data)
	return n, w.fail(err)
}

// Close frees the disk.
func (s *Spool) Close() {
	if s.file != nil {
		_ = s.file.Close() // Nothing of it is needed any more.
	}
	s.service.spooled.Add(-s.size)
}

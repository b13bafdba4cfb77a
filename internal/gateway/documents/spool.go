package documents

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"io"
	"os"
	"sync"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/storage/folder"
)

const (
	// One request may carry MaxFiles, which together may be as large as filesPerRequest of the largest.
	MaxFiles, filesPerRequest = 100, 10
	// filesPerNode of the largest size bound what all uploads have on a node's disk; see room.
	filesPerNode = 100
)

// A Spool holds the files of one request on the node's disk, in a file without a name, which a crash cannot leave behind.
// So the store gets only whole files within the limit, and a request's metadata may follow its files.
type Spool struct {
	service *Service
	tenant  string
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

// Admit judges an upload's role and tenant before any of it is read, and returns a spool that must be closed.
// The tenant is the one that the request names, if any.
func (s *Service) Admit(ctx context.Context, tenant string) (_ *Spool, refusal *api.Response) {
	response := s.ask(ctx, &api.Request{Tenant: tenant, Op: api.UploadStep(&api.Document{Id: "-"}, api.StoreDocument_ADMIT)})
	if response.Code != api.Code_OK {
		return nil, response
	}
	return s.newSpool(response.GetDocument().GetTenant()), nil
}

func (s *Service) newSpool(tenant string) *Spool {
	return &Spool{service: s, tenant: api.TenantID(tenant)}
}

// room counts the bytes in a node's spools. A tenant gets more only while it has less than is left free. So one can take half of the room, two a third
// each, and so on, and there is always some for the next.
type room struct {
	sync.Mutex
	total    int64
	byTenant map[string]int64
	// disk is nil unless SpoolWithin has been called.
	disk *folder.Account
}

// SpoolWithin holds uploads to the account of their disk. Call it before the first.
func (s *Service) SpoolWithin(disk *folder.Account) { s.spooled.disk = disk }

func (r *room) take(tenant string, size, capacity int64) bool {
	r.Lock()
	defer r.Unlock()
	if r.byTenant[tenant]+size > capacity-r.total-size {
		return false
	}
	r.total += size
	r.byTenant[tenant] += size
	return true
}

func (r *room) free(tenant string, size int64) {
	r.Lock()
	defer r.Unlock()
	r.total -= size
	r.byTenant[tenant] -= size
	if r.byTenant[tenant] == 0 {
		delete(r.byTenant, tenant)
	}
}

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
	if disk := w.service.spooled.disk; disk != nil {
		claim, err := disk.Claim(int64(len(data)), folder.Spare)
		if err != nil {
			w.refusal = api.NoRoomForWrite(api.Reason_DISK_FULL, "this node's disk has too little free space for the upload")
			return 0, err
		}
		defer claim.Release()
	}
	if !w.service.spooled.take(w.tenant, int64(len(data)), filesPerNode*w.service.MaxBytes) {
		w.refusal = api.NoRoomForWrite(api.Reason_NODE_FULL, "this tenant has too many uploads under way at this node")
		return 0, io.ErrShortWrite
	}
	w.size += int64(len(data))
	n, err := w.file.Write(data)
	return n, w.fail(err)
}

// Close frees the disk.
func (s *Spool) Close() {
	if s.file != nil {
		_ = s.file.Close() // Nothing of it is needed any more.
	}
	s.service.spooled.free(s.tenant, s.size)
}

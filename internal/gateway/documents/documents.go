// Package documents moves the bytes of documents between clients and a store, and keeps the store in step with the shards' rows.
// The protocol is explained in package shard/documents.
package documents

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/gateway"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// A Store holds objects, which never change. All nodes of a cluster must have the same; see marker.go.
type Store interface {
	// Put returns once the object is durable. If it fails, it may leave some of it.
	Put(ctx context.Context, object string, content *io.SectionReader) error
	// Open returns fs.ErrNotExist if the object is known to be missing. The reader lasts until ctx ends.
	Open(ctx context.Context, object string) (io.ReadCloser, error)
	// Remove succeeds for a missing object too.
	Remove(ctx context.Context, object string) error
	// List returns the sentinels whose names begin with a prefix.
	List(ctx context.Context, prefix string) ([]string, error)
	// Mount changes when the store's name has come to lead elsewhere, as after its disk was mounted again. It means nothing to other nodes.
	Mount(ctx context.Context) (uint64, error)
}

// DefaultMaxBytes bounds a document unless the node is given another limit.
const DefaultMaxBytes = 10 << 20

// Config describes a Service.
type Config struct {
	Store   Store
	Backend api.Backend
	// Cluster returns the name of the node's cluster.
	Cluster  func() string
	MaxBytes int64
	// SpoolDir is a folder on this node, in which uploads wait until they are whole.
	SpoolDir string
	// SentinelFile is on this node too, and must outlast a restart.
	SentinelFile string
	// Shards returns the ids of all the cluster's shards.
	Shards func() []uint64
	// Peers is nil for a node that is alone.
	Peers  Peers
	Logger *slog.Logger
}

// A Service answers for one node. Its methods are safe on any goroutine, and return refusals as responses.
type Service struct {
	Config
	spooled room
	// admission is nil until the store is known to be the cluster's.
	admission                          atomic.Pointer[admission]
	sentinels                          sentinels
	admissions, changes, confirmations batcher
	// wasExposed says that a shard has ended the last admission, so that no other node's word is enough for the next.
	wasExposed atomic.Bool
	// unauthenticated counts the links that are being looked up.
	unauthenticated atomic.Int32
	warnings        rate.Sometimes
	// Failures counts the uses of the store that have failed. Unremoved is the number of discarded objects that the last round has
	// left in the store, up to one page for each shard.
	Failures, Unremoved atomic.Int64
}

// New returns a service whose requests are checked before the backend sees them.
func New(c Config) *Service {
	c.Backend = gateway.Checked(c.Backend)
	return &Service{Config: c, spooled: room{byTenant: map[string]int64{}}, warnings: rate.Sometimes{Interval: 10 * time.Second}}
}

func (s *Service) ask(ctx context.Context, req *api.Request) *api.Response {
	answered := make(chan *api.Response, 1)
	s.Backend.Submit(api.WithStore(ctx), req, func(response *api.Response) { answered <- response })
	select {
	case response := <-answered:
		return response
	case <-ctx.Done():
		return api.Failure(api.Code_UNKNOWN, "%v, and a write may have taken effect: repeat it with the same request id", context.Cause(ctx))
	}
}

// storeTimeout bounds one use of the store, with its retries. It grows by a second for each MiB.
func storeTimeout(size int64) time.Duration { return time.Duration(10+size>>20) * time.Second }

func (s *Service) report(err error) {
	s.Failures.Add(1)
	s.warnings.Do(func() { s.Logger.Error("the store of documents has failed", "error", err) })
}

// outage keeps the cause from clients, because it names paths and hosts.
func (s *Service) outage(err error) *api.Response {
	s.report(err)
	return api.RefuseForNow(api.Code_UNAVAILABLE, "this node's store of documents has failed or is not the cluster's, and the node's log says why")
}

// An Upload asks for a document to be stored.
type Upload struct {
	Tenant, RequestID string
	// Document has what the client has said. Without an id, one is made up.
	Document *api.Document
	// Place tells apart the files of one request.
	Place int
	File  File
}

// Put returns the document in a response, once both its bytes and its row are durable.
func (s *Service) Put(ctx context.Context, u Upload) *api.Response {
	d := proto.CloneOf(u.Document)
	d.ContentHash = u.File.Hash
	d.Size = u.File.Content.Size()
	d.Uploader = api.Actor(ctx)
	d.Object = rand.Text()
	switch {
	case d.Id != "":
	case u.RequestID == "":
		d.Id = rand.Text()
	default: // A repeat must meet the first attempt.
		d.Id = fmt.Sprintf("%.16x", sha256.Sum256(fmt.Appendf(nil, "%q%q%d", d.Uploader, u.RequestID, u.Place)))
	}
	take := func(step api.StoreDocument_Step) *api.Response {
		op := api.UploadStep(proto.CloneOf(d), step)
		if step == api.StoreDocument_COMMIT {
			op.StoreDocument.Sentinel = s.latestSentinel()
		}
		response := s.ask(ctx, &api.Request{Tenant: u.Tenant, RequestId: u.RequestID, Op: op})
		if response.Code == api.Code_UNKNOWN && step != api.StoreDocument_COMMIT {
			return api.RefuseForNow(api.Code_UNAVAILABLE, "a shard has not answered in time")
		}
		return response
	}
	response := take(api.StoreDocument_RESERVE)
	isThere := response.Key == 0
	d.Object = api.ReservedObject(d.Object, response.Key)
	if response.Code == api.Code_OK && !isThere && d.InstanceKey != 0 {
		response = take(api.StoreDocument_ATTACH)
	}
	if response.Code == api.Code_OK && !isThere {
		writing, cancel := context.WithTimeout(ctx, storeTimeout(d.Size))
		defer cancel()
		if err := s.inOwnStore(writing, noRemoval, func() error { return s.Store.Put(writing, d.Object, u.File.Content) }); err != nil {
			return s.outage(err)
		}
		response = take(api.StoreDocument_COMMIT)
	}
	if response.Code == api.Code_OK && isThere {
		response = s.confirmContent(ctx, u.Tenant, d)
	}
	if response.Code == api.Code_OK {
		return &api.Response{Result: &api.Response_Document{Document: d}}
	}
	return response
}

// confirmContent answers an upload whose row is there already. A restore can bring back a row whose object has been removed.
// That object is not written again, since no shard would know to remove it after a deletion that came meanwhile.
func (s *Service) confirmContent(ctx context.Context, tenant string, d *api.Document) *api.Response {
	found := s.Find(api.AsNode(ctx), tenant, d.Id, d.ContentHash)
	if found.Code == api.Code_OK {
		content, refusal := s.Open(ctx, found.GetDocument())
		if refusal == nil {
			_ = content.Close() // It has only been opened.
			return found
		}
		found = refusal
	}
	if found.Code == api.Code_NOT_FOUND { // The upload is a repeat, and its document has been deleted since.
		return new(api.Response)
	}
	return found
}

// hasLesserRole reports whether the caller has only grants for some things in place of a role.
func hasLesserRole(ctx context.Context, role api.Role) bool {
	caller := api.CallerOf(ctx)
	return caller != nil && max(caller.Role, caller.TenantRole) < role
}

// Find returns a document's description. The hash may be empty, but not for a lesser role: that reaches only the documents whose
// references it has been given, as in the variables of its jobs and tasks.
func (s *Service) Find(ctx context.Context, tenant, id, hash string) *api.Response {
	response := s.ask(ctx, &api.Request{Tenant: tenant, Op: &api.Request_GetDocument{GetDocument: &api.GetDocument{Id: id}}})
	if d := response.GetDocument(); d != nil && d.ContentHash != hash && (hash != "" || hasLesserRole(ctx, api.RoleRead)) {
		return api.NoSuchDocument(id)
	}
	return response
}

// Delete needs no store, since the bytes are removed afterwards. A lesser role may delete only what it has uploaded.
func (s *Service) Delete(ctx context.Context, tenant, requestID, id string) *api.Response {
	op := &api.DeleteDocument{Id: id, OnlyOwn: hasLesserRole(ctx, api.RoleWrite)}
	return s.ask(ctx, &api.Request{Tenant: tenant, RequestId: requestID, Op: &api.Request_DeleteDocument{DeleteDocument: op}})
}

// Open returns the content of a document that has been found. The reader fails before its last byte unless all has the document's hash.
func (s *Service) Open(ctx context.Context, d *api.Document) (io.ReadCloser, *api.Response) {
	reading, cancel := context.WithCancel(ctx)
	silence := time.AfterFunc(storeTimeout(0), cancel)
	content, err := s.Store.Open(reading, d.Object)
	if errors.Is(err, fs.ErrNotExist) {
		content, err = s.openInOwnStore(reading, d.Object)
	}
	silence.Stop()
	if err == nil {
		return &download{service: s, document: d, content: content, cancel: cancel, silence: silence, left: d.Size, sum: sha256.New()}, nil
	}
	cancel()
	if !errors.Is(err, fs.ErrNotExist) {
		return nil, s.outage(err)
	}
	// It may have been deleted just now.
	switch again := s.Find(api.AsNode(ctx), d.Tenant, d.Id, d.ContentHash); {
	case again.Code != api.Code_OK:
		return nil, again
	case again.GetDocument().Object != d.Object:
		return nil, api.NoSuchDocument(d.Id)
	}
	s.Logger.Error("the store lacks a document's object", "object", d.Object)
	return nil, api.Failure(api.Code_INVALID_STATE, "the store lacks the content of this document: "+
		"it was deleted after the backup that the cluster was restored from, or the store is an older copy. Delete it, and then upload it anew if you need it")
}

package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/millrace-io/millrace/internal/engine"
	"github.com/millrace-io/millrace/internal/gateway/documents"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/storage/folder"
	"github.com/millrace-io/millrace/internal/storage/s3"
)

// mostDocumentBytes is well within what S3 takes in one request.
const mostDocumentBytes = 1 << 30

// documents returns all but the backend. The store is nil if the node has none.
func (c *Config) documents() (config documents.Config, err error) {
	config = documents.Config{MaxBytes: cmp.Or(int64(c.MaxDocument), documents.DefaultMaxBytes), SpoolDir: filepath.Join(c.Data, "uploads"), Logger: c.Logger}
	config.SentinelFile = filepath.Join(c.Data, "documents-sentinel")
	switch {
	case c.MaxDocument > mostDocumentBytes:
		return config, errors.New("--max-document must be at most 1GiB")
	case strings.HasPrefix(c.Documents, s3.Scheme):
		config.Store, err = s3.ObjectsAt(c.Documents)
	case c.Documents != "":
		dir := filepath.Join(c.Documents, "objects") // The folder itself may be a mount point, which stays when its disk goes.
		config.Store = documents.InFolder(dir)
		err = folder.Make(vfs.Default, dir)
	}
	if err != nil {
		err = fmt.Errorf("--documents: %w", err)
	}
	return config, err
}

// serveDocuments returns nil without a store. Otherwise the node removes what the shards that it leads have discarded, until ctx ends.
func serveDocuments(ctx context.Context, config documents.Config, backend api.Backend, current func() *engine.Engine) *documents.Service {
	if config.Store == nil {
		return nil
	}
	config.Backend = backend
	config.Cluster = func() string { return current().Catalog().ClusterName() }
	config.Shards = func() (ids []uint64) {
		for _, shard := range current().Catalog().Shards {
			ids = append(ids, shard.Id)
		}
		return ids
	}
	service := documents.New(config)
	go service.KeepCollecting(ctx, func() (shards []uint64) {
		e := current()
		for _, r := range health(ctx, e).Replicas {
			if r.Leading && !e.Catalog().HoldsCatalog(r.Group) {
				shards = append(shards, r.Group)
			}
		}
		return shards
	})
	return service
}

// shareDocuments is serveDocuments for a node that may have others beside it, with which it must share its store.
func shareDocuments(ctx context.Context, config documents.Config, backend api.Backend, e *engine.Engine) *documents.Service {
	config.Peers = e.PollStores
	service := serveDocuments(ctx, config, backend, func() *engine.Engine { return e })
	if service == nil {
		e.VoteOnStores(func(_ uint64, answer func(api.StoreCheck_Vote)) { answer(api.StoreCheck_ABSTAINS) })
		return nil
	}
	service.SpoolWithin(e.Space())
	e.VoteOnStores(func(marker uint64, answer func(api.StoreCheck_Vote)) {
		go func() {
			if vote, err := service.Vote(ctx, marker); err == nil {
				answer(vote)
			}
		}()
	})
	go service.SeekAdmission(ctx, func() bool { return e.Joined() && !e.Catalog().IsLoading() && e.Catalog().DocumentStore != 0 })
	return service
}

// watchDocuments takes nil for a node without a store, whose figures stay zero.
func (m *metrics) watchDocuments(service *documents.Service) {
	service = cmp.Or(service, new(documents.Service))
	m.registry.MustRegister(
		prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "millrace_document_store_failures_total", Help: "Uses of the store of documents that have failed, or have found it not to be the cluster's.",
		}, func() float64 { return float64(service.Failures.Load()) }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "millrace_documents_unremoved", Help: "Deleted documents whose bytes this node has failed to remove, up to 256 for each shard that it leads.",
		}, func() float64 { return float64(service.Unremoved.Load()) }),
	)
}

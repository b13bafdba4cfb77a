package node

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/millrace-io/millrace/internal/cluster/catalog"
	"github.com/millrace-io/millrace/internal/engine"
	"github.com/millrace-io/millrace/internal/raft/replica"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/storage/backup"
	"github.com/millrace-io/millrace/internal/storage/s3"
)

// BackupPlace returns the folder or the prefix of a bucket that a flag names, or nil for the empty name.
func BackupPlace(name string) (backup.Place, error) {
	switch {
	case name == "":
		return nil, nil
	case strings.HasPrefix(name, s3.Scheme):
		return s3.At(name)
	}
	return backup.OnDisk(vfs.Default, name), nil
}

// backupCheckInterval is how often a backupKeeper looks whether it has anything to do.
const backupCheckInterval = 2 * time.Second

// A backupKeeper has the catalog note when a full backup is whole. Every node has one, but only that of the catalog's leader acts.
type backupKeeper struct {
	engine *engine.Engine
	logger *slog.Logger
	// failed is the latest backup that is known to have failed.
	failed uint64
}

func (k *backupKeeper) run(ctx context.Context) {
	for ticks := time.Tick(backupCheckInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			if m := k.engine.Catalog(); m.LastBackup > m.LastWholeBackup && m.LastBackup != k.failed && k.leadsCatalog(ctx, m) {
				k.follow(ctx, m.LastBackup)
			}
		}
	}
}

func (k *backupKeeper) leadsCatalog(ctx context.Context, m *catalog.Map) bool {
	return slices.ContainsFunc(health(ctx, k.engine).Replicas, func(r replica.Status) bool { return r.Leading && m.HoldsCatalog(r.Group) })
}

// follow asks how far a backup has got, and confirms it if it is whole.
func (k *backupKeeper) follow(ctx context.Context, id uint64) {
	get := &api.Request{Op: &api.Request_GetBackup{GetBackup: &api.GetBackup{Id: id}}}
	switch b := k.ask(ctx, "follow a backup", func(done func(*api.Response)) { k.engine.Submit(ctx, get, done) }).GetBackup(); {
	case b == nil:
	case b.Failure != "":
		k.failed = id
		k.logger.Error("a backup has failed", "backup", b.Name, "reason", b.Failure)
	case b.ShardsDone == b.Shards:
		switch confirmed := k.ask(ctx, "confirm a backup", func(done func(*api.Response)) { k.engine.ConfirmBackup(id, done) }); {
		case confirmed == nil:
		case confirmed.Code == api.Code_OK:
			k.logger.Info("a backup is whole", "backup", b.Name)
		case confirmed.Code == api.Code_NOT_FOUND:
			k.failed = id
		}
	}
}

// ask logs an answer that is not OK, and returns nil if none came.
func (k *backupKeeper) ask(ctx context.Context, what string, send func(done func(*api.Response))) *api.Response {
	response, err := await(ctx, func(done func(*api.Response, error)) {
		send(func(response *api.Response) { done(response, nil) })
	})
	if err != nil {
		return nil
	}
	if response.Code != api.Code_OK {
		k.logger.Warn("cannot "+what, "reason", response.Detail)
	}
	return response
}

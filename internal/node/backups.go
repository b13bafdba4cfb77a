package node

import (
	"context"
	"fmt"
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

const (
	// backupCheckInterval is how often a backupKeeper looks whether it has anything to do.
	backupCheckInterval = 2 * time.Second
	// retryBackupAfter is how soon a scheduled backup follows one that failed, unless the schedule is quicker.
	retryBackupAfter = 10 * time.Minute
)

// A backupKeeper begins scheduled backups, and has the catalog note when any backup is whole.
//
// Every node has one, but only that of the catalog's leader acts. All that it goes by is in the catalog, so the
// next leader carries on. Two that act at once do no harm, because they use the same request ids.
type backupKeeper struct {
	engine *engine.Engine
	// every is zero without a schedule.
	every  time.Duration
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
			k.check(ctx, k.engine.Catalog())
		}
	}
}

func (k *backupKeeper) check(ctx context.Context, m *catalog.Map) {
	// A backup that is running is never superseded, or one that takes longer than the interval would never end.
	running := m.LastBackup > m.LastWholeBackup && m.LastBackup != k.failed
	if !running && !k.due(m, k.now(ctx)) || !k.leadsCatalog(ctx, m) {
		return
	}
	if running {
		k.follow(ctx, m.LastBackup)
		return
	}
	begin := &api.Request{RequestId: fmt.Sprint("scheduled-after-", m.LastBackup), Op: &api.Request_BeginBackup{BeginBackup: new(api.BeginBackup)}}
	k.ask(ctx, "begin a scheduled backup", func(done func(*api.Response)) { k.engine.Submit(ctx, begin, done) })
}

// now returns the time by a quorum of clocks, which the catalog's times go by too. While that is unknown, it
// returns the zero time, at which nothing is due.
func (k *backupKeeper) now(ctx context.Context) time.Time {
	now, _ := await(ctx, func(done func(time.Time, error)) {
		k.engine.Time(func(now time.Time, known bool) {
			if !known {
				now = time.Time{}
			}
			done(now, nil)
		})
	})
	return now
}

func (k *backupKeeper) due(m *catalog.Map, now time.Time) bool {
	wait := k.every
	if m.LastBackup == k.failed {
		wait = min(wait, retryBackupAfter)
	}
	return k.every > 0 && now.Sub(time.UnixMilli(m.BackupTime(m.LastBackup))) >= wait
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
		if k.ask(ctx, "confirm a backup", func(done func(*api.Response)) { k.engine.ConfirmBackup(id, done) }) != nil {
			k.logger.Info("a backup is whole", "backup", b.Name)
		}
	}
}

// ask returns nil unless the answer is OK. The next check tries again.
func (k *backupKeeper) ask(ctx context.Context, what string, send func(done func(*api.Response))) *api.Response {
	response, err := await(ctx, func(done func(*api.Response, error)) {
		send(func(response *api.Response) { done(response, nil) })
	})
	if err != nil {
		return nil
	}
	if response.Code != api.Code_OK {
		k.logger.Warn("cannot "+what, "reason", response.Detail)
		return nil
	}
	return response
}

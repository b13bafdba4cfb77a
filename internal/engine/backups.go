package engine

import (
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/millrace-io/millrace/internal/cluster/catalog"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/storage/backup"
	"github.com/millrace-io/millrace/internal/transport/router"
)

// backups begins backups and reports their progress.
//
// A backup's id is the version of the catalog that announced it. The node that was asked saves the catalog
// up to that version. Each shard writes its own part at a backup barrier in its log; see
// replica/backup.go.
type backups struct {
	*core
	// place is nil if the node has none for backups.
	place backup.Place
	// archive runs a function on the loop that writes backups.
	archive func(func())
	logger  *slog.Logger
}

const noBackupDir = "it has no --backup-dir: give one to every node"

// backupFolder goes by a backup's stamp, because a backup that the catalog has lost may have had the same id.
func (b *backups) backupFolder(stamp uint64) backup.Folder {
	return backup.In(b.place, b.catalog.Map().Cluster, stamp)
}

// createPart returns what a replica calls to write some slots. That is safe on any loop.
func (b *backups) createPart(slots keys.Range) func(stamp uint64) (*backup.Writer, error) {
	return func(stamp uint64) (*backup.Writer, error) {
		if b.place == nil {
			return nil, errors.New(noBackupDir)
		}
		// The shard may have lost this barrier and logged it again. Its rows then do not fit the other parts, and
		// would replace a part that has the lost writes.
		if b.catalog.Map().HasLostSince(stamp, slots) {
			return nil, errors.New("it has lost writes since the backup began: `millrace backup verify` says whether it had written its part by then")
		}
		return b.backupFolder(stamp).CreatePart(slots, b.self)
	}
}

func (f *frontend) beginBackup(cmd *record.Command, deadline time.Duration, done func(*api.Response)) {
	b := f.backups
	if b.place == nil {
		done(api.Failure(api.Code_INVALID_STATE, "node %d cannot begin a backup, since %s", b.self, noBackupDir))
		return
	}
	b.findHighestBy(deadline, done, func(highest uint64) { f.beginBackupAfter(highest, cmd, deadline, done) })
}

// findHighestBy passes on the highest stamp that has a folder, which the catalog does not know if all disks were set back.
// If the storage hangs, it fails by the deadline instead.
func (b *backups) findHighestBy(deadline time.Duration, fail func(*api.Response), found func(stamp uint64)) {
	ended := false
	b.loop.After(deadline-b.runtime.Now(), func() {
		if !ended {
			ended = true
			fail(api.Failure(api.Code_UNKNOWN, "node %d's --backup-dir has not listed its backups yet: repeat this with the same request id", b.self))
		}
	})
	b.archive(func() {
		if b.runtime.Now() >= deadline { // It has waited behind storage that hung.
			return
		}
		highest, err := backup.Highest(b.place, b.catalog.Map().Cluster, catalog.StampLimit)
		if err != nil { // A node may be allowed to write only, and must still take backups.
			b.logger.Warn("cannot list the earlier backups, so cannot make sure that the new one replaces none", "error", err)
		}
		b.loop.Post(func() {
			if !ended {
				ended = true
				found(highest)
			}
		})
	})
}

func (f *frontend) beginBackupAfter(stamp uint64, cmd *record.Command, deadline time.Duration, done func(*api.Response)) {
	b := f.backups
	f.changeResources(cmd, &record.CatalogCommand{Backup: true, BackupAfter: stamp}, deadline, func(response *api.Response) {
		id := response.Key
		m := b.catalog.Map()
		switch {
		case response.Code != api.Code_OK:
			done(response)
		case m.Version() < id:
			done(api.Failure(api.Code_UNKNOWN, "backup %d has begun, but this node has no catalog to save for it yet: repeat this with the same request id", id))
		default:
			b.saveCatalogBy(deadline, m, id, done)
		}
	})
}

// saveCatalogBy answers by the deadline, even if the storage hangs.
func (b *backups) saveCatalogBy(deadline time.Duration, m *catalog.Map, id uint64, done func(*api.Response)) {
	answered := false
	answer := func(response *api.Response) {
		if !answered {
			answered = true
			done(response)
		}
	}
	b.loop.After(deadline-b.runtime.Now(), func() {
		answer(api.Failure(api.Code_UNKNOWN, "backup %d has begun, but node %d's --backup-dir has not taken its catalog yet: repeat this with the same request id", id, b.self))
	})
	b.archive(func() {
		saved := b.saveCatalog(m, id)
		b.loop.Post(func() { answer(saved) })
	})
}

func (b *backups) saveCatalog(m *catalog.Map, id uint64) *api.Response {
	folder := b.backupFolder(m.StampOf(id))
	if err := folder.WriteCatalog(id, b.catalog.Change, b.self); err != nil {
		return api.Failure(api.Code_UNKNOWN, "backup %d has begun, but lacks its catalog: mend node %d's --backup-dir, and repeat this with the same request id: %v", id, b.self, err)
	}
	return &api.Response{Key: id, Result: &api.Response_Backup{Backup: &api.Backup{Id: id, Name: folder.Name, Shards: uint32(len(m.Shards))}}}
}

// ConfirmBackup has the catalog note that a backup is whole. The caller must have seen that all its shards are done.
// The node that began the backup may have failed to save its catalog, so this saves it again first.
func (e *Engine) ConfirmBackup(id uint64, done func(*api.Response)) {
	f := e.frontend
	if f.backups.place == nil {
		done(api.Failure(api.Code_INVALID_STATE, "node %d cannot confirm a backup, since %s", f.self, noBackupDir))
		return
	}
	f.backups.archive(func() {
		if saved := f.backups.saveCatalog(f.catalog.Map(), id); saved.Code != api.Code_OK {
			done(saved)
			return
		}
		f.calls.send(router.Catalog, wire.Call_WRITE, marshal(&record.CatalogCommand{WholeBackup: id}), f.runtime.Now()+router.Timeout, done)
	})
}

// A backupStatus asks each shard whether it has written its part of a backup.
type backupStatus struct {
	core     *core
	backup   *api.Backup
	stamp    uint64
	awaited  int
	deadline time.Duration
	done     func(*api.Response)
}

// backupStatusTimeout is short, since a shard that does not answer is not done either.
const backupStatusTimeout = 2 * time.Second

// status reports how far the latest backup has got.
func (b *backups) status(id uint64, done func(*api.Response)) {
	switch m := b.catalog.Map(); {
	case id > m.Version():
		b.gossip.Refresh(func(fresh bool) {
			if id <= b.catalog.Map().Version() {
				b.status(id, done)
			} else if fresh {
				done(noSuchBackup(id))
			} else {
				done(api.Failure(api.Code_UNAVAILABLE, "this node has not heard of backup %d and cannot reach the catalog; try again", id))
			}
		})
	case !m.Changes[id-1].Backup:
		done(noSuchBackup(id))
	case id < m.LastBackup:
		done(api.Failure(api.Code_INVALID_STATE, "backup %d has taken the place of backup %d: `millrace backup verify` says whether its folder is whole", m.LastBackup, id))
	default:
		q := &backupStatus{core: b.core, stamp: m.LastBackupStamp, backup: &api.Backup{Id: id, Name: b.backupFolder(m.LastBackupStamp).Name}, deadline: b.runtime.Now() + backupStatusTimeout, done: done}
		q.awaited++
		for _, p := range m.Shards {
			q.ask(catalog.Slots(p))
		}
		q.answered()
	}
}

func noSuchBackup(id uint64) *api.Response {
	return api.Failure(api.Code_NOT_FOUND, "this cluster has begun no backup %d", id)
}

func (q *backupStatus) ask(slots keys.Range) {
	q.awaited++
	q.backup.Shards++
	req := &router.Request{To: router.Slot(slots.First), Kind: wire.Call_CONTROL_STATE, Deadline: q.deadline}
	req.Done = func(reply *wire.Reply) {
		defer q.answered()
		state := reply.GetControlState()
		m := q.core.catalog.Map()
		shard := m.Placement(req.Group())
		hasLostBackup := state.GetBackup() > q.stamp && m.IsOfEarlierEra(state.Backup)
		switch {
		case shard == nil:
			return
		case m.LastWholeBackup == q.backup.Id: // After a loss, the shard may no longer know that.
			q.backup.ShardsDone++
		case hasLostBackup:
			q.backup.Failure = fmt.Sprintf("shard %d has gone on to a backup that the catalog has lost: `millrace backup verify` says whether this one is whole", shard.Id)
		case state.GetBackup() != q.stamp || !state.Ended:
			return
		case state.Failure == "":
			q.backup.ShardsDone++
		default:
			q.backup.Failure = fmt.Sprintf("shard %d was not written by %s", shard.Id, state.Failure)
		}
		if shard.LastSlot < slots.Last { // It has split meanwhile.
			q.ask(keys.Range{First: shard.LastSlot + 1, Last: slots.Last})
		}
	}
	q.core.router.Send(req)
}

func (q *backupStatus) answered() {
	q.awaited--
	if q.awaited == 0 {
		q.done(&api.Response{Key: q.backup.Id, Result: &api.Response_Backup{Backup: q.backup}})
	}
}

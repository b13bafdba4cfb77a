package engine

import (
	"errors"
	"fmt"
	"time"

	"github.com/millrace-io/millrace/internal/cluster/catalog"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/storage/backup"
	"github.com/millrace-io/millrace/internal/transport/router"
)

// A backup's id is the version of the catalog that announced it. The node that was asked
// saves the catalog up to there, and the shards do the rest by themselves; see replica/cut.go.

const noBackupDir = "it has no --backup-dir: give one to every node"

func (e *Engine) backupFolder(id uint64) backup.Folder {
	return backup.In(e.BackupFS, e.BackupDir, e.catalog.Map().Cluster, id)
}

// createPart returns what a replica calls to write some slots. That is safe on any loop.
func (e *Engine) createPart(slots keys.Range) func(id uint64) (*backup.Writer, error) {
	return func(id uint64) (*backup.Writer, error) {
		if e.BackupDir == "" {
			return nil, errors.New(noBackupDir)
		}
		return e.backupFolder(id).CreatePart(slots, e.self)
	}
}

func (e *Engine) beginBackup(cmd *record.Command, deadline time.Duration, done func(*api.Response)) {
	if e.BackupDir == "" {
		done(api.Failure(api.Code_INVALID_STATE, "node %d cannot begin a backup, since %s", e.self, noBackupDir))
		return
	}
	e.changeResources(cmd, &record.CatalogCommand{Backup: true}, deadline, func(response *api.Response) {
		id := response.Key
		m := e.catalog.Map()
		switch {
		case response.Code != api.Code_OK:
			done(response)
		case m.Version() < id:
			done(api.Failure(api.Code_UNKNOWN, "backup %d has begun, but this node has no catalog to save for it yet: repeat this with the same request id", id))
		default:
			e.host.Archive(func() { done(e.saveCatalog(m, id)) })
		}
	})
}

func (e *Engine) saveCatalog(m *catalog.Map, id uint64) *api.Response {
	folder := e.backupFolder(id)
	if err := folder.WriteCatalog(m.Changes[:id], e.self); err != nil {
		return api.Failure(api.Code_UNKNOWN, "backup %d has begun, but lacks its catalog: mend node %d's --backup-dir, and repeat this with the same request id: %v", id, e.self, err)
	}
	return &api.Response{Key: id, Result: &api.Response_Backup{Backup: &api.Backup{Id: id, Name: folder.Name, Shards: uint32(len(m.Shards))}}}
}

// An inquiry asks each shard how its part of a backup stands.
type inquiry struct {
	engine   *Engine
	backup   *api.Backup
	awaited  int
	deadline time.Duration
	done     func(*api.Response)
}

// inquiryPatience is short, since a shard that does not answer is not done either.
const inquiryPatience = 2 * time.Second

func (e *Engine) inquire(id uint64, done func(*api.Response)) {
	switch m := e.catalog.Map(); {
	case id > m.Version():
		e.gossip.Refresh(func(fresh bool) {
			if id <= e.catalog.Map().Version() {
				e.inquire(id, done)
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
		q := &inquiry{engine: e, backup: &api.Backup{Id: id, Name: e.backupFolder(id).Name}, deadline: e.Runtime.Now() + inquiryPatience, done: done}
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

func (q *inquiry) ask(slots keys.Range) {
	q.awaited++
	q.backup.Shards++
	req := &router.Request{To: router.Slot(slots.First), Kind: wire.Call_CONTROL_STATE, Deadline: q.deadline}
	req.Done = func(reply *wire.Reply) {
		defer q.answered()
		note := reply.GetControlState()
		shard := q.engine.catalog.Map().Placement(req.Group())
		if shard == nil || note.GetBackup() != q.backup.Id || !note.Ended {
			return
		}
		if note.Failure == "" {
			q.backup.ShardsDone++
		} else {
			q.backup.Failure = fmt.Sprintf("shard %d was not written by %s", shard.Id, note.Failure)
		}
		if shard.LastSlot < slots.Last { // It has split meanwhile.
			q.ask(keys.Range{First: shard.LastSlot + 1, Last: slots.Last})
		}
	}
	q.engine.router.Send(req)
}

func (q *inquiry) answered() {
	q.awaited--
	if q.awaited == 0 {
		q.done(&api.Response{Key: q.backup.Id, Result: &api.Response_Backup{Backup: q.backup}})
	}
}

package frontend

import (
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/millrace-io/millrace/internal/cluster/catalog"
	"github.com/millrace-io/millrace/internal/raft/replica"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/storage/backup"
	"github.com/millrace-io/millrace/internal/transport/router"
)

// A backup's id is the version of the catalog that announced it. The node that was asked saves the catalog
// up to that version. Each shard writes its own part at a backup barrier in its log; see
// replica/backup.go.

const noBackupDir = "it has no --backup-dir: give one to every node"

// folderOf returns the folder of one of m's backups. No other backup has it, not even one that the catalog has lost.
func (f *Frontend) folderOf(m *catalog.Map, id uint64) backup.Folder {
	return backup.In(f.Backups, m.Cluster, m.StampOf(id), m.Changes[id-1].BackupNonce)
}

// WritePart returns what a replica calls to write some slots. That is safe on any loop.
func (f *Frontend) WritePart(slots keys.Range) func(replica.PartOrder) (*backup.Copy, error) {
	return func(order replica.PartOrder) (*backup.Copy, error) {
		m := f.Catalog.Map()
		stamp := order.Backup
		id := m.BackupWithStamp(stamp)
		switch {
		case f.Backups == nil:
			return nil, errors.New(noBackupDir)
		case order.Series == replica.Points:
			link := backup.Link{After: order.After, Slots: slots, Point: order.Backup, Nonce: order.Nonce, Node: f.Self}
			return backup.PointsOf(f.Backups, m.Cluster).WritePart(link, order.Rows)
		case m.Stamp() < stamp: // A barrier can travel faster than the catalog's change.
			return nil, replica.ErrBackupUnknown
		case id == 0:
			return nil, errors.New("the catalog has lost this backup")
		// In the next two cases, the shard may have lost this barrier and logged it again. Its rows then do not fit
		// the other parts, and would replace a part that has the lost writes.
		case m.HasLostSince(stamp, slots):
			return nil, errors.New("it has lost writes since the backup began: `millrace backup verify` says whether it had written its part by then")
		case m.LastWholeBackup >= id:
			return nil, errors.New("this backup, or a later one, is whole already")
		}
		return f.folderOf(m, id).WritePart(slots, f.Self, order.Rows)
	}
}

func (f *Frontend) beginBackup(cmd *record.Command, deadline time.Duration, done func(*api.Response)) {
	if f.Backups == nil {
		done(api.Failure(api.Code_INVALID_STATE, "node %d cannot begin a backup, since %s", f.Self, noBackupDir))
		return
	}
	f.Loop.Post(func() { f.announceBackup(cmd, deadline, done) })
}

// announceBackup runs on the control loop, which owns the mesh and the source of random numbers.
func (f *Frontend) announceBackup(cmd *record.Command, deadline time.Duration, done func(*api.Response)) {
	begin := &record.CatalogCommand{Backup: true, BackupAfter: f.Mesh.LatestBackup(), BackupNonce: f.Rand.Uint64()}
	f.changeResources(cmd, begin, deadline, func(response *api.Response) {
		id := response.Key
		m := f.Catalog.Map()
		switch {
		case response.Code != api.Code_OK:
			done(response)
		case m.Version() < id:
			done(api.Failure(api.Code_UNKNOWN, "backup %d has begun, but this node has no catalog to save for it yet: repeat this with the same request id", id))
		default:
			f.saveCatalogBy(deadline, m, id, done)
		}
	})
}

// saveCatalogBy answers by the deadline, even if the storage hangs.
func (f *Frontend) saveCatalogBy(deadline time.Duration, m *catalog.Map, id uint64, done func(*api.Response)) {
	answered := false
	answer := func(response *api.Response) {
		if !answered {
			answered = true
			done(response)
		}
	}
	f.Loop.After(deadline-f.Runtime.Now(), func() {
		answer(api.Failure(api.Code_UNKNOWN, "backup %d has begun, but node %d's --backup-dir has not taken its catalog yet: repeat this with the same request id", id, f.Self))
	})
	f.Hosts.Archive(func() {
		saved := f.saveCatalog(m, id)
		f.Loop.Post(func() { answer(saved) })
	})
}

func (f *Frontend) saveCatalog(m *catalog.Map, id uint64) *api.Response {
	folder := f.folderOf(m, id)
	if err := folder.WriteCatalog(id, f.Catalog.Change, f.Self); err != nil {
		return api.Failure(api.Code_UNKNOWN, "backup %d has begun, but lacks its catalog: mend node %d's --backup-dir, and repeat this with the same request id: %v", id, f.Self, err)
	}
	return &api.Response{Key: id, Result: &api.Response_Backup{Backup: &api.Backup{Id: id, Name: folder.Name, Shards: uint32(len(m.Shards))}}}
}

// ConfirmBackup has the catalog note that a backup is whole. The caller must have seen that all its shards are done.
// The node that began the backup may have failed to save its catalog, so this saves it again first, unless the backup is gone.
// The answer is NOT_FOUND if a part is not beside that.
func (f *Frontend) ConfirmBackup(id uint64, done func(*api.Response)) {
	if f.Backups == nil {
		done(api.Failure(api.Code_INVALID_STATE, "node %d cannot confirm a backup, since %s", f.Self, noBackupDir))
		return
	}
	f.Hosts.Archive(func() {
		folder := f.folderOf(f.Catalog.Map(), id).Place
		if names, err := folder.List(""); errors.Is(err, fs.ErrNotExist) || err == nil && len(names) == 0 {
			done(api.Failure(api.Code_NOT_FOUND, "%s has been deleted, or is in other nodes' --backup-dir", folder))
			return
		} else if err != nil {
			done(api.Failure(api.Code_UNAVAILABLE, "%v", err))
			return
		}
		if saved := f.saveCatalog(f.Catalog.Map(), id); saved.Code != api.Code_OK {
			done(saved)
			return
		}
		if _, err := backup.Open(folder); backup.LacksFile(err) {
			done(api.Failure(api.Code_NOT_FOUND, "%v", err))
			return
		} else if err != nil {
			done(api.Failure(api.Code_UNAVAILABLE, "%v", err))
			return
		}
		f.calls.send(router.Catalog, wire.Call_WRITE, wire.Marshal(&record.CatalogCommand{WholeBackup: id}), f.Runtime.Now()+router.Timeout, done)
	})
}

// A backupStatus asks each shard whether it has written its part of a backup.
type backupStatus struct {
	core     *core
	backup   *api.Backup
	stamp    uint64
	deadline time.Duration
}

// backupStatusTimeout is short, since a shard that does not answer is not done either.
const backupStatusTimeout = 2 * time.Second

// backupStatus reports how far the latest backup has got.
func (f *Frontend) backupStatus(id uint64, done func(*api.Response)) {
	switch m := f.Catalog.Map(); {
	case id > m.Version():
		f.Gossip.Refresh(func(fresh bool) {
			if id <= f.Catalog.Map().Version() {
				f.backupStatus(id, done)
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
		q := &backupStatus{core: f.core, stamp: m.LastBackupStamp, backup: &api.Backup{Id: id, Name: f.folderOf(m, id).Name}, deadline: f.Runtime.Now() + backupStatusTimeout}
		f.askOwners(allSlots, q.ask, func() { done(&api.Response{Key: id, Result: &api.Response_Backup{Backup: q.backup}}) })
	}
}

func noSuchBackup(id uint64) *api.Response {
	return api.Failure(api.Code_NOT_FOUND, "this cluster has begun no backup %d", id)
}

func (q *backupStatus) ask(slots keys.Range, answered func(rest uint32)) {
	q.backup.Shards++
	req := &router.Request{To: router.Slot(slots.First), Kind: wire.Call_CONTROL_STATE, Deadline: q.deadline}
	// The catalog may know that the backup is whole although the shard is down.
	req.OnFailure = func(router.Failure) { req.OnAnswer(new(wire.Reply)) }
	req.OnAnswer = func(reply *wire.Reply) {
		rest := slots.Last + 1
		defer func() { answered(rest) }()
		state := reply.ControlState
		m := q.core.Catalog.Map()
		shard := m.Placement(req.Group())
		// If the cache is merely behind, a later backup has taken this one's place, so the shard will not end it either.
		hasLostBackup := state.GetBackup() > q.stamp && m.BackupWithStamp(state.Backup) == 0
		switch {
		case shard == nil:
			return
		case m.LastWholeBackup == q.backup.Id: // After a loss, the shard may no longer know that.
			q.backup.ShardsDone++
		case hasLostBackup:
			q.backup.Failure = fmt.Sprintf("shard %d has gone on to a backup that this node's catalog lacks: `millrace backup verify` says whether this one is whole", shard.Id)
		case state.GetBackup() != q.stamp || !state.Ended:
			return
		case state.Failure != "":
			q.backup.Failure = fmt.Sprintf("shard %d was not written by %s", shard.Id, state.Failure)
		case state.Folder != q.backup.Name: // A backup that the catalog has lost unawares may have had the same stamp.
			q.backup.Failure = fmt.Sprintf("shard %d has written its part to another folder, %q", shard.Id, state.Folder)
		default:
			q.backup.ShardsDone++
		}
		rest = shard.LastSlot + 1
	}
	q.core.Router.Send(req)
}

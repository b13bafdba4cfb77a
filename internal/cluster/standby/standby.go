// Package standby keeps the nodes of a cluster that is not founded yet close to another cluster's continuous backup, and promotes them.
//
// A standby is a restore that has been prepared. Each node keeps a mirror of the replicas that it would get (mirrors.go), and
// the promotion founds the cluster as package restore does. See journal/2027-01-10-standby.md.
package standby

import (
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/millrace-io/millrace/internal/cluster/catalog"
	"github.com/millrace-io/millrace/internal/cluster/restore"
	"github.com/millrace-io/millrace/internal/platform/loop"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/storage/backup"
	"github.com/millrace-io/millrace/internal/storage/store"
)

// Config holds the dependencies of a Standby.
type Config struct {
	// Config names the primary's backups. With At, the standby stays at one point.
	restore.Config
	Runtime loop.Runtime
	Catalog *catalog.LocalCache
	// Self describes the node. Roster returns the nodes that would found the cluster, or nil.
	Self   *record.Member
	Roster func() []*record.Member
	// Dir is the standby's own folder, on the file system of the replicas' stores.
	Dir   string
	Store store.Options
	Rand  *rand.Rand
	Send  Send
}

const (
	lookEvery = 500 * time.Millisecond
	// retryLoadAfter is longer, because an attempt may read gigabytes before it meets the same damage.
	retryLoadAfter   = 10 * time.Second
	fullBackupsEvery = 5 * time.Second
)

// A Standby belongs to the control loop.
type Standby struct {
	config  Config
	primary *primary
	mirrors *mirrors
	// loaders wait for the storage. The first also runs primary.
	loaders []loop.Loop
	// founded says that the node has heard of its cluster, so that the mirrors must stay at the founder's point.
	founded atomic.Bool
	// busy says that a round is running, and next, if set, is to follow it.
	busy    bool
	next    func()
	roundAt time.Duration
	// task is the founder's latest preparation, which keeps the node from following the primary up to heldUntil.
	task      *task
	heldUntil time.Duration
	// prepared has the last two points that the node has loaded for it, of which a promotion takes one.
	prepared [2]*restore.Origin
	// poll is nil unless the node is the founder, and is promoting the standby.
	poll *poll
	// reserver is the name in which all the node's attempts reserve keys, so that refused ones do not use up the ranges.
	reserver uint64
	// cleared says that the folder has been deleted.
	cleared bool
	status  Status
	// fullBackupsAt is when the node next looks for those.
	fullBackupsAt time.Duration
}

// Status says how far one node has got.
type Status struct {
	// Primary is the id of the cluster that it follows, and Times are those of the last point that it has loaded. They are zero before the first.
	Primary uint64
	backup.Times
	// Trouble says why it cannot load the newest, or is empty.
	Trouble string
	// PassedOver is the folder of a full backup that is newer than that point, or is empty.
	PassedOver string
}

// Start begins to follow the primary, unless the node's cluster has been founded. It returns the origin of that cluster too.
func Start(config Config) (*Standby, *restore.Origin) {
	s := &Standby{
		config:  config,
		primary: &primary{place: config.Place, at: config.At, own: backup.OnDisk(config.Store.FS, config.Dir), claimant: config.Rand.Uint64() | 1},
		mirrors: &mirrors{dir: config.Dir, options: config.Store, logger: config.Logger, all: map[keys.Range]*mirror{}},
	}
	s.config.TakePart = func(b *backup.Backup, slots keys.Range, dir string, at store.Position) (*store.Import, error) {
		return s.mirrors.of(slots).take(b, dir, at)
	}
	s.config.Prepared = s.preparedOrigin
	for range max(1, config.Self.Cores) {
		s.loaders = append(s.loaders, config.Runtime.NewLoop(loop.Background))
	}
	config.Loop.Post(func() {
		config.Catalog.Watch(s.onCatalog)
		s.onCatalog()
		s.tick()
	})
	return s, restore.Undecided(s.config.Config)
}

// Status returns how far the node has got.
func (s *Standby) Status() Status { return s.status }

// Close releases the mirrors. The node's loops must have stopped. s may be nil.
func (s *Standby) Close() {
	if s != nil {
		s.mirrors.close()
	}
}

// onCatalog deletes what is left once the cluster has all its shards.
func (s *Standby) onCatalog() {
	m := s.config.Catalog.Map()
	if m.Version() == 0 {
		return
	}
	s.founded.Store(true)
	if m.Restored() == nil || m.IsLoading() || s.cleared {
		return
	}
	s.cleared = true
	s.prepared = [2]*restore.Origin{}
	s.loaders[0].Post(func() {
		if err := errors.Join(s.mirrors.keepOnly(nil), s.config.Store.FS.RemoveAll(s.config.Dir)); err != nil {
			s.config.Logger.Warn("cannot delete what is left of the standby", "error", err)
		}
	})
}

func (s *Standby) tick() {
	if s.founded.Load() {
		return
	}
	if roster := s.config.Roster(); roster != nil && !s.busy && s.config.Runtime.Now() >= max(s.roundAt, s.heldUntil) {
		s.busy = true
		s.catchUp(roster, s.primary.choose, func(error) { s.release() })
	}
	s.config.Loop.After(lookEvery, s.tick)
}

// whenIdle runs a round, which must call release, after any that is running. It takes the place of one that waits.
func (s *Standby) whenIdle(round func()) {
	s.next = round
	if !s.busy {
		s.release()
	}
}

func (s *Standby) release() {
	next := s.next
	s.next = nil
	s.busy = next != nil
	if next != nil {
		next()
	}
}

// onStorage runs work on a loader, and then done on the control loop.
func (s *Standby) onStorage(loader int, work func() error, done func(error)) {
	s.loaders[loader%len(s.loaders)].Post(func() {
		err := work()
		s.config.Loop.Post(func() { done(err) })
	})
}

// catchUp brings the mirrors that the node needs among some founders to a point.
func (s *Standby) catchUp(founders []*record.Member, choose func() (*backup.Backup, error), done func(error)) {
	var b *backup.Backup
	var parts []keys.Range
	s.onStorage(0, func() (err error) {
		b, err = choose()
		if err != nil || s.founded.Load() {
			return err
		}
		parts = catalog.PartsAt(s.config.Self.PeerAddress, founders, b.Parts)
		return s.mirrors.keepOnly(parts)
	}, func(err error) {
		if err != nil || len(parts) == 0 {
			s.report(b, err)
			done(err)
			return
		}
		s.load(b, parts, done)
	})
}

func (s *Standby) load(b *backup.Backup, parts []keys.Range, done func(error)) {
	failures := make([]error, len(parts))
	left := len(parts)
	for i, slots := range parts {
		s.onStorage(i, func() error { return s.mirrors.of(slots).follow(b, s.founded.Load) }, func(err error) {
			failures[i] = err
			left--
			if left > 0 {
				return
			}
			err = errors.Join(failures...)
			if err != nil {
				s.roundAt = s.config.Runtime.Now() + retryLoadAfter
			}
			s.report(b, err)
			done(err)
		})
	}
}

func (s *Standby) report(b *backup.Backup, err error) {
	if err == nil {
		passedOver := s.status.PassedOver
		if b.Times != s.status.Times {
			passedOver = ""
		}
		s.status = Status{Primary: b.Changes[0].Cluster, Times: b.Times, PassedOver: passedOver}
		s.lookForFullBackup(b)
	} else if err.Error() != s.status.Trouble && !s.founded.Load() {
		s.status.Trouble = err.Error()
		s.config.Logger.Error("the standby cannot load the newest point", "error", err)
	}
}

func (s *Standby) lookForFullBackup(b *backup.Backup) {
	if s.config.Runtime.Now() < s.fullBackupsAt {
		return
	}
	s.fullBackupsAt = s.config.Runtime.Now() + fullBackupsEvery
	var folder string
	s.onStorage(0, func() error {
		folder = s.primary.fullBackupAfter(b)
		return nil
	}, func(error) {
		if b.Times == s.status.Times {
			s.status.PassedOver = folder
		}
	})
}

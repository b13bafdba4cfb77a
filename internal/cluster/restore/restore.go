// Package restore checks a backup, and founds a cluster from it.
package restore

import (
	"cmp"
	"fmt"
	"log/slog"
	"time"

	"github.com/millrace-io/millrace/internal/cluster/catalog"
	"github.com/millrace-io/millrace/internal/platform/loop"
	"github.com/millrace-io/millrace/internal/raft/replica"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard"
	"github.com/millrace-io/millrace/internal/storage/backup"
	"github.com/millrace-io/millrace/internal/storage/store"
)

// Config is what a node was told of the backup that its cluster begins from.
type Config struct {
	// Place and At choose it, as for backup.Choose.
	Place backup.Place
	At    time.Time
	// Now reads the wall clock.
	Now func() time.Time
	// LimitWait makes Place fail after some time, unless inTime has been called by then.
	LimitWait func(time.Duration) (inTime func() bool)
	// Limit is the cluster version as far as which the node goes.
	Limit uint32
	// AcceptOldRepeats allows an earlier release's backup in which LastRedirection finds a change. It is off because the repeat
	// of a call from before that would act again. Turn it on once no sender has one. See journal/2027-01-10-old-repeats-run-out.md.
	AcceptOldRepeats bool
	Logger           *slog.Logger
	// Refuse stops the node, because it cannot read the backup.
	Refuse func(error)
	// Loop is the control loop, and Background waits for the storage.
	Loop, Background loop.Loop
	// TakePart is set on a standby; see replica.Origin.
	TakePart func(b *backup.Backup, slots keys.Range, dir string, at store.Position) (*store.Import, error)
	// Prepared is too. It returns the origin of a backup that the node has loaded for a promotion, or nil.
	Prepared func(name string) *Origin
}

// An Origin is that backup. The founder chooses it, and every other node takes the one that the catalog then names.
type Origin struct {
	*backup.Backup
	config  Config
	catalog *catalog.Map
	// following says that the node is opening the founder's choice in place of its own.
	following bool
	// missed says why that has failed.
	missed error
}

// checkFlagsWithin is how long a node that does not need the backup waits for its storage.
const checkFlagsWithin = 2 * time.Second

// Open opens the backup for a node that has some catalog. Once the cluster is loaded, that only serves to notice
// flags that ask for another restore. So it then returns nil if the storage does not answer, or no longer has the backup.
func Open(config Config, m *catalog.Map) (*Origin, error) {
	if m.Restored() == nil || m.Founding() == nil || m.IsLoading() {
		return open(config)
	}
	inTime := config.LimitWait(checkFlagsWithin)
	o, _ := open(config)
	if !inTime() {
		return nil, nil
	}
	return o, nil
}

func open(config Config) (*Origin, error) {
	return openBy(config, func() (*backup.Backup, error) { return backup.Choose(config.Place, config.At) })
}

func openBy(config Config, find func() (*backup.Backup, error)) (*Origin, error) {
	b, err := find()
	var o *Origin
	if err == nil {
		o, err = From(config, b)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", config.flag(), err)
	}
	return o, nil
}

// From returns the origin for a backup that the caller has chosen.
func From(config Config, b *backup.Backup) (*Origin, error) {
	if err := readCatalog(b, config.Limit); err != nil {
		return nil, err
	}
	return &Origin{Backup: b, config: config, catalog: new(catalog.Map).With(b.Changes...)}, nil
}

// Undecided returns the origin of a standby's node, which takes whichever backup the founder chooses.
func Undecided(config Config) *Origin { return &Origin{config: config} }

func (c Config) isStandby() bool { return c.TakePart != nil }

func (c Config) flag() string {
	if c.isStandby() {
		return "--standby-of"
	}
	return "--restore"
}

// is reports whether a cluster began from this backup.
func (o *Origin) is(r *record.Restoration) bool {
	return o != nil && o.Backup != nil && r.GetBackup() == o.Name
}

// Age says how old a backup is, and how much older than the time that was asked for, unless that is zero.
func Age(b backup.Times, at, now time.Time) string {
	switch {
	case b.Began == 0:
		return "of unknown age"
	case at.IsZero():
		return fmt.Sprintf("%s old", b.Age(now))
	}
	return fmt.Sprintf("%s old, and from %s before the time asked for", b.Age(now), b.Age(at))
}

// Refound makes the first change of a new cluster's catalog that of a restored one. It waits for the backup's storage
// and for backups, which may be nil, because it records the restore in both.
func (o *Origin) Refound(first *record.Change, cluster uint64, backups backup.Place) error {
	generation, err := o.Reserve(cluster, backups)
	if err == nil {
		o.Begin(first, generation)
	}
	return err
}

// Reserve is the part of Refound that can fail. Its generation serves for any backup of the same cluster.
func (o *Origin) Reserve(cluster uint64, backups backup.Place) (generation uint32, err error) {
	err = cmp.Or(o.Ambiguity, o.FindFiles(), o.refusalOfRepeats())
	if err == nil {
		generation, err = o.claimGeneration(cluster, backups)
	}
	if err != nil {
		return 0, fmt.Errorf("%s: %w", o.config.flag(), err)
	}
	return generation, nil
}

// Begin is the rest of Refound.
func (o *Origin) Begin(first *record.Change, generation uint32) {
	o.config.Logger.Warn("restoring a backup, which lacks the writes after its time", "backup", o.Name, "time", time.UnixMilli(o.Began).UTC(), "age", Age(o.Times, o.config.At, o.config.Now()))
	catalog.Refound(first, o.Name, o.catalog, o.Parts, generation)
	first.Restored.Began = o.Began
	first.Restored.Until = o.Until
	first.Restored.AskedFor = max(0, o.config.At.UnixMilli())
	first.Restored.Promoted = o.config.isStandby()
	first.ClusterVersion = max(first.ClusterVersion, o.catalog.ClusterVersion)
}

// refusalOfRepeats returns an error if an earlier release's backup may remember a call whose repeat this build would not recognise.
func (o *Origin) refusalOfRepeats() error {
	if o.config.AcceptOldRepeats || o.catalog.Settings() != nil { // Only data from before cluster version 4 has none.
		return nil
	}
	last, err := LastRedirection(o.catalog, func(source *record.Source, _ *catalog.Definition) ([]byte, error) { return source.Xml, nil })
	if err != nil || last == "" {
		return err
	}
	return fmt.Errorf("backup %s is from after %s, which has sent calls to another message, key or id, so the repeat of an earlier call would act again: "+
		"add --accept-old-repeats if no sender has a call to any webhook from before that to repeat", o.Name, last)
}

// Fill adds the backup's contents to a restored catalog that lacks them, as it may again after a crash. It returns an error if the
// catalog is that of another cluster. If it must first open the founder's backup, it reports so, and calls again after that. o may be nil.
func (o *Origin) Fill(cache *catalog.LocalCache, again func()) (mustWait bool, err error) {
	switch m := cache.Map(); {
	case o == nil || m.Version() == 0:
	case o.is(m.Restored()):
		if m.Founding() == nil {
			cache.Add(1, o.catalog.ResourceChanges())
		}
	case o.Backup == nil && !m.Restored().GetPromoted():
		return false, fmt.Errorf("this node is a member of cluster %s, which has never been a standby: leave --standby-of out, "+
			"or start all nodes of the standby on empty --data folders, with a --join list of their own", m.ClusterName())
	case o.Backup != nil && !o.mayHaveMeant(m.Restored()):
		return false, anotherBackup(m, o.Name)
	case m.IsLoading() && o.missed == nil:
		o.follow(m, again)
		return true, nil
	}
	return false, nil
}

func anotherBackup(m *catalog.Map, name string) error {
	return fmt.Errorf("cluster %s did not begin from backup %s: leave --restore out, or start all nodes with it on empty --data folders", m.ClusterName(), name)
}

// mayHaveMeant reports whether the node's flags may have chosen another backup, before points were added or pruned. r may be nil.
func (o *Origin) mayHaveMeant(r *record.Restoration) bool {
	namesOne := o.Until == 0 && o.Place.String() == o.config.Place.String()
	if r == nil || namesOne || keys.Salt(r.Salt) != o.catalog.Salt {
		return false
	}
	at := o.config.At
	return at.IsZero() || at.UnixMilli() == r.AskedFor || o.Began < r.Began && r.Began <= at.UnixMilli()
}

// follow replaces the node's own choice with the founder's.
func (o *Origin) follow(m *catalog.Map, done func()) {
	if o.following {
		return
	}
	o.following = true
	config := o.config
	var founders *Origin
	if config.isStandby() {
		founders = config.Prepared(m.Restored().Backup)
	}
	config.Background.Post(func() {
		var err error
		if r := m.Restored(); founders == nil {
			founders, err = openBy(config, func() (*backup.Backup, error) {
				return backup.Reopen(config.Place, r.Backup, backup.Times{Began: r.Began, Until: r.Until})
			})
		}
		if err == nil && founders.Name != m.Restored().Backup {
			err = anotherBackup(m, founders.Name)
		}
		config.Loop.Post(func() {
			if err == nil {
				*o = *founders
			} else {
				config.Logger.Warn("cannot open the backup that the cluster began from, which matters only if its restore is not over", "backup", m.Restored().Backup, "error", err)
				o.missed = err
			}
			done()
		})
	})
}

// Lack returns an error if the cluster still needs a backup that this node could not open. m must be up to date, because
// any earlier part of a restored catalog says that it is loading. o may be nil.
func (o *Origin) Lack(m *catalog.Map) error {
	if o == nil || o.missed == nil || !m.IsLoading() {
		return nil
	}
	return fmt.Errorf("the cluster is being restored from backup %s, which this node cannot open: %w", m.Restored().Backup, o.missed)
}

// Describe says where the rows of a group that the cluster began with come from. o may be nil.
func (o *Origin) Describe(m *catalog.Map, p *record.Placement) replica.Origin {
	from := replica.Origin{Restored: m.Restored() != nil && !m.HoldsCatalog(p.Id)}
	if from.Restored && o.is(m.Restored()) {
		open := o.openCheckedPart
		if o.ClusterVersion == record.ClusterVersion { // The check is a third of a restore's work, and these rules wrote the rows.
			open = o.openPart
		}
		from.OpenPart = func() (*backup.Rows, error) { return open(catalog.Slots(p)) }
		b := o.Backup
		if take := o.config.TakePart; take != nil {
			from.TakePart = func(dir string, at store.Position) (*store.Import, error) { return take(b, catalog.Slots(p), dir, at) }
		}
	}
	return from
}

func (o *Origin) openPart(slots keys.Range) (*backup.Rows, error) {
	return o.OpenRows(slots, (&shard.Config{Slots: slots, Salt: o.catalog.Salt}).Keeps)
}

// Package restore checks a backup, and founds a cluster from it.
package restore

import (
	"cmp"
	"fmt"
	"log/slog"
	"time"

	"github.com/millrace-io/millrace/internal/cluster/catalog"
	"github.com/millrace-io/millrace/internal/raft/replica"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard"
	"github.com/millrace-io/millrace/internal/storage/backup"
)

// An Origin is the backup that a node was told its cluster begins from.
type Origin struct {
	*backup.Backup
	catalog *catalog.Map
	// refuse stops the node, because it cannot read the backup.
	refuse func(error)
	// isLatest says that the node was told of a folder with many backups and of no time. Once the restored cluster has
	// backed itself up there, that means another backup.
	isLatest bool
}

// Open opens a backup, as backup.Choose does, for a node that goes as far as a cluster version. refuse is called if it later proves unreadable.
func Open(place backup.Place, at time.Time, limit uint32, refuse func(error)) (*Origin, error) {
	b, err := backup.Choose(place, at)
	if err == nil {
		err = readCatalog(b, limit)
	}
	if err != nil {
		return nil, fmt.Errorf("--restore: %w", err)
	}
	isLatest := at.IsZero() && (b.Until != 0 || b.Place.String() != place.String())
	return &Origin{b, new(catalog.Map).With(b.Changes...), refuse, isLatest}, nil
}

// Refound makes the first change of a new cluster's catalog that of a restored one. It waits for the backup's storage
// and for backups, which may be nil, because it records the restore in both.
func (o *Origin) Refound(first *record.Change, cluster uint64, logger *slog.Logger, backups backup.Place) error {
	if err := cmp.Or(o.Doubt, o.FindFiles()); err != nil {
		return fmt.Errorf("--restore: %w", err)
	}
	logger.Info("restoring", "backup", o.Name, "time", time.UnixMilli(o.Began).UTC())
	catalog.Refound(first, o.Name, o.catalog, o.Parts, o.claimGeneration(cluster, logger, []backup.Place{o.Place, backups}))
	first.Restored.Began = o.Began
	first.Restored.Until = o.Until
	first.ClusterVersion = max(first.ClusterVersion, o.catalog.ClusterVersion)
	return nil
}

// Fill adds the backup's contents to a restored catalog that lacks them, as it may again after a crash.
// It returns an error if the catalog is that of another cluster. o may be nil.
func (o *Origin) Fill(cache *catalog.LocalCache) error {
	switch m := cache.Map(); {
	case o == nil || m.Version() == 0:
	case m.Restored().GetBackup() != o.Name && o.isLatest && m.Restored() != nil && m.Salt == o.catalog.Salt:
	case m.Restored().GetBackup() != o.Name:
		return fmt.Errorf("cluster %s did not begin from backup %s: leave --restore out, or start all nodes with it on empty --data folders", m.ClusterName(), o.Name)
	case m.Founding() == nil:
		cache.Add(1, o.catalog.ResourceChanges())
	}
	return nil
}

// Describe says where the rows of a group that the cluster began with come from. o may be nil.
func (o *Origin) Describe(m *catalog.Map, p *record.Placement) replica.Origin {
	from := replica.Origin{Restored: m.Restored() != nil && !m.HoldsCatalog(p.Id)}
	if from.Restored && o != nil && m.Restored().Backup == o.Name {
		open := o.openCheckedPart
		if o.ClusterVersion == record.ClusterVersion { // The check is a third of a restore's work, and these rules wrote the rows.
			open = o.openPart
		}
		from.OpenPart = func() (*backup.Rows, error) { return open(catalog.Slots(p)) }
	}
	return from
}

func (o *Origin) openPart(slots keys.Range) (*backup.Rows, error) {
	return o.OpenRows(slots, (&shard.Config{Slots: slots, Salt: o.catalog.Salt}).Keeps)
}

package engine

import (
	"fmt"

	"github.com/millrace-io/millrace/internal/cluster/catalog"
	"github.com/millrace-io/millrace/internal/raft/replica"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/storage/backup"
)

// An origin is the backup that a node was told its cluster begins from.
type origin struct {
	*backup.Backup
	catalog *catalog.Map
	// refuse stops the node, because it cannot read the backup.
	refuse func(error)
}

// openOrigin returns nil without Config.Restore.
func (e *Engine) openOrigin() (*origin, error) {
	if e.Restore == nil {
		return nil, nil
	}
	b, err := backup.Open(e.Restore)
	if err == nil {
		err = readCatalog(b, e.Self.ClusterVersion)
	}
	if err != nil {
		return nil, fmt.Errorf("--restore: %w", err)
	}
	return &origin{b, new(catalog.Map).With(b.Changes...), e.Fatal}, nil
}

// foundCluster makes the first change of a new cluster's catalog.
func (e *Engine) foundCluster(cluster uint64, founders []*record.Member, done func(*record.Change)) {
	first := catalog.Found(cluster, founders)
	o := e.origin
	if o == nil {
		done(first)
		return
	}
	e.background.Post(func() {
		catalog.Refound(first, o.Name, o.catalog, o.Parts, e.claimGeneration(cluster))
		first.ClusterVersion = max(first.ClusterVersion, o.catalog.ClusterVersion)
		e.loop.Post(func() { done(first) })
	})
}

// checkCatalog returns an error if the node must not go on with its cluster. It also adds the backup's
// contents to a restored catalog that lacks them, as it may again after a crash.
func (e *Engine) checkCatalog(m *catalog.Map) error {
	if o := e.origin; o != nil && m.Version() > 0 {
		if m.Restored().GetBackup() != o.Name {
			return fmt.Errorf("cluster %s did not begin from backup %s: leave --restore out, or start all nodes with it on empty --data folders", clusterName(m), o.Name)
		}
		if m.Founding() == nil {
			e.catalog.Add(1, o.catalog.ResourceChanges())
		}
	}
	if m.ClusterVersion > e.Self.ClusterVersion {
		return tooNew("the cluster", m.ClusterVersion, e.Self.ClusterVersion)
	}
	return nil
}

// describe says where the rows of a group that the cluster began with come from. o may be nil.
func (o *origin) describe(m *catalog.Map, p *record.Placement) replica.Origin {
	from := replica.Origin{Restored: m.Restored() != nil && !m.HoldsCatalog(p.Id)}
	if from.Restored && o != nil {
		from.OpenPart = func() (*backup.Reader, error) { return openCheckedPart(o.Backup, catalog.Slots(p), o.refuse) }
	}
	return from
}

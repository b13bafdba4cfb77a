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
}

// openOrigin returns nil without Config.Restore.
func (e *Engine) openOrigin() (*origin, error) {
	if e.Restore == nil {
		return nil, nil
	}
	b, err := backup.Open(e.Restore)
	if err != nil {
		return nil, fmt.Errorf("--restore: %w", err)
	}
	o := &origin{b, new(catalog.Map).With(b.Changes...)}
	return o, e.checkClusterVersion("the backup", o.catalog)
}

// checkClusterVersion refuses a catalog that has switched to rules which this build does not know.
func (e *Engine) checkClusterVersion(what string, m *catalog.Map) error {
	if m.ClusterVersion > e.Self.ClusterVersion {
		return fmt.Errorf("%s has switched to cluster version %d, and this node goes only as far as %d: run a newer build, without --max-cluster-version",
			what, m.ClusterVersion, e.Self.ClusterVersion)
	}
	return nil
}

// foundCluster returns the first change of a new cluster's catalog.
func (e *Engine) foundCluster(cluster uint64, founders []*record.Member) *record.Change {
	first := catalog.Found(cluster, founders)
	if o := e.origin; o != nil {
		catalog.Refound(first, o.Name, o.catalog, o.Parts)
		first.ClusterVersion = max(first.ClusterVersion, o.catalog.ClusterVersion)
	}
	return first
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
	if e.Self.ClusterVersion >= nextClusterVersion {
		return nil // The node will hand over, and only the next build knows how far it can go.
	}
	return e.checkClusterVersion("the cluster", m)
}

// describe says where the rows of a group that the cluster began with come from. o may be nil.
func (o *origin) describe(m *catalog.Map, p *record.Placement) replica.Origin {
	from := replica.Origin{Restored: m.Restored() != nil && !m.HoldsCatalog(p.Id)}
	if from.Restored && o != nil {
		from.OpenPart = func() (*backup.Reader, error) { return o.OpenPart(catalog.Slots(p)) }
	}
	return from
}

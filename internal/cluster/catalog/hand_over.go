package catalog

import "github.com/millrace-io/millrace/internal/schema/record"

// A hand-over seals the catalog, which can then record no loss and plan no move. So it must not begin while a shard
// needs either. That all nodes know the next cluster version does not show this, since it leaves out the dead ones.
// The catalog's leader therefore has every shard commit an entry, and then confirms the version by a change that
// names it a second time.

// HandsOver reports whether the nodes are to leave their data to the next build.
func (m *Map) HandsOver() bool { return m.confirmedVersion > record.ClusterVersion }

// Confirmation returns the command that begins the hand-over, or nil if it is not the time for one.
// The command does nothing if the catalog has changed since m.
func (m *Map) Confirmation() *record.CatalogCommand {
	if m.ClusterVersion <= record.ClusterVersion || m.HandsOver() || len(m.Moves) > 0 {
		return nil
	}
	return &record.CatalogCommand{Arrange: &record.Arrangement{After: m.Version(), Change: &record.Change{ClusterVersion: m.ClusterVersion}}}
}

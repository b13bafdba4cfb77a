package engine

import (
	"fmt"
	"maps"
	"slices"

	"github.com/millrace-io/millrace/internal/platform/loop"
	"github.com/millrace-io/millrace/internal/storage/backup"
)

// Nodes that an operator has given up are still a quorum. Those that are out of the cluster's reach learn of the order
// from the storage of the continuous backup, as the nodes of a former primary learn of a promotion.

// watchGivenUp looks for the node's own file in the storage, and keeps those about other nodes up to date. It tries again after a failure.
func (e *Engine) watchGivenUp() {
	recorded := map[uint64]uint64{}
	loop.Every(e.Runtime.NewLoop(loop.Background), checkSuccessionEvery, func() {
		e.stopFor(e.checkGivenUp(e.Backups))
		m := e.catalog.Map()
		orders := m.GivenUp()
		for _, node := range slices.Sorted(maps.Keys(orders)) {
			self := m.MemberAt(e.Self.PeerAddress).GetId()
			if recorded[node] != orders[node] && backup.PointsOf(e.Backups, m.Cluster).RecordGivenUp(node, orders[node], self) == nil {
				recorded[node] = orders[node]
			}
		}
	})
}

// checkGivenUp returns the error with which the node must stop, if the storage shows that its disk has been given up.
func (e *Engine) checkGivenUp(backups backup.Place) error {
	m := e.catalog.Map()
	if m.Version() == 0 {
		return nil
	}
	if file := backup.PointsOf(backups, m.Cluster).FindGivenUp(m.MemberAt(e.Self.PeerAddress).GetId(), e.catalog.Order()); file != "" {
		return fmt.Errorf("as %s says, %w", file, e.RecordGivenUp())
	}
	return nil
}

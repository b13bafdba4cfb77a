package engine

import (
	"fmt"
	"maps"
	"slices"

	"github.com/millrace-io/millrace/internal/cluster/catalog"
	"github.com/millrace-io/millrace/internal/platform/loop"
	"github.com/millrace-io/millrace/internal/storage/backup"
)

// Nodes that an operator has given up are still a quorum. Those that are out of the cluster's reach learn of the order
// from the storage of the continuous backup, as the nodes of a former primary learn of a promotion.

// announceGivenUp keeps the storage's files about such nodes up to date. It tries again after a failure.
func (e *Engine) announceGivenUp() {
	recorded := map[uint64]uint64{}
	loop.Every(e.Runtime.NewLoop(loop.Background), checkSuccessionEvery, func() {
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
func (e *Engine) checkGivenUp(points backup.Points, m *catalog.Map) error {
	if file := points.FindGivenUp(m.MemberAt(e.Self.PeerAddress).GetId(), e.catalog.Order()); file != "" {
		return fmt.Errorf("as %s says, %w", file, e.RecordGivenUp())
	}
	return nil
}

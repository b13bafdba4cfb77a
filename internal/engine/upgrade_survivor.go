package engine

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/cluster/upgrade"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// Recovery in the middle of a hand-over.
//
// The problem: a group that loses its quorum after the hand-over has begun cannot seal its log, so its survivor stays
// on the earlier build. The catalog is sealed or has changed over, and cannot record an order for it.
//
// The invariant: a survivor takes no command before the catalog has recorded its loss, and no replica goes on
// without one that is only waiting under the earlier build.
//
// The steps:
//
//  1. At an operator's order, the survivor commits its log alone and seals it. Its node then changes over.
//  2. The group has its three members again, and no quorum. The same order, repeated, now takes the usual way.

// laggingFor is how long a report from an earlier build shows that its node is up.
const laggingFor = 4 * idleReportEvery

func (e *Engine) noteLagging(node uint64) {
	if e.lagging == nil {
		e.lagging = map[uint64]time.Duration{}
	}
	e.lagging[node] = e.runtime.Now()
}

// finishHandOver returns an error for as long as a hand-over stands in the way of accepting a group's loss.
func (e *Engine) finishHandOver(group uint64, gone []uint64) error {
	for _, node := range e.catalog.Map().Placement(group).GetReplicas() {
		if at, ok := e.lagging[node]; ok && e.runtime.Now()-at < laggingFor {
			return fmt.Errorf("node %d is up with its replica, and has yet to change over to this build: "+
				"stop the shard's other nodes, and name them with --gone", node)
		}
	}
	if e.upgrader == nil || e.upgrader.handOver.Phase() != upgrade.Sealing {
		return nil
	}
	err := errors.New("this node is changing over to the next build, and until then a shard can go on only with " +
		"a single replica: name its other nodes with --gone, and try again")
	for _, held := range slices.Clone(e.holdings.held) {
		if e.losses.isSurvivor(held, gone) && !slices.Contains(e.holdings.alone, held.Id) {
			err = errors.Join(err, e.sealAlone(held, gone))
		}
	}
	return err
}

func (e *Engine) sealAlone(group *record.Placement, gone []uint64) error {
	if e.losses.waitOf(group.Id).Reason != "" {
		_, err := e.host.AcceptLoss(group.Id, gone)
		return err
	}
	err := e.losses.whyNotAlone(group)
	if err == nil {
		e.holdings.runAlone(group.Id)
	}
	return err
}

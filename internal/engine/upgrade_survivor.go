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

// finishHandOver gives done an error for as long as a hand-over stands in the way of accepting a group's loss.
func (e *Engine) finishHandOver(at inspection, group uint64, gone []uint64, done func(error)) {
	for _, node := range e.catalog.Map().Placement(group).GetReplicas() {
		if heardAt, ok := e.lagging[node]; ok && e.runtime.Now()-heardAt < laggingFor {
			done(fmt.Errorf("node %d is up with its replica, and has yet to change over to this build: "+
				"stop the shard's other nodes, and name them with --gone", node))
			return
		}
	}
	if e.upgrader == nil || e.upgrader.handOver.Phase() != upgrade.Sealing {
		done(nil)
		return
	}
	err := errors.New("this node is changing over to the next build, and until then a shard can go on only with " +
		"a single replica: name its other nodes with --gone, and try again")
	e.sealAlone(at, slices.Clone(e.holdings.held), gone, err, done)
}

// sealAlone takes the groups in turn, and adds what stands in their way to err.
func (e *Engine) sealAlone(at inspection, groups []*record.Placement, gone []uint64, err error, done func(error)) {
	if len(groups) == 0 {
		done(err)
		return
	}
	next := func(_ []uint64, more error) { e.sealAlone(at, groups[1:], gone, errors.Join(err, more), done) }
	switch group := groups[0]; {
	case !e.losses.isSurvivor(group, gone) || slices.Contains(e.holdings.alone, group.Id):
		next(nil, nil)
	case at[group.Id].Wait.Reason != "":
		e.losses.acceptNow(group.Id, gone, next)
	default:
		obstacle := e.losses.whyNotAlone(at, group)
		if obstacle == nil {
			e.holdings.runAlone(group.Id)
		}
		next(nil, obstacle)
	}
}

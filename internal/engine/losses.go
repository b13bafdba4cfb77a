package engine

import (
	"fmt"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/raft/replica"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/transport/router"
)

const (
	// answerOrderWithin is how long the answer to an operator waits for the catalog, which may be recovering too.
	answerOrderWithin = 3 * time.Second
	pollLossEvery     = 20 * time.Millisecond
)

// losses has the catalog record each loss that an operator accepts on this node, so that all shards
// repair what the losing shard has forgotten of them; see shard/loss_repair.go.
//
//  1. The node asks the catalog to record the loss, and only then lets its replica go on. Until the shard has
//     heard of its loss, it would hand out keys again, and let signals miss the subscribers that it has forgotten.
//     It would also write a part of an earlier backup. So the peers that may come to lead it must have heard as well.
//  2. While the catalog is down, the node goes on asking. The order lapses if the node stops or the wait ends.
//  3. The catalog's leader asks all shards how far they are, and records when all have registered again.
type losses struct {
	*membership
	holdings *holdings

	// unrecorded has the losses that the node's cache of the catalog does not show yet.
	unrecorded []*record.Loss
	// waitUntil is when the answer for the oldest of those stops waiting for the catalog. Later ones wait no longer.
	waitUntil time.Duration
	// arbiterOrder is the one by which the node's replica of the catalog runs without its arbiter, until the catalog has recorded it.
	arbiterOrder *record.CatalogCommand
}

// An inspection has the status of each of the node's replicas, as their lanes have just given it.
type inspection map[uint64]replica.Status

func (l *losses) inspect(done func(inspection)) {
	replica.Gather(l.hosts, (*replica.Host).Status, func(lanes [][]replica.Status) {
		at := inspection{}
		for _, status := range slices.Concat(lanes...) {
			at[status.Group] = status
		}
		done(at)
	})
}

// accept lets a waiting replica go on, and tells done for which nodes it waited.
func (l *losses) accept(at inspection, group uint64, gone []uint64, actor string, done func(silent []uint64, err error)) {
	m := l.catalog.Map()
	switch wait := at[group].Wait; {
	case holdersLeftOut(wait, gone) != nil:
		done(nil, holdersLeftOut(wait, gone))
	case wait.Reason == "" && l.isSurvivor(m.Placement(group), gone):
		l.goOnAlone(at, m.Placement(group), gone, actor, done)
	case wait.Reason == "" && l.hasLostArbiter(m.Placement(group), gone):
		l.goOnWithoutArbiter(m.Placement(group), gone, actor, done)
	case wait.Reason == "":
		done(nil, replica.ErrNotWaiting)
	case m.Placement(group) == nil:
		l.acceptNow(group, gone, done)
	case m.HoldsCatalog(group):
		l.acceptForCatalog(m.Placement(group), wait, gone, done)
	default:
		l.acceptForShard(m.Placement(group), gone, actor, done)
	}
}

func holdersLeftOut(wait replica.Wait, gone []uint64) error {
	if !leavesOut(gone, wait.Holders) {
		return nil
	}
	return fmt.Errorf("nodes %v have entries that no replica at hand has, and no longer answer: "+
		"bring them back, or name them with --gone to give up all that they hold", wait.Holders)
}

func leavesOut(named, nodes []uint64) bool {
	return slices.ContainsFunc(nodes, func(node uint64) bool { return !slices.Contains(named, node) })
}

// acceptNow does without the catalog's record.
func (l *losses) acceptNow(group uint64, gone []uint64, done func(silent []uint64, err error)) {
	l.hosts.On(group, func(h *replica.Host) {
		silent, err := h.AcceptLoss(group, gone)
		h.OnControl(func() { done(silent, err) })
	})
}

func (l *losses) acceptForShard(group *record.Placement, gone []uint64, actor string, done func(silent []uint64, err error)) {
	loss := l.lossOf(group)
	loss.Actor = actor
	l.hosts.On(group.Id, func(h *replica.Host) {
		silent, err := deferOrder(h, group.Id, gone, func(kept []uint64) bool { return l.gossip.AllKnowOfLoss(loss.Id, kept) })
		h.OnControl(func() {
			if err != nil {
				done(nil, err)
				return
			}
			l.forgetRecorded()
			if len(l.unrecorded) == 0 {
				l.waitUntil = l.runtime.Now() + answerOrderWithin
			}
			l.unrecorded = append(l.unrecorded, loss)
			l.awaitRecord(loss, func() { done(silent, nil) })
		})
	})
}

// deferOrder runs on the group's lane, so that the wait cannot change between its checks and the order.
func deferOrder(h *replica.Host, group uint64, gone []uint64, due func(kept []uint64) bool) (silent []uint64, err error) {
	wait := h.StatusOf(group).Wait
	if wait.Reason == "" {
		return nil, replica.ErrNotWaiting
	}
	if err := holdersLeftOut(wait, gone); err != nil {
		return nil, err
	}
	absent := h.AbsentPeers(group)
	if leavesOut(gone, absent) {
		return nil, fmt.Errorf("nodes %v have gone down during the wait, and may have entries that no replica at hand has: "+
			"bring them back, or name them with --gone to give up all that they hold", absent)
	}
	h.AcceptLossWhen(group, due)
	return append(slices.Clip(wait.GivenUp()), absent...), nil
}

func (l *losses) lossOf(group *record.Placement) *record.Loss {
	return &record.Loss{Id: l.rand.Uint64(), FirstSlot: group.FirstSlot, LastSlot: group.LastSlot}
}

// acceptForCatalog first makes sure that no member has a change which the catalog would replace, since that member
// would have to be wiped. The order itself gives up the group's own nodes, and any other must be named as gone.
func (l *losses) acceptForCatalog(group *record.Placement, wait replica.Wait, gone []uint64, done func(silent []uint64, err error)) {
	givenUp := slices.Concat(gone, group.Replicas, wait.GivenUp())
	l.gossip.PollVersions(l.rand.Uint64(), givenUp, func(silent, differing []uint64) {
		dissent := dissentOf(silent, differing, givenUp)
		toWipe := append([]uint64{}, slices.Compact(slices.Sorted(slices.Values(append(silent, wait.GivenUp()...))))...)
		switch now := l.hosts.Control().StatusOf(group.Id).Wait; {
		case now.Reason == "":
			done(toWipe, nil)
		case dissent != nil:
			done(nil, dissent)
		case now.Reason != wait.Reason:
			done(nil, fmt.Errorf("the wait has changed, and this replica now %s", now.Reason))
		default:
			_, err := l.hosts.Control().AcceptLoss(group.Id, gone)
			done(toWipe, err)
		}
	})
}

// dissentOf returns an error unless a version poll lets the catalog go on.
func dissentOf(silent, differing, givenUp []uint64) error {
	if unnamed := slices.DeleteFunc(slices.Clone(silent), func(node uint64) bool { return slices.Contains(givenUp, node) }); len(unnamed) > 0 {
		return fmt.Errorf("nodes %v do not answer, and may have changes that the catalog has lost: "+
			"bring them back, or name them with --gone to give up all that they hold", unnamed)
	}
	if len(differing) > 0 {
		return fmt.Errorf("nodes %v are still exchanging changes of the catalog, or have not saved this order yet: try again", differing)
	}
	return nil
}

// awaitRecord calls done once the catalog has a loss, or has had its time.
func (l *losses) awaitRecord(loss *record.Loss, done func()) {
	if l.catalog.Map().HasLoss(loss.Id) || l.runtime.Now() >= l.waitUntil {
		done()
		return
	}
	l.report(loss)
	l.loop.After(pollLossEvery, func() { l.awaitRecord(loss, done) })
}

func (l *losses) report(loss *record.Loss) {
	l.once(fmt.Sprint("loss ", loss.Id), func(done func()) { l.tell(&record.CatalogCommand{Loss: loss}, done) })
}

func (l *losses) forgetRecorded() {
	l.unrecorded = slices.DeleteFunc(l.unrecorded, func(loss *record.Loss) bool { return l.catalog.Map().HasLoss(loss.Id) })
}

// watch reports the unrecorded losses again, and on the catalog's leader follows the repair of the latest.
// It likewise follows the shards into the era that a loss in the catalog has begun.
func (l *losses) watch() {
	l.repeatArbiterOrder()
	l.forgetRecorded()
	for _, loss := range l.unrecorded {
		l.report(loss)
	}
	m := l.catalog.Map()
	deadline := l.runtime.Now() + router.Timeout
	if version := m.UnrepairedLoss(); version != 0 && l.hosts.Control().Leader(m.Catalog.Id) == l.self {
		l.once("repair", func(done func()) {
			l.frontend.AwaitLossRepair(version, deadline, l.tellUnlessBehind(&record.CatalogCommand{Repaired: version}, done))
		})
	}
	if rollout := m.EraRollout(); rollout != nil && l.hosts.Control().Leader(m.Catalog.Id) == l.self {
		l.once("era", func(done func()) {
			l.frontend.AwaitRollout(rollout, deadline, l.tellUnlessBehind(&record.CatalogCommand{EraReached: rollout.CatalogVersion}, done))
		})
	}
}

func (l *losses) tellUnlessBehind(cmd *record.CatalogCommand, done func()) func(behind []uint64) {
	return func(behind []uint64) {
		if len(behind) > 0 {
			done()
		} else {
			l.tell(cmd, done)
		}
	}
}

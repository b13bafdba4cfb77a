package engine

import (
	"fmt"
	"math/rand/v2"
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
//  2. While the catalog is down, the node goes on asking. The order lapses if the node stops or the wait ends.
//  3. The catalog's leader asks all shards how far they are, and records when all have registered again.
type losses struct {
	*membership
	rand *rand.Rand

	// unrecorded has the losses that the node's cache of the catalog does not show yet.
	unrecorded []*record.Loss
	// waitUntil is when the answer for the oldest of those stops waiting for the catalog. Later ones wait no longer.
	waitUntil time.Duration
}

// accept lets a waiting replica go on, and tells done for which nodes it waited.
func (l *losses) accept(group uint64, done func(silent []uint64, err error)) {
	m := l.catalog.Map()
	replicas := l.host.Status()
	at := slices.IndexFunc(replicas, func(r replica.Status) bool { return r.Group == group && r.Wait.Reason != "" })
	if at < 0 || m.HoldsCatalog(group) || m.Placement(group) == nil {
		done(l.host.AcceptLoss(group))
		return
	}
	l.forgetRecorded()
	if len(l.unrecorded) == 0 {
		l.waitUntil = l.runtime.Now() + answerOrderWithin
	}
	loss := &record.Loss{Id: l.rand.Uint64(), FirstSlot: m.Placement(group).FirstSlot, LastSlot: m.Placement(group).LastSlot}
	l.unrecorded = append(l.unrecorded, loss)
	l.host.AcceptLossWhen(group, func() bool { return l.catalog.Map().HasLoss(loss.Id) })
	l.awaitRecord(loss, func() { done(replicas[at].Wait.GivenUp(), nil) })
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
func (l *losses) watch() {
	l.forgetRecorded()
	for _, loss := range l.unrecorded {
		l.report(loss)
	}
	m := l.catalog.Map()
	version := m.UnrepairedLoss()
	if version == 0 || l.host.Leader(m.Catalog.Id) != l.self {
		return
	}
	l.once("repair", func(done func()) {
		l.awaitLossRepair(version, l.runtime.Now()+router.Timeout, func(behind []uint64) {
			if len(behind) > 0 {
				done()
			} else {
				l.tell(&record.CatalogCommand{Repaired: version}, done)
			}
		})
	})
}

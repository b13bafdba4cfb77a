package catalog

import (
	"maps"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/flow"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
)

const (
	rebalanceEvery = 100 * time.Millisecond
	// Nodes come and go in batches, and one plan for all of them moves less data than a plan for
	// each. So the leader waits until the members have not changed for quietTicks, but no longer
	// than maxWaitTicks.
	quietTicks, maxWaitTicks = 20, 200
	// A group whose move was abandoned is left alone for a while, and twice as long each time.
	minBackoffTicks, maxBackoffTicks = 20, 600
	// recheckRoomTicks spaces the questions to a node without room.
	recheckRoomTicks = 20
)

// A rebalancer runs on the catalog's leader for one term. It plans moves and proposes them. What it
// knows beyond the catalog is not replicated, and a new leader can do without it.
type rebalancer struct {
	*StateMachine
	tick int
	// firstChange and lastChange are the ticks at which the latest burst of changes to the members
	// began and ended.
	firstChange, lastChange int
	backoffs                map[uint64]backoff
	// planned is the latest version for which planning found nothing left to do.
	planned  uint64
	liveness *liveness
	// waiting says that a roll call or a proposal is under way.
	waiting bool
}

type backoff struct{ ticks, until int }

func newRebalancer(m *StateMachine) *rebalancer {
	r := &rebalancer{StateMachine: m, backoffs: map[uint64]backoff{}}
	r.liveness = newLiveness(r.callRoll)
	return r
}

// callRoll asks some nodes to answer. It calls done on the catalog's loop, unless this leader's
// term has ended by then.
func (r *rebalancer) callRoll(nodes []uint64, done func(silent, full []uint64)) {
	r.config.RollCall(nodes, func(silent, full []uint64) {
		r.env.Loop().Post(func() {
			if r.rebalancer == r {
				done(silent, full)
			}
		})
	})
}

func (r *rebalancer) run() {
	if r.rebalancer != r {
		return
	}
	r.env.Loop().After(rebalanceEvery, r.run)
	r.tick++
	planAgain := func() { r.planned = 0 }
	r.liveness.recheck(r.current, r.liveness.silent, planAgain)
	if r.tick%recheckRoomTicks == 0 {
		r.liveness.recheck(r.current, r.liveness.full, planAgain)
	}
	if r.tick == r.lastChange+quietTicks {
		r.checkArbiters(planAgain)
	}
	if !r.waiting && !r.proposeLostChange() {
		r.advance(nil)
	}
}

// checkArbiters finds out whether a node that has joined as an arbiter has a silent one to replace. No plan would ask that.
func (r *rebalancer) checkArbiters(done func()) {
	if arbiters := r.current.onlyArbiters(); len(arbiters) > 1 {
		r.liveness.check(replicaSet(arbiters).ids(), done)
	}
}

// advance proposes the next change, if one is needed. It first calls the roll, unless all the nodes
// that the change depends on are among those that have just been asked.
func (r *rebalancer) advance(asked []uint64) {
	change := r.plan()
	if change == nil {
		return
	}
	r.waiting = true
	needed := r.liveness.toAsk(r.current, change)
	if slices.ContainsFunc(needed, func(node uint64) bool { return !slices.Contains(asked, node) }) {
		r.liveness.check(needed, func() {
			r.waiting = false
			r.advance(needed)
		})
		return
	}
	command, _ := (&record.CatalogCommand{Arrange: &record.Arrangement{After: r.current.Version(), Change: change}}).MarshalVT()
	r.env.Propose(flow.Ticket{Flow: flow.Own}, command, func(*wire.Reply) { r.waiting = false })
}

// plan returns nil if nothing is to be changed now.
func (r *rebalancer) plan() *record.Change {
	membersChanging := r.tick-r.lastChange < quietTicks && r.tick-r.firstChange < maxWaitTicks
	if membersChanging || r.current.HandsOver() || r.planned == r.current.Version() {
		return nil
	}
	noneBackingOff := true
	backingOff := func(group uint64) bool {
		backingOff := r.tick < r.backoffs[group].until
		noneBackingOff = noneBackingOff && !backingOff
		return backingOff
	}
	change := r.current.Plan(Conditions{BackingOff: backingOff, Silent: r.liveness.silent, Full: r.liveness.full, ReplaceSilent: r.config.ReplaceSilent})
	if change == nil && noneBackingOff {
		r.planned = r.current.Version()
	}
	return change
}

// memberChanged records that a node has joined or is to leave.
func (r *rebalancer) memberChanged() {
	if r.tick-r.lastChange >= quietTicks {
		r.firstChange = r.tick
	}
	r.lastChange = r.tick
}

// backOff delays the next move of a group whose move was abandoned.
func (r *rebalancer) backOff(group uint64) {
	maps.DeleteFunc(r.backoffs, func(id uint64, _ backoff) bool { return r.current.Ended(id) })
	ticks := min(max(minBackoffTicks, 2*r.backoffs[group].ticks), maxBackoffTicks)
	r.backoffs[group] = backoff{ticks, r.tick + ticks}
}

// arrange applies a planned change, unless the catalog has changed since the plan was made.
func (m *StateMachine) arrange(a *record.Arrangement) *api.Response {
	if a.After == m.current.Version() {
		m.commit(a.Change)
		m.raiseClusterVersion()
	}
	return &api.Response{Key: m.current.Version()}
}

// endMove records that a move has finished or was abandoned. It is idempotent.
func (m *StateMachine) endMove(outcome *record.MoveOutcome) *api.Response {
	move := m.current.Move(outcome.Move)
	ids := []uint64{outcome.Move}
	switch {
	case move == nil:
	case outcome.Abandoned:
		m.commit(&record.Change{Abandoned: ids})
		if m.rebalancer != nil {
			m.rebalancer.backOff(move.From)
		}
	default:
		m.commit(&record.Change{Finished: ids})
	}
	return &api.Response{Key: m.current.Version()}
}

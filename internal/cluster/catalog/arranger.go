package catalog

import (
	"maps"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
)

const (
	arrangeEvery = 100 * time.Millisecond
	// Nodes come and go in batches, and one plan for all moves less than a plan for each.
	// So the leader waits for a lull, though not for ever. These count its turns.
	lullTurns, longestWaitTurns = 20, 200
	// A group whose move was given up rests, and twice as long each time.
	firstRestTurns, longestRestTurns = 20, 600
)

// An arranger is the catalog's leader at work: it plans moves and logs them. What it
// knows beyond the catalog only ever makes it wait.
type arranger struct {
	*StateMachine
	turn int
	// The turns in which the members first and last changed since a plan was made.
	firstStir, lastStir int
	rests               map[uint64]rest
	// planned is the version that was last planned from, with nothing left to do.
	planned    uint64
	attendance *attendance
	// waiting says that a roll call or a proposal is under way.
	waiting bool
}

type rest struct{ turns, until int }

func newArranger(m *StateMachine) *arranger {
	a := &arranger{StateMachine: m, rests: map[uint64]rest{}}
	a.attendance = newAttendance(a.callRoll)
	return a
}

// callRoll calls done on the catalog's loop, unless this leader's term has ended by then.
func (a *arranger) callRoll(nodes []uint64, done func(silent []uint64)) {
	a.config.RollCall(nodes, func(silent []uint64) {
		a.seat.Loop().Post(func() {
			if a.arranger == a {
				done(silent)
			}
		})
	})
}

func (a *arranger) run() {
	if a.arranger != a {
		return
	}
	a.seat.Loop().After(arrangeEvery, a.run)
	a.turn++
	a.attendance.recheck(a.current, func() { a.planned = 0 })
	if !a.waiting {
		a.advance(nil)
	}
}

// advance logs the next change, if one is called for. It first calls the roll, unless all the
// nodes that the change depends on are among those that have just been asked.
func (a *arranger) advance(asked []uint64) {
	change := a.plan()
	if change == nil {
		return
	}
	a.waiting = true
	needed := a.attendance.toAsk(a.current, change)
	if slices.ContainsFunc(needed, func(node uint64) bool { return !slices.Contains(asked, node) }) {
		a.attendance.take(needed, func() {
			a.waiting = false
			a.advance(needed)
		})
		return
	}
	command, _ := (&record.CatalogCommand{Arrange: &record.Arrangement{After: a.current.Version(), Change: change}}).MarshalVT()
	a.seat.Propose(command, func(*wire.Reply) { a.waiting = false })
}

// plan returns nil if nothing is to be changed now.
func (a *arranger) plan() *record.Change {
	stirring := a.turn-a.lastStir < lullTurns && a.turn-a.firstStir < longestWaitTurns
	if stirring || a.planned == a.current.Version() {
		return nil
	}
	rested := true
	resting := func(group uint64) bool {
		resting := a.turn < a.rests[group].until
		rested = rested && !resting
		return resting
	}
	change := a.current.Plan(Conditions{Resting: resting, Silent: a.attendance.silent, ReplaceSilent: a.config.ReplaceSilent})
	if change == nil && rested {
		a.planned = a.current.Version()
	}
	return change
}

// stir notes that a node has come or is to go.
func (a *arranger) stir() {
	if a.turn-a.lastStir >= lullTurns {
		a.firstStir = a.turn
	}
	a.lastStir = a.turn
}

func (a *arranger) rest(group uint64) {
	maps.DeleteFunc(a.rests, func(id uint64, _ rest) bool { return a.current.Ended(id) })
	turns := min(max(firstRestTurns, 2*a.rests[group].turns), longestRestTurns)
	a.rests[group] = rest{turns, a.turn + turns}
}

func (m *StateMachine) arrange(a *record.Arrangement) *api.Response {
	if a.After == m.current.Version() {
		m.commit(a.Change)
		m.raiseBehaviour()
	}
	return &api.Response{Key: m.current.Version()}
}

func (m *StateMachine) endMove(outcome *record.MoveOutcome) *api.Response {
	move := m.current.Move(outcome.Move)
	ids := []uint64{outcome.Move}
	switch {
	case move == nil:
	case outcome.Abandoned:
		m.commit(&record.Change{Abandoned: ids})
		if m.arranger != nil {
			m.arranger.rest(move.From)
		}
	default:
		m.commit(&record.Change{Finished: ids})
	}
	return &api.Response{Key: m.current.Version()}
}

package catalog

import (
	"maps"
	"time"

	"github.com/millrace-io/millrace/internal/api"
	"github.com/millrace-io/millrace/internal/record"
	"github.com/millrace-io/millrace/internal/wire"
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
	*Machine
	turn int
	// The turns in which the members first and last changed since a plan was made.
	firstStir, lastStir int
	rests               map[uint64]rest
	// planned is the version that was last planned from, with nothing left to do.
	planned   uint64
	proposing bool
}

type rest struct{ turns, until int }

func (a *arranger) run() {
	if a.arranger != a {
		return
	}
	a.seat.Loop().After(arrangeEvery, a.run)
	a.turn++
	stirring := a.turn-a.lastStir < lullTurns && a.turn-a.firstStir < longestWaitTurns
	if stirring || a.proposing || a.planned == a.current.Version() {
		return
	}
	rested := true
	change := a.current.Plan(func(group uint64) bool {
		resting := a.turn < a.rests[group].until
		rested = rested && !resting
		return resting
	})
	if change == nil {
		if rested {
			a.planned = a.current.Version()
		}
		return
	}
	command, _ := (&record.CatalogCommand{Arrange: &record.Arrangement{After: a.current.Version(), Change: change}}).MarshalVT()
	a.proposing = true
	a.seat.Propose(command, func(*wire.Reply) { a.proposing = false })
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

func (m *Machine) arrange(a *record.Arrangement) *api.Response {
	if a.After == m.current.Version() {
		m.commit(a.Change)
	}
	return &api.Response{Key: m.current.Version()}
}

func (m *Machine) endMove(outcome *record.MoveOutcome) *api.Response {
	switch move, ids := m.current.Move(outcome.Move), []uint64{outcome.Move}; {
	case move == nil:
	case outcome.Abandoned:
		if m.commit(&record.Change{Abandoned: ids}); m.arranger != nil {
			m.arranger.rest(move.From)
		}
	default:
		m.commit(&record.Change{Finished: ids})
	}
	return &api.Response{Key: m.current.Version()}
}

package replica

import (
	"errors"
	"fmt"
	"log/slog"

	"github.com/millrace-io/millrace/internal/platform/loop"
	"github.com/millrace-io/millrace/internal/raft/recovery"
	"github.com/millrace-io/millrace/internal/raft/wal"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/storage/store"
)

// A group is this node's replica of one Raft group. It goes through the same
// stages at start-up, after a snapshot, and after its store turns out damaged:
//
//	open the store → square the log with it → verify the disk → run
type group struct {
	GroupConfig
	host      *Host
	logger    *slog.Logger
	log       *wal.Group
	applyLoop loop.Loop
	dir       string
	// latestWrites has the greatest id that each caller has sent; see Host.Serve.
	latestWrites map[uint64]uint64

	// applier is replaced at each opening, and news from an earlier one is ignored.
	applier *applier
	// squared says that the log and the store agree, so that probes can be answered.
	squared bool
	// durable is the store's last checkpoint.
	durable store.Position
	// replicated is how much of the log every replica in touch has, by the leader's last word.
	replicated uint64
	vitals     vitals

	readiness readiness
	recovery  recovery.Machine
	// awaitedMembers has the nodes that a group's only replica has asked for a later catalog, and waits for.
	awaitedMembers []uint64
	// restartLogAt, if set, is where the log goes on from once the store has been reopened.
	restartLogAt *store.Position
	run          *run
	transfers    transfers

	// decision is the latest that the store holds.
	decision decision
	hollowness
	// noted is the sum of the notes applied. It is replaced, never changed.
	noted *record.ControlEntry
	cutting
	moving
	heir
	tail    tail
	tailers []tailer

	scrub    scrubSchedule
	comparer *comparer

	breaker   breaker
	overrides overrides

	// forks counts the heirs that are taking over its files.
	forks   int
	removed bool
}

// open closes the replica if it is open, runs between on its files, and opens it.
func (g *group) open(between func() error) {
	if g.run != nil {
		g.run.stop()
	}
	g.transfers.abandon(g)
	previous := g.applier
	g.applier = newApplier(g)
	g.run = nil
	g.squared = false
	g.vitals = vitals{}
	g.decision = decision{}
	g.hollowness = hollowness{coveredTo: g.coveredTo}
	g.noted = nil
	next := g.applier
	g.applyLoop.Post(func() {
		previous.close()
		next.open(between)
	})
}

// recover reopens a store that has failed. A damaged one is thrown away first, and
// the log or the other replicas fill it again. The log is sound, so the replica keeps its vote.
func (g *group) recover(cause error) {
	if !errors.Is(cause, store.ErrCorrupt) {
		g.logger.Error("this replica's store has failed; opening it again", "error", cause)
		g.open(nil)
		return
	}
	g.logger.Error("this replica's store is damaged; rebuilding it", "error", cause)
	g.open(func() error { return store.Discard(g.dir, g.host.Store) })
}

// then runs f once the log is durable, unless the replica has been reopened by then.
func (g *group) then(f func()) {
	current := g.applier
	g.host.afterSync(func() {
		if g.applier == current && !g.removed {
			f()
		}
	})
}

// square makes the log carry on from where the store stands.
//
// A store that ends before the log begins, because it was damaged or because the log has
// skipped ahead, costs the replica no promise. It goes on hollow until a snapshot has come.
func (g *group) square() {
	if g.apprentice() {
		g.beginTail()
		return
	}
	if to := g.restartLogAt; to != nil {
		g.restartLogAt = nil
		g.resetLog(*to)
		return
	}
	at := g.durable
	g.hollow = at.Index < g.logBase()
	term, err := g.log.Term(at.Index)
	if logLags := !g.hollow && at.Index > 0 && (err != nil || term != at.Term); logLags {
		if !g.applier.wasInstalling && !g.log.Verified() {
			// Only a snapshot puts a store ahead of its log, so the log has lost its end.
			g.loseLog()
		}
		g.resetLog(at)
		return
	}
	g.log.Keep(at.Index) // A store that was thrown away needs again what it had released.
	g.releaseLog()
	if g.applier.wasInstalling {
		g.applier.note(flagInstalling, false, func() {})
	}
	g.squared = true
	g.advanceRecovery()
}

func (g *group) resetLog(at store.Position) {
	g.log.Reset(at.Index, at.Term)
	if hard := g.log.HardState(); hard.GetTerm() >= at.Term {
		g.log.SetHardState(hard.GetTerm(), hard.GetVote(), at.Index)
	} else {
		g.log.SetHardState(at.Term, g.host.Self, at.Index)
	}
	g.then(g.square)
}

// last returns the end of the durable log.
func (g *group) last() store.Position {
	index, _ := g.log.LastIndex()
	term, _ := g.log.Term(index)
	return store.Position{Index: index, Term: term}
}

func (g *group) tick() {
	if err := g.log.Err(); err != nil {
		g.host.Fatal(fmt.Errorf("the log is damaged; a restart rebuilds this node from the others: %w", err))
		return
	}
	g.tickBreaker()
	if g.run != nil {
		g.run.tick()
		g.transfers.tick(g, g.run.leader)
		g.tickHollow()
		if g.releaseLog() && g.log.Pins() {
			g.applier.hurry.Store(true)
		}
	}
	if g.apprentice() && g.squared {
		g.tickTail()
	}
	g.tickRecovery()
	g.tickSeed()
	g.tickMove()
}

func (g *group) others() []uint64 {
	var others []uint64
	for _, id := range g.Replicas {
		if id != g.host.Self {
			others = append(others, id)
		}
	}
	return others
}

func (g *group) trouble() string {
	switch wait := g.wait(); {
	case g.breaker.stopped():
		return g.breaker.trouble()
	case !g.squared:
		return "opening its store"
	case wait.Reason != "":
		return wait.Reason
	case g.run == nil:
		return "starting"
	case g.hollow:
		return "has the log, and is fetching the rest"
	case g.Origin.Restored && g.unborn():
		return "waits for its rows, from --restore or from a replica that has read them"
	case g.run.leader == 0:
		return "has no leader"
	case !g.log.Verified() || !g.run.current():
		return "catching up"
	default:
		return ""
	}
}

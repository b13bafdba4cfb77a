package replica

import (
	"errors"
	"fmt"
	"log/slog"

	"github.com/millrace-io/millrace/internal/loop"
	"github.com/millrace-io/millrace/internal/raftlog"
	"github.com/millrace-io/millrace/internal/record"
	"github.com/millrace-io/millrace/internal/store"
)

// A group is this node's replica of one Raft group. It goes through the same
// stages at start-up, after a snapshot, and after its store turns out damaged:
//
//	open the store → square the log with it → prove the disk → run
type group struct {
	GroupConfig
	host      *Host
	logger    *slog.Logger
	log       *raftlog.Group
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

	proof     proof
	run       *run
	transfers transfers
	readiness readiness

	// decision is the latest that the store holds.
	decision decision
	hollowness
	// noted is the sum of the notes applied. It is replaced, never changed.
	noted *record.Note
	cutting
	moving
	heir
	tail    tail
	tailers []tailer
	scrub   scrubSchedule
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
	g.applier, g.run, g.squared, g.proof, g.vitals = newApplier(g), nil, false, proof{}, vitals{}
	g.decision, g.hollowness = decision{}, hollowness{coveredTo: g.coveredTo}
	g.noted = nil
	next := g.applier
	g.applyLoop.Post(func() {
		previous.close()
		next.open(between)
	})
}

// reopen is open for a change that forgets no promise. Proving anew would cost the group an
// election, and need all the others again.
func (g *group) reopen(between func() error) {
	proof := g.proof
	g.open(between)
	if g.proof.lost = proof.lost; proof.bound {
		g.proof = proof
	}
}

// recover reopens a store that has failed. A damaged one is thrown away first, and
// the log or the other replicas fill it again.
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
func (g *group) square() {
	if g.apprentice() {
		g.beginTail()
		return
	} else if g.applier.wasHollow {
		g.squareHollow()
		return
	}
	first, _ := g.log.FirstIndex()
	at := g.durable
	term, err := g.log.Term(at.Index)
	logLags := at.Index > 0 && (err != nil || term != at.Term)
	installing := g.applier.wasInstalling && g.log.HardState().GetTerm() > 0
	switch {
	case at.Index+1 < first || logLags && !g.log.Proven() && !installing:
		// The store has lost entries that the log no longer has, or the log may have
		// lost its own. The replica must not pass for sound even if it crashes halfway
		// through starting afresh.
		g.log.SetProven(false)
		g.proof.lost = true
		g.applier.note(flagLost, true, func() { g.then(func() { g.resetLog(at) }) })
	case logLags:
		g.resetLog(at)
	default:
		g.log.Keep(at.Index) // A store that was thrown away needs again what it had released.
		g.releaseLog()
		if g.applier.wasInstalling {
			g.applier.note(flagInstalling, false, func() {})
		}
		g.squared = true
		g.prove()
	}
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
	g.tickProof()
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
	switch {
	case !g.squared:
		return "opening its store"
	case len(g.proof.awaited) > 0 && g.proof.lost && len(g.proof.alsoLost) > 0:
		return fmt.Sprintf("has lost its data, and so have nodes %v, so writes that were acknowledged may be gone; it waits for their disks or for millrace recover", g.proof.alsoLost)
	case len(g.proof.awaited) > 0:
		return fmt.Sprintf("cannot prove that its disk holds all that it acknowledged, and waits to hear from nodes %v", g.proof.awaited)
	case g.run == nil:
		return "starting"
	case g.stranded():
		return fmt.Sprintf("has only the end of the log, and waits for the rest from nodes %v or for millrace recover", g.others())
	case g.hollow:
		return "has the log, and is fetching the rest"
	case g.Origin.Restored && g.unborn():
		return "waits for its rows, from --restore or from a replica that has read them"
	case g.run.leader == 0:
		return "has no leader"
	case !g.log.Proven() || !g.run.current():
		return "catching up"
	default:
		return ""
	}
}

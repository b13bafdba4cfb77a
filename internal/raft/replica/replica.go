package replica

import (
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/millrace-io/millrace/internal/platform/loop"
	"github.com/millrace-io/millrace/internal/raft/recovery"
	"github.com/millrace-io/millrace/internal/raft/wal"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/storage/store"
)

// A Replica is this node's replica of one Raft group. It goes through the same
// stages at start-up, after a snapshot, and after its store turns out damaged:
//
//	open the store → square the log with it → verify the disk → run
type Replica struct {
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
	logReconciled bool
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
	node         *raftNode
	transfers    transfers

	// decision is the latest that the store holds.
	decision decision
	// logOnly says that the log begins after the store ends; see logonly.go.
	logOnly bool
	guard   fastForwardGuard
	// noted is the sum of the notes applied. It is replaced, never changed.
	controlState   *record.ControlEntry
	barrier        backupProgress
	moving         moving
	birth          birth
	restoration    *restoration
	retryRestoreAt time.Duration
	logStream      logStream
	observers      []observerCursor

	scrub    scrubSchedule
	comparer *comparer

	breaker   breaker
	overrides overrides

	// forks counts the successors that are taking over its files.
	forks   int
	removed bool
}

// open closes the replica if it is open, runs between on its files, and opens it.
func (r *Replica) open(between func() error) {
	if r.node != nil {
		r.node.stop()
	}
	r.transfers.abandon(r)
	previous := r.applier
	r.applier = newApplier(r)
	r.node = nil
	r.logReconciled = false
	r.vitals = vitals{}
	r.decision = decision{}
	r.logOnly = false
	r.guard = fastForwardGuard{untilIndex: r.guard.untilIndex}
	r.controlState = nil
	next := r.applier
	r.applyLoop.Post(func() {
		previous.close()
		next.open(between)
	})
}

// recover reopens a store that has failed. A damaged one is thrown away first, and
// the log or the other replicas fill it again. The log is sound, so the replica keeps its vote.
func (r *Replica) recover(cause error) {
	if !errors.Is(cause, store.ErrCorrupt) {
		r.logger.Error("this replica's store has failed; opening it again", "error", cause)
		r.open(nil)
		return
	}
	r.logger.Error("this replica's store is damaged; rebuilding it", "error", cause)
	r.open(func() error { return store.Discard(r.dir, r.host.Store) })
}

// afterDurable runs f once the log is durable, unless the replica has been reopened by then.
func (r *Replica) afterDurable(f func()) {
	current := r.applier
	r.host.afterSync(func() {
		if r.applier == current && !r.removed {
			f()
		}
	})
}

// reconcileLog makes the log carry on from where the store stands.
//
// A store that ends before the log begins, because it was damaged or because the log has
// skipped ahead, costs the replica no promise. It goes on log-only until a snapshot has come.
func (r *Replica) reconcileLog() {
	if r.isObserver() {
		r.beginLogStream()
		return
	}
	if to := r.restartLogAt; to != nil {
		r.restartLogAt = nil
		r.resetLog(*to)
		return
	}
	at := r.durable
	r.logOnly = at.Index < r.logBase()
	term, err := r.log.Term(at.Index)
	if logLags := !r.logOnly && at.Index > 0 && (err != nil || term != at.Term); logLags {
		if !r.applier.wasInstalling && !r.log.Verified() {
			// Only a snapshot puts a store ahead of its log, so the log has lost its end.
			r.loseLog()
		}
		r.resetLog(at)
		return
	}
	r.log.Keep(at.Index) // A store that was thrown away needs again what it had released.
	r.releaseLog()
	if r.applier.wasInstalling {
		r.applier.setFlagAsync(flagInstalling, false, func() {})
	}
	r.logReconciled = true
	r.advanceRecovery()
}

func (r *Replica) resetLog(at store.Position) {
	r.log.Reset(at.Index, at.Term)
	if hard := r.log.HardState(); hard.GetTerm() >= at.Term {
		r.log.SetHardState(hard.GetTerm(), hard.GetVote(), at.Index)
	} else {
		r.log.SetHardState(at.Term, r.host.Self, at.Index)
	}
	r.afterDurable(r.reconcileLog)
}

// last returns the end of the durable log.
func (r *Replica) last() store.Position {
	index, _ := r.log.LastIndex()
	term, _ := r.log.Term(index)
	return store.Position{Index: index, Term: term}
}

func (r *Replica) tick() {
	if err := r.log.Err(); err != nil {
		r.host.Fatal(fmt.Errorf("the log is damaged; a restart rebuilds this node from the others: %w", err))
		return
	}
	r.tickBreaker()
	if r.node != nil {
		r.node.tick()
		r.transfers.tick(r, r.node.leader)
		r.tickLogOnly()
		if r.releaseLog() && r.log.Pins() {
			r.applier.checkpointWanted.Store(true)
		}
	}
	if r.isObserver() && r.logReconciled {
		r.tickLogStream()
	}
	r.tickRecovery()
	r.tickRestore()
	r.tickMove()
}

func (r *Replica) others() []uint64 {
	var others []uint64
	for _, id := range r.Replicas {
		if id != r.host.Self {
			others = append(others, id)
		}
	}
	return others
}

func (r *Replica) whyNotReady() string {
	switch wait := r.wait(); {
	case r.breaker.stopped():
		return r.breaker.whyNotReady()
	case !r.logReconciled:
		return "opening its store"
	case wait.Reason != "":
		return wait.Reason
	case r.node == nil:
		return "starting"
	case r.logOnly:
		return "has the log, and is fetching the rest"
	case r.Origin.Restored && r.uninitialized():
		return "waits for its rows, from --restore or from a replica that has read them"
	case r.node.leader == 0:
		return "has no leader"
	case !r.log.Verified() || !r.node.current():
		return "catching up"
	default:
		return ""
	}
}

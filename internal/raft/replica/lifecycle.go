package replica

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/errors/oserror"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/millrace-io/millrace/internal/raft/handoff"
	"github.com/millrace-io/millrace/internal/storage/folder"
	"github.com/millrace-io/millrace/internal/storage/store"
)

// The lifecycle of a replica.
//
// The problem: a replica's store is replaced under it at start-up, by a snapshot, by a fork, after
// damage and after a panic. Meanwhile other loops are still working for the old store.
//
// The invariant: Raft runs only on a log that agrees with the open store, and no result of work on
// an earlier store is ever acted on.
//
// The steps: every such event reopens the replica, which then goes through the same states.
//
//	Opening → ReconcilingLog → VerifyingDisk → Voting → Sealed
//	               │                 └───────→ LogOnly, Halted or Sealed
//	               └─────────────────────────→ Observing → Sealed, or Halted
//
// Any state may lead back to Opening, or on to Removed, which is final. Each opening has a new
// generation. Work carries the generation in which it began, and its result is dropped if that has passed.

type replicaState uint8

const (
	// stateOpening: the apply loop is opening the store.
	stateOpening replicaState = iota
	// stateReconcilingLog: the log is being made to continue from where the store ends.
	stateReconcilingLog
	// stateVerifyingDisk: the replica answers probes, and waits until package recovery lets Raft run.
	stateVerifyingDisk
	// stateVoting: Raft runs and the log is applied. Package recovery may still restrict its votes.
	stateVoting
	// stateLogOnly: Raft runs, but nothing can be applied until a snapshot has come; see logonly.go.
	stateLogOnly
	// stateObserving: the node is no member, and follows the log without Raft; see observer.go.
	stateObserving
	// stateHalted: nothing is applied because of panics, for a time or for good; see halt.go.
	stateHalted
	// stateSealed: the group has ended. A member's Raft still runs, so that its peers learn of that.
	stateSealed
	// stateRemoved: the catalog no longer wants the replica, and its files are being deleted.
	stateRemoved
)

func (s replicaState) String() string {
	return [...]string{"Opening", "ReconcilingLog", "VerifyingDisk", "Voting", "LogOnly", "Observing", "Halted", "Sealed", "Removed"}[s]
}

// nextStates lists the transitions, apart from those to stateOpening and stateRemoved.
var nextStates = [stateRemoved][]replicaState{
	stateOpening:        {stateReconcilingLog},
	stateReconcilingLog: {stateVerifyingDisk, stateObserving, stateHalted, stateSealed},
	stateVerifyingDisk:  {stateVoting, stateLogOnly, stateHalted, stateSealed},
	stateVoting:         {stateSealed},
	stateObserving:      {stateSealed},
}

type lifecycle struct {
	state      replicaState
	generation uint64
}

// transition goes to a state, or returns an error and changes nothing.
func (l *lifecycle) transition(to replicaState) error {
	legal := l.state != stateRemoved && (to == stateOpening || to == stateRemoved || slices.Contains(nextStates[l.state], to))
	if !legal {
		return fmt.Errorf("cannot go from %v to %v in generation %d", l.state, to, l.generation)
	}
	l.state = to
	if to == stateOpening {
		l.generation++
	}
	return nil
}

// accepts reports whether the result of work that began in a generation may still be acted on.
func (l *lifecycle) accepts(generation uint64) bool {
	return generation == l.generation && l.state != stateRemoved
}

// logReconciled reports whether the log is known to agree with the open store.
func (l *lifecycle) logReconciled() bool {
	return l.state >= stateVerifyingDisk && l.state != stateRemoved
}

// transition asserts that the step is legal.
func (r *Replica) transition(to replicaState) {
	if err := r.lifecycle.transition(to); err != nil {
		panic(fmt.Sprintf("replica: group %d %v (term %d, store at %d, log from %d to %d)",
			r.ID, err, r.log.HardState().GetTerm(), r.durable.Index, r.logBase(), r.last().Index))
	}
}

// runningState returns the state in which an opening ends.
func (r *Replica) runningState() replicaState {
	switch {
	case r.decision.Sealed:
		return stateSealed
	case r.breaker.stopped():
		return stateHalted
	case r.isObserver():
		return stateObserving
	case r.logOnly:
		return stateLogOnly
	default:
		return stateVoting
	}
}

// open closes the replica if it is open, and opens it. In between, the apply loop runs
// prepareFiles, if that is not nil.
func (r *Replica) open(prepareFiles func() error) {
	r.stopWork()
	r.transition(stateOpening)
	previous := r.applier
	next := newApplier(r)
	r.session = session{applier: next}
	r.guard.reset()
	r.applyLoop.Post(func() {
		previous.close()
		next.ranBefore = max(previous.ranBefore, previous.lastRun.Load())
		next.open(prepareFiles)
	})
}

// stopWork ends all that the control loop does with the open store.
func (r *Replica) stopWork() {
	if r.node != nil {
		r.node.stop()
	}
	r.sender.stopAll()
	r.fetcher.stop()
}

// onStoreOpened takes what the apply loop has found on the disk.
func (r *Replica) onStoreOpened(at store.Position, decision handoff.Decision, guarded uint64) {
	r.durable = at
	r.decision = decision
	r.guard.load(guarded, at.Index)
	r.transition(stateReconcilingLog)
	r.afterDurable(r.reconcileLog)
}

// reconcileLog makes the log continue from where the store ends.
//
// The store may end before the log begins, because it was damaged or the log was fast-forwarded.
// That breaks no promise, so the replica goes on as log-only. The store may also end after the log
// does. Then the log is reset to that position, and this runs again once the reset is durable.
func (r *Replica) reconcileLog() {
	if r.isObserver() {
		r.transition(r.runningState())
		r.observer.begin()
		return
	}
	if to := r.restartLogAt; to != nil {
		r.restartLogAt = nil
		r.resetLog(*to)
		return
	}
	at := r.durable
	r.logOnly = at.Index < r.leastStored()
	term, err := r.log.Term(at.Index)
	if logLags := !r.logOnly && at.Index > 0 && (err != nil || term != at.Term); logLags {
		if !r.applier.wasInstalling && !r.log.Verified() {
			// Only a snapshot puts a store ahead of its log, so the log has lost its end.
			r.loseLog()
		}
		r.resetLog(at)
		return
	}
	r.log.Keep(at.Index) // A store that was discarded needs the entries that it had released.
	r.releaseLog()
	if r.applier.wasInstalling {
		r.applier.setFlagAsync(flagInstalling, false, func() {})
	}
	r.transition(stateVerifyingDisk)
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

// recover reopens a store that has failed. A damaged one is discarded first, and the log or a snapshot
// fills it again. The log is intact, so the replica keeps its vote.
func (r *Replica) recover(cause error) {
	if !errors.Is(cause, store.ErrCorrupt) {
		r.logger.Error("this replica's store has failed; opening it again", "error", cause)
		r.open(nil)
		return
	}
	r.host.scrubber.DamagedFiles++
	r.rebuild(cause)
}

// rebuild reopens the replica on an empty store. The old one is kept aside; see salvage.
func (r *Replica) rebuild(cause error) {
	r.logger.Error("this replica's store is damaged; rebuilding it", "error", cause)
	r.open(func() error { return store.Discard(r.dir, r.host.Store, cause) })
}

// install reopens the replica on the rows of a snapshot, a fork or a backup.
//
// It is tried only once, because after a failure the rows may be half moved, or gone with their
// parent. The replica then opens with what it had, and gets the new rows again.
func (r *Replica) install(rows *store.Import) {
	a := r.applier
	r.open(func() error {
		err := a.setFlag(flagInstalling, true)
		if err == nil {
			err = rows.Install()
		}
		if err != nil {
			r.logger.Error("cannot install this replica's new rows; starting over", "error", err)
			r.host.Loop.Post(r.birth.OnInstallFailed)
		}
		return nil
	})
}

// A flag is an empty file beside a replica's store. It tells the next start what the
// replica was in the middle of, which the store and the log alone do not show.
type flag string

const (
	// flagInstalling is set while a snapshot has put the store ahead of the log, which
	// would look like a log that has lost its end.
	flagInstalling flag = ".installing"
)

func (a *applier) flagged(f flag) bool {
	_, err := a.host.Store.FS.Stat(a.replica.dir + string(f))
	return !oserror.IsNotExist(err)
}

// setFlagAsync sets or clears a flag, and then calls next on the control loop.
func (a *applier) setFlagAsync(f flag, set bool, next func()) {
	a.Post(func() {
		if err := a.setFlag(f, set); err != nil {
			a.replica.logger.Error("cannot record the replica's state; trying again", "error", err)
			a.After(retryDiskAfter, func() { a.setFlagAsync(f, set, next) })
			return
		}
		a.postToControl(func(*Replica) { next() })
	})
}

func (a *applier) setFlag(f flag, set bool) error {
	fs := a.host.Store.FS
	path := a.replica.dir + string(f)
	var err error
	if set {
		var file vfs.File
		file, err = fs.Create(path, vfs.WriteCategoryUnspecified)
		if err == nil {
			err = file.Close()
		}
	} else {
		err = fs.Remove(path)
		if oserror.IsNotExist(err) {
			return nil
		}
	}
	if err != nil {
		return err
	}
	return folder.Sync(fs, fs.PathDir(path))
}

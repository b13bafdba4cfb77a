package replica

import (
	"fmt"
	"runtime/debug"
	"time"

	"github.com/millrace-io/millrace/internal/platform/loop"
)

// A panic on a replica's apply loop stops that replica, and not its node.
//
// The problem: replicas are deterministic, so a bug that one log entry sets off is met by all of
// them, and again after every restart. If it ended the process, it would take the node's other
// shards with it, and nothing would be left running for an operator to talk to.
//
// The invariant: nothing that a half-applied entry wrote reaches the disk, and nothing on the disk
// is deleted. The store writes only at checkpoints, which lie between entries, so closing and
// reopening it undoes the entry.
//
// The steps:
//
//  1. After a first panic the replica is reopened at once, and applies its log again from the last
//     checkpoint. That repairs whatever came of a read, a leader's duties or a bad write set.
//  2. If the same entry panics a second time, the replica is halted: it is reopened without
//     applying anything. It still votes and stores the log, and it may lead, but serves no client.
//  3. Other panics that recur make it rest in the same way, for a time that doubles.
//  4. A halted replica goes on when its node is restarted, perhaps with a fixed build, or when
//     the log brings an operator's override; see override.go.

const (
	firstRest, longestRest = time.Second, 30 * time.Second
	// forgiveAfter is the time without a panic after which the next one counts as the first.
	forgiveAfter = 5 * time.Minute
	// maxCause bounds the text of a panic in a status. The log has all of it.
	maxCause = 300
)

// PanicMessage is the message with which a replica logs a panic.
const PanicMessage = "a replica has met a panic: its node goes on"

// A Suspecter is a StateMachine that can say what it was doing when it panicked.
type Suspecter interface {
	// Suspect returns a sentence for the operator, or nothing. It must not use the store.
	Suspect() string
}

// A panicReport describes one panic.
type panicReport struct {
	// entry is the index of the log entry that was being applied, or zero.
	entry          uint64
	cause, suspect string
}

type applyState int

const (
	applying applyState = iota
	// resting and halted replicas apply nothing. Only a rest ends by itself.
	resting
	halted
)

// A breaker decides whether a replica applies its log. It outlives reopenings, but not the process.
type breaker struct {
	state applyState
	// restEnds is when a resting replica goes on.
	restEnds time.Duration

	last   panicReport
	lastAt time.Duration
	// recent counts the panics since the replica was last forgiven, and total all of them.
	recent int
	total  uint64
}

// trip records a panic, and chooses the next state.
func (b *breaker) trip(report panicReport, now time.Duration, mayHalt bool) {
	sameEntry := report.entry != 0 && report.entry == b.last.entry
	if now-b.lastAt > forgiveAfter {
		b.recent = 0
	}
	b.last = report
	b.lastAt = now
	b.recent++
	b.total++
	switch {
	case b.state != applying: // It cannot even be opened.
	case sameEntry && mayHalt:
		b.state = halted
	case b.recent > 1:
		b.state = resting
		b.restEnds = now + min(firstRest<<min(b.recent-2, 10), longestRest)
	}
}

// retry gives the replica a fresh start at its next tick, because something has changed.
func (b *breaker) retry(now time.Duration) {
	b.last.entry = 0
	b.recent = 0
	if b.state != applying {
		b.state = resting
		b.restEnds = now
	}
}

func (b *breaker) stopped() bool { return b.state != applying }

func (b *breaker) whyNotReady() string {
	if b.state == halted {
		return fmt.Sprintf("has halted, because log entry %d makes it panic: %s. %s", b.last.entry, b.last.cause, b.last.suspect)
	}
	return fmt.Sprintf("has stopped for a moment after repeated panics: %s. %s", b.last.cause, b.last.suspect)
}

// panicked runs on the apply loop, while the panic is being recovered.
func (a *applier) panicked(cause any) {
	report := panicReport{entry: a.applyingIndex, cause: fmt.Sprintf("%.*s", maxCause, fmt.Sprint(cause))}
	if m, ok := a.machine.(Suspecter); ok {
		report.suspect = m.Suspect()
	}
	a.replica.logger.Error(PanicMessage, "entry", report.entry, "cause", fmt.Sprint(cause), "suspect", report.suspect, "stack", string(debug.Stack()))
	a.closed = true
	a.postToControl(func(r *Replica) { r.afterPanic(report) })
	// The machine's state may be so broken that this panics too. Its callers then time out.
	defer func() { _ = recover() }()
	a.stopLeading()
}

func (r *Replica) afterPanic(report panicReport) {
	wasStopped := r.breaker.stopped()
	// An observer has no part in the log, so no override could reach it once it had halted.
	r.breaker.trip(report, r.host.Runtime.Now(), !r.isObserver())
	if r.breaker.state == halted {
		r.logger.Error("this replica has halted; see `millrace set-aside --help`", "entry", report.entry)
	}
	if !wasStopped {
		r.open(nil)
	}
}

// tickBreaker ends a rest that is over, and a halt that a snapshot has carried the store past.
func (r *Replica) tickBreaker() {
	b := &r.breaker
	rested := b.state == resting && r.host.Runtime.Now() >= b.restEnds
	passed := b.state == halted && r.durable.Index >= b.last.entry
	if rested || passed {
		b.state = applying
		r.open(nil)
	}
}

// A gatedLoop is the loop that a machine is given. It holds the machine's own functions back until
// the log has been applied up to an index: for ever in a replica that is stopped, and otherwise up
// to the latest override, since those functions may be what panics without it.
type gatedLoop struct {
	applier *applier
	opensAt uint64
	held    []func()
}

var _ loop.Loop = (*gatedLoop)(nil)

func (l *gatedLoop) Post(f func()) { l.applier.Post(func() { l.run(f) }) }

func (l *gatedLoop) After(d time.Duration, f func()) { l.applier.After(d, func() { l.run(f) }) }

func (l *gatedLoop) run(f func()) {
	if l.applier.applied.Index >= l.opensAt {
		f()
	} else {
		l.held = append(l.held, f)
	}
}

// release posts the held functions again, for after an override has been applied.
func (l *gatedLoop) release() {
	for _, f := range l.held {
		l.Post(f)
	}
	l.held = nil
}

package replica

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"runtime/debug"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/millrace-io/millrace/internal/platform/loop"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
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
//     the log brings an override; see below.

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
	// Suspect returns a sentence for the operator, and an override that may get past the panic. Either may be empty. It must not use the store.
	Suspect() (advice string, override []byte)
}

// A panicReport describes one panic.
type panicReport struct {
	// entry is the index of the log entry that was being applied, or zero.
	entry          uint64
	cause, suspect string
	override       []byte
	// mayHavePassed says that this replica may have applied the entry earlier, by another build or with other caches.
	mayHavePassed bool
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

	// inherited is the last entry that the node may have applied before this process began.
	inherited uint64
}

// trip records a panic, and chooses the next state.
func (b *breaker) trip(report panicReport, now time.Duration, mayHalt bool) {
	report.mayHavePassed = report.mayHavePassed || report.entry <= b.inherited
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

// neverPassed returns the entry at which the replica has halted, if it is sure never to have applied that, and otherwise zero.
func (b *breaker) neverPassed() uint64 {
	if b.state != halted || b.last.mayHavePassed {
		return 0
	}
	return b.last.entry
}

func (b *breaker) whyNotReady() string {
	if b.state != halted {
		return fmt.Sprintf("has stopped for a moment after repeated panics: %s. %s", b.last.cause, b.last.suspect)
	}
	why := fmt.Sprintf("has halted, because log entry %d makes it panic: %s. %s", b.last.entry, b.last.cause, b.last.suspect)
	if b.last.mayHavePassed {
		why += ". But that entry may have been applied before, so the shard does not go on by itself. " +
			"If the build has changed, go back to the earlier one, since setting aside may undo what clients were told"
	}
	return why
}

// panicked runs on the apply loop, while the panic is being recovered.
func (a *applier) panicked(cause any) {
	report := panicReport{entry: a.applyingIndex, cause: fmt.Sprintf("%.*s", maxCause, fmt.Sprint(cause))}
	report.mayHavePassed = report.entry <= a.ranBefore
	if m, ok := a.machine.(Suspecter); ok {
		report.suspect, report.override = m.Suspect()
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

// An override is a command that a machine runs just before an entry that is already in
// the log, so that this entry no longer panics.
//
// The problem: all replicas must change course alike, while none of them can apply its log.
//
// The invariant: no replica applies the entries after an override unless it ran the override at
// the place that it names.
//
// The steps:
//
//  1. Halted replicas still elect a leader and commit entries. The leader appends the override to
//     the log, naming the entry at which it has halted. It does so only if every replica that it
//     can reach has halted too, because one that has got further may have answered clients.
//     An operator can vouch for the others. The machine's own override needs all replicas to have halted at that entry,
//     and to be sure that they never applied it. One that had it in its log when its process began is not: a sound build may have run it.
//  2. Each replica looks for overrides among the committed entries, even while it is halted. One
//     that finds a new one is reopened, and runs the command before the entry that it names.
//  3. That leaves a marker row, so a checkpoint or a snapshot between the two entries carries it.
//  4. A replica that reaches the override's own entry without the marker panics. It then applies
//     its log again with the override, or halts if its checkpoint is too late for that.
//
// Write sets need no care. A leader makes them only from its own term's first entry on, which comes
// after the override. If the leader has not halted, the override names no entry and runs in its own place.

// overrideFormat is the first byte of an override's entry. The index that it names and the command follow.
const overrideFormat = overrideFormats + record.ClusterVersion

// overrideFormats is followed by one format for each cluster version.
const overrideFormats = 0x79

type override struct {
	// index is that of its own entry, and before that of the entry that it is run before, or zero.
	index, before uint64
	command       []byte
}

func (o override) encode() []byte {
	return append(binary.AppendUvarint([]byte{overrideFormat}, o.before), o.command...)
}

func decodeOverride(e *raftpb.Entry) (_ override, ok bool) {
	if len(e.Data) == 0 || e.Data[0] != overrideFormat {
		return override{}, false
	}
	before, n := binary.Uvarint(e.Data[1:])
	return override{index: e.GetIndex(), before: before, command: e.Data[1+n:]}, true
}

func (o override) markerKey(group uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{tableControl}, group), o.index)
}

// overrides is what a replica's control loop knows of them. It outlives reopenings.
type overrides struct {
	// committed is in the order of the log.
	committed []override
	// searchedTo is the last committed entry that has been looked at.
	searchedTo uint64
	// waiting is the latest that this replica has proposed, and reply its operator's.
	waiting []byte
	reply   Reply
}

// search records the override in a committed entry, and reports whether it is a new one.
func (o *overrides) search(e *raftpb.Entry) bool {
	o.searchedTo = e.GetIndex()
	found, ok := decodeOverride(e)
	if !ok || len(o.committed) > 0 && o.committed[len(o.committed)-1].index >= found.index {
		return false
	}
	o.committed = append(o.committed, found)
	if o.reply != nil && bytes.Equal(o.waiting, found.command) {
		o.reply(&wire.Reply{Response: new(api.Response)})
		o.reply = nil
	}
	return true
}

func (r *Replica) searchForOverride(e *raftpb.Entry) {
	if r.overrides.search(e) {
		r.logger.Warn("an override is in the log", "index", e.GetIndex())
		r.breaker.retry(r.host.Runtime.Now())
	}
}

// tickOverride has a leader log the override that its machine has named.
func (rn *raftNode) tickOverride() {
	b := &rn.replica.breaker
	if b.neverPassed() == 0 || b.last.override == nil {
		return
	}
	mayHavePassed := func(node uint64) bool {
		return !rn.peerTraits[node].hasHaltedAt(b.last.entry) || rn.host.Runtime.Now()-rn.peerHeardAt[node] >= inTouchFor
	}
	if !slices.ContainsFunc(rn.replica.others(), mayHavePassed) {
		rn.serveOverride(b.last.override, func(*wire.Reply) {})
	}
}

// serveOverride runs on a leader, which may be stopped.
func (rn *raftNode) serveOverride(command []byte, reply Reply) {
	o := override{command: command}
	if rn.replica.breaker.state == halted {
		o.before = rn.replica.breaker.last.entry
		for _, node := range rn.replica.others() {
			if rn.peerTraits[node]&hasHalted == 0 && !rn.host.Mesh.Suspect(node) {
				// This usually passes: that replica halts too, takes the lead, or is found to be down.
				reply(&wire.Reply{Response: api.Failure(api.Code_UNAVAILABLE,
					"the replica on node %d is not known to have halted, and may have got past the entry: nothing was done, try again", node)})
				return
			}
		}
	}
	// An override that is still on its way may end the halt, and then this one would come too late.
	settled := o.before == 0 || rn.replica.overrides.searchedTo == rn.appended
	if !settled || !rn.propose(o.encode()) {
		reply(&wire.Reply{Status: wire.Reply_NOT_LEADER})
		return
	}
	rn.replica.overrides.waiting = command
	rn.replica.overrides.reply = reply
	rn.host.wake()
}

// adoptOverrides gives a new applier what the control loop knows.
func (a *applier) adoptOverrides() {
	r := a.replica
	a.knownOverrides = slices.Clone(r.overrides.committed)
	a.gate = gatedLoop{applier: a}
	if r.breaker.stopped() {
		a.gate.opensAt = math.MaxUint64
	} else if n := len(a.knownOverrides); n > 0 {
		a.gate.opensAt = a.knownOverrides[n-1].index
	}
}

// runOverridesBefore runs the overrides that name an entry.
func (a *applier) runOverridesBefore(index uint64) {
	for _, o := range a.knownOverrides {
		if o.before == index {
			a.machine.Apply(Stamp{}, [][]byte{o.command}, nil)
			a.store.Put(o.markerKey(a.replica.ID), []byte{})
		}
	}
}

// applyOverride applies an override's own entry.
func (a *applier) applyOverride(e *raftpb.Entry) {
	o, _ := decodeOverride(e)
	marker := o.markerKey(a.replica.ID)
	switch {
	case o.before == 0:
		a.machine.Apply(Stamp{}, [][]byte{o.command}, nil)
	case a.store.Get(marker) != nil:
		a.store.Delete(marker)
	default:
		panic(fmt.Sprintf("this replica has applied entry %d without the override in entry %d; if it halts for this, empty its node's data folder", o.before, o.index))
	}
	a.gate.release()
}

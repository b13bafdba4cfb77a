package router

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/schema/wire"
)

// Windows.
//
// The problem: an attempt may arrive twice, and after any number of later ones. A copy that was taken after the first
// had been refused would make that refusal untrue.
//
// The invariant: of all the copies of a write, at most one is ever judged by a leader of the term that it names.
//
// The steps:
//
//  1. Only one run of one node ever leads a term. Its router notes that before it lets the replica take a write.
//  2. It keeps a window of each caller's sequence numbers for that term, also when the term is over. The window lets
//     only the first copy pass. The others get no reply, since that could overtake the true one.
//  3. A refusal is final if the call has passed such a window. Any other node, or a later run, has none. Its refusal
//     says only that the leader is elsewhere.
//  4. A term's windows are forgotten together with the note of step 1, and only after the term.
//
// Reads name no term, and have windows on any node. Those only save work, and answer inquiries.
const (
	// maxGaps bounds a window. Beyond it the oldest numbers that have not arrived count as ended.
	maxGaps = 512
	// maxTerms is how many terms of a group have windows.
	maxTerms = 16
	// keepEndedFor is how long a group's windows outlast it, for callers whose catalog is behind.
	keepEndedFor = time.Minute
)

// A window knows which of a caller's attempts have arrived, and which of those are still being served.
type window struct {
	highest uint64
	// gaps has the lower numbers that may still arrive, in order.
	gaps []gap
	// serving has a bit for each number that awaits its reply, in words of 64.
	serving map[uint64]uint64
}

type gap struct{ first, last uint64 }

func (w *window) findGap(sequence uint64) (at int, found bool) {
	at, _ = slices.BinarySearchFunc(w.gaps, sequence, func(g gap, sequence uint64) int { return cmp.Compare(g.last, sequence) })
	return at, at < len(w.gaps) && w.gaps[at].first <= sequence
}

// awaits reports whether admit would let a number pass.
func (w *window) awaits(sequence uint64) bool {
	_, isMissing := w.findGap(sequence)
	return isMissing || sequence > w.highest
}

// admit reports whether a number has come for the first time. It is then being served until answer is called.
func (w *window) admit(sequence uint64) bool {
	if sequence > w.highest {
		if sequence > w.highest+1 {
			w.gaps = append(w.gaps, gap{w.highest + 1, sequence - 1})
		}
		w.highest = sequence
	} else if at, isMissing := w.findGap(sequence); isMissing {
		rest := []gap{{w.gaps[at].first, sequence - 1}, {sequence + 1, w.gaps[at].last}}
		w.gaps = slices.Replace(w.gaps, at, at+1, slices.DeleteFunc(rest, func(g gap) bool { return g.first > g.last })...)
	} else {
		return false
	}
	if len(w.gaps) > maxGaps {
		w.gaps = w.gaps[1:]
	}
	w.serving[sequence/64] |= 1 << (sequence % 64)
	return true
}

func (w *window) serves(sequence uint64) bool { return w.serving[sequence/64]>>(sequence%64)&1 == 1 }

func (w *window) answer(sequence uint64) {
	if rest := w.serving[sequence/64] &^ (1 << (sequence % 64)); rest != 0 {
		w.serving[sequence/64] = rest
	} else {
		delete(w.serving, sequence/64)
	}
}

// windows has all of a router's windows.
type windows struct {
	byCaller map[windowKey]*window
	// groups has every group with a window.
	groups map[uint64]*servedGroup
}

type windowKey struct{ group, term, node, caller uint64 }

type servedGroup struct {
	// led has the latest terms that this run has led.
	led []uint64
	// forgetAt is zero until the group has ended.
	forgetAt time.Duration
}

func newWindows() windows {
	return windows{byCaller: map[windowKey]*window{}, groups: map[uint64]*servedGroup{}}
}

// windowOf returns the window for another node's attempt or inquiry. It returns nil if this run has not led the term
// that it names, and for the pings of a search.
func (r *Router) windowOf(from uint64, call *wire.Call) *window {
	key := windowKey{call.Group, call.Term, cmp.Or(call.Origin, from), call.Caller}
	w := r.windows.byCaller[key]
	if w != nil {
		return w
	}
	g := r.noteTerm(call.Group)
	if call.Caller != 0 && (call.Term == 0 || slices.Contains(g.led, call.Term)) {
		w = &window{serving: map[uint64]uint64{}}
		r.windows.byCaller[key] = w
	}
	return w
}

// noteTerm is step 1.
func (r *Router) noteTerm(group uint64) *servedGroup {
	g := r.windows.groups[group]
	if g == nil {
		g = new(servedGroup)
		r.windows.groups[group] = g
	}
	if term := r.Replicas.LeadsIn(group); term != 0 && !slices.Contains(g.led, term) {
		g.led = append(g.led, term)
	}
	if len(g.led) > maxTerms {
		maps.DeleteFunc(r.windows.byCaller, func(key windowKey, _ *window) bool { return key.group == group && key.term == g.led[0] })
		g.led = g.led[1:]
	}
	return g
}

// forgetEnded drops the windows of the groups that have been over for a while.
func (ws *windows) forgetEnded(now time.Duration, isOver func(group uint64) bool) {
	before := len(ws.groups)
	maps.DeleteFunc(ws.groups, func(group uint64, g *servedGroup) bool {
		if !isOver(group) {
			return false
		}
		g.forgetAt = cmp.Or(g.forgetAt, now+keepEndedFor)
		return now >= g.forgetAt
	})
	if len(ws.groups) < before {
		maps.DeleteFunc(ws.byCaller, func(key windowKey, _ *window) bool { return ws.groups[key.group] == nil })
	}
}

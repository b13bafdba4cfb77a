package mesh

import (
	"sync"
	"sync/atomic"
	"time"
)

// Races between two paths.
//
// The problem: most labels take one path, and their sender cannot see a slow or broken relay beyond its own links.
// The pings and inquiries that follow take both paths, and so show nothing wrong.
//
// The steps:
//
//  1. The two copies of an Urgent label have one number, and each says which path it takes.
//  2. The receiver notes whether the second path has won the latest race by more than raceMargin.
//  3. It says so in its own Urgent labels and direct frames, and the sender's ordinary labels then take that path.
//
// This costs no message, and trouble itself causes Urgent ones.
const (
	// raceMargin favours the first path, which is never the longer. It is about two hops.
	raceMargin = 10 * time.Millisecond
	// A number that is further behind than oldestRace is from another run of its sender.
	oldestRace = 1 << 10
)

// A raceEntry has the number of a race in its upper bits. The lowest is set for the copy on the second path.
type raceEntry uint16

const onSecondPath raceEntry = 1

// races are those between this node and one other, in both directions. They are safe on any goroutine.
type races struct {
	// begun counts ours, and takesSecond is the other node's verdict on them.
	begun       atomic.Uint32
	takesSecond atomic.Bool

	// The rest is about its races. The mutex is for writers.
	mu sync.Mutex
	// latest is the first entry of the newest. If leadingSince is not zero, the first path has yet to bring the entry awaited.
	latest, awaited raceEntry
	hasBegun        bool
	leadingSince    moment
	secondHasWon    atomic.Bool
}

// begin returns the entry of a new race for the first path. The numbers of each boot begin elsewhere.
func (r *races) begin(boot uint64) raceEntry { return raceEntry(uint64(r.begun.Add(1))+boot) << 1 }

// prefersSecond is the verdict of step 2.
func (r *races) prefersSecond(now time.Duration) bool {
	since := r.leadingSince.get()
	return r.secondHasWon.Load() || since != 0 && now-since > raceMargin
}

// finish takes an entry that has arrived, and the verdict that has come with it.
func (r *races) finish(e raceEntry, takeSecond bool, now time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	since := r.leadingSince.get()
	if isLate := now-since > raceMargin; since != 0 && (isLate || e == r.awaited) {
		r.secondHasWon.Store(isLate)
		r.leadingSince.set(0)
	}
	first := e &^ onSecondPath
	if behind := (r.latest - first) >> 1; behind < oldestRace && r.hasBegun {
		return // Its verdict may be out of date too.
	}
	r.hasBegun = true
	r.latest = first
	setFlag(&r.takesSecond, takeSecond)
	switch {
	case e == first:
		setFlag(&r.secondHasWon, false)
		r.leadingSince.set(0)
	case r.leadingSince.get() == 0:
		r.awaited = first
		r.leadingSince.set(max(1, now))
	}
}

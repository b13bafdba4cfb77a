package shardhost

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/platform/loop"
	"github.com/millrace-io/millrace/internal/shard"
)

const (
	// Timers are counted by slots of their due times. A start is judged by the slotsAround before and after each of its own.
	slotLength, slotsAround = 250 * time.Millisecond, 120
	// stepsPerSlot is the part of a slot that the steps can count on.
	stepsPerSlot = slotLength * 4 / 5
	// These bound a ledger's memory, and the time that it takes to judge a start.
	maxCountedSites, maxSlots, maxJudgedTimers = 64, 4096, 16
)

// A stepLedger refuses the starts whose timers lead to more steps than the shard can run in time.
//
// The problem: the bookings are a sample, are weighed by the meter, and know nothing of the starts that are on their way. That
// is too coarse where a few dozen steps fill the 5 s, because they are costly or the machine is slow.
//
// So the timers of such sites are counted one by one, and weighed by the time that their rehearsals took. A start is judged as
// it is about to be logged, and its timers count from then on. The apply loop keeps the ledger, and the control loop asks it.
type stepLedger struct {
	runtime loop.Runtime
	budget  *PreviewBudget
	// inUse spares a shard without such sites the lock.
	inUse atomic.Bool
	mu    sync.Mutex
	sites map[shard.TimerSite]*countedSite
}

type countedSite struct {
	process uint64
	model   *bpmn.Process
	// each is the time for the steps after one timer.
	each time.Duration
	// timers is by slot.
	timers map[int64]int
	// doubtedUntil is a while after it last got a start refused.
	doubtedUntil time.Duration
}

func slotOf(due int64) int64 { return due / slotLength.Milliseconds() }

func (s *countedSite) add(due int64) {
	for fewest := 1; len(s.timers) >= maxSlots; fewest *= 2 {
		maps.DeleteFunc(s.timers, func(_ int64, count int) bool { return count <= fewest })
	}
	s.timers[slotOf(due)]++
}

func (s *countedSite) note(change shard.TimerChange) {
	if change.Removed {
		countDown(s.timers, slotOf(change.Due))
	} else {
		s.add(change.Due)
	}
}

// open begins to count a site's timers, from those among a commit's changes on. It reports false if there is no room.
func (l *stepLedger) open(at shard.TimerSite, site *countedSite, changes []shard.TimerChange) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.sites) == maxCountedSites {
		return false
	}
	site.timers = map[int64]int{}
	for _, change := range changes {
		if change.TimerSite == at {
			site.note(change)
		}
	}
	l.sites[at] = site
	l.inUse.Store(true)
	return true
}

// review lets a function change each site, and say whether that is still to be counted.
func (l *stepLedger) review(keep func(shard.TimerSite, *countedSite) bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(l.sites, func(at shard.TimerSite, site *countedSite) bool { return !keep(at, site) })
	l.inUse.Store(len(l.sites) > 0)
}

func (l *stepLedger) clear() {
	l.review(func(shard.TimerSite, *countedSite) bool { return false })
}

// committed must be called before the commit's starts are answered, which ends their reservations.
func (l *stepLedger) committed(changes []shard.TimerChange) {
	if !l.inUse.Load() {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, change := range changes {
		if site := l.sites[change.TimerSite]; site != nil {
			site.note(change)
		}
	}
}

// reserve counts the first timers of a start until release is called, or reports that they do not fit. release may be nil.
func (l *stepLedger) reserve(command []byte) (release func(), ok bool) {
	if !l.inUse.Load() {
		return nil, true
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	now := l.runtime.Now()
	definition := Classify(command).Flow.Source
	var doubted *countedSite
	for at, site := range l.sites {
		if at.Definition == definition && (doubted == nil || site.doubtedUntil > doubted.doubtedUntil) {
			doubted = site
		}
	}
	if doubted == nil {
		return nil, true
	}
	if !l.budget.allows(doubted.process, now) {
		return nil, now >= doubted.doubtedUntil
	}
	timers, work := preview(doubted.model, command, l.runtime.Wall().UnixMilli())
	defer func() { l.budget.charge(doubted.process, work, now) }()
	var wanted []reservation
	for _, timer := range timers {
		r := reservation{l.sites[shard.TimerSite{Definition: definition, Element: timer.Element}], timer.Due}
		if r.site == nil {
			continue
		}
		if len(wanted) == 0 || r != wanted[len(wanted)-1] && len(wanted) < maxJudgedTimers {
			work += len(l.sites) * 2 * slotsAround
			if !l.hasRoom(r.site.process, slotOf(r.due)) {
				r.site.doubtedUntil = now + suspectFor
				return nil, false
			}
		}
		wanted = append(wanted, r)
	}
	return l.hold(wanted), true
}

type reservation struct {
	site *countedSite
	due  int64
}

func (l *stepLedger) hold(reservations []reservation) (release func()) {
	for _, r := range reservations {
		r.site.add(r.due)
	}
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		for _, r := range reservations {
			countDown(r.site.timers, slotOf(r.due))
		}
	}
}

// hasRoom reports whether the shard keeps up around a slot, or else the process has only a small part in that.
func (l *stepLedger) hasRoom(process uint64, slot int64) bool {
	var all, own stepsAround
	processes := map[uint64]bool{process: true}
	for _, site := range l.sites {
		for n := range all {
			steps := site.each * time.Duration(site.timers[slot-slotsAround+int64(n)])
			all[n] += steps
			if site.process == process {
				own[n] += steps
			} else if steps > 0 {
				processes[site.process] = true
			}
		}
	}
	return all.worstBacklog() < fireWithin || own.worstBacklog() < fireWithin/time.Duration(minShare*len(processes))
}

// stepsAround has the time for the steps of the slots around one.
type stepsAround [2*slotsAround + 1]time.Duration

// worstBacklog returns how far the shard is behind at most, from the middle slot until it has caught up.
func (s *stepsAround) worstBacklog() (worst time.Duration) {
	var backlog time.Duration
	for n, steps := range s {
		backlog = max(0, backlog-stepsPerSlot)
		if n > slotsAround && backlog == 0 {
			break
		}
		backlog += steps
		if n >= slotsAround {
			worst = max(worst, backlog)
		}
	}
	return worst
}

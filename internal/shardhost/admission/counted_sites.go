package admission

import (
	"maps"
	"time"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/shard"
	"github.com/millrace-io/millrace/internal/shardhost/term"
)

const (
	// Timers are counted by slots of their due times. A start is judged by the slotsAround before and after each of its own.
	slotLength, slotsAround = 250 * time.Millisecond, 120
	// stepsPerSlot is the part of a slot that the steps can count on.
	stepsPerSlot = slotLength * 4 / 5
	// These bound the memory, and the time that it takes to judge a start.
	maxCountedSites, maxSlots, maxJudgedTimers = 64, 4096, 16
)

// A countedSite has timers that lead to steps of which a few dozen fill the 5 s, because they are costly or the machine is slow.
//
// The timer histogram is too coarse for those: it is sampled, is weighed by the meter, and knows nothing of the starts that are on their
// way. So the Gate counts such timers one by one, from when their starts are logged, and weighs them by the time that their dry runs took.
type countedSite struct {
	process uint64
	model   *bpmn.Process
	// each is the time for the steps after one timer.
	each time.Duration
	// timers is by slot.
	timers map[int64]int
	// suspectUntil is a while after it last got a start refused.
	suspectUntil time.Duration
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
		term.CountDown(s.timers, slotOf(change.Due))
	} else {
		s.add(change.Due)
	}
}

// openSite begins to count a site's timers, from those among a commit's changes on. It reports false if there is no room.
func (g *Gate) openSite(at shard.TimerSite, site *countedSite, changes []shard.TimerChange) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.sites) == maxCountedSites {
		return false
	}
	site.timers = map[int64]int{}
	for _, change := range changes {
		if change.TimerSite == at {
			site.note(change)
		}
	}
	g.sites[at] = site
	g.inUse.Store(true)
	return true
}

// reviewSites lets a function change each site, and say whether that is still to be counted.
func (g *Gate) reviewSites(keep func(shard.TimerSite, *countedSite) bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	maps.DeleteFunc(g.sites, func(at shard.TimerSite, site *countedSite) bool { return !keep(at, site) })
	g.noteUse()
}

// Committed must be called before the commit's starts are answered, which ends their reservations.
func (g *Gate) Committed(changes []shard.TimerChange) {
	if !g.inUse.Load() {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, change := range changes {
		if site := g.sites[change.TimerSite]; site != nil {
			site.note(change)
		}
	}
}

// countedModel returns the model of a definition that has counted sites, and until when a start without a preview is refused for their sake.
func (g *Gate) countedModel(definition uint64) (model *bpmn.Process, suspectUntil time.Duration) {
	for at, site := range g.sites {
		if at.Definition == definition {
			model = site.model
			suspectUntil = max(suspectUntil, site.suspectUntil)
		}
	}
	return model, suspectUntil
}

// count is the part of reserve for the counted sites. It adds its own work to that of the preview.
func (g *Gate) count(definition uint64, timers []process.PreviewedTimer, work *int) (release func(), ok bool) {
	var wanted []reservation
	for _, timer := range timers {
		r := reservation{g.sites[shard.TimerSite{Definition: definition, Element: timer.Element}], timer.Due}
		if r.site == nil {
			continue
		}
		if len(wanted) == 0 || r != wanted[len(wanted)-1] && len(wanted) < maxJudgedTimers {
			*work += len(g.sites) * 2 * slotsAround
			if !g.hasRoom(r.site.process, slotOf(r.due)) {
				r.site.suspectUntil = g.replica.Runtime.Now() + suspectFor
				return nil, false
			}
		}
		wanted = append(wanted, r)
	}
	if len(wanted) == 0 {
		return nil, true
	}
	return g.addReservations(wanted), true
}

type reservation struct {
	site *countedSite
	due  int64
}

func (g *Gate) addReservations(reservations []reservation) (release func()) {
	for _, r := range reservations {
		r.site.add(r.due)
	}
	return func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		for _, r := range reservations {
			term.CountDown(r.site.timers, slotOf(r.due))
		}
	}
}

// hasRoom reports whether the shard keeps up around a slot, or else the process has only a small part in that.
func (g *Gate) hasRoom(owner uint64, slot int64) bool {
	var all, own stepsAround
	processes := map[uint64]bool{owner: true}
	for _, site := range g.sites {
		for n := range all {
			steps := site.each * time.Duration(site.timers[slot-slotsAround+int64(n)])
			all[n] += steps
			if site.process == owner {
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

package bench

import (
	"fmt"
	"os"
	"time"
)

// A population is a named set of residents that is loaded once and serves many runs. Nobody keeps its
// keys. All that a resident was sent follows from the name and its number, and repeating its start gives
// the key again. If the resident had been lost, that would start it anew, which its journal would show.

// A span is a series of items, of which this generator has every nth.
type span struct {
	role         role
	first, count int
}

func (s span) last(count int) span {
	count = min(count, s.count)
	return span{s.role, s.first + s.count - count, count}
}

// shareOf returns this generator's part of every nth item of a span, without their keys.
func (r *run) shareOf(s span, nth int) *cohort {
	// Each run takes another sample.
	skip := int(r.idSalt % uint64(nth))
	size := (s.count - skip + nth - 1) / nth
	return &cohort{role: s.role, first: s.first + skip + r.cfg.Generator*nth, step: nth * r.cfg.Generators, keys: make([]int64, r.cfg.share(size))}
}

// sampleStep says of how many residents one is read.
func (r *run) sampleStep() int {
	if total, _ := r.residents(); total > mostJournals {
		return sampleEvery
	}
	return 1
}

func (r *run) residentSpans() (forCustoms, onTimers span) {
	total, timed := r.residents()
	return span{waiting, 0, total - timed}, span{parked, 0, timed}
}

// locate fills in the keys of a cohort of the population.
func (r *run) locate(c *cohort) *cohort {
	r.each("finding instances", len(c.keys), func(i int) { c.keys[i] = r.keyOf(c.item(i)) })
	return c
}

func (r *run) keyOf(it item) int64 {
	repeat := r.startRequest(it, time.Now(), true)
	attempt := repeat.attempt
	repeat.attempt = func(d endpoint) (int64, error) { return attempt(inDoubtEndpoint{d}) }
	key, _ := r.send(unmeasured(), repeat)
	return key
}

// startedEarlier reports whether an instance was there before the population was looked for.
func (r *run) startedEarlier(started time.Time) bool {
	return started.Before(r.populationFound.Add(r.cfg.ClockSkew))
}

// auditLocated is audit for a cohort whose keys locate gave.
func (r *run) auditLocated(m *meter, c *cohort, s stage, passed func(got reading)) {
	r.audit(m, c, s, func(i int, got reading) {
		if r.startedEarlier(got.started) {
			passed(got)
		} else {
			r.wrong(c.item(i), "it was lost: the repeat of its start made instance %d at %s", c.keys[i], got.started)
		}
	})
}

// requireLoaded ends the run unless the last item of a span is there, since the flags are then not those of the load.
func (r *run) requireLoaded(s span, at stage) {
	if s.count == 0 || r.ctx.Err() != nil {
		return
	}
	last := r.locate(&cohort{role: s.role, first: s.first + s.count - 1, keys: make([]int64, 1)})
	events, err := r.readJournal(r.reader, last.keys[0], nil)
	// If the repeat has only now started it, no worker has booked it.
	got, mismatch := r.story(last.item(0), at).read(events)
	if err == nil && mismatch == nil && got.reached(at) {
		return
	}
	r.abort(fmt.Errorf("population %q lacks %s: load it first, with the same sizes and times", r.cfg.Population, r.trackingNumber(last.item(0))))
}

// findPopulation takes the place of loading. It returns the totals from before the run.
func (r *run) findPopulation() totals {
	r.together(0)
	r.populationFound = time.Now()
	forCustoms, onTimers := r.residentSpans()
	before := decided(r, func() totals {
		r.requireLoaded(forCustoms, resting)
		r.requireLoaded(onTimers, loaded)
		return r.readTotals()
	})
	popular := r.locate(&cohort{role: waiting, step: 1, keys: make([]int64, min(muchWatched, forCustoms.count))})
	for i, key := range popular.keys {
		r.watched.offer(popular.item(i), key)
	}
	return before
}

// checkPopulation reads the residents or a sample of them, finishes one in a hundred, and compares the totals.
func (r *run) checkPopulation(m *meter, before totals) {
	forCustoms, onTimers := r.residentSpans()
	if os.Getenv("MILLRACE_NO_RESIDENTS") == "" {
		counted := func(reading) { m.add(countResidents, 1) }
		step := r.sampleStep()
		r.auditLocated(m, r.locate(r.shareOf(onTimers, step)), loaded, counted)
		sample := r.locate(r.shareOf(forCustoms, step))
		// The timers in these journals fired during earlier runs.
		earlier := newMeter()
		r.auditLocated(earlier, sample, resting, counted)
		m.add(countJournals, int(earlier.Counts[countJournals]))
		cleared := sample.part(int(r.idSalt%uint64(sampleEvery/step)), sampleEvery/step)
		r.clearResidents(cleared)
		r.pending.Wait()
		r.auditCleared(m, cleared, func() { m.add(countResidentsEnded, 1) })
	}
	acknowledged := r.sum(r.shipmentsAcknowledged())
	if r.cfg.Generator == 0 {
		r.compareTotals(before[shipmentProcess], r.readTotals()[shipmentProcess], acknowledged)
		m.add(countTotals, 1)
	}
}

// auditCleared checks that residents have finished. The lateness of those that an earlier run finished is not this run's.
func (r *run) auditCleared(m *meter, c *cohort, passed func()) {
	all := newMeter()
	r.auditLocated(all, c, finished, func(got reading) {
		passed()
		if r.startedEarlier(got.cleared) {
			return
		}
		for _, late := range got.lateness {
			m.time(timerLate, late)
		}
	})
	m.add(countJournals, int(all.Counts[countJournals]))
	m.add(countEarlyTimers, int(all.Counts[countEarlyTimers]))
}

func (r *run) shipmentsAcknowledged() (count int) {
	for _, c := range r.cohorts {
		if !c.role.isShipment() || r.start(c.item(0)).ProcessID != shipmentProcess {
			continue
		}
		for _, key := range c.keys {
			if key > 0 {
				count++
			}
		}
	}
	return count
}

func (r *run) compareTotals(before, after processTotals, acknowledged int) {
	total, timed := r.residents()
	r.say("TOTALS acknowledged %d before %+v after %+v", acknowledged, before, after)
	if made := after.Started - before.Started; made != acknowledged {
		r.wrongAbout("the totals", "%d starts of shipments were acknowledged, but there are %d more than before", acknowledged, made)
	}
	if after.At[onHold] < timed || after.At[awaitCustoms]+after.Completed < total-timed {
		r.wrongAbout("the totals", "there are %d residents, %d of them on timers, but the shipments count %+v", total, timed, after)
	}
}

package bench

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// callsPerEndpoint bounds the closed loops that load and audit.
	callsPerEndpoint = 512
	// residentsOnTimers is the percentage that does not wait for customs.
	residentsOnTimers = 15
	// tailLength is how many of the last instances stand for a cohort in a wait for it.
	tailLength = 200
	// enoughToTime is the fewest residents whose loading says how fast starts can go.
	enoughToTime = 10_000
)

// What a cohort holds in place of a key.
const (
	notSent = 0
	refused = -1
)

// A cohort is this generator's record of a series of items: eight bytes each.
type cohort struct {
	role        role
	first, step int
	// modulus, unless it is zero, makes the numbers wrap around.
	modulus int
	// keys has the key that each item was acknowledged with, or notSent or refused.
	keys []int64
}

func (c *cohort) item(i int) item {
	number := c.first + i*c.step
	if c.modulus > 0 {
		number %= c.modulus
	}
	return item{c.role, number}
}

// part takes every nth item, from the one at index from.
func (c *cohort) part(from, nth int) *cohort {
	p := &cohort{role: c.role, first: c.item(from).number, step: c.step * nth, modulus: c.modulus}
	for i := from; i < len(c.keys); i += nth {
		p.keys = append(p.keys, c.keys[i])
	}
	return p
}

// tail takes the items from the last few that were acknowledged on.
func (c *cohort) tail() *cohort {
	from := len(c.keys)
	for found := 0; from > 0 && found < tailLength; {
		from--
		if c.keys[from] > 0 {
			found++
		}
	}
	return c.part(from, 1)
}

// newCohort takes this generator's next size numbers of a role.
func (r *run) newCohort(role role, size int) *cohort {
	c := &cohort{role: role, first: r.cfg.Generator, step: r.cfg.Generators, keys: make([]int64, size)}
	for _, earlier := range r.cohorts {
		if earlier.role == role {
			c.first = earlier.item(len(earlier.keys)).number
		}
	}
	r.cohorts = append(r.cohorts, c)
	return c
}

// each calls do for every index below count, many at a time, and shows progress.
func (r *run) each(doing string, count int, do func(i int)) {
	var next, done atomic.Int64
	defer every(progressInterval, func() { r.say("%s: %d of %d", doing, done.Load(), count) })()
	var callers sync.WaitGroup
	for range min(count, callsPerEndpoint*len(r.endpoints)) {
		callers.Go(func() {
			for i := int(next.Add(1)) - 1; i < count && r.ctx.Err() == nil; i = int(next.Add(1)) - 1 {
				do(i)
				done.Add(1)
			}
		})
	}
	callers.Wait()
}

// load starts a cohort as fast as the cluster takes it, off the clock, and waits
// until the part of it that awaited picks is in place.
func (r *run) load(what string, c *cohort, awaited func(*cohort) *cohort) {
	if len(c.keys) == 0 {
		return
	}
	r.say("loading %s", what)
	offClock := unmeasured()
	r.withWorkers(offClock, []string{bookCarrier}, nil, func() {
		r.each("loading "+what, len(c.keys), func(i int) {
			if it := c.item(i); it.role != listening || r.audience(r.signalFor(it)) > 0 {
				c.keys[i], _ = r.send(offClock, r.startRequest(it, time.Now(), true))
			}
		})
		r.await(awaited(c), loaded)
	})
}

func whole(c *cohort) *cohort { return c }

// spread takes a sample that would show a shard whose jobs have fallen behind.
func spread(c *cohort) *cohort { return c.part(max(0, len(c.keys)-1)%sampleEvery, sampleEvery) }

// residents returns how many there are in the whole cluster, and how many of those are on timers.
func (r *run) residents() (total, timed int) {
	total = r.cfg.Residents * len(r.servers.all)
	return total, total * residentsOnTimers / 100
}

func (r *run) loadResidents() (forCustoms, onTimers *cohort) {
	total, timed := r.residents()
	began := time.Now()
	onTimers = r.newCohort(parked, r.cfg.share(timed))
	forCustoms = r.newCohort(waiting, r.cfg.share(total-timed))
	// Every generator must watch the same hundred. Their starts are safe to repeat.
	popular := &cohort{role: waiting, step: 1, keys: make([]int64, min(muchWatched, total-timed))}
	r.load("the much-watched residents", popular, whole)
	for i, key := range popular.keys {
		r.watched.offer(popular.item(i), key)
	}
	r.load("residents on timers", onTimers, spread)
	r.load("residents that wait for customs", forCustoms, spread)
	if total >= enoughToTime {
		r.loadRate = float64(total) / time.Since(began).Seconds()
		r.say("loaded %d residents, %.0f a second", total, r.loadRate)
	}
	return forCustoms, onTimers
}

// finishResidents checks that the residents are where they were left, and that
// one in a hundred of those waiting still finishes.
func (r *run) finishResidents(m *meter, forCustoms, onTimers *cohort) {
	for _, c := range []*cohort{forCustoms, onTimers} {
		r.audit(m, c, loaded, func(int, reading) { m.add(countResidents, 1) })
	}
	cleared := forCustoms.part(0, sampleEvery)
	r.clearResidents(cleared)
	r.pending.Wait()
	r.audit(m, cleared, finished, func(int, reading) { m.add(countResidentsEnded, 1) })
}

// clearResidents sends residents their message.
func (r *run) clearResidents(cleared *cohort) {
	offClock := unmeasured()
	r.each("clearing residents", len(cleared.keys), func(i int) { _, _ = r.send(offClock, r.clearanceRequest(cleared.item(i), time.Now())) })
}

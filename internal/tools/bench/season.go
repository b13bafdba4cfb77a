package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/millrace-io/millrace/client"
)

// A season is the main job as a customer has it: every step finds its shipment on the disk, and data expires as fast
// as it is written. These settings are fixed, like the main job's; see journal/2027-01-10-season.md.
const (
	// SeasonWait is how long a shipment waits for its job's result, its message and each timer. It is also the retention,
	// the dedup window and a message's time to live, and the shipments that start within it are a generation.
	SeasonWait = 40 * time.Second
	// waitsInLife come before a shipment's end, and so many generations pass before the second one has expired.
	waitsInLife, unjudgedGenerations = 4, waitsInLife + 1 + 2
	// One shipment in stayEvery stays behind as a resident, and another resident gets a message in its place.
	stayEvery = 5
	// The timers of the residents fall due evenly over so many waits from their loading.
	residentTimerWaits = 90

	// SeasonResidents for each of three or more nodes fill storesPerMemory times seasonMemory.
	SeasonResidents = 1_100_000
	storesPerMemory = 10
	seasonMemory    = 256 << 20

	// checkAfter is the time from a shipment's planned end to the reading of its journal.
	checkAfter = time.Second
)

// residentHold is the first timer of a season's resident, in whole seconds.
func (w *workload) residentHold(it item) time.Duration {
	seconds := uint64((residentTimerWaits * w.wait).Seconds())
	return time.Duration(1+it.random(w.originOf(it).contentSalt, stepEarly).Uint64()%seconds) * time.Second
}

// A seasonRun has what lasts from one trial to the next.
type seasonRun struct {
	*run
	// booking has the keys of the jobs that are being worked on or have just been, so that one which is handed out again is taken on once.
	booking sync.Map
	// checked counts the instances whose journal was asked for at their end.
	checked atomic.Int64
	// nextExpiry spaces the shipments whose expiry is watched.
	nextExpiry atomic.Int64

	mu sync.Mutex
	// residents wait for customs. The key of one from an earlier load is notSent until it is needed.
	residents []resident
	// draws are the places among them that this trial's messages go to.
	draws []int
}

type resident struct {
	item
	key int64
}

// measureSeason takes the place of run.measure's own loading and checks, for which nothing may expire.
func (r *run) measureSeason() *meter {
	s := &seasonRun{run: r}
	var earlier []int64
	var forCustoms, onTimers *cohort
	if r.cfg.Population == "" {
		earlier = r.earlierInstances()
		r.overStream(func() { forCustoms, onTimers = r.loadResidents() })
		onTimers = onTimers.part(0, r.sampleStep())
	} else {
		r.findPopulation()
		waiting, timed := r.residentSpans()
		forCustoms = r.shareOf(waiting, 1)
		onTimers = r.locate(r.shareOf(timed, r.sampleStep()))
	}
	for i, key := range forCustoms.keys {
		if it := forCustoms.item(i); it.number >= muchWatched {
			s.residents = append(s.residents, resident{it, key})
		}
	}
	if len(s.residents) == 0 {
		r.abort(fmt.Errorf("a season needs more than %d residents that wait for customs: raise --residents", muchWatched))
		return newMeter()
	}

	plainRate := s.beginExpiry()
	r.season = s
	m := r.measureAtRateOrScore(s.conduct)
	if plainRate > 0 {
		m.sample(shareOfShipments, r.rate/plainRate)
	}
	s.checkResidents(m, onTimers)
	if r.cfg.Population == "" {
		r.census(m, earlier)
	}
	return m
}

// beginExpiry shortens the retention of the run's own nodes, and restarts them cold. Before a search it returns the rate that
// they hold of the main job, whose journals must not expire.
func (s *seasonRun) beginExpiry() (plainRate float64) {
	own := s.servers.own
	if own == nil {
		return 0
	}
	if s.cfg.Rate == 0 {
		s.plain = true
		plainRate, _ = s.search(s.shipmentTrial, holdDuration)
		s.plain = false
		s.cfg.Guess = plainRate / 2
	}
	d := newRESTEndpoint(s.servers.login, s.servers.http[0])
	defer d.Close()
	settings := object{"retention": s.wait.Milliseconds(), "dedupWindow": s.wait.Milliseconds()}
	if status, answer, err := d.exchangeBy(s.ctx, http.MethodPatch, "/api/v1/settings", "", settings); err != nil || status/100 != 2 {
		s.abort(errors.Join(err, fmt.Errorf("shortening the retention gave %d: %s", status, answer)))
	}
	s.restartOwn(own.RestartCold)
	return plainRate
}

// conduct offers a rate for the generations that are not judged, and then for whole ones that cover the duration.
func (s *seasonRun) conduct(rate float64, duration time.Duration) *meter {
	judged := int((duration + s.wait - 1) / s.wait)
	all := newMeter()
	all.Duration = time.Duration(unjudgedGenerations+judged) * s.wait
	arrivals := s.newSchedule(rate, all.Duration)
	c := s.newCohort(travelling, arrivals.count())
	s.draw(len(c.keys)/stayEvery + 1)
	s.checked.Store(0)
	all.generations = newGenerations(all, s.wait, judged)

	m := newMeter()
	s.withWorkers(all, []string{bookCarrier}, nil, func() {
		before := s.startClock(all, s.cfg.StartAt)
		all.generations.begin(m)
		s.say("offering %.0f a second for %s, of which the last %s are judged", rate, all.Duration, m.Duration)
		var drivers sync.WaitGroup
		drivers.Go(func() { s.followGenerations(all.generations, before) })
		drivers.Go(func() {
			if s.sleepUntil(m.Start) {
				s.measureLoad(m, s.gauges())
			}
		})
		s.offerStarts(all, arrivals, c, nil)
		drivers.Wait()
		s.say("seeing the last shipments to their end")
		s.await(c.tail(), loaded)
	})
	all.generations.sumUp(m)

	if s.cfg.Generators == 1 || s.rendezvous != nil {
		accepted := s.sum(int(all.Counts[countAccepted]))
		checked := s.sum(int(s.checked.Load()))
		if checked < accepted && s.sound() {
			s.wrongAbout("the totals", "%d starts were acknowledged, but only %d of them got their job", accepted, checked)
		}
	}
	return m
}

// draw chooses the residents of a trial evenly, and finds their keys while that does no harm.
func (s *seasonRun) draw(count int) {
	source := rand.New(rand.NewPCG(s.contentSalt, uint64(len(s.cohorts))))
	s.draws = make([]int, count)
	for i := range s.draws {
		s.draws[i] = source.IntN(len(s.residents))
	}
	s.findKeys(s.draws)
}

func (s *seasonRun) findKeys(places []int) {
	s.each("finding residents", len(places), func(i int) {
		s.mu.Lock()
		found := s.residents[places[i]]
		s.mu.Unlock()
		if found.key == notSent {
			found.key = s.keyOf(found.item)
			s.mu.Lock()
			s.residents[places[i]] = found
			s.mu.Unlock()
		}
	})
}

// replace makes a shipment a resident, and returns the one whose place it takes.
func (s *seasonRun) replace(staying resident) (leaving resident) {
	s.mu.Lock()
	defer s.mu.Unlock()
	place := s.draws[0]
	s.draws = append(s.draws[1:], place) // A generator may get more than its share of the jobs.
	leaving, s.residents[place] = s.residents[place], staying
	return leaving
}

// book works on a job for one wait. The worker goes on taking others meanwhile.
func (s *seasonRun) book(all *meter, it item, job *client.Job, result client.CompleteJobRequest) {
	if _, again := s.booking.LoadOrStore(job.Key, nil); !again {
		s.later(s.wait, func(planned time.Time) {
			s.complete(all, it, job, result, planned, func() {
				// The reply of a poll that came before the completion may not have been read yet.
				s.later(s.wait, func(time.Time) { s.booking.Delete(job.Key) })
			})
		})
	}
}

// carryOn plans the rest of a shipment that has just been booked.
func (s *seasonRun) carryOn(all *meter, it item, key int64) {
	s.later(s.wait/2, func(planned time.Time) { s.lookUp(all, it, key, planned) })
	s.later(s.wait, func(planned time.Time) {
		if it.number/s.generators%stayEvery == 0 {
			leaving := s.replace(resident{it, key})
			s.clear(all, leaving.item, leaving.key, planned)
		} else {
			s.clear(all, it, key, planned)
		}
	})
}

// clear sends the message of a shipment or a resident, and plans the rest.
func (s *seasonRun) clear(all *meter, it item, key int64, planned time.Time) {
	s.post(all, s.clearanceRequest(it, planned), onSuccess(func() {
		end := time.Now().Add(2 * s.wait)
		s.watchSome(all.generations.at(end), it, key, time.Time{})
		s.later(s.wait*3/2, func(planned time.Time) { s.lookUp(all, it, key, planned) })
		s.later(2*s.wait+checkAfter, func(time.Time) {
			s.pending.Go(func() { s.check(all.generations, it, key, end) })
		})
	}))
}

// check compares the journal of an instance that should have ended with what was sent.
func (s *seasonRun) check(g *generations, it item, key int64, end time.Time) {
	s.checked.Add(1)
	_, got, err := s.follow(it, key, finished, newVigil())
	if client.CodeOf(err) == client.CodeNotFound && time.Since(end) > s.wait {
		g.whole.add(countUnread, 1)
		return
	}
	if err != nil {
		s.wrong(it, "the journal of instance %d: %v", key, err)
		return
	}
	m := g.at(got.ended)
	m.add(countJournals, 1)
	m.completed(got.ended)
	m.trend(transit, got.ended, got.ended.Sub(got.cleared))
	for _, late := range got.lateness {
		s.timerFired(m, it, late)
	}
	// The job of a resident was done long ago, and at once.
	if it.role == travelling && got.ended.Sub(got.started) < (waitsInLife+1)*s.wait {
		m.trend(jobWait, got.ended, got.jobWaits[0]-s.wait)
	}
	if spaced(&s.nextExpiry) {
		due := got.ended.Add(s.wait)
		s.watchExpiry(g.at(due), it, key, due)
	}
}

// watchExpiry sees that an instance is kept until it is due, and times how long it stays after that.
// So an engine gains nothing by putting its sweeps off.
func (s *seasonRun) watchExpiry(m *meter, it item, key int64, due time.Time) {
	for look := due.Add(-earlyLook - s.cfg.ClockSkew); s.sleepUntil(look); look = time.Now().Add(expiryLookGap + time.Since(due)/10) {
		_, err := ask(s.run, func(ctx context.Context) (client.Journal, error) { return s.reader.Journal(ctx, key, 1, 1) })
		late := time.Since(due)
		gone := client.CodeOf(err) == client.CodeNotFound
		switch {
		case gone && late < -earlyLook/2-s.cfg.ClockSkew:
			s.wrong(it, "instance %d was gone %s before its retention ended: it must be %s", key, -late, s.wait)
			return
		case gone:
			m.time(expiryLate, late)
			return
		case late > stallTimeout:
			s.abort(fmt.Errorf("instance %d is kept for too long: the cluster's retention must be %s", key, s.wait))
		}
	}
}

const expiryLookGap = 500 * time.Millisecond

// checkResidents reads those that wait for customs, and those on timers, or a sample of each.
func (s *seasonRun) checkResidents(m *meter, onTimers *cohort) {
	var sample []int
	for place := 0; place < len(s.residents); place += s.sampleStep() {
		sample = append(sample, place)
	}
	s.findKeys(sample)
	v := newVigil()
	read := func(it item, key int64) reading {
		_, got, err := s.follow(it, key, loaded, v)
		if err != nil {
			s.wrong(it, "the journal of instance %d: %v", key, err)
		}
		m.add(countResidents, 1)
		return got
	}
	s.each("reading residents", len(sample), func(i int) { read(s.residents[sample[i]].item, s.residents[sample[i]].key) })
	s.each("reading residents on timers", len(onTimers.keys), func(i int) {
		it := onTimers.item(i)
		asked := time.Now()
		got := read(it, onTimers.keys[i])
		due := got.cleared.Add(s.residentHold(it))
		switch {
		case len(got.lateness) == 0 && asked.Sub(due) > lateLimit:
			m.time(timerLate, asked.Sub(due))
		case len(got.lateness) > 0 && (got.lateness[0] < 0 || due.After(m.Start)):
			s.timerFired(m, it, got.lateness[0])
		}
	})
}

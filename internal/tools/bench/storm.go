package bench

import (
	"cmp"
	"sync"
	"time"
)

const (
	// A storm's due time is part of each start, so it must be chosen before they
	// are loaded. These are the allowances.
	assumedStartsPerNode = 1000
	loadingMargin        = 5 * time.Second
	restartMargin        = 15 * time.Second

	stormWatchers = 200
)

// eventOffset is when a storm or a closure comes, counted from the start.
func (r *run) eventOffset() time.Duration { return r.cfg.Duration / 3 }

func (r *run) storm() *meter {
	r.chooseRate(1)
	return r.conduct(r.stormTrial())
}

func (r *run) bursts() *meter {
	r.chooseRate(1)
	subscribers := r.loadSubscribers()
	return r.conduct(r.withClosure(r.stormTrial(), subscribers))
}

// stormTrial loads the timers, and so fixes the start.
func (r *run) stormTrial() trial {
	start := r.cfg.StartAt
	if start.IsZero() {
		start = r.together(r.timeToLoad(r.cfg.Timers))
	}
	r.midnight = start.Add(r.eventOffset()).Truncate(time.Millisecond)
	c := r.newCohort(stored, r.cfg.share(r.cfg.Timers))
	r.load("the storm's timers", c, (*cohort).tail)
	r.chill()

	t := r.shipmentTrial(r.rate, r.cfg.Duration)
	t.start = start
	t.burstTypes = []string{release}
	t.drive = append(t.drive, func(m *meter) {
		sample := c.part(0, max(1, len(c.keys)/stormWatchers))
		r.watchStorm(m, sample)
		r.await(sample, finished)
	})
	t.audits = append(t.audits, func(m *meter) {
		m.add(countStormTimers, len(c.keys))
		r.audit(m, c, finished, func(int, reading) {})
	})
	return t
}

// timeToLoad errs on the long side, since a resident takes more steps than a timer.
func (r *run) timeToLoad(instances int) time.Duration {
	rate := cmp.Or(r.loadRate, float64(assumedStartsPerNode*len(r.servers.all)))
	allowed := time.Duration(float64(instances)/rate*float64(time.Second)) + loadingMargin
	if r.servers.own != nil {
		allowed += restartMargin
	}
	return allowed
}

func (r *run) watchStorm(m *meter, samples ...*cohort) {
	r.sleepUntil(r.midnight.Add(-time.Second - r.cfg.ClockSkew)) // Reading a sample warms it, so do that late.
	var watchers sync.WaitGroup
	for _, sample := range samples {
		for i, key := range sample.keys {
			watchers.Go(func() { r.watch(m, sample.item(i), key) })
		}
	}
	watchers.Wait()
}

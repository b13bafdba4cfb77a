package bench

import "time"

const (
	overloadFactor = 3
	// After the overload, half the score is offered until calmSeconds in a row
	// have kept the limits of every kind of request.
	recoveryShare = 0.5 / overloadFactor
	calmSeconds   = 3
)

func (r *run) overload() *meter { return r.overloadWith(r.shipmentTrial, travelling, nil) }

func (r *run) mixedOverload() *meter {
	r.deployMixed()
	return r.overloadWith(r.mixedTrial, mixed, r.watchSome)
}

// overloadWith is given a workload's trial, and the role and the sequel of its starts.
func (r *run) overloadWith(trialAt func(float64, time.Duration) trial, of role, sequel sequel) *meter {
	r.everyCensus = true
	r.chooseRateOf(trialAt, overloadFactor)
	t := trialAt(r.rate, r.cfg.Duration)
	var aftermath []*cohort
	t.drive = append(t.drive, func(m *meter) { aftermath = r.timeRecovery(m, of, sequel) })
	t.audits = append(t.audits, func(m *meter) {
		for _, c := range aftermath {
			r.audit(m, c, finished, func(int, reading) {})
		}
	})
	return r.conduct(t)
}

// timeRecovery returns the instances that it started.
func (r *run) timeRecovery(m *meter, of role, sequel sequel) (started []*cohort) {
	overloadEnd := m.Start.Add(m.Duration)
	calmSince := overloadEnd
	defer m.window.Store(nil)
	for calm, at := 0, overloadEnd; calm < calmSeconds; {
		if !r.sleepUntil(at) || at.Sub(overloadEnd) > stallTimeout {
			m.add(countUnrecovered, 1)
			break
		}
		second := m.nextStretch()
		s := r.newSchedule(r.rate*recoveryShare, time.Second)
		c := r.newCohort(of, s.count())
		second.Start = at
		started = append(started, c)
		r.offerStarts(second, s, c, sequel)
		// A second whose answers came late is not made up for with a burst.
		at = at.Add(time.Second)
		if time.Since(at) > latencyLimit {
			at = time.Now()
		}
		calm++
		if !second.keptLimits() {
			calm = 0
			calmSince = at
		}
	}
	m.time(recoveryTime, calmSince.Sub(overloadEnd))
	return started
}

// nextStretch returns a meter that also gets each request that m is told of until the next call. So a late answer
// spoils the stretch in which it comes, whenever it was asked for.
func (m *meter) nextStretch() *meter {
	stretch := newMeter()
	m.window.Store(&window{meter: stretch})
	return stretch
}

func (m *meter) keptLimits() bool {
	kept := true
	m.updates.await(func() {
		for k, t := range m.Requests {
			kept = kept && (!k.judged() || len(t.figures().missedOf(k, k.latencyLimit(false))) == 0)
		}
	})
	return kept
}

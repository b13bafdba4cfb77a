package bench

import (
	"cmp"
	"errors"
	"math"
	"strings"
	"time"
)

const (
	probeDuration = 15 * time.Second
	holdDuration  = 2 * time.Minute
	// The search begins at firstRatePerCore, and ends when it knows the limit to
	// within resolution or has come down to lowestRate.
	firstRatePerCore = 250
	lowestRate       = 10
	resolution       = 1.05
	// A hold that fails is tried again at holdStep times its rate.
	holdStep = 0.93
	// Until a probe fails, each is this many times the last.
	blindStride, guessStride = 2, 1.15
	// A probe of whose arrivals over farOffShare were refused is not repeated.
	farOffShare = 0.1
)

// An Attempt is one trial of a search. The report lists all, failed ones too.
type Attempt struct {
	Rate    float64  `json:"rate"`
	Seconds float64  `json:"seconds"`
	P99Ms   float64  `json:"p99Ms"`
	Cost    float64  `json:"costMicroseconds,omitempty"`
	Missed  []string `json:"missed,omitempty"`
	// These may explain a miss.
	RefusalsByReason map[string]int64 `json:"refusalsByReason,omitempty"`
	Mean             *NodeLoad        `json:"meanNode,omitempty"`
}

// A verdict is what a trial says about its rate.
type verdict int

const (
	withinLimits verdict = iota
	// overLimits may be due to one slow spell, but farOff is not.
	overLimits
	farOff
)

func (r *Report) verdict() verdict {
	switch {
	case r.WithinLimits:
		return withinLimits
	case float64(r.Refused) > farOffShare*float64(r.Offered):
		return farOff
	}
	return overLimits
}

// findLimit returns the highest rate that it finds to pass a probe and then a
// hold, or zero if there is none. The last call of try is that hold.
func findLimit(first, stride float64, try func(rate float64, hold bool) verdict) float64 {
	good := 0.0
	bad := math.Inf(1)
	// The first load finds the nodes and the generators without the memory that they need. A probe that
	// failed for that would bound the whole search, so one comes first whose result is not used.
	try(first, false)
	for rate := first; bad > good*resolution && rate >= lowestRate; {
		// A miss bounds the rest of the search, so it must show twice. A lucky pass costs only a hold.
		v := try(rate, false)
		if v == overLimits {
			v = try(rate, false)
		}
		if v == withinLimits {
			good = rate
		} else {
			bad = rate
		}
		rate = min(stride*rate, max(rate/stride, (good+bad)/2))
	}
	// The steps grow, because a hold is long and one that fails twice is far off.
	for step := holdStep; good >= lowestRate; good, step = good*step, step*holdStep {
		if try(good, true) == withinLimits {
			return good
		}
	}
	return 0
}

// search returns the score's rate, and the measurements of its hold or of the
// first trial with a wrong answer.
func (r *run) search(plan func(float64, time.Duration) trial, hold time.Duration) (float64, *meter) {
	return r.searchBy(r.conductor(plan), hold)
}

// A conductor offers a rate for a time, and returns the checked measurements.
type conductor func(rate float64, duration time.Duration) *meter

func (r *run) conductor(plan func(float64, time.Duration) trial) conductor {
	return func(rate float64, duration time.Duration) *meter {
		t := plan(rate, duration)
		t.mayGiveUp = r.cfg.Rate == 0
		return r.conduct(t)
	}
}

func (r *run) searchBy(conduct conductor, hold time.Duration) (float64, *meter) {
	last := newMeter()
	first := r.cfg.Guess
	stride := guessStride
	if first == 0 {
		first = float64(firstRatePerCore * len(r.servers.all) * r.servers.coresPerNode())
		stride = blindStride
	}
	rate := findLimit(first, stride, func(rate float64, isHold bool) verdict {
		if !r.allSound() {
			return farOff
		}
		duration := min(probeDuration, hold)
		if isHold {
			duration = hold
		}
		last = conduct(rate, duration)
		r.rate = rate
		all := newReport(Setting{AnyLatency: r.cfg.Capacity}, r.pool(last))
		r.attempts = append(r.attempts, Attempt{round(rate), last.Duration.Seconds(), all.P99Ms, all.CostMicroseconds, all.Missed, all.RefusalsByReason, all.Mean})
		r.say("%.0f a second, p99 %.0f ms, %.0f µs each: %s", rate, all.P99Ms, all.CostMicroseconds, cmp.Or(strings.Join(all.Missed, "; "), "within the limits"))
		if !all.WithinLimits && all.Mean != nil {
			r.say("meanwhile %s", all.Mean.conditions())
		}
		return all.verdict()
	})
	if rate == 0 && r.sound() {
		r.abort(errors.New("no rate stayed within the limits, so there is no score: give --rate to see the figures"))
	}
	return rate, last
}

// atRateOrScore measures at the given rate, or else at the highest that holds.
func (r *run) atRateOrScore(plan func(float64, time.Duration) trial) *meter {
	return r.measureAtRateOrScore(r.conductor(plan))
}

func (r *run) measureAtRateOrScore(conduct conductor) *meter {
	r.rate = r.cfg.Rate
	if r.rate > 0 {
		return conduct(r.rate, r.cfg.Duration)
	}
	_, m := r.searchBy(conduct, r.cfg.Duration)
	r.scored = true
	return m
}

// chooseRate settles on the given rate, or else a multiple of the score's.
func (r *run) chooseRate(timesScore float64) { r.chooseRateOf(r.shipmentTrial, timesScore) }

func (r *run) chooseRateOf(trialAt func(float64, time.Duration) trial, timesScore float64) {
	r.rate = r.cfg.Rate
	if r.rate == 0 {
		rate, _ := r.search(trialAt, holdDuration)
		r.rate = timesScore * max(rate, lowestRate)
	}
}

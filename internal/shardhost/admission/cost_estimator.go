package admission

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/flow"
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/shard"
	"github.com/millrace-io/millrace/internal/shardhost/term"
)

const (
	// An estimate goes by the last keptDryRuns. After the firstDryRuns, there is one in each dryRunEvery.
	keptDryRuns, firstDryRuns, dryRunEvery = 7, 3, time.Second
	// A dry run makes no further step after longestDryRun.
	longestDryRun = 10 * time.Millisecond
	// A unit of a dry run's work is paid for by a rest of dryRunRest, which keeps dry runs to a hundredth of the
	// apply loop. They may be dryRunBurst ahead of that rest, and then take one part in burstSpacing.
	dryRunRest, dryRunBurst, burstSpacing = time.Microsecond, 3 * time.Second, 3
	// A site that has set overdueAfter timers need not wait for that rest to get an estimate. Its own steps will take several times as long.
	overdueAfter = 8
	// dryRunWork is for loading an instance, and one more unit for each previewBytesPerWork of it.
	dryRunWork = 1000
	// So much of a step's work is part of a timer's fixed cost already.
	ordinaryStep = 2000
	// costlyStep is a millisecond. The few timers that each process may always set add up, if many have such steps.
	costlyStep = 100_000
	// Steps take usualTimePerWork, or up to maxSlowdown times that if their dry runs did. coldStart is left out of those.
	usualTimePerWork, maxSlowdown, coldStart = 10 * time.Nanosecond, 32, 2 * time.Millisecond
	// A cycle with a longer period is like a deadline, in that its activity often ends first.
	longestPredictedPeriod = time.Minute
	// maxForecasts bounds their memory. They are all made anew when it is reached.
	maxForecasts = 4096
)

// A costEstimator learns what the steps after a timer cost, before any such timer has fired.
//
// The problem: those steps can cost a thousand times as much as the start. By the time that the first of them shows
// it, far more starts have been accepted than the shard can serve, and none can be taken back.
//
// The steps:
//
//  1. When a timer is set that is bound to fire, the leader now and then fires it in a copy of the instance.
//  2. After a duration, timers fire at the rate at which they are set. So their process's starts are charged for the steps.
//  3. Cycles count towards their budget from when they are set.
//  4. The HotSpotDetector adds the steps to the timer histogram, which finds the timers that are due together.
//     Where that is too coarse, a countedSite does.
//
// All this is the leader's own opinion, and decides only what is logged.
type costEstimator struct {
	leader    *term.Term
	gate      *Gate
	forecasts map[shard.TimerSite]*forecast
	// costlySites counts those whose work is costlyStep or more.
	costlySites int
	// restedAt is when all dry runs so far have been paid for, and nextAt when another may begin.
	restedAt, nextAt time.Duration
}

// An estimate has what the steps after one timer cost beyond ordinaryStep, and the time for that.
type estimate struct {
	work  int64
	takes time.Duration
	// quicker is the time of the dry runs if that was less than the meter says, and otherwise zero.
	quicker time.Duration
}

// A forecast is what is known of the timers at one element.
type forecast struct {
	estimate
	// early is the same, except that it does not wait for a second dry run.
	early   estimate
	samples [keptDryRuns]int64
	times   [keptDryRuns]time.Duration
	dryRuns int
	nextAt  time.Duration
	// extra is how many dry runs need not wait for nextAt. They are granted anew when set reaches renewAt.
	extra, renewAt int
	// latest has the last timer that was set, and counted says that the site is a countedSite.
	latest  shard.ExpectedTimers
	counted bool
	// set counts the timers, charged those whose steps have been reported, and attempts the dry runs that were begun.
	set, charged, attempts int
	// open counts the occurrences of cycles that have been set in this term, and are still to fire. It is
	// checked at recountAt against those that were set since the last time, because a migration removes some unseen.
	open, setLately int
	recountAt       time.Duration
}

// committed learns from the timers that a commit has set, and adds what they will cost to its usage.
func (f *costEstimator) committed(effects *shard.Effects) {
	for _, timers := range effects.Expected {
		forecast := f.forecastFor(timers.TimerSite)
		usage := &effects.Usage[slices.IndexFunc(effects.Usage, func(u flow.Usage) bool { return u.Process == timers.Definition })]
		if timers.Set > 0 {
			forecast.latest = timers
			forecast.countSet(timers.Set)
			usage.DryRunWork += f.dryRun(forecast)
			usage.Unpredicted = usage.Unpredicted || forecast.isOverdue()
			f.countIfMisjudged(forecast, effects.Timers)
		}
		switch period := time.Duration(timers.Span) * time.Millisecond; {
		case timers.Prospect == process.AfterDuration:
			usage.Predicted += forecast.charge()
		case timers.Prospect == process.Recurring:
			forecast.countOpen(timers, f.leader.Runtime.Now())
			if period > 0 && period <= longestPredictedPeriod {
				usage.PredictedCycles += forecast.takes.Seconds() * float64(forecast.open) / max(period, time.Second).Seconds()
			}
		}
	}
}

func (f *costEstimator) forecastFor(site shard.TimerSite) *forecast {
	found := f.forecasts[site]
	if found == nil {
		if f.forecasts == nil || len(f.forecasts) == maxForecasts {
			f.forecasts = map[shard.TimerSite]*forecast{}
			f.costlySites = 0
			f.gate.reviewSites(func(shard.TimerSite, *countedSite) bool { return false })
		}
		found = new(forecast)
		f.forecasts[site] = found
	}
	return found
}

// countIfMisjudged has a site counted if its steps take so long that a storm that the histogram puts at 3 s needs 5.
func (f *costEstimator) countIfMisjudged(forecast *forecast, changes []shard.TimerChange) {
	if forecast.counted || forecast.early.work == 0 || forecast.latest.Prospect == process.Recurring {
		return
	}
	at := forecast.latest.TimerSite
	each, sampled := f.timeFor(forecast.early)
	if model := f.leader.Shard.CachedModel(at.Definition); model != nil && each > sampled*5/3 {
		forecast.counted = f.gate.openSite(at, &countedSite{process: f.leader.ProcessOf(at.Definition), model: model, each: each}, changes)
	}
}

// timeFor returns how much time is to be allowed for the steps after one timer, and how much the timer histogram allows.
func (f *costEstimator) timeFor(steps estimate) (each, sampled time.Duration) {
	metered := time.Duration(steps.work) * usualTimePerWork
	pace := f.leader.Env.Pace()
	if pace.Assured > 0 {
		metered = time.Duration(steps.work) * time.Second / time.Duration(pace.Assured)
	}
	each = time.Duration(float64(cmp.Or(steps.quicker, steps.takes)) * (1 + pace.Rivals))
	if steps.quicker == 0 {
		each = max(each, metered)
	}
	alwaysAccepted := max(fewestInHotSpot, minSamples*f.costlySites) * shard.TimersPerSample
	return each, min(metered, fireWithin/time.Duration(alwaysAccepted))
}

// tick keeps the counted sites up to date. A site that gets starts refused gets another dry run, in case it has only met a hiccup.
func (f *costEstimator) tick(now time.Duration) {
	var refusing []*forecast
	passed := slotOf(f.leader.Env.Now()) - slotsAround
	f.gate.reviewSites(func(at shard.TimerSite, site *countedSite) bool {
		forecast := f.forecasts[at]
		maps.DeleteFunc(site.timers, func(slot int64, _ int) bool { return slot < passed })
		each, sampled := f.timeFor(forecast.early)
		site.each = each
		forecast.counted = each > sampled && len(site.timers) > 0
		if now < site.suspectUntil {
			refusing = append(refusing, forecast)
		}
		return forecast.counted
	})
	if len(refusing) > 0 {
		f.dryRun(slices.MinFunc(refusing, func(a, b *forecast) int {
			return cmp.Or(cmp.Compare(a.nextAt, b.nextAt), cmp.Compare(a.latest.Instance, b.latest.Instance), cmp.Compare(a.latest.Wait, b.latest.Wait))
		}))
	}
}

// dryRun tries a site's latest timer, if it is time for that, and returns what that has cost.
func (f *costEstimator) dryRun(forecast *forecast) flow.Work {
	s := f.leader.Shard
	now := f.leader.Runtime.Now()
	if now < forecast.nextAt && forecast.extra == 0 || now < f.nextAt || now < f.restedAt-dryRunBurst && !forecast.isOverdue() {
		return 0
	}
	forecast.attempts++
	forecast.extra = max(0, forecast.extra-1)
	before := s.LoadedBytes()
	work := 0
	s.DryRun(forecast.latest.Instance, forecast.latest.Wait, func(step int) bool {
		if f.leader.OnWork != nil {
			f.leader.OnWork(flow.Work(step))
		}
		work += step
		return work < process.BatchWork && f.leader.Runtime.Now()-now < longestDryRun
	})
	rest := time.Duration(work+dryRunWork+(s.LoadedBytes()-before)/previewBytesPerWork) * dryRunRest
	f.restedAt = min(max(f.restedAt, now), now+dryRunBurst) + rest
	took := f.leader.Runtime.Now() - now
	f.nextAt = now + burstSpacing*took
	if work > 0 {
		if forecast.early.work >= costlyStep {
			f.costlySites--
		}
		forecast.learn(int64(work), took)
		if forecast.early.work >= costlyStep {
			f.costlySites++
		}
	}
	if forecast.dryRuns >= firstDryRuns {
		forecast.nextAt = now + dryRunEvery
	}
	return flow.Work(work)
}

// learn takes the lower median of at least two samples, so that no odd instance gets starts refused.
func (f *forecast) learn(work int64, took time.Duration) {
	f.times[f.dryRuns%keptDryRuns] = took
	f.samples[f.dryRuns%keptDryRuns] = work
	f.dryRuns++
	count := min(f.dryRuns, keptDryRuns)
	f.early.work = max(0, lowerMedian(f.samples[:count])-ordinaryStep)
	usual := time.Duration(f.early.work) * usualTimePerWork
	f.early.takes = min(max(usual, lowerMedian(f.times[:count])-coldStart), maxSlowdown*usual)
	f.early.quicker = 0
	if measured := lowerMedian(f.times[:count]); measured < usual {
		f.early.quicker = measured
	}
	if count > 1 {
		f.estimate = f.early
	}
	if 2*max(work, ordinaryStep) > f.early.work+ordinaryStep {
		f.extra = 0
	}
}

// countSet has the estimate checked each time that the timers have doubled, so that the first few do not speak for the many.
// Dry runs that are far cheaper go on until they outnumber the others. Costlier ones do not, or a few in a row would get the many refused.
func (f *forecast) countSet(timers int) {
	f.set += timers
	if f.set >= f.renewAt {
		f.renewAt = 2 * f.set
		f.extra = keptDryRuns/2 + 1
	}
}

func (f *forecast) isOverdue() bool { return f.set >= overdueAfter && f.attempts < 2 }

// charge returns the work after the timers that have not been reported yet, which include those that came before the estimate.
func (f *forecast) charge() flow.Work {
	if f.attempts < 2 {
		return 0
	}
	timers := f.set - f.charged
	f.charged = f.set
	return flow.Work(f.work) * flow.Work(timers)
}

func lowerMedian[T cmp.Ordered](samples []T) T {
	return slices.Sorted(slices.Values(samples))[(len(samples)-1)/2]
}

func (f *forecast) countOpen(timers shard.ExpectedTimers, now time.Duration) {
	f.open = max(0, f.open-timers.Removed) + timers.Set
	f.setLately += timers.Set
	if now >= f.recountAt {
		f.open = min(f.open, f.setLately)
		f.setLately = 0
		f.recountAt = now + longestPredictedPeriod
	}
}

// stepsAfter returns what the steps after a sample's timers cost, as far as that is known.
func (f *costEstimator) stepsAfter(b shard.TimerSample) int64 {
	if forecast := f.forecasts[b.TimerSite]; forecast != nil {
		return forecast.work * shard.TimersPerSample
	}
	return 0
}

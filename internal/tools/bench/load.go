package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/millrace-io/millrace/client"
	"github.com/millrace-io/millrace/internal/platform/machine"
)

const (
	// Loading pauses while more than this many refused starts wait for their next try. Otherwise all
	// callers would gather at the slowest shard, and their repeats would slow it further.
	putOffAtLeast, putOffPerEndpoint = 256, 8
	loadingPause                     = 5 * time.Millisecond
	// One part in timedPart of the residents is timed, and the rest is allowed loadingSlack times as long
	// for each, since loading slows as the stores grow.
	timedPart, loadingSlack = 5, 1.25
)

// A LoadReport says what [Load] left in the cluster.
type LoadReport struct {
	Population string `json:"population"`
	Nodes      int    `json:"nodes"`
	Generators int    `json:"generators"`
	Residents  int    `json:"residents"`
	// Nights are the times at which storms are due.
	Nights []time.Time `json:"nights,omitempty"`
	// Instances includes the storms and subscribers of any nights.
	Instances     int      `json:"instances"`
	Seconds       float64  `json:"seconds"`
	PerSecond     float64  `json:"perSecond"`
	Wrong         int      `json:"wrong"`
	WrongExamples []string `json:"wrongExamples,omitempty"`
	// GeneratorMicroseconds is the CPU time of all generators for each instance.
	GeneratorMicroseconds float64 `json:"generatorMicroseconds"`
}

// Load starts the residents of a population, with the timers and subscribers of any nights among them.
// It returns once all are in their places.
// It is safe to run again after an interruption.
func Load(ctx context.Context, cfg Config) (report *LoadReport, err error) {
	if cfg.Population == "" || len(cfg.Addresses) == 0 {
		return nil, errors.New("give the --address of a running cluster, and a --population to name what is loaded")
	}
	cfg.Protocol = Stream
	err = connected(ctx, cfg, func(r *run) {
		if cfg.Night != nil {
			r.takeNightShares()
		}
		report = r.loadPopulation()
	})
	return report, err
}

// Print writes the report for a reader.
func (l *LoadReport) Print(out io.Writer) error {
	_, err := fmt.Fprintf(out, "population %s: %d residents on %d nodes\nloaded %d instances in %.1f s, %.0f a second, for %.0f µs of the generators' CPU each\nwrong: %d %v\n",
		l.Population, l.Residents, l.Nodes, l.Instances, l.Seconds, l.PerSecond, l.GeneratorMicroseconds, l.Wrong, l.WrongExamples)
	if err == nil && len(l.Nights) > 0 {
		_, err = fmt.Fprintf(out, "the timers are due at %s\n", formatTimes(l.Nights))
	}
	return err
}

func (r *run) loadPopulation() *LoadReport {
	before := decided(r, r.readTotals)
	began := time.Now()
	cpuBefore := machine.CPUTime()
	forCustoms, onTimers := r.residentSpans()
	spans := []span{forCustoms, onTimers}
	var nights []time.Time
	offClock := unmeasured()
	r.withWorkers(offClock, []string{bookCarrier}, nil, func() {
		left := spans
		if r.cfg.Night != nil {
			if r.cfg.Night.At.IsZero() {
				left = r.chooseNight(offClock, spans)
			}
			nights = r.nights()
			r.say("the timers are due at %s", formatTimes(nights))
		}
		for _, at := range nights {
			storm, subscribers := r.nightSpans(at)
			left = slices.Concat(left, []span{storm, subscribers})
			spans = slices.Concat(spans, []span{storm, subscribers})
		}
		r.say("MARK began %d", time.Now().UnixMilli())
		r.startAll(offClock, left)
		r.say("MARK started %d", time.Now().UnixMilli())
		if before[shipmentProcess].Started > 0 {
			r.repeatMessages(before[shipmentProcess], forCustoms, onTimers)
		}
		decided(r, func() totals { return r.awaitLoaded(before, spans) })
	})

	r.say("MARK loaded %d", time.Now().UnixMilli())
	report := &LoadReport{Population: r.cfg.Population, Nodes: len(r.servers.all), Generators: r.cfg.Generators, Seconds: round(time.Since(began).Seconds())}
	report.Residents, _ = r.residents()
	report.Nights = nights
	report.Instances = countOf(spans)
	report.PerSecond = round(float64(report.Instances) / report.Seconds)
	report.GeneratorMicroseconds = round(ratio(float64(r.sum(int((machine.CPUTime() - cpuBefore).Microseconds()))), float64(report.Instances)))
	report.Wrong = r.sum(r.wrongCount)
	report.WrongExamples = r.examples
	return report
}

func (r *run) nights() (all []time.Time) {
	for i := range max(1, r.cfg.Night.Nights) {
		all = append(all, r.cfg.Night.At.Add(time.Duration(i)*r.cfg.Night.Every).UTC())
	}
	return all
}

func formatTimes(times []time.Time) string {
	var texts []string
	for _, t := range times {
		texts = append(texts, t.Format(time.RFC3339))
	}
	return strings.Join(texts, ", ")
}

// chooseNight sets the due time of the first night, which is part of each timer's start. It times the
// loading of the first residents to tell when the rest will be done, and returns that rest.
func (r *run) chooseNight(m *meter, residents []span) (rest []span) {
	rate := float64(assumedStartsPerNode * len(r.servers.all))
	rest = residents
	if countOf(residents)/timedPart >= enoughToTime {
		var first []span
		rest = nil
		for _, s := range residents {
			first = append(first, span{s.role, s.first, s.count / timedPart})
			rest = append(rest, s.last(s.count-s.count/timedPart))
		}
		began := time.Now()
		r.startAll(m, first)
		rate = float64(countOf(first)) / r.together(0).Sub(began).Seconds()
	}
	instances := countOf(rest) + max(1, r.cfg.Night.Nights)*(r.cfg.Timers+r.cfg.Subscribers)
	loading := time.Duration(loadingSlack * float64(instances) / rate * float64(time.Second))
	r.cfg.Night.At = r.together(loading + r.cfg.Night.RestartTime + r.eventOffset() + time.Second).Truncate(time.Second)
	return rest
}

func countOf(spans []span) (count int) {
	for _, s := range spans {
		count += s.count
	}
	return count
}

// repeatMessages is for a load that follows an interrupted one, whose workers may have booked a resident and
// not yet sent the message that takes it to its timer. No message may come before its booking, so it waits for those.
func (r *run) repeatMessages(before processTotals, forCustoms, onTimers span) {
	booked := decided(r, func() totals {
		return r.awaitTotals("the residents' bookings", func(t totals) int {
			shipments := t[shipmentProcess]
			unbooked := shipments.At[bookCarrier]
			return max(excess(forCustoms.count+onTimers.count, shipments.Started-unbooked), excess(unbooked, before.At[bookCarrier]))
		})
	})
	if booked[shipmentProcess].onTimers() < onTimers.count {
		r.clearResidents(r.shareOf(onTimers, 1))
	}
}

// awaitLoaded returns the totals once they show every instance in its place. Some may have been there before.
func (r *run) awaitLoaded(before totals, spans []span) totals {
	loading := map[role]int{}
	for _, s := range spans {
		loading[s.role] += s.count
	}
	after := r.awaitTotals("the loaded instances", func(t totals) int {
		shipments := t[shipmentProcess]
		return max(
			excess(shipments.At[bookCarrier], before[shipmentProcess].At[bookCarrier])+excess(loading[parked], shipments.onTimers()),
			excess(loading[waiting]+loading[stranded], shipments.At[awaitCustoms]+shipments.Completed),
			excess(loading[stored], t[stormProcess].Started))
	})
	made := after[shipmentProcess].Started - before[shipmentProcess].Started + after[stormProcess].Started - before[stormProcess].Started
	if made > countOf(spans) {
		r.wrongAbout("the totals", "%d instances were loaded, but there are %d more than before", countOf(spans), made)
	}
	return after
}

// mingle yields this generator's items of all the spans, each span evenly spread among the others.
func (r *run) mingle(spans []span) iter.Seq[item] {
	return func(yield func(item) bool) {
		next := make([]int, len(spans))
		for i := range next {
			next[i] = r.cfg.Generator
		}
		for {
			behind := -1
			for i, s := range spans {
				if next[i] < s.count && (behind < 0 || next[i]*spans[behind].count < next[behind]*s.count) {
					behind = i
				}
			}
			if behind < 0 || !yield(item{spans[behind].role, spans[behind].first + next[behind]}) {
				return
			}
			next[behind] += r.cfg.Generators
		}
	}
}

// A loader starts instances as fast as the cluster takes them, and keeps nothing about them.
type loader struct {
	*run
	meter           *meter
	started, putOff atomic.Int64
	progress        *stallWatch
}

func (r *run) startAll(m *meter, spans []span) {
	l := &loader{run: r, meter: m, progress: newVigil()}
	own := r.cfg.share(countOf(spans))
	var reported int64
	defer every(progressInterval, func() {
		started := l.started.Load()
		r.say("loading: %d of %d, %.0f a second from this generator, %d put off", started, own, float64(started-reported)/progressInterval.Seconds(), l.putOff.Load())
		reported = started
	})()

	queue := make(chan item, callsPerEndpoint)
	var callers sync.WaitGroup
	for range min(own+1, callsPerEndpoint*len(r.endpoints)) {
		callers.Go(func() {
			for it := range queue {
				l.load(it)
			}
		})
	}
	mostPutOff := int64(putOffAtLeast + putOffPerEndpoint*len(r.endpoints))
	for it := range r.mingle(spans) {
		for l.putOff.Load() > mostPutOff {
			time.Sleep(loadingPause)
		}
		if r.ctx.Err() != nil {
			break
		}
		queue <- it
	}
	close(queue)
	callers.Wait()
}

// load repeats a refused start for as long as the cluster takes any start at all.
func (l *loader) load(it item) {
	request := l.startRequest(it, time.Now(), false)
	_, err := l.send(l.meter, request)
	if transient(err) {
		l.putOff.Add(1)
		defer l.putOff.Add(-1)
	}
	for pause := firstPause; transient(err) && client.OutcomeOf(err) == client.Refused && l.backOff(&pause); {
		if !l.progress.goesOn() {
			l.abort(fmt.Errorf("the cluster has taken no start for %s: %w", stallTimeout, err))
		}
		request.planned = time.Now()
		_, err = l.send(l.meter, request)
	}
	l.started.Add(1)
	l.progress.arrived()
}

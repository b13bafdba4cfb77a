package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os/exec"
	"time"
)

// The night is Kestrel's worst hour in a few minutes: shipments run on a cold population, and then a
// storm, a closure and a loss of power come in the same second. README.md describes it.

// Each node's share of the night, which makes Kestrel's figures on 400 nodes.
const nightRatePerNode, nightTimersPerNode, nightSubscribersPerNode = 25, 5000, 1250

const (
	// nightNumbers is how many numbers each second has for the items of a night. An item's number
	// thus says when its night is, so that one population can hold several nights.
	nightNumbers = 100_000_000
	// nightTailPerNode is how many of the last loaded timers and subscribers are read beside the
	// sample. A shard takes them in order, so these are the latest.
	nightTailPerNode = 5
	// watchTimeout is how long a look from outside waits for a silent node before it asks another.
	watchTimeout = time.Second
	// uncacheBefore is how long before the timers are due the run's own nodes lose their page cache once more.
	// Their scrub has read the stores back since the restart. Their reading ahead has yet to begin, unless the storm is large.
	uncacheBefore = 15 * time.Second
)

// NightConfig has the flags that only the night has.
type NightConfig struct {
	// At is when the timers are due. Loading chooses it if it is zero, and allows RestartTime for the restart.
	At          time.Time
	RestartTime time.Duration
	// Nights is how many storms and closures are loaded, Every apart.
	Nights int
	Every  time.Duration
	// CustomsRate is the messages a second to residents; by default, one for each new shipment.
	CustomsRate float64
	// Failover is how long after the loss of a node the requests are not judged.
	Failover time.Duration
	// The first generator gives these to the shell.
	RestartCommand, PowerLossCommand string
}

// NightScenario has the night's defaults.
var NightScenario = Scenario{"night", "Lose a machine at the instant of a storm and a closure, on a cold population", holdDuration, 0, 0, 0, (*run).night}

// WholeNight loads a population, restarts the nodes and runs the night.
func WholeNight(ctx context.Context, cfg Config) (report *Report, err error) {
	if len(cfg.Addresses) > 0 && (cfg.Night.RestartCommand == "" || cfg.Night.PowerLossCommand == "") {
		return nil, errors.New("a cluster at --address needs a --restart-command and a --power-loss-command, or else use night load and night run")
	}
	if len(cfg.Addresses) == 0 && cfg.Nodes < 3 {
		return nil, errors.New("fewer than 3 nodes cannot survive the loss of one: raise --nodes")
	}
	err = connected(ctx, cfg, func(r *run) {
		r.cfg.Population = cmp.Or(r.cfg.Population, r.run)
		r.population = populationOrigin(r.cfg.Population)
		r.takeNightShares()
		loaded := r.loadPopulation()
		r.say("loaded %d instances, %.0f a second", loaded.Instances, loaded.PerSecond)
		r.restartCold()
		report = r.measure(NightScenario)
	})
	return report, err
}

// RunNight runs a night that [Load] has prepared.
func RunNight(ctx context.Context, cfg Config) (report *Report, err error) {
	if cfg.Population == "" || len(cfg.Addresses) == 0 || cfg.Night.At.IsZero() {
		return nil, errors.New("give the --address, the --population and one --at of the load")
	}
	err = connected(ctx, cfg, func(r *run) {
		r.takeNightShares()
		report = r.measure(NightScenario)
	})
	return report, err
}

func (r *run) takeNightShares() {
	nodes := len(r.servers.all)
	r.cfg.Rate = cmp.Or(r.cfg.Rate, float64(nightRatePerNode*nodes))
	r.cfg.Timers = cmp.Or(r.cfg.Timers, nightTimersPerNode*nodes)
	r.cfg.Subscribers = cmp.Or(r.cfg.Subscribers, nightSubscribersPerNode*nodes)
	r.cfg.Night.CustomsRate = cmp.Or(r.cfg.Night.CustomsRate, r.cfg.Rate)
}

func (r *run) nightSpans(at time.Time) (storm, subscribers span) {
	first := int(at.Unix()) * nightNumbers
	return span{stored, first, r.cfg.Timers}, span{stranded, first, r.cfg.Subscribers}
}

// ofNight reports whether an item is one of a night's storm or closure.
func (it item) ofNight() bool {
	return it.number >= nightNumbers && (it.role == stored || it.role == stranded || it.role == closure)
}

// dueAt takes an instance of a storm.
func (w *workload) dueAt(it item) time.Time {
	if it.ofNight() {
		return time.Unix(int64(it.number/nightNumbers), 0)
	}
	return w.midnight
}

func (r *run) restartCold() {
	if r.cfg.Night.RestartCommand == "" {
		r.restartOwn(r.servers.own.RestartCold)
		return
	}
	r.together(0)
	if r.cfg.Generator == 0 {
		r.runHook("--restart-command", r.cfg.Night.RestartCommand)
	}
	r.together(0)
	if err := r.awaitReady(r.servers); err != nil {
		r.abort(err)
	}
	r.reconnect()
}

func (r *run) runHook(flag, command string) {
	r.say("running the %s", flag)
	shell := exec.CommandContext(r.ctx, "sh", "-c", command)
	shell.Stdout = r.cfg.Progress
	shell.Stderr = r.cfg.Progress
	if err := shell.Run(); err != nil {
		r.abort(fmt.Errorf("%s: %w", flag, err))
	}
}

func (r *run) cutPower() {
	switch own := r.servers.own; {
	case r.cfg.Generator > 0 || !r.sleepUntil(r.midnight):
	case r.cfg.Night.PowerLossCommand != "":
		r.runHook("--power-loss-command", r.cfg.Night.PowerLossCommand)
	case own != nil:
		r.servers.stopGuard()
		own.Nodes[len(own.Nodes)-1].Kill()
	}
}

func (r *run) uncacheOwn() {
	if own := r.servers.own; own != nil && r.sleepUntil(r.midnight.Add(-uncacheBefore)) {
		if err := own.Uncache(); err != nil {
			r.abort(err)
		}
	}
}

func (r *run) night() *meter {
	r.midnight = r.cfg.Night.At
	r.rate = r.cfg.Rate
	storm, subscribers := r.nightSpans(r.midnight)
	before := decided(r, func() totals { return r.requireNight(storm, subscribers) })
	watched := r.watchedOf(storm)
	defer r.dialWatcher()()
	balancer := r.startBalancer()
	r.losesReplies = true
	r.pending.Go(r.uncacheOwn)

	// A late launch shortens the time before the event, and leaves the time after it alone.
	start := r.midnight.Add(-r.eventOffset())
	if soonest := r.together(notice + gaugeTime(len(r.servers.all))); soonest.After(start) {
		start = soonest
	}
	if start.After(r.midnight) {
		r.abort(fmt.Errorf("the night could begin only at %s, after its timers are due at %s", start.UTC().Format(time.RFC3339), r.midnight.UTC().Format(time.RFC3339)))
		return newMeter()
	}
	r.say("the timers are due at %s", r.midnight.UTC().Format(time.RFC3339))
	t := r.shipmentTrial(r.rate, r.midnight.Sub(start)+r.cfg.Duration-r.eventOffset())
	t.start = start
	t.night = &nightPlan{r.midnight, r.cfg.Night.Failover}
	t.burstTypes = []string{release, reroute}
	messages := r.newSchedule(r.cfg.Night.CustomsRate, t.duration)
	addressed := r.addressedResidents(messages.count())
	t.drive = append(t.drive,
		func(m *meter) { r.sendCustoms(m, messages, addressed) },
		func(m *meter) { r.watchStorm(m, watched...) },
		func(m *meter) { r.closePort(m, item{closure, subscribers.first}, r.midnight) },
		func(*meter) { r.cutPower() },
		r.lookOn)
	t.audits = append(t.audits, func(m *meter) { r.auditNight(m, before, addressed) })
	m := r.conduct(t)
	m.Outages = balancer.outages()
	return m
}

// requireNight ends the run unless the night was loaded, and otherwise returns the totals.
func (r *run) requireNight(storm, subscribers span) totals {
	counted := r.readTotals()
	if waiting := counted[stormProcess].At[atMidnight]; waiting < storm.count {
		r.abort(fmt.Errorf("only %d timers of a storm are waiting, not %d: --at has passed, or the night was not loaded", waiting, storm.count))
	}
	r.requireLoaded(subscribers, loaded)
	r.requireLoaded(storm, loaded)
	return counted
}

// watchedOf returns the storm's instances that are followed from outside: half from all over it, and half from its end.
func (r *run) watchedOf(storm span) []*cohort {
	const half = stormWatchers / 2
	return []*cohort{r.locate(r.shareOf(storm, max(1, storm.count/half))), r.locate(r.shareOf(storm.last(half), 1))}
}

// addressedResidents returns those that this generator sends their message during the night. The stride
// leaves any two far apart in the order of loading, and reaches every resident before it reaches one again.
func (r *run) addressedResidents(count int) *cohort {
	forCustoms, _ := r.residentSpans()
	size := max(1, forCustoms.count)
	stride := int(float64(size) / math.Phi)
	for greatestCommonDivisor(stride, size) != 1 {
		stride++
	}
	return &cohort{
		role: waiting, first: int(r.idSalt%uint64(size)) + r.cfg.Generator*stride, step: r.cfg.Generators * stride, modulus: size,
		keys: make([]int64, min(count, r.cfg.share(forCustoms.count))),
	}
}

func greatestCommonDivisor(a, b int) int {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}

func (r *run) sendCustoms(m *meter, s schedule, addressed *cohort) {
	for i, offset := range s.arrivals() {
		planned := m.Start.Add(offset)
		if i == len(addressed.keys) || !r.sleepUntil(planned) {
			return
		}
		r.pending.Go(func() {
			message := r.clearanceRequest(addressed.item(i), planned)
			message.kind = kindCustoms
			_, _ = r.send(m, message) // It insists, and records a wrong answer.
		})
	}
}

// auditNight waits until the totals show the night's work done, and then reads its journals or a sample of them.
func (r *run) auditNight(m *meter, before totals, addressed *cohort) {
	storm, subscribers := r.nightSpans(r.midnight)
	messages := r.sum(len(addressed.keys))
	decided(r, func() totals {
		return r.awaitTotals("the night's instances", func(now totals) int { return nightOutstanding(before, now, storm.count, messages) })
	})
	m.add(countStormTimers, r.cfg.share(storm.count))
	m.add(countSubscribers, r.cfg.share(subscribers.count))
	for _, c := range r.samplesOf(storm) {
		r.auditLocated(m, c, finished, func(reading) {})
	}
	for _, c := range r.samplesOf(subscribers) {
		r.auditLocated(m, c, finished, func(got reading) { m.delivered(r.midnight, got) })
	}
	r.auditCleared(m, r.locate(addressed.part(0, r.sampleStep())), func() {})
}

// nightOutstanding counts the instances that are not yet where a night leaves them.
func nightOutstanding(before, now totals, timers, messages int) int {
	storms := excess(now[stormProcess].At[atMidnight], before[stormProcess].At[atMidnight]-timers)
	storms += excess(now[stormProcess].At[release], before[stormProcess].At[release])
	was := before[shipmentProcess]
	is := now[shipmentProcess]
	// A message changes nothing for a resident that an earlier run has finished.
	cleared := max(0, messages-was.Completed)
	return storms + excess(is.At[reroute], was.At[reroute]) + excess(is.At[awaitCustoms], was.At[awaitCustoms]-cleared)
}

func (r *run) samplesOf(s span) []*cohort {
	samples := []*cohort{r.locate(r.shareOf(s, r.sampleStep()))}
	if r.sampleStep() > 1 {
		samples = append(samples, r.locate(r.shareOf(s.last(nightTailPerNode*len(r.servers.all)), 1)))
	}
	return samples
}

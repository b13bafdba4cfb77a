package bench

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"
)

// The limits within which a rate counts.
const (
	latencyLimit = 100 * time.Millisecond
	searchLimit  = 200 * time.Millisecond
	slowLimit    = 0.01
	failureLimit = 0.001
	lateLimit    = 5 * time.Second
	// growthLimit is where a longer wait at the end of a trial than at its
	// beginning stops being noise and is called a backlog.
	growthLimit = 250 * time.Millisecond
)

// Setting says what was measured.
type Setting struct {
	Scenario         string  `json:"scenario"`
	Run              string  `json:"run"`
	Protocol         string  `json:"protocol"`
	Steered          bool    `json:"steered"`
	Seed             uint64  `json:"seed"`
	Rate             float64 `json:"rate"`
	Nodes            int     `json:"nodes"`
	ServerCores      int     `json:"serverCores,omitempty"`
	ResidentsPerNode int     `json:"residentsPerNode"`
	Payload          int     `json:"payload,omitempty"`
	WorkTimeMs       float64 `json:"workTimeMs,omitempty"`
	WaitSeconds      float64 `json:"waitSeconds,omitempty"`
	Population       string  `json:"population,omitempty"`
	// AnyLatency says that the limits on latency were left out, as they are for the capacity.
	AnyLatency bool `json:"anyLatency,omitempty"`
	// Generator counts from one, and is zero in a merged report.
	Generator  int `json:"generator,omitempty"`
	Generators int `json:"generators"`
}

// A Report is the result of a run. README.md defines each figure.
type Report struct {
	Setting
	Seconds float64 `json:"seconds"`

	Offered                   int64   `json:"offered"`
	Accepted                  int64   `json:"accepted"`
	Refused                   int64   `json:"refused"`
	Completed                 int64   `json:"completed"`
	CompletedPerSecond        float64 `json:"completedPerSecond"`
	CompletedPerSecondPerNode float64 `json:"completedPerSecondPerNode"`
	CompletedPerSecondPerCore float64 `json:"completedPerSecondPerCore,omitempty"`
	Score                     float64 `json:"score,omitempty"`
	Capacity                  float64 `json:"capacity,omitempty"`
	CostMicroseconds          float64 `json:"costMicroseconds,omitempty"`
	LogEntriesPerMessage      float64 `json:"logEntriesPerMessage,omitempty"`
	ShareOfShipments          float64 `json:"shareOfShipments,omitempty"`

	// Unfinished says why the run ended early, in which case its checks are incomplete.
	Unfinished    string   `json:"unfinished,omitempty"`
	WithinLimits  bool     `json:"withinLimits"`
	Missed        []string `json:"missed,omitempty"`
	Wrong         int64    `json:"wrong"`
	WrongExamples []string `json:"wrongExamples,omitempty"`

	P99Ms                 float64                 `json:"p99Ms"`
	Requests              map[kind]RequestFigures `json:"requests"`
	RefusalsByReason      map[string]int64        `json:"refusalsByReason,omitempty"`
	TimerEarlyCount       int64                   `json:"timerEarlyCount"`
	TimerLateMaxMs        float64                 `json:"timerLateMaxMs"`
	TimerLateJournalMaxMs float64                 `json:"timerLateJournalMaxMs"`
	TimerLateSeenMaxMs    float64                 `json:"timerLateSeenMaxMs"`
	TimersSeen            int64                   `json:"timersSeen"`
	ViewLagMaxMs          float64                 `json:"viewLagMaxMs"`
	ViewsNotFound         int64                   `json:"viewsNotFound"`
	JobWaitMeanMs         float64                 `json:"jobWaitMeanMs"`
	BacklogGrowthMs       float64                 `json:"backlogGrowthMs"`

	JournalsRead      int64 `json:"journalsRead"`
	ResidentsChecked  int64 `json:"residentsChecked"`
	ResidentsFinished int64 `json:"residentsFinished"`
	CensusTaken       bool  `json:"censusTaken"`
	TotalsChecked     bool  `json:"totalsChecked,omitempty"`
	ForeignJobs       int64 `json:"foreignJobs"`

	// BurstJobsMs runs from the first result of a storm's or a closure's jobs to the last.
	BurstJobsMs float64 `json:"burstJobsMs,omitempty"`
	*StormFigures
	*ChainFigures
	*SignalFigures
	*OverloadFigures
	*BatchFigures
	*NightFigures
	*SeasonFigures
	Faults []FaultFigures `json:"faults,omitempty"`

	NodeLoads []NodeLoad `json:"nodeLoads,omitempty"`
	Busiest   *NodeLoad  `json:"busiestNode,omitempty"`
	Mean      *NodeLoad  `json:"meanNode,omitempty"`
	// GeneratorLoad is the share of its cores that the busiest generator used.
	GeneratorLoad      float64 `json:"generatorLoad"`
	SendingDelayMeanMs float64 `json:"sendingDelayMeanMs"`
	SendingDelayMaxMs  float64 `json:"sendingDelayMaxMs"`

	Search []Attempt `json:"search,omitempty"`
	// Raw is what Merge works from.
	Raw *meter `json:"raw"`
}

// RequestFigures describe one kind of request.
type RequestFigures struct {
	Sent         int64   `json:"sent"`
	Refused      int64   `json:"refused"`
	TimedOut     int64   `json:"timedOut"`
	P50Ms        float64 `json:"p50Ms"`
	P99Ms        float64 `json:"p99Ms"`
	MaxMs        float64 `json:"maxMs"`
	RefusalP99Ms float64 `json:"refusalP99Ms,omitempty"`
}

// StormFigures cover a storm's own timers, counted from their due time.
type StormFigures struct {
	StormTimers         int64   `json:"stormTimers"`
	StormEarliestMs     float64 `json:"stormEarliestMs"`
	StormLatestMs       float64 `json:"stormLatestMs"`
	StormEarliestSeenMs float64 `json:"stormEarliestSeenMs"`
	StormLatestSeenMs   float64 `json:"stormLatestSeenMs"`
}

// ChainFigures are the times that a client sees from the start of an instance to its end.
type ChainFigures struct {
	IdleP50Ms     float64 `json:"idleP50Ms"`
	IdleP99Ms     float64 `json:"idleP99Ms"`
	HalfRateP50Ms float64 `json:"halfRateP50Ms"`
	HalfRateP99Ms float64 `json:"halfRateP99Ms"`
}

// SignalFigures are counted from a signal's first sending.
type SignalFigures struct {
	Subscribers           int64   `json:"subscribers,omitempty"`
	AcknowledgedMs        float64 `json:"acknowledgedMs,omitempty"`
	LastDeliveryMs        float64 `json:"lastDeliveryMs"`
	LastDeliveryJournalMs float64 `json:"lastDeliveryJournalMs"`
	DeliveriesMissed      int64   `json:"deliveriesMissed"`
	DeliveriesDoubled     int64   `json:"deliveriesDoubled"`
	ShardsTouchedMean     float64 `json:"shardsTouchedMean"`
	ShardsTouchedMax      float64 `json:"shardsTouchedMax"`
}

// OverloadFigures say how the cluster came out of an overload.
type OverloadFigures struct {
	Recovered  bool    `json:"recovered"`
	RecoveryMs float64 `json:"recoveryMs"`
}

// BatchFigures describe a batch operation, and the shipments while it ran.
type BatchFigures struct {
	BatchChanges     int64   `json:"batchChanges"`
	BatchMs          float64 `json:"batchMs"`
	BatchOverrunMs   float64 `json:"batchOverrunMs"`
	P99DuringBatchMs float64 `json:"p99DuringBatchMs"`
}

func round(x float64) float64 { return math.Round(x*1000) / 1000 }

func newReport(s Setting, m *meter) *Report {
	counts := m.Counts
	samples := m.Samples
	// Completions that came out slower than they went in are given the longer time.
	seconds := max(m.Duration.Seconds(), (samples[endTime].Max-samples[endTime].Min)/1000)
	perSecond := ratio(float64(counts[countCompleted]), seconds)
	r := &Report{
		Setting: s, Seconds: m.Duration.Seconds(), Raw: m,
		Offered: counts[countOffered], Accepted: counts[countAccepted], Refused: counts[countRefused],
		Completed: counts[countCompleted], Wrong: counts[countWrong],
		CompletedPerSecond:        round(perSecond),
		CompletedPerSecondPerNode: round(ratio(perSecond, float64(s.Nodes))),
		CompletedPerSecondPerCore: round(ratio(perSecond, float64(s.ServerCores))),

		P99Ms: m.worstP99(), Requests: map[kind]RequestFigures{}, RefusalsByReason: m.Refusals,
		TimerEarlyCount: counts[countEarlyTimers], TimerLateMaxMs: max(samples[timerLate].Max, samples[timerSeen].Max),
		TimerLateJournalMaxMs: samples[timerLate].Max, TimerLateSeenMaxMs: samples[timerSeen].Max, TimersSeen: samples[timerSeen].Count,
		ViewLagMaxMs: samples[viewLag].Max, ViewsNotFound: counts[countViewsMissing], JobWaitMeanMs: round(samples[jobWait].mean()),
		BacklogGrowthMs: round(max(m.growth(transit), m.growth(viewLag), m.growth(signalSeen))),

		JournalsRead: counts[countJournals], ResidentsChecked: counts[countResidents], ResidentsFinished: counts[countResidentsEnded],
		CensusTaken: counts[countCensuses] > 0, TotalsChecked: counts[countTotals] > 0, ForeignJobs: counts[countForeignJobs],

		GeneratorLoad:      round(samples[generatorLoad].Max),
		SendingDelayMeanMs: round(samples[sendingDelay].mean()), SendingDelayMaxMs: samples[sendingDelay].Max,
	}
	// The servers' time went into the shipments of every generator.
	if s.Generators <= 1 || s.Generator == 0 {
		r.CostMicroseconds = math.Round(ratio(float64(m.ServerCPU.Microseconds()), float64(r.Completed)))
		if messages := m.Requests[kindPublish]; messages != nil {
			r.LogEntriesPerMessage = round(ratio(float64(counts[countLogEntries]), float64(messages.Sent)))
		}
	}
	for k, t := range m.Requests {
		r.Requests[k] = t.figures()
	}
	r.addScenarioFigures(m)
	r.addNodes(m.Nodes)
	r.Missed = r.missedLimits()
	r.WithinLimits = len(r.Missed) == 0
	return r
}

func (r *Report) cutShort(reason string) {
	r.Unfinished = reason
	r.Missed = append(r.Missed, "the run did not finish: "+reason)
	r.WithinLimits = false
}

func (t *tally) figures() RequestFigures {
	return RequestFigures{
		Sent: t.Sent, Refused: t.Refused, TimedOut: t.TimedOut, RefusalP99Ms: t.RefusalLatency.percentile(99),
		P50Ms: t.Latency.percentile(50), P99Ms: t.Latency.percentile(99), MaxMs: t.Latency.percentile(100),
	}
}

func (m *meter) worstP99() (worst float64) {
	for k, t := range m.Requests {
		if k.judged() && !k.ofOnlooker() {
			worst = max(worst, t.Latency.percentile(99))
		}
	}
	return worst
}

func (r *Report) addScenarioFigures(m *meter) {
	counts := m.Counts
	samples := m.Samples
	r.BurstJobsMs = round(samples[burstDone].Max - samples[burstDone].Min)
	r.ShareOfShipments = round(samples[shareOfShipments].Max)
	r.Faults = m.Faults
	idle := r.Requests[kindIdleRun]
	half := r.Requests[kindHalfRateRun]
	if idle.Sent+half.Sent > 0 {
		r.ChainFigures = &ChainFigures{idle.P50Ms, idle.P99Ms, half.P50Ms, half.P99Ms}
	}
	journals := samples[stormLate]
	seen := samples[stormSeen]
	if journals.Count+seen.Count > 0 {
		r.StormFigures = &StormFigures{counts[countStormTimers], journals.Min, max(journals.Max, seen.Max), seen.Min, seen.Max}
	}
	if samples[signalSeen].Count > 0 {
		// Every generator sends the one closure and waits for it, so the first to see it done says when it was.
		delivered := samples[signalSeen].Max
		if samples[signalAck].Count > 0 {
			delivered = samples[signalSeen].Min
		}
		r.SignalFigures = &SignalFigures{
			Subscribers: counts[countSubscribers], AcknowledgedMs: samples[signalAck].Min,
			LastDeliveryMs: max(samples[signalDelivery].Max, delivered), LastDeliveryJournalMs: samples[signalDelivery].Max,
			DeliveriesMissed: counts[countMissed], DeliveriesDoubled: counts[countDoubled],
			ShardsTouchedMean: round(samples[signalShards].mean()), ShardsTouchedMax: samples[signalShards].Max,
		}
	}
	if samples[batchTime].Count > 0 {
		r.BatchFigures = &BatchFigures{counts[countBatchChanges], samples[batchTime].Max, samples[batchOverrun].Max, samples[batchP99].Max}
	}
	if m.Night != nil {
		r.NightFigures = newNightFigures(m)
	}
	if m.Generations != nil {
		r.SeasonFigures = newSeasonFigures(m)
		r.BacklogGrowthMs = max(r.BacklogGrowthMs, round(m.growth(jobWait)))
	}
	if samples[recoveryTime].Count > 0 {
		r.OverloadFigures = &OverloadFigures{counts[countUnrecovered] == 0, samples[recoveryTime].Max}
	}
}

func (r *Report) addNodes(nodes []NodeLoad) {
	if len(nodes) == 0 {
		return
	}
	r.NodeLoads = nodes
	r.Busiest = &nodes[0]
	for i, n := range nodes {
		if n.CPU > r.Busiest.CPU {
			r.Busiest = &nodes[i]
		}
	}
	r.Mean = meanOf(nodes)
}

// noLimit stands for the limit on latency where the capacity is measured.
const noLimit = time.Duration(math.MaxInt64)

func (k kind) latencyLimit(anyLatency bool) time.Duration {
	switch {
	case anyLatency:
		return noLimit
	case k.asksEveryShard():
		return searchLimit
	case k.ofBystander():
		return bystanderLimit
	}
	return latencyLimit
}

func (f RequestFigures) missedOf(k kind, limit time.Duration) (missed []string) {
	if f.P99Ms > millis(limit) {
		missed = append(missed, fmt.Sprintf("p99 of %s is %.0f ms", k, f.P99Ms))
	}
	if failed := f.Refused + f.TimedOut; float64(failed) > failureLimit*float64(f.Sent) {
		missed = append(missed, fmt.Sprintf("%d of %d %s requests were refused or timed out", failed, f.Sent, k))
	}
	return missed
}

// strainedDelay is several times the mean delay of a generator that has time to spare. One that has none is slower still
// to read its answers, so it reports latencies of seconds for nodes that are partly idle.
const strainedDelay = 5 * time.Millisecond

func (r *Report) missedLimits() (missed []string) {
	for _, k := range slices.Sorted(maps.Keys(r.Requests)) {
		switch {
		case !k.judged() || r.NightFigures != nil || r.Faults != nil:
		case r.BatchFigures != nil:
			missed = append(missed, r.Requests[k].missedOf(k, batchLimit)...)
		default:
			missed = append(missed, r.Requests[k].missedOf(k, k.latencyLimit(r.AnyLatency))...)
		}
	}
	if r.NightFigures != nil {
		missed = r.NightFigures.missedLimits()
	}
	for _, f := range r.Faults {
		missed = append(missed, f.missedLimits()...)
	}
	over := func(value float64, limit time.Duration, format string) {
		if value > millis(limit) {
			missed = append(missed, fmt.Sprintf(format, value))
		}
	}
	over(r.TimerLateMaxMs, lateLimit, "a timer was %.0f ms late")
	over(r.ViewLagMaxMs, lateLimit, "a view lagged by %.0f ms")
	over(r.BacklogGrowthMs, growthLimit, "a backlog grew by %.0f ms")
	if r.SignalFigures != nil {
		over(r.LastDeliveryMs, lateLimit, "a signal took %.0f ms to deliver")
	}
	if r.SeasonFigures != nil {
		over(r.ExpiryLateMaxMs, lateLimit, "an instance expired %.0f ms late")
		over(float64(r.Raw.Counts[countUnread]), 0, "%.0f journals expired before they could be read")
	}
	if r.BatchFigures != nil {
		over(r.BatchOverrunMs, 0, "the batch operation outlasted the shipments by %.0f ms: raise --duration")
	}
	if _, flooded := r.Requests[kindFlood]; flooded && r.OverloadFigures != nil {
		over(r.RecoveryMs, recoveryLimit, "the recovery took %.0f ms")
	}
	if len(missed) > 0 {
		over(r.SendingDelayMeanMs, strainedDelay, "the generator was short of CPU time, and sent %.0f ms behind plan on average: give it more cores")
	}
	if r.Wrong > 0 {
		missed = append(missed, fmt.Sprintf("%d answers were wrong", r.Wrong))
	}
	return missed
}

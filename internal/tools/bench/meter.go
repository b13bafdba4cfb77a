package bench

import (
	"cmp"
	"encoding/json"
	"sync/atomic"
	"time"

	hdr "github.com/HdrHistogram/hdrhistogram-go"
)

// A kind is a class of requests whose latency and refusals are judged together.
type kind string

const (
	kindStart     kind = "start"
	kindActivate  kind = "activateJobs"
	kindComplete  kind = "completeJob"
	kindPublish   kind = "publish"
	kindView      kind = "view"
	kindBroadcast kind = "broadcast"
	kindDuplicate kind = "duplicate"
	// The results of the jobs that a storm or a closure creates are shown but not
	// judged, since those scenarios ask what becomes of the shipments beside them.
	kindBurst kind = "burstJob"
	// The requests of a flood are not judged either, but those of the bystander beside it are.
	kindFlood            kind = "flood"
	kindFloodSignal      kind = "floodSignal"
	kindBystanderStart   kind = "bystanderStart"
	kindBystanderPublish kind = "bystanderPublish"
	// These ask every shard, and have a limit of their own.
	kindPage       kind = "firstPage"
	kindCounts     kind = "counts"
	kindByVariable kind = "byVariable"
	// A night also has messages to residents, the console's reads of the cluster and searches by business id.
	kindCustoms kind = "residentMessage"
	kindCluster kind = "cluster"
	kindLookUp  kind = "lookUp"
	// These are whole instances of a chain, from the start to the end. They have no limit.
	kindIdleRun     kind = "idleRun"
	kindHalfRateRun kind = "halfRateRun"
)

func (k kind) judged() bool {
	return k != kindBurst && k != kindFlood && k != kindFloodSignal && k != kindIdleRun && k != kindHalfRateRun
}

func (k kind) ofBystander() bool { return k == kindBystanderStart || k == kindBystanderPublish }

func (k kind) asksEveryShard() bool { return k == kindPage || k == kindCounts || k == kindByVariable }

func (k kind) ofOnlooker() bool { return k.asksEveryShard() || k == kindCluster || k == kindLookUp }

// A counter names something that is counted.
type counter string

const (
	countOffered        counter = "offered"
	countAccepted       counter = "accepted"
	countRefused        counter = "refused"
	countCompleted      counter = "completed"
	countJournals       counter = "journalsRead"
	countViewsMissing   counter = "viewsNotFound"
	countForeignJobs    counter = "foreignJobs"
	countEarlyTimers    counter = "earlyTimers"
	countMissed         counter = "signalsMissed"
	countDoubled        counter = "signalsDoubled"
	countResidents      counter = "residents"
	countResidentsEnded counter = "residentsFinished"
	countStormTimers    counter = "stormTimers"
	countSubscribers    counter = "subscribers"
	countBatchChanges   counter = "batchChanges"
	countCensuses       counter = "censuses"
	countRepliesLost    counter = "repliesLost"
	countTotals         counter = "totals"
	countUnrecovered    counter = "unrecovered"
	countLogEntries     counter = "logEntries"
	countUnread         counter = "journalsExpiredUnread"
	countWrong          counter = "wrong"
)

// A series names a quantity that is sampled. Durations are in milliseconds.
type series string

const (
	sendingDelay     series = "sendingDelay"
	generatorLoad    series = "generatorLoad"
	endTime          series = "endTime"
	jobWait          series = "jobWait"
	timerLate        series = "timerLate"
	timerSeen        series = "timerSeen"
	stormLate        series = "stormLate"
	stormSeen        series = "stormSeen"
	burstDone        series = "burstDone"
	signalAck        series = "signalAck"
	signalDelivery   series = "signalDelivery"
	signalSeen       series = "signalSeen"
	signalShards     series = "signalShards"
	recoveryTime     series = "recoveryTime"
	batchTime        series = "batchTime"
	batchOverrun     series = "batchOverrun"
	batchP99         series = "batchP99"
	transit          series = "transit"
	viewLag          series = "viewLag"
	expiryLate       series = "expiryLate"
	shareOfShipments series = "shareOfShipments"
)

// A trend is also kept for the first and last thirds of the run.
func (s series) early() series { return s + "Early" }
func (s series) late() series  { return s + "Late" }

// A meter collects the raw measurements of one trial, in a form in which those
// of several generators add up exactly. Its exported fields are its JSON.
type meter struct {
	// updates guards the exported fields while the trial runs.
	updates combiner
	// deaf leaves requests out, which spares the generator their cost.
	deaf bool
	// window is nil until a batch operation or a recovery begins.
	window atomic.Pointer[window]
	// generations is nil except in a season's trial.
	generations *generations
	// givenUp is closed when a trial of a search ends early. It is nil in other trials.
	givenUp chan struct{}

	Start    time.Time          `json:"start"`
	Duration time.Duration      `json:"duration"`
	Requests map[kind]*tally    `json:"requests"`
	Counts   map[counter]int64  `json:"counts"`
	Samples  map[series]summary `json:"samples"`
	// Only the first generator looks at the servers. ServerCPU runs on until the
	// last shipment has ended, while Nodes covers the time of offering.
	Nodes     []NodeLoad    `json:"nodes,omitempty"`
	ServerCPU time.Duration `json:"serverCpu"`
	// Refusals has the nodes' own counts by reason, during the time of offering.
	Refusals map[string]int64 `json:"refusals,omitempty"`
	// Only a night has these. Timeline is by the second from its due time.
	Night    *nightPlan        `json:"night,omitempty"`
	Timeline map[int64]*moment `json:"timeline,omitempty"`
	Outages  []Outage          `json:"outages,omitempty"`
	// Only a season has these.
	Generations []Generation `json:"generations,omitempty"`
	// Only a run with faults has these.
	Faults []FaultFigures `json:"faults,omitempty"`
}

func newMeter() *meter {
	return &meter{Requests: map[kind]*tally{}, Counts: map[counter]int64{}, Samples: map[series]summary{}, Timeline: map[int64]*moment{}, Refusals: map[string]int64{}}
}

// unmeasured returns a meter for requests that are off the clock.
func unmeasured() *meter {
	m := newMeter()
	m.deaf = true
	return m
}

// A tally counts requests by the outcome of their first attempt.
type tally struct {
	Sent     int64 `json:"sent"`
	Refused  int64 `json:"refused"`
	TimedOut int64 `json:"timedOut"`
	// Both run from the planned time: Latency to the answer, over any retries.
	Latency        histogram `json:"latency"`
	RefusalLatency histogram `json:"refusalLatency"`
}

func (m *meter) tally(k kind, update func(*tally)) {
	if m.deaf {
		return
	}
	m.updates.do(func() {
		if m.Requests[k] == nil {
			m.Requests[k] = &tally{Latency: newHistogram(), RefusalLatency: newHistogram()}
		}
		update(m.Requests[k])
	})
}

// tallyPlanned also counts a request in the window that covers it. It counts it in a night's timeline too,
// unless it is a poll or a burst's result.
func (m *meter) tallyPlanned(k kind, planned time.Time, update func(*tally)) {
	if m.generations != nil {
		m.generations.at(planned).tally(k, update)
		return
	}
	m.tally(k, update)
	if w := m.windowAt(planned); w != nil {
		w.tally(k, update)
	}
	if k != kindActivate && k != kindBurst {
		m.during(planned, func(s *moment) { update(s.tally(k)) })
	}
}

func (t *tally) absorb(other *tally) {
	t.Sent += other.Sent
	t.Refused += other.Refused
	t.TimedOut += other.TimedOut
	t.Latency.Merge(other.Latency.Histogram)
	t.RefusalLatency.Merge(other.RefusalLatency.Histogram)
}

func (m *meter) add(c counter, n int) {
	m.updates.do(func() { m.Counts[c] += int64(n) })
}

func (m *meter) refusedFor(reason string, n int64) {
	if n > 0 {
		m.updates.do(func() { m.Refusals[reason] += n })
	}
}

func (m *meter) sample(s series, value float64) { m.updates.do(func() { m.note(s, value) }) }

// note is sample for a function that is an update already.
func (m *meter) note(s series, value float64) {
	m.Samples[s] = m.Samples[s].plus(summary{Count: 1, Min: value, Max: value, Sum: value})
}

func (m *meter) time(s series, d time.Duration) { m.sample(s, millis(d)) }

// trend samples a quantity that grows if a backlog does, for a shipment that began at started.
func (m *meter) trend(s series, started time.Time, d time.Duration) {
	m.time(s, d)
	switch offset := started.Sub(m.Start); {
	case offset < m.Duration/3:
		m.time(s.early(), d)
	case offset >= m.Duration*2/3:
		m.time(s.late(), d)
	}
}

func (m *meter) growth(s series) float64 {
	early := m.Samples[s.early()]
	late := m.Samples[s.late()]
	if early.Count == 0 || late.Count == 0 {
		return 0
	}
	return late.mean() - early.mean()
}

// absorb adds the measurements of another generator, which has finished.
func (m *meter) absorb(other *meter) {
	for k, theirs := range other.Requests {
		m.tally(k, func(t *tally) { t.absorb(theirs) })
	}
	m.Night = cmp.Or(m.Night, other.Night)
	for second, theirs := range other.Timeline {
		m.during(m.Night.At.Add(time.Duration(second)*time.Second), func(s *moment) { s.absorb(theirs) })
	}
	m.absorbGenerations(other.Generations)
	m.Faults = append(m.Faults, other.Faults...)
	m.Outages = append(m.Outages, other.Outages...)
	for c, n := range other.Counts {
		m.Counts[c] += n
	}
	for s, theirs := range other.Samples {
		m.Samples[s] = m.Samples[s].plus(theirs)
	}
	m.Nodes = append(m.Nodes, other.Nodes...)
	m.ServerCPU += other.ServerCPU
	for reason, n := range other.Refusals {
		m.refusedFor(reason, n)
	}
}

type summary struct {
	Count int64   `json:"count"`
	Min   float64 `json:"min"`
	Max   float64 `json:"max"`
	Sum   float64 `json:"sum"`
}

func (s summary) plus(t summary) summary {
	switch {
	case s.Count == 0:
		return t
	case t.Count == 0:
		return s
	}
	return summary{s.Count + t.Count, min(s.Min, t.Min), max(s.Max, t.Max), s.Sum + t.Sum}
}

func (s summary) mean() float64 { return ratio(s.Sum, float64(s.Count)) }

// ratio is zero where there is nothing to divide by, since JSON has no NaN.
func ratio(a, b float64) float64 {
	if b == 0 {
		return 0
	}
	return a / b
}

func millis(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }

// A histogram holds microseconds, to three digits.
type histogram struct{ *hdr.Histogram }

func newHistogram() histogram { return histogram{hdr.New(1, time.Hour.Microseconds(), 3)} }

func (h histogram) record(d time.Duration) {
	_ = h.RecordValue(min(max(d, 0), time.Hour).Microseconds()) // It fails only out of range.
}

func (h histogram) percentile(p float64) float64 { return float64(h.ValueAtPercentile(p)) / 1000 }

func (h histogram) MarshalJSON() ([]byte, error) {
	text, err := h.Encode(hdr.V2CompressedEncodingCookieBase)
	if err != nil {
		return nil, err
	}
	return json.Marshal(string(text))
}

func (h *histogram) UnmarshalJSON(data []byte) (err error) {
	var text string
	if err := json.Unmarshal(data, &text); err != nil {
		return err
	}
	h.Histogram, err = hdr.Decode([]byte(text))
	return err
}

package bench

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	hdr "github.com/HdrHistogram/hdrhistogram-go"
)

// nightLimit is for the p99 of the shipments' requests outside the failover.
const nightLimit = 250 * time.Millisecond

// A nightPlan is what a night's figures are counted from.
type nightPlan struct {
	At       time.Time     `json:"at"`
	Failover time.Duration `json:"failover"`
}

// A moment has the measurements of one second. A request belongs to the second for which it was planned.
type moment struct {
	Requests  map[kind]*tally `json:"requests,omitempty"`
	Completed int64           `json:"completed,omitempty"`
	BurstJobs int64           `json:"burstJobs,omitempty"`
	// These are the greatest lateness, in milliseconds, of the timers that were seen fired in this second.
	TimerSeen float64 `json:"timerSeen,omitempty"`
	StormSeen float64 `json:"stormSeen,omitempty"`
}

// tally has histograms of two digits, because a night has a thousand of them.
func (s *moment) tally(k kind) *tally {
	if s.Requests[k] == nil {
		coarse := func() histogram { return histogram{hdr.New(1, time.Hour.Microseconds(), 2)} }
		s.Requests[k] = &tally{Latency: coarse(), RefusalLatency: coarse()}
	}
	return s.Requests[k]
}

func newMoment() *moment { return &moment{Requests: map[kind]*tally{}} }

func (s *moment) absorb(other *moment) {
	for k, theirs := range other.Requests {
		s.tally(k).absorb(theirs)
	}
	s.Completed += other.Completed
	s.BurstJobs += other.BurstJobs
	s.TimerSeen = max(s.TimerSeen, other.TimerSeen)
	s.StormSeen = max(s.StormSeen, other.StormSeen)
}

// during updates the moment of a time, if the meter is that of a night.
func (m *meter) during(t time.Time, update func(*moment)) {
	if m.Night == nil {
		return
	}
	second := t.Unix() - m.Night.At.Unix()
	m.updates.do(func() {
		if m.Timeline[second] == nil {
			m.Timeline[second] = newMoment()
		}
		update(m.Timeline[second])
	})
}

// NightFigures count seconds from the storm's due time.
type NightFigures struct {
	At time.Time `json:"at"`
	// Outages begins with the one nearest to the due time, which is taken for the loss of power.
	Outages []Outage `json:"outages"`
	// The failover has the seconds from the first of these up to, but not including, the second.
	FailoverFromSecond  int64 `json:"failoverFromSecond"`
	FailoverUntilSecond int64 `json:"failoverUntilSecond"`

	P99OutsideFailoverMs    float64                 `json:"p99OutsideFailoverMs"`
	RequestsOutsideFailover map[kind]RequestFigures `json:"requestsOutsideFailover"`
	// SecondsOverLimit counts those outside the failover whose own p99 was over the limit.
	SecondsOverLimit int   `json:"secondsOverLimit"`
	RepliesLost      int64 `json:"repliesLost"`

	Series []Second `json:"series"`
}

// A Second is one point of a night's series. Its counts of requests leave out those of the onlookers.
type Second struct {
	Second      int64            `json:"second"`
	P99Ms       float64          `json:"p99Ms"`
	P99ByKindMs map[kind]float64 `json:"p99ByKindMs"`
	Sent        int64            `json:"sent"`
	Refused     int64            `json:"refused"`
	TimedOut    int64            `json:"timedOut"`
	Completed   int64            `json:"completed"`
	BurstJobs   int64            `json:"burstJobs"`
	// These are absent if no timer was seen to have fired in this second.
	TimerLateSeenMs float64 `json:"timerLateSeenMs,omitempty"`
	StormLateSeenMs float64 `json:"stormLateSeenMs,omitempty"`
}

func newNightFigures(m *meter) *NightFigures {
	f := &NightFigures{At: m.Night.At.UTC(), RepliesLost: m.Counts[countRepliesLost], RequestsOutsideFailover: map[kind]RequestFigures{}}
	f.Outages = slices.SortedFunc(slices.Values(m.Outages), func(a, b Outage) int {
		return cmp.Compare(a.From.Sub(f.At).Abs(), b.From.Sub(f.At).Abs())
	})
	// Only one loss is excused, so a cluster that loses nodes to its load gains nothing by it.
	if len(f.Outages) > 0 {
		lost := f.Outages[0].From
		f.FailoverFromSecond = lost.Unix() - f.At.Unix()
		f.FailoverUntilSecond = lost.Add(m.Night.Failover).Unix() + 1 - f.At.Unix()
	}
	outside := newMoment()
	for _, second := range slices.Sorted(maps.Keys(m.Timeline)) {
		point := m.Timeline[second].point(second)
		f.Series = append(f.Series, point)
		if f.FailoverFromSecond <= second && second < f.FailoverUntilSecond {
			continue
		}
		outside.absorb(m.Timeline[second])
		if point.P99Ms > millis(nightLimit) {
			f.SecondsOverLimit++
		}
	}
	for k, t := range outside.Requests {
		f.RequestsOutsideFailover[k] = t.figures()
	}
	f.P99OutsideFailoverMs = outside.point(0).P99Ms
	return f
}

func (s *moment) point(second int64) Second {
	point := Second{
		Second: second, P99ByKindMs: map[kind]float64{}, Completed: s.Completed, BurstJobs: s.BurstJobs,
		TimerLateSeenMs: s.TimerSeen, StormLateSeenMs: s.StormSeen,
	}
	for k, t := range s.Requests {
		point.P99ByKindMs[k] = t.Latency.percentile(99)
		if !k.ofOnlooker() {
			point.P99Ms = max(point.P99Ms, point.P99ByKindMs[k])
			point.Sent += t.Sent
			point.Refused += t.Refused
			point.TimedOut += t.TimedOut
		}
	}
	return point
}

func (f *NightFigures) missedLimits() (missed []string) {
	for _, k := range slices.Sorted(maps.Keys(f.RequestsOutsideFailover)) {
		if k.ofOnlooker() {
			continue
		}
		for _, miss := range f.RequestsOutsideFailover[k].missedOf(k, nightLimit) {
			missed = append(missed, miss+" outside the failover")
		}
	}
	if len(f.Outages) == 0 {
		return append(missed, "no node was seen to lose power")
	}
	if apart := f.Outages[0].From.Sub(f.At); apart.Abs() > lateLimit {
		missed = append(missed, fmt.Sprintf("no node was lost with the storm, and the nearest loss was %s from it", apart.Round(time.Second)))
	}
	return missed
}

package bench

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// steadyMeter has 1,000 shipments over 10 s, every one on time.
func steadyMeter() *meter {
	m := newMeter()
	m.Start = time.Unix(1000, 0)
	m.Duration = 10 * time.Second
	for i := range 1000 {
		started := m.Start.Add(time.Duration(i) * 10 * time.Millisecond)
		addStarts(m, 1, 5*time.Millisecond)
		m.completed(started.Add(5 * time.Second))
		m.trend(transit, started, 5*time.Second)
	}
	return m
}

func addStarts(m *meter, n int, latency time.Duration) {
	for range n {
		m.tally(kindStart, func(t *tally) {
			t.Sent++
			t.Latency.record(latency)
		})
	}
}

func TestEachLimitIsJudged(t *testing.T) {
	require.True(t, newReport(Setting{}, steadyMeter()).WithinLimits)
	for want, spoil := range map[string]func(*meter){
		"p99 of start": func(m *meter) { addStarts(m, 11, 101*time.Millisecond) },
		"refused or timed out": func(m *meter) {
			m.Requests[kindStart].Refused = 1
			m.Requests[kindStart].TimedOut = 1
		},
		"5001 ms late":   func(m *meter) { m.sample(timerLate, 5001) },
		"5002 ms late":   func(m *meter) { m.sample(timerSeen, 5002) },
		"a view lagged":  func(m *meter) { m.sample(viewLag, 5001) },
		"a backlog grew": func(m *meter) { m.trend(transit, m.Start.Add(9*time.Second), 100*time.Second) },
		"to deliver":     func(m *meter) { m.sample(signalSeen, 5001) },
		"wrong":          func(m *meter) { m.add(countWrong, 1) },
	} {
		m := steadyMeter()
		spoil(m)
		report := newReport(Setting{}, m)
		require.False(t, report.WithinLimits, want)
		require.Len(t, report.Missed, 1, want)
		require.Contains(t, report.Missed[0], want)
	}
}

func TestAGeneratorThatIsBehindIsNamedOnlyBesideAMissedLimit(t *testing.T) {
	m := steadyMeter()
	m.sample(sendingDelay, 20)
	require.True(t, newReport(Setting{}, m).WithinLimits)
	addStarts(m, 11, 3*time.Second)
	require.Contains(t, newReport(Setting{}, m).Missed[1], "the generator was short of CPU time")
}

func TestLateCompletionsLowerTheRate(t *testing.T) {
	m := steadyMeter()
	require.Equal(t, 100.0, newReport(Setting{}, m).CompletedPerSecond)
	m.completed(m.Start.Add(25 * time.Second))
	require.Equal(t, 50.05, newReport(Setting{}, m).CompletedPerSecond)
}

func savedReport(t *testing.T, generator int, m *meter) (saved *Report) {
	text, err := json.Marshal(newReport(Setting{Run: "A", Generator: generator, Generators: 2, ServerCores: 4}, m))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(text, &saved))
	return saved
}

func TestMergeAddsUpMeasurementsNotPercentiles(t *testing.T) {
	a := steadyMeter()
	b := steadyMeter()
	a.ServerCPU = time.Second
	addStarts(b, 15, time.Second)
	b.sample(timerSeen, 70)
	first := savedReport(t, 1, a)
	second := savedReport(t, 2, b)
	require.Zero(t, first.CostMicroseconds)
	require.False(t, second.WithinLimits)

	merged, err := Merge([]*Report{second, first})
	require.NoError(t, err)
	require.InDelta(t, 5, merged.P99Ms, 0.01)
	require.InDelta(t, 1000, merged.Requests[kindStart].MaxMs, 1)
	require.Equal(t, []float64{200, 50, 500, 70},
		[]float64{merged.CompletedPerSecond, merged.CompletedPerSecondPerCore, merged.CostMicroseconds, merged.TimerLateMaxMs})
}

func TestMergeNeedsEachGeneratorOfOneRun(t *testing.T) {
	first := savedReport(t, 1, steadyMeter())
	foreign := savedReport(t, 2, steadyMeter())
	foreign.Run = "B"
	for want, parts := range map[string][]*Report{
		"had 2 generators": {first},
		"given twice":      {first, first},
		"not of one run":   {first, foreign},
	} {
		_, err := Merge(parts)
		require.ErrorContains(t, err, want)
	}
}

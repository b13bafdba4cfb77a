package bench

import (
	"encoding/json"
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var testNight = time.Unix(1_800_000_000, 0)

// generatorOf returns one of three generators of a population of 1,000.
func generatorOf(t *testing.T, generator int) *run {
	cfg := Config{
		Generator: generator, Generators: 3, StartAt: testNight, Population: "kestrel",
		Residents: 500, Timers: 100, Subscribers: 10, Progress: io.Discard,
	}
	r := newRun(t.Context(), newWorkload(cfg), cfg)
	r.servers = &servers{all: []string{"a", "b"}}
	return r
}

func itemsOf(c *cohort) (items []item) {
	for i := range c.keys {
		items = append(items, c.item(i))
	}
	return items
}

func distinct(items []item) int {
	seen := map[item]bool{}
	for _, it := range items {
		seen[it] = true
	}
	return len(seen)
}

func TestAnotherRunSendsAPopulationTheSameBytes(t *testing.T) {
	loading := newWorkload(Config{Seed: 1, Generators: 4, Population: "kestrel"})
	later := newWorkload(Config{Seed: 2, Generators: 1, Population: "kestrel"})
	outsider := newWorkload(Config{Seed: 1, Generators: 4, StartAt: testNight, Population: "other"})
	storm, subscribers := generatorOf(t, 0).nightSpans(testNight)
	for _, it := range []item{{waiting, 7}, {parked, 7}, {stored, storm.first + 7}, {stranded, subscribers.first + 7}} {
		require.Equal(t, loading.story(it, finished), later.story(it, finished))
		recognised, ours := later.recognise(loading.trackingNumber(it))
		require.True(t, ours)
		require.Equal(t, it, recognised)
		_, ours = outsider.recognise(loading.trackingNumber(it))
		require.False(t, ours)
	}
	require.True(t, later.dueAt(item{stored, storm.first + 7}).Equal(testNight))
	_, ours := later.recognise(loading.trackingNumber(item{travelling, 7}))
	require.False(t, ours, "shipments belong to their run")
}

func TestTheGeneratorsLoadEachItemOnceAndScatterTheStorm(t *testing.T) {
	var all []item
	for generator := range 3 {
		r := generatorOf(t, generator)
		forCustoms, onTimers := r.residentSpans()
		storm, _ := r.nightSpans(testNight)
		own := slices.Collect(r.mingle([]span{forCustoms, onTimers, storm}))
		for stretch := range slices.Chunk(own[:360], 36) {
			timers := len(slices.DeleteFunc(slices.Clone(stretch), func(it item) bool { return it.role != stored }))
			require.InDelta(t, 3.3, timers, 1)
		}
		all = append(all, own...)
	}
	require.Len(t, all, 1100)
	require.Equal(t, 1100, distinct(all))
}

func TestTheGeneratorsShareASampleAndTheMessagesToResidents(t *testing.T) {
	var sampled, addressed []item
	for generator := range 3 {
		r := generatorOf(t, generator)
		sampled = append(sampled, itemsOf(r.shareOf(span{waiting, 0, 1000}, sampleEvery))...)
		addressed = append(addressed, itemsOf(r.addressedResidents(10_000))...)
	}
	require.Len(t, sampled, 10)
	require.Equal(t, 10, distinct(sampled))
	require.Len(t, addressed, 850, "there are fewer residents than messages")
	require.Equal(t, 850, distinct(addressed))
	require.False(t, slices.ContainsFunc(append(sampled, addressed...), func(it item) bool { return it.number >= 1000 }))
}

// nightPart is one generator's report of 20 s around the due time, in which only the given seconds were slow.
func nightPart(t *testing.T, generator int, outages []Outage, slow ...int) *Report {
	m := newMeter()
	m.Night = &nightPlan{testNight, 5 * time.Second}
	m.Outages = outages
	for second := -10; second < 10; second++ {
		latency := 20 * time.Millisecond
		if slices.Contains(slow, second) {
			latency = time.Second
		}
		m.tallyPlanned(kindStart, testNight.Add(time.Duration(second)*time.Second), func(t *tally) {
			t.Sent++
			t.Latency.record(latency)
		})
	}
	encoded, err := json.Marshal(newReport(Setting{Generator: generator, Generators: 2}, m))
	require.NoError(t, err)
	part := &Report{}
	require.NoError(t, json.Unmarshal(encoded, part))
	return part
}

func TestOnlyTheFailoverIsLeftOutOfANightsLatency(t *testing.T) {
	withTheStorm := Outage{Address: "a", From: testNight.Add(-200 * time.Millisecond)}
	later := Outage{Address: "b", From: testNight.Add(6 * time.Second)}
	for _, c := range []struct {
		name    string
		outages []Outage
		slow    []int
		missed  []string
	}{
		{"slow in the failover", []Outage{withTheStorm}, []int{-1, 0, 4}, nil},
		{"slow just after it", []Outage{withTheStorm}, []int{5}, []string{"p99 of start"}},
		{"slow just before it", []Outage{withTheStorm}, []int{-2}, []string{"p99 of start"}},
		{"a second loss excuses nothing", []Outage{later, withTheStorm}, []int{7}, []string{"p99 of start"}},
		{"no loss", nil, []int{0}, []string{"p99 of start", "no node was seen"}},
		{"a loss after the storm", []Outage{later}, nil, []string{"no node was lost with the storm"}},
	} {
		// One generator saw the loss, and the other had the slow requests.
		merged, err := Merge([]*Report{nightPart(t, 1, c.outages), nightPart(t, 2, nil, c.slow...)})
		require.NoError(t, err)
		require.Len(t, merged.Missed, len(c.missed), c.name)
		for i, want := range c.missed {
			require.Contains(t, merged.Missed[i], want, c.name)
		}
		require.Len(t, merged.Series, 20)
		require.Equal(t, int64(-10), merged.Series[0].Second)
		require.Equal(t, int64(2), merged.Series[0].Sent)
	}
}

func TestANightIsNotOverWhileTheTotalsShowWorkLeft(t *testing.T) {
	counts := func(timers, releases, reroutes, waits int) totals {
		return totals{
			stormProcess:    {At: map[string]int{atMidnight: timers, release: releases}},
			shipmentProcess: {At: map[string]int{reroute: reroutes, awaitCustoms: waits}},
		}
	}
	before := counts(200, 0, 0, 1000) // Half the timers are those of a spare night.
	require.Zero(t, nightOutstanding(before, counts(100, 0, 0, 950), 100, 50))
	for _, now := range []totals{counts(101, 0, 0, 950), counts(100, 1, 0, 950), counts(100, 0, 1, 950), counts(100, 0, 0, 951)} {
		require.Equal(t, 1, nightOutstanding(before, now, 100, 50))
	}
}

func TestTheTotalsShowALostOrDoubledShipment(t *testing.T) {
	before := processTotals{Started: 1000}
	for _, c := range []struct{ started, onTimers, wrong int }{{1010, 150, 0}, {1009, 150, 1}, {1011, 150, 1}, {1010, 149, 1}} {
		r := generatorOf(t, 0)
		r.compareTotals(before, processTotals{Started: c.started, Completed: 10, At: map[string]int{onHold: c.onTimers, awaitCustoms: 850}}, 10)
		require.Equal(t, c.wrong, r.wrongCount, "%+v", c)
	}
}

func TestARunThatEndsEarlyKeepsItsMeasurementsButNoScore(t *testing.T) {
	r := generatorOf(t, 0)
	r.scored = true
	r.servers.cores = 2
	m := newMeter()
	m.Duration = holdDuration
	m.add(countOffered, 5)
	m.add(countCompleted, 5)
	r.abort(errors.New("the cluster gave no answer"))
	report := r.report(NightScenario, m)
	require.EqualValues(t, 5, report.Offered)
	require.Equal(t, "the cluster gave no answer", report.Unfinished)
	require.False(t, report.WithinLimits)
	require.Zero(t, report.Score)
}

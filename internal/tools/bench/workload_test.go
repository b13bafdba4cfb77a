package bench

import (
	"bytes"
	"compress/flate"
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestVariablesAreAsLargeAndAsRandomAsTheWorkloadSays(t *testing.T) {
	w := testWorkload()
	var plain, packed bytes.Buffer
	for number := range 1000 {
		variables := w.startVariables(item{travelling, number})
		require.True(t, json.Valid(variables))
		require.InDelta(t, 420, len(variables), 20)
		require.InDelta(t, 100, len(raw(w.clearance(item{travelling, number}).Variables)), 5)
		plain.Write(variables)
	}
	packer, _ := flate.NewWriter(&packed, flate.BestCompression)
	_, _ = packer.Write(plain.Bytes())
	require.NoError(t, packer.Close())
	// 320 characters drawn from 87 hold 258 bytes.
	require.Greater(t, packed.Len(), 258*1000)
}

func TestPortsFollowZipf(t *testing.T) {
	w := testWorkload()
	counts := map[string]float64{}
	for number := range 200_000 {
		counts[w.port(item{travelling, number})]++
	}
	require.Len(t, counts, 200)
	require.InEpsilon(t, 2.14, counts[w.run+"-1"]/counts[w.run+"-2"], 0.03)
	require.InEpsilon(t, 12.59, counts[w.run+"-1"]/counts[w.run+"-10"], 0.06)
}

func TestShipmentsAndResidentsShareTwoHundredPorts(t *testing.T) {
	for _, population := range []string{"", "kestrel"} {
		w := newWorkload(Config{Seed: 1, Generators: 1, Population: population})
		used := map[string]bool{}
		for number := range 50_000 {
			for _, r := range []role{travelling, waiting, parked} {
				used[w.port(item{r, number})] = true
			}
		}
		require.Equal(t, 200, len(used), "population %q", population)
	}
}

func TestGeneratorsOfOneRunAgreeAndRunsDiffer(t *testing.T) {
	cfg := Config{Seed: 1, Generators: 2, StartAt: time.Unix(1000, 0)}
	it := item{travelling, 5}
	first := newWorkload(cfg)
	cfg.Generator = 1
	second := newWorkload(cfg)
	require.Equal(t, first.clearance(it), second.clearance(it))
	found, ours := second.recognise(first.trackingNumber(it))
	require.True(t, ours)
	require.Equal(t, it, found)

	outsider := testWorkload()
	require.NotEqual(t, first.clearance(it).CorrelationKey, outsider.clearance(it).CorrelationKey)
	require.NotEqual(t, first.port(it), outsider.port(it))
	for _, id := range []string{outsider.trackingNumber(it), "", first.run + "-"} {
		_, ours = first.recognise(id)
		require.False(t, ours, id)
	}
}

func TestCohortsShareNoNumberAndSubscribersMeetTheirSignal(t *testing.T) {
	seen := map[item]bool{}
	for generator := range 3 {
		cfg := Config{Generator: generator, Generators: 3, Subscribers: 2}
		r := &run{workload: newWorkload(cfg), cfg: cfg}
		for range 2 {
			signals := r.newCohort(narrow, cfg.share(10))
			subscribers := r.newCohort(listening, 2*len(signals.keys))
			for i := range subscribers.keys {
				require.Equal(t, signals.item(i/2), r.signalFor(subscribers.item(i)))
				seen[subscribers.item(i)] = true
			}
		}
	}
	require.Len(t, seen, 2*2*10)
}

func TestArrivalsArePoisson(t *testing.T) {
	s := schedule{rate: 1000, duration: 100 * time.Second, seed: 1}
	var previous time.Duration
	longGaps := 0
	for _, offset := range s.arrivals() {
		if offset-previous > time.Millisecond {
			longGaps++
		}
		previous = offset
	}
	require.InEpsilon(t, 100_000, s.count(), 0.01)
	require.InEpsilon(t, 36_788, longGaps, 0.02) // One gap in e is longer than the mean.
}

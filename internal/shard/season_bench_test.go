package shard

import (
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/examples/models"
	"github.com/millrace-io/millrace/internal/platform/machine"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/state"
	"github.com/millrace-io/millrace/internal/storage/store"
)

// These are what one shard of `millrace bench season` has at 3,000 shipments a second.
const (
	seasonResidents, seasonWait             = 1_100_000, 40 * state.Second
	startsPerEntry, entriesPerWait          = 20, 2000
	seasonCacheBytes, seasonCheckpointBytes = 16 << 20, 14 << 20
)

// A season carries shipments through one shard on a real disk, by a simulated clock.
type season struct {
	*depot
	shard     *replica
	residents []shipment
	// These have the work of the coming entries.
	jobs     map[int][]uint64
	messages map[int][]shipment
	entries  int
	// applyTimes has the time of each entry.
	applyTimes []time.Duration
}

type shipment struct {
	key       uint64
	reference string
}

func newSeason(b *testing.B) *season {
	cache := store.NewCache(seasonCacheBytes)
	rows, err := store.Open(b.TempDir(), store.Options{FS: vfs.Default, Cache: cache})
	require.NoError(b, err)
	b.Cleanup(cache.Close)
	r := newReplica(b, keys.Range{First: 0, Last: slotsOf(shardCount - 1).Last}, 2<<20)
	require.NoError(b, r.store.Close())
	r.store = rows
	r.Rows.Unmetered = rows
	c := newCluster(b)
	c.shards = []*replica{r}
	s := &season{depot: &depot{cluster: c, queued: map[*replica][][]byte{}, noise: rand.New(rand.NewPCG(1, 1))}, shard: r, jobs: map[int][]uint64{}, messages: map[int][]shipment{}}
	s.configure(time.Duration(seasonWait)*time.Millisecond, time.Duration(seasonWait)*time.Millisecond)
	s.definitions["shipment"] = 1
	s.everywhere(&record.Command{Model: &record.Model{Xml: models.Shipment, Definition: &api.Definition{Key: 1, ProcessId: "shipment"}}})
	return s
}

// entry starts some shipments, and does whatever is due. Those of residents are booked at once, and get no message.
func (s *season) entry(starts int, areResidents bool) {
	s.entries++
	s.now += seasonWait / entriesPerWait
	for range starts {
		number := fmt.Sprintf("%024d", s.ids)
		s.send(number, start("shipment", number, fmt.Appendf(nil, `{"consignee":"%s","hold":"PT40S","manifest":"%s","port":"0123456789-%d","returnWindow":"PT40S","sender":"%s"}`,
			s.text(60), s.text(200), s.noise.IntN(200), s.text(60))))
	}
	for n, job := range s.jobs[s.entries] {
		booked := shipment{keys.Head(job), s.id()}
		s.send("", complete(job, []byte(`{"customsRef":"`+booked.reference+`"}`)))
		if areResidents {
			s.residents = append(s.residents, booked)
			continue
		}
		if n%5 == 0 {
			at := s.noise.IntN(len(s.residents))
			booked, s.residents[at] = s.residents[at], booked
		}
		s.messages[s.entries+entriesPerWait] = append(s.messages[s.entries+entriesPerWait], booked)
	}
	for _, due := range s.messages[s.entries] {
		s.send("", publish("customs-cleared", due.reference, seasonWait, fmt.Appendf(nil, `{"declaration":"%s"}`, s.text(84))))
	}
	delete(s.jobs, s.entries)
	delete(s.messages, s.entries)
	s.queue(s.shard, work(512, 512, 256))
	jobsDue := s.entries + entriesPerWait
	if areResidents {
		jobsDue = s.entries + 1
	}
	s.applyQueued(jobsDue)
	s.maintain()
}

func (s *season) applyQueued(jobsDue int) {
	e := entry{s.now, s.now, s.queued[s.shard]}
	s.queued[s.shard] = nil
	began := time.Now()
	results, effects := s.shard.apply(e)
	s.shard.serve(results, effects)
	s.applyTimes = append(s.applyTimes, time.Since(began))
	for _, job := range effects.Jobs {
		if job.Queued {
			s.jobs[jobsDue] = append(s.jobs[jobsDue], job.Position.Key)
		}
	}
	for _, m := range envelopesOf(effects) {
		if confirmation := s.deliver(m); confirmation != nil {
			s.queue(s.shard, confirmation)
		}
	}
}

func (s *season) maintain() {
	if s.shard.store.DirtyBytes() > seasonCheckpointBytes {
		s.shard.checkpoint()
	}
	if s.entries%int(entriesPerWait*state.Second/seasonWait) == 0 {
		s.shard.store.Idle()
		require.NoError(s.t, s.shard.store.Health().Err)
	}
}

// usage returns the figures of this process so far, by their units. Only Linux tells those of the disk.
func usage() map[string]float64 {
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	var read, written, calls float64
	text, _ := os.ReadFile("/proc/self/io")
	_, _ = fmt.Sscanf(string(text), "rchar: %f\nwchar: %f\nsyscr: %f", &read, &written, &calls)
	return map[string]float64{
		"cpu-µs": float64(machine.CPUTime().Microseconds()), "allocs": float64(memory.Mallocs), "alloc-KB": float64(memory.TotalAlloc) / 1000,
		"read-calls": calls, "read-KB": read / 1000, "written-KB": written / 1000,
	}
}

// BenchmarkSeason reports what a leader's shard and store do for a shipment, in the generations that `millrace bench season` judges.
// It has no view, no reads and no followers, and its files stay in the page cache. It takes minutes and 1.5 GB of disk.
func BenchmarkSeason(b *testing.B) {
	const loadedPerEntry, unjudged, judged = 500, 7, 4
	s := newSeason(b)
	for range seasonResidents / loadedPerEntry {
		s.entry(loadedPerEntry, true)
	}
	s.entry(0, true)
	for range unjudged * entriesPerWait {
		s.entry(startsPerEntry, false)
	}
	s.applyTimes = nil
	before := usage()
	for b.Loop() {
		for range judged * entriesPerWait {
			s.entry(startsPerEntry, false)
		}
	}
	require.Greater(b, s.shard.Pending().NextExpiry, s.now-5*state.Second, "expiry has fallen behind")
	b.ReportMetric(0, "ns/op")
	for unit, after := range usage() {
		b.ReportMetric((after-before[unit])/float64(len(s.applyTimes)*startsPerEntry), unit+"/shipment")
	}
	slices.Sort(s.applyTimes)
	b.ReportMetric(s.applyTimes[len(s.applyTimes)*999/1000].Seconds()*1000, "p99.9-ms/entry")
	b.ReportMetric(float64(s.shard.store.Health().DiskBytes>>20), "store-MiB")
}

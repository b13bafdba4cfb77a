package shardhost

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/examples/models"
	"github.com/millrace-io/millrace/internal/platform/machine"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/storage/store"
	"github.com/millrace-io/millrace/internal/storage/store/storetest"
)

var seasonResidents = flag.Int("season-residents", 1_100_000, "how many residents BenchmarkSeason loads")

// These are what one shard of `millrace bench season` has at 2,400 shipments a second.
const (
	seasonWait, seasonRound                 = 40 * time.Second, 10 * time.Millisecond
	startsPerRound, roundsPerWait           = 8, int(seasonWait / seasonRound)
	seasonCacheBytes, seasonCheckpointBytes = 16 << 20, 14 << 20
	seasonCheckpointEvery                   = 15 * time.Second
)

// A season carries shipments through one leader with a store on a real disk, by a simulated clock.
type season struct {
	*rig
	disk      *storetest.MeteredFS
	noise     *rand.Rand
	residents []shipment
	// loading has jobs booked at once, and their shipments stay as residents.
	loading      bool
	rounds       int
	checkpointAt time.Duration
	// planned has the work of the coming rounds, which would be too many timers for the clock.
	planned map[int][]func()
}

type shipment struct {
	key       uint64
	reference string
}

func newSeason(b *testing.B) *season {
	b.Chdir(b.TempDir())
	s := &season{disk: storetest.NewMeteredFS(), noise: rand.New(rand.NewPCG(1, 1)), loading: true, planned: map[int][]func(){}}
	s.rig = newRigWith(b, s.disk, seasonCacheBytes)
	s.latency = seasonRound / 2
	s.log(&record.Command{Settings: &record.Settings{Retention: seasonWait.Milliseconds(), DedupWindow: seasonWait.Milliseconds()}})
	s.log(&record.Command{Model: &record.Model{Xml: models.Shipment, Definition: &api.Definition{Key: 2, ProcessId: "shipment", Version: 1}}})
	return s
}

func (s *season) id() string {
	return fmt.Sprintf("%016x%016x%04x", s.noise.Uint64(), s.noise.Uint64(), s.noise.IntN(1<<16))
}

// text returns one that does not compress.
func (s *season) text(length int) []byte {
	text := make([]byte, length)
	for n := range text {
		text[n] = byte('#' + s.noise.IntN('\\'-'#'))
	}
	return text
}

func (s *season) send(slot uint32, req *api.Request, definitions ...uint64) {
	req.RequestId = s.id()
	s.log(&record.Command{Slot: slot, Request: req, Fingerprint: s.noise.Uint64() | 1, Definitions: definitions})
}

func (s *season) later(pause time.Duration, work func()) {
	round := s.rounds + int(pause/seasonRound)
	s.planned[round] = append(s.planned[round], work)
}

func (s *season) readAfter(pause time.Duration, req *api.Request) {
	body, _ := req.MarshalVT()
	s.later(pause, func() {
		s.host.Query(&wire.Call{Body: body}, func(reply *wire.Reply) { require.Equal(s.t, api.Code_OK, reply.Response.GetCode()) })
	})
}

func (s *season) lookUpAfter(pause time.Duration, key uint64) {
	s.readAfter(pause, &api.Request{Op: &api.Request_GetView{GetView: &api.GetView{InstanceKey: key}}})
}

func (s *season) start() {
	s.requests++
	number := fmt.Sprintf("%024d", s.requests)
	variables := fmt.Appendf(nil, `{"consignee":"%s","hold":"PT40S","manifest":"%s","port":"0123456789-%d","returnWindow":"PT40S","sender":"%s"}`,
		s.text(60), s.text(200), s.noise.IntN(200), s.text(60))
	s.send(keys.SlotOf(0, number), &api.Request{Op: &api.Request_Start{Start: &api.Start{BusinessId: number, Variables: variables}}}, 2)
}

func (s *season) book(job uint64) {
	booked := shipment{keys.Head(job), s.id()}
	s.send(keys.Slot(job), &api.Request{Op: &api.Request_CompleteJob{CompleteJob: &api.CompleteJob{JobKey: job, Variables: []byte(`{"customsRef":"` + booked.reference + `"}`)}}})
	if s.loading {
		s.residents = append(s.residents, booked)
		return
	}
	s.lookUpAfter(seasonWait/2, booked.key)
	s.later(seasonWait, func() {
		if s.noise.IntN(5) == 0 {
			at := s.noise.IntN(len(s.residents))
			booked, s.residents[at] = s.residents[at], booked
		}
		s.clear(booked)
	})
}

func (s *season) clear(due shipment) {
	variables := fmt.Appendf(nil, `{"declaration":"%s"}`, s.text(84))
	s.send(keys.SlotOf(0, due.reference), &api.Request{Op: &api.Request_Publish{Publish: &api.Publish{
		Name: "customs-cleared", CorrelationKey: due.reference, TimeToLive: seasonWait.Milliseconds(), Variables: variables,
	}}})
	s.lookUpAfter(seasonWait*3/2, due.key)
	s.readAfter(2*seasonWait+time.Second, &api.Request{Op: &api.Request_GetJournal{GetJournal: &api.GetJournal{InstanceKey: due.key, From: 1}}})
}

func (s *season) takeJobs() {
	body, _ := (&wire.Lease{Activate: &api.ActivateJobs{Type: "book-carrier", MaxJobs: 1000, Timeout: time.Hour.Milliseconds()}}).MarshalVT()
	s.host.Query(&wire.Call{Kind: wire.Call_LEASE, Body: body}, func(reply *wire.Reply) {
		for _, job := range reply.Response.GetJobs().GetJobs() {
			if key := job.Key; s.loading {
				s.book(key)
			} else {
				s.later(seasonWait, func() { s.book(key) })
			}
		}
	})
}

// round starts some shipments, and does whatever is due.
func (s *season) round(starts int) {
	for range starts {
		s.start()
	}
	for _, work := range s.planned[s.rounds] {
		work()
	}
	delete(s.planned, s.rounds)
	s.clock.Advance(seasonRound)
	s.takeJobs()
	s.tickets = s.tickets[:0]
	s.rounds++
	if s.rows.DirtyBytes() > seasonCheckpointBytes || s.clock.Now() >= s.checkpointAt {
		s.checkpointAt = s.clock.Now() + seasonCheckpointEvery
		c := s.rows.Freeze(store.Position{Index: uint64(s.rounds), Term: 1})
		require.NoError(s.t, c.Write())
		s.rows.Finish(c)
	}
	if s.rounds%int(time.Second/seasonRound) == 0 {
		s.rows.Idle()
		require.NoError(s.t, s.rows.Health().Err)
	}
	if s.rounds%roundsPerWait == 0 {
		s.disk.DropCache()
	}
}

// usage returns the figures so far, by their units.
func (s *season) usage() map[string]float64 {
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	disk := s.disk.Counts()
	return map[string]float64{
		"cpu-µs": float64(machine.CPUTime().Microseconds()), "alloc-KB": float64(memory.TotalAlloc) / 1000,
		"read-calls": float64(disk.Reads), "disk-reads": float64(disk.Misses), "disk-waits": float64(disk.Waits),
		"checkpointed-KB": float64(disk.Written-disk.Compacted) / 1000, "compacted-KB": float64(disk.Compacted) / 1000,
	}
}

// BenchmarkSeason reports what a leader does for a shipment once data expires as fast as it is written, with its reads, its view and
// its reading ahead. It has no followers and no other shards. Its counts hold on a busy machine. It takes minutes and 2 GB of disk.
func BenchmarkSeason(b *testing.B) {
	const loadedPerRound, unjudged, judged = 100, 7, 5
	s := newSeason(b)
	for len(s.residents) < *seasonResidents {
		s.round(min(loadedPerRound, *seasonResidents-s.requests))
	}
	s.loading = false
	for range unjudged * roundsPerWait {
		s.round(startsPerRound)
	}
	before := s.usage()
	started := s.requests
	for b.Loop() {
		for range judged * roundsPerWait {
			s.round(startsPerRound)
		}
	}
	require.Greater(b, s.host.Shard.Pending().NextExpiry, s.Now()-(5*time.Second).Milliseconds(), "expiry has fallen behind")
	b.ReportMetric(0, "ns/op")
	for unit, after := range s.usage() {
		b.ReportMetric((after-before[unit])/float64(s.requests-started), unit+"/shipment")
	}
	b.ReportMetric(float64(s.rows.Health().DiskBytes>>20), "store-MiB")
}

package store

import (
	"encoding/binary"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// The tables lie as a shard's do.
const (
	meta = 1 + iota
	starts
	correlationBuffers
	messages
	journals
)

const (
	changes = Ordered | (1 + iota)
	sweeps
	subscriptions
	timers
	jobs
	pages = Local | Ordered | 1
)

const (
	ports, residents = 200, 200_000
	// perCommit is how many shipments begin between two commits.
	perCommit = 16
)

// shipments imitates the rows that a shard keeps for the main job, in three steps.
type shipments struct {
	*Store
	gap         int // shipments between one's steps
	retained    int // shipments between one's end and its expiry, or zero for never
	random      *rand.ChaCha8
	key, buffer []byte
}

func (s *shipments) byAge(table byte, n int) []byte {
	s.key = binary.BigEndian.AppendUint64(append(s.key[:0], table), uint64(n))
	return s.key
}

func (s *shipments) byHash(table byte, n int) []byte {
	s.key = append(s.byAge(table, n*0x1E3779B97F4A7C15), "a name, and the rest of an id"...)
	return s.key
}

func (s *shipments) byPort(n int) []byte {
	s.key = binary.BigEndian.AppendUint64(append(s.byAge(subscriptions, n%ports), "port-closed"...), uint64(n))
	return s.key
}

// value appends random bytes to a copy of old.
func (s *shipments) value(old []byte, n int) []byte {
	s.buffer = append(append(s.buffer[:0], old...), make([]byte, n)...)
	_, _ = s.random.Read(s.buffer[len(old):])
	return s.buffer
}

// reside stores a shipment that goes on waiting.
func (s *shipments) reside(n int) {
	s.Get(s.byHash(starts, n))
	s.Insert(s.byHash(starts, n), s.value(nil, 56))
	s.Insert(s.byAge(journals, n), s.value(nil, 550))
	s.Get(s.byHash(correlationBuffers, n))
	s.Insert(s.byHash(correlationBuffers, n), s.value(nil, 40))
	s.Insert(s.byPort(n), s.value(nil, 8))
}

func (s *shipments) step(n int) {
	s.reside(n)
	s.Insert(s.byAge(jobs, n), nil)
	if n%perCommit == 0 {
		s.commit(n)
	}
	n -= s.gap
	if n < residents {
		return
	}
	s.Delete(s.byAge(jobs, n))
	s.Put(s.byHash(correlationBuffers, n), s.value(s.Get(s.byHash(correlationBuffers, n)), 70))
	s.Insert(s.byAge(messages, n), s.value(nil, 250))
	s.Delete(s.byPort(n))
	s.Insert(s.byAge(timers, n), nil)
	s.extend(n, 300)

	n -= s.gap
	if n < residents {
		return
	}
	s.Delete(s.byAge(timers, n))
	s.extend(n, 100)

	n -= s.retained
	if s.retained == 0 || n < residents {
		return
	}
	s.Delete(s.byHash(starts, n))
	s.Delete(s.byHash(correlationBuffers, n))
	s.Delete(s.byAge(messages, n))
	s.Delete(s.byAge(journals, n))
}

func (s *shipments) extend(n, bytes int) {
	key := s.byAge(journals, n)
	s.Put(key, s.value(s.Get(key), bytes))
}

func (s *shipments) commit(n int) {
	s.Put([]byte{meta}, s.value(nil, 100))
	s.Insert(s.byAge(changes, n), s.value(nil, 60*perCommit))
	s.Insert(s.byAge(sweeps, n), s.value(nil, 10*perCommit))
	s.Insert(s.byAge(sweeps, n+1<<40), s.value(nil, 10*perCommit))
	s.Put(s.byAge(pages, 0), s.value(nil, 10))
	s.Put(s.byAge(pages, 1+n/64), s.value(nil, 800))
	first := func(_, _ []byte) bool { return false }
	s.Scan([]byte{timers}, s.byAge(timers, max(0, n-2*s.gap)), first)
	s.Scan([]byte{jobs}, nil, first)
}

func cpuMicroseconds(b *testing.B) float64 {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1e3
}

// BenchmarkShipment wants many checkpoints: run it with -benchtime 2000000x.
func BenchmarkShipment(b *testing.B) {
	b.Run("hot", func(b *testing.B) { benchmarkShipments(b, 12_000, 0, 128<<20) })
	b.Run("cold", func(b *testing.B) { benchmarkShipments(b, 100_000, 0, 128<<20) })
	b.Run("expiring", func(b *testing.B) { benchmarkShipments(b, 12_000, 500_000, 128<<20) })
	// The filters of a million shipments fill this cache's share for them.
	b.Run("outgrown", func(b *testing.B) { benchmarkShipments(b, 12_000, 0, 8<<20) })
}

func benchmarkShipments(b *testing.B, gap, retained int, cacheBytes int64) {
	cache := NewCache(cacheBytes)
	defer cache.Close()
	store, err := Open(b.TempDir(), Options{Cache: cache})
	require.NoError(b, err)
	defer store.Close()
	s := shipments{Store: store, gap: gap, retained: retained, random: rand.NewChaCha8([32]byte{})}
	b.ReportAllocs()
	cpu := cpuMicroseconds(b)
	for n := 1; b.Loop(); n++ {
		if n < residents {
			s.reside(n)
		} else {
			s.step(n)
		}
		if store.DirtyBytes() > 112<<20 {
			checkpoint(b, store)
			require.NoError(b, store.Health().Err)
		}
	}
	total := store.disk.db.Metrics().Total()
	b.ReportMetric((cpuMicroseconds(b)-cpu)/float64(b.N), "cpu-µs/op")
	b.ReportMetric(float64(total.TableBytesIngested)/float64(b.N), "ingested-B/op")
	b.ReportMetric(float64(total.TableBytesCompacted)/float64(b.N), "compacted-B/op")
	b.ReportMetric(float64(total.TablesCount), "files")
	b.ReportMetric(float64(store.Health().L0Sublevels), "sublevels")
}

func BenchmarkOpenInMemory(b *testing.B) {
	cache := NewCache(1 << 20)
	defer cache.Close()
	for b.Loop() {
		s, err := Open(testDir, Options{FS: vfs.NewCrashableMem(), Cache: cache})
		require.NoError(b, err)
		require.NoError(b, s.Close())
	}
}

package store

import (
	"encoding/binary"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

const (
	journals = 1 + iota
	messages
	requests
	subscriptions
	timers = Ordered | 1
	jobs   = Ordered | 2
)

// shipments imitates the rows of a workflow of three steps. One step of each
// kind makes 12 writes and 8 reads.
type shipments struct {
	*Store
	gap    int // shipments between one's steps
	random *rand.ChaCha8
	key    []byte
}

func (s *shipments) byAge(table byte, n int) []byte {
	s.key = binary.BigEndian.AppendUint64(append(s.key[:0], table), uint64(n))
	return s.key
}

func (s *shipments) byHash(table byte, n int) []byte {
	s.key = binary.BigEndian.AppendUint64(s.byAge(table, n*0x1E3779B97F4A7C15), uint64(n))
	return s.key
}

func (s *shipments) value(n int) []byte {
	value := make([]byte, n)
	_, _ = s.random.Read(value)
	return value
}

func (s *shipments) step(n int) {
	s.Get(s.byHash(requests, n))
	s.Insert(s.byHash(requests, n), s.value(24))
	s.Insert(s.byAge(journals, n), s.value(400))
	s.Insert(s.byHash(subscriptions, n), s.value(16))
	s.Insert(s.byAge(timers, n), nil)

	// One shipment in a hundred gets its message long after the others.
	if n%100 == 0 && n > 0 {
		s.extend(n - int(s.random.Uint64()%uint64(min(n, 500_000))) - 1)
	}
	if n -= s.gap; n < 0 {
		return
	}
	s.Get(s.byHash(subscriptions, n))
	s.Delete(s.byHash(subscriptions, n))
	s.Get(s.byHash(requests, -n-1))
	s.Insert(s.byAge(messages, n), s.value(200))
	s.Get(s.byAge(timers, n))
	s.Delete(s.byAge(timers, n))
	s.Insert(s.byAge(jobs, n), nil)
	s.extend(n)

	if n -= s.gap; n < 0 {
		return
	}
	s.Get(s.byAge(jobs, n))
	s.Delete(s.byAge(jobs, n))
	s.Get(s.byAge(messages, n))
	s.extend(n)
}

func (s *shipments) extend(n int) {
	key := s.byAge(journals, n)
	s.Put(key, append(s.Get(key), s.value(100)...))
}

func cpuMicroseconds(b *testing.B) float64 {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1e3
}

// BenchmarkShipment wants many checkpoints: run it with -benchtime 2000000x.
func BenchmarkShipment(b *testing.B) {
	b.Run("hot", func(b *testing.B) { benchmarkShipments(b, 500) })
	b.Run("cold", func(b *testing.B) { benchmarkShipments(b, 100_000) })
}

func benchmarkShipments(b *testing.B, gap int) {
	cache := NewCache(256 << 20)
	defer cache.Close()
	store, err := Open(b.TempDir(), Options{Cache: cache})
	require.NoError(b, err)
	defer store.Close()
	s := shipments{Store: store, gap: gap, random: rand.NewChaCha8([32]byte{})}
	first := func(_, _ []byte) bool { return false }
	b.ReportAllocs()
	cpu := cpuMicroseconds(b)
	for n := 1; b.Loop(); n++ {
		s.step(n)
		if n%40 == 0 {
			s.Scan([]byte{timers}, s.byAge(timers, max(0, n-gap)), first)
			s.Scan([]byte{jobs}, nil, first)
		}
		if n%15_000 == 0 {
			checkpoint(b, store)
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

//go:build unix

package index

import (
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/storage/store"
)

// A shard takes 2,500 shipments a second, so a view takes in 625 at a time and a checkpoint 37,500.
const perBatch, batchesPerCheckpoint, residents = 625, 60, 500_000

// stages has the batches after a shipment's start at which each of its steps comes.
var stages = []int{0, 0, 4, 12, 20}

// shipmentKey leaves every other block to a message.
func shipmentKey(n int) uint64 { return keys.New(uint32(n*7919%keys.Slots), uint64(2*n+1)) }

func shipmentAt(n, stage int) Update {
	startedAt := int64(1_800_000_000_000 + n)
	endedAt := int64(0)
	terms := []Term{NewTerm(State, 1, 0), NewTerm(Element, 1, uint64(2+stage))}
	switch stage {
	case 2, 3:
		terms = append(terms, NewTerm(Timer, 0, 500_000))
	case 4:
		terms = []Term{NewTerm(State, 1, 1)}
		endedAt = startedAt + 5000
	}
	return Update{shipmentKey(n), AppendEntry(nil, startedAt, endedAt, 1, 0, terms)}
}

func (x *Index) first(term Term, limit int) (found []uint64) {
	for rest := (PageRange{End: PageOf(shipmentKey(residents)) + 1}); rest.First < rest.End && len(found) < limit; {
		var part PageRange
		part, rest = rest.Split(false)
		for _, number := range x.PagesWith([]Term{term}, part) {
			for key, entry := range x.Page(number).Entries() {
				if entry.HasAny([]Term{term}) {
					found = append(found, key)
				}
			}
			if len(found) >= limit {
				return found[:limit]
			}
		}
	}
	return found
}

type rig struct {
	*Index
	b       *testing.B
	batches int
}

func newRig(b *testing.B) *rig {
	rows, err := store.Open(b.TempDir(), store.Options{})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, rows.Close()) })
	return &rig{Index: Open(rows, 1), b: b}
}

func (r *rig) apply(updates []Update) {
	slices.SortStableFunc(updates, func(a, b Update) int { return int(keys.Block(a.Key)) - int(keys.Block(b.Key)) })
	r.Apply(slices.CompactFunc(updates, func(a, b Update) bool { return a.Key == b.Key }))
	r.batches++
	if r.batches%batchesPerCheckpoint == 0 {
		r.checkpoint()
	} else if r.batches%4 == 0 {
		r.rows.Idle()
	}
}

func (r *rig) checkpoint() {
	c := r.rows.Freeze(store.Position{Index: r.rows.Durable().Index + 1})
	require.NoError(r.b, c.Write())
	r.rows.Finish(c)
}

func (r *rig) settleResidents() {
	for first := 0; first < residents; first += perBatch {
		var updates []Update
		for n := first; n < first+perBatch; n++ {
			stage := 1
			if n%5000 == 0 {
				stage = 2
			}
			updates = append(updates, shipmentAt(n, stage))
		}
		r.apply(updates)
	}
	r.checkpoint()
	r.checkpoint()
}

// measure reports the whole process's CPU time, so that compactions are in it.
func (r *rig) measure(batch func(number int) []Update) {
	cpu := func() float64 {
		var usage syscall.Rusage
		require.NoError(r.b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return float64(usage.Utime.Nano() + usage.Stime.Nano())
	}
	began := cpu()
	for number := 0; r.b.Loop(); number++ {
		r.apply(batch(number))
	}
	r.checkpoint()
	r.b.ReportMetric((cpu()-began)/float64(r.b.N*perBatch), "cpu-ns/each")
	r.b.ReportMetric(float64(r.rows.Health().DiskBytes)/1e6, "MB")
}

// Each is a whole shipment, whose steps come within seconds.
func BenchmarkShipment(b *testing.B) {
	r := newRig(b)
	r.measure(func(number int) (updates []Update) {
		for stage := 1; stage < len(stages); stage++ {
			for n := (number - stages[stage]) * perBatch; n >= 0 && n < (number-stages[stage]+1)*perBatch; n++ {
				updates = append(updates, shipmentAt(n, stage))
			}
		}
		return updates
	})
}

// Each is one step of a resident that is picked at random.
func BenchmarkColdStep(b *testing.B) {
	r := newRig(b)
	r.settleResidents()
	random := rand.New(rand.NewPCG(1, 1))
	r.measure(func(number int) (updates []Update) {
		for range perBatch {
			updates = append(updates, shipmentAt(random.IntN(residents), 2+number%3))
		}
		return updates
	})
}

// One resident in 5,000 has the term.
func BenchmarkFirstPageOfARareTerm(b *testing.B) {
	r := newRig(b)
	r.settleResidents()
	for r.b.Loop() {
		require.Len(r.b, r.first(NewTerm(Element, 1, 4), 100), 100)
	}
}

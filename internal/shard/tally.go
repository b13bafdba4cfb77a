package shard

import (
	"slices"

	"github.com/millrace-io/millrace/internal/process"
)

// LatenessBounds are the upper bounds of Tally.Timers, in milliseconds. The contract's is 5 s.
var LatenessBounds = [...]int64{50, 100, 250, 500, 1000, 2500, 5000, 15_000, 60_000}

// A Tally counts what some commits did. It is for metrics, and no part of the shard's state.
type Tally struct {
	Events process.Tally
	// Timers counts the timers that fired, by how late they were. The last bucket is for those beyond all
	// bounds.
	Timers [len(LatenessBounds) + 1]uint64
	// Lateness is their sum, in milliseconds.
	Lateness  uint64
	Envelopes uint64
}

func (t *Tally) fired(lateness int64) {
	bucket, _ := slices.BinarySearch(LatenessBounds[:], lateness)
	t.Timers[bucket]++
	t.Lateness += uint64(lateness)
}

// DueWork returns how many timers fired and how many signals were delivered.
func (t *Tally) DueWork() int {
	count := t.Events.SignalsReceived()
	for _, fired := range t.Timers {
		count += fired
	}
	return int(count)
}

// Add adds other to t.
func (t *Tally) Add(other *Tally) {
	for i, count := range other.Events {
		t.Events[i] += count
	}
	for i, count := range other.Timers {
		t.Timers[i] += count
	}
	t.Lateness += other.Lateness
	t.Envelopes += other.Envelopes
}

package speeds

import (
	"maps"
	"slices"

	"github.com/millrace-io/millrace/internal/cluster/catalog"
	"github.com/millrace-io/millrace/internal/schema/wire"
)

const (
	// A node's speed is judged by keptRounds, of which it may have missed missedRounds. Its best and its worst do not count.
	keptRounds, missedRounds = 10, 2
	// busyShare is the load of the busiest node from which more capacity is worth some copying.
	busyShare = 0.5
)

// A history has the nodes' speeds in the latest rounds, oldest first. Each is a share of its round's mean, so
// what slows all machines alike means nothing.
type history []map[uint64]float64

// add takes the answers of a round, and reports whether any node was busy. A round without one ends the history.
func (h *history) add(answers map[uint64]*wire.Speed) (isBusy bool) {
	round := map[uint64]float64{}
	sum := 0.0
	for _, node := range slices.Sorted(maps.Keys(answers)) {
		answer := answers[node]
		isBusy = isBusy || answer.Busy >= busyShare
		if answer.PerCore > 0 {
			round[node] = answer.PerCore
			sum += answer.PerCore
		}
	}
	for node := range round {
		round[node] *= float64(len(round)) / sum
	}
	if !isBusy {
		*h = nil
	} else if len(round) > 0 {
		*h = append((*h)[max(0, len(*h)+1-keptRounds):], round)
	}
	return isBusy
}

// sustained returns the speeds of the nodes that were measured in the last round, and in nearly all the others.
func (h history) sustained() map[uint64]catalog.Speed {
	if len(h) < keptRounds {
		return nil
	}
	sustained := map[uint64]catalog.Speed{}
	for node := range h[len(h)-1] {
		var found []float64
		for _, round := range h {
			if speed, ok := round[node]; ok {
				found = append(found, speed)
			}
		}
		slices.Sort(found)
		if n := len(found); n >= keptRounds-missedRounds {
			sustained[node] = catalog.Speed{Low: found[1], Usual: (found[(n-1)/2] + found[n/2]) / 2, High: found[n-2]}
		}
	}
	return sustained
}

package admission

import (
	"maps"
	"time"
)

const (
	// A unit of a preview's work is paid for by a rest of previewRest, which keeps previews to a fifth of the loop.
	previewRest = 50 * time.Nanosecond
	// The previews of one process may be processBurst ahead of their rest, and those of all processes nodeBurst.
	processBurst, nodeBurst = 100 * time.Millisecond, 400 * time.Millisecond
)

// A PreviewBudget bounds the time that a lane spends on previews of starts; see Gate. All its shards share one, because
// they share its loop, to which it belongs. The processes that use it get equal parts.
type PreviewBudget struct {
	// restedAt is when all previews so far have been paid for.
	restedAt time.Duration
	// resting has the same time for each process, until that has passed.
	resting map[uint64]time.Duration
}

func (b *PreviewBudget) allows(process uint64, now time.Duration) bool {
	return b.restedAt <= now+nodeBurst && b.resting[process] <= now+processBurst
}

func (b *PreviewBudget) charge(process uint64, work int, now time.Duration) {
	if b.resting == nil {
		b.resting = map[uint64]time.Duration{}
	}
	maps.DeleteFunc(b.resting, func(other uint64, until time.Duration) bool { return until <= now && other != process })
	rest := time.Duration(work) * previewRest
	b.restedAt = max(b.restedAt, now) + rest
	b.resting[process] = max(b.resting[process], now)
	b.resting[process] += rest * time.Duration(len(b.resting))
}

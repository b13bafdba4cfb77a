package view

import (
	"math"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/shard"
	"github.com/millrace-io/millrace/internal/view/index"
)

// maxNarrowingEnds is how many ends a search reads before it gives up narrowing by them. With so many, matches are not rare.
const maxNarrowingEnds = 1 << 16

// A narrowing has the only pages on which a search can find anything, by a condition that no term stands for: one
// on a signal, or on a range of end times.
type narrowing struct {
	// pages counts once isKnown is set, and is in order then.
	pages   []uint64
	isKnown bool

	// signal is nil unless the filter names one. It has reached instances on the pages so far, and perhaps from nextPage on.
	signal   *api.Operand
	nextPage uint64
	// mayBeKeyless says that it has reached none, and that the shard has deliveries of the first release that name no signal's key.
	mayBeKeyless bool
	// reached has its instances on one page.
	reached     []uint64
	reachedPage uint64

	// ticks has the ends that are still to be read. It is nil before the first.
	ticks *index.Ticks
}

func (n *narrowing) finish() {
	slices.Sort(n.pages)
	n.pages = slices.Compact(n.pages)
	n.isKnown = true
}

func (n *narrowing) apply(numbers []uint64) []uint64 {
	if !n.isKnown {
		return numbers
	}
	return intersect(numbers, n.pages)
}

// intersect removes from one sorted list what another lacks.
func intersect(numbers, others []uint64) []uint64 {
	kept := numbers[:0]
	for _, number := range numbers {
		if len(others) > 0 && others[0] < number {
			at, _ := slices.BinarySearch(others, number)
			others = others[at:]
		}
		if len(others) > 0 && others[0] == number {
			kept = append(kept, number)
			others = others[1:]
		}
	}
	return kept
}

func (s *Search) prepareNarrowing() {
	if c, ok := s.filter.Listed(api.FieldSignalKey); ok {
		s.narrowing.signal = c.Operands[0] // The gateway has checked that there is just one.
		s.narrowing.reachedPage = math.MaxUint64
	}
}

// NeedsStatistics is like NeedsIndex, for StatisticsReflect. Those know whom a signal has reached.
func (s *Search) NeedsStatistics() bool { return s.narrowing.signal != nil }

// pagesPerScan bounds what findSignal reads at once.
const pagesPerScan = 1024

// findSignal narrows the search by its signal, and reports whether the step may go on.
func (s *Search) findSignal() (goOn bool) {
	n := &s.narrowing
	table := s.view.statistics.serving
	for n.signal != nil && !n.isKnown {
		s.latest = min(s.latest, s.view.statistics.state.Cursor) // The signal may yet reach pages that have been passed.
		pages := table.PagesReached(uint64(n.signal.Number), n.nextPage, pagesPerScan)
		n.pages = append(n.pages, pages...)
		s.chargeUndivided(2*costOfRow + costOfScannedRow*time.Duration(len(pages)))
		if len(pages) < pagesPerScan {
			n.mayBeKeyless = len(n.pages) == 0 && len(table.PagesReached(0, 0, 1)) > 0
			n.finish()
			break
		}
		n.nextPage = pages[len(pages)-1] + 1
		if s.stepIsOver() {
			return false
		}
	}
	return true
}

// keylessUntil returns api.Found.KeylessUntil. A shard delivers a signal either with its key to all, or without it to all.
func (s *Search) keylessUntil() int64 {
	if s.narrowing.mayBeKeyless {
		return s.view.shard.Meta.ConvertedAt
	}
	return 0
}

// meetsSignal reports whether the filter names no signal, or one that has reached an instance.
func (s *Search) meetsSignal(key uint64) bool {
	n := &s.narrowing
	if n.signal == nil {
		return true
	}
	if page := index.PageOf(key); page != n.reachedPage {
		n.reachedPage = page
		s.Charge(costOfRow)
		n.reached = s.view.statistics.serving.AppendReached(n.reached[:0], uint64(n.signal.Number), page)
	}
	return slices.Contains(n.reached, key)
}

// eventsAroundPosition is how far signalCameAfter reads to either side.
const eventsAroundPosition = 1000

// signalCameAfter reports whether the filter's signal, if it has one, first reached an instance after a version.
func (s *Search) signalCameAfter(kept shard.Kept, version uint64) bool {
	if s.narrowing.signal == nil {
		return false
	}
	return s.hasSignalIn(kept, version, min(kept.Version, version+eventsAroundPosition)) &&
		!s.hasSignalIn(kept, version-min(version, eventsAroundPosition), version)
}

func (s *Search) hasSignalIn(kept shard.Kept, after, through uint64) (has bool) {
	s.chargeReads(s.view.shard, func() {
		for !has && after < through {
			events := kept.Events(after+1, int(through-after))
			s.chargeUndivided(costOfReplayedEvent * time.Duration(len(events)))
			has = slices.ContainsFunc(events, func(e *api.Event) bool {
				return e.Type == "SIGNAL_RECEIVED" && e.Key == uint64(s.narrowing.signal.Number)
			})
			after += uint64(max(1, len(events)))
		}
	})
	return has
}

// findEnds narrows a search in the order of starts by its range of end times, and reports whether the step may go on.
func (s *Search) findEnds() (goOn bool) {
	n := &s.narrowing
	if n.ticks == nil {
		from, to := s.filter.Span(api.FieldEndDate)
		if n.isKnown || s.req.Kind != api.Search_INSTANCES || s.req.ByEnd || from == math.MinInt64 && to == math.MaxInt64 {
			return true
		}
		n.ticks = new(s.endTicks())
	}
	for !n.isKnown && len(n.pages) < maxNarrowingEnds {
		if n.ticks.First >= n.ticks.End {
			n.finish()
			break
		}
		for _, end := range s.takeEnds(n.ticks) {
			n.pages = append(n.pages, end.Page)
		}
		if s.stepIsOver() {
			return false
		}
	}
	return true
}

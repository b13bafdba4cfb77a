package view

import (
	"container/heap"
	"math"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/shard"
	"github.com/millrace-io/millrace/internal/view/index"
	"github.com/millrace-io/millrace/internal/view/search"
)

// A search by end first goes through the instances that have ended, and then through the others as any search does.

// endsPerPage cost as much to go through as one page does to read. Once the ends have cost as much as all the
// unread pages would, those are read outright.
const endsPerPage = 32

// An endOrder finds a search's candidates in the order of their ends.
//
//  1. It lists the pages that the clauses point to.
//  2. It goes through the index's ends in order. When one names a page that is listed and unread, the first candidate
//     of that page goes into a heap. So a page without any is read once, however far apart its instances ended.
//  3. The top of the heap is examined once the ends have passed its tick. The next of its page takes its place.
type endOrder struct {
	req *api.Search
	// unlisted has the pages that step 1 has yet to look at, and named the instances of a look-up that are not in the heap yet.
	unlisted index.PageRange
	named    []uint64
	// listed is in order. isRead has an element for each, of which unread are false.
	listed []uint64
	isRead []bool
	unread int
	// ends are the next to go through, and ticks has those that follow. taken counts all that have left that.
	taken int
	ends  []index.End
	ticks index.Ticks
	heap  []*api.Place
}

func (o *endOrder) Len() int           { return len(o.heap) }
func (o *endOrder) Less(a, b int) bool { return search.Compare(o.req, o.heap[a], o.heap[b]) < 0 }
func (o *endOrder) Swap(a, b int)      { o.heap[a], o.heap[b] = o.heap[b], o.heap[a] }
func (o *endOrder) Push(place any)     { o.heap = append(o.heap, place.(*api.Place)) }

func (o *endOrder) Pop() any {
	last := o.heap[len(o.heap)-1]
	o.heap = o.heap[:len(o.heap)-1]
	return last
}

func (s *Search) beginByEnd() {
	if s.req.From != nil && s.req.From.EndedAt == 0 {
		s.leaveEnded()
		return
	}
	s.requireEnd(api.Condition_PRESENT)
	s.ended = &endOrder{req: s.req, unlisted: s.pages, named: s.instances, ticks: s.endTicks()}
}

// leaveEnded goes on to the instances that had not ended when the shard first answered.
func (s *Search) leaveEnded() {
	s.ended = nil
	if s.later.from == 0 {
		s.requireEnd(api.Condition_ABSENT)
	} else {
		s.prepareFilter()
	}
}

// requireEnd makes the filter that of the request, for the instances that have an end or for those that have none.
func (s *Search) requireEnd(operator api.Condition_Operator) {
	s.filter = search.NewMeteredFilter(append(slices.Clip(s.req.Conditions), &api.Condition{Field: api.FieldEndDate, Operator: operator}), &s.Meter)
}

// endTicks returns the ticks in which the instances that are left to be found can have ended.
func (s *Search) endTicks() index.Ticks {
	from, to := s.filter.Span(api.FieldEndDate)
	if at := s.req.From.GetEndedAt(); at != 0 && s.req.NewestFirst {
		to = min(to, at)
	} else if at != 0 {
		from = max(from, at)
	}
	return index.Ticks{First: max(from, 0) / index.Tick, End: min(to, s.view.shard.Now())/index.Tick + 1}
}

func (s *Search) stepThroughEnded(clauses []clause) {
	for o := s.ended; s.found.Next == nil; {
		switch {
		case o.unlisted.First < o.unlisted.End:
			s.listPages(clauses)
		case len(o.named) > 0:
			s.placeNamed()
		case o.topIsNext():
			top := heap.Pop(o).(*api.Place)
			s.examine(top.Key)
			if !s.lookUp {
				s.pushNextOf(index.PageOf(top.Key), top, clauses)
			}
		case o.hasAll():
			s.leaveEnded()
			return
		case o.unread <= 1+o.taken/endsPerPage:
			at := slices.Index(o.isRead, false)
			s.readListed(at, clauses)
			o.listed = o.listed[at:]
			o.isRead = o.isRead[at:]
		case len(o.ends) > 0:
			if at, isListed := slices.BinarySearch(o.listed, o.ends[0].Page); isListed && !o.isRead[at] {
				s.readListed(at, clauses)
			}
			o.ends = o.ends[1:]
		default:
			o.ends = s.takeEnds(&o.ticks)
			o.taken += len(o.ends)
		}
		if s.stepIsOver() {
			return
		}
	}
}

func (s *Search) takeEnds(ticks *index.Ticks) []index.End {
	ends, read := s.view.serving.TakeEnds(ticks, s.req.NewestFirst)
	s.Charge(costOfRow + costOfScannedRow*time.Duration(read))
	return ends
}

func (s *Search) listPages(clauses []clause) {
	o := s.ended
	part, rest := o.unlisted.Split(false)
	o.unlisted = s.view.serving.SkipGap(rest, false)
	numbers := s.pagesToRead(part, clauses)
	o.listed = append(o.listed, numbers...)
	o.isRead = append(o.isRead, make([]bool, len(numbers))...)
	o.unread += len(numbers)
}

func (s *Search) placeNamed() {
	o := s.ended
	s.view.shard.Visit(o.named[0], func(kept shard.Kept) {
		s.chargeLoad(kept.Size())
		if place := s.placeOf(kept.Key, kept.StartedAt, kept.EndedAt); place.EndedAt != 0 {
			heap.Push(o, place)
		}
	})
	o.named = o.named[1:]
}

func (s *Search) readListed(at int, clauses []clause) {
	o := s.ended
	o.isRead[at] = true
	o.unread--
	s.pushNextOf(o.listed[at], nil, clauses)
}

// pushNextOf puts the first candidate of a page into the heap that comes after a place, which may be nil.
func (s *Search) pushNextOf(page uint64, after *api.Place, clauses []clause) {
	s.Charge(2 * costOfRow)
	from, to := s.filter.Span(api.FieldEndDate)
	var next *api.Place
	for key, entry := range s.view.serving.Page(page).Entries() {
		startedAt, endedAt := entry.Times()
		if endedAt == 0 || endedAt < from || endedAt > to || s.later.has(key, endedAt) {
			continue
		}
		place := &api.Place{EndedAt: endedAt, StartedAt: startedAt, Key: key}
		isSooner := next == nil || search.Compare(s.req, place, next) < 0
		if isSooner && (after == nil || search.Compare(s.req, after, place) < 0) && s.isCandidate(key, entry, clauses) {
			next = s.placeOf(key, startedAt, endedAt)
		}
	}
	if next != nil {
		heap.Push(s.ended, next)
	}
}

// hasAll reports whether the heap has the next candidate of every page.
func (o *endOrder) hasAll() bool {
	endsAreOver := len(o.ends) == 0 && o.ticks.First >= o.ticks.End
	return o.unlisted.First >= o.unlisted.End && len(o.named) == 0 && (o.unread == 0 || endsAreOver)
}

// horizon returns a place before which no unread page has a candidate.
func (o *endOrder) horizon() *api.Place {
	left := o.ticks
	if len(o.ends) > 0 {
		left = index.Ticks{First: o.ends[0].Tick, End: o.ends[0].Tick + 1}
	}
	if o.req.NewestFirst {
		return &api.Place{EndedAt: max(1, left.End*index.Tick-1), StartedAt: math.MaxInt64}
	}
	return &api.Place{EndedAt: max(1, left.First*index.Tick), StartedAt: math.MinInt64}
}

func (o *endOrder) topIsNext() bool {
	return len(o.heap) > 0 && (o.hasAll() || search.Compare(o.req, o.heap[0], o.horizon()) < 0)
}

// boundary returns a place before which every candidate has been examined.
func (o *endOrder) boundary() *api.Place {
	if o.topIsNext() {
		return o.heap[0]
	}
	place := o.horizon()
	if o.hasAll() {
		place.EndedAt = 0 // It is before the first that has not ended.
	}
	return place
}

package view

import (
	"cmp"
	"math"
	"slices"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/shard"
	"github.com/millrace-io/millrace/internal/view/index"
	"github.com/millrace-io/millrace/internal/view/search"
)

// The work of a search is counted in units of about a microsecond.
const (
	workPerStep  = 2000
	workOfRow    = 4
	workOfFold   = 15
	bytesPerWork = 256
)

// maxSameBusinessID is the most instances with one business id that a look-up handles. Beyond that
// the search scans the index.
const maxSameBusinessID = 1000

// A Search gathers a page in steps, between which the shard and the index may change. It examines
// each instance once, so an item that matches throughout the search is found exactly once.
type Search struct {
	view   *View
	req    *api.Search
	filter search.Filter

	// A look-up by key or business id lists the instances that it has yet to examine, in order. Any
	// other search has a range of pages instead.
	lookUp    bool
	instances []uint64
	pages     index.PageRange

	found       *api.Found
	counted     bool
	bytes, work int
	steps       int
}

// Search prepares a search.
func (v *View) Search(req *api.Search) *Search {
	s := &Search{view: v, req: req, filter: search.NewFilter(req.Conditions)}
	s.instances, s.lookUp = s.named()
	if s.lookUp {
		slices.SortFunc(s.instances, func(a, b uint64) int { return cmp.Compare(keys.Age(a), keys.Age(b)) })
		s.instances = slices.Compact(s.instances)
		if req.NewestFirst {
			slices.Reverse(s.instances)
		}
	}
	return s
}

// named returns the instances that the filter names by key or by business id, if it does.
func (s *Search) named() (instances []uint64, ok bool) {
	state := s.view.shard
	if c, ok := s.filter.Listed(search.KeyFields...); ok {
		for _, operand := range c.Operands {
			if key := uint64(operand.Number); keys.Valid(key) && state.Slots.Contains(keys.Slot(key)) {
				instances = append(instances, state.Owner(key))
			}
		}
		return instances, true
	}
	c, ok := s.filter.Listed(api.FieldBusinessID)
	if !ok || len(c.Operands) != 1 {
		return nil, false
	}
	processID := ""
	if process, ok := s.filter.Listed(api.FieldProcessID); ok && len(process.Operands) == 1 {
		processID = process.Operands[0].Text
	}
	instances = state.StartedAs(processID, c.Operands[0].Text, maxSameBusinessID)
	return instances, len(instances) < maxSameBusinessID
}

// NeedsIndex reports whether the search reads the index. If so, the caller must make sure before
// each step that the view Reflects the changes that the answer has to include.
func (s *Search) NeedsIndex() bool { return !s.lookUp }

// Step does a slice of the search, and reports whether the page is complete.
func (s *Search) Step() (done bool) {
	s.work = 0
	s.steps++
	return s.step() || s.req.Ended && s.steps >= maxEndedSteps
}

func (s *Search) clauses() []clause {
	if s.req.Ended {
		return []clause{s.view.endedClause(s.req.Kind, s.filter)}
	}
	return s.view.clauses(s.req.Kind, s.filter)
}

func (s *Search) step() (done bool) {
	if s.lookUp {
		return s.stepThroughInstances()
	}
	// Terms appear and disappear between steps, so the clauses are computed again.
	clauses := s.clauses()
	if s.found == nil {
		s.begin(clauses)
	}
	for !s.over() && s.work < workPerStep {
		part, rest := s.pages.Split(s.req.NewestFirst)
		s.work += workOfRow * (1 + len(clauses[0].terms))
		if s.walk(part, clauses) {
			s.pages = rest
		}
	}
	return s.over()
}

func (s *Search) over() bool {
	return s.found.Next != nil || len(s.instances) == 0 && s.lookUp || !s.lookUp && s.pages.First >= s.pages.End
}

func (s *Search) stepThroughInstances() (done bool) {
	if s.found == nil {
		s.found = &api.Found{Coverage: s.view.coverage(s.view.shard.LastChange())}
	}
	for ; !s.over() && s.work < workPerStep; s.instances = s.instances[1:] {
		s.examine(s.instances[0])
	}
	return s.over()
}

func (s *Search) begin(clauses []clause) {
	s.found = &api.Found{Coverage: s.view.coverage(s.view.state.Cursor)}
	if at := slices.IndexFunc(clauses, func(c clause) bool { return c.decisive }); at >= 0 && s.view.Countable() {
		s.found.Total = uint64(clauses[at].times)
		s.counted = true
	}
	from := int64(math.MinInt64)
	to := int64(math.MaxInt64)
	if s.req.Kind == api.Search_INSTANCES {
		from, to = s.filter.Span(api.FieldStartDate)
		_, endedBy := s.filter.Span(api.FieldEndDate)
		to = min(to, endedBy)
	}
	if place := s.req.From; place != nil && s.req.NewestFirst {
		to = min(to, place.StartedAt)
	} else if place != nil {
		from = max(from, place.StartedAt)
	}
	s.pages.End = index.PageOf(s.view.shard.LastKey()) + 1
	if to != math.MaxInt64 {
		s.pages.End = min(s.pages.End, s.view.serving.PageAt(to+1, s.pages.End)+1)
	}
	if from != math.MinInt64 {
		s.pages.First = s.view.serving.PageAt(from, s.pages.End)
	}
}

// walk reads the pages of a part that the most selective clause points to, and reports whether it
// reached the end of the part.
func (s *Search) walk(part index.PageRange, clauses []clause) bool {
	numbers := s.view.serving.PagesWith(clauses[0].terms, part)
	if s.req.NewestFirst {
		slices.Reverse(numbers)
	}
	for _, number := range numbers {
		s.read(s.view.serving.Page(number), clauses)
		if s.req.NewestFirst {
			s.pages.End = number
		} else {
			s.pages.First = number + 1
		}
		if s.found.Next != nil || s.work >= workPerStep {
			return false
		}
	}
	return true
}

func (s *Search) read(page index.Page, clauses []clause) {
	s.work += 2 * workOfRow
	var candidates []uint64
	for key, entry := range page.Entries() {
		if !slices.ContainsFunc(clauses, func(c clause) bool { return !entry.HasAny(c.terms) }) && s.promising(key, entry) {
			candidates = append(candidates, key)
		}
	}
	if s.req.NewestFirst {
		slices.Reverse(candidates)
	}
	for _, key := range candidates {
		if s.found.Next == nil {
			s.examine(key)
		}
	}
}

// promising judges an instance by the times in its entry.
func (s *Search) promising(key uint64, entry index.Entry) bool {
	startedAt, endedAt := entry.Times()
	if search.Skips(s.req, &api.Place{StartedAt: startedAt, Key: key, Rank: math.MaxUint64}) {
		return false
	}
	return s.req.Kind != api.Search_INSTANCES || s.filter.Judge(ofTimes(startedAt, endedAt)) != search.Fails
}

func (s *Search) examine(key uint64) {
	s.work += workOfFold
	s.view.shard.Visit(key, func(kept shard.Kept) {
		s.work += kept.Size() / bytesPerWork
		for item := range s.items(kept) {
			// The first item that does not fit marks where the next page begins.
			if len(s.found.Items) == int(s.req.Limit) || s.bytes >= search.PageBytes {
				s.found.Next = item.Place
				return
			}
			s.found.Items = append(s.found.Items, item)
			s.bytes = s.bytes + item.SizeVT()
		}
	})
}

// Found returns the page. It may be called after any step, to cut the search short.
func (s *Search) Found() *api.Found {
	if !s.over() {
		s.found.Next = s.frontier()
	}
	s.found.Exact = s.counted
	if !s.counted {
		s.found.Total = uint64(len(s.found.Items))
		s.found.Exact = s.req.From == nil && s.found.Next == nil
	}
	return s.found
}

// frontier returns a place before which everything has been examined, or nil if nothing is left.
func (s *Search) frontier() *api.Place {
	place := s.boundary()
	if place != nil && search.Skips(s.req, place) {
		return s.req.From
	}
	return place
}

func (s *Search) boundary() (place *api.Place) {
	switch {
	case s.lookUp:
		for ; place == nil && len(s.instances) > 0; s.instances = s.instances[1:] {
			s.view.shard.Visit(s.instances[0], func(kept shard.Kept) { place = &api.Place{StartedAt: kept.StartedAt, Key: kept.Key} })
		}
		return place
	case s.req.NewestFirst:
		// The oldest instance that has been passed.
		place = cmp.Or(s.firstFrom(s.pages.End), &api.Place{StartedAt: math.MaxInt64})
		place.Rank = math.MaxUint64
		return place
	}
	return s.firstFrom(s.pages.First)
}

func (s *Search) firstFrom(number uint64) *api.Place {
	for _, page := range s.view.serving.PagesFrom(number, 1) {
		for key, entry := range page.Entries() {
			startedAt, _ := entry.Times()
			return &api.Place{StartedAt: startedAt, Key: key}
		}
	}
	return nil
}

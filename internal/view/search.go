package view

import (
	"cmp"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/shard"
	"github.com/millrace-io/millrace/internal/view/index"
	"github.com/millrace-io/millrace/internal/view/search"
)

// maxSameBusinessID is the most instances with one business id that a look-up handles. Beyond that
// the search scans the index.
const maxSameBusinessID = 1000

// A Search gathers a page in steps, between which the shard and the index may change. It examines
// each instance once, and sees it as it was at the answer's position. So the feed goes on from there without a
// repeat or a gap.
type Search struct {
	stepMeter
	// BlockLimit, unless it is zero, leaves out the instances whose keys are in that block or a later one. It
	// is only for a search of instances, and must be set before the first step.
	BlockLimit uint64
	// Complete, if set, adds to an item what the journal does not have. An item can be sorted by that.
	Complete func(*api.Item)

	view *View
	// req is a copy of the request. Its From moves on when a step ends in the middle of an instance.
	req       *api.Search
	firstPage bool
	filter    search.Filter
	// ofIncidents is the part of the filter that one of an instance's incidents must meet.
	ofIncidents search.Filter
	// past says that the filter admits items that have ended.
	past bool

	// A look-up names its instances by key or business id. unresolved has the keys that have yet to be
	// traced to their instances.
	lookUp     bool
	unresolved []uint64
	// A search of some trees of calls has a clause for their children, and the keys of their roots.
	children *clause
	roots    map[uint64]bool
	// isOutlasted says that children with the filter's business id may have outlasted their root.
	isOutlasted bool
	// ofVariables says that those are the keys of variables. slotCursor is then how far the first one's slot has been read.
	ofVariables bool
	slotCursor  []byte
	// instances are the next to be examined, in order. Unless the search is a look-up, they come from one
	// page of the index, and pages are those that follow.
	instances []uint64
	pages     index.PageRange
	narrowing narrowing
	// ended is set while a search by end goes through the instances that have ended. Those above come afterwards.
	ended *endOrder
	later laterEnds
	// ranking is nil unless the search is sorted.
	ranking *ranking

	// loadedAt is what the step had cost when the current instance was loaded, and paused says that the step
	// has ended inside that instance.
	loadedAt time.Duration
	paused   bool

	// latest is the last change that the answer may reflect.
	latest uint64
	// versions has, for each instance that has changed after the answer's position and up to the change tracked,
	// its version at that position. That is zero if it had not started.
	versions map[uint64]uint64
	tracked  uint64
	// changedPages has, in order, the pages of those that had started, and of the roots. The index does not tell whether they match.
	changedPages []uint64

	found   *api.Found
	counted bool
	bytes   int
	tallied map[string]*api.ElementCount
}

// Search prepares a search.
func (v *View) Search(req *api.Search) *Search {
	s := &Search{view: v, req: proto.CloneOf(req), firstPage: req.From == nil, tallied: map[string]*api.ElementCount{}}
	s.req.From = search.FromIn(req, v.shard.Slots)
	s.later.begin(search.ProgressIn(req.From.GetFirstPosition(), v.shard.Slots))
	s.latest = math.MaxUint64
	if asOf := search.ProgressIn(req.AsOf, v.shard.Slots); len(asOf) > 0 {
		s.latest = asOf[0].Change
	}
	s.prepareFilter()
	s.past = wantsPast(req.Kind, search.NewFilter(req.Conditions))
	s.lookUp = s.findNamed()
	s.sortInstances()
	s.prepareNarrowing()
	if len(req.Sort) > 0 {
		s.ranking = &ranking{order: search.NewOrder(s.req)}
	}
	return s
}

func (s *Search) prepareFilter() {
	s.filter = search.NewMeteredFilter(s.req.Conditions, &s.Meter)
	s.ofIncidents = search.NewMeteredFilter(api.IncidentConditions(s.req.Conditions), &s.Meter)
}

// findNamed reports whether the filter names its instances by key or by business id, and notes them. That does not hold for their children.
func (s *Search) findNamed() bool {
	state := s.view.shard
	if c, ok := s.filter.Listed(search.KeyFields...); ok {
		s.ofVariables = c.Field == api.FieldVariableKey
		s.noteKeys(c)
		return true
	}
	if c, ok := s.filter.Listed(api.FieldRootKey); ok {
		s.noteKeys(c)
		return !s.wantChildren(c)
	}
	c, ok := s.filter.Listed(api.FieldBusinessID)
	if !ok || len(c.Operands) != 1 {
		return false
	}
	processID := ""
	// Otherwise the process may be that of a child.
	if process, ok := s.filter.Listed(api.FieldProcessID); ok && len(process.Operands) == 1 && search.ExcludesChildren(s.filter) {
		processID = process.Operands[0].Text
	}
	instances := state.StartedAs(processID, c.Operands[0].Text, maxSameBusinessID)
	if len(instances) >= maxSameBusinessID {
		return false
	}
	s.instances = instances
	s.isOutlasted = s.req.WithoutChildren && state.HasOutlastingChildren(c.Operands[0].Text)
	return !s.wantChildren(c)
}

// noteKeys notes those of a condition's keys that belong to this shard.
func (s *Search) noteKeys(c search.Condition) {
	for _, operand := range c.Operands {
		if key := uint64(operand.Number); keys.Valid(key) && s.view.shard.Slots.Contains(keys.Slot(key)) {
			s.unresolved = append(s.unresolved, key)
		}
	}
}

func (s *Search) sortInstances() {
	slices.SortFunc(s.instances, func(a, b uint64) int { return cmp.Compare(keys.Age(a), keys.Age(b)) })
	s.instances = slices.Compact(s.instances)
	if s.req.NewestFirst {
		slices.Reverse(s.instances)
	}
}

// NeedsIndex reports whether the search reads the index. If so, the caller must make sure before
// each step that the view Reflects the changes that the answer has to include.
func (s *Search) NeedsIndex() bool { return !s.lookUp }

// Step does a slice of the search, and reports whether the search is over. The caller must then
// refuse it if it is TooCostly.
func (s *Search) Step() (done bool) {
	s.beginStep()
	s.watchParsing(s.view.shard)
	if !s.findSignal() || !s.Begun() && !s.findLaterEnds() || s.Begun() && !s.trackChanges() {
		return false
	}
	if s.lookUp {
		s.stepThroughNamed()
	} else {
		s.stepThroughIndex()
	}
	return s.TooCostly() || s.Begun() && s.over()
}

// TooCostly reports whether the last step gave up trying the filter. The search then has no page.
func (s *Search) TooCostly() bool { return s.Exceeded() }

// Begun reports whether the search has come far enough to have a page, even if an empty one.
func (s *Search) Begun() bool { return s.found != nil }

// beginAt begins an answer that reflects the commit order up to a change, or as much of that as it may.
func (s *Search) beginAt(change uint64) {
	change = min(change, s.latest)
	s.found = &api.Found{Coverage: s.view.coverage(change)}
	s.versions = map[uint64]uint64{}
	s.tracked = change
}

// trackChanges notes what has been committed since the answer's position, and reports whether the step may go on.
func (s *Search) trackChanges() (goOn bool) {
	v := s.view
	for s.tracked < v.shard.LastChange() {
		if s.stepIsOver() {
			return false
		}
		s.tracked++
		v.changes = v.shard.AppendChanges(v.changes[:0], s.tracked)
		s.Charge(costOfRow + costOfChange*time.Duration(len(v.changes)))
		for _, c := range v.changes {
			if _, known := s.versions[c.Instance]; !known && c.Events > 0 {
				s.noteChanged(c.Instance, c.Version-c.Events)
			}
		}
	}
	return true
}

func (s *Search) noteChanged(key, version uint64) {
	s.versions[key] = version
	if version != 0 {
		s.mustRead(key)
	}
}

// mustRead has the page of an instance read, whatever the index says of it.
func (s *Search) mustRead(key uint64) {
	if at, found := slices.BinarySearch(s.changedPages, index.PageOf(key)); !found {
		s.changedPages = slices.Insert(s.changedPages, at, index.PageOf(key))
	}
}

// pagesToRead returns, in order, the pages of a part that all the clauses point to or that have changed.
func (s *Search) pagesToRead(part index.PageRange, clauses []clause) (numbers []uint64) {
	for n, c := range clauses {
		s.Charge(costOfRow + costOfTerm*time.Duration(len(c.terms)))
		with := s.view.serving.PagesWith(c.terms, part)
		s.Charge(costOfPageNumber * time.Duration(len(with)))
		if n > 0 {
			with = intersect(with, numbers)
		}
		numbers = with
		if len(numbers) == 0 {
			break
		}
	}
	first, _ := slices.BinarySearch(s.changedPages, part.First)
	end, _ := slices.BinarySearch(s.changedPages, part.End)
	numbers = append(numbers, s.changedPages[first:end]...)
	slices.Sort(numbers)
	return s.narrowing.apply(slices.Compact(numbers))
}

func (s *Search) over() bool {
	return s.found.Next != nil || s.ended == nil && len(s.instances) == 0 && s.pages.First >= s.pages.End
}

func (s *Search) stepThroughNamed() {
	for len(s.unresolved) > 0 {
		s.chargeReads(s.view.shard, s.resolveNext)
		if s.stepIsOver() {
			return
		}
	}
	if !s.Begun() {
		s.sortInstances()
		s.beginAt(s.view.shard.LastChange())
		if s.req.ByEnd {
			s.beginByEnd()
		}
	}
	if !s.trackChanges() {
		return
	}
	if s.ended != nil {
		s.stepThroughEnded(nil)
	} else {
		s.examineInstances()
	}
}

// rowsPerSlotRead is how many of a slot's instances resolveNext looks at in one go.
const rowsPerSlotRead = 256

// resolveNext traces the first unresolved key to its instance, or goes on doing so.
func (s *Search) resolveNext() {
	key := s.unresolved[0]
	if s.ofVariables || keys.IsHashedElement(key) {
		var inSlot []uint64
		inSlot, s.slotCursor = s.view.shard.InstancesOfSlot(keys.Slot(key), s.slotCursor, rowsPerSlotRead)
		s.Charge(costOfItem * time.Duration(len(inSlot)))
		s.instances = append(s.instances, slices.DeleteFunc(inSlot, func(instance uint64) bool { return !s.mayOwn(instance, key) })...)
	} else {
		s.instances = append(s.instances, s.view.shard.Owner(key))
	}
	if s.slotCursor == nil {
		s.unresolved = s.unresolved[1:]
	}
}

func (s *Search) mayOwn(instance, key uint64) bool {
	if s.ofVariables {
		return keys.MayHaveVariable(instance, key)
	}
	_, ok := keys.VersionOfElement(instance, key)
	return ok
}

func (s *Search) stepThroughIndex() {
	if len(s.instances) > 0 && !s.examineInstances() {
		return
	}
	// Terms appear and disappear between steps, so the clauses are computed again.
	var clauses []clause
	if !s.view.withElements(func() { clauses = s.clauses() }) || s.TooCostly() {
		return
	}
	if !s.Begun() {
		s.begin(clauses)
		if s.req.Tally && s.counted && s.found.Total > maxTallied {
			s.found.Next = new(api.Place)
		}
		if s.req.ByEnd {
			s.beginByEnd()
			return // The filter has changed, and the clauses with it.
		}
	}
	if !s.trackChanges() || !s.findEnds() {
		return
	}
	if s.ended != nil {
		s.stepThroughEnded(clauses)
		return
	}
	for !s.over() {
		part, rest := s.pages.Split(s.req.NewestFirst)
		if !s.walk(part, clauses) {
			return
		}
		s.pages = s.view.serving.SkipGap(rest, s.req.NewestFirst)
		if s.stepIsOver() {
			return
		}
	}
}

func (s *Search) clauses() (clauses []clause) {
	if s.children != nil {
		clauses = append(clauses, *s.children)
	}
	if s.past {
		return append(clauses, s.view.pastClause(s.req.Kind, s.filter))
	}
	s.listPriorities()
	return append(clauses, s.view.clauses(s.req.Kind, s.filter)...)
}

func (s *Search) begin(clauses []clause) {
	s.beginAt(s.view.state.Cursor)
	if at := slices.IndexFunc(clauses, func(c clause) bool { return c.decisive }); at >= 0 && s.view.Countable() && s.tracked == s.view.state.Cursor {
		beyond, ok := s.countBeyondLimit(clauses[at])
		s.found.Total = uint64(clauses[at].times - beyond)
		s.counted = ok
	}
	from := int64(math.MinInt64)
	to := int64(math.MaxInt64)
	if s.req.Kind == api.Search_INSTANCES {
		from, to = s.filter.Span(api.FieldStartDate)
		_, endedBy := s.filter.Span(api.FieldEndDate)
		to = min(to, endedBy)
	}
	switch place := s.req.From; {
	case place == nil || place.EndedAt != 0:
	case s.req.NewestFirst:
		to = min(to, place.StartedAt)
	default:
		from = max(from, place.StartedAt)
	}
	s.pages.End = index.PageOf(s.view.shard.LastKey()) + 1
	if s.BlockLimit != 0 {
		s.pages.End = min(s.pages.End, index.PageOf(keys.New(0, s.BlockLimit))+1)
	}
	if to != math.MaxInt64 {
		s.pages.End = min(s.pages.End, s.view.serving.PageAt(to+1, s.pages.End)+1)
	}
	if from != math.MinInt64 {
		s.pages.First = s.view.serving.PageAt(from, s.pages.End)
	}
}

// maxPagesBeyondLimit bounds what a search reads to take the instances beyond its BlockLimit off the index's count.
const maxPagesBeyondLimit = 256

func (s *Search) isBeyondLimit(key uint64) bool {
	return s.BlockLimit != 0 && keys.Block(key) >= s.BlockLimit
}

// countBeyondLimit counts the instances that a clause points to and the search leaves out. ok is false if they are too many.
func (s *Search) countBeyondLimit(c clause) (count int64, ok bool) {
	if s.BlockLimit == 0 {
		return 0, true
	}
	pages := s.view.serving.PagesFrom(index.PageOf(keys.New(0, s.BlockLimit)), maxPagesBeyondLimit)
	s.Charge(2 * costOfRow * time.Duration(len(pages)))
	for _, page := range pages {
		for key, entry := range page.Entries() {
			if s.isBeyondLimit(key) && entry.HasAny(c.terms) {
				count++
			}
		}
	}
	return count, len(pages) < maxPagesBeyondLimit
}

// walk reads the pages of a part that the clauses point to, and reports whether it
// reached the end of the part.
func (s *Search) walk(part index.PageRange, clauses []clause) bool {
	numbers := s.pagesToRead(part, s.withPriorityClause(clauses))
	if s.req.NewestFirst {
		slices.Reverse(numbers)
	}
	for _, number := range numbers {
		s.instances = s.candidates(s.view.serving.Page(number), s.withPriorityClause(clauses))
		if s.req.NewestFirst {
			s.pages.End = number
		} else {
			s.pages.First = number + 1
		}
		if !s.examineInstances() || s.stepIsOver() {
			return false
		}
	}
	return true
}

// candidates returns, in the search's order, the instances of a page that the index does not rule out.
func (s *Search) candidates(page index.Page, clauses []clause) (candidates []uint64) {
	s.Charge(2 * costOfRow)
	for key, entry := range page.Entries() {
		if s.isCandidate(key, entry, clauses) {
			candidates = append(candidates, key)
		}
	}
	if s.req.NewestFirst {
		slices.Reverse(candidates)
	}
	return candidates
}

func (s *Search) isCandidate(key uint64, entry index.Entry, clauses []clause) bool {
	changed := s.versions[key] != 0
	return (changed || s.roots[key] || s.promising(entry, clauses)) && s.isAhead(key, entry)
}

// examineInstances works through the listed instances, and reports whether the step may go on.
func (s *Search) examineInstances() (goOn bool) {
	for len(s.instances) > 0 {
		s.examine(s.instances[0])
		if s.paused {
			return false
		}
		s.instances = s.instances[1:]
		if s.found.Next != nil || s.stepIsOver() {
			return false
		}
	}
	return true
}

// promising judges an instance by the terms and the times in its entry.
func (s *Search) promising(entry index.Entry, clauses []clause) bool {
	if slices.ContainsFunc(clauses, func(c clause) bool { return !entry.HasAny(c.terms) }) {
		return false
	}
	return s.req.Kind != api.Search_INSTANCES || s.filter.Judge(ofTimes(entry.Times())) != search.Fails
}

// isAhead reports whether an instance may have a place that the search has yet to reach.
func (s *Search) isAhead(key uint64, entry index.Entry) bool {
	startedAt, endedAt := entry.Times()
	if s.versions[key] != 0 && s.ended == nil {
		endedAt = 0 // It may have ended after the answer's position.
	}
	place := s.placeOf(key, startedAt, endedAt)
	place.Rank = math.MaxUint64
	return !s.hasPassed(place)
}

// hasPassed reports whether a place belongs to an earlier page, or to the ends when the search is beyond those.
func (s *Search) hasPassed(place *api.Place) bool {
	return place.EndedAt != 0 && s.ended == nil || search.Skips(s.req, place)
}

// placeOf returns the place of an instance.
func (s *Search) placeOf(key uint64, startedAt, endedAt int64) *api.Place {
	if !s.req.ByEnd || s.later.has(key, endedAt) {
		endedAt = 0
	}
	return &api.Place{StartedAt: startedAt, Key: key, ByEnd: s.req.ByEnd, EndedAt: endedAt}
}

func (s *Search) examine(key uint64) {
	s.paused = false
	version, changed := s.versions[key]
	if changed && version == 0 || s.isBeyondLimit(key) {
		return
	}
	isReached := s.meetsSignal(key)
	if !isReached && !s.req.WithoutChildren {
		return
	}
	mayHaveChildren := true // They may outlast it.
	s.view.shard.Visit(key, func(kept shard.Kept) {
		mayHaveChildren = kept.Summary().MayHaveChildren
		s.chargeLoad(max(kept.Size(), kept.Weight())) // A search may read all its pages.
		if !isReached || changed && (s.neverMatched(kept, version) || s.signalCameAfter(kept, version) || !s.rewind(&kept, version)) {
			return
		}
		s.loadedAt = s.Spent
		for item := range s.items(kept) {
			if s.req.Tally {
				s.tally(kept)
				return
			}
			if s.Complete != nil {
				s.Complete(item)
			}
			if s.ranking != nil {
				s.rank(item)
				continue
			}
			// The first item that does not fit marks where the next page begins.
			if len(s.found.Items) == int(s.req.Limit) || s.bytes >= search.PageBytes {
				s.found.Next = item.Place
				return
			}
			s.found.Items = append(s.found.Items, item)
			s.bytes += item.SizeVT()
		}
	})
	s.found.MayHaveChildren = s.found.MayHaveChildren || s.req.WithoutChildren && mayHaveChildren
}

// neverMatched reports whether facts that have not changed since a version rule an instance out.
func (s *Search) neverMatched(kept shard.Kept, version uint64) bool {
	return len(kept.DefinitionsSince(version)) == 0 && !s.admits(search.OfDefinition(kept.Definition()), ofOwner(kept.Instance))
}

// rewind takes an instance back to a version. If that is too costly it reports false, and ends the page before
// the instance, because the next page has a later position.
func (s *Search) rewind(kept *shard.Kept, version uint64) (ok bool) {
	place := s.placeOf(kept.Key, kept.StartedAt, kept.EndedAt)
	if s.ended == nil {
		place.EndedAt = 0
	}
	s.chargeLoad(kept.Size())
	s.chargeReads(s.view.shard, func() { *kept, ok = kept.At(version) })
	if !ok {
		s.found.Next = s.notBeforeFrom(place)
	}
	return ok
}

// pauseBefore is called before the items of each rank. It reports whether the step has done enough inside
// this instance. If so, the caller must stop, and the next step goes on at this rank.
func (s *Search) pauseBefore(kept shard.Kept, rank uint64) bool {
	advanced := s.req.From.GetKey() != kept.Key || rank > s.req.From.Rank
	if advanced && s.Spent-s.loadedAt >= costPerStep {
		s.req.From = &api.Place{StartedAt: kept.StartedAt, Key: kept.Key, Rank: rank}
		s.paused = true
	}
	s.Charge(costOfItem)
	return s.paused
}

// Found returns the page. It may be called as soon as the search has Begun, to cut the search short.
func (s *Search) Found() *api.Found {
	if s.req.WithoutChildren && (!s.lookUp || len(s.instances) > 0 || s.isOutlasted) {
		s.found.MayHaveChildren = true // Some have not been looked at.
	}
	if !s.over() {
		s.found.Next = s.frontier()
	}
	if s.found.Next != nil {
		s.found.Next.ByEnd = s.req.ByEnd
	}
	s.found.Tally = s.sortedTally()
	s.found.KeylessUntil = s.keylessUntil()
	if s.ranking != nil {
		s.finishRanking()
		return s.found
	}
	s.found.Exact = s.counted
	if !s.counted {
		s.found.Total = uint64(len(s.found.Items))
		s.found.Exact = s.firstPage && s.found.Next == nil
	}
	return s.found
}

// frontier returns a place before which everything has been examined, or nil if nothing is left.
func (s *Search) frontier() *api.Place { return s.notBeforeFrom(s.boundary()) }

func (s *Search) notBeforeFrom(place *api.Place) *api.Place {
	if place != nil && search.Skips(s.req, place) {
		return s.req.From
	}
	return place
}

func (s *Search) boundary() (place *api.Place) {
	if s.ended != nil {
		return s.ended.boundary()
	}
	for ; place == nil && len(s.instances) > 0; s.instances = s.instances[1:] {
		s.view.shard.Visit(s.instances[0], func(kept shard.Kept) { place = &api.Place{StartedAt: kept.StartedAt, Key: kept.Key} })
	}
	switch {
	case place != nil || s.pages.First >= s.pages.End:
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

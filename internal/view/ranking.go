package view

import (
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/view/index"
	"github.com/millrace-io/millrace/internal/view/search"
)

// A sorted search goes through the instances as any other does, and keeps the first items in its order. For most orders it
// has to read every candidate. The index also has the priorities of open tasks. So once a search by priority has filled
// its page, it reads only the instances with a task that could displace the last item.

const (
	// anyPriority stands for each task of an instance that is too broad to have its tasks read at each step.
	anyPriority = 1 << 10
	// countedMatches is how many matches a search counts before it passes over instances, so that small totals are exact.
	countedMatches = 256
	// costOfComparison is for finding two items' values in one field, and comparing them.
	costOfComparison = 30 * time.Nanosecond
)

// A ranking is the state of a sorted search, whose best items so far are in its page.
type ranking struct {
	order   search.Order
	matches uint64
	// priorities has all the index's terms of that kind. It is nil unless they can narrow the search.
	priorities []index.Term
	// narrowed says that some matches may not have been counted.
	narrowed bool
}

// appendPriorityTerms appends exactly one term for each of an instance's open tasks.
func appendPriorityTerms(terms []index.Term, inst *process.Instance, tasks int) []index.Term {
	before := len(terms)
	if inst.Breadth() <= maxEagerBreadth {
		for task := range inst.UserTasks() {
			if task.Priority >= 0 && task.Priority < anyPriority {
				terms = append(terms, index.NewTerm(index.Priority, 0, uint64(task.Priority)))
			}
		}
	}
	if len(terms)-before == tasks {
		return terms
	}
	return append(terms[:before], slices.Repeat([]index.Term{index.NewTerm(index.Priority, 0, anyPriority)}, tasks)...)
}

// listPriorities must be called in each step, because terms come and go. An entry that an earlier release has made has no
// priorities. While there is one, the index counts fewer of them than tasks, and the search does without.
func (s *Search) listPriorities() {
	if s.ranking == nil || s.req.Kind != api.Search_USER_TASKS || s.req.Sort[0].Field != api.FieldPriority {
		return
	}
	lacking := int64(0)
	for _, count := range s.view.countsOf(index.Task) {
		lacking += count.Times
	}
	var terms []index.Term
	for _, count := range s.view.countsOf(index.Priority) {
		lacking -= count.Times
		terms = append(terms, count.Term)
	}
	s.ranking.priorities = nil
	if lacking == 0 {
		s.ranking.priorities = terms
	}
}

// withPriorityClause adds a clause for the instances that can still get an item onto the page, if the index tells those.
func (s *Search) withPriorityClause(clauses []clause) []clause {
	r := s.ranking
	if r == nil || r.priorities == nil || !s.found.HasMore || r.matches < countedMatches {
		return clauses
	}
	r.narrowed = true
	last := uint64(s.found.Items[len(s.found.Items)-1].UserTask.Priority)
	var better clause
	for _, term := range r.priorities {
		// What is yet to be read loses a tie, unless a further field decides that.
		tiesCount := term.Value() == last && len(s.req.Sort) > 1
		if tiesCount || term.Value() == anyPriority || term.Value() != last && term.Value() > last == s.req.Sort[0].Descending {
			better.terms = append(better.terms, term)
		}
	}
	return append([]clause{better}, clauses...)
}

// rank puts a match onto the page, if it is among the first.
func (s *Search) rank(item *api.Item) {
	page := s.found
	s.ranking.matches++
	s.chargeUndivided(costOfItem)
	if search.PassesOver(s.req, item) {
		return
	}
	compare := func(a, b *api.Item) int {
		s.chargeUndivided(costOfComparison * time.Duration(len(s.req.Sort)))
		return s.ranking.order.Compare(a, b)
	}
	if page.HasMore && compare(item, page.Items[len(page.Items)-1]) > 0 {
		return
	}
	at, _ := slices.BinarySearchFunc(page.Items, item, compare)
	page.Items = slices.Insert(page.Items, at, item)
	s.bytes += item.SizeVT()
	for {
		n := len(page.Items) - 1
		before := s.bytes - page.Items[n].SizeVT()
		if n < int(s.req.Limit) && before < search.PageBytes {
			return
		}
		page.Items = page.Items[:n]
		page.HasMore = true
		s.bytes = before
	}
}

// finishRanking gives the page its total, which the totals of the search's further parts add to.
func (s *Search) finishRanking() {
	page := s.found
	if !s.counted || !s.firstPage || page.Next != nil {
		page.Total = s.ranking.matches
		page.Exact = !s.ranking.narrowed
	} else {
		page.Exact = true
	}
	if page.Next != nil {
		page.Next = search.Unfinished(s.req, s.view.shard.Slots, page.Next)
	}
}

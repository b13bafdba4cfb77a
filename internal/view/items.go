package view

import (
	"bytes"
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/shard"
	"github.com/millrace-io/millrace/internal/view/search"
)

// items yields what an instance has for the page, in order.
func (s *Search) items(kept shard.Kept) iter.Seq[*api.Item] {
	return func(yield func(*api.Item) bool) {
		definition := search.OfDefinition(kept.Definition())
		owner := ofOwner(kept.Instance)
		if !s.admits(definition, owner) {
			return
		}
		var summary *api.View
		emit := func(item *api.Item, rank uint64, name string) bool {
			item.Place = s.placeOf(kept.Key, kept.StartedAt, kept.EndedAt)
			item.Place.Rank = rank
			item.Place.Name = name
			if s.hasPassed(item.Place) {
				return true
			}
			if summary == nil {
				summary = s.summaryOf(kept)
			}
			item.Instance = summary
			return yield(item)
		}
		if s.past {
			if records, ok := s.history(kept); ok {
				s.records(kept, records, emit)
				return
			}
			s.notePartial(kept)
		}
		switch s.req.Kind {
		case api.Search_INSTANCES:
			// An alternative of "$or" needs all its facts at once.
			if s.admits(ofTimes(kept.StartedAt, kept.EndedAt), ofInstance(kept.Instance), definition, owner) && s.admitsAnIncident(kept) {
				emit(new(api.Item), 0, "")
			}
		case api.Search_VARIABLES:
			s.variables(kept, s.scopes(kept), nil, emit)
		case api.Search_TASK_VARIABLES, api.Search_EFFECTIVE_TASK_VARIABLES:
			s.taskVariables(kept, emit)
		case api.Search_JOBS:
			s.jobs(kept, emit)
		case api.Search_MESSAGE_SUBSCRIPTIONS:
			s.subscriptions(kept, emit)
		case api.Search_USER_TASKS:
			s.userTasks(kept, emit)
		case api.Search_ELEMENTS, api.Search_INCIDENTS:
			s.elements(kept, emit)
		}
	}
}

// admits reports whether the facts do not rule the filter out. It ignores the fields that they lack.
func (s *Search) admits(facts ...search.Facts) bool { return s.filter.Judge(facts...) != search.Fails }

// admitsAnIncident reports whether the filter says nothing about an instance's incidents, or one of them meets it.
func (s *Search) admitsAnIncident(kept shard.Kept) bool {
	return len(s.ofIncidents) == 0 || len(s.incidentsMeant(kept)) > 0
}

// incidentsMeant returns the versions of the elements whose incidents meet the filter's conditions on incidents.
func (s *Search) incidentsMeant(kept shard.Kept) (elements []uint64) {
	for active := range kept.ActiveElements() {
		if active.HasIncident() && s.ofIncidents.Judge(ofIncident(active)) == search.Passes {
			elements = append(elements, active.Version())
		}
	}
	slices.Sort(elements)
	return elements
}

type emitter func(item *api.Item, rank uint64, name string) (more bool)

// passed reports whether all of an element's items were on earlier pages.
func (s *Search) passed(kept shard.Kept, rank uint64) bool {
	return s.req.From.GetKey() == kept.Key && rank < s.req.From.Rank
}

// admitsItem is admits for an item that is neither an instance nor a variable. holder is needed only for a user task.
func (s *Search) admitsItem(kept shard.Kept, item *api.Item, holder process.ActiveElement) bool {
	switch {
	case item.DecisionInstance != nil:
		return s.admits(ofState(item), ofDecisionInstance(kept.Key, item), ofElementInstance(item.Element))
	case item.Element != nil:
		return s.admits(ofState(item), ofElementInstance(item.Element))
	case item.UserTask != nil:
		item.UserTask.Definition = kept.Definition()
		item.UserTask.Tags = kept.Tags()
		item.UserTask.BusinessId = kept.BusinessID
		item.UserTask.RootInstanceKey = kept.RootKey()
		item.UserTask.ProcessName = kept.Model.Name
		item.UserTask.Suspended = item.UserTask.EndedAt == 0 && kept.Suspended()
		return s.admits(ofState(item), ofUserTask(item.UserTask)) && s.admitsTaskVariables(kept, item.UserTask, holder)
	case item.Job != nil:
		return s.admits(ofState(item), ofWait(item.Wait), ofJob(item.Job, item.JobProgress))
	case item.Wait != nil:
		return s.admits(ofState(item), ofWait(item.Wait))
	}
	return true
}

func (s *Search) elements(kept shard.Kept, emit emitter) {
	for active := range kept.ActiveElements() {
		if s.passed(kept, active.Version()) || s.req.Kind == api.Search_INCIDENTS && !active.HasIncident() {
			continue
		}
		if s.pauseBefore(kept, active.Version()) {
			return
		}
		item := &api.Item{Element: active.Describe(), State: "ACTIVE"}
		if !s.admitsItem(kept, item, active) {
			continue
		}
		name := ""
		if s.req.Kind == api.Search_ELEMENTS {
			item.Element.StartedAt = s.event(kept, active.Version()).Time
		} else {
			name = process.IncidentName(item.Element.Incident.Key)
		}
		if s.admits(ofElementInstance(item.Element)) && !emit(item, active.Version(), name) {
			return
		}
	}
}

func (s *Search) userTasks(kept shard.Kept, emit emitter) {
	for active := range kept.ActiveElements() {
		if !active.HasUserTask() || s.passed(kept, active.Version()) {
			continue
		}
		if s.pauseBefore(kept, active.Version()) {
			return
		}
		item := process.ItemOfTask(kept.UserTask(active.Key()))
		if s.admitsItem(kept, item, active) && !emit(item, active.Version(), "") {
			return
		}
	}
}

// jobs emits the open jobs.
func (s *Search) jobs(kept shard.Kept, emit emitter) {
	var owners []process.ActiveElement
	for owner := range kept.ActiveElements() {
		if owner.JobRank() != 0 && !s.passed(kept, owner.JobRank()) {
			owners = append(owners, owner)
		}
	}
	slices.SortFunc(owners, func(a, b process.ActiveElement) int { return cmp.Compare(a.JobRank(), b.JobRank()) })
	for _, owner := range owners {
		if s.pauseBefore(kept, owner.JobRank()) {
			return
		}
		item := process.ItemOfJob(owner, func(version uint64) *api.Event { return s.event(kept, version) })
		s.Charge(costOfLoadedByte * time.Duration(len(item.Job.CustomHeaders)))
		if s.admitsItem(kept, item, owner) && !emit(item, owner.JobRank(), "") {
			return
		}
	}
}

// event returns one event of an instance's journal.
func (s *Search) event(kept shard.Kept, version uint64) (event *api.Event) {
	s.chargeReads(s.view.shard, func() { event = kept.Events(version, 1)[0] })
	return event
}

// subscriptions emits the open message subscriptions.
func (s *Search) subscriptions(kept shard.Kept, emit emitter) {
	for w := range kept.Waits() {
		if w.Kind != process.MessageWait || s.passed(kept, w.ID) {
			continue
		}
		if s.pauseBefore(kept, w.ID) {
			return
		}
		item := process.ItemOfWait(w)
		if s.admitsItem(kept, item, w.Owner()) && !emit(item, w.ID, "") {
			return
		}
	}
}

// A hider reports whether a variable of a scope is to be left out.
type hider func(scope process.ActiveElement, name string) bool

func (s *Search) taskVariables(kept shard.Kept, emit emitter) {
	task, _ := s.filter.Listed(api.FieldUserTaskKey) // The gateway has checked that there is one.
	key := uint64(task.Operands[0].Number)
	if c, ok := s.filter.Listed(api.FieldScope); ok && !c.Scope.HasTask(kept.Model.ID, kept.OpenOrEndedTask(key)) {
		return
	}
	scopes := kept.ScopesAround(key)
	if len(scopes) == 0 {
		scopes = s.scopesAtEnd(kept, key)
	}
	var hides hider
	if s.req.Kind == api.Search_EFFECTIVE_TASK_VARIABLES {
		hides = func(scope process.ActiveElement, name string) bool {
			inner := scopes[slices.Index(scopes, scope)+1:]
			s.Charge(costOfItem * time.Duration(len(inner)))
			return !s.Exceeded() && slices.ContainsFunc(inner, func(other process.ActiveElement) bool { return other.Variable(name) != nil })
		}
	}
	s.variables(kept, slices.Values(scopes), hides, emit)
}

// variables emits the variables of some scopes, which must come oldest first. hides may be nil.
func (s *Search) variables(kept shard.Kept, scopes iter.Seq[process.ActiveElement], hides hider, emit emitter) {
	for scope := range scopes {
		if s.passed(kept, scope.Version()) {
			continue
		}
		if s.pauseBefore(kept, scope.Version()) {
			return
		}
		for n, v := range s.firstVariables(kept, scope, hides) {
			if s.ranking != nil && n == s.variablesAtOnce() {
				s.req.From = &api.Place{StartedAt: kept.StartedAt, Key: kept.Key, Rank: scope.Version(), Name: v.Name}
				s.paused = true
				return
			}
			if s.req.Truncate {
				search.Truncate(v)
			}
			v.Value = bytes.ToValidUTF8(v.Value, nil)
			if !emit(&api.Item{Variable: v}, scope.Version(), v.Name) {
				return
			}
		}
	}
}

// variablesAtOnce returns how many variables of one scope a step takes. A sorted search needs them all, so it goes on in the next.
func (s *Search) variablesAtOnce() int {
	if s.ranking != nil {
		return 2000
	}
	return int(s.req.Limit)
}

// firstVariables returns the matching variables of a scope in the order of their names: enough to fill the page,
// and one more. A scope may have hundreds of thousands, which would take too long to sort.
func (s *Search) firstVariables(kept shard.Kept, scope process.ActiveElement, hides hider) (found []*api.Variable) {
	wanted := s.variablesAtOnce() + 1
	cut := func() {
		slices.SortFunc(found, func(a, b *api.Variable) int { return cmp.Compare(a.Name, b.Name) })
		found = found[:min(len(found), wanted)]
	}
	// Only names from first to last are of use. While last is empty there is no upper bound.
	var first, last string
	if from := s.req.From; from.GetKey() == kept.Key && from.Rank == scope.Version() {
		first = from.Name
	}
	for name, value := range scope.Variables() {
		if string(name) < first || last != "" && string(name) > last {
			continue
		}
		v := &api.Variable{Name: string(name), Value: value, ScopeKey: scope.Key(), Key: keys.OfVariable(kept.Key, scope.Key(), scope.Version(), name)}
		if !s.admits(ofVariable(v)) || hides != nil && hides(scope, v.Name) {
			continue
		}
		found = append(found, v)
		if len(found) == 2*wanted {
			cut()
			last = found[wanted-1].Name
		}
	}
	cut()
	return found
}

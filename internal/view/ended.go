package view

import (
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/shard"
	"github.com/millrace-io/millrace/internal/view/index"
	"github.com/millrace-io/millrace/internal/view/search"
)

// A search with Search.ended only finds out whether something that has ended would match;
// search/history.go says why. The index does not cover ended items, so this reads journals. The
// reading is bounded, and what it cannot rule out counts as a match.
const (
	// maxEndedCost bounds such a search on one shard.
	maxEndedCost = 32 * time.Millisecond
	// maxEndedEvents bounds what it reads of one journal.
	maxEndedEvents = 2048
)

// endedClause points to the instances, in any state, of the definitions that can have a match.
func (v *View) endedClause(kind api.Search_Kind, f search.Filter) clause {
	var c clause
	for _, count := range v.serving.Counts(index.NewTerm(index.State, 0, 0), index.NewTerm(index.State+1, 0, 0)) {
		definition := count.Term.Definition()
		ofDefinition := search.OfDefinition(v.shard.Definition(definition))
		canMatch := func(e *bpmn.Element) bool {
			if kind == api.Search_USER_TASKS && e.UserTask == nil {
				return false
			}
			return f.Judge(ofDefinition, ofElement(e)) != search.Fails
		}
		if slices.ContainsFunc(v.shard.Model(definition).Elements, canMatch) {
			c.terms = append(c.terms, count.Term)
		}
	}
	return c
}

// hasEndedMatch reports whether the instance may have had an item that matches and has ended.
func (s *Search) hasEndedMatch(kept shard.Kept) bool {
	if s.req.Kind == api.Search_VARIABLES {
		return s.namesEndedScope(kept)
	}
	model := s.view.shard.Model(kept.DefinitionKey)
	// Camunda lists the process itself among the elements.
	if s.req.Kind == api.Search_ELEMENTS && kept.State != api.State_ACTIVE && s.admits(ofElementID(model.ID), ofElement(model.Elements[0]), withoutIncident) {
		return true
	}
	openIncidents := map[uint64]bool{}
	for active := range kept.ActiveElements() {
		if active.HasIncident() {
			openIncidents[active.Describe().Incident.Key] = true
		}
	}
	var events []*api.Event
	s.chargeReads(s.view.shard, func() { events = kept.Events(1, maxEndedEvents) })
	s.Charge(costOfEvent * time.Duration(len(events)))
	return uint64(len(events)) < kept.Version || slices.ContainsFunc(events, func(e *api.Event) bool {
		switch s.req.Kind {
		case api.Search_INCIDENTS:
			return e.Type == "INCIDENT_RAISED" && !openIncidents[e.Key] && s.admits(ofElementID(e.ElementId), ofRaisedIncident(e))
		case api.Search_USER_TASKS:
			return (e.Type == "USER_TASK_COMPLETED" || e.Type == "USER_TASK_CANCELED") && s.admits(ofElementID(e.ElementId), ofUserTask(e.UserTask))
		default:
			return (e.Type == "ELEMENT_COMPLETED" || e.Type == "ELEMENT_TERMINATED") && s.admitsEndedElement(model, e.ElementId)
		}
	})
}

// admitsEndedElement knows only the id of an element that the instance left before it was migrated.
func (s *Search) admitsEndedElement(model *bpmn.Process, id string) bool {
	if model.Element(id) == nil {
		return s.admits(ofElementID(id), withoutIncident)
	}
	// The events of a multi-instance activity and those of its body have the same id.
	return slices.ContainsFunc(model.Elements, func(e *bpmn.Element) bool {
		return e.ID == id && s.admits(ofElement(e), withoutIncident)
	})
}

// namesEndedScope reports whether the filter names a scope of the instance that is no longer active.
func (s *Search) namesEndedScope(kept shard.Kept) bool {
	current := map[uint64]bool{kept.Key: true}
	for scope := range kept.Scopes() {
		current[scope.Key()] = true
	}
	scopes, _ := s.filter.Listed(api.FieldScopeKey)
	return slices.ContainsFunc(scopes.Operands, func(o *api.Operand) bool { return !current[uint64(o.Number)] })
}

func ofElementID(id string) search.Facts {
	return func(c search.Condition) search.Verdict {
		if c.Field == api.FieldElementID {
			return c.Texts(id)
		}
		return search.Unknown
	}
}

func ofRaisedIncident(raised *api.Event) search.Facts {
	return func(c search.Condition) search.Verdict {
		switch c.Field {
		case api.FieldIncidentKey:
			return c.Number(int64(raised.Key))
		case api.FieldErrorMessage:
			return c.Texts(raised.ErrorMessage)
		case api.FieldCreationTime:
			return c.Number(raised.Time)
		}
		return search.Unknown
	}
}

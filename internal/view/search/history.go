package search

import (
	"slices"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// AdmitsPast reports whether a filter lets through a state that only journals show. That is so for any filter
// if the kind of item has no states, and is in no instance's present state.
func AdmitsPast(kind api.Search_Kind, f Filter) bool {
	if kind == api.Search_CORRELATIONS || kind == api.Search_SEQUENCE_FLOWS {
		return true
	}
	if kind == api.Search_JOBS && slices.ContainsFunc(f, func(c Condition) bool { return c.Field == api.FieldEndTime && c.Operator == api.Condition_ABSENT }) {
		return false // A job that has failed is in its instance's present state until it ends.
	}
	return slices.ContainsFunc(api.States[kind].Past, func(state string) bool {
		return !slices.ContainsFunc(f, func(c Condition) bool {
			return (c.Field == api.FieldState || c.Field == api.FieldSubscriptionState) && c.Texts(state) == Fails
		})
	})
}

// maxPartial bounds the instances that an answer names as partial.
const maxPartial = 10

// Unnamed stands for a partial instance that the caller may not see. It makes the total inexact, and never leaves the engine.
const Unnamed = 0

// AddPartial adds instances to Found.PartialInstances, which stays sorted.
func AddPartial(partial []uint64, instances ...uint64) []uint64 {
	partial = append(partial, instances...)
	slices.Sort(partial)
	partial = slices.Compact(partial)
	return partial[:min(len(partial), maxPartial)]
}

// AsksWhereEndedInstancesWere reports whether a search is for ended instances only, and yet filters
// by an element or an incident. Only active instances are known by those.
func AsksWhereEndedInstancesWere(s *api.Search) bool {
	if s.Kind != api.Search_INSTANCES {
		return false
	}
	filter := NewFilter(s.Conditions)
	return asksWhereEndedWere(filter) || slices.ContainsFunc(filter.Branches(), asksWhereEndedWere)
}

// AdmitsOnlyEnded reports whether one of a filter's conditions rules out the instances that have not ended.
func AdmitsOnlyEnded(filter Filter) bool {
	return slices.ContainsFunc(filter, func(c Condition) bool {
		if c.Field == api.FieldEndDate {
			return c.Optional(0) == Fails
		}
		return c.Field == api.FieldState && c.Texts(api.State_ACTIVE.String()) == Fails && c.Texts(api.State_SUSPENDED.String()) == Fails
	})
}

func asksWhereEndedWere(filter Filter) bool {
	return AdmitsOnlyEnded(filter) && slices.ContainsFunc(filter, func(c Condition) bool {
		return api.FiltersIncidents(c.Field) || (c.Field == api.FieldElementID || c.Field == api.FieldErrorMessage) && !c.Negative()
	})
}

// TooLongToSearch refuses a search that has found nothing, but has left out the ended items of an instance.
func TooLongToSearch(instance uint64) *api.Response {
	return api.Failure(api.Code_TOO_LARGE, "the journal of instance %d is too long to search for what has ended: "+
		"filter by a current state, or read /api/v1/instances/{key}/journal", instance)
}

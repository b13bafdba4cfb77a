package search

import (
	"slices"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// Searches find only what is current: active elements and their variables, open incidents and open
// user tasks. In Camunda's API the same requests also find what has ended, so an empty page could
// tell a client that something never happened. A node therefore does not pass on an empty answer
// to a search that is not confined to the present. It first asks the shards whether anything that
// has ended would match (Search.ended, view/ended.go), and refuses the search if so.

// IncludesEnded reports whether a search also asks for items that have ended.
func IncludesEnded(s *api.Search) bool {
	filter := NewFilter(s.Conditions)
	if s.Kind == api.Search_VARIABLES {
		_, namesScope := filter.Listed(api.FieldScopeKey)
		return namesScope
	}
	_, onlyCurrent := api.OnlyState[s.Kind]
	_, namesState := filter.Listed(api.FieldState, api.FieldSubscriptionState)
	return onlyCurrent && !namesState
}

// AsksWhereEndedInstancesWere reports whether a search is for ended instances only, and yet filters
// by an element or an incident. Only active instances are known by those.
func AsksWhereEndedInstancesWere(s *api.Search) bool {
	if s.Kind != api.Search_INSTANCES {
		return false
	}
	filter := NewFilter(s.Conditions)
	excludesActive := slices.ContainsFunc(filter, func(c Condition) bool {
		return c.Field == api.FieldState && c.Texts(api.State_ACTIVE.String()) == Fails && c.Texts(api.State_SUSPENDED.String()) == Fails
	})
	return excludesActive && slices.ContainsFunc(filter, func(c Condition) bool {
		return (c.Field == api.FieldElementID || c.Field == api.FieldErrorMessage) && !c.Negative()
	})
}

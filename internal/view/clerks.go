package view

import (
	"slices"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/shard"
	"github.com/millrace-io/millrace/internal/view/search"
)

// A clerk may read a task without its instance. A search then judges and shows only what that caller could read of the task itself.

// mayRead reports whether the caller may read an instance as a whole.
func (s *Search) mayRead(kept shard.Kept) bool {
	return !slices.ContainsFunc(s.req.Conditions, func(c *api.Condition) bool { return c.IsScope() && !c.Scope.HasProcess(kept.Model.ID) })
}

// summaryOf returns what an item says about its instance.
func (s *Search) summaryOf(kept shard.Kept) *api.View {
	v := kept.View()
	if s.req.Kind == api.Search_INSTANCES || s.mayRead(kept) {
		return v
	}
	return &api.View{
		InstanceKey: v.InstanceKey, JournalVersion: v.JournalVersion, Definition: v.Definition, ProcessName: v.ProcessName,
		BusinessId: v.BusinessId, Tags: v.Tags, RootInstanceKey: v.RootInstanceKey,
	}
}

// admitsTaskVariables judges the conditions on variables. Call it only for a task that the caller may see, because
// even the refusal of a filter that is too costly tells something of the values.
func (s *Search) admitsTaskVariables(kept shard.Kept, task *api.UserTask, holder process.ActiveElement) bool {
	if !slices.ContainsFunc(s.filter, func(c search.Condition) bool { return api.FiltersVariables(c.Field) }) {
		return true
	}
	if task.EndedAt == 0 || s.mayRead(kept) {
		return s.admits(ofTaskVariables(kept.Root(), holder))
	}
	scopes := s.scopesAtEnd(kept, task.Key)
	return len(scopes) > 0 && s.admits(ofTaskVariables(scopes[0], scopes[len(scopes)-1]))
}

package api

import (
	"slices"
	"strings"
)

// The methods of a nil Scope admit everything. Shards call them as they apply the log, so their meaning must not change.

// FieldScope is the field of a condition that holds for what its Scope reaches.
const FieldScope = "$scope"

// Condition returns the condition that narrows a filter to the scope.
func (s *Scope) Condition() *Condition { return &Condition{Field: FieldScope, Scope: s} }

func standsFor(entry, name string) bool {
	prefix, isOpen := strings.CutSuffix(entry, "*")
	return entry == name || isOpen && strings.HasPrefix(name, prefix)
}

func lists(entries []string, name string) bool {
	return slices.ContainsFunc(entries, func(entry string) bool { return standsFor(entry, name) })
}

// has reports whether some of the scope's entries stand for a qualified name.
func (s *Scope) has(entries []string, qualified string) bool {
	tenant, name := Split(qualified)
	return s.HasTenant(tenant) && lists(entries, name)
}

// HasTenant reports whether the scope can have anything of a tenant.
func (s *Scope) HasTenant(id string) bool { return s == nil || ListsTenant(s.Tenants, id) }

// HasProcess reports whether the scope has all of a process.
func (s *Scope) HasProcess(id string) bool { return s == nil || s.has(s.Processes, id) }

// HasEveryProcess reports whether the scope has all the processes of its tenants.
func (s *Scope) HasEveryProcess() bool { return s == nil || slices.Contains(s.Processes, "*") }

// HasJobType reports whether the scope has the jobs of a type, whatever their process.
func (s *Scope) HasJobType(jobType string) bool {
	return s == nil || jobType != "" && s.has(s.JobTypes, jobType)
}

// HasName reports whether the scope has a message, a signal or a decision.
func (s *Scope) HasName(name string) bool { return s == nil || s.has(s.Names, name) }

// MayHaveTasks reports whether HasTask can hold in a process.
func (s *Scope) MayHaveTasks(processID string) bool {
	return s.HasProcess(processID) || s.has(s.TaskProcesses, processID)
}

// HasTask reports whether the scope has a user task of a process. The task is nil if there is none.
func (s *Scope) HasTask(processID string, task *UserTask) bool {
	switch {
	case s.HasProcess(processID):
		return true
	case task == nil || !s.MayHaveTasks(processID):
		return false
	case task.Assignee != "":
		return task.Assignee == s.User
	}
	return slices.Contains(task.CandidateUsers, s.User) ||
		slices.ContainsFunc(task.CandidateGroups, func(group string) bool { return slices.Contains(s.Groups, group) })
}

var (
	everything   = []string{"*"}
	wholeDefault = &Scope{Processes: everything, Names: everything}
)

// ScopeOfTenants returns a scope with all that some tenants have. It must not be changed.
func ScopeOfTenants(tenants ...string) *Scope {
	if len(tenants) == 0 {
		return wholeDefault
	}
	return &Scope{Tenants: tenants, Processes: everything, Names: everything}
}

// IsScope reports whether the node has added the condition.
func (c *Condition) IsScope() bool { return c.Field == FieldScope }

// HasBatch reports whether a batch operation was made under a scope that reaches no further than this one.
func (s *Scope) HasBatch(plan *BatchPlan) bool {
	made := plan.Scope()
	// An entry has * only at its end, so one that stands for another stands for all that one's names too.
	return s == nil || includesTenants(s.Tenants, made.Tenants) && !slices.ContainsFunc(made.Processes, func(entry string) bool { return !lists(s.Processes, entry) })
}

// Scope returns that under which the operation was made. One without any was made while there was only the default tenant.
func (p *BatchPlan) Scope() *Scope {
	if at := slices.IndexFunc(p.Conditions, (*Condition).IsScope); at >= 0 {
		return p.Conditions[at].Scope
	}
	return wholeDefault
}

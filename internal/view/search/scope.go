package search

import (
	"slices"
	"strings"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// An entrySet has one list of a scope, in which an entry that ends with * stands for all names that begin like it.
type entrySet struct {
	// exact and open have each entry as a list of its own, by its text without the *.
	exact, open map[string][]string
	// lengths are those of the keys of open.
	lengths []int
}

func newEntrySet(entries []string, meter *Meter) entrySet {
	meter.Charge(costOfValue * time.Duration(len(entries)))
	s := entrySet{exact: map[string][]string{}, open: map[string][]string{}}
	for i, entry := range entries {
		s.exact[entry] = entries[i : i+1]
		if prefix, isOpen := strings.CutSuffix(entry, "*"); isOpen {
			s.open[prefix] = entries[i : i+1]
			s.lengths = append(s.lengths, len(prefix))
		}
	}
	slices.Sort(s.lengths)
	s.lengths = slices.Compact(s.lengths)
	return s
}

// find returns a list of one entry that stands for a name, or nil.
func (s entrySet) find(name string, meter *Meter) []string {
	if len(s.exact) == 0 {
		return nil
	}
	for _, n := range s.lengths {
		meter.Charge(costOfValue)
		if entry := s.open[name[:min(n, len(name))]]; entry != nil {
			return entry
		}
	}
	meter.Charge(costOfValue)
	return s.exact[name]
}

// A scopeIndex finds the entries of a scope that bear on a name, at a cost that does not grow with their number.
type scopeIndex struct {
	tenants, processes, taskProcesses, names, groups entrySet
	part                                             api.Scope
}

// ScopeFor returns a small part of the scope of a condition on api.FieldScope. That says the same as the whole about a qualified
// name, and about a task of that process with some candidate groups. It is valid until the next call.
func (c Condition) ScopeFor(qualified string, groups ...string) *api.Scope {
	s := c.Scope
	m := c.meter
	if c.matcher.scope == nil {
		c.matcher.scope = &scopeIndex{
			tenants: newEntrySet(s.Tenants, m), processes: newEntrySet(s.Processes, m), taskProcesses: newEntrySet(s.TaskProcesses, m),
			names: newEntrySet(s.Names, m), groups: newEntrySet(s.Groups, m),
		}
	}
	x := c.matcher.scope
	part := &x.part
	tenant, name := api.Split(qualified)
	*part = api.Scope{User: s.User, Tenants: x.tenants.find(tenant, m), Groups: part.Groups[:0]}
	if part.Tenants == nil && len(s.Tenants) > 0 {
		return part
	}
	part.Processes = x.processes.find(name, m)
	part.TaskProcesses = x.taskProcesses.find(name, m)
	part.Names = x.names.find(name, m)
	for _, group := range groups {
		m.Charge(costOfValue)
		part.Groups = append(part.Groups, x.groups.exact[group]...)
	}
	return part
}

// InScope judges a condition on api.FieldScope.
func (c Condition) InScope(inScope bool) Verdict { return c.verdict(inScope) }

package search

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
)

func TestAPartOfAScopeSaysWhatTheWholeDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	one := func(of ...string) string { return of[random.IntN(len(of))] }
	some := func(of ...string) (chosen []string) {
		for range random.IntN(3) {
			chosen = append(chosen, one(of...))
		}
		return chosen
	}
	entries := []string{"*", "a", "a*", "ab", "ab*", "abc*", "b", "b*", "a**"}
	for range 2000 {
		whole := &api.Scope{
			User: "ada", Tenants: some("x", "xy", api.DefaultTenant, api.AllTenants),
			Processes: some(entries...), TaskProcesses: some(entries...), Names: some(entries...), Groups: some(entries...),
		}
		c := NewFilter([]*api.Condition{whole.Condition()})[0]
		for range 20 {
			name := api.Qualify(one("", "x", "xy"), one(entries...))
			task := &api.UserTask{Assignee: one("", "", "ada", "bob"), CandidateGroups: some(entries...)}
			says := func(s *api.Scope) [4]bool {
				return [4]bool{s.HasProcess(name), s.MayHaveTasks(name), s.HasName(name), s.HasTask(name, task)}
			}
			require.Equal(t, says(whole), says(c.ScopeFor(name, task.CandidateGroups...)), "%v of %q and %v", whole, name, task)
		}
	}
}

func TestAScopeOfManyEntriesCanBeTriedOnManyDefinitionsInOneStep(t *testing.T) {
	scope := new(api.Scope)
	for n := range 1000 {
		scope.Tenants = append(scope.Tenants, fmt.Sprint("t", n))
		scope.Processes = append(scope.Processes, fmt.Sprint("p", n), fmt.Sprint("q", n, "*"))
		scope.Groups = append(scope.Groups, fmt.Sprint("g", n))
	}
	filter := NewMeteredFilter([]*api.Condition{scope.Condition()}, &Meter{Limit: 40 * time.Millisecond})
	for n := range 40_000 {
		d := &api.Definition{ProcessId: api.Qualify(fmt.Sprint("t", n%1000), fmt.Sprint("p", n/1000))}
		require.Equal(t, Passes, filter.Judge(OfDefinition(d)))
	}
}

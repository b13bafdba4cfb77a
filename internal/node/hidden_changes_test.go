package node

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/testing/short"
	"github.com/millrace-io/millrace/internal/view/search"
)

// probes returns a search by each field of each kind with several operators, one in each order, and the counts.
func probes(task uint64) (all []*api.Request) {
	members := []string{"isSuspended", "suspendedDate", "formId", "formKey", "externalFormReference"} // No filter has these.
	for _, fields := range api.Fields {
		members = slices.AppendSeq(members, maps.Keys(fields))
	}
	slices.Sort(members)
	members = slices.Compact(members)
	for _, kind := range slices.Sorted(maps.Keys(api.Fields)) {
		add := func(sort []*api.SortField, conditions ...*api.Condition) {
			if kind == api.Search_TASK_VARIABLES || kind == api.Search_EFFECTIVE_TASK_VARIABLES {
				conditions = append(conditions, &api.Condition{Field: api.FieldUserTaskKey, Operands: []*api.Operand{{Number: int64(task)}}})
			}
			all = append(all, &api.Request{Op: &api.Request_Search{Search: &api.Search{Kind: kind, Conditions: conditions, Sort: sort}}})
		}
		add(nil)
		for _, field := range members {
			if search.CanSort(kind, field) {
				add([]*api.SortField{{Field: field, Descending: true}})
			}
		}
		for _, field := range slices.Sorted(maps.Keys(api.Fields[kind])) {
			conditions := []*api.Condition{
				{Operator: api.Condition_PRESENT, Operands: []*api.Operand{{Number: 1}}}, {Operator: api.Condition_PRESENT},
				{Operator: api.Condition_ABOVE, Operands: []*api.Operand{{Number: 1}}}, {Operands: []*api.Operand{{Number: 1}}},
			}
			if api.Fields[kind][field] == api.Text {
				hidden := []*api.Operand{{Text: `"later"`}, {Text: "freight"}}
				conditions = append(conditions[:2], &api.Condition{Operands: hidden[:1]}, &api.Condition{Operator: api.Condition_NOT_IN, Operands: hidden[:1]},
					&api.Condition{Operands: hidden[1:]}, &api.Condition{Operator: api.Condition_LIKE, Operands: []*api.Operand{{Text: "*t*"}}})
			}
			for _, c := range conditions {
				c.Field = field
				if api.FiltersVariables(field) {
					c.Variable = "account"
				}
				add(nil, c)
				if kind == api.Search_USER_TASKS {
					add(nil, c, &api.Condition{Field: api.FieldState, Operands: []*api.Operand{{Text: "COMPLETED"}}})
				}
			}
		}
	}
	return append(all, &api.Request{Op: &api.Request_Count{Count: new(api.Count)}}, &api.Request{Op: &api.Request_GetBatches{GetBatches: new(api.GetBatches)}})
}

// answersOf leaves out the positions and versions, which tell how busy a shard or an instance is.
func (c *company) answersOf(role string, probes []*api.Request) (answers []string) {
	for _, probe := range probes {
		if role == "monitor" && probe.GetCount() != nil {
			answers = append(answers, "") // It may count everything.
			continue
		}
		r := c.askers[c.tokens[role]](proto.CloneOf(probe))
		r.CatalogVersion = 0
		if found := r.GetFound(); found != nil {
			found.Coverage = nil
		}
		if counts := r.GetCounts(); counts != nil {
			counts.Coverage = nil
		}
		if batches := r.GetBatches(); batches != nil {
			batches.Coverage = nil
		}
		for _, item := range r.GetFound().GetItems() {
			if item.Instance != nil {
				item.Instance.JournalVersion = 0
			}
			item.Place = nil
		}
		answers = append(answers, r.String())
	}
	return answers
}

// No filter, order, total or error of a role may change with what that role cannot read directly.
func TestWhatARoleCannotReadChangesNoneOfItsAnswers(t *testing.T) {
	short.Skip(t)
	c := startCompany(t, lesserRoles)
	retail := c.unit("retail")
	freight := c.unit("freight")
	c.awaitBatches()
	c.must("admin", `{"assignUserTask":{"userTaskKey":%s,"assignee":"clerk"}}`, retail["task"])
	c.must("clerk", `{"completeUserTask":{"userTaskKey":%s}}`, retail["task"])
	task, _ := strconv.ParseUint(retail["task"], 10, 64)
	all := probes(task)
	change := func(u unit) {
		c.must("admin", `{"setVariables":{"scopeKey":%s,"variables":%q}}`, u["instance"], encoded(`{"account":"later"}`))
		c.must("admin", `{"resolveIncident":{"incidentKey":%s,"giveRetry":true}}`, u["incident"])
		c.must("admin", `{"suspend":{"instanceKey":%s}}`, u["instance"])
		other := c.unit(u["unit"])
		c.must("admin", `{"assignUserTask":{"userTaskKey":%s,"assignee":"somebody"}}`, other["task"])
		c.must("admin", `{"setVariables":{"scopeKey":%s,"variables":%q}}`, other["instance"], encoded(`{"account":"later"}`))
	}
	for _, hidden := range []unit{freight, retail} {
		blind := slices.DeleteFunc(slices.Sorted(maps.Keys(lesserRoles)), func(role string) bool {
			return c.ask(role, `{"getInstance":{"instanceKey":%s}}`, hidden["instance"]).Code == api.Code_OK
		})
		askAll := func() [][]string {
			answers := make([][]string, len(blind))
			var roles sync.WaitGroup
			for n, role := range blind {
				roles.Go(func() { answers[n] = c.answersOf(role, all) })
			}
			roles.Wait()
			return answers
		}
		before := askAll()
		require.Contains(t, blind, "clerk")
		change(hidden)
		for role, answers := range askAll() {
			for n, answer := range answers {
				require.Equal(t, before[role][n], answer, "a change in %s shows to %s by %v", hidden["unit"], blind[role], all[n])
			}
		}
	}

	finds := func(role, variable, value string) bool {
		const filter = `[{"field":"state","operands":[{"text":"COMPLETED"}]},{"field":"processInstanceVariables","variable":%q,"operands":[{"text":%q}]}]`
		return len(c.must(role, `{"search":{"kind":"USER_TASKS","conditions":%s}}`, fmt.Sprintf(filter, variable, strconv.Quote(value))).GetFound().Items) > 0
	}
	require.True(t, finds("clerk", "note", secret+" of retail"), "a clerk must find a task by what it had")
	require.True(t, finds("read", "account", "later"), "whoever may read the instance goes by its present variables")
}

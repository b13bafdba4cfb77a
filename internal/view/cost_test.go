package view

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// costlyConditions match any long value, but only after reading all of it.
func costlyConditions(field, variable string) []*api.Condition {
	c := where(field, api.Condition_LIKE, strings.Repeat("*?", 127)+`*"`)
	c.Variable = variable
	return slices.Repeat([]*api.Condition{c}, 32)
}

// startWide starts an instance with many user tasks, each of which has a variable of 9 KB.
func (f *fixture) startWide(items int) {
	const wide = 3
	f.deploy(wide, "wide", bpmntest.Sketch("wide", `
		check: userTask; with userTask; each n =for i in 1..size return i; input copy =text
		start -> check -> end`))
	f.start(wide, "", fmt.Sprintf(`{"size":%d,"text":"%s"}`, items, strings.Repeat("x", 9000)))
	f.pass(1)
	f.Follow()
}

func TestAStepEndsAfterOneCostlyInstance(t *testing.T) {
	f := newFixture(t)
	var started []uint64
	for i := range 20 {
		started = append(started, f.start(order, fmt.Sprint(i), `{"text":"`+strings.Repeat("x", 9000)+`"}`))
	}
	f.Follow()
	s := f.Search(&api.Search{Conditions: costlyConditions(api.FieldVariables, "text"), Limit: 100})
	steps := 1
	for ; !s.Step(); steps++ {
	}
	require.GreaterOrEqual(t, steps, len(started))
	require.Equal(t, started, instancesOf(s.Found().Items))
}

func TestAStepEndsInsideAWideInstance(t *testing.T) {
	f := newFixture(t)
	const items = 50
	f.startWide(items)
	// Every page is cut short as soon as possible, and still each item comes once.
	scopes := map[uint64]bool{}
	pages := 0
	for req := (&api.Search{Kind: api.Search_VARIABLES, Conditions: costlyConditions(api.FieldValue, ""), Limit: 1000}); pages == 0 || req.From != nil; pages++ {
		s := f.Search(req)
		s.Step()
		require.False(t, s.TooCostly())
		found := s.Found()
		for _, item := range found.Items {
			require.False(t, scopes[item.Variable.ScopeKey])
			scopes[item.Variable.ScopeKey] = true
		}
		req.From = found.Next
	}
	require.Len(t, scopes, items+1)
	require.GreaterOrEqual(t, pages, items)
}

func TestAFilterThatIsTooCostlyForOneInstanceIsGivenUp(t *testing.T) {
	f := newFixture(t)
	f.startWide(200)
	f.must(f.command(&api.Request{Op: &api.Request_SetVariables{SetVariables: &api.SetVariables{
		ScopeKey: f.find(api.Search_ELEMENTS)[200].Element.Key, Local: true, Variables: []byte(`{"copy":"` + strings.Repeat("x", 200) + `!"}`),
	}}}))
	// Only the last of the 200 values matches.
	pattern := where(api.FieldVariables, api.Condition_LIKE, strings.Repeat("*?", 127)+`!"`)
	pattern.Variable = "copy"
	require.Len(t, f.find(api.Search_INSTANCES, pattern), 1)

	s := f.Search(&api.Search{Conditions: slices.Repeat([]*api.Condition{pattern}, 32), Limit: 10})
	require.True(t, s.Step())
	require.True(t, s.TooCostly())
	require.Less(t, s.Cost(), maxMatchingCost*5/4)
}

func TestTheVariablesOfALargeScopeArePagedInOrder(t *testing.T) {
	f := newFixture(t)
	var want, fields []string
	for i := range 500 {
		name := fmt.Sprint("v", i*7919%1000)
		want = append(want, name)
		fields = append(fields, fmt.Sprintf("%q:1", name))
	}
	slices.Sort(want)
	f.start(order, "", "{"+strings.Join(fields, ",")+"}")
	f.Follow()
	var got []string
	for req := (&api.Search{Kind: api.Search_VARIABLES, Limit: 30}); got == nil || req.From != nil; {
		found := f.page(req)
		for _, item := range found.Items {
			got = append(got, item.Variable.Name)
		}
		req.From = found.Next
	}
	require.Equal(t, want, got)
}

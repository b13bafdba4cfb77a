package view

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/view/search"
)

func TestALookUpNeedsNoIndex(t *testing.T) {
	f := newFixture(t)
	first := f.start(order, "S-1", "")
	f.cancel(first)
	second := f.start(order, "S-1", "")
	other := f.start(parcel, "S-1", "")
	f.start(order, "S-2", "")
	f.fail(f.jobs(second)[0], "no box")
	incident := f.instance(second).Waits[0]

	for _, c := range []struct {
		kind       api.Search_Kind
		conditions []*api.Condition
		want       []uint64
	}{
		{api.Search_INSTANCES, []*api.Condition{is(api.FieldBusinessID, "S-1")}, []uint64{first, second, other}},
		{api.Search_INSTANCES, []*api.Condition{is(api.FieldBusinessID, "S-1"), is(api.FieldProcessID, "order")}, []uint64{first, second}},
		{api.Search_INSTANCES, []*api.Condition{is(api.FieldInstanceKey, other, first, first, incident.Key, int64(-1))}, []uint64{first, other}},
		{api.Search_INCIDENTS, []*api.Condition{is(api.FieldIncidentKey, incident.Key), is(api.FieldErrorMessage, "no box")}, []uint64{second}},
		{api.Search_ELEMENTS, []*api.Condition{is(api.FieldElementInstanceKey, incident.ElementInstanceKey)}, []uint64{second}},
	} {
		req := &api.Search{Kind: c.kind, Conditions: c.conditions, Limit: 10, WithoutChildren: true}
		require.False(t, f.Search(req).NeedsIndex())
		require.Equal(t, c.want, instancesOf(f.page(req).Items), "%v", c.conditions)
	}
}

func TestWhatMatchesThroughoutIsFoundWhileItMoves(t *testing.T) {
	f := newFixture(t)
	started := f.startOrders(900)
	f.Follow()
	s := f.Search(&api.Search{Conditions: []*api.Condition{is(api.FieldElementID, "pack", "hold")}, Limit: 1000})
	require.False(t, s.Step())
	for _, key := range started {
		f.complete(f.jobs(key)[0])
	}
	f.Rebuild()
	f.settle()
	for !s.Step() {
	}
	require.Equal(t, started, instancesOf(s.Found().Items))
}

func TestARareInstanceIsFoundInOneStep(t *testing.T) {
	f := newFixture(t)
	stuck := f.startOrders(20_000)[15_000]
	f.fail(f.jobs(stuck)[0], "")
	f.Follow()
	s := f.Search(&api.Search{Conditions: []*api.Condition{is(api.FieldState, "ACTIVE"), is(api.FieldHasIncident, true)}, Limit: 10})
	require.True(t, s.Step())
	require.Less(t, s.Cost(), 3*costOfFold)
	require.Equal(t, []uint64{stuck}, instancesOf(s.Found().Items))
}

func TestRareAlternativesAreFoundInOneStep(t *testing.T) {
	f := newFixture(t)
	stuck := f.startOrders(5000)[3000]
	f.fail(f.jobs(stuck)[0], "")
	other := f.start(parcel, "P-1", "")
	f.Follow()
	rare := either([]*api.Condition{is(api.FieldHasIncident, true)}, []*api.Condition{is(api.FieldProcessID, "parcel")})
	s := f.Search(&api.Search{Conditions: []*api.Condition{rare}, Limit: 10})
	require.True(t, s.Step())
	require.Less(t, s.Cost(), 6*costOfFold)
	require.Equal(t, []uint64{stuck, other}, instancesOf(s.Found().Items))
}

func TestAVariableIsFoundByItsKeyInACrowdedSlot(t *testing.T) {
	f := newFixture(t)
	var started []uint64
	for n := range 3 * rowsPerSlotRead {
		cmd := f.startCommand(order, fmt.Sprint("S-", n), fmt.Sprintf(`{"a":%d,"b":0}`, n))
		cmd.Slot = 5
		started = append(started, f.must(cmd))
	}
	for n := 0; n < len(started); n += 50 {
		want := f.find(api.Search_VARIABLES, is(api.FieldInstanceKey, started[n]), is(api.FieldName, "a"))[0].Variable
		req := &api.Search{Kind: api.Search_VARIABLES, Conditions: []*api.Condition{is(api.FieldVariableKey, want.Key)}, Limit: 10}
		require.False(t, f.Search(req).NeedsIndex())
		found := f.page(req).Items
		require.Len(t, found, 1)
		require.Equal(t, []any{started[n], fmt.Sprint(n)}, []any{found[0].Instance.InstanceKey, string(found[0].Variable.Value)})
	}
}

func TestARareIncidentThatIsOverIsFoundInOneStep(t *testing.T) {
	f := newFixture(t)
	stuck := f.startOrders(5000)[3000]
	f.fail(f.jobs(stuck)[0], "")
	f.cancel(stuck)
	f.Follow()
	s := f.Search(&api.Search{Kind: api.Search_INCIDENTS, Limit: 10})
	require.True(t, s.Step())
	require.Less(t, s.Cost(), 5*costOfFold)
	require.Equal(t, []uint64{stuck}, instancesOf(s.Found().Items))
	require.Equal(t, "RESOLVED", s.Found().Items[0].State)
}

func TestTheItemsOfAMultiInstanceAreCountedAndPaged(t *testing.T) {
	f := newFixture(t)
	const review, items = 3, 3 * maxEagerBreadth
	f.deploy(review, "review", bpmntest.Sketch("review", `
		check: userTask; with userTask; each n =for i in 1..size return i; with assignmentDefinition assignee =string(n) candidateGroups clerks,agents
		start -> check -> end`))
	f.start(review, "", fmt.Sprintf(`{"size":%d}`, items))
	f.pass(1)
	f.Follow()
	require.Equal(t, []*api.ElementCount{{ElementId: "check", Active: items}}, f.Count(new(api.Count), f.now).Definitions[0].Elements)
	require.Len(t, f.find(api.Search_ELEMENTS, is(api.FieldType, "MULTI_INSTANCE_BODY")), 1)
	require.Len(t, f.find(api.Search_USER_TASKS, is(api.FieldCandidateGroup, "agents")), items)
	require.Len(t, f.find(api.Search_USER_TASKS, where(api.FieldAssignee, api.Condition_LIKE, "7?")), 10)
	require.Empty(t, f.find(api.Search_USER_TASKS, where(api.FieldDueDate, api.Condition_PRESENT)))

	var assignees []string
	for req := (&api.Search{Kind: api.Search_USER_TASKS, Conditions: []*api.Condition{is(api.FieldState, "CREATED")}, Limit: 7}); len(assignees) < items; {
		found := f.page(req)
		require.Equal(t, []any{uint64(items), true}, []any{found.Total, found.Exact})
		for _, item := range found.Items {
			assignees = append(assignees, item.UserTask.Assignee)
			require.Equal(t, fmt.Sprint(len(assignees)), item.UserTask.Assignee)
		}
		req.From = found.Next
		require.Equal(t, len(assignees) == items, found.Next == nil)
	}
}

func TestLargeVariablesAreCutOrEndThePage(t *testing.T) {
	f := newFixture(t)
	for i := range 4 {
		f.start(order, fmt.Sprint(i), `{"text":"`+strings.Repeat("€", 300_000)+`"}`)
	}
	f.Follow()
	found := f.page(&api.Search{Kind: api.Search_VARIABLES, Limit: 10})
	require.Len(t, found.Items, 3)
	require.NotNil(t, found.Next)

	found = f.page(&api.Search{Kind: api.Search_VARIABLES, Limit: 10, Truncate: true})
	require.Len(t, found.Items, 4)
	require.True(t, found.Items[0].Variable.Truncated)
	require.Equal(t, `"`+strings.Repeat("€", (search.MaxShownValue-1)/3), string(found.Items[0].Variable.Value))
}

func TestATallyOfTooManyInstancesEndsAtOnceAndIsNotWhole(t *testing.T) {
	f := newFixture(t)
	f.startOrders(maxTallied + 1)
	f.Follow()
	s := f.Search(&api.Search{Conditions: []*api.Condition{is(api.FieldProcessID, "order")}, Limit: 10, Tally: true})
	require.True(t, s.Step())
	require.NotNil(t, s.Found().Next)
}

func TestASearchShowsAnOutputCollectionAsItGrows(t *testing.T) {
	f := newFixture(t)
	f.deploy(3, "board", bpmntest.Sketch("board", "vote: serviceTask; job vote; each n =[1,2]; collect votes =n\nstart -> vote -> end"))
	f.complete(f.jobs(f.start(3, "", "{}"))[0])
	f.settle()
	require.Equal(t, "[1,null]", string(f.find(api.Search_VARIABLES, is(api.FieldName, "votes"))[0].Variable.Value))
	byValue := is(api.FieldVariables, "[1,null]")
	byValue.Variable = "votes"
	require.Len(t, f.find(api.Search_INSTANCES, byValue), 1)
}

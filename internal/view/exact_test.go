package view

import (
	"fmt"
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/testing/knownissue"
)

// The keys of two versions of a process, of which only the first has listeners.
const listening, deaf = 11, 12

func (f *fixture) deployReviews() {
	const model = `
		step: task%s
		check: userTask; with userTask%s
		book: serviceTask; job book
		start -> step -> end
		start -> check -> end
		start -> book -> end`
	f.deploy(listening, "review", bpmntest.Sketch("review", fmt.Sprintf(model, "; listen start audit", "; listen assigning approve")))
	f.deploy(deaf, "review", bpmntest.Sketch("review", fmt.Sprintf(model, "", "")))
}

func (f *fixture) assign(task uint64) {
	f.commit(f.command(&api.Request{Op: &api.Request_AssignUserTask{AssignUserTask: &api.AssignUserTask{UserTaskKey: task, Assignee: "ada"}}}))
}

func (f *fixture) failAndRetry(job uint64, message string) {
	f.must(f.command(&api.Request{Op: &api.Request_FailJob{FailJob: &api.FailJob{JobKey: job, Retries: 2, ErrorMessage: message}}}))
}

func (f *fixture) requireTotal(want int, conditions ...*api.Condition) {
	f.t.Helper()
	found := f.page(&api.Search{Conditions: conditions, Limit: 1})
	require.Equal(f.t, []any{true, want}, []any{found.Exact, int(found.Total)})
}

func TestListenersThatAMigrationHasRemovedAreStillFound(t *testing.T) {
	f := newFixture(t)
	f.deployReviews()
	key := f.start(listening, "", `{}`)
	f.assign(f.find(api.Search_USER_TASKS)[0].UserTask.Key)
	require.Equal(t, api.Code_OK, f.migrate(key, deaf, "step", "check", "book").Code)

	require.Len(t, f.find(api.Search_JOBS, is(api.FieldState, "CREATED"), is(api.FieldType, "audit")), 1)
	require.Len(t, f.find(api.Search_USER_TASKS, is(api.FieldState, "ASSIGNING")), 1)
	require.Zero(t, f.page(&api.Search{Kind: api.Search_USER_TASKS, Conditions: []*api.Condition{is(api.FieldState, "CREATED")}, Limit: 1}).Total)
}

func TestAnOpenJobIsTheSameHoweverLongItsJournal(t *testing.T) {
	f := newFixture(t)
	key := f.start(order, "", `{}`)
	job := f.jobs(key)[0]
	f.now++
	f.failAndRetry(job, "timeout")
	f.now++
	f.must(f.command(&api.Request{Op: &api.Request_UpdateJob{UpdateJob: &api.UpdateJob{JobKey: job, Retries: 5}}}))
	replayed := f.find(api.Search_JOBS)[0]
	f.lengthen(key)
	f.reopen()
	f.settle()

	found := f.find(api.Search_JOBS, is(api.FieldState, "CREATED"), is(api.FieldErrorMessage, "timeout"), is(api.FieldHasFailed, true))
	require.Len(t, found, 1)
	found[0].Instance = replayed.Instance
	require.Equal(t, replayed.String(), found[0].String())
}

func TestItemsReflectNoMoreThanThePosition(t *testing.T) {
	for _, kind := range []api.Search_Kind{api.Search_INSTANCES, api.Search_JOBS, api.Search_VARIABLES} {
		f := newFixture(t)
		var started []uint64
		for range 300 {
			started = append(started, f.start(order, "", `{"size":1}`))
		}
		want := f.find(kind)

		s := f.Search(&api.Search{Kind: kind, Limit: 1000})
		require.False(t, s.Step())
		for _, key := range started {
			f.setVariables(key, `{"size":2}`)
			f.complete(f.jobs(key)[0])
		}
		f.start(order, "", `{"size":1}`)
		f.Follow()
		for !s.Step() {
		}
		got := s.Found().Items
		require.Len(t, got, len(want))
		for n := range want {
			require.Equal(t, want[n].String(), got[n].String())
		}
	}
}

func TestWhatMatchedAtThePositionIsFoundAlthoughItStopsMatching(t *testing.T) {
	active := is(api.FieldState, "ACTIVE")
	for _, req := range []*api.Search{
		{Conditions: []*api.Condition{active}},
		{Conditions: []*api.Condition{active}, NewestFirst: true},
		{Conditions: []*api.Condition{where(api.FieldEndDate, api.Condition_ABSENT)}},
		{Kind: api.Search_JOBS, Conditions: []*api.Condition{is(api.FieldState, "CREATED")}},
	} {
		f := newFixture(t)
		var started []uint64
		for range 900 {
			started = append(started, f.start(order, "", `{}`))
		}
		f.Follow()
		req.Limit = 1000
		want := instancesOf(f.page(req).Items)

		s := f.Search(req)
		require.False(t, s.Step())
		for _, key := range started {
			f.cancel(key)
		}
		f.Follow()
		for !s.Step() {
		}
		require.Equal(t, want, instancesOf(s.Found().Items))
	}
}

func TestTheIndexCountsWhatABatchOperationSelects(t *testing.T) {
	f := newFixture(t)
	for n := range 9 {
		key := f.start(order, "", `{}`)
		if n < 5 {
			f.fail(f.jobs(key)[0], "broken")
		}
		if n < 2 {
			f.must(f.command(&api.Request{Op: &api.Request_Suspend{Suspend: &api.Suspend{InstanceKey: key}}}))
		}
	}
	f.deploy(99, "parent", bpmntest.Sketch("parent", "call: callActivity; call order\nstart -> call -> end"))
	f.start(99, "", `{}`)
	f.resolveCalls(order)
	f.settle()

	ofOrder := is(api.FieldProcessID, "order")
	withIncident := is(api.FieldHasIncident, true)
	selection := func(kind api.BatchPlan_Type, conditions ...*api.Condition) []*api.Condition {
		return (&api.BatchPlan{Type: kind, Conditions: conditions}).Selection()
	}
	f.requireTotal(10, ofOrder)
	f.requireTotal(9, selection(api.BatchPlan_CANCEL_PROCESS_INSTANCE, ofOrder)...)
	f.requireTotal(5, selection(api.BatchPlan_CANCEL_PROCESS_INSTANCE, ofOrder, withIncident)...)
	f.requireTotal(3, selection(api.BatchPlan_SUSPEND_PROCESS_INSTANCE, withIncident)...)
	f.requireTotal(10, ofOrder, is(api.FieldElementID, "pack"))
}

// resolveCalls does what a leader does for the calls that wait to learn which definition they mean.
func (f *fixture) resolveCalls(definition uint64) {
	for _, binding := range maps.Collect(f.shard.WantedBindings) {
		f.must(&record.Command{Resolution: &record.Resolution{Binding: binding, Key: definition}})
	}
	f.pass(0)
}

func TestATotalLeavesOutTheInstancesBeyondTheBlockLimit(t *testing.T) {
	f := newFixture(t)
	var started []uint64
	for range 200 {
		started = append(started, f.start(order, "", `{}`))
	}
	f.Follow()
	for _, conditions := range [][]*api.Condition{nil, {where(api.FieldBusinessID, api.Condition_ABSENT)}} {
		s := f.Search(&api.Search{Conditions: conditions, Limit: 250})
		s.BlockLimit = keys.Block(started[70])
		for !s.Step() {
		}
		found := s.Found()
		require.Equal(t, started[:70], instancesOf(found.Items))
		require.Equal(t, []any{true, 70}, []any{found.Exact, int(found.Total)})
	}
}

func TestAFurtherPartOfAnAnswerIsAsOfTheFirst(t *testing.T) {
	f := newFixture(t)
	var started []any
	for range 300 {
		started = append(started, f.start(order, "", `{"size":1}`))
	}
	f.Follow()
	active := is(api.FieldState, "ACTIVE")
	want := map[*api.Search]*api.Found{}
	for _, req := range []*api.Search{
		{Conditions: []*api.Condition{active}},
		{Conditions: []*api.Condition{active, is(api.FieldInstanceKey, started...)}},
		{Kind: api.Search_JOBS, Conditions: []*api.Condition{is(api.FieldState, "CREATED")}},
		{Kind: api.Search_VARIABLES, NewestFirst: true},
	} {
		req.Limit = 1000
		want[req] = f.page(req)
	}
	for _, key := range started {
		f.setVariables(key.(uint64), `{"size":2}`)
		f.cancel(key.(uint64))
	}
	f.start(order, "", `{"size":1}`)
	f.Follow()
	for req, first := range want {
		req.AsOf = first.Coverage.Position
		again := f.page(req)
		require.Equal(t, first.Coverage.String(), again.Coverage.String())
		require.Equal(t, fmt.Sprint(first.Items), fmt.Sprint(again.Items))
	}
}

// pageBesideABusyJournal returns a further part of an answer, after an instance with a long journal has had a new snapshot.
func pageBesideABusyJournal(t *testing.T, conditions ...*api.Condition) *api.Found {
	f := newFixture(t)
	busy := f.start(order, "busy", "")
	f.start(order, "quiet", "")
	write := func(times int) {
		for n := range times {
			f.setVariables(busy, fmt.Sprintf(`{"text":"%0100000d"}`, n))
		}
		f.Follow()
	}
	write(50)
	req := &api.Search{Conditions: conditions, Limit: 1000}
	req.AsOf = f.page(req).Coverage.Position
	write(5)
	return f.page(req)
}

func TestABusyInstanceThatCannotMatchDoesNotCutAnAnswerShort(t *testing.T) {
	found := pageBesideABusyJournal(t, where(api.FieldBusinessID, api.Condition_LIKE, "q*"))
	require.Len(t, found.Items, 1)
	require.Nil(t, found.Next)
}

func TestABusyInstanceThatMatchesDoesNotCutAnAnswerShort(t *testing.T) {
	found := pageBesideABusyJournal(t)
	require.True(t, len(found.Items) == 2 || found.Next != nil, "an answer that was cut must say so")
	knownissue.Expect(t, "busy-instance-refuses-sort", "but has 0", func(t testing.TB) { require.Len(t, found.Items, 2) })
}

func TestAMultiInstanceWithoutItemsIsCounted(t *testing.T) {
	const nested = 3
	// The bodies of the wider instance are in the pages of its snapshot.
	for _, width := range []int{3, 300} {
		f := newFixture(t)
		f.deploy(nested, "pallet", bpmntest.Sketch("pallet", `
each: subProcess; each n =for i in 1..width return i
  box: serviceTask; job box; each m =if n = 1 then [1, 2] else parcels
  inner-start -> box
start -> each`))
		key := f.start(nested, "", fmt.Sprintf(`{"width":%d}`, width))
		f.pass(1)
		f.must(f.command(&api.Request{Op: &api.Request_Suspend{Suspend: &api.Suspend{InstanceKey: key}}}))
		f.setVariables(key, `{"parcels":[1]}`)
		incident := f.find(api.Search_INCIDENTS)[0].Element.Incident.Key
		f.must(f.command(&api.Request{Op: &api.Request_ResolveIncident{ResolveIncident: &api.ResolveIncident{IncidentKey: incident}}}))
		f.reopen()
		f.settle()

		want := []*api.ElementCount{{ElementId: "box", Active: uint64(width + 1), Incidents: uint64(width - 2)}, {ElementId: "each", Active: uint64(width)}}
		require.Equal(t, fmt.Sprint(want), fmt.Sprint(f.Count(new(api.Count), f.now).Definitions[0].Elements))
		require.Equal(t, fmt.Sprint(want), fmt.Sprint(f.page(&api.Search{Tally: true}).Tally[:2]))
	}
}

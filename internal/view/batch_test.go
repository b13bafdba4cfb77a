package view

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard"
	"github.com/millrace-io/millrace/internal/view/search"
)

const batchKey = 7

// beginBatch deploys a model and starts some instances of it, and then creates an operation.
func beginBatch(t *testing.T, model string, instances int, plan *api.BatchPlan) (f *fixture, started []uint64) {
	f = newFixture(t)
	f.shard.JudgeWith(f.View.NewJudge)
	f.deploy(99, "batched", bpmntest.Sketch("batched", model))
	for range instances {
		started = append(started, f.start(99, "", `{"keep":false}`))
	}
	f.commit(&record.Command{Batch: &api.Batch{Key: batchKey, Plan: plan, Fingerprint: 1}})
	return f, started
}

// nextSlice does what a leader does for the active operation.
func (f *fixture) nextSlice() *record.Command {
	f.settle()
	part := f.shard.NextBatch(0)
	req := part.Batch.Plan.Search()
	req.From = part.Cursor
	req.Limit = 100
	found := f.page(req)
	slice := &record.BatchSlice{BatchKey: batchKey, Number: part.Slices, Next: found.Next}
	for _, item := range found.Items {
		slice.Targets = append(slice.Targets, &record.BatchTarget{Instance: item.Place.Key, StartedAt: item.Place.StartedAt, Version: item.Instance.JournalVersion})
	}
	return &record.Command{BatchSlice: slice}
}

func (f *fixture) batch() *api.Batch {
	return f.shard.Read(&api.Request{Op: &api.Request_GetBatches{GetBatches: &api.GetBatches{BatchKey: batchKey}}}, f.now).GetBatches().Batches[0]
}

func TestAnInstanceThatChangedSinceTheSearchIsJudgedAgain(t *testing.T) {
	disposable := is(api.FieldVariables, "false")
	disposable.Variable = "keep"
	plan := &api.BatchPlan{Type: api.BatchPlan_CANCEL_PROCESS_INSTANCE, Conditions: []*api.Condition{disposable}}
	f, started := beginBatch(t, "wait: serviceTask; job wait\nstart -> wait -> end", 3, plan)
	slice := f.nextSlice()
	for n, variables := range []string{`{"keep":true}`, `{"other":1}`} {
		f.must(f.command(&api.Request{Op: &api.Request_SetVariables{SetVariables: &api.SetVariables{ScopeKey: started[n], Variables: []byte(variables)}}}))
	}
	f.commit(slice)
	for n, want := range []api.State{api.State_ACTIVE, api.State_TERMINATED, api.State_TERMINATED} {
		require.Equal(t, want, f.instance(started[n]).Summary.State, n)
	}
	require.EqualValues(t, 2, f.batch().Completed)
}

func TestManyIncidentsOfOneInstanceAreResolvedOnceInBoundedSlices(t *testing.T) {
	const items = 1000
	plan := &api.BatchPlan{Type: api.BatchPlan_RESOLVE_INCIDENT}
	f, started := beginBatch(t, "check: scriptTask; script ok =assert(1, count(for i in 1..100 return i) = 0); each item =for i in 1..1000 return i\nstart -> check -> end", 2, plan)
	for range 20 {
		f.pass(1000) // The items are activated over several steps.
	}
	slices := 0
	for ; f.shard.NextBatch(0) != nil || f.shard.FirstTimer() <= f.now; slices++ {
		if f.shard.FirstTimer() <= f.now {
			// The rest of an instance's turn is due work, a batch of which stops at the first step beyond BatchWork.
			require.Less(t, f.commit(&record.Command{Work: &record.Work{Timers: 1}}).Cost.Work, process.BatchWork+process.StepWork)
			continue
		}
		slice := f.nextSlice()
		require.Less(t, f.commit(slice).Cost.Work, shard.Budget.Work/8)
		f.commit(slice) // A repeat must be ignored.
	}
	require.Greater(t, slices, 4)
	require.EqualValues(t, 2, f.batch().Completed)
	journals := consumer{}
	f.journals(journals, started)
	for _, key := range started {
		resolved := 0
		for _, event := range journals[key] {
			if event.Type == "INCIDENT_RESOLVED" {
				resolved++
			}
		}
		require.Equal(t, items, resolved)
	}
}

func TestAFilterOnIncidentsResolvesOnlyThoseThatMeetIt(t *testing.T) {
	plan := &api.BatchPlan{Type: api.BatchPlan_RESOLVE_INCIDENT, Conditions: []*api.Condition{
		is(api.FieldIncidentElementID, "notify"), where(api.FieldIncidentMessage, api.Condition_LIKE, "*down"),
	}}
	f, started := beginBatch(t, "notify: serviceTask; job notify\ncharge: serviceTask; job charge\nstart -> notify -> end\nstart -> charge -> end", 3, plan)
	failures := []map[string]string{
		{"notify": "mail is down", "charge": "bank is down"},
		{"charge": "bank is down"},
		{"notify": "no address", "charge": "bank is down"},
	}
	for n, messages := range failures {
		for _, job := range waitsOf(f.instance(started[n]), "JOB") {
			if message, fails := messages[job.ElementId]; fails {
				f.fail(job.Key, message)
			}
		}
	}
	slice := f.nextSlice()
	require.Len(t, slice.BatchSlice.Targets, 1)
	f.commit(slice)
	for n, want := range [][]string{{"charge"}, {"charge"}, {"charge", "notify"}} {
		var open []string
		for _, incident := range waitsOf(f.instance(started[n]), "INCIDENT") {
			open = append(open, incident.ElementId)
		}
		require.ElementsMatch(t, want, open, n)
	}
	require.EqualValues(t, 1, f.batch().Completed)
}

func TestAnUpdateOfJobsReachesEveryOpenJobThatASearchFinds(t *testing.T) {
	for name, test := range map[string]struct {
		condition *api.Condition
		want      int
	}{
		"type":          {is(api.FieldType, "book"), 4},
		"element":       {is(api.FieldElementID, "book"), 4},
		"retries":       {is(api.FieldRetries, int64(0)), 1},
		"error message": {is(api.FieldErrorMessage, "down"), 2},
		"error code":    {is(api.FieldErrorCode, "LOST"), 1},
		"created":       {is(api.FieldState, "CREATED"), 1},
		"failed":        {is(api.FieldState, "FAILED"), 2},
		"thrown":        {is(api.FieldState, "ERROR_THROWN"), 1},
	} {
		t.Run(name, func(t *testing.T) {
			plan := &api.BatchPlan{Type: api.BatchPlan_UPDATE_JOB, Conditions: []*api.Condition{test.condition}, Priority: new(int32(7))}
			f, started := beginBatch(t, "book: serviceTask; job book\nstart -> book -> end", 5, plan)
			job := func(n int) uint64 { return f.jobs(started[n])[0] }
			f.now += 1000
			f.complete(job(0))
			f.fail(job(1), "down")
			f.must(f.command(&api.Request{Op: &api.Request_FailJob{FailJob: &api.FailJob{JobKey: job(2), ErrorMessage: "down", Retries: 2, RetryBackOff: 60_000}}}))
			f.must(f.command(&api.Request{Op: &api.Request_ThrowError{ThrowError: &api.ThrowError{JobKey: job(3), ErrorCode: "LOST"}}}))
			f.settle()

			byJournal := slices.DeleteFunc(f.find(api.Search_JOBS, test.condition), func(item *api.Item) bool { return item.EndedAt != 0 })
			byState := f.find(api.Search_JOBS, plan.Selection()...)
			require.Len(t, byState, test.want)
			require.Len(t, byJournal, test.want)
			for n, item := range byState {
				require.True(t, proto.Equal(byJournal[n], item), "%v\n%v", byJournal[n], item)
			}

			f.commit(f.nextSlice())
			f.settle()
			require.EqualValues(t, test.want, f.batch().Completed)
			require.Equal(t, instancesOf(byJournal), instancesOf(f.find(api.Search_JOBS, is(api.FieldPriority, int64(7)))))
		})
	}
}

func TestAnUpdateOfJobsTakesAFilterOnElementsAndErrors(t *testing.T) {
	for _, field := range []string{api.FieldElementID, api.FieldErrorMessage} {
		plan := &api.BatchPlan{Type: api.BatchPlan_UPDATE_JOB, Conditions: []*api.Condition{is(field, "book"), is(api.FieldState, "FAILED")}}
		require.False(t, search.AsksWhereEndedInstancesWere(plan.Search()), field)
	}
}

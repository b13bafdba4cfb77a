package millracetest_test

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/client"
	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
	"github.com/millrace-io/millrace/millracetest"
)

const day = 24 * time.Hour

type object = map[string]any

func sketch(processID, text string) client.Resource {
	return client.Resource{Name: processID + ".bpmn", Content: bpmntest.Sketch(processID, text)}
}

func startShipment(engine *millracetest.Engine) *millracetest.Instance {
	engine.DeployFiles("../examples/models/shipment.bpmn")
	engine.Stub("book-carrier", object{"customsRef": "C-1"})
	return engine.Start("shipment", object{"port": "Oslo", "hold": "PT48H", "returnWindow": "P7D"})
}

func TestTimersFireAtTheirMillisecond(t *testing.T) {
	engine := millracetest.New(t)
	shipment := startShipment(engine)
	engine.Broadcast("port-closed-Oslo", nil)
	shipment.CompleteJob("reroute", object{"port": "Antwerp"})
	engine.Publish("customs-cleared", "C-1", nil)

	engine.Advance(2*day - time.Millisecond)
	shipment.AssertWaitsAt("hold")
	engine.Advance(time.Millisecond)
	shipment.AssertWaitsAt("return-window")
	engine.Advance(7*day - time.Millisecond)
	shipment.AssertWaitsAt("return-window")
	engine.Advance(time.Millisecond)

	shipment.AssertCompleted()
	shipment.AssertPassed("port-closed", "reroute", "await-customs", "closed")
	shipment.AssertVariable("port", "Antwerp")
}

func TestOneAdvanceStopsAtEachTimer(t *testing.T) {
	began := time.Date(2020, time.March, 1, 0, 0, 0, 0, time.UTC)
	engine := millracetest.NewAt(t, began)
	shipment := startShipment(engine)
	engine.Publish("customs-cleared", "C-1", nil)
	engine.Advance(365 * day)
	require.Equal(t, began.Add(9*day), shipment.State().EndedAt.UTC())
	require.Equal(t, began.Add(365*day), engine.Now().UTC())
}

func TestCyclesCallsAndHandlersSettle(t *testing.T) {
	engine := millracetest.New(t)
	var worked []time.Duration
	began := engine.Now()
	engine.Handle("count", func(context.Context, client.Job) (any, error) {
		worked = append(worked, engine.Now().Sub(began))
		return nil, nil
	})
	engine.Deploy(
		sketch("daily", "tick: startEvent; cycle R/P1D\ncall: callActivity; call child\ntick -> call -> end"),
		sketch("child", "count: serviceTask; job count\nstart -> count -> end"),
	)
	engine.Advance(3*day + time.Hour)
	require.Equal(t, []time.Duration{day, 2 * day, 3 * day}, worked)
	parents := engine.Instances("daily")
	require.Len(t, parents, 3)
	for _, parent := range parents {
		parent.AssertCompleted()
	}
}

func TestAHandlerFailsOrThrowsAsAWorkerDoes(t *testing.T) {
	engine := millracetest.New(t)
	engine.Deploy(sketch("p", "pay: serviceTask; job pay\ndeclined: boundaryEvent; on pay; error DECLINED\nstart -> pay -> end\ndeclined -> other-end"))
	attempts := 0
	engine.Handle("pay", func(context.Context, client.Job) (any, error) {
		attempts++
		return nil, errors.New("the bank is down")
	})
	failed := engine.Start("p", nil)
	failed.AssertIncident("pay", "bank is down")
	require.Equal(t, 3, attempts)

	engine.Handle("pay", func(context.Context, client.Job) (any, error) { return nil, &client.BPMNError{Code: "DECLINED"} })
	declined := engine.Start("p", nil)
	declined.AssertPassed("declined", "other-end")
	declined.AssertNotPassed("pay")

	incidents := collect(t, engine.Client().Incidents(t.Context(), client.IncidentFilter{ProcessID: "p"}))
	require.Len(t, incidents, 1)
	require.Equal(t, failed.Key, incidents[0].Instance.InstanceKey)
}

func collect[T any](t *testing.T, found iter.Seq2[T, error]) (all []T) {
	for item, err := range found {
		require.NoError(t, err)
		all = append(all, item)
	}
	return all
}

func TestTheClientSearchesAcrossPages(t *testing.T) {
	engine := millracetest.New(t)
	engine.Deploy(sketch("p", "review: userTask; with userTask\nstart -> review -> end"))
	c := engine.Client()
	for n := range 130 {
		_, err := c.Start(t.Context(), client.StartRequest{ProcessID: "p", Variables: object{"even": n%2 == 0}})
		require.NoError(t, err)
	}
	all := engine.Instances("p")
	require.Len(t, all, 130)
	all[0].CompleteUserTask("review", nil)
	require.Len(t, collect(t, c.UserTasks(t.Context(), client.UserTaskFilter{ElementID: "review"})), 129)
	require.Empty(t, collect(t, c.UserTasks(t.Context(), client.UserTaskFilter{InstanceKey: all[0].Key})))
	require.Len(t, collect(t, c.Instances(t.Context(), client.InstanceFilter{State: client.Active, Variables: object{"even": true}})), 64)
}

// A failingTest records the message that would have ended a test.
type failingTest struct {
	testing.TB
	message string
}

func (f *failingTest) Fatal(args ...any) {
	f.message = fmt.Sprint(args...)
	runtime.Goexit()
}

func (f *failingTest) Fatalf(format string, args ...any) { f.Fatal(fmt.Sprintf(format, args...)) }

func TestEachAssertionCanFailAndShowsTheJournal(t *testing.T) {
	test := &failingTest{TB: t}
	shipment := startShipment(millracetest.New(test))
	for want, assert := range map[string]func(){
		"should have completed":         shipment.AssertCompleted,
		"does not wait at hold":         func() { shipment.AssertWaitsAt("await-customs", "hold") },
		"lacks created":                 func() { shipment.AssertPassed("book-carrier", "created") },
		"has passed routed":             func() { shipment.AssertNotPassed("routed") },
		`is "Oslo", and should be "Rø"`: func() { shipment.AssertVariable("port", "Rø") },
		"has no variable weight":        func() { shipment.AssertVariable("weight", nil) },
		"no open INCIDENT at hold":      func() { shipment.AssertIncident("hold", "") },
	} {
		test.message = ""
		ended := make(chan struct{})
		go func() {
			defer close(ended)
			assert()
		}()
		<-ended
		require.Contains(t, test.message, want)
		require.Contains(t, test.message, "JOB_COMPLETED book-carrier")
	}
}

func TestAStartCycleFromThePastFiresAtOnceAndCountsFromThen(t *testing.T) {
	deployed := time.Date(2030, time.May, 1, 14, 30, 0, 0, time.UTC)
	engine := millracetest.NewAt(t, deployed)
	engine.Deploy(sketch("p", "tick: startEvent; cycle R3/2020-01-01T09:00:00Z/P1D\ntick -> end"))
	engine.Advance(10 * day)
	var starts []time.Duration
	for _, instance := range engine.Instances("p") {
		starts = append(starts, instance.State().StartedAt.Sub(deployed))
	}
	require.Equal(t, []time.Duration{0, day, 2 * day}, starts)
}

func TestHandlersJudgeTasksAndSteerAdHocSubProcesses(t *testing.T) {
	engine := millracetest.New(t)
	engine.Deploy(sketch("claim", `
agent: adHocSubProcess; job think; with adHoc outputCollection answers outputElement =answer
  ask: userTask; with userTask; listen completing vet
start -> agent -> end`))
	instructions := []*client.AdHocInstruction{{Activate: []client.AdHocActivation{{ElementID: "ask"}}}, {Complete: true}}
	engine.Handle("think", func(context.Context, client.Job) (any, error) {
		next := instructions[0]
		instructions = instructions[1:]
		return client.CompleteJobRequest{AdHoc: next}, nil
	})
	engine.Handle("vet", func(_ context.Context, job client.Job) (any, error) {
		isBlank := len(job.TaskChange.ChangedAttributes) == 0
		return client.CompleteJobRequest{Verdict: &client.TaskVerdict{Denied: isBlank}}, nil
	})
	claim := engine.Start("claim", nil)
	claim.CompleteUserTask("ask", nil)
	claim.AssertWaitsAt("ask")
	claim.CompleteUserTask("ask", object{"answer": 42})
	claim.AssertCompleted()
	claim.AssertVariable("answers", []int{42})
}

func TestAJobErrorSetsTheRetries(t *testing.T) {
	engine := millracetest.New(t)
	engine.Deploy(sketch("p", "pay: serviceTask; job pay\nstart -> pay -> end"))
	attempts := 0
	engine.Handle("pay", func(context.Context, client.Job) (any, error) {
		attempts++
		return nil, &client.JobError{Message: "declined"}
	})
	engine.Start("p", nil).AssertIncident("pay", "declined")
	require.Equal(t, 1, attempts)
}

func TestAListenersBPMNErrorEndsInAnIncident(t *testing.T) {
	engine := millracetest.New(t)
	engine.Deploy(sketch("p", "pay: task; listen start check\nstart -> pay -> end"))
	attempts := 0
	engine.Handle("check", func(context.Context, client.Job) (any, error) {
		attempts++
		return nil, &client.BPMNError{Code: "NO_ADDRESS"}
	})
	engine.Start("p", nil).AssertIncident("pay", "NO_ADDRESS")
	require.Equal(t, 3, attempts)
}

package process

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/testing/short"
)

// numbers returns the JSON list from 1 to n.
func numbers(n int) string {
	var list strings.Builder
	for i := range n {
		fmt.Fprint(&list, ",", i+1)
	}
	return "[" + list.String()[1:] + "]"
}

func startedWith(t *testing.T, model string, items int) *harness {
	h, _ := started(t, model, `{"items":`+numbers(items)+`}`)
	work := h.runner.Work()
	h.hurry(func() {
		require.Less(t, h.runner.Work()-work, StepWork*11/10)
		work = h.runner.Work()
	})
	return h
}

func (h *harness) jobs() (jobs []*Wait) {
	for w := range h.live.Waits() {
		if w.Kind == JobWait {
			jobs = append(jobs, w)
		}
	}
	return jobs
}

func (h *harness) completeItem(job *Wait) []*api.Event {
	return h.quickly(end(job, fmt.Appendf(nil, `{"result":%s}`, job.token.lookup("n"))))
}

const wideSubProcess = `
each: subProcess; each n =items; collect results =result
  work: serviceTask; job work
  late: boundaryEvent; on work; duration P1D
  inner-start -> work
start -> each`

func TestTenThousandItemsAllRunAtOnceAndEachCostsTheSame(t *testing.T) {
	short.Skip(t)
	const items = 10_000
	h := startedWith(t, wideSubProcess, items)
	jobs := h.jobs()
	require.Len(t, jobs, items)
	for i := range items - 1 {
		work := h.runner.Work()
		h.completeItem(jobs[i*7%items])
		require.Less(t, h.runner.Work()-work, 2*elementWork)
	}
	h.completeItem(h.jobs()[0])
	h.checkState()
	require.Equal(t, api.State_COMPLETED, h.live.State)
	require.Equal(t, numbers(items), string(h.live.root.lookup("results")))
}

func TestItemsThatDoNotFitBeginAsOthersEnd(t *testing.T) {
	short.Skip(t)
	const items = 12_000
	h := startedWith(t, wideSubProcess, items)
	require.Less(t, len(h.jobs()), items)
	for jobs := h.jobs(); len(jobs) > 0; jobs = h.jobs() {
		for _, job := range jobs {
			h.completeItem(job)
		}
	}
	h.checkState()
	require.Equal(t, numbers(items), string(h.live.root.lookup("results")))
}

func TestItemsThatNeverWaitRunInBoundedSteps(t *testing.T) {
	for _, order := range []string{"", "; sequential"} {
		h := startedWith(t, "copy: scriptTask; script result =n; each n =items; collect results =result"+order+"\nstart -> copy", 10_000)
		require.Equal(t, numbers(10_000), string(h.live.root.lookup("results")))
	}
}

func TestAMultiInstanceCanBeInterruptedWhileItBegins(t *testing.T) {
	h, _ := started(t, wideSubProcess+"\nstop: boundaryEvent; on each; message stop k", `{"items":`+numbers(5000)+`}`)
	require.True(t, h.live.paused())
	h.must(request((*Runner).Send, &api.SendMessage{Name: "stop"}))
	h.hurry(func() { require.Empty(t, h.jobs()) })
	require.Equal(t, api.State_COMPLETED, h.live.State)
	require.Empty(t, h.open)
}

func TestTooManyItemsAreAnIncident(t *testing.T) {
	h := startedWith(t, wideSubProcess, maxItems+1)
	require.Equal(t, tooManyTokens, h.lastIncident().Name)
}

func TestCompensatingALongLoopRunsInBoundedSteps(t *testing.T) {
	h := startedWith(t, `
each: subProcess; each n =items
  add: task; undo subtract
  subtract: scriptTask; script undone =get or else(undone, 0) + 1; handler
  inner-start -> add
undo: endEvent; compensate
start -> each -> undo`, 5000)
	require.Equal(t, api.State_COMPLETED, h.live.State)
	require.Equal(t, "5000", string(h.live.root.lookup("undone")))
}

// Neither needs anybody to ask for it, so nothing else would stop them.
func TestEscalationsAndCyclesCannotOverfillAnInstance(t *testing.T) {
	short.Skip(t)
	h := startedWith(t, `
sub: subProcess
  warn: intermediateThrowEvent; escalation E
  inner-start -> warn -> warn
warned: boundaryEvent; on sub; escalation E; non-interrupting
tick: boundaryEvent; on sub; cycle R/PT1S; non-interrupting
wait: receiveTask; message m k
start -> sub
warned -> wait`, 1)
	require.Equal(t, tooManyTokens, h.lastIncident().Name)
	var events []*api.Event
	for range 3 {
		events = h.quickly(end(h.live.token(3).waits, nil))
	}
	require.Equal(t, []string{"TIMER_FIRED", "PATH_DEFERRED", "TIMER_SCHEDULED"}, typesOf(events))
	require.InDelta(t, maxLoad, h.live.load(), 10)
	h.checkState()
}

package process

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/testing/knownissue"
)

const trip = `
trip: subProcess
  travel: serviceTask; job travel
  scan: boundaryEvent; on travel; message scan k; non-interrupting
  log: scriptTask; script route =append(route, depot)
  file: serviceTask; job file
  inner-start -> travel
  scan -> log -> file
start -> trip
`

func send(name, doc string) input {
	return request((*Runner).Send, &api.SendMessage{Name: name, Variables: []byte(doc)})
}

// inEachPause runs a test with and without a pause. take gives the instance an input, and catchUp ends the pause.
func inEachPause(t *testing.T, model string, test func(h *harness, take func(input), catchUp func())) {
	for _, pause := range []string{"no pause", "no budget", "a suspension"} {
		t.Run(pause, func(t *testing.T) {
			h, _ := started(t, model, `{"route":[]}`)
			if pause == "a suspension" {
				h.must(suspend(false))
			}
			take := func(in input) {
				if pause == "no budget" {
					in = briefly(in)
				}
				h.must(in)
			}
			test(h, take, func() {
				if pause == "a suspension" {
					h.must(suspend(true))
				}
				h.catchUp()
			})
		})
	}
}

func (h *harness) route() string { return string(h.live.root.lookup("route")) }

// subscriptionAt returns the state in which a search finds an element's first subscription.
func (h *harness) subscriptionAt(id string) string {
	records, err := h.live.History(api.Search_MESSAGE_SUBSCRIPTIONS, [][]byte{h.journal})
	require.NoError(h.t, err)
	return records[slices.IndexFunc(records, func(r *Record) bool { return r.Item.Wait.ElementId == id })].Item.State
}

func TestAnInterruptionLetsEarlierPathsRun(t *testing.T) {
	lost := []byte(`{"why":"lost"}`)
	atWait := func(h *harness) input { return end(h.waitAt("stop"), lost) }
	const note = "note: scriptTask; script route =append(route, why)\n"
	for name, c := range map[string]struct {
		trigger, why string
		input        func(*harness) input
	}{
		"a signal":            {"signal stop", `"lost"`, atWait},
		"a published message": {"message stop k", `"lost"`, atWait},
		"a sent message":      {"message stop k", `"lost"`, func(*harness) input { return send("stop", string(lost)) }},
		"a timer":             {"duration PT1S", "null", atWait},
		"a condition":         {`when =why = "lost"`, `"lost"`, atWait},
		"a job's error": {"error E", `"lost"`, func(h *harness) input {
			return request((*Runner).ThrowError, &api.ThrowError{JobKey: h.waitAt("travel").JobKey, ErrorCode: "E", Variables: lost})
		}},
	} {
		for place, catch := range map[string]string{
			"a boundary event":    "stop: boundaryEvent; on trip; %s\n" + note + "stop -> note",
			"an event subprocess": "stops: eventSubProcess\n  stop: startEvent; %s\n  " + note + "  stop -> note",
		} {
			t.Run(name+" at "+place, func(t *testing.T) {
				inEachPause(t, trip+fmt.Sprintf(catch, c.trigger), func(h *harness, take func(input), catchUp func()) {
					job := h.waitAt("travel").JobKey
					take(send("scan", `{"depot":"Leeds"}`))
					take(send("scan", `{"depot":"Hull"}`))
					take(c.input(h))
					require.False(h.t, h.live.Awaits(JobWait) || h.live.Awaits(MessageWait), "later inputs could still reach the subprocess")
					h.refuses(request((*Runner).CompleteJob, &api.CompleteJob{JobKey: job}), api.Code_NOT_FOUND)
					if h.live.State == api.State_ACTIVE {
						take(send("scan", `{"depot":"Kiel"}`))
					}
					catchUp()
					require.Equal(h.t, `["Leeds","Hull",`+c.why+`]`, h.route())
					require.Equal(h.t, api.State_COMPLETED, h.live.State)
					h.checkHistory()
					if strings.HasPrefix(c.trigger, "message") {
						require.Equal(h.t, "CORRELATED", h.subscriptionAt("stop"))
					}
				})
			})
		}
	}
}

const shortTrip = `
trip: subProcess
  travel: serviceTask; job travel
  inner-start -> travel -> inner-end
recalled: scriptTask; script route =["recalled"]
stop -> recalled
`

func TestATimerDoesNotBeatAnEarlierResultThatEndsItsScope(t *testing.T) {
	h, _ := started(t, shortTrip+"stop: boundaryEvent; on trip; duration PT1S\nstart -> trip", `{"route":[]}`)
	h.must(briefly(end(h.waitAt("travel"), nil)))
	events := h.must(end(h.waitAt("stop"), nil))
	require.Equal(t, api.State_COMPLETED, h.live.State)
	require.Equal(t, "[]", h.route())
	require.Zero(t, count(events, "TIMER_FIRED"))
}

func TestAMessageThatComesTooLateToInterruptGoesToTheNextWait(t *testing.T) {
	const model = shortTrip + `
stop: boundaryEvent; on trip; message stop k
other: receiveTask; message stop elsewhere
next: receiveTask; message stop k
log: scriptTask; script route =append(route, depot)
start -> trip -> next -> log
trip -> other`
	inEachPause(t, model, func(h *harness, take func(input), catchUp func()) {
		take(end(h.waitAt("travel"), nil))
		wait := "next"
		if h.live.paused() {
			wait = "stop"
		}
		take(end(h.waitAt(wait), []byte(`{"depot":"Hull"}`)))
		catchUp()
		require.Equal(h.t, `["Hull"]`, h.route())
		require.NotNil(h.t, h.waitAt("other"))
		require.Empty(h.t, h.live.inbox)
		require.Equal(h.t, "CORRELATED", h.subscriptionAt("next"))
	})
}

func TestSentMessagesKeepTheirOrderIfTheFirstComesTooLateToInterrupt(t *testing.T) {
	const model = shortTrip + "stop: boundaryEvent; on trip; message stop k\nnext: receiveTask; message stop k" + logDepot + "start -> trip -> next -> log -> next"
	inEachPause(t, model, func(h *harness, take func(input), catchUp func()) {
		take(end(h.waitAt("travel"), nil))
		take(send("stop", `{"depot":"Leeds"}`))
		take(send("stop", `{"depot":"Hull"}`))
		catchUp()
		require.Equal(h.t, `["Leeds","Hull"]`, h.route())
	})
}

func TestAMessageFromTheInboxDoesNotInterruptBeforeAnEarlierResult(t *testing.T) {
	inEachPause(t, `
gate: serviceTask; job gate
trip: subProcess
  travel: serviceTask; job travel
  inner-start -> travel
stop: boundaryEvent; on trip; message stop k
scan: intermediateCatchEvent; signal scan
seen: scriptTask; script route =append(route, depot)
start -> gate -> trip
start -> scan -> seen`, func(h *harness, take func(input), catchUp func()) {
		take(end(h.waitAt("gate"), nil))
		take(end(h.waitAt("scan"), []byte(`{"depot":"Hull"}`)))
		take(send("stop", `{"depot":"Kiel"}`))
		catchUp()
		require.Equal(h.t, `{"depot":"Kiel","route":["Hull"]}`, string(h.live.Variables([]string{"depot", "route"})))
	})
}

func TestAnEndlessLoopIsInterrupted(t *testing.T) {
	for _, c := range []struct {
		trigger string
		steps   int
		after   int64
	}{
		{"duration PT0S", maxWaitedSteps, patienceOfTimers},
		{"signal stop", maxWaitedSteps, patienceOfOtherEvents},
		{"signal stop", maxStepsBeforeInterruption, 0},
	} {
		h, _ := started(t, "trip: subProcess\n  spin: task\n  inner-start -> spin -> spin\nstop: boundaryEvent; on trip; "+c.trigger+"\nstart -> trip", "")
		h.must(end(h.waitAt("stop"), nil))
		h.now += c.after
		for range c.steps {
			h.runner.FireTimer(h.live, Cause{Time: h.now}, h.live.pause.ID)
		}
		require.Equal(t, api.State_COMPLETED, h.live.State)
	}
}

func TestACancellationKeepsTheVariablesOfAPostponedInterruption(t *testing.T) {
	h := scanned(t, `{"depot":"Leeds"}`, `{"depot":"Hull"}`)
	h.must(end(h.waitAt("lost"), []byte(`{"why":"lost"}`)))
	h.refuses(request((*Runner).Modify, &api.Modify{Terminate: []*api.Termination{{ElementId: "travel"}}}), api.Code_INVALID_STATE)
	h.must(cancel)
	require.Equal(t, `{"depot":"Hull","why":"lost"}`, string(h.live.Variables([]string{"depot", "why"})))
}

// turnsBeforeSignal returns how many turns of a long loop run before a signal interrupts it, if each step takes some milliseconds.
func turnsBeforeSignal(t *testing.T, perStep int64) string {
	h, _ := started(t, `
trip: subProcess
  add: scriptTask; script n =n + 1
  more: exclusiveGateway
  file: serviceTask; job file
  inner-start -> add -> more
  more -> add if =n < 20000
  more -> file by default
stop: boundaryEvent; on trip; signal stop
start -> trip`, `{"n":0}`)
	h.must(end(h.waitAt("stop"), nil))
	for h.live.paused() {
		h.now += perStep
		h.runner.FireTimer(h.live, Cause{Time: h.now}, h.live.pause.ID)
	}
	return string(h.live.root.lookup("n"))
}

func TestAnInterruptionWaitsForTheEndOfALongPath(t *testing.T) {
	require.Equal(t, "20000", turnsBeforeSignal(t, 100))
}

func TestOnlyATimerInterruptsAPathWithoutALoop(t *testing.T) {
	for trigger, want := range map[string]string{"signal stop": `["filed"]`, "message stop k": `["filed"]`, "duration PT1S": "[]"} {
		h, _ := started(t, `
trip: subProcess
  price: `+decideDepot+`; each x =for i in 1..40 return i; sequential
  log: scriptTask; script route =["filed"]
  file: serviceTask; job file
  inner-start -> price -> log -> file
stop: boundaryEvent; on trip; `+trigger+`
start -> trip`, `{"route":[]}`)
		h.must(end(h.waitAt("stop"), nil))
		for h.answerOne() {
			h.now += 2000
		}
		require.Equal(t, want, h.route(), trigger)
		require.Equal(t, api.State_COMPLETED, h.live.State)
	}
}

func TestAnInterruptionWaitsForAPathThatTakesMinutes(t *testing.T) {
	turns := turnsBeforeSignal(t, 2000)
	knownissue.Expect(t, "interruption-cuts-off-paths", func(t testing.TB) { require.Equal(t, "20000", turns) })
}

const watchedWork = `
work: serviceTask; job work
alarm: boundaryEvent; on work; when =level = 1
other: serviceTask; job other
raise: scriptTask; script level =1
note: scriptTask; script route =["alarm"]
start -> work
start -> other -> raise
alarm -> note`

func TestAPauseDoesNotLetAResultOvertakeACondition(t *testing.T) {
	inEachPause(t, watchedWork, func(h *harness, take func(input), catchUp func()) {
		job := h.waitAt("work").JobKey
		take(end(h.waitAt("other"), []byte(`{"level":1}`)))
		h.refuses(request((*Runner).CompleteJob, &api.CompleteJob{JobKey: job}), api.Code_NOT_FOUND)
		catchUp()
		require.Equal(h.t, `["alarm"]`, h.route())
	})
}

// watching replaces the task of watchedWork.
func watching(task string) string {
	return strings.Replace(watchedWork, "serviceTask; job work", task, 1)
}

func TestAResultDoesNotOvertakeAConditionThatAnEarlierPathMakesTrue(t *testing.T) {
	for _, task := range []string{"serviceTask; job work", "userTask; with userTask"} {
		h, _ := started(t, watching(task), `{"route":[]}`)
		h.must(suspend(false))
		h.must(end(h.waitAt("other"), nil))
		h.refuses(end(h.waitAt("work"), nil), api.Code_INVALID_STATE)
		require.Equal(t, `{"route":["alarm"]}`, h.finalVariables("route"))
	}
}

func TestASuspendedInstanceRefusesAResultOnlyIfEarlierEventsMayChangeItsCondition(t *testing.T) {
	for doc, isRefused := range map[string]bool{`{"level":1}`: true, `{"depot":"Hull"}`: false} {
		model := strings.Replace(watchedWork, "script level", "script other", 1) + "\nthird: serviceTask; job third\nstart -> third"
		h, _ := started(t, model, `{"route":[]}`)
		h.must(suspend(false))
		h.must(end(h.waitAt("other"), nil))
		h.must(end(h.waitAt("third"), []byte(doc)))
		_, refusal := h.do(end(h.waitAt("work"), nil))
		require.Equal(t, isRefused, refusal != nil, doc)
	}
}

func TestASuspendedInstanceTakesAResultThatNoConditionWillPrecede(t *testing.T) {
	for _, task := range []string{"serviceTask; job work", "userTask; with userTask"} {
		h, _ := started(t, strings.Replace(watching(task), "script level =1", "script level =2", 1), `{"route":[]}`)
		h.must(suspend(false))
		h.must(end(h.waitAt("other"), nil))
		h.must(end(h.waitAt("work"), []byte(`{"seal":7}`)))
		require.Equal(t, `{"route":[],"seal":7}`, h.finalVariables("route", "seal"))
	}
}

func TestOnlyAJobTakesItsResultIfThePreviewCannotTell(t *testing.T) {
	for task, isRefused := range map[string]bool{"serviceTask; job work": false, "userTask; with userTask": true} {
		h, _ := started(t, strings.Replace(watching(task), "script level =1", "script level =2", 1)+"\nraise -> raise", `{"route":[]}`)
		h.must(suspend(false))
		h.must(end(h.waitAt("other"), nil))
		before := h.runner.Work()
		_, refusal := h.do(end(h.waitAt("work"), nil))
		require.Equal(t, isRefused, refusal != nil, task)
		require.Less(t, h.runner.Work()-before, 2*BatchWork)
	}
}

func TestAPostponedResultDoesNotOvertakeANonInterruptingCondition(t *testing.T) {
	for _, task := range []string{"serviceTask; job work", "userTask; with userTask"} {
		model := strings.Replace(watching(task), "when =level = 1", "when =level = 1; non-interrupting", 1)
		inEachPause(t, model, func(h *harness, take func(input), catchUp func()) {
			take(end(h.waitAt("other"), nil))
			take(end(h.waitAt("work"), []byte(`{"seal":7}`)))
			catchUp()
			require.Equal(h.t, `{"route":["alarm"],"seal":7}`, string(h.live.Variables([]string{"route", "seal"})))
			h.checkHistory()
		})
	}
}

func TestOnlyAnEarlierPathInterruptsACallWhoseResultIsPostponed(t *testing.T) {
	for level, want := range []string{`{"route":[],"seal":7}`, `{"route":["alarm"]}`} {
		model := strings.Replace(watching("callActivity; with calledElement processId q"), "script level =1", fmt.Sprint("script level =", level), 1)
		h, _ := started(t, model, `{"route":[]}`)
		h.must(end(h.waitAt("work"), nil))
		h.must(suspend(false))
		h.must(end(h.waitAt("other"), nil))
		h.must(end(h.waitAt("work"), []byte(`{"seal":7}`)))
		if level == 0 {
			h.must(h.set([]byte(`{"level":1}`)))
		}
		require.Equal(t, want, h.finalVariables("route", "seal"))
		require.Equal(t, api.State_COMPLETED, h.live.State)
		h.checkHistory()
	}
}

func TestASecondTaskListenerDoesNotOvertakeTheVariablesOfItsType(t *testing.T) {
	const model = `
approve: userTask; with userTask; listen completing check; listen completing =desk; listen canceling undo; output seal =1
other: serviceTask; job other
move: scriptTask; script desk ="Hull"
start -> approve
start -> other -> move`
	jobOf := func(h *harness) input {
		return request((*Runner).CompleteJob, &api.CompleteJob{JobKey: h.waitAt("approve").token.job.key})
	}
	inEachPause(t, model, func(h *harness, take func(input), catchUp func()) {
		take(h.set([]byte(`{"desk":"Leeds"}`)))
		take(end(h.waitAt("approve"), nil))
		take(end(h.waitAt("other"), nil))
		take(jobOf(h))
		catchUp()
		require.Equal(h.t, "Hull", h.waitAt("approve").token.job.kind)
		h.must(jobOf(h))
		require.Equal(h.t, api.State_COMPLETED, h.live.State)
		h.checkHistory()
	})
	t.Run("a cancellation meanwhile", func(t *testing.T) {
		h, _ := started(t, model, `{"desk":"Leeds"}`)
		h.must(end(h.waitAt("approve"), nil))
		h.must(briefly(end(h.waitAt("other"), nil)))
		h.must(briefly(jobOf(h)))
		h.must(cancel)
		require.Zero(t, h.waitAt("approve").token.postponedAt, "a second termination would look for a result that is gone")
		h.must(jobOf(h))
		require.Equal(t, api.State_TERMINATED, h.live.State)
		require.Nil(t, h.live.root.lookup("seal"))
	})
}

func TestAFirstTaskListenerDoesNotOvertakeTheVariablesOfItsTypeInAPausedInstance(t *testing.T) {
	jobTypeAfter := func(deliver func(input) input) string {
		h, _ := started(t, `
approve: userTask; with userTask; listen completing =desk
other: serviceTask; job other
move: scriptTask; script desk ="Hull"
start -> approve
start -> other -> move`, `{"desk":"Leeds"}`)
		h.must(deliver(end(h.waitAt("other"), nil)))
		h.must(end(h.waitAt("approve"), nil))
		h.catchUp()
		return h.live.JobWait(h.waitAt("approve").token.job.key).Name
	}
	require.Equal(t, "Hull", jobTypeAfter(func(in input) input { return in }))
	require.Equal(t, "Hull", jobTypeAfter(briefly))
}

func TestAChangeOfATaskWaitsForItsTurnBeforeItsFirstListener(t *testing.T) {
	const model = `
approve: userTask; with userTask; listen completing =desk; listen assigning =desk; listen updating =desk; listen canceling notify
other: serviceTask; job other
move: scriptTask; script desk ="Hull"
spin: task
start -> approve
start -> other -> move`
	changes := map[string]func(*harness, uint64) input{
		"a completion": func(h *harness, _ uint64) input { return end(h.waitAt("approve"), []byte(`{"seal":1}`)) },
		"an assignment": func(_ *harness, key uint64) input {
			return request((*Runner).AssignUserTask, &api.AssignUserTask{UserTaskKey: key, Assignee: "ada"})
		},
		"an update": func(_ *harness, key uint64) input {
			return request((*Runner).UpdateUserTask, &api.UpdateUserTask{UserTaskKey: key, Priority: new(int32)})
		},
	}
	for name, change := range changes {
		propose := func(t *testing.T, model string) (*harness, func() *token) {
			h, _ := started(t, model, `{"desk":"Leeds"}`)
			key := h.waitAt("approve").token.key
			h.must(briefly(end(h.waitAt("other"), nil)))
			h.must(briefly(change(h, key)))
			h.refuses(change(h, key), api.Code_INVALID_STATE)
			return h, func() *token { return h.live.tokenWith(key) }
		}
		t.Run(name, func(t *testing.T) {
			h, task := propose(t, model+"\nmove -> spin")
			h.catchUp()
			require.Equal(t, "Hull", task().job.kind)
			h.must(request((*Runner).CompleteJob, &api.CompleteJob{JobKey: task().job.key}))
			require.Equal(t, name == "a completion", h.live.root.lookup("seal") != nil)
			h.checkHistory()
		})
		t.Run(name+" and a cancellation", func(t *testing.T) {
			h, task := propose(t, model+"\nmove -> spin")
			h.must(cancel)
			h.must(request((*Runner).CompleteJob, &api.CompleteJob{JobKey: task().job.key}))
			require.Equal(t, api.State_TERMINATED, h.live.State)
			require.Nil(t, h.live.root.lookup("seal"))
		})
		t.Run(name+" beside an endless loop", func(t *testing.T) {
			h, task := propose(t, model+"\nmove -> spin -> spin")
			for step := 0; task().job.key == 0; step++ {
				require.Less(t, step, 2*maxStepsBeforeInterruption)
				h.must(end(h.live.pause, nil))
			}
			require.Equal(t, "Hull", task().job.kind)
		})
	}
}

func TestATaskListenerDoesNotOvertakeTheVariablesOfItsType(t *testing.T) {
	h, _ := started(t, `
approve: userTask; with userTask; listen completing =desk
other: serviceTask; job other
move: scriptTask; script desk ="Hull"
start -> approve
start -> other -> move`, `{"desk":"Leeds"}`)
	h.must(suspend(false))
	h.must(end(h.waitAt("other"), nil))
	completion := end(h.waitAt("approve"), nil)
	h.refuses(completion, api.Code_INVALID_STATE)
	h.finalVariables()
	h.must(completion)
	require.Equal(t, "Hull", h.waitAt("approve").token.job.kind)
}

func TestAnEventDoesNotOvertakeAConditionThatAnEarlierPathMakesTrue(t *testing.T) {
	for name, model := range map[string]string{
		"a task's message":  strings.ReplaceAll(watching("receiveTask; message go k"), "work", "go"),
		"a boundary signal": watchedWork + "\ngo: boundaryEvent; on work; signal go",
		"a boundary timer":  watchedWork + "\ngo: boundaryEvent; on work; duration PT1S",
		"a gateway's signal": strings.Replace(watching("eventBasedGateway"), "boundaryEvent; on work", "intermediateCatchEvent", 1) +
			"\ngo: intermediateCatchEvent; signal go\nwork -> go\nwork -> alarm",
	} {
		for level, want := range []string{`{"route":["went"]}`, `{"route":["alarm"]}`} {
			t.Run(fmt.Sprint(name, " at level ", level), func(t *testing.T) {
				model := strings.Replace(model, "script level =1", fmt.Sprint("script level =", level), 1)
				h, _ := started(t, model+"\nwent: scriptTask; script route =[how]\ngo -> went", `{"route":[],"how":"went"}`)
				h.must(suspend(false))
				h.must(end(h.waitAt("other"), nil))
				h.must(end(h.waitAt("go"), nil))
				require.Equal(t, want, h.finalVariables("route"))
				require.Equal(t, api.State_COMPLETED, h.live.State)
				h.checkHistory()
			})
		}
	}
}

func TestACancellationKeepsTheMappedVariablesOfATaskThatWaitsForItsTurn(t *testing.T) {
	h, _ := started(t, watching("receiveTask; message go k; input seal =0; output seal =code"), `{"route":[]}`)
	h.must(suspend(false))
	h.must(end(h.waitAt("other"), nil))
	h.must(send("go", `{"code":7}`))
	h.must(cancel)
	require.Equal(t, `{"seal":7}`, string(h.live.Variables([]string{"seal"})))
}

func TestALaterWriteTriggersNoConditionThatAnInterruptionWillEnd(t *testing.T) {
	const model = trip + `
stop: boundaryEvent; on trip; signal stop
alarm: boundaryEvent; on trip; when =level = 1; non-interrupting
note: scriptTask; script route =append(route, "alarm")
rest: serviceTask; job rest
start -> rest
alarm -> note`
	inEachPause(t, model, func(h *harness, take func(input), catchUp func()) {
		take(send("scan", `{"depot":"Hull"}`))
		take(end(h.waitAt("stop"), nil))
		take(h.set([]byte(`{"level":1}`)))
		catchUp()
		require.Equal(h.t, `["Hull"]`, h.route())
	})
}

func TestAResultDoesNotOvertakeAConditionThatALongLoopMakesTrue(t *testing.T) {
	h, _ := started(t, strings.Replace(watchedWork, "other -> raise", "other -> add -> more", 1)+`
add: scriptTask; script n =n + 1
more: exclusiveGateway
more -> add if =n < 2000
more -> raise by default`, `{"route":[],"n":0}`)
	h.must(end(h.waitAt("other"), nil))
	h.do(end(h.waitAt("work"), nil))
	h.catchUp()
	knownissue.Expect(t, "result-overtakes-condition", func(t testing.TB) { require.Equal(t, `["alarm"]`, h.route()) })
}

func TestAMessageInTheInboxDoesNotExpireWhileItsWaitLacksRoom(t *testing.T) {
	h, _ := started(t, shortTrip+`
stop: boundaryEvent; on trip; message stop k
rest: serviceTask; job rest
note: boundaryEvent; on rest; message stop k; non-interrupting
log: scriptTask; script route =append(route, depot)
wide: serviceTask; job wide; each n =[1,2,3,4,5,6]
start -> trip -> rest
start -> wide
note -> log`, `{"route":[]}`)
	h.must(suspend(false))
	h.must(end(h.waitAt("travel"), nil))
	h.must(end(h.waitAt("stop"), []byte(`{"depot":"Hull"}`)))
	h.must(suspend(true))
	h.loadLimit = 8
	h.configured(h.live)
	h.paged = pagedReplicas{}
	h.catchUp()
	require.True(t, h.live.overfull())
	h.now += 1000
	var events []*api.Event
	for range 6 {
		events = append(events, h.must(end(h.waitAt("wide"), nil))...)
	}
	require.Zero(t, count(events, "MESSAGE_EXPIRED"))
	require.Empty(t, h.live.inbox)
}

// The event triggers itself for ever, and passes no flow.
func TestAConditionThatTriggersItselfStarvesNothingElse(t *testing.T) {
	const quit = "\nquit: endEvent; terminate\n"
	for name, rest := range map[string]string{
		"another path":        "first: task" + quit + "start -> first -> quit",
		"a younger condition": "enough: boundaryEvent; on work; when =n > 10",
		"a timer's path":      "stop: boundaryEvent; on work; duration PT0S; non-interrupting" + quit + "stop -> quit",
	} {
		for _, step := range []string{"1", "count(for i in 1..300 return i)"} {
			t.Run(name+" adding "+step, func(t *testing.T) {
				h, _ := started(t, "work: serviceTask; job work\nmet: boundaryEvent; on work; when =n >= 0; non-interrupting; output n =n + "+step+"\nstart -> work\n"+rest, `{"n":0}`)
				if h.live.Model.Element("stop") != nil {
					h.must(end(h.waitAt("stop"), nil))
				}
				for range maxConditionTurns / 2 {
					if h.live.paused() {
						h.now += 100
						h.quickly(end(h.live.pause, nil))
						h.live = h.restore(h.live.Snapshot())
					}
				}
				require.Equal(t, api.State_COMPLETED, h.live.State)
			})
		}
	}
}

// careBeforeStop returns a suspended instance in which a result comes before an event that interrupts an ad-hoc subprocess.
func careBeforeStop(t *testing.T, result string) *harness {
	h, _ := started(t, `
care: adHocSubProcess; with adHoc activeElementsCollection =["call","reply"]; completes =enough; keeps-remaining
  call: serviceTask; job call
  note: task
  reply: receiveTask; message reply k
  call -> note
  stops: eventSubProcess
    stop: startEvent; signal stop
    halt: scriptTask; script route =["stopped"]
    stop -> halt
later: receiveTask; message reply k
start -> care -> later`, `{"route":[],"enough":false}`)
	h.must(suspend(false))
	h.must(end(h.waitAt("call"), []byte(result)))
	h.must(end(h.waitAt("stop"), nil))
	return h
}

func TestAnEventSubprocessDoesNotInterruptAfterAnEarlierCompletionCondition(t *testing.T) {
	variables := careBeforeStop(t, `{"enough":true}`).finalVariables("route")
	knownissue.Expect(t, "interruption-cuts-off-paths", func(t testing.TB) { require.Equal(t, `{"route":[]}`, variables) })
}

func TestAnAdHocPathTakesNoMessageThatComesAfterItsInterruption(t *testing.T) {
	h := careBeforeStop(t, `{"enough":false}`)
	h.must(send("reply", ""))
	require.Equal(t, `{"route":["stopped"]}`, h.finalVariables("route"))
	require.Equal(t, api.State_COMPLETED, h.live.State, "the wait after the subprocess has not had the message")
}

func TestAnEndlessLoopDoesNotKeepAMessageInTheInbox(t *testing.T) {
	for name, inside := range map[string]string{
		"of flows":      "spin: task\n  inner-start -> spin -> spin",
		"of conditions": "work: serviceTask; job work\n  met: boundaryEvent; on work; when =n >= 0; non-interrupting; output n =n + 1\n  inner-start -> work",
	} {
		t.Run(name, func(t *testing.T) {
			h, _ := started(t, "gate: serviceTask; job gate\ntrip: subProcess\n  "+inside+scansOnTrip, `{"n":0,"route":[]}`)
			h.scanThrice()
			h.quickly(end(h.waitAt("gate"), nil))
			run := func(steps int) {
				for range steps {
					h.runner.FireTimer(h.live, Cause{Time: h.now}, h.live.pause.ID)
				}
			}
			run(100)
			require.NotEmpty(t, h.live.inbox, "a loop that is about to end must not be passed")
			h.now += patienceOfOtherEvents
			run(10)
			require.Equal(t, `["Leeds","Hull","Kiel"]`, h.route())
		})
	}
}

const scansOnTrip = "\nscan: boundaryEvent; on trip; message scan k; non-interrupting" + logDepot + "start -> gate -> trip\nscan -> log"

func TestAnOverdueMessageLeavesThePathOfTheOneBeforeItItsVariables(t *testing.T) {
	for inside, length := range map[string]int{
		"spin: task\n  inner-start -> spin -> spin": 700,
		"work: serviceTask; job work\n  met: boundaryEvent; on work; when =n >= 0; non-interrupting; output n =n + 1\n  inner-start -> work": 15,
	} {
		tasks := ""
		path := "scan"
		for i := range length {
			tasks += fmt.Sprintf("\nt%d: task", i)
			path += fmt.Sprintf(" -> t%d", i)
		}
		model := "gate: serviceTask; job gate\ntrip: subProcess\n  " + inside + tasks + strings.Replace(scansOnTrip, "scan -> log", path+" -> log", 1)
		h, _ := started(t, model, `{"n":0,"route":[]}`)
		h.scanThrice()
		h.quickly(end(h.waitAt("gate"), nil))
		for range 200 {
			h.now += 500
			h.runner.FireTimer(h.live, Cause{Time: h.now}, h.live.pause.ID)
		}
		require.Equal(t, `["Leeds","Hull","Kiel"]`, h.route())
	}
}

func TestAnOverdueMessageDoesNotTakeAShortLoopForTheEndlessOne(t *testing.T) {
	const spin = "gate: serviceTask; job gate\ntrip: subProcess\n  spin: task\n  again: task\n  more: task\n  inner-start -> spin -> again -> more -> spin"
	h, _ := started(t, spin+strings.Replace(scansOnTrip, "scan -> log", `
zero: scriptTask; script n =0
add: scriptTask; script n =n + 1
enough: exclusiveGateway
scan -> zero -> add -> enough
enough -> add if =n < 300
enough -> log by default`, 1), `{"route":[]}`)
	h.scanThrice()
	h.quickly(end(h.waitAt("gate"), nil))
	h.spinFor(200)
	require.Equal(t, `["Leeds","Hull","Kiel"]`, h.route())
}

// spinFor lets a paused instance take at most so many steps, two a second.
func (h *harness) spinFor(steps int) {
	for ; steps > 0 && h.live.paused(); steps-- {
		h.now += 500
		h.runner.FireTimer(h.live, Cause{Time: h.now}, h.live.pause.ID)
	}
}

// All three messages are in the inbox before the scope begins. The last is for the wait that follows the interruption.
func TestAScopeTakesNoMessageFromTheInboxThatCameAfterItsInterruption(t *testing.T) {
	const work = "work: serviceTask; job work\n  inner-start -> work"
	for name, c := range map[string]struct{ inside, price string }{
		"without a pause":        {work, "task"},
		"behind a decision":      {work, decideDepot},
		"beside an endless loop": {"spin: task\n  inner-start -> spin -> spin", "task; each x =for i in 1..2000 return i; sequential"},
	} {
		t.Run(name, func(t *testing.T) {
			h, _ := started(t, "gate: serviceTask; job gate\ntrip: subProcess\n  "+c.inside+"\nprice: "+c.price+logDepot+`
scan: boundaryEvent; on trip; message scan k; non-interrupting
stop: boundaryEvent; on trip; message stop k
later: receiveTask; message scan k
found: scriptTask; script route =append(route, "found in " + depot)
start -> gate -> trip
scan -> price -> log
stop -> later -> found`, `{"route":[]}`)
			h.must(send("scan", `{"depot":"Leeds"}`))
			h.must(send("stop", ""))
			h.must(send("scan", `{"depot":"Hull"}`))
			h.quickly(end(h.waitAt("gate"), nil))
			h.spinFor(400)
			h.answerAll()
			require.Equal(t, `["Leeds","found in Hull"]`, h.route())
			require.Equal(t, api.State_COMPLETED, h.live.State)
		})
	}
}

// While the first reply's path waits for its decision, the scan is postponed. That path then opens the wait for the second reply.
func TestADecisionDoesNotChangeTheOrderOfMessagesInTheInbox(t *testing.T) {
	route := func(price string) string {
		h, _ := started(t, `
gate: serviceTask; job gate
trip: subProcess
  reply: receiveTask; message reply k
  price: `+price+`
  note: scriptTask; script route =append(route, depot)
  inner-start -> reply -> price -> note -> reply`+scansOnTrip, `{"route":[]}`)
		h.must(send("reply", `{"depot":"Leeds"}`))
		h.must(send("scan", `{"depot":"Hull"}`))
		h.must(send("reply", `{"depot":"Kiel"}`))
		h.must(end(h.waitAt("gate"), nil))
		h.answerAll()
		return h.route()
	}
	require.Equal(t, `["Leeds","Hull","Kiel"]`, route("task"))
	require.Equal(t, `["Leeds","Hull","Kiel"]`, route(decideDepot))
}

func TestAMessageInTheInboxBeatsItsTimerWhileAnotherPathWaitsForADecision(t *testing.T) {
	h, _ := started(t, "gate: serviceTask; job gate\nprice: "+decideDepot+`
reply: receiveTask; message reply k
late: boundaryEvent; on reply; duration PT1S
log: scriptTask; script route =["replied"]
fork: parallelGateway
start -> gate -> fork -> price
fork -> reply -> log`, `{"route":[]}`)
	h.must(send("reply", ""))
	h.must(end(h.waitAt("gate"), nil))
	if at := slices.IndexFunc(h.live.waits, func(w *Wait) bool { return w.element.ID == "late" }); at >= 0 {
		h.now += 2000
		h.must(end(h.live.waits[at], nil))
	}
	h.answerAll()
	require.Equal(t, `["replied"]`, h.route())
}

// The published message comes too late for the first scope, and waits in the inbox for the second.
func TestAScopeTakesNoMessageFromTheInboxThatCameAfterAPublishedInterruption(t *testing.T) {
	for _, price := range []string{"task", decideDepot} {
		h, _ := started(t, `
first: subProcess
  pack: serviceTask; job pack
  pack-start: startEvent
  packed: task
  pack-start -> pack -> packed
early: boundaryEvent; on first; message stop k
trip: subProcess
  work: serviceTask; job work
  trip-start: startEvent
  trip-start -> work
price: `+price+logDepot+`
scan: boundaryEvent; on trip; message scan k; non-interrupting
stop: boundaryEvent; on trip; message stop k
start -> first -> trip
scan -> price -> log`, `{"route":[]}`)
		h.must(suspend(false))
		h.must(end(h.waitAt("pack"), nil))
		h.must(send("scan", `{"depot":"Leeds"}`))
		h.must(end(h.waitAt("early"), nil))
		h.must(send("scan", `{"depot":"Hull"}`))
		h.must(suspend(true))
		h.answerAll()
		require.Equal(t, `["Leeds"]`, h.route(), price)
		require.Equal(t, api.State_COMPLETED, h.live.State)
	}
}

// notifyingReview has a user task whose canceling listener takes its job type from a variable.
const notifyingReview = `
review: userTask; with userTask; listen canceling =desk
scan: serviceTask; job scan
start -> review
start -> scan -> end
`

func TestACancelingListenerSeesTheVariablesOfItsBoundaryEvent(t *testing.T) {
	inEachPause(t, notifyingReview+"recall: boundaryEvent; on review; message recall k", func(h *harness, take func(input), catchUp func()) {
		take(end(h.waitAt("scan"), nil))
		take(send("recall", `{"desk":"claims"}`))
		catchUp()
		require.False(h.t, h.live.Summary().HasIncident)
		require.Equal(h.t, 1, h.live.Count(JobWait))
		h.checkHistory()
	})
}

func TestACancelingListenerSeesTheVariablesOfASignalOnABusyShard(t *testing.T) {
	for name, catch := range map[string]string{
		"an event subprocess":            "recalls: eventSubProcess\n  recall: startEvent; signal recall",
		"a boundary event without flows": "recall: boundaryEvent; on review; signal recall",
	} {
		t.Run(name, func(t *testing.T) {
			h, _ := started(t, notifyingReview+catch, "")
			h.must(briefly(end(h.waitAt("recall"), []byte(`{"desk":"claims"}`))))
			h.catchUp()
			require.False(t, h.live.Summary().HasIncident)
			require.Equal(t, "claims", h.waitAt("review").token.job.kind)
			h.checkHistory()
		})
	}
}

// betweenCancelingListeners returns an instance whose task has had the result of the first of its two canceling listeners.
// deliver passes on that result, and an earlier one whose path changes the second listener's job type.
func betweenCancelingListeners(t *testing.T, deliver func(input) input) *harness {
	h, _ := started(t, `
review: userTask; with userTask; listen canceling notify; listen canceling =desk
recall: boundaryEvent; on review; message recall k
other: serviceTask; job other
move: scriptTask; script desk ="Hull"
start -> review
start -> other -> move`, `{"desk":"Leeds"}`)
	h.must(send("recall", ""))
	h.must(deliver(end(h.waitAt("other"), nil)))
	h.must(deliver(request((*Runner).CompleteJob, &api.CompleteJob{JobKey: h.waitAt("review").token.job.key})))
	return h
}

func TestASecondCancelingListenerDoesNotOvertakeTheVariablesOfItsType(t *testing.T) {
	jobTypeAfter := func(deliver func(input) input) string {
		h := betweenCancelingListeners(t, deliver)
		h.catchUp()
		return h.waitAt("review").token.job.kind
	}
	require.Equal(t, "Hull", jobTypeAfter(func(in input) input { return in }))
	jobType := jobTypeAfter(briefly)
	knownissue.Expect(t, "listener-misses-variables", func(t testing.TB) { require.Equal(t, "Hull", jobType) })
}

func TestACancellationBetweenCancelingListenersWaitsOnlyForTheSecond(t *testing.T) {
	h := betweenCancelingListeners(t, briefly)
	h.must(cancel)
	h.must(request((*Runner).CompleteJob, &api.CompleteJob{JobKey: h.waitAt("review").token.job.key}))
	require.Equal(t, api.State_TERMINATED, h.live.State)
}

package process

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
	"github.com/millrace-io/millrace/internal/model/dmn"
	"github.com/millrace-io/millrace/internal/model/dmn/dmntest"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/testing/knownissue"
)

func suspend(resume bool) input { return request((*Runner).Suspend, &api.Suspend{Resume: resume}) }

// briefly runs an input as a shard does whose entry has no budget left.
func briefly(in input) input {
	return func(r *Runner, inst *Instance, c Cause) (*Instance, []byte, *Refusal) {
		c.Brief = true
		return in(r, inst, c)
	}
}

func (h *harness) catchUp() {
	for h.live.paused() {
		h.resume()
	}
}

const logDepot = "\nlog: scriptTask; script route =append(route, depot)\n"

func TestAPauseChangesNothingThatAPathSees(t *testing.T) {
	const travel = "travel: serviceTask; job travel\nstart -> travel\n"
	const thrice = "\nstart -> scan -> log\nstart -> scan\nstart -> scan"
	for name, model := range map[string]string{
		"a boundary event":    travel + "scan: boundaryEvent; on travel; message scan k; non-interrupting" + logDepot + "scan -> log",
		"an event subprocess": travel + "scans: eventSubProcess\n  scan: startEvent; signal scan; non-interrupting\n  " + logDepot[1:] + "  scan -> log",
		"catch events":        "scan: intermediateCatchEvent; signal scan" + logDepot + thrice,
		"output mappings":     "scan: serviceTask; job scan; output depot =depot" + logDepot + thrice,
		"jobs":                "scan: serviceTask; job scan" + logDepot + thrice,
		"user tasks":          "scan: userTask; with userTask" + logDepot + thrice,
		"end listeners":       "scan: task; listen end scan" + logDepot + thrice,
		"a path of many steps": travel + "scan: boundaryEvent; on travel; signal scan; non-interrupting; output n =0; output depot =depot" + logDepot +
			"add: scriptTask; script n =n + 1\nmore: exclusiveGateway\nscan -> add -> more\nmore -> add if =n < 1000\nmore -> log by default",
	} {
		for _, pause := range []string{"no pause", "no budget", "a suspension"} {
			t.Run(name+" with "+pause, func(t *testing.T) {
				h, _ := started(t, model, `{"route":[]}`)
				if pause == "a suspension" {
					h.must(suspend(false))
				}
				for _, depot := range []string{"Leeds", "Hull", "Hull"} {
					in := end(h.waitAt("scan"), fmt.Appendf(nil, `{"depot":%q}`, depot))
					if pause == "no budget" {
						in = briefly(in)
					}
					h.must(in)
				}
				if pause == "a suspension" {
					h.must(suspend(true))
				}
				h.catchUp()
				require.Equal(t, `["Leeds","Hull","Hull"]`, string(h.live.root.lookup("route")))
			})
		}
	}
}

// scanned returns a suspended instance that has had a signal for each of some documents.
func scanned(t *testing.T, docs ...string) *harness {
	h, _ := started(t, `
trip: subProcess
  travel: serviceTask; job travel
  scan: boundaryEvent; on travel; signal scan; non-interrupting
  log: scriptTask; script route =append(route, depot)
  inner-start -> travel
  scan -> log
lost: boundaryEvent; on trip; signal lost
start -> trip`, `{"route":[]}`)
	h.must(suspend(false))
	for _, doc := range docs {
		h.must(end(h.waitAt("scan"), []byte(doc)))
	}
	return h
}

func (h *harness) finalVariables(names ...string) string {
	h.must(suspend(true))
	h.catchUp()
	return string(h.live.Variables(names))
}

func TestAPostponedResultDoesNotUndoALaterWrite(t *testing.T) {
	h := scanned(t, `{"other":1}`, `{"depot":"Hull"}`)
	h.must(h.set([]byte(`{"depot":"Kiel","route":["mended"]}`)))
	require.Equal(t, `{"depot":"Kiel","route":["mended","Kiel","Hull"]}`, h.finalVariables("depot", "route"))
}

func TestATerminationKeepsPostponedResults(t *testing.T) {
	h := scanned(t, `{"depot":"Leeds"}`, `{"depot":"Hull","seal":1}`, `{"depot":"Kiel"}`)
	h.must(end(h.waitAt("lost"), nil))
	require.Equal(t, `{"depot":"Kiel","seal":1}`, h.finalVariables("depot", "seal"))
	require.Equal(t, api.State_COMPLETED, h.live.State)
}

func TestAnInterruptionOfASuspendedInstanceLetsEarlierPathsRun(t *testing.T) {
	h := scanned(t, `{"depot":"Leeds"}`, `{"depot":"Hull"}`)
	h.must(end(h.waitAt("lost"), nil))
	require.Equal(t, `{"route":["Leeds","Hull"]}`, h.finalVariables("route"))
}

func TestAFullBacklogKeepsFurtherVariablesOnDisk(t *testing.T) {
	var docs []string
	for n := range 7 {
		docs = append(docs, fmt.Sprintf(`{"depot":%d,"photo":"%s"}`, n, strings.Repeat("x", 1_000_000)))
	}
	h := scanned(t, docs...)
	require.Less(t, h.live.backlog.bytes, maxBacklogBytes)
	require.Equal(t, `{"route":[0,1,2,3,4,5,6]}`, h.finalVariables("route"))
}

func TestABacklogJournalsASignalForManyWaitsOnce(t *testing.T) {
	doc := bulk("news")
	h, _ := started(t, "wait: intermediateCatchEvent; signal s\nstart -> wait -> end"+strings.Repeat("\nstart -> wait", 49), "")
	h.must(suspend(false))
	for n := range 50 {
		h.quickly(func(r *Runner, inst *Instance, c Cause) (*Instance, []byte, *Refusal) {
			c.Repeat = n > 0
			return end(h.waitAt("wait"), doc)(r, inst, c)
		})
	}
	h.finalVariables()
	require.Equal(t, api.State_COMPLETED, h.live.State)
	require.Less(t, len(h.journal), 3*len(doc))
}

func TestAStepResumesOnlyAFewResultsWithLargeVariables(t *testing.T) {
	doc := fmt.Appendf(nil, `{"photo":"%s"}`, strings.Repeat("x", 500_000))
	h, _ := started(t, "wait: intermediateCatchEvent; signal s; output seen =true\nwait -> end"+strings.Repeat("\nstart -> wait", 100), "")
	h.must(suspend(false))
	for n := range 100 {
		h.runner.Signal(h.live, Cause{Time: h.now, Repeat: n > 0}, h.waitAt("wait").ID, 6, doc)
	}
	suspend(true)(h.runner, h.live, Cause{Time: h.now})
	for h.live.paused() {
		before := h.runner.Work()
		h.runner.FireTimer(h.live, Cause{Time: h.now}, h.live.pause.ID)
		require.Less(t, h.runner.Work()-before, 2*BatchWork)
	}
	require.Equal(t, api.State_COMPLETED, h.live.State)
}

func TestAnEndlessLoopDoesNotStarveTheBacklog(t *testing.T) {
	h, _ := started(t, "spin: task\nstop: intermediateCatchEvent; signal stop\nquit: endEvent; terminate\nstart -> spin -> spin\nstart -> stop -> quit", "")
	h.must(end(h.waitAt("stop"), nil))
	for range maxWaitedSteps {
		h.quickly(end(h.live.pause, nil))
		h.now += patienceOfTimers/(maxWaitedSteps-1) + 1
	}
	require.Equal(t, api.State_COMPLETED, h.live.State)
}

const scansBeside = `
travel: serviceTask; job travel
scan: boundaryEvent; on travel; message scan k; non-interrupting
start -> travel` + logDepot

func (h *harness) scanThrice() {
	for _, depot := range []string{"Leeds", "Hull", "Kiel"} {
		h.quickly(send("scan", fmt.Sprintf(`{"depot":%q}`, depot)))
	}
}

func TestAPathOfManyStepsKeepsItsVariables(t *testing.T) {
	h, _ := started(t, scansBeside+`
zero: scriptTask; script n =0
add: scriptTask; script n =n + 1
more: exclusiveGateway
scan -> zero -> add -> more
more -> add if =n < 20000
more -> log by default`, `{"route":[]}`)
	h.scanThrice()
	for h.live.paused() {
		h.now += 10
		h.runner.FireTimer(h.live, Cause{Time: h.now}, h.live.pause.ID)
	}
	require.Equal(t, `["Leeds","Hull","Kiel"]`, h.route())
}

func TestAPathOfManyDecisionsKeepsItsVariables(t *testing.T) {
	for name, c := range map[string]struct {
		loop string
		each int64
	}{"in a row": {"; sequential", 10}, "side by side": {"", 1000}} {
		t.Run(name, func(t *testing.T) {
			h, _ := started(t, scansBeside+"price: "+decideDepot+"; each x =for i in 1..40 return i"+c.loop+"\nscan -> price -> log", `{"route":[]}`)
			h.scanThrice()
			for h.answerOne() {
				h.now += c.each
			}
			require.Equal(t, `["Leeds","Hull","Kiel"]`, h.route())
		})
	}
}

func TestOverdueResultsDoNotOverwriteEachOther(t *testing.T) {
	h, _ := started(t, scansBeside+`
spin: scriptTask; script n =count(for i in 1..4000 return i)
first: task
second: task
start -> spin -> spin
scan -> first -> second -> log`, `{"route":[]}`)
	h.scanThrice()
	for range 4 * maxWaitedSteps {
		h.now += 1000
		h.runner.FireTimer(h.live, Cause{Time: h.now}, h.live.pause.ID)
	}
	require.Equal(t, `["Leeds","Hull","Kiel"]`, h.route())
}

func TestAPathThatTakesMinutesKeepsItsVariables(t *testing.T) {
	h, _ := started(t, scansBeside+"price: "+decideDepot+"; each x =for i in 1..40 return i; sequential\nscan -> price -> log", `{"route":[]}`)
	h.scanThrice()
	for h.answerOne() {
		h.now += 2000
	}
	require.Equal(t, `["Leeds","Hull","Kiel"]`, h.route())
}

func TestALoopThatTakesMinutesKeepsItsVariables(t *testing.T) {
	h, _ := started(t, scansBeside+"price: "+decideDepot+`; output n =n + 1
zero: scriptTask; script n =0
more: exclusiveGateway
scan -> zero -> price -> more
more -> price if =n < 40
more -> log by default`, `{"route":[]}`)
	h.scanThrice()
	for h.answerOne() {
		h.now += 2000
	}
	knownissue.Expect(t, "long-path-sees-later-variables", func(t testing.TB) { require.Equal(t, `["Leeds","Hull","Kiel"]`, h.route()) })
}

// The messages' paths have no loop, but they share their instance with one.
func TestALongPathBesideAnEndlessLoopKeepsItsVariables(t *testing.T) {
	routeAfter := func(items int) string {
		h, _ := started(t, scansBeside+fmt.Sprintf(`
spin: scriptTask; script n =count(for i in 1..4000 return i)
price: scriptTask; script m =count(for i in 1..4000 return i); each x =for i in 1..%d return i; sequential
start -> spin -> spin
scan -> price -> log`, items), `{"route":[]}`)
		h.scanThrice()
		for steps := 0; strings.Count(h.route(), ",") < 2; steps++ {
			require.Less(t, steps, 1000, "the paths never end")
			h.now += 1000
			h.runner.FireTimer(h.live, Cause{Time: h.now}, h.live.pause.ID)
		}
		return h.route()
	}
	require.Equal(t, `["Leeds","Hull","Kiel"]`, routeAfter(4))
	route := routeAfter(maxWaitedSteps + 8)
	knownissue.Expect(t, "long-path-sees-later-variables", func(t testing.TB) { require.Equal(t, `["Leeds","Hull","Kiel"]`, route) })
}

func TestAPathThatTakesMinutesDoesNotSeeWhatATimerWrites(t *testing.T) {
	h, _ := started(t, logDepot+`
price: scriptTask; script m =count(for i in 1..4000 return i); each x =for i in 1..40 return i; sequential
nap: intermediateCatchEvent; duration PT1S
move: scriptTask; script depot ="Hull"
start -> nap -> move
start -> price -> log`, `{"route":[],"depot":"Leeds"}`)
	h.now += 1000
	h.quickly(end(h.waitAt("nap"), nil))
	for h.live.paused() {
		h.now += 1000
		h.runner.FireTimer(h.live, Cause{Time: h.now}, h.live.pause.ID)
	}
	require.Equal(t, api.State_COMPLETED, h.live.State)
	knownissue.Expect(t, "long-path-sees-later-variables", func(t testing.TB) { require.Equal(t, `["Leeds"]`, h.route()) })
}

// Each model spins for ever in its own way.
func TestNoKindOfEndlessWorkStarvesTheBacklog(t *testing.T) {
	for name, spin := range map[string]string{
		"a loop through an error":   "spin: subProcess\n  fail: endEvent; error E\n  inner-start -> fail\nagain: boundaryEvent; on spin; error E\nstart -> spin\nagain -> spin",
		"a loop of multi-instances": "spin: task; each x =[1,2,3]\nstart -> spin -> spin",
		"a loop inside an item":     "each: subProcess; each x =[1]\n  spin: task\n  inner-start -> spin -> spin\nstart -> each",
		"a loop through a gateway":  "race: eventBasedGateway\nmet: intermediateCatchEvent; when =n >= 0\nstart -> race -> met -> race",
		"a condition":               "work: serviceTask; job work\nmet: boundaryEvent; on work; when =n >= 0; non-interrupting; output n =n + 1\nstart -> work",
		"an event subprocess":       "again: eventSubProcess\n  met: startEvent; when =n >= 0; non-interrupting\n  add: scriptTask; script n =n + 1\n  met -> add",
	} {
		t.Run(name, func(t *testing.T) {
			h, _ := started(t, "stop: intermediateCatchEvent; signal stop\nstart -> stop\n"+spin, `{"n":0}`)
			h.quickly(end(h.waitAt("stop"), nil))
			require.True(t, h.live.HasBacklog())
			for range maxWaitedSteps {
				h.now += patienceOfTimers
				h.runner.FireTimer(h.live, Cause{Time: h.now}, h.live.pause.ID)
			}
			require.False(t, h.live.HasBacklog())
		})
	}
}

func TestPostponedPathsTakeNoRoomFromEarlierOnes(t *testing.T) {
	h := scanned(t)
	h.loadLimit = 100
	h.configured(h.live)
	h.paged = pagedReplicas{}
	for h.live.load() < h.live.overfullLoad() {
		h.must(end(h.waitAt("scan"), nil))
	}
	h.finalVariables()
	require.False(t, h.live.Summary().HasIncident)
}

// outcome describes an instance without the IDs and keys that a pause changes.
func outcome(inst *Instance) []string {
	lines := []string{fmt.Sprint(inst.State, string(inst.Variables([]string{"a", "b", "c", "d"})))}
	for _, t := range inst.tokens {
		lines = append(lines, fmt.Sprint(t.element.ID, t.incident != nil, string(t.variables.document()), len(t.joined)))
	}
	for _, w := range inst.waits {
		lines = append(lines, fmt.Sprint(w.element.ID, w.Kind, w.Name))
	}
	return lines
}

// isPostponable reports whether all that follows from the end of a wait can join the backlog.
func (w *Wait) isPostponable() bool {
	t := w.token
	switch w.Kind {
	case ConditionWait, FormWait, ParentWait:
		return false
	case JobWait:
		return t.hasListenerJob() && !t.listeners.stage.changesTask() || t.element.AdHoc == nil && !t.hasListenerJob()
	}
	// A process may be about to stop listening, which the suspended copy cannot know.
	return !w.StaysOpen() || t.parent != nil
}

// compareWithPaused ends a few waits of an instance, and of a copy that is suspended or has no budget, and catches up afterwards.
func (h *harness) compareWithPaused(d dice, suspends bool) {
	r := NewRunner(quietHost{})
	c := Cause{Time: h.now}
	plain := h.live
	paused := h.restore(plain.Snapshot())
	if suspends {
		suspend(false)(r, paused, c)
	}
	waits := slices.DeleteFunc(slices.Clone(plain.waits), func(w *Wait) bool { return !w.isPostponable() })
	for range min(4, 2*len(waits)) {
		id := waits[d.IntN(len(waits))].ID
		w := paused.Wait(id)
		if w == nil {
			require.Nil(h.t, plain.Wait(id), "a pause has closed a wait")
			continue
		}
		if w.Kind == TimerWait && plain.awaitsCatalog() {
			continue // It races with the catalog, which does not answer here.
		}
		in := end(w, d.document())
		if w.Kind == JobWait && d.IntN(3) == 0 && w.token.catcher(thrown{kind: bpmn.Error, code: "E"}) != nil && !w.token.hasListenerJob() {
			in = request((*Runner).ThrowError, &api.ThrowError{JobKey: w.JobKey, ErrorCode: "E", Variables: d.document()})
		}
		// An interruption that comes too late must change nothing. A message would be kept for the next wait.
		mayLapse := (w.Kind == SignalWait && !w.Pending || w.Kind == TimerWait) && w.token.waitsForTurn(w.element)
		if plain.Wait(id) == nil && !mayLapse {
			continue
		}
		_, _, refusal := briefly(in)(r, paused, c)
		mustResume := refusal != nil && strings.HasPrefix(refusal.Detail, suspendedWithWork)
		require.False(h.t, mustResume && w.Kind == JobWait, "a job that is still to be done has refused its result")
		if plain.Wait(id) != nil && !mustResume {
			in(r, plain, c)
		}
	}
	if suspends {
		suspend(true)(r, paused, c)
	}
	for _, inst := range []*Instance{plain, paused} {
		for inst.paused() {
			r.FireTimer(inst, c, inst.pause.ID)
		}
	}
	require.ElementsMatch(h.t, outcome(plain), outcome(paused))
}

func FuzzAPauseChangesNoOutcomeOfARandomModel(f *testing.F) {
	for seed := range uint64(3000) {
		f.Add(seed)
	}
	f.Add(uint64(9304957)) // The first listener of a task has an expression.
	f.Fuzz(func(t *testing.T, seed uint64) {
		d := dice{rand.New(rand.NewPCG(seed, 2))}
		model := bpmntest.Random{Shape: seed, Trim: seed, Calls: "q", Crowded: seed >= 1500 && seed%2 == 0}.Sketch()
		t.Log(model)
		h := newHarness(t, sketch(t, model))
		h.start(d.document())
		for round := 0; round < 12 && h.live.State == api.State_ACTIVE && !h.live.paused(); round++ {
			h.compareWithPaused(d, seed < 1500 || round%2 == 0)
		}
	})
}

func TestAJoinThatAPostponedEventFreesSeesItsVariables(t *testing.T) {
	h, _ := started(t, `
work: serviceTask; job work
scan: boundaryEvent; on work; signal scan
other: intermediateCatchEvent; signal other
join: inclusiveGateway`+logDepot+`
start -> work -> join -> log
start -> join
start -> other -> end`, `{"route":[]}`)
	h.must(suspend(false))
	h.must(end(h.waitAt("other"), nil))
	h.must(end(h.waitAt("scan"), []byte(`{"depot":"Hull"}`)))
	require.Equal(t, `{"route":["Hull"]}`, h.finalVariables("route"))
}

func TestALargePostponedResultOfAnItemStaysLocal(t *testing.T) {
	h, _ := started(t, "work: serviceTask; job work; each item =[1]\nnews: receiveTask; message news k; each item =[1]; output a =1\nstart -> work -> end\nstart -> news", "")
	h.must(suspend(false))
	h.must(end(h.waitAt("work"), nil))
	h.must(end(h.waitAt("news"), bulk("a")))
	require.Empty(t, h.finalVariables("a"))
}

// answerAll gives each decision the depot that it sees, and each user task its form, until nothing is left to do.
func (h *harness) answerAll() {
	for h.answerOne() {
	}
}

// answerOne reports false if nothing waits for the catalog.
func (h *harness) answerOne() bool {
	graph, err := dmn.Parse("sketch.dmn", dmntest.Sketch("file", "where: =depot"))
	require.NoError(h.t, err)
	h.catchUp()
	n := slices.IndexFunc(h.live.waits, func(w *Wait) bool { return w.Kind == DecisionWait || w.Kind == FormWait })
	if n < 0 {
		return false
	}
	w := *h.live.waits[n]
	h.must(func(r *Runner, inst *Instance, c Cause) (*Instance, []byte, *Refusal) {
		if w.Kind == FormWait {
			return inst, r.BindForm(inst, c, w.ID, 1), nil
		}
		return inst, r.Decide(inst, c, w.ID, 1, 1, graph.Decision("where")), nil
	})
	return true
}

const decideDepot = "businessRuleTask; with calledDecision decisionId where resultVariable chosen"

func TestADecisionAndAFormSeeTheVariablesOfTheirOwnPath(t *testing.T) {
	const model = `
gate: serviceTask; job gate
travel: serviceTask; job travel
scan: boundaryEvent; on travel; message scan k; non-interrupting
decide: ` + decideDepot + `
log: scriptTask; script route =append(route, [chosen, depot])
check: userTask; with userTask; with assignmentDefinition assignee =depot; with formDefinition formId check
start -> gate -> travel
scan -> decide -> log -> check`
	for _, how := range []string{"in a row", "in a suspension", "from the inbox"} {
		t.Run(how, func(t *testing.T) {
			h, _ := started(t, model, `{"route":[]}`)
			if how != "from the inbox" {
				h.must(end(h.waitAt("gate"), nil))
			}
			if how == "in a suspension" {
				h.must(suspend(false))
			}
			depots := []string{"Leeds", "Hull", "Kiel"}
			for _, depot := range depots {
				h.must(request((*Runner).Send, &api.SendMessage{Name: "scan", Variables: fmt.Appendf(nil, `{"depot":%q}`, depot)}))
			}
			if how == "from the inbox" {
				h.must(end(h.waitAt("gate"), nil))
			}
			if how == "in a suspension" {
				h.must(suspend(true))
			}
			h.answerAll()
			require.Equal(t, `[["Leeds","Leeds"],["Hull","Hull"],["Kiel","Kiel"]]`, string(h.live.root.lookup("route")))
			var assignees []string
			for _, token := range h.live.tokens {
				if token.task != "" {
					assignees = append(assignees, decodeTask(token.task).Assignee)
				}
			}
			require.Equal(t, depots, assignees)
		})
	}
}

func TestAnEndlessLoopOfDecisionsDoesNotStarveTheBacklog(t *testing.T) {
	h, _ := started(t, "spin: "+decideDepot+"\nstop: intermediateCatchEvent; signal stop\nquit: endEvent; terminate\nstart -> spin -> spin\nstart -> stop -> quit", "")
	h.must(end(h.waitAt("stop"), nil))
	h.answerAll()
	require.Equal(t, api.State_COMPLETED, h.live.State)
}

func TestAStartListenerDoesNotOvertakeAPostponedResult(t *testing.T) {
	h, _ := started(t, "scan: serviceTask; job scan\nlog: scriptTask; listen start prepare; script route =[depot]\nstart -> scan -> end\nstart -> log\nstart -> other\nother: serviceTask; job other\nother -> end", "")
	h.must(suspend(false))
	h.must(end(h.waitAt("other"), nil))
	h.must(end(h.waitAt("scan"), []byte(`{"depot":"Hull"}`)))
	h.must(end(h.waitAt("log"), nil))
	require.Equal(t, `{"route":["Hull"]}`, h.finalVariables("route"))
}

func TestAnAdHocJobDoesNotOvertakeAPostponedResult(t *testing.T) {
	h, _ := started(t, `
other: serviceTask; job other
scan: serviceTask; job scan
agent: adHocSubProcess; job think
  log: scriptTask; script route =[depot]
start -> other -> end
start -> scan -> end
start -> agent`, "")
	h.must(suspend(false))
	h.must(end(h.waitAt("other"), nil))
	h.must(end(h.waitAt("scan"), []byte(`{"depot":"Hull"}`)))
	instruction := &api.AdHocInstruction{Activate: []*api.AdHocActivation{{ElementId: "log"}}}
	h.must(request((*Runner).CompleteJob, &api.CompleteJob{JobKey: h.waitAt("agent").JobKey, AdHoc: instruction}))
	require.Equal(t, `{"route":["Hull"]}`, h.finalVariables("route"))
}

package replay

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/testing/short"
)

const parcel = `
book: serviceTask; job book
clear: callActivity; call customs
start -> book -> clear -> end`

const customs = `
judge: businessRuleTask; with calledDecision decisionId lane resultVariable lane
choice: exclusiveGateway
inspect: userTask
release: serviceTask; job release
start -> judge -> choice
choice -> inspect if =lane = "red"
choice -> release by default
inspect -> inspected-end
release -> end`

func lanes(threshold int) string {
	return fmt.Sprintf("lane: FIRST\nvalue => lane\n> %d => \"red\"\n- => \"green\"", threshold)
}

func examplesOf(g *Group) (ids []string) {
	for _, e := range g.Examples {
		ids = append(ids, e.BusinessID)
	}
	return ids
}

func TestAChangedThresholdFindsExactlyTheInstancesThatACalculationNames(t *testing.T) {
	short.Skip(t)
	e := newEngine(t, model("parcel", parcel), model("customs", customs), decision(lanes(800)))
	r := rand.New(rand.NewPCG(1, 0))
	values := map[string]int{}
	const parcels = 300
	for i := range parcels {
		id := fmt.Sprint("KP-", i)
		value := 50 * r.IntN(21)
		key := e.start("parcel", id, `{}`)
		if i%10 == 0 { // It never comes to the decision.
			continue
		}
		values[id] = value
		require.True(t, e.endAt(key, "book", fmt.Sprintf(`{"value": %d}`, value)))
		if i%10 > 1 {
			require.True(t, e.endAt(key, "inspect", `{"passed": true}`) || e.endAt(key, "release", `{}`))
		}
	}
	between := func(low, high int) (ids []string) {
		for id, value := range values {
			if low < value && value <= high {
				ids = append(ids, id)
			}
		}
		return ids
	}
	require.Equal(t, "300 same", outline(e.replay(e.config(model("parcel", parcel), model("customs", customs), decision(lanes(800))))))
	for threshold, want := range map[int]struct {
		element string
		ids     []string
	}{150: {"inspect", between(150, 800)}, 900: {"release", between(800, 900)}} {
		report := e.replay(e.config(decision(lanes(threshold))))
		require.Equal(t, fmt.Sprintf("%d same; %d DIFFERENT at customs/%s: only the candidate reaches it", parcels-len(want.ids), len(want.ids), want.element), outline(report))
		require.ElementsMatch(t, want.ids, examplesOf(report.Groups[0]))
	}

	c := e.config(decision(lanes(150)))
	c.Sample = 0.5
	sample := e.replay(c)
	require.InDelta(t, parcels/2, sample.Replayed, parcels/5)
	require.Subset(t, between(150, 800), examplesOf(sample.Groups[0]))
	require.Equal(t, sample.Groups, e.replay(c).Groups)

	source := e.source()
	source.Filter["processDefinitionId"] = "customs"
	report, err := Run(t.Context(), source, e.config(decision(lanes(150))))
	require.NoError(t, err)
	require.Equal(t, len(values), report.Replayed, "a child stands for its call hierarchy")
	require.Len(t, between(150, 800), report.Different)
}

const delivery = `
pack: serviceTask; job pack
late: boundaryEvent; on pack; duration PT1H
rest: intermediateCatchEvent; duration PT10M
scan: intermediateCatchEvent; message scan =ref
price: scriptTask; script fee =kg * 2
start -> pack -> rest -> scan -> price -> end
late -> late-end`

// recordDeliveries has a quick and a slow packing, and one that misses its deadline. The timers fire late.
func recordDeliveries(t *testing.T) *engine {
	e := newEngine(t, model("delivery", delivery))
	keys := map[string]rest.Key{}
	for _, id := range []string{"quick", "slow", "missed"} {
		keys[id] = e.start("delivery", id, fmt.Sprintf(`{"ref": %q}`, id))
	}
	for _, id := range []string{"quick", "slow"} {
		e.jump(20 * time.Minute)
		require.True(t, e.endAt(keys[id], "pack", `{"kg": 3}`))
	}
	e.jump(time.Hour)
	require.True(t, e.endAt(keys["quick"], "scan", `{}`))
	require.True(t, e.endAt(keys["slow"], "scan", `{}`))
	return e
}

func TestWhatEachKindOfChangeLeadsTo(t *testing.T) {
	const (
		weigh    = "weigh: serviceTask; job weigh\nstart -> weigh -> pack"
		recall   = "recall: boundaryEvent; on pack; message recall =ref\nrecall -> late-end\nstart -> pack"
		unknown  = ": the record cannot tell whether %s would have come, as it did not wait for it then"
		noResult = ": the task has no recorded result, and no stub"
	)
	e := recordDeliveries(t)
	for name, c := range map[string]struct{ from, to, stub, want string }{
		"nothing":              {"", "", "", "3 same"},
		"a new task":           {"start -> pack", weigh, "", "0 same; 3 UNDECIDED at delivery/weigh" + noResult},
		"an empty stub":        {"start -> pack", weigh, "weigh={}", "3 same"},
		"a stub with a value":  {"start -> pack", weigh, `weigh={"kg": 1}`, "2 same; 1 DIFFERENT at delivery/weigh: the path is the same, but the variable kg is not"},
		"another job type":     {"job pack", "job wrap", "", "0 same; 3 UNDECIDED at delivery/pack: " + replaced},
		"that, with a stub":    {"job pack", "job wrap", `pack={"kg": 3}`, "0 same; 3 UNDECIDED at delivery/pack: " + replaced},
		"a stubbed listener":   {"job pack", "job pack; listen start audit", "pack={}", "3 same"},
		"another script":       {"kg * 2", "kg * 3", "", "1 same; 2 DIFFERENT at delivery/price: the path is the same, but the variable fee is not"},
		"a failing script":     {"kg * 2", "assert(kg, kg > 5)", "", "1 same; 2 DIFFERENT at delivery/price: only the candidate has the incident EXTRACT_VALUE_ERROR"},
		"a random value":       {"kg * 2", "uuid()", "", "1 same; 2 UNDECIDED at delivery/price: it differs, but a model draws random values, which change with any change of the model"},
		"a cluster variable":   {"kg * 2", "camunda.vars.env.fee", "", "1 same; 2 UNDECIDED at delivery/: " + noClusterVariables},
		"a removed element":    {"price: scriptTask; script fee =kg * 2\nstart -> pack -> rest -> scan -> price", "start -> pack -> rest -> scan", "", "1 same; 2 DIFFERENT at delivery/price: only the record reaches it"},
		"a new gateway":        {"start -> pack", "any: exclusiveGateway\nstart -> any -> pack", "", "3 same"},
		"a shorter deadline":   {"PT1H", "PT30M", "", "2 same; 1 DIFFERENT at delivery/pack: only the candidate interrupts it"},
		"a longer deadline":    {"PT1H", "PT5H", "", "2 same; 1 UNDECIDED at delivery/pack" + noResult},
		"a shorter rest":       {"PT10M", "PT1M", "", "1 same; 2 UNDECIDED at delivery/scan" + fmt.Sprintf(unknown, "scan")},
		"a longer rest":        {"PT10M", "PT5H", "", "1 same; 2 UNDECIDED at delivery/scan: the recorded MESSAGE_RECEIVED no longer applies"},
		"a new message":        {"start -> pack", recall, "", "0 same; 3 UNDECIDED at delivery/recall" + fmt.Sprintf(unknown, "recall")},
		"one that never comes": {"start -> pack", recall, "recall=null", "3 same"},
		"a call of nothing":    {"scriptTask; script fee =kg * 2", "callActivity; call tariff", "", "1 same; 2 UNDECIDED at delivery/price: neither the record nor the candidate has that version of process tariff"},
	} {
		config := e.config(model("delivery", strings.Replace(delivery, c.from, c.to, 1)))
		if element, result, ok := strings.Cut(c.stub, "="); ok {
			config.Stubs = map[string][]byte{element: []byte(result)}
		}
		assert.Equal(t, c.want, outline(e.replay(config)), name)
	}
}

func TestRepairsAreRepeatedOrLeaveAnInstanceUndecided(t *testing.T) {
	const sketch = "check: scriptTask; script ok =assert(kg, kg != null)\nwork: serviceTask; job work\nstart -> check -> work -> end"
	e := newEngine(t, model("p", sketch))
	mended := e.start("p", "mended", `{}`)
	e.must("PUT", fmt.Sprintf("/v2/element-instances/%d/variables", mended), `{"variables": {"kg": 1}}`)
	require.True(t, e.endAt(mended, "check", ""))
	modified := e.start("p", "modified", `{"kg": 1}`)
	e.must("POST", fmt.Sprintf("/v2/process-instances/%d/modification", modified), `{"activateInstructions": [{"elementId": "work"}]}`)
	require.Equal(t, "1 same; 1 UNDECIDED at p/: an operator modified it, which replay cannot repeat", outline(e.replay(e.config(model("p", sketch)))))
}

func TestAJournalThatReplayCannotReproduceIsNeverADifference(t *testing.T) {
	e := recordDeliveries(t)
	source := e.source()
	source.Call = func(ctx context.Context, method, path string, body []byte) ([]byte, error) {
		answer, err := e.call(ctx, method, path, body)
		return []byte(strings.ReplaceAll(string(answer), `"fee":6`, `"fee":7`)), err
	}
	report, err := Run(t.Context(), source, e.config(model("delivery", delivery)))
	require.NoError(t, err)
	require.Equal(t, "1 same; 2 UNDECIDED at delivery/price: "+notReproduced, outline(report))
}

func TestAHiddenJournalIsUndecidedAndAnOutageFails(t *testing.T) {
	e := recordDeliveries(t)
	run := func(status int) (*Report, error) {
		source := e.source()
		source.Call = func(ctx context.Context, method, path string, body []byte) ([]byte, error) {
			if strings.Contains(path, "/journal") {
				return nil, &rest.Problem{Status: status}
			}
			return e.call(ctx, method, path, body)
		}
		return Run(t.Context(), source, e.config(model("delivery", delivery)))
	}
	report, err := run(http.StatusForbidden)
	require.NoError(t, err)
	require.Equal(t, "0 same; 3 UNDECIDED at delivery/: "+ErrUnreadable.Error(), outline(report))
	_, err = run(http.StatusServiceUnavailable)
	_, isProblem := errors.AsType[*rest.Problem](err)
	require.True(t, isProblem)
}

func TestStartsByEventsSentMessagesAndMovedTimers(t *testing.T) {
	const sketch = `
ordered: startEvent; message order
opened: startEvent; signal open
nightly: startEvent; date 2030-01-01T01:00:00Z
heavy: startEvent; when =kg > 5
rest: intermediateCatchEvent; duration P1D
scan: intermediateCatchEvent; message scan k
start -> rest -> scan -> end
ordered -> rest
opened -> rest
nightly -> rest
heavy -> rest`
	e := newEngine(t, model("p", sketch))
	e.must("POST", "/v2/messages/publication", `{"name": "order", "correlationKey": "o", "variables": {"a": 1}}`)
	e.must("POST", "/v2/signals/broadcast", `{"signalName": "open", "variables": {"a": 2}}`)
	e.must("POST", "/v2/conditionals/evaluation", `{"variables": {"kg": 6}}`)
	key := e.start("p", "hurried", `{}`)
	e.must("POST", fmt.Sprintf("/api/v1/instances/%d/messages", key), `{"name": "scan", "variables": {"hub": "Hull"}}`)
	e.must("POST", fmt.Sprintf("/api/v1/instances/%d/timers", key), `{"elementId": "rest"}`)
	e.jump(2 * time.Hour)
	require.Empty(t, e.waits(key))
	with := func(from, to string) string {
		return outline(e.replay(e.config(model("p", strings.ReplaceAll(sketch, from, to)))))
	}
	require.Equal(t, "5 same", with("", ""))
	require.Equal(t, "4 same; 1 DIFFERENT at p/heavy: the candidate cannot be started in this way", with("kg > 5", "kg > 6"))
	require.Equal(t, "4 same; 1 DIFFERENT at p/ordered: the candidate cannot be started in this way", with("message order", "message purchase"))
	require.Equal(t, "5 same", with("P1D", "P2D"), "the moved timer has the same time, and the others are not due")
}

func TestATaskThatBeginsEarlierIsNotTakenToMissItsDeadline(t *testing.T) {
	const sketch = "rest: intermediateCatchEvent; duration PT1H\npack: serviceTask; job pack\nlate: boundaryEvent; on pack; duration PT5M\n" +
		"start -> rest -> pack -> end\nlate -> late-end"
	e := newEngine(t, model("p", sketch))
	key := e.start("p", "prompt", `{}`)
	e.jump(time.Hour)
	require.True(t, e.endAt(key, "pack", `{}`))
	with := func(rest string) string {
		return outline(e.replay(e.config(model("p", strings.Replace(sketch, "PT1H", rest, 1)))))
	}
	require.Equal(t, "1 same", with("PT58M"))
	require.Equal(t, "0 same; 1 UNDECIDED at p/pack: "+begunEarlier, with("PT10M"))
}

func TestRecordedFailuresSayNothingOfAJobWithOtherRetries(t *testing.T) {
	const sketch = "work: serviceTask; with taskDefinition type work retries %d\nstart -> work -> end"
	e := newEngine(t, model("p", fmt.Sprintf(sketch, 3)))
	e.start("p", "untried", `{}`)
	key := e.start("p", "retried", `{}`)
	e.must("POST", fmt.Sprintf("/v2/jobs/%d/failure", e.waits(key)[0].Key), `{"retries": 2}`)
	require.True(t, e.endAt(key, "work", `{}`))
	require.Equal(t, "2 same", outline(e.replay(e.config(model("p", fmt.Sprintf(sketch, 3))))))
	require.Equal(t, "1 same; 1 UNDECIDED at p/work: the recorded JOB_FAILED no longer applies", outline(e.replay(e.config(model("p", fmt.Sprintf(sketch, 1))))))
}

func TestABindingToTheDeploymentTakesTheCandidateOnlyWithItsCaller(t *testing.T) {
	caller := model("p", "judge: businessRuleTask; with calledDecision decisionId lane resultVariable lane bindingType deployment\n"+
		"call: callActivity; with calledElement processId child bindingType deployment\nstart -> judge -> call -> end")
	child := model("child", "start -> end")
	otherChild := model("child", "start -> other-end")
	e := newEngine(t, caller, child, decision(lanes(800)))
	e.start("p", "bound", `{"value": 500}`)
	alone := e.replay(e.config(otherChild, decision(lanes(150))))
	require.Equal(t, "1 same", outline(alone))
	require.Equal(t, 1, alone.Unaffected)
	require.Equal(t, 1, e.replay(e.config(caller, otherChild, decision(lanes(800)))).Different)
	require.Equal(t, 1, e.replay(e.config(caller, child, decision(lanes(150)))).Different)
}

func TestAnotherThrownSignalIsADifference(t *testing.T) {
	const sketch = "fork: parallelGateway\ncatch: intermediateCatchEvent; signal go\nwork: serviceTask; job work\nthrow: intermediateThrowEvent; signal %s\n" +
		"start -> fork -> catch -> end\nfork -> work -> throw -> other-end"
	e := newEngine(t, model("p", fmt.Sprintf(sketch, "go")))
	key := e.start("p", "own", `{}`)
	e.jump(0)
	require.True(t, e.endAt(key, "work", `{}`))
	require.Equal(t, "1 same", outline(e.replay(e.config(model("p", fmt.Sprintf(sketch, "go"))))))
	require.Equal(t, "0 same; 1 DIFFERENT at p/throw: only the candidate throws the signal stop", outline(e.replay(e.config(model("p", fmt.Sprintf(sketch, "stop"))))))
}

func TestAnInstanceThatTerminatedItselfWasNotCanceled(t *testing.T) {
	const sketch = "rest: intermediateCatchEvent; duration %s\nwork: serviceTask; job work\nstart -> rest -> work -> end"
	e := newEngine(t, model("p", fmt.Sprintf(sketch, "PT1M")))
	e.must("POST", "/v2/process-instances", `{"processDefinitionId": "p", "runtimeInstructions": [{"type": "TERMINATE_PROCESS_INSTANCE", "afterElementId": "rest"}]}`)
	e.jump(time.Minute)
	e.jump(time.Hour)
	require.Equal(t, "1 same", outline(e.replay(e.config(model("p", fmt.Sprintf(sketch, "PT2M"))))))
}

func TestAnotherOrderIsADifferenceWhateverElseChanges(t *testing.T) {
	const elements = "wait: intermediateCatchEvent; duration PT2H\nnotify: intermediateThrowEvent; signal due\n" +
		"check: serviceTask; job check\npay: serviceTask; job pay\n"
	const inOrder = "start -> wait -> notify -> check -> pay -> end"
	const gateways = "fork: parallelGateway\njoin: parallelGateway\n"
	const deadlines = "\nlate: boundaryEvent; on check; duration P7D\nlater: boundaryEvent; on pay; duration P7D\nlate -> late-end\nlater -> later-end"
	sooner := strings.Replace(elements, "PT2H", "PT1H", 1)
	e := newEngine(t, model("order", elements+inOrder))
	key := e.start("order", "a", `{}`)
	e.jump(3 * time.Hour)
	require.True(t, e.endAt(key, "check", `{}`))
	require.True(t, e.endAt(key, "pay", `{}`))
	for candidate, want := range map[string]string{
		sooner + inOrder + deadlines: "1 same",
		sooner + gateways + "log: serviceTask; job log\nstart -> wait -> notify -> fork -> check -> join -> pay -> end\nfork -> log -> join": "1 same",
		sooner + gateways + "start -> wait -> notify -> fork -> check -> join -> end\nfork -> pay -> join":                                   "0 same; 1 DIFFERENT at order/pay: only the record reaches it straight from check",
		elements + "start -> wait -> check -> pay -> notify -> end" + deadlines:                                                              "0 same; 1 DIFFERENT at order/notify: only the record reaches it straight from wait",
	} {
		c := e.config(model("order", candidate))
		if strings.Contains(candidate, "log:") {
			c.Stubs = map[string][]byte{"log": []byte(`{}`)}
		}
		require.Equal(t, want, outline(e.replay(c)), candidate)
	}
}

func TestSwappedTurnsOfALoopAreADifference(t *testing.T) {
	const sketch = `
count: scriptTask; script n =n + 1
side: exclusiveGateway
left: task
right: task
again: exclusiveGateway
start -> count -> side
side -> left if =n = 1
side -> right by default
left -> again
right -> again
again -> count if =n < 2
again -> end by default`
	for name, c := range map[string]struct{ more, from, to, want string }{
		"unchanged":        {"", "n = 1", "n < 2", "1 same"},
		"a new gateway":    {"", "count -> side", "count -> any -> side\nany: exclusiveGateway", "1 same"},
		"swapped":          {"", "n = 1", "n = 2", "0 same; 1 DIFFERENT at p/side: its turns go their ways in another order"},
		"beside another":   {"\nstart -> other-end", "n = 1", "n = 2", "0 same; 1 UNDECIDED at p/side: its runs go their ways in another order"},
		"by a new gateway": {"", "side -> left if =n = 1\nside -> right", "side -> new\nnew: exclusiveGateway\nnew -> left if =n = 2\nnew -> right", "0 same; 1 UNDECIDED at p/side: a new gateway"},
	} {
		e := newEngine(t, model("p", sketch+c.more))
		e.start("p", "a", `{"n": 0}`)
		assert.Contains(t, outline(e.replay(e.config(model("p", strings.Replace(sketch, c.from, c.to, 1)+c.more)))), c.want, name)
	}
}

func TestAWriteThatMayNotHaveBeenLocalIsUndecidedWhereThatMatters(t *testing.T) {
	const plain = "edit: serviceTask; job edit\nstart -> edit -> end"
	mapped := strings.Replace(plain, "job edit", "job edit; input amount =amount", 1)
	for _, c := range []struct {
		recorded, candidate string
		local               bool
		want                string
	}{
		{mapped, mapped, false, "1 same"},
		{mapped, plain, false, "1 UNDECIDED at p/edit: the record cannot tell whether a client's write was meant to be local"},
		{plain, mapped, false, "1 DIFFERENT"},
		{plain, mapped, true, "1 same"},
	} {
		e := newEngine(t, model("p", c.recorded))
		key := e.start("p", "a", `{"amount": 10}`)
		e.must("PUT", fmt.Sprintf("/v2/element-instances/%d/variables", e.waits(key)[0].ElementInstanceKey), fmt.Sprintf(`{"variables": {"amount": 5000}, "local": %t}`, c.local))
		require.True(t, e.endAt(key, "edit", `{}`))
		assert.Contains(t, outline(e.replay(e.config(model("p", c.candidate)))), c.want)
	}
}

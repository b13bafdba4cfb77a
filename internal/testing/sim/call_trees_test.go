package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// A household calls an errand for each of its items, and each errand calls a chore.
// What a chore throws passes its errand by. A household that ends throws a signal,
// which starts an echo.
var callTreeModels = map[string]string{
	"household": `
errands: callActivity; call errand; each item =items
noted: boundaryEvent; on errands; escalation SLOW; non-interrupting
lost: boundaryEvent; on errands; error LOST
late: boundaryEvent; on errands; duration =patience
done: endEvent; signal done
start -> errands -> done
noted -> noted-end
lost -> done
late -> done`,
	"errand": `
chore: callActivity; call chore bindingType deployment
start -> chore -> end`,
	"chore": `
slow: intermediateThrowEvent; escalation SLOW
work: serviceTask; job chore
start -> slow -> work -> end`,
	// A watch comes to its signals by way of a child's start and of its end. It is left
	// behind if a signal that is sent after an acknowledgement finds no wait.
	"watch": `
shift: callActivity; call lookout
far: intermediateCatchEvent; signal =far
start -> shift -> far -> end`,
	"lookout": `
near: intermediateCatchEvent; signal =near
start -> near -> end`,
	"echo": `
start: startEvent; signal done
start -> end`,
	"countdown": `
start: startEvent; cycle R5/PT2S
start -> end`,
}

// The tickers are deployed again and again, and lie on several shards.
var tickers = []string{"ticker-a", "ticker-b", "ticker-c"}

// TestCallTrees runs child instances, throws and timer starts under the faults of the
// seeds. The rules of `millrace verify` know none of these models, so judgeCallTrees does.
func TestCallTrees(t *testing.T) {
	t.Parallel()
	runCallTrees(t, drawPlan, max(1, *seedCount/5))
}

func TestCallTreesWithMoves(t *testing.T) {
	t.Parallel()
	runCallTrees(t, drawMovingPlan, max(1, *seedCount/10))
}

func runCallTrees(t *testing.T, draw func(seed uint64) plan, count uint64) {
	name := t.Name()
	run := func(title string, seed uint64, f *callTrees) {
		t.Run(title, func(t *testing.T) {
			t.Parallel()
			w := simulate(t, draw(seed), logs(), f.run)
			replay := fmt.Sprintf("%s\nreplay: go test ./internal/testing/sim -run %s$ -seed %d -log -v", w.plan, name, seed)
			require.Empty(t, w.failures, replay)
			require.Empty(t, judgeCallTrees(w.history.Instances, f.silentFrom), replay)
		})
	}
	for _, seed := range seeds(count) {
		run(fmt.Sprint(seed), seed, &callTrees{spread: seed%4 != 0})
		if seed%2 == 1 {
			run(fmt.Sprint(seed, "-watching"), seed, &callTrees{watching: true, spread: seed%4 == 1})
		}
	}
}

type callTrees struct {
	*world
	households, tickerKeys []uint64
	// watching says that a child waits for a signal as it starts, so that all calls are held.
	watching bool
	// spread says that a message ends a household's time limit. With a timer, all its children are on its own shard.
	spread bool
	// silentFrom is when the last ticker must have stopped.
	silentFrom record.Time
}

func (f *callTrees) run(w *world) {
	f.world = w
	w.open()
	w.awaitReady()
	var resources []*api.Resource
	for _, id := range []string{"household", "errand", "chore", "echo", "countdown"} {
		sketch := callTreeModels[id]
		if f.spread {
			sketch = strings.Replace(sketch, "duration =patience", "message late unused", 1)
		}
		resources = append(resources, sketched(id, sketch))
	}
	if f.watching {
		resources = append(resources, sketched("watch", callTreeModels["watch"]), sketched("lookout", callTreeModels["lookout"]))
	}
	w.deploy(resources...)
	for _, id := range tickers {
		f.tickerKeys = append(f.tickerKeys, w.deployTicker(id))
	}
	w.employ(f.doChores)

	injectors := taskGroup{scheduler: &w.scheduler}
	injectors.spawn(func() { w.keepSpawning(&injectors, w.faultGap, func() { oneOf(w.rand, w.deck...).strike(w) }) })
	w.keepSpawning(&w.storyTasks, 2*w.storyGap, f.tell)
	w.must(w.eventually(time.Hour, injectors.idle), "a fault never ended")
	w.awaitReady()
	w.must(w.eventually(2*time.Minute, w.storyTasks.idle), "requests are still under way two minutes after all nodes were ready")

	// A shard that has only just come back has 5 s to take a ticker up, and its first turn is a second later.
	w.sleep(6 * time.Second)
	for _, key := range f.tickerKeys {
		w.command(&api.Request{Op: &api.Request_DeleteResource{DeleteResource: &api.DeleteResource{ResourceKey: key}}})
	}
	f.silentFrom = w.moment().Add(5 * time.Second)
	// What is left has an incident. Its children must end without being asked.
	w.sleep(quietPeriod)
	all(w, f.households, w.cancelInstance)
	w.close()
}

func sketched(id, sketch string) *api.Resource {
	return &api.Resource{Name: id + ".bpmn", Content: bpmntest.Sketch(id, sketch)}
}

// command repeats a write under one id until the answer is conclusive.
func (w *world) command(req *api.Request) (response *api.Response) {
	id := w.fresh("id")
	w.persist(func(via *node) (e record.Exchange) {
		e, response = w.exchange(via, &api.Request{RequestId: id, Op: proto.CloneOf(req).Op})
		return e
	})
	return response
}

func (w *world) deploy(resources ...*api.Resource) *api.Deployment {
	response := w.command(&api.Request{Op: &api.Request_Deploy{Deploy: &api.Deploy{Resources: resources}}})
	w.must(response.Code == api.Code_OK, "the models are refused: %s", response.Detail)
	return response.GetDeployment()
}

// deployTicker returns the key of a new version, whose start event has an id of its own.
func (w *world) deployTicker(id string) uint64 {
	start := w.fresh("tick")
	return w.deploy(sketched(id, fmt.Sprintf("%s: startEvent; cycle R/PT1S\n%[1]s -> end", start))).Definitions[0].Key
}

func (w *world) cancelInstance(key uint64) {
	w.command(&api.Request{Op: &api.Request_Cancel{Cancel: &api.Cancel{InstanceKey: key}}})
}

func (f *callTrees) watch() {
	near := f.fresh("near")
	far := f.fresh("far")
	f.command(&api.Request{Op: &api.Request_Start{Start: &api.Start{ProcessId: "watch", Variables: fmt.Appendf(nil, `{"item":1,"near":%q,"far":%q}`, near, far)}}})
	for _, name := range []string{near, far} {
		f.command(&api.Request{Op: &api.Request_Broadcast{Broadcast: &api.Broadcast{Name: name}}})
	}
}

func (f *callTrees) tell() {
	if f.watching {
		f.meanwhile(0, f.watch)
	}
	if f.chance(0.05) {
		key := f.deployTicker(oneOf(f.rand, tickers...))
		f.tickerKeys = append(f.tickerKeys, key)
		return
	}
	timeLimit := oneOf(f.rand, f.millis(200*time.Millisecond), f.millis(2*time.Second), lasting, lasting)
	doc := fmt.Appendf(nil, `{"items":%s,"patience":"PT%.3fS"}`, oneOf(f.rand, "[1]", "[1,2]", "[1,2,3]"), timeLimit.Seconds())
	started := f.command(&api.Request{Op: &api.Request_Start{Start: &api.Start{ProcessId: "household", Variables: doc}}})
	f.must(started.Code == api.Code_OK, "a start got %v", started)
	f.households = append(f.households, started.Key)
	if f.spread && timeLimit != lasting {
		f.storyTasks.spawn(func() {
			f.sleep(timeLimit)
			f.command(&api.Request{Op: &api.Request_SendMessage{SendMessage: &api.SendMessage{InstanceKey: started.Key, Name: "late"}}})
		})
	}
	if f.chance(0.25) {
		f.sleep(f.between(0, oneOf(f.rand, 20*time.Millisecond, 300*time.Millisecond)))
		f.cancelInstance(started.Key)
	}
}

// doChores completes most, and fails some with an error that is caught or one that is not.
func (f *callTrees) doChores() {
	e, response := f.exchange(f.anyNode(), &api.Request{Op: &api.Request_ActivateJobs{ActivateJobs: &api.ActivateJobs{
		Type: "chore", MaxJobs: 16, Timeout: leaseLength.Milliseconds(), RequestTimeout: 700,
	}}})
	if !e.OK() {
		f.sleep(200 * time.Millisecond)
	}
	for _, job := range response.GetJobs().GetJobs() {
		f.lastJobAt = f.now
		req := &api.Request{Op: &api.Request_CompleteJob{CompleteJob: &api.CompleteJob{JobKey: job.Key}}}
		if f.chance(0.15) {
			req.Op = &api.Request_ThrowError{ThrowError: &api.ThrowError{JobKey: job.Key, ErrorCode: oneOf(f.rand, "LOST", "LOST", "BROKEN")}}
		}
		f.meanwhile(100*time.Millisecond, func() { f.command(req) })
	}
}

// No single node's death makes a timer start late, twice or not at all.
func TestTimerStartsOutliveEachNode(t *testing.T) {
	t.Parallel()
	eachSeed(t, "5-nodes", func(t *testing.T, seed uint64) {
		var until record.Time
		w := simulate(t, reliablePlan(seed, 5), logs(), func(w *world) {
			w.open()
			w.awaitReady()
			key := w.deployTicker(tickers[0])
			for _, n := range w.nodes {
				restart := w.stop(record.Kill, n)
				w.sleep(8 * time.Second)
				restart()
				w.awaitReady()
			}
			until = w.moment()
			w.command(&api.Request{Op: &api.Request_DeleteResource{DeleteResource: &api.DeleteResource{ResourceKey: key}}})
			w.close()
		})
		require.Empty(t, w.failures)
		ticks := ticksOf(w.history.Instances, tickers[0])
		require.Empty(t, judgeTicks(ticks, time.Second))
		for _, tick := range ticks {
			require.LessOrEqual(t, tick.Time.Sub(tick.DueAt), 5*time.Second)
		}
		require.Greater(t, ticks[len(ticks)-1].DueAt, until.Add(-5*time.Second), "it has stopped")
	})
}

func TestAStartAwaitsItsResultThroughAFailover(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-nodes", func(t *testing.T, seed uint64) {
		w := simulate(t, reliablePlan(seed, 3), logs(), func(w *world) {
			w.open()
			w.awaitReady()
			key := w.deploy(sketched("slow", "nap: intermediateCatchEvent; duration PT9S; output answer =42\nstart -> nap -> end")).Definitions[0].Key
			start := func(id string, wait time.Duration) *api.Response {
				_, response := w.exchange(w.nodes[0], &api.Request{RequestId: id, Op: &api.Request_Start{Start: &api.Start{
					ProcessId: "slow", Variables: []byte(`{"question":1}`), Await: &api.Await{Timeout: wait.Milliseconds(), FetchVariables: []string{"answer"}},
				}}})
				return response
			}
			w.meanwhile(0, func() {
				w.sleep(3 * time.Second)
				w.stop(record.Kill, w.nodes[1])()
			})
			all(w, []string{"a", "b", "c", "d", "e", "f"}, func(id string) {
				early := start(id, time.Second)
				w.must(early.Code == api.Code_UNKNOWN && early.Key != 0, "an impatient start got %v", early)
				ended := start(id, 18*time.Second)
				w.must(ended.Key == early.Key && string(ended.GetInstance().GetVariables()) == `{"answer":42}`, "its repeat got %v", ended)
			})

			w.command(&api.Request{Op: &api.Request_DeleteResource{DeleteResource: &api.DeleteResource{ResourceKey: key}}})
			repeat := start("a", time.Second)
			another := start("g", time.Second)
			w.must(repeat.Code == api.Code_OK && another.Code == api.Code_NOT_FOUND, "after the deletion, a repeat got %v and a new start %v", repeat, another)
		})
		require.Empty(t, w.failures)
	})
}

func TestTheRepeatOfAnAwaitedStartGetsAFinalAnswerOnceThereCanBeNoResult(t *testing.T) {
	t.Parallel()
	w := simulate(t, reliablePlan(*firstSeed, 3), logs(), func(w *world) {
		w.open()
		w.awaitReady()
		w.deploy(sketched("quick", "start -> end"), sketched("slow", "work: serviceTask; job work\nstart -> work"))
		for _, businessID := range []string{"", "order"} {
			for n, process := range []string{"quick", "slow"} {
				start := func() *api.Response {
					op := &api.Start{ProcessId: process, BusinessId: businessID, Await: &api.Await{Timeout: 1000}}
					_, response := w.exchange(w.nodes[0], &api.Request{RequestId: "one", Op: &api.Request_Start{Start: op}})
					return response
				}
				first := start()
				w.must(first.Code == []api.Code{api.Code_OK, api.Code_UNKNOWN}[n], "a start got %v", first)
				w.cancelInstance(first.Key)
				repeat := start()
				w.must(repeat.Code == []api.Code{api.Code_OK, api.Code_INVALID_STATE}[n] && repeat.Key == first.Key, "a start got %v, and its repeat %v", first, repeat)
				erased := w.command(&api.Request{Op: &api.Request_Erase{Erase: &api.Erase{InstanceKey: first.Key}}})
				repeat = start()
				w.must(repeat.Code == []api.Code{api.Code_OK, api.Code_INVALID_STATE}[n] && repeat.Key == first.Key, "an erasure got %v, and the repeat of the start %v", erased, repeat)
			}
		}
	})
	require.Empty(t, w.failures)
}

// Each instance is terminated in its first step, and the loss of a node has the others send their starts twice.
func TestTheCallThatHasStoredAnAwaitedStartIsNotRefused(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-nodes", func(t *testing.T, seed uint64) {
		w := simulate(t, reliablePlan(seed, 3), logs(), func(w *world) {
			w.open()
			w.awaitReady()
			w.deploy(sketched("brief", "first: task\nwork: serviceTask; job work\nstart -> first -> work"))
			stopped := false
			w.meanwhile(0, func() {
				w.sleep(100 * time.Millisecond)
				w.stop(record.Kill, w.nodes[1])()
				stopped = true
			})
			all(w, strings.Split("abcdefghijklmnopqrstuvwxyz", ""), func(client string) {
				for n := 0; !stopped && n < 100; n++ {
					op := &api.Start{ProcessId: "brief", TerminateAfter: []string{"first"}, Await: &api.Await{Timeout: 1000}}
					_, response := w.exchange(w.nodes[0], &api.Request{RequestId: fmt.Sprint(client, n), Op: &api.Request_Start{Start: op}})
					w.must(response.Code != api.Code_INVALID_STATE, "a start got %v", response)
				}
			})
		})
		require.Empty(t, w.failures)
	})
}

func TestAMessageWithoutAKeyMeetsAWaitForTheEmptyKey(t *testing.T) {
	t.Parallel()
	w := simulate(t, reliablePlan(*firstSeed, 3), logs(), func(w *world) {
		w.open()
		w.awaitReady()
		w.deploy(sketched("waiter", "take: receiveTask; message note =\"\"\nstart -> take -> end"))
		all(w, make([]int, 6), func(int) {
			published := w.command(&api.Request{Op: &api.Request_Publish{Publish: &api.Publish{Name: "note", TimeToLive: 60_000}}})
			w.must(published.Key != 0, "a publication got %v", published)
			ended := w.command(&api.Request{Op: &api.Request_Start{Start: &api.Start{ProcessId: "waiter", Await: &api.Await{Timeout: 5000}}}})
			w.must(ended.Code == api.Code_OK, "a start got %v", ended)
		})
	})
	require.Empty(t, w.failures)
}

func TestAWorkerCanChangeItsLease(t *testing.T) {
	t.Parallel()
	w := simulate(t, reliablePlan(*firstSeed, 3), logs(), func(w *world) {
		w.open()
		w.awaitReady()
		w.deploy(sketched("long", "work: serviceTask; job long\nstart -> work -> end"))
		w.command(&api.Request{Op: &api.Request_Start{Start: &api.Start{ProcessId: "long"}}})
		poll := func(wait time.Duration) []*api.Job {
			_, response := w.exchange(w.nodes[0], &api.Request{Op: &api.Request_ActivateJobs{ActivateJobs: &api.ActivateJobs{
				Type: "long", MaxJobs: 1, Timeout: 1000, RequestTimeout: wait.Milliseconds(),
			}}})
			return response.GetJobs().GetJobs()
		}
		jobs := poll(5 * time.Second)
		w.must(len(jobs) == 1, "the job is not handed out")
		lease := func(d time.Duration) {
			timeout := d.Milliseconds()
			w.command(&api.Request{Op: &api.Request_UpdateJob{UpdateJob: &api.UpdateJob{JobKey: jobs[0].Key, Timeout: &timeout}}})
		}
		lease(time.Hour)
		w.must(len(poll(10*time.Second)) == 0, "a job went to another worker within its longer lease")
		lease(0)
		again := poll(5 * time.Second)
		w.must(len(again) == 1 && again[0].Retries == jobs[0].Retries, "after its lease was ended, a poll got %v", again)
	})
	require.Empty(t, w.failures)
}

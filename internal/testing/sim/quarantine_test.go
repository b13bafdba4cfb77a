package sim

import (
	"bytes"
	"fmt"
	"runtime/debug"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	interpreter "github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/shardhost"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// plantedBugs has the ids of the processes whose element "fatal" panics as it is entered, and "fatal-end" as it is left.
// An instance with the business id "sound" is spared.
var plantedBugs sync.Map

func init() {
	interpreter.Planted = func(inst *interpreter.Instance, e *bpmn.Element, leaving bool) {
		if e.ID != map[bool]string{false: "fatal", true: "fatal-end"}[leaving] || inst.BusinessID == "sound" {
			return
		}
		// A node survives the panic of an estimate, but a test does not; see bookkeeping.Survive.
		if _, isPlanted := plantedBugs.Load(inst.Model.ID); isPlanted && !bytes.Contains(debug.Stack(), []byte("DryRunTimer")) {
			panic("a planted bug")
		}
	}
}

// A plantedCase leads the instances of a process into a bug. In its sketches, ID stands for that process.
type plantedCase struct {
	sketch, parent string
	// begin starts one instance with some variables. It is a start by request unless it is set.
	begin func(w *world, id, variables string)
	// strike, if set, follows once all have been started.
	strike func(w *world, boxes []string)
}

const fatalTask = "fatal: scriptTask; script done =true\n"

var plantedCases = map[string]plantedCase{
	"start": {sketch: fatalTask + "start -> fatal -> end"},
	"result": {sketch: "fatal-end: serviceTask; job doomed\nstart -> fatal-end -> end", strike: func(w *world, boxes []string) {
		var jobs []*api.Job
		for len(jobs) < len(boxes) {
			jobs = append(jobs, w.activate("doomed", len(boxes))...)
		}
		all(w, jobs, func(job *api.Job) { w.mustDo(completionOf(job)) })
	}},
	"timer": {sketch: fatalTask + "nap: intermediateCatchEvent; duration PT10S\nstart -> nap -> fatal -> end"},
	"message": {sketch: "fatal-end: receiveTask; message doom =box\nstart -> fatal-end -> end", strike: func(w *world, boxes []string) {
		all(w, boxes, func(box string) { w.mustDo(publicationOf("doom", box)) })
	}},
	"signal": {sketch: "fatal-end: intermediateCatchEvent; signal doom\nstart -> fatal-end -> end", strike: func(w *world, _ []string) {
		w.mustDo(&api.Request{Op: &api.Request_Broadcast{Broadcast: &api.Broadcast{Name: "doom"}}})
	}},
	"message-start": {sketch: fatalTask + "start: startEvent; message doom\nstart -> fatal -> end", begin: func(w *world, _, _ string) {
		w.mustDo(publicationOf("doom", w.fresh("key")))
	}},
	"child": {sketch: fatalTask + "start -> fatal -> end", parent: "nap: intermediateCatchEvent; duration PT10S\ncall: callActivity; call ID\nstart -> nap -> call -> end"},
}

func (w *world) mustDo(req *api.Request) {
	response := w.command(req)
	w.must(response.Code == api.Code_OK, "%v got %v", req, response)
}

// deployBug deploys a process with a bug, and returns its id and the function that mends the bug.
func (w *world) deployBug(t *testing.T, sketch string) (id string, mend func()) {
	w.expectsPanics = true
	id = strings.ReplaceAll(t.Name(), "/", "-")
	plantedBugs.Store(id, true)
	w.deploy(sketched(id, sketch))
	return id, func() { plantedBugs.Delete(id) }
}

// instancesOf describes all the instances of a process.
func (w *world) instancesOf(id string) (found []*api.Instance) {
	for key := range w.list() {
		if i := w.describe(uint64(key)); i.GetSummary().GetDefinition().GetProcessId() == id {
			found = append(found, i)
		}
	}
	return found
}

func isInQuarantine(i *api.Instance) bool {
	return len(i.Waits) == 1 && i.Waits[0].Name == "ENGINE_PANIC"
}

// watchOthers reads some instances in turn until stop is called, which returns the longest wait for one of them.
func (w *world) watchOthers(others []*record.Call) (stop func() time.Duration) {
	var longest time.Duration
	watchers := taskGroup{scheduler: &w.scheduler}
	stopped := false
	watchers.spawn(func() {
		for n := 0; !stopped; n++ {
			began := w.now
			w.mustKeep(others[n%len(others):][:1])
			longest = max(longest, w.now-began)
			w.sleep(20 * time.Millisecond)
		}
	})
	return func() time.Duration {
		stopped = true
		w.eventually(time.Minute, watchers.idle)
		return longest
	}
}

func TestAPanicInAStepCostsOnlyItsInstancesAndLosesNoInput(t *testing.T) {
	t.Parallel()
	for name, c := range plantedCases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			boxes := make([]string, map[bool]int{false: 30, true: 1000}[name == "timer"])
			var longestWait time.Duration
			runScript(t, reliablePlan(*firstSeed, 3), func(w *world) {
				others := w.startWaiters()
				id, mend := w.deployBug(t, c.sketch)
				root := id
				if c.parent != "" {
					root = "parent"
					w.deploy(sketched(root, strings.ReplaceAll(c.parent, "ID", id)))
				}
				for n := range boxes {
					boxes[n] = w.fresh("box")
				}
				stop := w.watchOthers(others)
				all(w, boxes, func(box string) {
					variables := fmt.Sprintf(`{"box":%q}`, box)
					if c.begin != nil {
						c.begin(w, root, variables)
					} else {
						w.startWith(root, variables)
					}
				})
				if c.strike != nil {
					c.strike(w, boxes)
				}
				w.sleep(20 * time.Second)
				mustBeHeld := func() {
					held := w.instancesOf(id)
					w.must(len(held) == len(boxes), "there are %d instances", len(held))
					for _, i := range held {
						w.must(isInQuarantine(i), "instance %d waits for %v", i.Summary.InstanceKey, i.Waits)
					}
				}
				mustBeHeld()
				longestWait = stop()

				// To resolve the incidents too early does no harm.
				w.mustComplete(w.createBatch("early", planFor(api.BatchPlan_RESOLVE_INCIDENT, id)), len(boxes), 0)
				w.sleep(20 * time.Second)
				mustBeHeld()

				// A mended build replays the same log to the same rows.
				mend()
				w.stop(record.Kill, w.nodes[0])()
				w.awaitReady()
				mustBeHeld()
				w.mustComplete(w.createBatch("mended", planFor(api.BatchPlan_RESOLVE_INCIDENT, id)), len(boxes), 0)
				w.sleep(20 * time.Second)
				ended := w.instancesOf(root)
				w.must(len(ended) == len(boxes), "%d instances are left", len(ended))
				for _, i := range ended {
					w.must(i.Summary.State == api.State_COMPLETED, "an instance is %v", i)
				}
				for _, g := range w.groups() {
					w.compareReplicas(g)
				}
			})
			require.Less(t, longestWait, 5*time.Second)
		})
	}
}

func TestOnePanicLeavesTheOtherInstancesOfItsProcessAlone(t *testing.T) {
	t.Parallel()
	runScript(t, reliablePlan(*firstSeed, 3), func(w *world) {
		id, _ := w.deployBug(t, plantedCases["start"].sketch)
		w.must(isInQuarantine(w.describe(w.startWith(id, "{}"))), "the instance has no incident")
		for range 30 {
			key := w.command(&api.Request{Op: &api.Request_Start{Start: &api.Start{ProcessId: id, BusinessId: "sound"}}}).Key
			w.must(w.describe(key).Summary.State == api.State_COMPLETED, "instance %d has been stopped for another's panic", key)
		}
	})
}

// The absent replica may have a mended build, and may have answered clients beyond the entry.
func TestAQuarantineWaitsForAReplicaThatIsDown(t *testing.T) {
	t.Parallel()
	runScript(t, reliablePlan(*firstSeed, 3), func(w *world) {
		id, _ := w.deployBug(t, plantedCases["timer"].sketch)
		key := w.startWith(id, "{}")
		restart := w.stop(record.Kill, w.nodes[2])
		w.sleep(time.Minute)
		w.awaitHalt(time.Second, w.shardOf(record.Key(key)).id, w.nodes[:2])
		restart()
		w.awaitReady()
		w.must(isInQuarantine(w.describe(key)), "the instance has no incident")
	})
}

// A sound build has applied the entry and answered clients beyond it, and only then the nodes get a build with a bug.
func TestNoQuarantineRewritesWhatHasBeenAnswered(t *testing.T) {
	t.Parallel()
	runScript(t, reliablePlan(*firstSeed, 3), func(w *world) {
		id, mend := w.deployBug(t, fatalTask+"pay: serviceTask; job pay\nstart -> fatal -> pay -> end")
		changeBuild := func(change func()) {
			var restarts []func()
			for _, n := range w.nodes {
				restarts = append(restarts, w.stop(record.Kill, n))
			}
			change()
			for _, restart := range restarts {
				restart()
			}
		}
		mend()
		key := w.startWith(id, "{}")
		w.mustDo(completionOf(w.activate("pay", 1)[0]))
		shard := w.shardOf(record.Key(key)).id

		changeBuild(func() { plantedBugs.Store(id, true) })
		w.sleep(time.Minute)
		whyNotReady := w.awaitHalt(time.Second, shard, w.nodes)
		w.must(strings.Contains(whyNotReady, "may have been applied before"), "%q does not warn of a loss", whyNotReady)

		changeBuild(mend)
		w.awaitReady()
		w.must(w.describe(key).Summary.State == api.State_COMPLETED, "the completion of the job has been lost")
	})
}

func TestARequestThatPanicsOutsideAnyStepIsNotRun(t *testing.T) {
	t.Parallel()
	runScript(t, reliablePlan(*firstSeed, 3), func(w *world) {
		others := w.startWaiters()
		instance, _ := w.plantBug(lasting)
		stop := w.watchOthers(others)
		var response *api.Response
		for range 3 {
			_, response = w.exchange(w.nodes[0], requestFor(record.Request{Op: record.Cancel, ID: "fatal", Target: record.Key(instance)}))
		}
		w.must(response.Code == api.Code_UNKNOWN && strings.Contains(response.Detail, "made the engine panic"), "the request got %v", response)
		longestWait := stop()
		w.must(longestWait < 5*time.Second, "another instance has waited for %s", longestWait)
	})
}

func TestAViewThatPanicsIsPausedAndItsShardGoesOn(t *testing.T) {
	t.Parallel()
	runScript(t, reliablePlan(*firstSeed, 3), func(w *world) {
		others := w.startWaiters()
		_, shard := w.plantBug(lasting)
		stop := w.watchOthers(others)
		steer := func(n *node, order shardhost.ViewOrder) shardhost.ViewStatus {
			status, _ := await(&w.scheduler, clientTimeout, func(give func(shardhost.ViewStatus)) {
				n.process.engine.SteerView(shard, order, func(status shardhost.ViewStatus, _ error) { give(status) })
			})
			return status
		}
		for _, pauses := range []bool{false, true} {
			all(w, w.nodes, func(n *node) {
				steer(n, shardhost.RebuildView)
				w.sleep(10 * time.Second)
				w.must(steer(n, "").Paused == pauses, "after %d panics, the view on %s is not as it should be", n.panics(), n)
			})
		}
		w.mustKeep(w.startWaiters())
		longestWait := stop()
		w.must(longestWait < 5*time.Second, "another instance has waited for %s", longestWait)
	})
}

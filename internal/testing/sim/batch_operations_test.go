package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/shardhost"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
	"github.com/millrace-io/millrace/internal/transport/router"
)

// stuckModel raises an incident each time that its script runs, and each attempt is costly. So a
// resolution leaves the instance in the filter, and a few hundred take many slices.
const stuckModel = `check: scriptTask; script ok =assert(1, count(for i in 1..2000 return i * i) = 0)
start -> check -> end`

func (w *world) startMany(process string, count int) []uint64 {
	started := make([]uint64, count)
	numbers := make([]int, count)
	for n := range numbers {
		numbers[n] = n
	}
	for first := 0; first < count; first += 50 {
		all(w, numbers[first:min(count, first+50)], func(n int) {
			start := &api.Start{ProcessId: process, Variables: fmt.Appendf(nil, `{"odd":%t}`, n%2 == 1)}
			started[n] = w.sendUntilAnswered(&api.Request{RequestId: w.fresh("id"), Op: &api.Request_Start{Start: start}}, w.nodes...).Key
		})
	}
	return started
}

func planFor(kind api.BatchPlan_Type, process string, more ...*api.Condition) *api.BatchPlan {
	return &api.BatchPlan{Type: kind, Conditions: append(more, textIs(api.FieldProcessID, process))}
}

func (w *world) createBatch(id string, plan *api.BatchPlan) uint64 {
	return w.sendUntilAnswered(&api.Request{RequestId: id, Op: &api.Request_CreateBatch{CreateBatch: plan}}, w.nodes...).GetBatches().Batches[0].Key
}

func (w *world) steerBatch(id string, key uint64, state api.Batch_State) {
	w.sendUntilAnswered(&api.Request{RequestId: id, Op: &api.Request_SteerBatch{SteerBatch: &api.SteerBatch{BatchKey: key, State: state}}}, w.nodes...)
}

// readBatch returns an operation as soon as all shards answer.
func (w *world) readBatch(key uint64) *api.Batch {
	for deadline := w.now + time.Minute; ; {
		found := w.sendUntilAnswered(&api.Request{Op: &api.Request_GetBatches{GetBatches: &api.GetBatches{BatchKey: key}}}, w.nodes...).GetBatches()
		if len(found.Coverage.MissingShards) == 0 {
			return found.Batches[0]
		}
		w.must(w.now < deadline, "shards %v never answer", found.Coverage.MissingShards)
	}
}

func (w *world) awaitBatch(key uint64, done func(*api.Batch) bool) *api.Batch {
	for deadline := w.now + 5*time.Minute; ; w.sleep(5 * time.Millisecond) {
		b := w.readBatch(key)
		if done(b) {
			return b
		}
		w.must(w.now < deadline, "the batch operation is stuck at %v", b)
	}
}

func (w *world) mustComplete(key uint64, completed, failed int) *api.Batch {
	b := w.awaitBatch(key, (*api.Batch).Ended)
	w.must(b.State == api.Batch_COMPLETED && int(b.Completed) == completed && int(b.Failed) == failed, "%d were to change and %d to fail: %v", completed, failed, b)
	return b
}

// eventsOfType counts events in an instance's journal.
func (w *world) eventsOfType(instance uint64, eventType string) (count int) {
	req := &api.Request{Op: &api.Request_GetJournal{GetJournal: &api.GetJournal{InstanceKey: instance, Limit: 10_000}}}
	for _, event := range w.sendUntilAnswered(req, w.nodes...).GetJournal().Events {
		if event.Type == eventType {
			count++
		}
	}
	return count
}

func (w *world) mustEachHave(instances []uint64, eventType string, want func(n int) int) {
	for n, key := range instances {
		got := w.eventsOfType(key, eventType)
		w.must(got == want(n), "instance %d has %s %d times instead of %d", key, eventType, got, want(n))
	}
}

func times(count int) func(int) int { return func(int) int { return count } }

func runScript(t *testing.T, p plan, script func(*world)) {
	w := simulate(t, p, logs(), func(w *world) {
		w.open()
		w.awaitReady()
		script(w)
	})
	require.Empty(t, w.failures)
}

func TestABatchOperationChangesEachInstanceOnceThroughFailoversAndSplits(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-to-5", func(t *testing.T, seed uint64) {
		runScript(t, movingPlan(seed, 3), func(w *world) {
			w.deploy(sketched("stuck", stuckModel))
			stuck := w.startMany("stuck", 600)
			odd := &api.Condition{Field: api.FieldVariables, Variable: "odd", Operands: []*api.Operand{{Text: "true"}}}
			plan := planFor(api.BatchPlan_RESOLVE_INCIDENT, "stuck", odd)
			key := w.createBatch("resolve", plan)
			// mustProgress lets the operation get further, and demands that the next fault still interrupts it.
			completed := uint64(0)
			mustProgress := func() {
				b := w.awaitBatch(key, func(b *api.Batch) bool { return b.Completed > completed || b.Ended() })
				w.must(!b.Ended(), "the operation ended before all faults had struck")
				completed = b.Completed
			}
			suspend := func(id string) {
				w.steerBatch(id, key, api.Batch_SUSPENDED)
				completed = w.readBatch(key).Completed
			}

			mustProgress()
			suspend("first")
			late := w.startMany("stuck", 20)
			w.must(w.createBatch("resolve", plan) == key, "a repeat created another operation")
			shards := len(w.catalog().Shards)
			w.join(2)
			w.settle(time.Minute)
			w.must(len(w.catalog().Shards) > shards, "no shard has split")
			b := w.readBatch(key)
			w.must(b.State == api.Batch_SUSPENDED && b.Completed == completed, "it was suspended at %d, and after the splits is %v", completed, b)

			w.steerBatch("go on", key, api.Batch_ACTIVE)
			mustProgress()
			restart := w.stopAll(record.Reboot, w.nodes...)
			w.sleep(time.Second)
			restart()
			w.steerBatch("first", key, api.Batch_SUSPENDED) // This is a repeat, and must not suspend it again.
			w.mustComplete(key, len(stuck)/2, 0)
			w.mustEachHave(stuck, "INCIDENT_RESOLVED", func(n int) int { return n % 2 })
			w.mustEachHave(late, "INCIDENT_RESOLVED", times(0))
		})
	})
}

// Operations follow one another without a pause, so that every hand-over and every kill interrupts one.
func TestBatchOperationsRunWhileNodesJoinAndDie(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-to-5", func(t *testing.T, seed uint64) {
		runScript(t, movingPlan(seed, 3), func(w *world) {
			w.deploy(sketched("stuck", "check: scriptTask; script ok =assert(1, false)\nstart -> check -> end"))
			stuck := w.startMany("stuck", 40)
			faults := taskGroup{scheduler: &w.scheduler}
			faults.spawn(func() {
				w.join(2)
				for range 3 {
					w.sleep(w.between(time.Second, 3*time.Second))
					restart := w.stop(record.Kill, w.anyNode())
					w.sleep(w.between(time.Second, 3*time.Second))
					restart()
				}
				w.settle(2 * time.Minute)
			})
			rounds := 0
			for ; !faults.idle(); rounds++ {
				w.mustComplete(w.createBatch(w.fresh("id"), planFor(api.BatchPlan_RESOLVE_INCIDENT, "stuck")), len(stuck), 0)
			}
			w.must(len(w.catalog().Shards) > 3, "no shard has split")
			w.mustEachHave(stuck, "INCIDENT_RESOLVED", times(rounds))
		})
	})
}

func TestABatchDoesNotMoveATokenThatIsTerminating(t *testing.T) {
	t.Parallel()
	runScript(t, reliablePlan(1, 3), func(w *world) {
		w.deploy(sketched("claim", "approve: userTask; with userTask; listen canceling unserved\npay: serviceTask; job unserved\nstart -> approve -> pay"))
		instances := w.startMany("claim", 3)
		move := planFor(api.BatchPlan_MODIFY_PROCESS_INSTANCE, "claim")
		move.Mappings = []*api.ElementMapping{{SourceId: "approve", TargetId: "pay"}}
		w.mustComplete(w.createBatch(w.fresh("id"), move), 3, 0)
		w.mustComplete(w.createBatch(w.fresh("id"), move), 0, 0)
		w.mustEachHave(instances, "JOB_CREATED", times(2)) // One is the listener's.
	})
}

func TestABatchMovesOnlyTheRunningTokensOfAnElement(t *testing.T) {
	t.Parallel()
	runScript(t, reliablePlan(1, 3), func(w *world) {
		w.deploy(sketched("claim", `
check: serviceTask; job unserved
review: subProcess; each n =[1,2]
  approve: userTask; with userTask; listen canceling unserved
  inner-start -> approve
pay: serviceTask; job unserved
start -> check -> review -> pay
start -> review`))
		instances := w.startMany("claim", 3)
		move := planFor(api.BatchPlan_MODIFY_PROCESS_INSTANCE, "claim")
		move.Mappings = []*api.ElementMapping{{SourceId: "check", TargetId: "review"}, {SourceId: "review", TargetId: "pay"}}
		// The second operation finds one review that runs and one that is terminating.
		for _, changed := range []int{3, 3, 0} {
			w.mustComplete(w.createBatch(w.fresh("id"), move), changed, 0)
		}
		w.mustEachHave(instances, "JOB_CREATED", times(1+4+2)) // Four are the listeners'.
	})
}

func TestEveryKindOfBatchOperation(t *testing.T) {
	t.Parallel()
	runScript(t, reliablePlan(1, 3), func(w *world) {
		const model = "first: serviceTask; job unserved\nsecond: serviceTask; job unserved\nstart -> first -> second -> end"
		w.deploy(sketched("two", model))
		instances := w.startMany("two", 30)
		run := func(plan *api.BatchPlan, completed, failed int) *api.Batch {
			return w.mustComplete(w.createBatch(w.fresh("id"), plan), completed, failed)
		}

		move := planFor(api.BatchPlan_MODIFY_PROCESS_INSTANCE, "two")
		move.Mappings = []*api.ElementMapping{{SourceId: "first", TargetId: "second"}}
		w.must(run(move, 30, 0).Expected == 30, "the index did not count the instances")
		run(move, 0, 0)

		migration := planFor(api.BatchPlan_MIGRATE_PROCESS_INSTANCE, "two")
		migration.DefinitionKey = w.deploy(sketched("two", strings.ReplaceAll(model, "second", "last"))).Definitions[0].Key
		failures := run(migration, 0, 30).Failures
		w.must(len(failures) > 0 && strings.Contains(failures[0].Detail, "second"), "the failures do not name the unmapped element: %v", failures)
		migration.Mappings = []*api.ElementMapping{{SourceId: "second", TargetId: "last"}}
		run(migration, 30, 0)
		w.mustEachHave(instances, "INSTANCE_MIGRATED", times(1))

		erase := func(key uint64) *api.Request {
			return &api.Request{RequestId: "erase", Op: &api.Request_Erase{Erase: &api.Erase{InstanceKey: key}}}
		}
		_, response := w.ask(erase(instances[0]))
		w.must(response.Code == api.Code_INVALID_STATE, "erasing an active instance gave %v", response)
		run(planFor(api.BatchPlan_DELETE_PROCESS_INSTANCE, "two"), 0, 0)
		run(planFor(api.BatchPlan_CANCEL_PROCESS_INSTANCE, "two"), 30, 0)
		w.mustEachHave(instances, "INSTANCE_TERMINATED", times(1))
		w.sendUntilAnswered(erase(instances[0]), w.nodes...)
		w.sendUntilAnswered(erase(instances[0]), w.nodes...)
		run(planFor(api.BatchPlan_DELETE_PROCESS_INSTANCE, "two"), 29, 0)
		for _, key := range instances {
			_, response = w.ask(&api.Request{Op: &api.Request_GetJournal{GetJournal: &api.GetJournal{InstanceKey: key}}})
			w.must(response.Code == api.Code_NOT_FOUND, "an erased journal reads as %v", response)
		}
		// The feed would be refused if it took the erased events for lost.
		w.sendUntilAnswered(&api.Request{Op: &api.Request_ReadFeed{ReadFeed: new(api.ReadFeed)}}, w.nodes...)

		w.createBatch("taken", move)
		_, response = w.ask(&api.Request{RequestId: "taken", Op: &api.Request_CreateBatch{CreateBatch: migration}})
		w.must(response.Code == api.Code_REQUEST_ID_REUSED, "a reused request id gave %v", response)
	})
}

func TestACancelledBatchOperationChangesNoMore(t *testing.T) {
	t.Parallel()
	runScript(t, reliablePlan(1, 3), func(w *world) {
		w.deploy(sketched("stuck", stuckModel))
		stuck := w.startMany("stuck", 200)
		key := w.createBatch("resolve", planFor(api.BatchPlan_RESOLVE_INCIDENT, "stuck"))
		w.awaitBatch(key, func(b *api.Batch) bool { return b.Completed > 0 })
		w.steerBatch("cancel", key, api.Batch_CANCELED)
		b := w.readBatch(key)
		w.sleep(5 * time.Second)
		resolved := 0
		for _, instance := range stuck {
			resolved += w.eventsOfType(instance, "INCIDENT_RESOLVED")
		}
		w.must(b.State == api.Batch_CANCELED && resolved == int(b.Completed) && resolved < len(stuck), "%d were resolved after %v", resolved, b)
		response := w.command(&api.Request{Op: &api.Request_SteerBatch{SteerBatch: &api.SteerBatch{BatchKey: key, State: api.Batch_ACTIVE}}})
		w.must(response.Code == api.Code_INVALID_STATE, "resuming it gave %v", response)
	})
}

func TestABatchTotalLeavesOutTheInstancesThatStartLater(t *testing.T) {
	t.Parallel()
	runScript(t, movingPlan(1, 3), func(w *world) {
		steerViews := func(order shardhost.ViewOrder) {
			for _, n := range w.nodes {
				for _, shard := range w.layout().Shards {
					if n.process != nil {
						n.process.engine.SteerView(uint64(shard.ID), order, func(shardhost.ViewStatus, error) {})
					}
				}
			}
		}
		w.deploy(sketched("waiting", "wait: serviceTask; job unserved\nstart -> wait -> end"))
		steerViews(shardhost.PauseView) // The first slices have to wait.
		w.startMany("waiting", 50)
		key := w.createBatch("suspend", planFor(api.BatchPlan_SUSPEND_PROCESS_INSTANCE, "waiting"))
		w.startMany("waiting", 50)
		steerViews(shardhost.ResumeView)
		b := w.mustComplete(key, 50, 0)
		w.must(b.Expected == 50, "the total is %d", b.Expected)
	})
}

func TestOfTwoBatchOperationsUnderOneIDOnlyOneRuns(t *testing.T) {
	t.Parallel()
	runScript(t, reliablePlan(1, 3), func(w *world) {
		processes := []string{"left", "right"}
		var started [2][]uint64
		for n, id := range processes {
			w.deploy(sketched(id, "wait: serviceTask; job unserved\nstart -> wait -> end"))
			started[n] = w.startMany(id, 20)
		}
		var answers [2]*api.Response
		all(w, []int{0, 1}, func(n int) {
			plan := planFor(api.BatchPlan_CANCEL_PROCESS_INSTANCE, processes[n])
			_, answers[n] = w.exchange(w.nodes[n], &api.Request{RequestId: "clean-up", Op: &api.Request_CreateBatch{CreateBatch: plan}})
		})
		winner := 0
		if answers[0].Code != api.Code_OK {
			winner = 1
		}
		w.must(answers[winner].Code == api.Code_OK && answers[1-winner].Code == api.Code_REQUEST_ID_REUSED, "the answers are %v", answers)
		w.mustComplete(answers[winner].GetBatches().Batches[0].Key, 20, 0)
		w.mustEachHave(started[1-winner], "INSTANCE_TERMINATED", times(0))
	})
}

// The request takes several steps. Its node is cut off during the first, and again during one of the later ones.
func TestANodeThatIsCutOffGivesUpANewBatchOperationInTime(t *testing.T) {
	t.Parallel()
	runScript(t, reliablePlan(1, 3), func(w *world) {
		w.deploy(sketched("idle", "wait: serviceTask; job unserved\nstart -> wait -> end"))
		via := w.nodes[:1]
		defer w.slowLinks(via[0], 300*time.Millisecond)()
		unknown := 0
		for inTouch := time.Second; inTouch < 4*time.Second; inTouch += 300 * time.Millisecond {
			w.sleep(20 * time.Second)
			request := &api.Request{RequestId: inTouch.String(), Op: &api.Request_CreateBatch{CreateBatch: planFor(api.BatchPlan_CANCEL_PROCESS_INSTANCE, "idle")}}
			cutOff := func(lasting time.Duration) {
				defer w.sever(via, w.others(via...))()
				w.sleep(lasting)
			}
			all(w, []func(){
				func() {
					cutOff(2200 * time.Millisecond)
					w.sleep(inTouch)
					cutOff(10 * time.Second)
				},
				func() {
					began := w.now
					_, answer := w.exchange(via[0], request)
					w.must(w.now-began < router.Timeout+500*time.Millisecond, "the answer %v came after %v", answer, w.now-began)
					if answer.Code == api.Code_UNKNOWN {
						unknown++
					}
				},
			}, func(f func()) { f() })
		}
		w.must(unknown > 0, "no request got as far as its write")
	})
}

// The shard that logs an operation first may end its part, and so redact its plan, before the node has read that back.
func TestAnErasureByDataReachesEveryShardHoweverSoonTheFirstIsDone(t *testing.T) {
	t.Parallel()
	runScript(t, reliablePlan(1, 3), func(w *world) {
		w.deploy(sketched("brief", "start -> end"))
		odd := textIs(api.FieldVariables, "true")
		odd.Variable = "odd"
		erasure := &api.Request_CreateBatch{CreateBatch: planFor(api.BatchPlan_DELETE_PROCESS_INSTANCE, "brief", odd)}
		w.slowLinks(w.nodes[0], 100*time.Millisecond)
		for range 8 {
			w.startMany("brief", 20)
			created := w.sendUntilAnswered(&api.Request{RequestId: w.fresh("id"), Op: erasure}, w.nodes[0])
			w.mustComplete(created.GetBatches().Batches[0].Key, 10, 0)
		}
	})
}

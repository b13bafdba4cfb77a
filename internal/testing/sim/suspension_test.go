package sim

import (
	"testing"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

func (w *world) codeOf(req *api.Request) api.Code {
	req.RequestId = w.fresh("id")
	_, response := w.ask(req)
	return response.Code
}

func suspension(key uint64, resume bool) *api.Request {
	return &api.Request{Op: &api.Request_Suspend{Suspend: &api.Suspend{InstanceKey: key, Resume: resume}}}
}

func (w *world) takeJobs(jobType string) []*api.Job {
	ask := &api.ActivateJobs{Type: jobType, Timeout: 3_600_000, MaxJobs: 10, RequestTimeout: 2000}
	return w.sendUntilAnswered(&api.Request{Op: &api.Request_ActivateJobs{ActivateJobs: ask}}, w.nodes...).GetJobs().GetJobs()
}

func TestASuspendedInstanceTakesItsInputsAndLetsNothingOut(t *testing.T) {
	t.Parallel()
	runScript(t, reliablePlan(1, 3), func(w *world) {
		w.deploy(sketched("held", `fork: parallelGateway
hold: intermediateCatchEvent; duration PT20S
engrave: serviceTask; job engrave
polish: serviceTask; job polish
hear: intermediateCatchEvent; message go ="key"
tell: intermediateThrowEvent; signal polished
listen: intermediateCatchEvent; signal all-clear
start -> fork -> hold -> end
fork -> engrave -> end
fork -> polish -> tell -> end
fork -> hear -> listen -> end`))
		key := w.startMany("held", 1)[0]
		mustHave := func(eventType string, want int) { w.mustEachHave([]uint64{key}, eventType, times(want)) }
		leased := w.takeJobs("polish")

		w.must(w.codeOf(suspension(key, true)) == api.Code_INVALID_STATE, "an active instance can be resumed")
		w.command(suspension(key, false))
		w.command(suspension(key, true))
		w.must(len(leased) == 1 && len(w.takeJobs("polish")) == 0, "a suspension has ended a lease")

		w.command(suspension(key, false))
		w.must(w.codeOf(suspension(key, false)) == api.Code_INVALID_STATE, "an instance can be suspended twice")
		message := w.command(publication("go", "key", 0)).Key
		w.command(&api.Request{Op: &api.Request_CompleteJob{CompleteJob: &api.CompleteJob{JobKey: leased[0].Key}}})
		w.stopAll(record.Reboot, w.nodes...)()
		w.sleep(time.Minute)
		w.must(w.describe(key).Summary.State == api.State_SUSPENDED, "it is %v", w.describe(key).Summary)
		w.must(len(w.takeJobs("engrave")) == 0, "a suspended instance's job was handed out")
		w.must(w.messageState(message) == api.MessageStatus_DELIVERED, "its message is %v", w.messageStatus(message))
		mustHave("MESSAGE_RECEIVED", 1)
		mustHave("JOB_COMPLETED", 1)
		w.command(&api.Request{Op: &api.Request_Broadcast{Broadcast: &api.Broadcast{Name: "all-clear"}}})
		mustHave("SIGNAL_RECEIVED", 1)
		mustHave("ELEMENT_HELD", 1)
		mustHave("SIGNAL_THROWN", 0)
		mustHave("TIMER_FIRED", 0)

		w.command(suspension(key, true))
		mustHave("SIGNAL_THROWN", 1)
		w.command(&api.Request{Op: &api.Request_CompleteJob{CompleteJob: &api.CompleteJob{JobKey: w.takeJobs("engrave")[0].Key}}})
		w.sleep(time.Second)
		mustHave("TIMER_FIRED", 1)
		mustHave("INSTANCE_COMPLETED", 1)
	})
}

func TestASuspendedInstanceCompletesOnlyOnceItIsResumed(t *testing.T) {
	t.Parallel()
	runScript(t, reliablePlan(1, 3), func(w *world) {
		w.deploy(sketched("held", "polish: serviceTask; job polish\nstart -> polish"))
		key := w.startMany("held", 1)[0]
		leased := w.takeJobs("polish")
		w.command(suspension(key, false))
		w.command(&api.Request{Op: &api.Request_CompleteJob{CompleteJob: &api.CompleteJob{JobKey: leased[0].Key}}})
		w.stopAll(record.Reboot, w.nodes...)()
		w.sleep(time.Minute)
		w.must(w.describe(key).Summary.State == api.State_SUSPENDED, "it is %v", w.describe(key).Summary)

		w.command(suspension(key, true))
		w.sleep(time.Second)
		w.mustEachHave([]uint64{key}, "INSTANCE_COMPLETED", times(1))
	})
}

func (w *world) suspendProcess(id string, resume bool) *api.Batch {
	op := &api.SuspendProcess{ProcessId: id, Resume: resume, IncludeInstances: true}
	changed := w.sendUntilAnswered(&api.Request{RequestId: w.fresh("id"), Op: &api.Request_SuspendProcess{SuspendProcess: op}}, w.nodes...)
	return w.awaitBatch(changed.GetDeployment().BatchKey, (*api.Batch).Ended)
}

// countAll returns the counts of the only definition that has instances, and the position of all shards together.
func (w *world) countAll() (_ *api.DefinitionCount, changes uint64) {
	for {
		counts := w.sendUntilAnswered(&api.Request{Op: &api.Request_Count{Count: new(api.Count)}}, w.nodes...).GetCounts()
		if len(counts.Coverage.MissingShards) == 0 {
			for _, progress := range counts.Coverage.Position {
				changes += progress.Change
			}
			return counts.Definitions[0], changes
		}
	}
}

func TestSuspendingAProcessStopsARunawayThroughFailoversAndSplits(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-to-5", func(t *testing.T, seed uint64) {
		runScript(t, movingPlan(seed, 3), func(w *world) {
			// Each instance calls another at once, and loops beside that.
			w.deploy(sketched("runaway", `fork: parallelGateway
pause: intermediateCatchEvent; duration PT0.05S
again: callActivity; call runaway
nap: intermediateCatchEvent; duration PT2S
start -> fork -> pause -> again -> end
fork -> nap -> nap`))
			w.startMany("runaway", 3)
			w.sleep(3 * time.Second)
			restart := w.stop(record.Reboot, w.anyNode())
			w.suspendProcess("runaway", false)
			restart()
			w.sleep(15 * time.Second)
			stopped, changes := w.countAll()
			w.must(stopped.Active > 20 && stopped.Suspended == stopped.Active, "the runaway is at %v", stopped)
			w.sleep(10 * time.Second)
			_, later := w.countAll()
			w.must(later == changes, "the journals have grown in %d commits since", later-changes)

			w.join(2)
			w.settle(time.Minute)
			for range 20 {
				code := w.codeOf(&api.Request{Op: &api.Request_Start{Start: &api.Start{ProcessId: "runaway"}}})
				w.must(code == api.Code_INVALID_STATE, "a start of a suspended process gets %v", code)
			}
			b := w.suspendProcess("runaway", true)
			w.sleep(time.Second)
			resumed, _ := w.countAll()
			w.must(b.Completed == stopped.Active && resumed.Suspended == 0 && resumed.Active > stopped.Active, "%v has made %v into %v", b, stopped, resumed)
			w.suspendProcess("runaway", false)
		})
	})
}

func TestAnIDIsScopedByTheProcessOrInstanceOfItsBatch(t *testing.T) {
	t.Parallel()
	runScript(t, reliablePlan(1, 3), func(w *world) {
		seen := map[uint64]bool{}
		for _, id := range []string{"a", "b"} {
			w.deploy(sketched(id, "work: serviceTask; job work\nstart -> work"))
			key := w.startMany(id, 1)[0]
			suspend := func(resume bool) *api.Request {
				return &api.Request{RequestId: "ticket", Op: &api.Request_SuspendProcess{SuspendProcess: &api.SuspendProcess{ProcessId: id, Resume: resume, IncludeInstances: true}}}
			}
			for range 2 {
				own := &api.Condition{Field: api.FieldInstanceKey, Operands: []*api.Operand{{Number: int64(key)}}}
				plan := &api.BatchPlan{Type: api.BatchPlan_RESOLVE_INCIDENT, Conditions: []*api.Condition{own}, ForInstance: key}
				resolved := w.sendUntilAnswered(&api.Request{RequestId: "ticket", Op: &api.Request_CreateBatch{CreateBatch: plan}}, w.nodes...)
				suspended := w.sendUntilAnswered(suspend(false), w.nodes...)
				w.must(resolved.Code == api.Code_OK && suspended.Code == api.Code_OK, "%s got %v and %v", id, resolved, suspended)
				seen[resolved.GetBatches().Batches[0].Key] = true
				seen[suspended.GetDeployment().BatchKey] = true
			}
			_, other := w.exchange(w.nodes[0], suspend(true))
			w.must(other.Code == api.Code_REQUEST_ID_REUSED, "other content for %s got %v", id, other)
		}
		w.must(len(seen) == 4, "four requests and their repeats have made %d operations", len(seen))
	})
}

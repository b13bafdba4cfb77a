package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// P9 says that a request needs only the shards of what it addresses or moves. Each instance, key and
// signal name here has a shard of its own where it matters, so the counts are exact, and the same at any size.
func TestARequestTouchesAsFewShardsInALargeClusterAsInASmallOne(t *testing.T) {
	t.Parallel()
	for _, size := range []struct{ nodes, cores int }{{6, 2}, {63, 16}} {
		shards := size.nodes * size.cores
		t.Run(fmt.Sprint(shards, " shards"), func(t *testing.T) {
			t.Parallel()
			p := reliablePlan(*firstSeed, size.nodes)
			p.cores = uint32(size.cores)
			p.sizes.CompareEvery = time.Hour // A comparison of the replicas is a log entry.
			w := simulate(t, p, logs(), func(w *world) {
				w.must(w.eventually(time.Minute, func() bool { return len(w.catalog().Shards) == shards }), "no cluster of %d shards is founded", shards)
				w.awaitReady()
				f := footprints{world: w, t: t}
				for _, requests := range []func(){f.ofDeployments, f.ofAnInstance, f.ofMessages, f.ofSignals, f.ofLookUps} {
					requests()
				}
				f.expect("a search, which P9 exempts", shards, &api.Request{Op: &api.Request_Search{Search: &api.Search{Limit: 1}}})
			})
			require.Empty(t, w.failures)
		})
	}
}

// footprints counts the shards that serve a call or log an entry because of a request.
type footprints struct {
	*world
	t     *testing.T
	names int
}

// apart returns a name whose shard is not that of any of the last eleven.
func (f *footprints) apart() string {
	f.names++
	return f.boxWhere(func(g group) bool { return int(g.id)%12 == f.names%12 })
}

// activity waits for the last request's envelopes, and then adds up each shard's counters.
func (f *footprints) activity() map[uint64]uint64 {
	f.sleep(100 * time.Millisecond)
	sums := map[uint64]uint64{}
	all(f.world, f.nodes, func(n *node) {
		health, _ := n.health()
		for _, r := range health.Replicas {
			sums[r.Group] += r.Calls + r.Applied
		}
	})
	delete(sums, f.catalog().Catalog.Id)
	return sums
}

func (f *footprints) expect(what string, shards int, req *api.Request) *api.Response {
	return f.expectCode(api.Code_OK, what, shards, req)
}

func (f *footprints) expectCode(code api.Code, what string, shards int, req *api.Request) *api.Response {
	before := f.activity()
	response := f.command(req)
	f.must(response.Code == code, "%s got %v", what, response)
	touched := 0
	for shard, sum := range f.activity() {
		if sum != before[shard] {
			touched++
		}
	}
	if touched != shards {
		f.t.Errorf("%s touches %d shards, not %d", what, touched, shards)
	}
	return response
}

func deploymentOf(resources ...*api.Resource) *api.Request {
	return &api.Request{Op: &api.Request_Deploy{Deploy: &api.Deploy{Resources: resources}}}
}

func (f *footprints) ofDeployments() {
	// Whatever else is deployed must make no difference, so these can catch any name.
	f.deploy(
		sketched("anything", "read: receiveTask; message =name =box\nhear: intermediateCatchEvent; signal =name\nstart -> read -> hear"),
		sketched("summoned", "start: startEvent; message summons\nstart -> end"))
	f.expect("the deployment of plain models", 0, deploymentOf(
		sketched("parcel", "pack: serviceTask; job pack\npaid: receiveTask; message paid =box\nstart -> pack -> paid"),
		sketched("invoice", "paid: receiveTask; message paid =box\nstart -> paid"),
		sketched("ledger", "paid: receiveTask; message paid =box\nstart -> paid"),
		sketched("listener", "hear: intermediateCatchEvent; signal =box\nstart -> hear"),
		sketched("herald", "shout: endEvent; signal =box\nstart -> shout"),
		sketched("caller", "call: callActivity; call parcel\nstart -> call"),
		sketched("quote", "fee: businessRuleTask; with calledDecision decisionId fee resultVariable fee\nstart -> fee"),
		sketched("claim", "fill: userTask; with userTask; with formDefinition formId claim\nstart -> fill")))
	f.expect("the deployment of a decision", 0, deploymentOf(feeFile(1)))
	f.expect("the deployment of a form", 0, deploymentOf(&api.Resource{Name: "claim.form", Content: []byte(`{"id": "claim"}`)}))
}

func (w *world) jobOf(instance uint64) *api.Job {
	return &api.Job{Key: uint64(w.eventsOf(instance, record.JobCreated)[0].Key)}
}

func cancellation(instance uint64) *api.Request {
	return &api.Request{Op: &api.Request_Cancel{Cancel: &api.Cancel{InstanceKey: instance}}}
}

func (f *footprints) ofAnInstance() {
	key := f.expect("a start", 1, startAt("parcel", f.apart(), f.apart())).Key
	job := f.jobOf(key)
	f.expect("a read of an instance", 1, &api.Request{Op: &api.Request_GetInstance{GetInstance: &api.GetInstance{InstanceKey: key}}})
	f.expect("a read of a journal", 1, &api.Request{Op: &api.Request_GetJournal{GetJournal: &api.GetJournal{InstanceKey: key}}})
	f.expect("a read of a view", 1, &api.Request{Op: &api.Request_GetView{GetView: &api.GetView{InstanceKey: key, MinVersion: 1}}})
	f.expect("a change of variables", 1, &api.Request{Op: &api.Request_SetVariables{SetVariables: &api.SetVariables{ScopeKey: key, Variables: []byte(`{"a":1}`)}}})
	f.expect("a job's failure", 1, &api.Request{Op: &api.Request_FailJob{FailJob: &api.FailJob{JobKey: job.Key, Retries: 1}}})
	f.expect("a suspension", 1, suspension(key, false))
	f.expect("a resumption", 1, suspension(key, true))
	f.expect("a message to an instance's key", 1, &api.Request{Op: &api.Request_SendMessage{SendMessage: &api.SendMessage{InstanceKey: key, Name: "other"}}})
	f.expect("a job's result that opens a wait", 2, completionOf(job))
	f.expect("a cancellation that closes a wait", 2, cancellation(key))
	f.expect("an erasure", 1, &api.Request{Op: &api.Request_Erase{Erase: &api.Erase{InstanceKey: key}}})
}

func (f *footprints) ofMessages() {
	mustReach := func(message uint64, takers ...string) {
		f.must(slices.Equal(slices.Sorted(slices.Values(f.takersOf(message))), takers), "a message is %v", f.messageStatus(message))
	}
	box := f.apart()
	early := f.expect("a publication before its wait", 1, publication("paid", box, time.Hour)).Key
	f.expect("the status of a buffered message", 1, statusRead(early))
	f.expect("a start that takes a buffered message", 2, startAt("invoice", f.apart(), box))
	mustReach(early, "invoice")

	box = f.apart()
	f.expect("a start that opens a wait", 2, startAt("invoice", f.apart(), box))
	mustReach(f.expect("a publication that one of several processes waits for", 2, publication("paid", box, 0)).Key, "invoice")
	f.command(startAt("invoice", f.apart(), box))
	f.command(startAt("ledger", f.apart(), box))
	mustReach(f.expect("a publication that two processes wait for", 3, publication("paid", box, 0)).Key, "invoice", "ledger")
	f.expectCode(api.Code_NOT_FOUND, "a correlation with no taker", 1, correlation("paid", box))
	f.command(startAt("invoice", f.apart(), box))
	mustReach(f.expect("a correlation", 2, correlation("paid", box)).Key, "invoice")

	expired := f.expect("a publication with no taker", 1, publication("paid", box, 0)).Key
	status := f.expect("the status of an expired message", 1, statusRead(expired)).GetMessage()
	f.must(status.State == api.MessageStatus_EXPIRED, "a message is %v", status)
	mustReach(f.expect("a publication that starts an instance", 1, publication("summons", box, 0)).Key, "summoned")
}

func (f *footprints) ofSignals() {
	f.expect("a signal with no subscriber", 1, broadcastOf(f.apart(), nil))
	name := f.apart()
	key := f.expect("a start that opens a signal wait", 2, startAt("listener", f.apart(), name)).Key
	signal := f.expect("a signal with one subscriber", 2, broadcastOf(name, nil)).Key
	f.mustHaveEvent(record.Key(key), record.SignalReceived)
	f.expect("the status of a signal", 1, &api.Request{Op: &api.Request_GetSignal{GetSignal: &api.GetSignal{SignalKey: signal}}})

	name = f.apart()
	key = f.command(startAt("listener", f.apart(), name)).Key
	f.expect("a start that throws a signal to one subscriber", 3, startAt("herald", f.apart(), name))
	f.mustHaveEvent(record.Key(key), record.SignalReceived)
}

func (f *footprints) ofLookUps() {
	key := f.expect("a start that calls a child", 1, startAt("caller", f.apart(), f.apart())).Key
	f.mustHaveEvent(record.Key(key), "CHILD_STARTED")
	f.expect("a cancellation that ends a child", 1, cancellation(key))
	f.mustHaveEvent(record.Key(f.expect("a start that needs a decision", 1, startOf("quote")).Key), "DECISION_EVALUATED")
	f.mustHaveEvent(record.Key(f.expect("a start that needs a form", 1, startOf("claim")).Key), "USER_TASK_CREATED")
	f.expect("the deployment of a decision that is in use", 0, deploymentOf(feeFile(2)))
	f.expect("the deployment of a process that is called", 0, deploymentOf(sketched("parcel", "start -> end")))
}

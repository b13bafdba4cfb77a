package features

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"mime/multipart"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/client"
	"github.com/millrace-io/millrace/internal/gateway/zeebepb"
	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
	"github.com/millrace-io/millrace/internal/model/dmn/dmntest"
)

// BenchmarkRequests times what one request does to one instance.
func BenchmarkRequests(b *testing.B) {
	r := newRig(b)
	r.deploySketch("review", "look: userTask; with userTask\nnext: userTask; with userTask\nstart -> look -> next -> end")
	r.deploySketch("work", "pack: serviceTask; job work\nstart -> pack -> end")
	r.deploySketch("listen", "wait: receiveTask; message news =ref\nstart -> wait -> end")
	r.deploySketch("alarm", "wait: intermediateCatchEvent; signal alarm\nstart -> wait -> end")
	for _, in := range inputs {
		r.timeWrites(in.name, in.variables)
		r.timeJobs(in.name, in.variables)
		r.timeReads(in.name, r.start("review", in.variables))
	}
	for _, tasks := range []int{3, 2000} {
		r.timeDeployments(tasks)
	}
}

func (r *rig) timeWrites(input string, doc []byte) {
	r.time("start/"+input, feature{
		rest: func(int64) { r.post("/v2/process-instances", `{"processDefinitionId":"review","variables":%s}`, doc) },
		zeebe: func(int64) {
			r.check(r.zeebe.CreateProcessInstance(r.ctx, &zeebepb.Start{ProcessId: "review", Version: -1, Variables: doc}))
		},
		stream:  func(int64) { r.start("review", doc) },
		command: func(int64) { r.command(doc, "start review --variables @-") },
	})
	r.time("set-variables/"+input, feature{
		prepare: func() int64 { return r.start("review", small) },
		rest: func(key int64) {
			r.call("PUT", fmt.Sprintf("/v2/element-instances/%d/variables", key), "application/json", fmt.Appendf(nil, `{"variables":%s}`, doc))
		},
		zeebe: func(key int64) {
			r.check(r.zeebe.SetVariables(r.ctx, &zeebepb.Assignment{ScopeKey: uint64(key), Variables: doc}))
		},
		stream: func(key int64) {
			r.must(r.stream.SetVariables(r.ctx, client.SetVariablesRequest{ScopeKey: key, Variables: doc}))
		},
		command: func(key int64) { r.command(doc, "variables set %d --variables @-", key) },
	})
	r.time("complete-task/"+input, feature{
		prepare: func() int64 { return r.firstWait(r.start("review", small)) },
		rest:    func(key int64) { r.post(fmt.Sprintf("/v2/user-tasks/%d/completion", key), `{"variables":%s}`, doc) },
		stream: func(key int64) {
			r.must(r.stream.CompleteUserTask(r.ctx, client.CompleteUserTaskRequest{UserTaskKey: key, Variables: doc}))
		},
		command: func(key int64) { r.command(doc, "tasks complete %d --variables @-", key) },
	})
	r.time("cancel/"+input, r.cancellation(func() int64 { return r.start("review", doc) }))
	var ref string
	r.time("publish/"+input, feature{
		prepare: func() int64 {
			ref = rand.Text()
			return r.start("listen", fmt.Appendf(nil, `{"ref":%q}`, ref))
		},
		rest: func(int64) {
			r.post("/v2/messages/publication", `{"name":"news","correlationKey":%q,"variables":%s}`, ref, doc)
		},
		zeebe: func(int64) {
			r.check(r.zeebe.PublishMessage(r.ctx, &zeebepb.Message{Name: "news", CorrelationKey: ref, Variables: doc}))
		},
		stream: func(int64) {
			r.check(r.stream.Publish(r.ctx, client.PublishRequest{Name: "news", CorrelationKey: ref, Variables: doc}))
		},
		command: func(int64) { r.command(doc, "message news --key %s --variables @-", ref) },
	})
	r.time("signal/"+input, feature{
		prepare: func() int64 { return r.start("alarm", small) },
		rest:    func(int64) { r.post("/v2/signals/broadcast", `{"signalName":"alarm","variables":%s}`, doc) },
		zeebe:   func(int64) { r.check(r.zeebe.BroadcastSignal(r.ctx, &zeebepb.Signal{Name: "alarm", Variables: doc})) },
		stream: func(int64) {
			r.check(r.stream.Broadcast(r.ctx, client.BroadcastRequest{Name: "alarm", Variables: doc}))
		},
		command: func(int64) { r.command(doc, "signal alarm --variables @-") },
	})
}

func (r *rig) cancellation(prepare func() int64) feature {
	return feature{
		prepare: prepare,
		rest:    func(key int64) { r.post(fmt.Sprintf("/v2/process-instances/%d/cancellation", key), "{}") },
		zeebe:   func(key int64) { r.check(r.zeebe.CancelProcessInstance(r.ctx, &zeebepb.Key{Key: uint64(key)})) },
		stream:  func(key int64) { r.must(r.stream.Cancel(r.ctx, client.CancelRequest{InstanceKey: key})) },
		command: func(key int64) { r.command(nil, "cancel %d", key) },
	}
}

func (r *rig) timeJobs(input string, doc []byte) {
	const lease = time.Hour
	activate := func() int64 {
		jobs, err := r.stream.ActivateJobs(r.ctx, client.ActivateJobsRequest{Type: "work", Timeout: lease, MaxJobs: 1})
		r.must(err)
		return jobs[0].Key
	}
	r.time("activate-job/"+input, feature{
		prepare: func() int64 { return r.start("work", doc) },
		rest: func(int64) {
			require.Contains(r.B, string(r.post("/v2/jobs/activation", `{"type":"work","timeout":%d,"maxJobsToActivate":1}`, lease.Milliseconds())), "jobKey")
		},
		zeebe: func(int64) {
			replies, err := r.zeebe.ActivateJobs(r.ctx, &zeebepb.Poll{Type: "work", Timeout: lease.Milliseconds(), MaxJobs: 1})
			r.must(err)
			r.check(replies.Recv())
		},
		stream: func(int64) { activate() },
	})
	r.time("complete-job/"+input, feature{
		prepare: func() int64 {
			r.start("work", small)
			return activate()
		},
		rest: func(key int64) { r.post(fmt.Sprintf("/v2/jobs/%d/completion", key), `{"variables":%s}`, doc) },
		zeebe: func(key int64) {
			r.check(r.zeebe.CompleteJob(r.ctx, &zeebepb.Completion{JobKey: uint64(key), Variables: doc}))
		},
		stream: func(key int64) {
			r.must(r.stream.CompleteJob(r.ctx, client.CompleteJobRequest{JobKey: key, Variables: doc}))
		},
	})
}

func (r *rig) timeReads(input string, key int64) {
	r.time("instance/"+input, feature{
		rest:    func(int64) { r.get("/api/v1/instances/%d", key) },
		stream:  func(int64) { r.check(r.stream.Instance(r.ctx, key)) },
		command: func(int64) { r.command(nil, "instances %d", key) },
	})
	r.time("journal/"+input, feature{
		rest:    func(int64) { r.get("/api/v1/instances/%d/journal?limit=10000", key) },
		stream:  func(int64) { r.check(r.stream.Journal(r.ctx, key, 1, 10000)) },
		command: func(int64) { r.command(nil, "journal %d", key) },
	})
	r.time("variables/"+input, feature{
		rest:    func(int64) { r.post("/v2/variables/search", `{"filter":{"processInstanceKey":"%d"}}`, key) },
		command: func(int64) { r.command(nil, "variables %d", key) },
	})
}

func (r *rig) timeDeployments(tasks int) {
	path := filepath.Join(r.dir, "model.bpmn")
	sketch := joined(tasks, "", func(i int) string {
		return fmt.Sprintf("t%d: serviceTask; job j%[1]d; input total =sum(lines.price) * %[1]d\n", i)
	}) +
		"start -> " + joined(tasks, " -> ", func(i int) string { return fmt.Sprint("t", i) }) + " -> end"
	template := bpmntest.Sketch("@", sketch)
	var model []byte
	r.time(fmt.Sprintf("deploy/%d-tasks", tasks), feature{
		prepare: func() int64 {
			model = bytes.Replace(template, []byte("@"), []byte("p"+rand.Text()), 1)
			r.must(os.WriteFile(path, model, 0o600))
			return 0
		},
		rest: func(int64) {
			var body bytes.Buffer
			form := multipart.NewWriter(&body)
			part, err := form.CreateFormFile("resources", "model.bpmn")
			r.must(err)
			r.check(part.Write(model))
			r.must(form.Close())
			r.call("POST", "/v2/deployments", form.FormDataContentType(), body.Bytes())
		},
		zeebe: func(int64) {
			r.check(r.zeebe.DeployResource(r.ctx, &zeebepb.Resources{Resources: []*zeebepb.Resource{{Name: "model.bpmn", Content: model}}}))
		},
		stream:  func(int64) { r.deploy("model.bpmn", model) },
		command: func(int64) { r.command(nil, "deploy %s", path) },
	})
}

// BenchmarkModels times decisions, and instances from their start to their end.
func BenchmarkModels(b *testing.B) {
	r := newRig(b)
	r.deploy("tariffs.dmn", dmntest.Sketch("tariffs", tariff("short", "FIRST", 10)+"\n"+tariff("long", "UNIQUE", 5000)+"\n"+
		"total: =sum(for line in lines return line.price * line.quantity)"))
	r.time("decision/10-rules", r.decision("short", tariffQuestion))
	r.time("decision/5000-rules", r.decision("long", tariffQuestion))
	r.time("decision/3000-lines", r.decision("total", inputs[1].variables))

	r.deploySketch("rule", "decide: businessRuleTask; with calledDecision decisionId long resultVariable fee\nstart -> decide -> end")
	r.time("rule-task/5000-rules", r.run("rule", tariffQuestion))
	r.deploySketch("level-0", "step: scriptTask; script done =true\nstart -> step -> end")
	for level := range 30 {
		r.deploySketch(fmt.Sprint("level-", level+1), fmt.Sprintf("call: callActivity; call level-%d\nstart -> call -> end", level))
	}
	for _, in := range inputs {
		r.time("script/"+in.name, r.run("level-0", in.variables))
		r.time("call/"+in.name, r.run("level-1", in.variables))
		r.time("30-nested-calls/"+in.name, r.run("level-30", in.variables))
	}

	working, stop := context.WithCancel(r.ctx)
	defer stop()
	go func() {
		_ = r.stream.Work(working, "pick", func(context.Context, client.Job) (any, error) { return []byte(`{"sum":1}`), nil },
			client.WorkOptions{FetchVariables: []string{"line"}}) // It ends with the context.
	}()
	for _, kind := range []struct{ name, element string }{
		{"parallel-scripts", "scriptTask; script sum =line.price * line.quantity"},
		{"sequential-scripts", "scriptTask; script sum =line.price * line.quantity; sequential"},
		{"parallel-jobs", "serviceTask; job pick"},
		{"parallel-calls", "callActivity; call level-0 propagateAllParentVariables false propagateAllChildVariables false; output sum =done"},
	} {
		r.deploySketch(kind.name, "each: "+kind.element+"; each line =lines; collect sums =sum\nstart -> each -> end")
		for _, items := range []int{10, 3000} {
			r.time(fmt.Sprintf("%s/%d", kind.name, items), r.run(kind.name, order(items)))
		}
	}
	r.deploySketch("crowd", "each: userTask; with userTask; each line =lines\nstart -> each -> end")
	crowd := func() int64 { return r.start("crowd", inputs[1].variables) }
	r.timeReads("3000-tasks", crowd())
	r.time("cancel/3000-tasks", r.cancellation(crowd))
}

func (r *rig) decision(id string, doc []byte) feature {
	return feature{
		rest: func(int64) {
			r.post("/v2/decision-definitions/evaluation", `{"decisionDefinitionId":%q,"variables":%s}`, id, doc)
		},
		zeebe: func(int64) {
			r.check(r.zeebe.EvaluateDecision(r.ctx, &zeebepb.Question{DecisionId: id, Variables: doc}))
		},
		stream: func(int64) {
			evaluation, err := r.stream.Evaluate(r.ctx, client.EvaluateRequest{DecisionID: id, Variables: doc})
			r.must(err)
			require.Empty(r.B, evaluation.Failure)
		},
	}
}

func (r *rig) run(process string, doc []byte) feature {
	const timeout = time.Minute
	return feature{
		rest: func(int64) {
			r.post("/v2/process-instances", `{"processDefinitionId":%q,"awaitCompletion":true,"requestTimeout":%d,"variables":%s}`, process, timeout.Milliseconds(), doc)
		},
		zeebe: func(int64) {
			start := &zeebepb.Start{ProcessId: process, Version: -1, Variables: doc}
			r.check(r.zeebe.CreateProcessInstanceWithResult(r.ctx, &zeebepb.AwaitedStart{Start: start, Timeout: timeout.Milliseconds()}))
		},
		stream: func(int64) { r.check(r.stream.Await(r.ctx, r.start(process, doc))) },
	}
}

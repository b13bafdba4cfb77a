package workload

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"mime/multipart"
	"net/http"
	"net/http/httptrace"
	"slices"
	"sync"
	"time"

	"github.com/millrace-io/millrace/internal/platform/nap"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

const failureBackOff = 200 * time.Millisecond

func (w *Workload) variables(r record.Request) object {
	variables := object{record.TokenVariable: r.Token}
	if r.IDInVariables {
		variables[record.IDVariable] = r.ID
	}
	switch r.Op {
	case record.Start:
		variables["name"] = r.Name
		variables["box"] = r.Box
		variables["chore"] = w.prefix + chore
		variables["delay"] = fmt.Sprintf("PT%.3fS", r.Delay.Seconds())
		if r.Process == w.prefix+relay {
			variables["encore"] = r.Name + record.Encore
		}
		if r.Callee != "" {
			variables["callee"] = r.Callee
			variables["agent"] = w.prefix + agent
		}
		if r.Due != 0 {
			variables["due"] = r.Due.UTC().Format(time.RFC3339Nano)
		}
	case record.Publish, record.Send:
		variables["last"] = r.Last
		if r.Name == w.prefix+summons {
			variables["name"] = w.prefix + chore
		}
	}
	return variables
}

// shuffled encodes o in a new order each time, which must not count as other content.
func (a *actor) shuffled(o object) json.RawMessage {
	var members [][]byte
	for _, name := range slices.Sorted(maps.Keys(o)) {
		member := marshal(object{name: o[name]})
		members = slices.Insert(members, a.random.IntN(len(members)+1), member[1:len(member)-1])
	}
	return fmt.Appendf(nil, "{%s}", bytes.Join(members, []byte(",")))
}

func (a *actor) encode(r record.Request) message {
	path := ""
	body := object{"variables": a.shuffled(a.variables(r))}
	inHeader := r.ID != "" && !r.IDInVariables
	switch r.Op {
	case record.Start:
		path = "/v2/process-instances"
		body["processDefinitionId"] = r.Process
		if r.BusinessID != "" {
			body["businessId"] = r.BusinessID
		}
		switch r.Process {
		case a.prefix + record.Instructed:
			body["runtimeInstructions"] = []object{{"type": "TERMINATE_PROCESS_INSTANCE", "afterElementId": "due"}}
			fallthrough
		case a.prefix + sally:
			body["startInstructions"] = []object{{"elementId": "fork"}}
		}
	case record.Publish:
		path = "/v2/messages/publication"
		body["name"] = r.Name
		body["correlationKey"] = r.Box
		body["timeToLive"] = r.TTL.Milliseconds()
		if inHeader {
			body["messageId"] = r.ID
			inHeader = false
		}
	case record.Send:
		path = fmt.Sprintf("/api/v1/instances/%d/messages", r.Target)
		body["name"] = r.Name
	case record.Signal:
		path = "/v2/signals/broadcast"
		body["signalName"] = r.Name
	case record.Complete:
		path = fmt.Sprintf("/v2/jobs/%d/completion", r.Target)
	case record.Fail:
		path = fmt.Sprintf("/v2/jobs/%d/failure", r.Target)
		body = object{"retries": r.Retries, "errorMessage": r.Token, "retryBackOff": failureBackOff.Milliseconds()}
	case record.Retry:
		path = fmt.Sprintf("/v2/jobs/%d", r.Target)
		body = object{"changeset": object{"retries": r.Retries}}
	case record.Resolve:
		path = fmt.Sprintf("/v2/incidents/%d/resolution", r.Target)
		body = object{}
	case record.Cancel:
		path = fmt.Sprintf("/v2/process-instances/%d/cancellation", r.Target)
		body = object{}
	case record.Batch:
		path = "/v2/process-instances/modification"
		body = batchBody(r)
	case record.Modify:
		path = fmt.Sprintf("/v2/process-instances/%d/modification", r.Target)
		body = a.repairBody(r)
	case record.Migrate:
		path = fmt.Sprintf("/v2/process-instances/%d/migration", r.Target)
		body = a.repairBody(r)
	case record.Deploy:
		return deployment(r.Process+".bpmn", model(a.prefix, r))
	}
	if r.LeaseToken != "" {
		body["jobLeaseToken"] = r.LeaseToken
	}
	m := post(path, body)
	if r.Op == record.Retry {
		m.method = http.MethodPatch
	}
	if inHeader {
		m.header.Set("Idempotency-Key", r.ID)
	}
	return m
}

func deployment(name, content string) message {
	// Writing to a buffer cannot fail.
	var body bytes.Buffer
	form := multipart.NewWriter(&body)
	file, _ := form.CreateFormFile("resources", name)
	_, _ = io.WriteString(file, content)
	_ = form.Close()
	return message{http.MethodPost, "/v2/deployments", http.Header{"Content-Type": {form.FormDataContentType()}}, body.Bytes()}
}

// call sends r once and records it. A lost reply is recorded as it came, since
// it binds the engine all the same, but the caller is told that none came.
func (a *actor) call(to node, r record.Request) record.Call {
	ctx, cancel := context.WithCancel(a.ctx)
	defer cancel()
	lose := a.chance(a.lossRate())
	if lose && a.chance(0.5) {
		hangUpAfter := a.between(0, 3*time.Millisecond)
		ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
			WroteRequest: func(httptrace.WroteRequestInfo) { time.AfterFunc(hangUpAfter, cancel) },
		})
	}
	var answer struct {
		ProcessInstanceKey, MessageKey, SignalKey record.Key
		BatchOperationKey                         record.Key
		ProcessDefinitionVersion                  int
		UnreachedNodes                            []int
		Deployments                               []struct {
			ProcessDefinition struct {
				ProcessDefinitionVersion int
				ProcessDefinitionKey     record.Key
			}
		}
	}
	reply := a.exchange(ctx, to, a.encode(r), &answer)
	call := record.Call{
		Request: r, Exchange: reply.Exchange, Title: reply.title, RetryAfter: reply.retryAfter,
		Key:     cmp.Or(answer.MessageKey, answer.SignalKey, answer.BatchOperationKey, answer.ProcessInstanceKey),
		Version: answer.ProcessDefinitionVersion, Unreached: answer.UnreachedNodes,
		Lost: lose && reply.Status != record.NotSent,
	}
	for _, d := range answer.Deployments {
		call.Version = d.ProcessDefinition.ProcessDefinitionVersion
		call.Definition = d.ProcessDefinition.ProcessDefinitionKey
	}
	a.log.Write(record.Entry{Call: &call})
	a.noteKey(call)
	if call.Lost {
		if a.lateReplies.Load() {
			nap.For(a.ctx, a.between(2*time.Second, 15*time.Second))
		}
		return record.Call{Request: r}
	}
	return call
}

// insist sends r through one node after another until the answer is conclusive.
func (a *actor) insist(r record.Request) record.Call {
	for pause := 20 * time.Millisecond; ; pause = min(2*pause, time.Second) {
		if call := a.call(a.anyNode(), r); call.Conclusive() || !nap.For(a.ctx, a.between(pause/2, pause)) {
			return call
		}
	}
}

// write sends r the way that some real client might: mostly until it is
// answered, but also twice at once, or only once and then never again.
func (a *actor) write(r record.Request) record.Call {
	r = a.identify(r)
	if r.ID == "" {
		return a.call(a.anyNode(), r)
	}
	var twins sync.WaitGroup
	defer twins.Wait()
	if a.chance(0.05) {
		twin := a.fork()
		twins.Go(func() { twin.call(twin.anyNode(), r) })
	}
	call := a.call(a.anyNode(), r)
	if giveUp := call.Status == http.StatusServiceUnavailable && a.chance(0.5); !call.Conclusive() && !giveUp {
		call = a.insist(r)
	}
	if call.OK() {
		a.repeat(r)
	}
	return call
}

// identify gives r its token and, nearly always, an id by one of the contract's routes.
func (a *actor) identify(r record.Request) record.Request {
	r.Token = a.fresh("t")
	switch {
	case r.ID != "":
	case hasVariables(r.Op) && a.chance(0.03):
	default:
		r.ID = a.fresh("id")
		r.IDInVariables = hasVariables(r.Op) && a.chance(0.1)
	}
	return r
}

func hasVariables(op record.Op) bool {
	return op == record.Start || op == record.Publish || op == record.Send || op == record.Signal || op == record.Complete
}

// repeat sometimes follows an acknowledged request up: now, with other content,
// or at a time when its instance has ended and its shard has failed over.
func (a *actor) repeat(r record.Request) {
	switch draw := a.random.Float64(); {
	case draw < 0.06:
		a.call(a.anyNode(), r)
	case draw < 0.09 && hasVariables(r.Op):
		r.Token = a.fresh("t")
		a.call(a.anyNode(), r)
	case draw < 0.15:
		a.mu.Lock()
		defer a.mu.Unlock()
		a.toRepeat = append(a.toRepeat, r)
	}
}

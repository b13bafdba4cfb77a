package sim

import (
	"bytes"
	_ "embed"
	"fmt"
	"net/http"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

var (
	//go:embed models/fixed.bpmn
	fixedModels []byte
	//go:embed models/revised.bpmn
	revisedModel []byte
)

// clients is what the clients of a run share.
type clients struct {
	storyTasks, workers taskGroup
	names               int
	// settled has acknowledged requests, to be repeated much later.
	settled []record.Request
	// lastJobAt is when a worker last got a job.
	lastJobAt time.Duration
	// closing says that all faults are over, and closed that the workers may leave.
	closing, closed bool
}

func (c *clients) fresh(kind string) string {
	c.names++
	return fmt.Sprint(kind, "-", c.names)
}

func variablesOf(r record.Request) []byte {
	if r.Op != record.Start {
		return fmt.Appendf(nil, `{%q:%q,"last":%t}`, record.TokenVariable, r.Token, r.Last)
	}
	return fmt.Appendf(nil, `{%q:%q,"name":%q,"box":%q,"delay":"PT%.3fS"}`, record.TokenVariable, r.Token, r.Name, r.Box, r.Delay.Seconds())
}

func requestFor(r record.Request) *api.Request {
	req := &api.Request{RequestId: r.ID}
	key := uint64(r.Target)
	variables := variablesOf(r)
	switch r.Op {
	case record.Start:
		req.Op = &api.Request_Start{Start: &api.Start{ProcessId: r.Process, BusinessId: r.BusinessID, Variables: variables}}
	case record.Publish:
		req.Op = &api.Request_Publish{Publish: &api.Publish{Name: r.Name, CorrelationKey: r.Box, TimeToLive: r.TTL.Milliseconds(), Variables: variables}}
	case record.Send:
		req.Op = &api.Request_SendMessage{SendMessage: &api.SendMessage{InstanceKey: key, Name: r.Name, Variables: variables}}
	case record.Signal:
		req.Op = &api.Request_Broadcast{Broadcast: &api.Broadcast{Name: r.Name, Variables: variables}}
	case record.Complete:
		req.Op = &api.Request_CompleteJob{CompleteJob: &api.CompleteJob{JobKey: key, Variables: variables}}
	case record.Fail:
		req.Op = &api.Request_FailJob{FailJob: &api.FailJob{JobKey: key, Retries: int32(r.Retries), RetryBackOff: 300}}
	case record.Cancel:
		req.Op = &api.Request_Cancel{Cancel: &api.Cancel{InstanceKey: key}}
	case record.Deploy:
		content := fixedModels
		if r.Process == revised {
			content = bytes.ReplaceAll(revisedModel, []byte(record.RevisionElement), fmt.Append(nil, record.RevisionElement, r.Revision))
		}
		req.Op = deployment(content)
	}
	return req
}

func deployment(content []byte) *api.Request_Deploy {
	return &api.Request_Deploy{Deploy: &api.Deploy{Resources: []*api.Resource{{Name: "model.bpmn", Content: content}}}}
}

// identify gives a request its token and its id.
func (w *world) identify(r record.Request) record.Request {
	r.Token = w.fresh("t")
	r.ID = w.fresh("id")
	return r
}

// call sends a write once. A reply that is lost on its way is recorded, since it
// binds the engine all the same, but the caller gets none.
func (w *world) call(via *node, r record.Request) *record.Call {
	req := requestFor(r)
	if w.dropRequestIDs {
		req.RequestId = ""
	}
	e, response := w.exchange(via, req)
	c := &record.Call{
		Request: r, Exchange: e, Key: record.Key(response.GetKey()), Version: int(response.GetDefinition().GetVersion()),
		Lost: !w.closing && w.chance(w.lostReplies),
	}
	if e.Status == http.StatusServiceUnavailable {
		c.Title = response.Code.String()
		c.RetryAfter = true
	}
	if d := response.GetDeployment(); d != nil {
		c.Key = 0
		c.Version = int(d.Definitions[0].Version)
		c.Unreached = ints(d.UnreachedNodes)
	}
	w.history.Calls = append(w.history.Calls, c)
	if c.Lost {
		return &record.Call{Request: r}
	}
	return c
}

func ints(ids []uint64) (all []int) {
	for _, id := range ids {
		all = append(all, int(id))
	}
	return all
}

// insist repeats a write, with its id, until the answer is conclusive.
func (w *world) insist(r record.Request) (c *record.Call) {
	w.persist(func(via *node) record.Exchange {
		c = w.call(via, r)
		return c.Exchange
	})
	return c
}

// write sends a new request as one of several kinds of client would. Those that
// give up on a refusal are the ones who can show that it stored nothing.
func (w *world) write(r record.Request) (c *record.Call) {
	r = w.identify(r)
	switch kind := w.rand.IntN(20); {
	case kind == 0 && r.Op != record.Cancel && r.Op != record.Fail:
		r.ID = ""
		return w.call(w.anyNode(), r)
	case kind == 1:
		w.storyTasks.spawn(func() { w.call(w.anyNode(), r) })
	case kind < 8:
		c = w.call(w.anyNode(), r)
	}
	if c == nil || !c.Conclusive() && c.Status != http.StatusServiceUnavailable {
		c = w.insist(r)
	}
	if c.OK() && w.chance(0.1) {
		w.settled = append(w.settled, r)
	}
	return c
}

// start returns zero unless the start was acknowledged.
func (w *world) start(r record.Request) record.Key {
	r.Op = record.Start
	if c := w.write(r); c.OK() {
		return c.Key
	}
	return 0
}

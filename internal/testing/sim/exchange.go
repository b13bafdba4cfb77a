package sim

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// clientTimeout is how long a client waits for an answer.
const clientTimeout = 20 * time.Second

// statusOf gives each code the status by which the record knows it.
var statusOf = map[api.Code]int{
	api.Code_OK: http.StatusOK, api.Code_UNKNOWN: http.StatusGatewayTimeout, api.Code_NOT_FOUND: http.StatusNotFound,
	api.Code_ALREADY_EXISTS: http.StatusConflict, api.Code_INVALID_STATE: http.StatusConflict,
	api.Code_REQUEST_ID_REUSED:  http.StatusUnprocessableEntity,
	api.Code_RESOURCE_EXHAUSTED: http.StatusServiceUnavailable, api.Code_UNAVAILABLE: http.StatusServiceUnavailable,
}

// exchange sends one request to one node. The response is nil if none came.
func (w *world) exchange(to *node, req *api.Request) (record.Exchange, *api.Response) {
	e := record.Exchange{Node: to.address, Sent: w.moment(), Status: record.NotSent}
	w.sleep(w.between(10*time.Microsecond, w.linkLatency))
	var response *api.Response
	if to.process != nil {
		e.Status = record.NoAnswer
		response = to.process.submit(req)
	}
	w.sleep(w.between(10*time.Microsecond, w.linkLatency))
	e.Done = w.moment()
	if response != nil {
		e.Status = cmp.Or(statusOf[response.Code], http.StatusBadRequest)
		e.Detail = response.Detail
		encoded, _ := response.MarshalVT()
		w.observe(encoded)
	}
	return e, response
}

func (p *process) submit(req *api.Request) *api.Response {
	answered := false
	began := p.now
	response, inTime := await(&p.scheduler, clientTimeout, func(give func(*api.Response)) {
		p.onExit = append(p.onExit, func() { give(nil) })
		p.listener.Post(func() {
			p.backend.Submit(api.WithStore(context.Background()), asOnTheStream(req), func(response *api.Response) {
				if answered {
					p.failf("%s answered %v twice", p.node, req)
				}
				answered = true
				give(response)
			})
		})
	})
	pausedMeanwhile := p.pauses > 0 || p.resumedAt > began
	p.must(inTime || pausedMeanwhile, "%s did not answer %v in %s", p.node, req, clientTimeout)
	return response
}

// asOnTheStream returns a copy of a write that the engine may recycle.
func asOnTheStream(req *api.Request) *api.Request {
	if req.RequestId == "" {
		return req
	}
	tagged := proto.CloneOf(req)
	tagged.Tag = 1
	return tagged
}

// ask sends a read through one node after another until the answer is conclusive.
func (w *world) ask(req *api.Request) (record.Exchange, *api.Response) {
	var response *api.Response
	e := w.persist(func(via *node) (e record.Exchange) {
		e, response = w.exchange(via, req)
		return e
	})
	return e, response
}

// persist repeats an exchange until it is conclusive. No fault lasts, so one that
// never is shows a cluster that has stopped for good.
func (w *world) persist(try func(via *node) record.Exchange) record.Exchange {
	const limit = 5 * time.Minute
	for began, pause := w.now, 20*time.Millisecond; ; pause = min(2*pause, 2*time.Second) {
		e := try(w.anyNode())
		if e.Conclusive() {
			return e
		}
		w.must(w.now-began < limit, "a request has had no conclusive answer for %s; the last was %s", limit, e)
		w.sleep(w.between(pause/2, pause))
	}
}

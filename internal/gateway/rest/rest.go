// Package rest is the HTTP gateway. /v2 follows Camunda 8's Orchestration Cluster REST API, and
// /api/v1 has what that API lacks.
package rest

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"reflect"
	"slices"
	"strconv"
	"sync"

	"github.com/millrace-io/millrace/internal/gateway"
	"github.com/millrace-io/millrace/internal/platform/buffers"
	"github.com/millrace-io/millrace/internal/platform/memory"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// RequestIDHeader carries the request id of a write.
const RequestIDHeader = "Idempotency-Key"

// positionHeader names the version of the catalog that a read of what is deployed reflects.
const positionHeader = "Millrace-Position"

// New returns the routes of /v2, /api/v1 and /openapi.json. Requests are checked
// before backend sees them.
func New(backend api.Backend) *Mux {
	backend = gateway.Checked(backend)
	mux := newMux()
	// Only the encoded document is kept. Its 25,000 maps and values would be a third of all that the
	// garbage collector has to mark.
	document := sync.OnceValue(func() []byte {
		encoded, _ := json.Marshal(openAPI()) // It has only maps, lists, strings and numbers.
		return encoded
	})
	mux.HandleGranted("GET", "/openapi.json", api.RoleRead, api.AnyAction, func(w http.ResponseWriter, _ *http.Request) {
		write(w, http.StatusOK, jsonType, document())
	})
	for _, route := range routes {
		serve := func(w http.ResponseWriter, r *http.Request) {
			aside(w, func() { route.serve(&call{w: w, r: r, backend: backend, documents: mux.documents}) })
		}
		if slices.Contains(promptPaths, route.path) {
			serve = func(w http.ResponseWriter, r *http.Request) { route.servePromptly(backend, w, r) }
		}
		// Grants are judged with each request that the route makes.
		mux.handle(route.method, route.path, route.role, api.AnyAction, route.request.query, serve)
	}
	return mux
}

// promptPaths are the frequent routes. Each makes one request, which the backend takes without waiting, and has a small reply.
var promptPaths = []string{
	"/v2/process-instances", "/v2/process-instances/{key}", "/v2/messages/publication", "/v2/signals/broadcast",
	"/v2/jobs/{key}/completion", "/v2/jobs/{key}/failure", "/v2/jobs/{key}/error",
}

// servePromptly needs no goroutine while the engine works.
func (route *route) servePromptly(backend api.Backend, w http.ResponseWriter, r *http.Request) {
	c := &call{w: w, r: r, backend: backend}
	req := route.parse(c)
	switch server, shared := w.(sharedWriter); {
	case req == nil:
	case !shared || req.Awaits():
		aside(w, func() { route.await(c, req) })
	default:
		ready := server.Later(func() { route.respond(c, req, c.receive(c.response)) })
		c.begin(req, func(resp *api.Response) {
			c.response = resp
			ready()
		})
	}
}

func (route route) serve(c *call) {
	if route.isWatched(c.r) {
		route.request.serve = (*call).streamJournal
	}
	if route.request.serve != nil {
		route.request.serve(c)
		if c.problem != nil {
			refuse(c.w, c.r, c.problem)
		}
	} else if route.request.compose != nil {
		watchClient(c.w)
		c.sendComposed(route.request.compose(c))
	} else if req := route.parse(c); req != nil {
		route.await(c, req)
	}
}

// parse returns nil if it has refused the call.
func (route *route) parse(c *call) *api.Request {
	req := route.request.parse(c)
	// The token may have lapsed while the body was arriving.
	if refusal := api.CallerOf(c.r.Context()).Forbids(c.r.Context(), route.role, api.AnyAction); refusal != nil {
		c.problem = problemOf(refusal)
	}
	if c.problem != nil {
		refuse(c.w, c.r, c.problem)
		return nil
	}
	if req.RequestId == "" {
		req.RequestId = c.r.Header.Get(RequestIDHeader)
	}
	return req
}

func (route *route) await(c *call, req *api.Request) {
	if req.GetActivateJobs() != nil || req.Awaits() || req.GetSearch() != nil {
		watchClient(c.w)
	}
	if resp := c.answer(req); c.problem != nil {
		refuse(c.w, c.r, c.problem)
	} else {
		route.respond(c, req, resp)
	}
}

func (route *route) respond(c *call, req *api.Request, resp *api.Response) {
	w := c.w
	switch {
	case resp.Code != api.Code_OK:
		refuse(w, c.r, problemOf(resp))
	case route.reply.render == nil:
		w.WriteHeader(http.StatusNoContent)
	case route.reply.body == reflect.TypeFor[xmlDocument]():
		write(w, http.StatusOK, xmlType, route.reply.render(req, resp).(xmlDocument))
	default:
		send(w, cmp.Or(route.reply.status, http.StatusOK), jsonType, route.reply.render(req, resp))
	}
}

// submit waits for the answer to a request.
func (c *call) submit(req *api.Request) *api.Response {
	answered := make(chan *api.Response, 1)
	c.begin(req, func(resp *api.Response) { answered <- resp })
	return c.receive(<-answered)
}

// begin submits a request, whose response must go through receive.
func (c *call) begin(req *api.Request, done func(*api.Response)) {
	if named := c.r.Header[api.TenantHeader]; len(named) > 0 && named[0] != "" {
		if req.Tenant != "" && req.Tenant != named[0] {
			done(api.Failure(api.Code_INVALID_ARGUMENT, "tenantId and the header %s differ: give one of them", api.TenantHeader))
			return
		}
		req.Tenant = named[0]
	}
	c.backend.Submit(c.r.Context(), req, done)
}

func (c *call) receive(resp *api.Response) *api.Response {
	if errors.Is(context.Cause(c.r.Context()), api.ErrCredentialLapsed) {
		// The answer is withheld. A status of 401 would claim that nothing was stored.
		resp = api.Failure(api.Code_UNKNOWN, "%v, and a write may have taken effect: repeat it with a valid token and the same request id", api.ErrCredentialLapsed)
	}
	memory.AccountOf(c.r.Context()).Hold(replyBytes(resp))
	if resp.CatalogVersion != 0 {
		c.w.Header().Set(positionHeader, catalogPosition(resp.CatalogVersion))
	}
	return resp
}

// replyBytes counts two copies, because a reply is in memory as a response and as a body until the client has read it.
func replyBytes(resp *api.Response) int {
	size := 2 * resp.SizeVT()
	for _, job := range resp.GetJobs().GetJobs() {
		size += job.Document().Saved()
	}
	return size
}

// forget gives back the memory of a response that is no part of the reply. It may be nil.
func (c *call) forget(resp *api.Response) {
	memory.AccountOf(c.r.Context()).Drop(replyBytes(resp))
}

const jsonType = "application/json"

// usualReplyBytes has room for most replies.
const usualReplyBytes = 4 << 10

func send(w http.ResponseWriter, status int, contentType string, document any) {
	body, err := appendJSON(buffers.Get(usualReplyBytes)[:0], document)
	defer buffers.Put(body)
	if err != nil {
		send(w, http.StatusInternalServerError, problemType,
			problem(http.StatusInternalServerError, "INTERNAL", "cannot encode the reply: %v", err))
		return
	}
	write(w, status, contentType, append(body, '\n'))
}

func write(w http.ResponseWriter, status int, contentType string, body []byte) {
	w.Header().Set("Content-Type", contentType)
	if len(body) > usualReplyBytes { // The server adds it to a short one.
		w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	}
	w.WriteHeader(status)
	_, _ = w.Write(body) // A client that has gone cannot be told so.
}

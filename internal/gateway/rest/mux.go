package rest

import (
	"cmp"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/millrace-io/millrace/internal/gateway/documents"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// A Mux serves routes, none of which can be added without a role. An unknown path
// or method gets a problem document.
type Mux struct {
	paths     *http.ServeMux
	methods   map[string]methods
	endpoints []Endpoint
	documents *documents.Service
	// origins keeps other web sites from using a browser's token, or its access to a node on loopback.
	origins http.CrossOriginProtection
}

// An Endpoint is a route as a Mux lists it.
type Endpoint struct {
	Method, Path string
	Role         api.Role
	// Actions are those whose grants open it too.
	Actions api.Actions
}

// NoSuchRoute is the detail of the answer to an unknown path. Earlier releases give the same.
const NoSuchRoute = "there is no such route: /openapi.json lists them"

func newMux() *Mux {
	m := &Mux{paths: http.NewServeMux(), methods: map[string]methods{}}
	m.paths.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		refuse(w, r, cmp.Or(sandboxOnly(r), unserved(r), problem(http.StatusNotFound, "NOT_FOUND", NoSuchRoute)))
	})
	return m
}

// Handle serves path, a pattern of http.ServeMux, to the callers that have role. A route of the API takes only the query parameters that are named.
func (m *Mux) Handle(method, path string, role api.Role, serve http.HandlerFunc, query ...string) {
	m.HandleGranted(method, path, role, 0, serve, query...)
}

// HandleGranted is Handle for a route that is also served to the callers with a grant of one of some actions.
func (m *Mux) HandleGranted(method, path string, role api.Role, actions api.Actions, serve http.HandlerFunc, query ...string) {
	m.handle(method, path, role, actions, query, func(w http.ResponseWriter, r *http.Request) {
		aside(w, func() {
			watchClient(w)
			serve(w, r)
		})
	})
}

// watchClient has the request's context end if its client leaves. The node's server does that only when it is asked to.
func watchClient(w http.ResponseWriter) {
	if server, ok := w.(interface{ WatchClient() }); ok {
		server.WatchClient()
	}
}

// A sharedWriter is that of the node's server, which may call a handler on a goroutine that serves other clients too.
type sharedWriter interface {
	Aside(rest func())
	Later(finish func()) (ready func())
}

// aside ends a handler with something that may wait.
func aside(w http.ResponseWriter, rest func()) {
	if server, ok := w.(sharedWriter); ok {
		server.Aside(rest)
	} else {
		rest()
	}
}

// handle is HandleGranted for a route that calls aside and watchClient itself, where it may wait.
func (m *Mux) handle(method, path string, role api.Role, actions api.Actions, query []string, serve http.HandlerFunc) {
	if m.methods[path] == nil {
		m.methods[path] = methods{}
		m.paths.Handle(path, m.methods[path])
	}
	m.endpoints = append(m.endpoints, Endpoint{method, path, role, actions})
	operation := method + " " + path
	inAPI := strings.HasPrefix(path, "/v2/") || strings.HasPrefix(path, "/api/")
	m.methods[path][method] = func(w http.ResponseWriter, r *http.Request) {
		if refusal := api.Refuses(r.Context(), operation, role, actions); refusal != nil {
			refuse(w, r, problemOf(refusal))
		} else if m.origins.Check(r) != nil {
			refuse(w, r, problemOf(api.Failure(api.Code_PERMISSION_DENIED, "a page of another site may not send this")))
		} else if err := checkQuery(r.URL.RawQuery, inAPI, query); err != nil {
			refuse(w, r, problemOf(api.Failure(api.Code_INVALID_ARGUMENT, "%v", err)))
		} else {
			serve(w, r)
		}
	}
}

// Endpoints lists all that is served.
func (m *Mux) Endpoints() []Endpoint { return m.endpoints }

func (m *Mux) ServeHTTP(w http.ResponseWriter, r *http.Request) { m.paths.ServeHTTP(w, r) }

// methods serves one path. ServeMux could pick the method, but answers a wrong one in plain text.
type methods map[string]http.HandlerFunc

func (m methods) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	method := r.Method
	if method == http.MethodHead {
		method = http.MethodGet
	}
	if serve, ok := m[method]; ok {
		serve(w, r)
		return
	}
	// A pattern's wildcard also matches words, as in /v2/jobs/statistics.
	if p := unserved(r); p != nil && strings.Contains(r.Pattern, "{") {
		refuse(w, r, p)
		return
	}
	allowed := strings.Join(slices.Sorted(maps.Keys(m)), ", ")
	w.Header().Set("Allow", allowed)
	refuse(w, r, problem(http.StatusMethodNotAllowed, "METHOD_NOT_ALLOWED", "this route takes %s, not %s", allowed, r.Method))
}

package rest

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"reflect"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// Self is the local node, for the routes that concern it alone. An error says why the node cannot
// do what was asked in its present state.
type Self interface {
	// WhyNotReady says why the node is not ready, or returns "" if it is.
	WhyNotReady(ctx context.Context) string
	Replica(ctx context.Context, shard uint64) (Replica, error)
	Digest(ctx context.Context, shard uint64) (Digest, error)
	// SteerView takes "pause", "resume", "rebuild", or nothing.
	SteerView(ctx context.Context, shard uint64, order string) (ViewStatus, error)
	AcceptLoss(ctx context.Context, shard uint64, gone []uint64) (AcceptedLoss, error)
	// Found orders the founding of a cluster. An error says that ctx has ended.
	Found(ctx context.Context) (Founding, error)
	// Promote reports on a standby, and with order promotes it. An error says that ctx has ended.
	Promote(ctx context.Context, order bool) (Promotion, error)
	// SetAside is the exception: it goes to the shard's leader, and an error says that ctx has ended.
	SetAside(ctx context.Context, shard uint64, what SetAside) (*api.Response, error)
}

// A Replica is one node's copy of a shard.
type Replica struct {
	Leading     bool     `json:"leading"`
	Term        uint64   `json:"term"`
	Applied     uint64   `json:"applied" doc:"The index of the last log entry applied."`
	WhyNotReady string   `json:"trouble,omitempty" doc:"Why it is not caught up and voting."`
	WaitsFor    []uint64 `json:"waitsFor" doc:"The nodes that it must hear from before it trusts its disk."`
	Waiting     bool     `json:"waiting" doc:"It cannot go on until other nodes answer or an operator accepts a loss. The next three are set only then."`
	Lost        bool     `json:"lost,omitempty" doc:"It knows that its disk has lost writes."`
	LastIndex   uint64   `json:"lastIndex,omitempty" doc:"The index at which its log ends."`
	NeededIndex uint64   `json:"neededIndex,omitempty" doc:"The index up to which it knows that a log of the shard has reached."`
	Ordered     bool     `json:"ordered,omitempty" doc:"An operator has accepted a loss, which takes effect once the catalog has recorded it."`
}

// A Digest is a hash of the state of a replica.
type Digest struct {
	Applied uint64 `json:"applied" doc:"The index of the last log entry applied."`
	Digest  string `json:"digest" doc:"The same on every replica that has applied the same index."`
}

// AcceptedLoss answers an operator who lets a replica go on without being verified.
type AcceptedLoss struct {
	WipeBeforeRestart []uint64 `json:"wipeBeforeRestart" doc:"The nodes that were not heard. They must not return with their present disks."`
}

// A ViewStatus is the state of one replica's search index.
type ViewStatus struct {
	Lag        uint64 `json:"lag" doc:"The commits that it has yet to take in."`
	Paused     bool   `json:"paused"`
	Rebuilding bool   `json:"rebuilding"`
}

func steerView(order string) func(Self, context.Context, uint64) (ViewStatus, error) {
	return func(self Self, ctx context.Context, shard uint64) (ViewStatus, error) {
		return self.SteerView(ctx, shard, order)
	}
}

var selfRoutes = []selfRoute{
	onReplica("GET", "/api/v1/shards/{id}/view", api.RoleRead, "Read the state of the local view", steerView("")),
	onReplica("POST", "/api/v1/shards/{id}/view/pause", api.RoleAdmin, "Pause the local view", steerView("pause")),
	onReplica("POST", "/api/v1/shards/{id}/view/resume", api.RoleAdmin, "Resume the local view", steerView("resume")),
	onReplica("POST", "/api/v1/shards/{id}/view/rebuild", api.RoleAdmin, "Rebuild the local view", steerView("rebuild")),
	onReplica("GET", "/api/v1/shards/{id}/replica", api.RoleRead, "Read the local replica of a shard", Self.Replica),
	onReplica("GET", "/api/v1/shards/{id}/digest", api.RoleAdmin, "Hash the local replica of a shard", Self.Digest),
	{"POST", "/api/v1/shards/{id}/accept-data-loss", "Accept the loss of unverified writes", api.RoleAdmin, []string{"gone"}, reflect.TypeFor[AcceptedLoss](), acceptLoss},
}

type selfRoute struct {
	method, path, summary string
	role                  api.Role
	query                 []string
	reply                 reflect.Type
	// operate may find a problem with the query, and then does nothing.
	operate func(self Self, c *call, shard uint64) (any, error)
}

func acceptLoss(self Self, c *call, shard uint64) (any, error) {
	gone := c.numbers("gone")
	if c.problem != nil {
		return nil, nil
	}
	return self.AcceptLoss(c.r.Context(), shard, gone)
}

func onReplica[Body any](method, path string, role api.Role, summary string, operate func(Self, context.Context, uint64) (Body, error)) selfRoute {
	return selfRoute{method, path, summary, role, nil, reflect.TypeFor[Body](), func(self Self, c *call, shard uint64) (any, error) {
		return operate(self, c.r.Context(), shard)
	}}
}

// HandleSelf adds /healthz, /readyz and the routes of a node's own replicas to mux.
func HandleSelf(mux *Mux, self Self) {
	mux.Handle("GET", "/healthz", api.RoleAnyone, func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "alive") })
	mux.Handle("GET", "/readyz", api.RoleAnyone, func(w http.ResponseWriter, r *http.Request) {
		if reason := self.WhyNotReady(r.Context()); reason != "" {
			refuse(w, r, problemOf(api.Failure(api.Code_UNAVAILABLE, "this node is not ready: %s", reason)))
		} else {
			fmt.Fprintln(w, "ready")
		}
	})
	mux.HandleGranted("GET", "/v2/status", api.RoleRead, api.AnyAction, func(w http.ResponseWriter, r *http.Request) {
		if self.WhyNotReady(r.Context()) != "" {
			w.WriteHeader(http.StatusServiceUnavailable)
		} else {
			w.WriteHeader(http.StatusNoContent)
		}
	})
	mux.Handle("GET", clusterStatusPath, api.RoleAnyone, func(w http.ResponseWriter, r *http.Request) { serveStatus(self, w, r) })
	mux.Handle("POST", setAsidePath, api.RoleAdmin, func(w http.ResponseWriter, r *http.Request) { serveSetAside(self, w, r) }, "command", "instance")
	mux.Handle("POST", foundingPath, api.RoleAdmin, func(w http.ResponseWriter, r *http.Request) { serveFounding(self, w, r) })
	mux.HandleGranted("GET", promotionPath, api.RoleRead, api.MayMonitor, func(w http.ResponseWriter, r *http.Request) { servePromotion(self, w, r) })
	mux.Handle("POST", promotionPath, api.RoleAdmin, func(w http.ResponseWriter, r *http.Request) { servePromotion(self, w, r) })
	for _, route := range selfRoutes {
		mux.HandleGranted(route.method, route.path, route.role, api.MayMonitor, func(w http.ResponseWriter, r *http.Request) { route.serve(self, w, r) }, route.query...)
	}
}

func (route selfRoute) serve(self Self, w http.ResponseWriter, r *http.Request) {
	c := &call{w: w, r: r}
	shard := c.path("id")
	if route.method != http.MethodGet {
		c.decode(new(emptyRequest))
	}
	if c.problem != nil {
		refuse(w, r, c.problem)
	} else if body, err := route.operate(self, c, shard); c.problem != nil {
		refuse(w, r, c.problem)
	} else if err != nil {
		refuse(w, r, problemOfOrder(err))
	} else {
		send(w, http.StatusOK, jsonType, body)
	}
}

func (s schemas) selfOperation(r selfRoute) dict {
	parameters := []dict{pathParameter("id")}
	for _, name := range r.query {
		parameters = append(parameters, dict{"name": name, "in": "query", "description": queryDocs[name], "schema": querySchema(name)})
	}
	return dict{
		"operationId": operationID(r.summary), "summary": r.summary,
		"description": "Speaks of the node that is asked, and of no other. The catalog goes by the catalogGroup of the cluster.",
		"parameters":  parameters,
		"responses": dict{
			"200": dict{"description": "OK.", "content": s.content(jsonType, r.reply)},
			"400": s.problem("Refused: the id is not a number."),
			"409": s.problem("Refused: this node has no such replica, or not in a state for this."),
		},
	}
}

// problemOfOrder tells an order that was refused from one that is only waited for no longer.
func problemOfOrder(err error) *Problem {
	if errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) {
		return problemOf(api.Failure(api.Code_UNKNOWN, "the request ended before its answer came, and it may still take effect"))
	}
	return problemOf(api.Failure(api.Code_INVALID_STATE, "%v", err))
}

const clusterStatusPath = "/cluster/v2/status"

// serveStatus needs no token, so it tells only what /readyz does, and asks no other node.
func serveStatus(self Self, w http.ResponseWriter, r *http.Request) {
	type status struct {
		Status string `json:"status"`
	}
	if self.WhyNotReady(r.Context()) != "" {
		send(w, http.StatusServiceUnavailable, jsonType, status{"DOWN"})
	} else {
		send(w, http.StatusOK, jsonType, status{"HEALTHY"})
	}
}

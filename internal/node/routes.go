package node

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/pprof"
	"strconv"
	"time"

	"github.com/millrace-io/millrace/internal/api"
	"github.com/millrace-io/millrace/internal/engine"
	"github.com/millrace-io/millrace/internal/gateway/rest"
)

// routes adds what speaks of this node alone to the routes that any node answers.
func routes(e *engine.Engine, backend api.Backend, meter *metrics) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", rest.New(backend))
	mux.Handle("GET /metrics", meter.handler())
	mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintln(w, "This is a Millrace node. See /api/v1/cluster, /openapi.json, /readyz and /metrics.")
	})
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "alive") })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, r *http.Request) {
		if trouble := health(r.Context(), e).Trouble; trouble != "" {
			problem(w, http.StatusServiceUnavailable, "UNAVAILABLE", "this node is not ready: "+trouble)
		} else {
			fmt.Fprintln(w, "ready")
		}
	})
	mux.HandleFunc("GET /api/v1/shards/{id}/digest", onReplica(func(id uint64, done func(any, error)) {
		e.Digest(id, func(applied, digest uint64, err error) {
			done(map[string]any{"applied": applied, "digest": fmt.Sprintf("%016x", digest)}, err)
		})
	}))
	mux.HandleFunc("POST /api/v1/shards/{id}/accept-data-loss", onReplica(func(id uint64, done func(any, error)) {
		e.AcceptLoss(id, func(silent []uint64, err error) { done(map[string]any{"wipeBeforeRestart": silent}, err) })
	}))
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	return mux
}

func health(ctx context.Context, e *engine.Engine) engine.Health {
	answer := make(chan engine.Health, 1)
	e.Health(func(h engine.Health) { answer <- h })
	select {
	case h := <-answer:
		return h
	case <-ctx.Done():
	case <-time.After(5 * time.Second):
	}
	return engine.Health{Trouble: "it is too busy to say"}
}

// onReplica serves an operation on this node's replica of the shard in the path.
func onReplica(operate func(id uint64, done func(body any, err error))) http.HandlerFunc {
	type outcome struct {
		body any
		err  error
	}
	return func(w http.ResponseWriter, r *http.Request) {
		id, err := strconv.ParseUint(r.PathValue("id"), 10, 64)
		if err != nil {
			problem(w, http.StatusBadRequest, "INVALID_ARGUMENT", "a shard's id is a number: /api/v1/cluster lists them, and the catalog is 0")
			return
		}
		answer := make(chan outcome, 1)
		operate(id, func(body any, err error) { answer <- outcome{body, err} })
		select {
		case <-r.Context().Done():
		case o := <-answer:
			if o.err != nil {
				problem(w, http.StatusConflict, "INVALID_STATE", o.err.Error())
				return
			}
			w.Header().Set("Content-Type", "application/json")
			_ = json.NewEncoder(w).Encode(o.body)
		}
	}
}

func problem(w http.ResponseWriter, status int, title, detail string) {
	w.Header().Set("Content-Type", "application/problem+json")
	if status == http.StatusServiceUnavailable {
		w.Header().Set("Retry-After", "1")
	}
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(rest.Problem{Type: "about:blank", Title: title, Status: status, Detail: detail})
}

package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/pprof"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/millrace-io/millrace/internal/engine"
	"github.com/millrace-io/millrace/internal/frontend"
	"github.com/millrace-io/millrace/internal/gateway/console"
	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/security/auth"
	"github.com/millrace-io/millrace/internal/shardhost"
)

// routes returns the REST API, which any node answers alike, and adds the routes that concern this node
// alone. signIn may be nil.
func routes(e *engine.Engine, backend api.Backend, meter *metrics, signIn *auth.SignIn, logger *slog.Logger) *rest.Mux {
	mux := rest.New(backend)
	rest.HandleSelf(mux, &self{engine: func() *engine.Engine { return e }, logger: logger})
	mux.HandleGranted("GET", "/metrics", api.RoleRead, api.MayMonitor|api.MayMonitorTenants|api.WithinTenants, meter.handler().ServeHTTP)
	consoleRole := api.RoleRead
	if signIn != nil {
		// The console offers the sign-in, so its files must load without one. They hold no data.
		consoleRole = api.RoleAnyone
		signIn.Mount(func(method, path string, serve http.HandlerFunc) { mux.Handle(method, path, api.RoleAnyone, serve) })
	}
	console.Mount(func(pattern string, serve http.HandlerFunc) {
		mux.HandleGranted("GET", pattern, consoleRole, api.AnyAction, serve)
	})
	mux.Handle("GET", "/debug/pprof/", api.RoleAdmin, pprof.Index)
	mux.Handle("GET", "/debug/pprof/profile", api.RoleAdmin, pprof.Profile)
	mux.Handle("GET", "/debug/pprof/trace", api.RoleAdmin, pprof.Trace)
	return mux
}

// health asks the engine for its state. An engine that does not answer in time is not ready.
func health(ctx context.Context, e *engine.Engine) engine.Health {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	h, err := await(ctx, func(done func(engine.Health, error)) {
		e.Health(func(h engine.Health) { done(h, nil) })
	})
	if err != nil {
		h.Trouble = "it is too busy to say"
	}
	return h
}

// await waits for an operation that ends on one of the engine's loops.
func await[T any](ctx context.Context, begin func(done func(T, error))) (T, error) {
	type outcome struct {
		value T
		err   error
	}
	ended := make(chan outcome, 1)
	begin(func(value T, err error) { ended <- outcome{value, err} })
	select {
	case o := <-ended:
		return o.value, o.err
	case <-ctx.Done():
		return *new(T), ctx.Err()
	}
}

// self is an engine as a rest.Self. It takes a function because a purge replaces the engine of a sandbox.
type self struct {
	engine func() *engine.Engine
	logger *slog.Logger
	probes singleflight.Group
}

// audit logs who has given an order. It is called with the engine's answer, so a caller cannot avoid it by hanging up.
func (s *self) audit(ctx context.Context, operation string, outcome api.Code, about ...any) {
	frontend.LogAudit(s.logger, time.Now(), operation, api.Actor(ctx), outcome, about...)
}

// outcomeOf returns the code with which the REST gateway reports the result of an order.
func outcomeOf(err error) api.Code {
	if err != nil {
		return api.Code_INVALID_STATE
	}
	return api.Code_OK
}

// WhyNotReady asks the control loop once for all who wait, because anybody may call it.
func (s *self) WhyNotReady(ctx context.Context) string {
	trouble, _, _ := s.probes.Do("", func() (any, error) { return health(context.WithoutCancel(ctx), s.engine()).Trouble, nil })
	return trouble.(string)
}

func (s *self) Replica(ctx context.Context, shard uint64) (rest.Replica, error) {
	h := health(ctx, s.engine())
	for _, r := range h.Replicas {
		if r.Group == shard {
			return rest.Replica{
				Leading: r.Leading, Term: r.Term, Applied: r.Applied, WhyNotReady: r.Trouble, WaitsFor: append([]uint64{}, r.Wait.Nodes...),
				Waiting: r.Wait.Reason != "", Lost: r.Wait.Lost, LastIndex: r.Wait.Last.Index, NeededIndex: r.Wait.Needed.Index, Ordered: r.Ordered,
			}, nil
		}
	}
	if len(h.Replicas) == 0 && h.Trouble != "" {
		return rest.Replica{}, errors.New(h.Trouble)
	}
	return rest.Replica{}, fmt.Errorf("this node has no replica of shard %d: /api/v1/cluster says which nodes do", shard)
}

func (s *self) Digest(ctx context.Context, shard uint64) (rest.Digest, error) {
	return await(ctx, func(done func(rest.Digest, error)) {
		s.engine().Digest(shard, func(applied, digest uint64, err error) {
			done(rest.Digest{Applied: applied, Digest: fmt.Sprintf("%016x", digest)}, err)
		})
	})
}

func (s *self) AcceptLoss(ctx context.Context, shard uint64, gone []uint64) (rest.AcceptedLoss, error) {
	return await(ctx, func(done func(rest.AcceptedLoss, error)) {
		s.engine().AcceptLoss(shard, gone, api.Actor(ctx), func(silent []uint64, err error) {
			s.audit(ctx, "accept_loss", outcomeOf(err), "shard", shard, "gone", gone)
			done(rest.AcceptedLoss{WipeBeforeRestart: silent}, err)
		})
	})
}

func (s *self) Found(ctx context.Context) (rest.Founding, error) {
	return await(ctx, func(done func(rest.Founding, error)) {
		s.engine().OrderFounding(func(cluster, waitsFor string) {
			s.audit(ctx, "found_cluster", api.Code_OK, "cluster", cluster)
			done(rest.Founding{Cluster: cluster, WaitsFor: waitsFor}, nil)
		})
	})
}

func (s *self) Promote(ctx context.Context, order bool) (rest.Promotion, error) {
	return await(ctx, func(done func(rest.Promotion, error)) {
		e := s.engine()
		e.Promote(order, func(p engine.Promotion) {
			outcome := api.Code_OK
			if p.Refusal != "" {
				outcome = api.Code_INVALID_STATE
			}
			if order {
				s.audit(ctx, "promote", outcome, "cluster", p.Cluster)
			}
			point := rest.StandbyPointOf(p.Primary, p.Began, e.Runtime.Wall().UnixMilli())
			done(rest.Promotion{Point: point, Cluster: p.Cluster, Serves: p.Serves, Trouble: p.Trouble, Refusal: p.Refusal}, nil)
		})
	})
}

func (s *self) SteerView(ctx context.Context, shard uint64, order string) (rest.ViewStatus, error) {
	return await(ctx, func(done func(rest.ViewStatus, error)) {
		s.engine().SteerView(shard, shardhost.ViewOrder(order), func(status shardhost.ViewStatus, err error) {
			if order != "" {
				s.audit(ctx, "steer_view", outcomeOf(err), "shard", shard, "order", order)
			}
			done(rest.ViewStatus(status), err)
		})
	})
}

func (s *self) SetAside(ctx context.Context, shard uint64, what rest.SetAside) (*api.Response, error) {
	return await(ctx, func(done func(*api.Response, error)) {
		order := &record.SetAside{Command: uint64(what.Command), Instance: uint64(what.Instance)}
		s.engine().SetAside(shard, order, func(response *api.Response) {
			s.audit(ctx, "set_aside", response.Code, "shard", shard, "command", order.Command, "instance", order.Instance)
			done(response, nil)
		})
	})
}

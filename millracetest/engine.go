// Package millracetest runs Millrace inside a Go test. It is the engine of a real node, but it opens no
// port, writes no file, and has a clock that stands still until the test moves it.
//
//	engine := millracetest.New(t)
//	engine.DeployFiles("shipment.bpmn")
//	engine.Stub("book-carrier", map[string]any{"customsRef": "C-1"})
//	shipment := engine.Start("shipment", variables)
//	engine.Publish("customs-cleared", "C-1", nil)
//	shipment.AssertWaitsAt("hold")
//	engine.Advance(9 * 24 * time.Hour)
//	shipment.AssertCompleted()
//
// Every action returns only once the engine has settled: due timers have fired, messages, signals and calls
// have arrived, and the jobs that have a handler are done. A test therefore needs no sleep and no polling.
//
// An action that is refused, or an assertion that does not hold, ends the test as t.Fatal does. Call them
// from the test's goroutine. Tests may run in parallel, each with its own engine.
package millracetest

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/test/bufconn"

	"github.com/millrace-io/millrace/client"
	"github.com/millrace-io/millrace/internal/gateway"
	"github.com/millrace-io/millrace/internal/gateway/rpc"
	"github.com/millrace-io/millrace/internal/gateway/stream"
	"github.com/millrace-io/millrace/internal/sandbox"
)

const (
	// timeout bounds one action in real time. Only a model that loops without waiting should reach it.
	timeout = time.Minute
	// messageLifetime is how long Publish keeps a message for an instance that does not wait yet.
	messageLifetime = time.Hour
	jobsAtOnce      = 100
	pipeBytes       = 1 << 20
)

// An Engine is one empty node that belongs to a test, and stops with it.
type Engine struct {
	t        testing.TB
	sandbox  *sandbox.Sandbox
	client   *client.Client
	handlers map[string]client.Handler
	secrets  sync.Map
}

// New starts an engine whose clock stands at the present time.
func New(t testing.TB) *Engine {
	t.Helper()
	return NewAt(t, time.Now())
}

// NewAt starts an engine whose clock stands at the given time.
func NewAt(t testing.TB, now time.Time) *Engine {
	t.Helper()
	e := &Engine{t: t, handlers: map[string]client.Handler{}}
	e.do("start the engine", func(ctx context.Context) (err error) {
		e.sandbox, err = sandbox.Start(ctx, sandbox.Config{Logger: slog.New(slog.DiscardHandler), Pinned: now, AcceptRepeats: true})
		return err
	})
	pipe := bufconn.Listen(pipeBytes)
	server := rpc.NewServer(rpc.Config{})
	stream.Register(server, gateway.WithSecrets(e.sandbox, e.secret), func() time.Duration { return 0 })
	go func() { _ = server.Serve(pipe) }() // It returns when the server is stopped.
	t.Cleanup(func() {
		server.Stop()
		if err := e.sandbox.Close(); err != nil {
			t.Errorf("cannot stop the engine: %v", err)
		}
	})
	dialer := grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return pipe.DialContext(ctx) })
	e.do("connect to the engine", func(context.Context) (err error) {
		e.client, err = client.Dial([]string{"millracetest"}, client.WithLinger(0), client.WithDialOptions(dialer))
		return err
	})
	t.Cleanup(func() { _ = e.client.Close() })
	return e
}

// Client returns an ordinary client of this engine, for the code under test and for whatever this package
// has no method for. Call Settle after writing through it.
func (e *Engine) Client() *client.Client { return e.client }

// SetSecret gives camunda.secrets.NAME a value, in all tenants.
func (e *Engine) SetSecret(name, value string) { e.secrets.Store(name, value) }

func (e *Engine) secret(_, name string) (string, error) {
	if value, ok := e.secrets.Load(name); ok {
		return value.(string), nil
	}
	return "", errors.New("the test has not called SetSecret")
}

// Now reads the engine's clock.
func (e *Engine) Now() time.Time { return e.sandbox.Now() }

// DeployFiles deploys BPMN, DMN and form files together.
func (e *Engine) DeployFiles(paths ...string) {
	e.t.Helper()
	var resources []client.Resource
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			e.t.Fatalf("cannot deploy: %v", err)
		}
		resources = append(resources, client.Resource{Name: filepath.Base(path), Content: content})
	}
	e.Deploy(resources...)
}

// Deploy deploys resources together.
func (e *Engine) Deploy(resources ...client.Resource) {
	e.t.Helper()
	e.act("deploy", func(ctx context.Context) error {
		_, err := e.client.Deploy(ctx, client.DeployRequest{Resources: resources})
		return err
	})
}

// Handle has a worker's handler do all jobs of a type, those that are open already included. It replaces
// any earlier handler, and nil leaves the jobs open. Handlers run one at a time, on the test's goroutine.
// As with a worker, an error uses up a retry, and a [*client.BPMNError] is thrown to the model.
func (e *Engine) Handle(jobType string, handler client.Handler) {
	e.t.Helper()
	e.handlers[jobType] = handler
	e.Settle()
}

// Stub completes all jobs of a type with the same variables.
func (e *Engine) Stub(jobType string, variables any) {
	e.t.Helper()
	e.Handle(jobType, func(context.Context, client.Job) (any, error) { return variables, nil })
}

// Start starts the latest version of a process.
func (e *Engine) Start(processID string, variables any) *Instance {
	e.t.Helper()
	var started client.Started
	e.act("start "+processID, func(ctx context.Context) (err error) {
		started, err = e.client.Start(ctx, client.StartRequest{ProcessID: processID, Variables: variables})
		return err
	})
	return &Instance{Key: started.InstanceKey, engine: e}
}

// Instances returns all instances of a process, oldest first. It finds those that a message, a signal, a
// timer or a call activity has started.
func (e *Engine) Instances(processID string) (all []*Instance) {
	e.t.Helper()
	e.do("search for instances", func(ctx context.Context) error {
		for view, err := range e.client.Instances(ctx, client.InstanceFilter{ProcessID: processID}) {
			if err != nil {
				return err
			}
			all = append(all, &Instance{Key: view.InstanceKey, engine: e})
		}
		return nil
	})
	return all
}

// Publish publishes a message. If nobody waits for it, it is kept for an hour by the engine's clock.
func (e *Engine) Publish(name, correlationKey string, variables any) {
	e.t.Helper()
	e.act("publish "+name, func(ctx context.Context) error {
		_, err := e.client.Publish(ctx, client.PublishRequest{Name: name, CorrelationKey: correlationKey, TimeToLive: messageLifetime, Variables: variables})
		return err
	})
}

// Broadcast sends a signal.
func (e *Engine) Broadcast(name string, variables any) {
	e.t.Helper()
	e.act("broadcast "+name, func(ctx context.Context) error {
		_, err := e.client.Broadcast(ctx, client.BroadcastRequest{Name: name, Variables: variables})
		return err
	})
}

// Advance lets time pass. The clock stops at each timer on the way, and the engine settles there. So a
// timer that is set meanwhile counts from the right moment, and a cycle fires as often as it really would.
func (e *Engine) Advance(d time.Duration) {
	e.t.Helper()
	if d < 0 {
		e.t.Fatalf("cannot advance by %s: time does not go back", d)
	}
	end := e.Now().Add(d).UnixMilli()
	for nextTimer := e.settle(); e.Now().UnixMilli() < end; nextTimer = e.settle() {
		e.do("move the clock", func(ctx context.Context) error { return e.sandbox.Pin(ctx, time.UnixMilli(min(nextTimer, end))) })
	}
}

// Settle waits until nothing more can happen without another action.
func (e *Engine) Settle() {
	e.t.Helper()
	e.settle()
}

// settle returns a time in Unix milliseconds before which no timer is due. It is after the present one.
func (e *Engine) settle() (nextTimer int64) {
	e.t.Helper()
	e.do("bring the engine to rest (does a model loop without waiting?)", func(ctx context.Context) error {
		for {
			pending, err := e.sandbox.Settle(ctx)
			if err != nil {
				return err
			}
			nextTimer = pending.NextTimer
			worked, err := e.work(ctx, pending.JobTypes)
			if err != nil || !worked {
				return err
			}
		}
	})
	return nextTimer
}

// work does one batch of jobs of the first type that has both a handler and a free job.
func (e *Engine) work(ctx context.Context, jobTypes []string) (worked bool, err error) {
	for _, jobType := range jobTypes {
		handler := e.handlers[jobType]
		if handler == nil {
			continue
		}
		jobs, err := e.take(ctx, jobType)
		if err != nil {
			return false, err
		}
		for _, job := range jobs {
			variables, failure := handler(ctx, job)
			// An earlier job of the batch may have ended this one's element.
			if err := e.client.Report(ctx, job, variables, failure, 0); err != nil && client.CodeOf(err) != client.CodeNotFound {
				return false, err
			}
		}
		if len(jobs) > 0 {
			return true, nil
		}
	}
	return false, nil
}

// take waits for the jobs of a type that has a limit, because limits go by real time.
func (e *Engine) take(ctx context.Context, jobType string) ([]client.Job, error) {
	const limitedWait = 5 * time.Second // A new engine grants nothing for 3 s.
	poll := client.ActivateJobsRequest{Type: jobType, Worker: "millracetest", Timeout: timeout, MaxJobs: jobsAtOnce, RequestTimeout: -1}
	jobs, err := e.client.ActivateJobs(ctx, poll)
	if err != nil || len(jobs) > 0 {
		return jobs, err
	}
	limits, err := e.client.JobLimits(ctx)
	if !slices.ContainsFunc(limits, func(l client.JobLimit) bool { return l.Type == jobType }) {
		return nil, err
	}
	poll.RequestTimeout = limitedWait
	return e.client.ActivateJobs(ctx, poll)
}

// act makes a change and lets the engine settle.
func (e *Engine) act(what string, change func(context.Context) error) {
	e.t.Helper()
	e.do(what, change)
	e.settle()
}

// do ends the test if f fails.
func (e *Engine) do(what string, f func(context.Context) error) {
	e.t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	if err := f(ctx); err != nil {
		e.t.Fatalf("cannot %s: %v", what, err)
	}
}

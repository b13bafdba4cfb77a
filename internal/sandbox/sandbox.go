// Package sandbox runs the real engine for tests of models: one node with one shard, its files in memory,
// no sockets, and a wall clock that can be moved. Package millracetest and `millrace dev` are built on it.
//
// Only the wall clock moves, which is the one that stamps log entries. Timers, retry back-offs and the
// lifetimes of messages follow it. Timeouts, long polls and job leases follow the monotonic clock, as ever.
//
// A shard's time never goes back, because its timers and its order of signals rely on that. The sandbox's
// clock can therefore be set back only by replacing the engine, which is harmless while nothing is deployed.
package sandbox

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/millrace-io/millrace/internal/engine"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/shardhost"
)

var errStopped = errors.New("the engine has been purged or stopped")

// Config describes a sandbox.
type Config struct {
	Logger *slog.Logger
	// Pinned is the time at which the clock stands at first. If it is zero, the clock runs.
	Pinned time.Time
	// AcceptRepeats has every deployment and deletion accept repeats. It spares those who develop a model the refusals that
	// protect a cluster's data, and is off in tests of those. See journal/2027-01-10-fixed-identity-and-route.md.
	AcceptRepeats bool
	// These are only reported in the topology.
	HTTPAddress, GRPCAddress string
}

// A Sandbox is an api.Backend, for requests that gateway.Checked has passed. Its methods are safe on any
// goroutine.
type Sandbox struct {
	config  Config
	current atomic.Pointer[run]
	// used says that the current run has been sent a write.
	used atomic.Bool
	// changing is held while the clock is set or the run is replaced.
	changing sync.Mutex
}

// Start returns a sandbox that is ready for requests.
func Start(ctx context.Context, c Config) (*Sandbox, error) {
	first, err := startRun(ctx, c, c.Pinned)
	if err != nil {
		return nil, err
	}
	s := &Sandbox{config: c}
	s.current.Store(first)
	return s, nil
}

// Close stops the engine, and answers the requests that still wait.
func (s *Sandbox) Close() error {
	s.changing.Lock()
	defer s.changing.Unlock()
	return s.current.Load().stop()
}

// Submit implements api.Backend.
func (s *Sandbox) Submit(ctx context.Context, req *api.Request, done func(*api.Response)) {
	if req.Role() != api.RoleRead && req.GetActivateJobs() == nil {
		s.used.Store(true)
	}
	if op := req.GetDeploy(); op != nil && s.config.AcceptRepeats {
		op.AcceptRepeats = true
	}
	if op := req.GetDeleteResource(); op != nil && s.config.AcceptRepeats {
		op.AcceptRepeats = true
	}
	s.current.Load().submit(ctx, req, done)
}

// Engine returns the engine that runs now. A purge replaces it.
func (s *Sandbox) Engine() *engine.Engine { return s.current.Load().engine }

// BatchInterval is that of the engine's runtime.
func (s *Sandbox) BatchInterval() time.Duration { return s.current.Load().system.BatchInterval() }

// Now reads the clock.
func (s *Sandbox) Now() time.Time { return s.current.Load().clock.now() }

// Settle waits until the engine has done all that it can without another request or a later time.
func (s *Sandbox) Settle(ctx context.Context) (shardhost.Pending, error) {
	return s.current.Load().settle(ctx)
}

// Pin stops the clock at a time. Settle then waits for the timers that have become due.
func (s *Sandbox) Pin(ctx context.Context, at time.Time) error {
	s.changing.Lock()
	defer s.changing.Unlock()
	r := s.current.Load()
	logged, err := r.logged(ctx)
	switch {
	case err != nil:
		return err
	case !at.Before(logged):
		r.clock.pin(at)
		return nil
	case !s.used.Load():
		return s.replace(ctx, at)
	default:
		return fmt.Errorf("the engine has already worked at %s, and its time cannot go back: purge it, or set the clock before deploying",
			logged.UTC().Format(time.RFC3339Nano))
	}
}

// Unpin lets the clock run. It shows the machine's time again, unless the engine has worked at a later one.
// In that case it runs on from there until the next purge.
func (s *Sandbox) Unpin(ctx context.Context) error {
	s.changing.Lock()
	defer s.changing.Unlock()
	r := s.current.Load()
	logged, err := r.logged(ctx)
	if err != nil {
		return err
	}
	if !s.used.Load() && logged.After(time.Now()) {
		return s.replace(ctx, time.Time{})
	}
	r.clock.runFrom(logged)
	return nil
}

// Purge replaces the engine with an empty one, whose clock shows the machine's time.
func (s *Sandbox) Purge(ctx context.Context) error {
	s.changing.Lock()
	defer s.changing.Unlock()
	return s.replace(ctx, time.Time{})
}

func (s *Sandbox) replace(ctx context.Context, pinned time.Time) error {
	next, err := startRun(ctx, s.config, pinned)
	if err != nil {
		return err
	}
	s.used.Store(false)
	return s.current.Swap(next).stop()
}

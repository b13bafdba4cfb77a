package sandbox

import (
	"context"
	"crypto/rand"
	"fmt"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/millrace-io/millrace/internal/cluster/identity"
	"github.com/millrace-io/millrace/internal/engine"
	"github.com/millrace-io/millrace/internal/platform/lane"
	"github.com/millrace-io/millrace/internal/platform/loop"
	"github.com/millrace-io/millrace/internal/platform/version"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shardhost"
)

const (
	// retention is long, so that a test which moves the clock can still read what has ended.
	retention   = 20 * 365 * 24 * time.Hour
	dedupWindow = 24 * time.Hour
	// pollEvery is the pause between two looks at an engine that is not ready, or is still busy.
	pollEvery = time.Millisecond
)

// A run is one engine with its files and its clock, from its start to a purge.
type run struct {
	engine *engine.Engine
	system *loop.System
	clock  clock
	// alive ends when the run is stopped, or when the engine fails.
	alive context.Context
	end   context.CancelCauseFunc
	stop  func() error
}

// runtime is a node's runtime with the run's wall clock.
type runtime struct {
	*loop.System
	clock *clock
}

func (r runtime) Wall() time.Time { return r.clock.now() }

// noNetwork suits a node that has no peers.
type noNetwork struct{}

func (noNetwork) Send(string, lane.Channel, []byte) {}

// startRun returns an empty engine that is ready for requests. Its clock is pinned unless at is zero.
func startRun(ctx context.Context, c Config, at time.Time) (*run, error) {
	r := &run{system: loop.NewSystem(1)}
	r.alive, r.end = context.WithCancelCause(context.Background())
	if !at.IsZero() {
		r.clock.pin(at)
	}
	files := vfs.NewMem()
	config := engine.Config{
		Runtime: runtime{r.system, &r.clock}, Network: noNetwork{}, Logger: c.Logger, Fatal: r.end,
		Disks: identity.Disks{FS: files, Dir: "data", MarkFS: files, MarkDir: "marks"}, Expect: 1, Isolated: true, Version: version.Current(),
		// A node with one core has one shard, so a single probe sees all that is pending.
		Self: &record.Member{
			PeerAddress: "sandbox", Machine: "sandbox", HttpAddress: c.HTTPAddress, GrpcAddress: c.GRPCAddress,
			Cores: 1, ClusterVersion: record.ClusterVersion, SharedFlags: []string{api.DedupWindow.Flag(dedupWindow), api.Retention.Flag(retention)},
		},
		Sizes:          engine.DefaultSizes,
		ClocksAreMoved: func() bool { return true }, ClockMayStand: true,
	}
	_, _ = rand.Read(config.Seed[:]) // It never fails.
	var err error
	r.engine, err = engine.Start(config)
	if err != nil {
		r.system.Stop()
		return nil, err
	}
	r.stop = sync.OnceValue(func() error {
		r.end(errStopped)
		r.system.Stop()
		return r.engine.Close()
	})
	if _, err := r.settle(ctx); err != nil {
		_ = r.stop() // The first error says more.
		return nil, err
	}
	if shards := len(r.engine.Catalog().Shards); shards != 1 {
		panic(fmt.Sprintf("sandbox: the engine has %d shards, and must have one", shards))
	}
	return r, nil
}

// submit answers a request even if the run is stopped before the engine does.
func (r *run) submit(ctx context.Context, req *api.Request, done func(*api.Response)) {
	abandoned := api.Failure(api.Code_UNAVAILABLE, "the engine has been purged or stopped")
	if req.GetActivateJobs() != nil {
		abandoned = &api.Response{Result: &api.Response_Jobs{Jobs: new(api.Jobs)}}
	}
	cancel := context.AfterFunc(r.alive, func() { done(abandoned) })
	r.engine.Submit(ctx, req, func(response *api.Response) {
		if cancel() {
			done(response)
		}
	})
}

func (r *run) settle(ctx context.Context) (shardhost.Pending, error) {
	for {
		pending, err := ask(ctx, r, func(host *shardhost.Host, answer func(shardhost.Pending)) { host.Probe(answer) })
		if err != nil || !pending.Busy {
			return pending, err
		}
		time.Sleep(pollEvery)
	}
}

// logged returns the latest time that the shard has seen.
func (r *run) logged(ctx context.Context) (time.Time, error) {
	return ask(ctx, r, func(host *shardhost.Host, answer func(time.Time)) { answer(time.UnixMilli(host.Time())) })
}

// ask puts a question to the run's shard, as soon as that is open.
func ask[T any](ctx context.Context, r *run, question func(host *shardhost.Host, answer func(T))) (none T, err error) {
	for {
		answers := make(chan *T, 1)
		r.engine.VisitShard(0, func(host *shardhost.Host) {
			if host == nil {
				answers <- nil
			} else {
				question(host, func(answer T) { answers <- &answer })
			}
		})
		select {
		case answer := <-answers:
			if answer != nil {
				return *answer, nil
			}
			time.Sleep(pollEvery)
		case <-ctx.Done():
			return none, ctx.Err()
		case <-r.alive.Done():
			return none, context.Cause(r.alive)
		}
	}
}

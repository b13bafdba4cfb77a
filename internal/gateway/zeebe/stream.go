package zeebe

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/millrace-io/millrace/internal/gateway"
	"github.com/millrace-io/millrace/internal/gateway/zeebepb"
	"github.com/millrace-io/millrace/internal/schema/api"
)

const (
	// streamBatch is how many jobs a stream leases at a time, and how many one sample stands for.
	streamBatch = 32
	// maxSamples lets a stream's worker have about 512 unfinished jobs.
	maxSamples = 16
	// A full window is looked at again after a pause, which doubles while it stays full.
	firstPause, lastPause = 10 * time.Millisecond, time.Second
)

// StreamActivatedJobs polls on the worker's behalf, for as long as the worker keeps up.
func (s *server) StreamActivatedJobs(in *zeebepb.Subscription, rpc grpc.ServerStreamingServer[zeebepb.Job]) error {
	ctx := rpc.Context()
	w := window{server: s, holder: rand.Uint64() | 1, lease: time.Duration(min(in.Timeout, gateway.MaxDuration)) * time.Millisecond}
	for w.awaitRoom(ctx) {
		jobs, err := s.activate(ctx, &api.ActivateJobs{
			Type: in.Type, Worker: in.Worker, Holder: w.holder, Timeout: in.Timeout, MaxJobs: streamBatch,
			Tenants: tenantsOf(in.Tenants, in.AllTenants), FetchVariables: in.FetchVariables, RequestTimeout: gateway.MaxPollWait,
		})
		if err != nil && err != errPollInDoubt {
			return err
		}
		for _, job := range s.failOversized(ctx, jobs) {
			w.add(job)
			if err := rpc.Send(job); err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}

// A window estimates how many of a stream's jobs are unfinished.
//
// The protocol gives a worker no way to say that it is busy, and the stock clients
// read all they are sent: gRPC's flow control let a stuck one lease a whole backlog.
// Nor need its results pass through this node. So the window asks the instances of
// a sample of the jobs.
type window struct {
	server *server
	// holder is on each of the stream's leases, and on no other.
	holder uint64
	lease  time.Duration
	// chosen stands for the jobs that have been sent since the last sample.
	chosen  sample
	sent    int
	samples []sample
}

type sample struct {
	job, instance uint64
	retries       int32
	// The first lease ends at leasedUntil by this node's clock, and at deadline by the shard's.
	leasedUntil time.Time
	deadline    int64
	over        bool
}

func (w *window) add(job *zeebepb.Job) {
	// The chosen place moves by the golden ratio from batch to batch, so it falls into step with no regular pattern of slow jobs.
	_, part := math.Modf(float64(w.sent/streamBatch) * math.Phi)
	w.sent++
	if w.sent%streamBatch == int(part*streamBatch) {
		w.chosen = sample{job: job.Key, instance: job.InstanceKey, retries: job.Retries, deadline: job.Deadline, leasedUntil: time.Now().Add(w.lease)}
	}
	if w.sent%streamBatch == 0 {
		w.samples = append(w.samples, w.chosen)
	}
}

// awaitRoom reports false if ctx ends first.
func (w *window) awaitRoom(ctx context.Context) bool {
	for pause := firstPause; ctx.Err() == nil && w.full(ctx); pause = min(2*pause, lastPause) {
		select {
		case <-time.After(pause):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

func (w *window) full(ctx context.Context) bool {
	if len(w.samples) < maxSamples {
		return false
	}
	var looks sync.WaitGroup
	for i, s := range w.samples {
		looks.Go(func() { w.samples[i].over = w.isOver(ctx, s) })
	}
	looks.Wait()
	w.samples = slices.DeleteFunc(w.samples, func(s sample) bool { return s.over })
	return len(w.samples) == maxSamples
}

// isOver reports whether a sampled job has ended or lost its lease. It is also true if the instance cannot be read,
// so that a shard that is down does not keep the worker from the jobs of the others.
func (w *window) isOver(ctx context.Context, s sample) bool {
	ctx, cancel := context.WithTimeout(api.AsNode(ctx), lastPause) // A worker may not read instances.
	defer cancel()
	resp, _ := w.server.ask(ctx, &api.Request{Op: &api.Request_GetInstance{GetInstance: &api.GetInstance{InstanceKey: s.instance}}})
	if resp.GetInstance().GetSummary().GetState() == api.State_SUSPENDED {
		return true // Its result may be queued, which leaves the wait open.
	}
	return !slices.ContainsFunc(resp.GetInstance().GetWaits(), func(wait *api.Wait) bool {
		extension := time.Duration(max(0, wait.LeasedUntil-s.deadline)) * time.Millisecond
		return wait.Key == s.job && wait.Retries == s.retries && wait.Holder == w.holder && time.Since(s.leasedUntil) <= extension
	})
}

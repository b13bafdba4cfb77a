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
	"github.com/millrace-io/millrace/internal/gateway/rpc"
	"github.com/millrace-io/millrace/internal/gateway/zeebepb"
	"github.com/millrace-io/millrace/internal/schema/api"
)

const (
	// streamBatch is the most jobs that a stream leases at a time.
	streamBatch = 32
	// A full window has about so many samples.
	samplesPerWindow = 16
	// A full window is looked at again after a pause within these bounds, which grows while it stays full.
	firstPause, lastPause = 2 * time.Millisecond, time.Second
	// A stream that is full says so often that it is open, or its job type would seem to have no worker.
	signOfLifeEvery = 10 * time.Second
)

// StreamActivatedJobs polls on the worker's behalf, for as long as the worker keeps up.
func (s *server) StreamActivatedJobs(in *zeebepb.Subscription, call grpc.ServerStreamingServer[zeebepb.Job]) error {
	ctx := call.Context()
	lease := time.Duration(min(in.Timeout, gateway.MaxDuration)) * time.Millisecond
	u := unfinished{server: s, holder: rand.Uint64() | 1, lease: lease, window: newWindow(lease, time.Now())}
	poll := func(most int) ([]offeredJob, error) {
		return s.activate(ctx, &api.ActivateJobs{
			Type: in.Type, Worker: in.Worker, Holder: u.holder, Timeout: in.Timeout, MaxJobs: int32(most),
			Tenants: tenantsOf(in.Tenants, in.AllTenants), FetchVariables: in.FetchVariables, RequestTimeout: gateway.MaxPollWait, WithLease: in.WithLease,
		})
	}
	signOfLife := func() { _, _ = poll(0) } // The next real poll meets any refusal that lasts.
	for u.awaitRoom(ctx, signOfLife) {
		asked := time.Now()
		jobs, err := poll(min(streamBatch, u.window.limit(time.Now())-u.count))
		u.window.waited(asked, time.Now(), len(jobs))
		if err != nil && err != errPollInDoubt {
			return err
		}
		for _, job := range s.failOversized(ctx, jobs) {
			u.add(job.rest)
			if err := call.SendMsg(job); err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}

// unfinished estimates how many of a stream's jobs its worker has yet to finish.
//
// The protocol gives a worker no way to say that it is busy, and the stock clients
// read all they are sent: gRPC's flow control let a stuck one lease a whole backlog.
// Nor need its results pass through this node. So the stream asks the instances of
// a sample of the jobs.
type unfinished struct {
	server *server
	// holder is on each of the stream's leases, and on no other.
	holder uint64
	lease  time.Duration
	window window

	count   int
	samples []sample
	// The last sample is to stand for room more jobs, and to be the one that leaves chosenAt. groups counts all samples so far.
	room, chosenAt, groups int
}

type sample struct {
	// weight is how many jobs it stands for.
	weight        int
	job, instance uint64
	retries       int32
	// The first lease ends at leasedUntil by this node's clock, and at deadline by the shard's.
	leasedUntil time.Time
	deadline    int64
	fate        fate
}

type fate int

const (
	held fate = iota
	finished
	// A lost job no longer counts, and does not show that the worker keeps up.
	lost
)

func (u *unfinished) add(job *zeebepb.Job) {
	if u.count == 0 {
		u.window.resumed = time.Now()
	}
	if u.room == 0 {
		u.room = max(1, u.window.size/samplesPerWindow)
		// The chosen place moves by the golden ratio from group to group, so it falls into step with no regular pattern of slow jobs.
		_, part := math.Modf(float64(u.groups) * math.Phi)
		u.chosenAt = int(part * float64(u.room))
		u.groups++
		u.samples = append(u.samples, sample{})
	}
	u.count++
	u.room--
	s := &u.samples[len(u.samples)-1]
	s.weight++
	if u.room >= u.chosenAt {
		*s = sample{weight: s.weight, job: job.Key, instance: job.InstanceKey, retries: job.Retries, deadline: job.Deadline, leasedUntil: time.Now().Add(u.lease)}
	}
}

// awaitRoom reports false if ctx ends first.
func (u *unfinished) awaitRoom(ctx context.Context, signOfLife func()) bool {
	since := time.Now()
	for signAt := since; ctx.Err() == nil && u.isFull(ctx); {
		if time.Since(signAt) >= signOfLifeEvery {
			signOfLife()
			signAt = time.Now()
		}
		pause := min(max(u.window.took/samplesPerWindow, time.Since(since)/4), u.lease/32, lastPause)
		select {
		case <-time.After(max(pause, firstPause)):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

func (u *unfinished) isFull(ctx context.Context) bool {
	if u.count < u.window.size {
		return false
	}
	var looks sync.WaitGroup
	for i, s := range u.samples {
		looks.Go(func() {
			_ = rpc.Contain(ctx, func() error { // The end of the connection ends the stream.
				u.samples[i].fate = u.fateOf(ctx, s)
				return nil
			})
		})
	}
	looks.Wait()
	var jobs [lost + 1]int
	for _, s := range u.samples {
		jobs[s.fate] += s.weight
	}
	u.samples = slices.DeleteFunc(u.samples, func(s sample) bool { return s.fate != held })
	u.count = jobs[held]
	u.room = 0
	u.window.advance(jobs[finished], time.Now())
	return u.count >= u.window.limit(time.Now())
}

// fateOf takes a job for lost if its lease has run out. It does so too if the instance cannot be read,
// so that a shard that is down does not keep the worker from the jobs of the others.
func (u *unfinished) fateOf(ctx context.Context, s sample) fate {
	ctx, cancel := context.WithTimeout(api.AsNode(ctx), lastPause) // A worker may not read instances.
	defer cancel()
	resp, _ := u.server.ask(ctx, &api.Request{Op: &api.Request_GetInstance{GetInstance: &api.GetInstance{InstanceKey: s.instance}}})
	overdue := time.Since(s.leasedUntil)
	isHeld := slices.ContainsFunc(resp.GetInstance().GetWaits(), func(wait *api.Wait) bool {
		extension := time.Duration(max(0, wait.LeasedUntil-s.deadline)) * time.Millisecond
		return wait.Key == s.job && wait.Retries == s.retries && wait.Holder == u.holder && overdue <= extension
	})
	switch {
	case isHeld:
		return held
	case overdue > 0 || resp.GetInstance() == nil && resp.GetCode() != api.Code_NOT_FOUND:
		return lost
	default:
		return finished
	}
}

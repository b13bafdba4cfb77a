package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"
)

// A Handler does a job and returns the variables to complete it with. A
// [*BPMNError] is thrown to the model; any other error, or a panic, fails the job
// and uses up a retry, unless it is a [*JobError]. Its context ends with the lease. To give a task listener's verdict or to steer an
// ad-hoc subprocess, return a [CompleteJobRequest] in place of the variables.
//
// A job may be handed out more than once, so what a handler does to the outside
// world should be safe to repeat. [Job.Key] is the same each time.
type Handler func(ctx context.Context, job Job) (variables any, err error)

// A BPMNError, returned by a handler, throws an error that the model can catch.
type BPMNError struct {
	Code      string
	Message   string
	Variables any
}

func (e *BPMNError) Error() string { return fmt.Sprintf("BPMN error %s: %s", e.Code, e.Message) }

// A JobError, returned by a handler, fails the job on its own terms.
type JobError struct {
	Message string
	// Retries is how many are left. Without any, an incident is raised.
	Retries      int32
	RetryBackOff time.Duration
	Variables    any
}

func (e *JobError) Error() string { return e.Message }

// WorkOptions tune a worker. The zero value is usable.
type WorkOptions struct {
	// Name is shown as the holder of the leases.
	Name string
	// Concurrency is the most jobs held at once (default 32).
	Concurrency int
	// Lease is how long a job stays with this worker (default 1 minute).
	Lease time.Duration
	// PollWait is the length of a long poll, and so of the wait to stop (default 2 s).
	PollWait time.Duration
	// RetryBackOff is how long a failed job waits before it is offered again.
	RetryBackOff time.Duration
	// FetchVariables names the variables that the handler needs. Empty means all.
	FetchVariables []string
	// Tenants and WithLease are as in [ActivateJobsRequest].
	Tenants   []string
	WithLease bool
	// OnError is called for panics, jobs that came too late, and results that were not acknowledged, on any goroutine. The
	// default logs them with log/slog.
	OnError func(Job, error)
	// OnPollError is called, on any goroutine, when an attempt to ask for jobs fails because a node cannot
	// be reached or refuses. The worker keeps trying, and reports at most once in ten seconds. The default
	// logs with log/slog.
	OnPollError func(error)
}

const (
	// pollsAtOnce is the number of concurrent polls. With one, a worker would get only one batch for
	// each round trip.
	pollsAtOnce = 4
	// reportTimeout bounds the retries of a result. The job is handed out again after that.
	reportTimeout = 30 * time.Second
	pollPause     = 100 * time.Millisecond
	// A node holds a poll for at least shortestPoll, and its answer may come lateAnswer after the wait is over.
	shortestPoll, lateAnswer = 300 * time.Millisecond, 500 * time.Millisecond
	// pollErrorInterval is the least time between two calls of OnPollError.
	pollErrorInterval = 10 * time.Second
)

type worker struct {
	WorkOptions
	client  *Client
	jobType string
	handler Handler
	// free holds a token for each job that may still be taken.
	free    chan struct{}
	running sync.WaitGroup
	// pollErrorAt is when OnPollError was last called, in Unix nanoseconds.
	pollErrorAt atomic.Int64
}

// Work hands jobs of a type to handler until ctx ends. It then lets its open polls and running jobs
// finish, so that no job is left leased to nobody, and returns nil. It returns an error if the
// client is closed or the cluster refuses the options. Close the client to stop without waiting for
// the polls.
func (c *Client) Work(ctx context.Context, jobType string, handler Handler, opts WorkOptions) error {
	opts.Concurrency = cmp.Or(max(opts.Concurrency, 0), 32)
	opts.Lease = cmp.Or(opts.Lease, time.Minute)
	opts.PollWait = cmp.Or(opts.PollWait, 2*time.Second)
	if opts.OnError == nil {
		opts.OnError = func(job Job, err error) { slog.Warn("job", "type", job.Type, "key", job.Key, "error", err) }
	}
	if opts.OnPollError == nil {
		opts.OnPollError = func(err error) { slog.Warn("cannot ask for jobs, and will try again", "type", jobType, "error", err) }
	}
	w := &worker{WorkOptions: opts, client: c, jobType: jobType, handler: handler, free: make(chan struct{}, opts.Concurrency)}
	w.release(opts.Concurrency)

	polling, stop := context.WithCancel(ctx)
	defer stop()
	errs := make([]error, min(pollsAtOnce, opts.Concurrency))
	for i := range errs {
		w.running.Go(func() {
			errs[i] = w.poll(polling)
			stop()
		})
	}
	w.running.Wait()
	return cmp.Or(errs...)
}

func (w *worker) poll(ctx context.Context) error {
	// Jobs keep ctx's values but are cut short only by closing the client.
	detached, cancel := context.WithCancel(context.WithoutCancel(ctx))
	var jobs sync.WaitGroup
	defer cancel()
	defer context.AfterFunc(w.client.open, cancel)()
	defer jobs.Wait()

	poller := &caller{attemptFailed: w.pollFailed, stopped: func() bool { return ctx.Err() != nil }}
	for room := w.reserve(ctx); room > 0; room = w.reserve(ctx) {
		batch, err := w.activate(ctx, room, poller)
		// The shards tell a node of jobs for some time after a poll, so the next poll gets them soonest there.
		// A node that gives none may be cut off from them.
		poller.stays = len(batch) > 0
		w.release(room - len(batch))
		leaseEnd := poller.leasedAt.Add(w.Lease) // Job.Deadline is by another machine's clock.
		for _, job := range batch {
			jobs.Go(func() {
				w.do(detached, job, leaseEnd)
				w.release(1)
			})
		}
		if err == nil {
			continue
		}
		if errors.Is(err, ErrClosed) || !CodeOf(err).transient() {
			return err
		}
		w.client.pause(ctx, pollPause)
	}
	return nil
}

// activate lets a poll run for its whole wait after ctx ends, because a node
// cannot be told to drop it.
func (w *worker) activate(ctx context.Context, room int, poller *caller) ([]Job, error) {
	poll, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() {
		w.client.pause(poll, max(w.PollWait, shortestPoll)+lateAnswer)
		cancel()
	})()
	request := ActivateJobsRequest{
		Type: w.jobType, Worker: w.Name, Timeout: w.Lease, MaxJobs: room,
		RequestTimeout: w.PollWait, FetchVariables: w.FetchVariables, Tenants: w.Tenants, WithLease: w.WithLease,
	}
	return w.client.activateJobs(poll, request, poller)
}

func (w *worker) pollFailed(err error) {
	now := time.Now().UnixNano()
	last := w.pollErrorAt.Load()
	if now-last >= int64(pollErrorInterval) && w.pollErrorAt.CompareAndSwap(last, now) {
		w.OnPollError(err)
	}
}

// reserve waits for room and takes up to one poll's share of it. Zero means that ctx has ended.
func (w *worker) reserve(ctx context.Context) int {
	select {
	case <-w.free:
	case <-ctx.Done():
	}
	if ctx.Err() != nil {
		return 0
	}
	room := 1
	for ; room*pollsAtOnce < w.Concurrency; room++ {
		select {
		case <-w.free:
		default:
			return room
		}
	}
	return room
}

func (w *worker) release(n int) {
	for range n {
		w.free <- struct{}{}
	}
}

func (w *worker) do(ctx context.Context, job Job, leaseEnd time.Time) {
	if !time.Now().Before(leaseEnd) {
		w.OnError(job, errors.New("the job came after its lease had ended, and is left to the next poll"))
		return
	}
	variables, err := w.handle(ctx, job, leaseEnd)
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	if err := w.client.Report(ctx, job, variables, err, w.RetryBackOff); err != nil {
		w.OnError(job, err)
	}
}

func (w *worker) handle(ctx context.Context, job Job, leaseEnd time.Time) (variables any, err error) {
	ctx, cancel := context.WithDeadline(ctx, leaseEnd)
	defer cancel()
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("the handler panicked: %v\n%s", cause, debug.Stack())
			w.OnError(job, err)
		}
	}()
	return w.handler(ctx, job)
}

// Report sends what a [Handler] has returned for a job, as [Client.Work] does. A result that can never be accepted fails
// the job instead, so that it ends in an incident and does not come back for ever. backOff is that of a plain failure.
func (c *Client) Report(ctx context.Context, job Job, variables any, failure error, backOff time.Duration) error {
	fail := func(failure error) error {
		return c.FailJob(ctx, FailJobRequest{JobKey: job.Key, LeaseToken: job.LeaseToken, Retries: max(job.Retries-1, 0), ErrorMessage: failure.Error(), RetryBackOff: backOff})
	}
	var err error
	if thrown, ok := errors.AsType[*BPMNError](failure); ok && job.ListenerEvent != "" {
		return fail(fmt.Errorf("a listener cannot throw an error: %w", failure))
	} else if ok {
		err = c.ThrowError(ctx, ThrowErrorRequest{JobKey: job.Key, LeaseToken: job.LeaseToken, ErrorCode: thrown.Code, ErrorMessage: thrown.Message, Variables: thrown.Variables})
	} else if own, ok := errors.AsType[*JobError](failure); ok {
		err = c.FailJob(ctx, FailJobRequest{JobKey: job.Key, LeaseToken: job.LeaseToken, Retries: own.Retries, ErrorMessage: own.Message, RetryBackOff: own.RetryBackOff, Variables: own.Variables})
	} else if failure != nil {
		return fail(failure)
	} else {
		err = c.CompleteJob(ctx, job.Completion(variables))
	}
	if code := CodeOf(err); code == CodeInvalidArgument || code == CodeTooLarge {
		return fail(fmt.Errorf("the handler's result was refused: %w", err))
	}
	return err
}

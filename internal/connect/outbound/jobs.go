// Package outbound does the jobs of the HTTP and Kafka connectors.
package outbound

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/millrace-io/millrace/client"
	"github.com/millrace-io/millrace/internal/connect/guard"
	"github.com/millrace-io/millrace/internal/connect/health"
	"github.com/millrace-io/millrace/internal/model/connector"
	"github.com/millrace-io/millrace/internal/model/variables"
)

const (
	// lease is how long a job waits after its connector has crashed. It is renewed while the job runs.
	lease = 15 * time.Second
	// grace is how long the jobs that are running may take once the process is to stop.
	grace = 10 * time.Second
	// reportWithin is how long the cluster then has to answer their results and the last polls. Otherwise the leases run out.
	reportWithin = 3 * time.Second
	// refusedPause comes after the cluster has refused to give jobs, as it does to a token that may not have them.
	refusedPause = 2 * time.Second
	// idempotencyHeader goes with each request and each record.
	idempotencyHeader = "Idempotency-Key"
)

// Config describes the workers of one process.
type Config struct {
	Client *client.Client
	Board  *health.Board
	// Connectors returns those of a definition.
	Connectors func(context.Context, client.Definition) (connector.Set, error)
	Secrets    guard.Secrets
	Hosts      guard.Hosts
	// Jobs is how many of each type run at once.
	Jobs int
	// MaxBody bounds the body of a request and of a reply.
	MaxBody   int64
	Documents Documents
}

// A call is one attempt at a job.
type call struct {
	*connector.Task
	job     client.Job
	scope   guard.Job
	secrets *guard.Use
}

// An action does a connector's work, and returns its response as a JSON object.
type action func(context.Context, *call) ([]byte, error)

// Run does jobs until ctx ends.
func Run(ctx context.Context, config Config) {
	// A call that was cut short by the end of its lease would be made again, so only the end of the process does that.
	calls, abandon := context.WithCancel(context.WithoutCancel(ctx))
	defer abandon()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(grace, abandon) })()
	web := newWeb(config.Hosts, config.MaxBody, &connections{jobs: config.Jobs})
	web.documents = config.Documents
	defer web.close()
	producers := &producers{hosts: config.Hosts, open: map[string]*producer{}}
	defer producers.close()

	var workers sync.WaitGroup
	var running atomic.Int64
	for jobType, act := range map[string]action{connector.HTTP: web.call, connector.Kafka: producers.send} {
		workers.Go(func() {
			config.work(ctx, jobType, func(_ context.Context, job client.Job) (any, error) {
				running.Add(1)
				defer running.Add(-1)
				return config.handle(calls, job, act)
			})
		})
	}
	<-ctx.Done()
	awaitWorkers(&workers, &running)
}

// awaitWorkers gives up on them once no call has been running for reportWithin. Closing the client then ends them.
func awaitWorkers(workers *sync.WaitGroup, running *atomic.Int64) {
	ended := make(chan struct{})
	go func() {
		workers.Wait()
		close(ended)
	}()
	for busyAt := time.Now(); time.Since(busyAt) < reportWithin; {
		select {
		case <-ended:
			return
		case <-time.After(reportWithin / 30):
		}
		if running.Load() > 0 {
			busyAt = time.Now()
		}
	}
}

func (c Config) work(ctx context.Context, jobType string, handler client.Handler) {
	subject := "the jobs of " + jobType
	options := client.WorkOptions{
		Name: "millrace connect", Concurrency: c.Jobs, Lease: lease, PollWait: time.Second,
		OnError: func(job client.Job, err error) {
			c.Board.Warn("a job's result was not acknowledged", "job", job.Key, "error", err)
		},
		OnPollError: func(err error) {
			c.Board.Warn("cannot ask for jobs, and will try again", "type", jobType, "error", err)
		},
	}
	for ctx.Err() == nil {
		accepted := time.AfterFunc(refusedPause, func() { c.Board.Report(subject, nil) })
		err := c.Client.Work(ctx, jobType, handler, options)
		accepted.Stop()
		c.Board.Report(subject, err)
		select {
		case <-time.After(refusedPause):
		case <-ctx.Done():
		}
	}
}

func (c Config) handle(ctx context.Context, job client.Job, act action) (result any, err error) {
	running, finish := context.WithCancel(ctx)
	defer finish()
	go c.keepLease(running, job.Key)

	attempt := &call{job: job, scope: c.scopeOf(ctx, job), secrets: c.Secrets.Use()}
	attempt.Task, err = c.taskOf(ctx, job)
	var response []byte
	if err == nil {
		response, err = act(ctx, attempt)
	}
	if err != nil && ctx.Err() != nil { // This says nothing of the call, so the error expression does not see it.
		return nil, &client.JobError{Message: "millrace connect was stopped during the call", Retries: job.Retries}
	}
	if attempt.Task != nil {
		result, err = attempt.conclude(response, err)
	}
	outcome := "completed"
	if err != nil {
		outcome = "failed"
	}
	c.Board.Counter(job.Type, outcome).Inc()
	return result, err
}

// scopeOf asks the cluster for a hidden variable only once that is needed.
func (c Config) scopeOf(ctx context.Context, job client.Job) guard.Job {
	reads := map[string]func() (json.RawMessage, error){}
	return guard.Job{Variables: variables.IndexOf(job.Variables), Hidden: func(name string) ([]byte, bool) {
		if reads[name] == nil {
			reads[name] = sync.OnceValues(func() (json.RawMessage, error) {
				reading, cancel := context.WithTimeout(ctx, lease)
				defer cancel()
				return c.Client.HiddenVariable(reading, job, name)
			})
		}
		doc, err := reads[name]()
		return variables.IndexOf(doc)[name], err == nil
	}}
}

func (c Config) keepLease(ctx context.Context, jobKey int64) {
	for ticks := time.Tick(lease / 3); ; {
		select {
		case <-ticks:
			// If this fails, the job may be done twice, under one idempotency key.
			_ = c.Client.UpdateJob(ctx, client.UpdateJobRequest{JobKey: jobKey, Timeout: lease})
		case <-ctx.Done():
			return
		}
	}
}

// taskOf returns a job's connector. A migration does not evaluate its inputs again, so those are of the version that created the job.
func (c Config) taskOf(ctx context.Context, job client.Job) (*connector.Task, error) {
	task, err := c.taskAt(ctx, job, job.Definition, job.ElementID)
	if err != nil || job.OriginalElementID == "" {
		return task, err
	}
	original, err := c.taskAt(ctx, job, job.OriginalDefinition, job.OriginalElementID)
	if err != nil {
		return nil, err
	}
	task = new(*task)
	task.Inputs = original.Inputs
	return task, nil
}

func (c Config) taskAt(ctx context.Context, job client.Job, d client.Definition, elementID string) (*connector.Task, error) {
	set, err := c.Connectors(ctx, d)
	switch code := client.CodeOf(err); {
	case code == client.CodeUnavailable || code == client.CodeResourceExhausted:
		return nil, &client.JobError{Message: "cannot read the model yet: " + err.Error(), Retries: job.Retries, RetryBackOff: refusedPause}
	case err != nil:
		return nil, fmt.Errorf("cannot read the model: %w", err)
	}
	task := set.Tasks[elementID]
	if task == nil || task.Type != job.Type || job.ListenerEvent != "" {
		return nil, errors.New("a connector runs only as an element whose own job type is written out: apply its template to the element")
	}
	if task.Problem != nil {
		return nil, &client.JobError{Message: "the connector cannot run: " + task.Problem.Error()}
	}
	return task, nil
}

// idempotencyKey is a UUID, since many services take nothing else. It leaves out the cluster's id, which a restore changes.
func (c *call) idempotencyKey() string {
	id := sha256.Sum256(fmt.Appendf(nil, "%d %s", c.job.Key, c.job.BusinessID))
	id[6] = id[6]&0x0f | 0x40
	id[8] = id[8]&0x3f | 0x80
	return fmt.Sprintf("%x-%x-%x-%x-%x", id[:4], id[4:6], id[6:8], id[8:10], id[10:16])
}

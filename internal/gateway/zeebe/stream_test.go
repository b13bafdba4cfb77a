package zeebe

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/zeebepb"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/testing/knownissue"
	"github.com/millrace-io/millrace/internal/testing/short"
)

// An endlessQueue answers every poll in full. Each job has an instance of its own, with the same key.
type endlessQueue struct {
	sync.Mutex
	// afterwards is what a job's wait becomes when the stream's worker is done with it. If it is nil, the wait ends.
	afterwards *api.Wait
	waits      map[uint64]*api.Wait
	// expired counts the jobs that were done after their deadline.
	leased, done, expired int
	signsOfLife           int
	// emptyUntil is when it has jobs again.
	emptyUntil time.Time
	// gap, if set, makes it give one job at a time, and be empty for that long after each.
	gap time.Duration
}

func (q *endlessQueue) Submit(ctx context.Context, req *api.Request, done func(*api.Response)) {
	q.Lock()
	defer q.Unlock()
	if key := req.GetGetInstance().GetInstanceKey(); key != 0 {
		instance := new(api.Instance)
		if wait := q.waits[key]; wait != nil {
			instance.Waits = []*api.Wait{wait}
		}
		done(&api.Response{Result: &api.Response_Instance{Instance: instance}})
		return
	}
	if req.GetActivateJobs().IsSignOfLife() {
		q.signsOfLife++
		done(new(api.Response))
		return
	}
	if wait := time.Until(q.emptyUntil); wait > 0 {
		time.AfterFunc(wait, func() { q.Submit(ctx, req, done) })
		return
	}
	poll := req.GetActivateJobs()
	jobs := new(api.Jobs)
	if q.gap > 0 {
		poll.MaxJobs = 1
		q.emptyUntil = time.Now().Add(q.gap)
	}
	for range poll.MaxJobs {
		q.leased++
		key := uint64(q.leased)
		deadline := time.Now().UnixMilli() + poll.Timeout
		q.waits[key] = &api.Wait{Kind: "JOB", Key: key, LeasedUntil: deadline, Holder: poll.Holder}
		jobs.Jobs = append(jobs.Jobs, &api.Job{Key: key, InstanceKey: key, Deadline: deadline})
	}
	done(&api.Response{Result: &api.Response_Jobs{Jobs: jobs}})
}

func (q *endlessQueue) finish(job *zeebepb.Job) {
	q.Lock()
	defer q.Unlock()
	q.done++
	if time.Now().UnixMilli() > job.Deadline {
		q.expired++
	}
	delete(q.waits, job.Key)
	if q.afterwards != nil {
		q.waits[job.Key] = &api.Wait{Kind: "JOB", Key: job.Key, LeasedUntil: q.afterwards.LeasedUntil, Holder: q.afterwards.Holder}
	}
}

// streamTo starts a worker with some threads. Like the stock clients, it reads all that it is sent.
func streamTo(t *testing.T, threads int, lease time.Duration, work func(job uint64) time.Duration) *endlessQueue {
	q := &endlessQueue{waits: map[uint64]*api.Wait{}}
	worker := api.Caller{Role: api.RoleAnyone, Grants: api.Grants{Held: []api.Grant{{Action: api.MayWork, Name: "book"}}}} // It may not read instances.
	rpc, err := zeebepb.NewGatewayClient(connectAs(t, q, worker)).StreamActivatedJobs(t.Context(), &zeebepb.Subscription{Type: "book", Timeout: lease.Milliseconds()})
	require.NoError(t, err)
	buffer := make(chan *zeebepb.Job, 1<<16)
	go func() {
		defer close(buffer)
		for job, err := rpc.Recv(); err == nil; job, err = rpc.Recv() {
			buffer <- job
		}
	}()
	for range threads {
		go func() {
			for job := range buffer {
				select {
				case <-time.After(work(job.Key)):
					q.finish(job)
				case <-t.Context().Done():
				}
			}
		}()
	}
	return q
}

// during returns how many jobs are done in some time, and how many are unfinished then.
func (q *endlessQueue) during(d time.Duration) (done, unfinished int) {
	synctest.Wait()
	q.Lock()
	before := q.done
	q.Unlock()
	time.Sleep(d)
	synctest.Wait()
	q.Lock()
	defer q.Unlock()
	return q.done - before, q.leased - q.done
}

func TestAStreamKeepsItsWorkerBusyAndHoldsNoMoreThanThatFinishesInTime(t *testing.T) {
	short.Skip(t)
	const ms, s = time.Millisecond, time.Second
	for _, c := range []struct {
		threads     int
		work, lease time.Duration
	}{
		{1, s, 300 * s}, {1, s, 5 * s}, {1, 60 * s, 300 * s}, {1, 4 * s, 5 * s}, {1, 3 * s, 5 * s}, {1, 1500 * ms, 5 * s}, {4, 200 * ms, 5 * s}, {4, s, 5 * s},
		{32, 60 * s, 300 * s}, {200, s, 5 * s}, {200, 10 * s, 300 * s}, {200, 20 * ms, 5 * s},
		{1, 2 * s, 5 * s}, {2, 2 * s, 5 * s}, {100, 2 * s, 5 * s}, {32, 30 * s, 60 * s}, {4, 3 * s, 5 * s},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				q := streamTo(t, c.threads, c.lease, func(uint64) time.Duration { return c.work })
				q.during(40 * c.work)
				const rounds = 100
				done, unfinished := q.during(rounds * c.work)
				require.Zero(t, q.expired)
				require.Greater(t, done, c.threads*rounds*3/4, "it keeps the threads busy")
				require.LessOrEqual(t, unfinished, max(2*freeWindow, 3*c.threads), "it leaves the rest to other workers")
			})
		})
	}
}

func TestAFewSlowJobsDoNotHoldUpAStream(t *testing.T) {
	short.Skip(t)
	synctest.Test(t, func(t *testing.T) {
		q := streamTo(t, 64, 5*time.Minute, func(job uint64) time.Duration {
			if job%32 == 0 {
				return time.Minute
			}
			return 100 * time.Millisecond
		})
		q.during(10 * time.Minute)
		done, _ := q.during(10 * time.Minute)
		require.Greater(t, done, 64*300/2, "a job takes 2 s on average")
		require.Zero(t, q.expired)
	})
}

func TestAStreamWhoseLeasesExpireGetsOneJobForEachLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hangsAt := time.Now().Add(10 * time.Second)
		q := streamTo(t, 32, 30*time.Second, func(uint64) time.Duration {
			if time.Now().After(hangsAt) {
				return time.Hour
			}
			return 100 * time.Millisecond
		})
		_, before := q.during(2 * time.Minute)
		_, after := q.during(5 * time.Minute)
		require.InDelta(t, 10, after-before, 1)
	})
}

func TestAJobThatIsNoLongerLeasedToAStreamDoesNotCount(t *testing.T) {
	for name, afterwards := range map[string]*api.Wait{"in back-off": {}, "with a worker of the same name": {LeasedUntil: 1 << 60, Holder: 2}} {
		synctest.Test(t, func(t *testing.T) {
			q := streamTo(t, 4, time.Hour, func(uint64) time.Duration { return time.Second })
			q.Lock()
			q.afterwards = afterwards
			q.Unlock()
			done, _ := q.during(100 * time.Second)
			require.Greater(t, done, 300, name)
		})
	}
}

func TestANewStreamIsNotHeldUpByOneSlowJob(t *testing.T) {
	var atFirst, afterIt int
	synctest.Test(t, func(t *testing.T) {
		q := streamTo(t, 8, 5*time.Minute, func(job uint64) time.Duration {
			if job == 1 {
				return time.Minute
			}
			return time.Second
		})
		atFirst, _ = q.during(50 * time.Second)
		afterIt, _ = q.during(time.Minute)
	})
	require.Greater(t, afterIt, 100, knownissue.Worse)
	knownissue.Expect(t, "stream-starts-slowly", "Should not be zero", func(t testing.TB) { require.NotZero(t, atFirst) })
}

func TestAStreamKeepsItsPaceThroughAnIdleTime(t *testing.T) {
	for _, idle := range []time.Duration{time.Minute, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			q := streamTo(t, 32, 30*time.Second, func(uint64) time.Duration { return time.Second })
			q.during(30 * time.Second)
			q.Lock()
			q.emptyUntil = time.Now().Add(idle)
			q.Unlock()
			q.during(idle)
			done, _ := q.during(6 * time.Second)
			require.Greater(t, done, 32*4)
			require.Zero(t, q.expired)
		})
	}
}

// While its window has room, a stream waits for jobs nearly all the time, however far behind its worker is.
func TestAWorkerThatSlowsDownUnderSteadyArrivalsGetsANarrowerWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slowFrom := time.Now().Add(10 * time.Second)
		q := streamTo(t, 4, 5*time.Second, func(uint64) time.Duration {
			if time.Now().After(slowFrom) {
				return 400 * time.Millisecond
			}
			return 20 * time.Millisecond
		})
		q.during(8 * time.Second)
		q.Lock()
		q.gap = time.Second / 12
		q.Unlock()
		q.during(2 * time.Minute)
		before := q.expired
		done, _ := q.during(2 * time.Minute)
		after := q.expired
		q.Lock()
		q.gap = 0 // No poll is left waiting.
		q.Unlock()
		q.during(time.Second)
		require.Equal(t, before, after)
		require.Greater(t, done, 1000)
	})
}

func TestAStreamThatIsFullShowsThatItIsOpen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := streamTo(t, 1, time.Hour, func(uint64) time.Duration { return 10 * time.Minute })
		_, unfinished := q.during(time.Minute)
		require.Equal(t, 1, unfinished)
		q.Lock()
		defer q.Unlock()
		require.GreaterOrEqual(t, q.signsOfLife, 5)
	})
}

package workload

import (
	"context"
	"time"

	"github.com/millrace-io/millrace/internal/platform/nap"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// Many workers on any node ask for a chore; one on one node asks for a solo chore.
const (
	chore     = "chore"
	soloChore = "solo-chore"
)

const (
	leaseLength = 3 * time.Second
	// pollLength is well below leaseLength, since a lease may have begun at any
	// time during the poll that brought it.
	pollLength   = 500 * time.Millisecond
	choreWorkers = 4
)

func (a *actor) poll(jobType string, via func() node) {
	m := post("/v2/jobs/activation", object{
		"type": a.prefix + jobType, "worker": "verify", "maxJobsToActivate": 64,
		"timeout": leaseLength.Milliseconds(), "requestTimeout": pollLength.Milliseconds(), "withLease": jobType == limitedChore,
	})
	for a.ctx.Err() == nil {
		var answer struct {
			Jobs []struct {
				JobKey, ProcessInstanceKey record.Key
				JobLeaseToken              string
			}
		}
		reply := a.exchange(a.ctx, via(), m, &answer)
		if !reply.OK() {
			nap.For(a.ctx, 50*time.Millisecond)
		}
		for _, job := range answer.Jobs {
			lease := record.Lease{Exchange: reply.Exchange, Job: job.JobKey, Instance: job.ProcessInstanceKey, Timeout: leaseLength, Token: job.JobLeaseToken}
			if jobType == limitedChore && !a.draining.Load() {
				lease.PerSecond = limitedPerSecond
			}
			a.log.Write(record.Entry{Lease: &lease})
			worker := a.fork()
			a.stir(1)
			a.working.Go(func() {
				defer a.stir(-1)
				worker.handle(lease)
			})
		}
	}
}

// handle treats a job in every way that a worker can. Once the run drains, it
// just completes it.
func (a *actor) handle(lease record.Lease) {
	if a.chance(0.3) {
		a.readJournal(lease.Instance, 1)
	}
	complete := func(a *actor) {
		a.write(record.Request{Op: record.Complete, Target: lease.Job, LeaseToken: lease.Token})
	}
	switch draw := a.random.Float64(); {
	case a.draining.Load() || draw < 0.72:
		complete(a)
	case draw < 0.78 && lease.Token != "":
		nap.For(a.ctx, 2*leaseLength) // Another worker has had the job by then.
		complete(a)
	case draw < 0.82:
		a.together(complete, complete)
	case draw < 0.86:
		// The worker dies, and the lease runs out.
	case draw < 0.90:
		nap.For(a.ctx, leaseLength+a.between(-500*time.Millisecond, 500*time.Millisecond))
		complete(a)
	case draw < 0.97:
		a.write(record.Request{Op: record.Fail, Target: lease.Job, LeaseToken: lease.Token, Retries: 2})
	default:
		a.raiseIncident(lease)
	}
}

// raiseIncident insists on every step, or the job would be stuck for good.
func (a *actor) raiseIncident(lease record.Lease) {
	if !a.insist(a.identify(record.Request{Op: record.Fail, Target: lease.Job, LeaseToken: lease.Token})).OK() {
		return
	}
	var incident record.Key
	for _, e := range a.auditJournal(lease.Instance).Events {
		if e.Type == record.IncidentRaised {
			incident = e.Key
		}
	}
	a.insist(a.identify(record.Request{Op: record.Retry, Target: lease.Job, Retries: 2}))
	a.insist(a.identify(record.Request{Op: record.Resolve, Target: incident}))
}

// stir notes that a job was taken up or put down.
func (w *Workload) stir(jobs int64) {
	w.lastStirred.Store(int64(record.Now()))
	w.jobsInHand.Add(jobs)
}

// quietPeriod lets the last lease run out and the last timer fire, with the 5 s
// that the contract allows it.
const quietPeriod = leaseLength + 5*time.Second + pollLength

// awaitQuiet returns once no job has been seen for quietPeriod.
func (w *Workload) awaitQuiet(ctx context.Context) {
	w.stir(0)
	for w.jobsInHand.Load() > 0 || record.Now().Sub(record.Time(w.lastStirred.Load())) < quietPeriod {
		if !nap.For(ctx, 100*time.Millisecond) {
			return
		}
	}
}

package dispatch

import (
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/wire"
)

// Leases are not logged, so a new leader could not tell a former worker from the present one. A job that is to be fenced
// therefore has a token in its journal, which is replaced before a worker gets the job. A poll that wants no token only
// removes one. Each write names the token that it replaces, so a late one cannot undo that of a later activation.

// An Activation is one that its shard has to store.
type Activation struct {
	Job *api.Job
	// Fenced asks for a lease token. Counted asks for the lease itself to be stored, because the type has maxActive.
	Fenced, Counted bool
	// At is when the job was leased, and NotAfter is when the lease may be stored at the latest. Both are in the cluster's time.
	At, NotAfter int64
}

// A Storing is what has become of an Activation.
type Storing struct {
	Stored bool
	// Token is the job's new lease token, if any.
	Token string
	// Revoke is for a job that reaches no worker. It is nil unless the lease itself may have been stored.
	Revoke func()
}

// fenced wraps the callback of a fetch, which then sees only jobs whose activations have been stored, if they have to be.
func (d *Dispatcher) fenced(w *draw, shard uint64, f fetch, done func(fetch, *wire.Reply, bool)) func(*wire.Reply, bool) {
	return func(reply *wire.Reply, inDoubt bool) {
		found := reply.GetResponse().GetJobs()
		counted := w.permit != nil && d.Map().JobLimit(w.t.jobType).GetMaxActive() > 0
		needsWrite := func(job *api.Job) bool { return counted || w.p.ask.WithLease || job.LeaseToken != "" }
		if inDoubt || w.p == nil || !slices.ContainsFunc(found.GetJobs(), needsWrite) {
			done(f, reply, inDoubt)
			return
		}
		var undelivered []uint64
		pending := 0
		// A write takes as many round trips as the fetch has, and a sync.
		timeout := max(fetchTimeout, d.timeouts[shard], 2*(d.Runtime.Now()-w.began))
		for _, job := range found.Jobs {
			if !needsWrite(job) {
				continue
			}
			pending++
			// A job that is given back stays leased for a second. A write after that would lease it anew, and to nobody.
			at := job.Deadline - w.p.ask.Timeout
			notAfter := at + (timeout + time.Second).Milliseconds()
			d.StoreActivation(Activation{job, w.p.ask.WithLease, counted, at, notAfter}, d.Runtime.Now()+timeout, func(s Storing) {
				job.LeaseToken = s.Token
				if !s.Stored {
					undelivered = append(undelivered, job.Key)
				}
				switch {
				case s.Revoke == nil:
				case s.Stored:
					f.revocations = append(f.revocations, s.Revoke)
				default:
					s.Revoke()
				}
				pending--
				if pending > 0 {
					return
				}
				if len(undelivered) > 0 {
					found.Jobs = slices.DeleteFunc(found.Jobs, func(job *api.Job) bool { return slices.Contains(undelivered, job.Key) })
					if given := d.giveBack(f, undelivered); w.p != nil {
						w.p.unresolved = append(w.p.unresolved, given)
					}
				}
				done(f, reply, false)
			})
		}
	}
}

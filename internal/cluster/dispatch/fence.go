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
	// NotAfter is when the lease may be stored at the latest, in the cluster's time.
	NotAfter int64
}

// fenced wraps the callback of a fetch, which then sees only jobs whose activations have been stored, if they have to be.
func (d *Dispatcher) fenced(w *draw, shard, fetch uint64, done func(*wire.Reply, bool)) func(*wire.Reply, bool) {
	return func(reply *wire.Reply, inDoubt bool) {
		found := reply.GetResponse().GetJobs()
		counted := w.permit != nil && d.Map().JobLimit(w.t.jobType).GetMaxActive() > 0
		needsWrite := func(job *api.Job) bool { return counted || w.p.ask.WithLease || job.LeaseToken != "" }
		if inDoubt || w.p == nil || !slices.ContainsFunc(found.GetJobs(), needsWrite) {
			done(reply, inDoubt)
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
			notAfter := job.Deadline - w.p.ask.Timeout + (timeout + time.Second).Milliseconds()
			d.StoreActivation(Activation{job, w.p.ask.WithLease, counted, notAfter}, d.Runtime.Now()+timeout, func(token string, stored bool) {
				job.LeaseToken = token
				if !stored {
					undelivered = append(undelivered, job.Key)
				}
				pending--
				if pending > 0 {
					return
				}
				if len(undelivered) > 0 {
					found.Jobs = slices.DeleteFunc(found.Jobs, func(job *api.Job) bool { return slices.Contains(undelivered, job.Key) })
					d.giveBack(shard, fetch, undelivered)
				}
				done(reply, false)
			})
		}
	}
}

// giveBack shortens the leases of jobs that their worker does not get. If the call is lost, they run their time.
func (d *Dispatcher) giveBack(shard, fetch uint64, jobs []uint64) {
	d.call(shard, &wire.Lease{Fetch: fetch, Undelivered: jobs}, maxFetchTimeout, func(*wire.Reply, bool) {})
}

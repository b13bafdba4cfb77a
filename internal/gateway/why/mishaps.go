package why

import (
	"fmt"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// A job can look ordinary although an attempt to do it has gone wrong. These add such attempts to its finding.

// afterFailure gives the error of a job's last attempt, whether the job backs off, waits for a worker or has one again.
func (q *inquiry) afterFailure(w wait, f *Finding) *Finding {
	if w.FailedVersion == 0 {
		return f
	}
	for _, failure := range q.events(w.instance, w.FailedVersion, 1) {
		f.say("An attempt failed %s ago. Its error was %.500q.", span(w.instance.ReadAt-failure.Time), failure.ErrorMessage)
	}
	if !f.Trouble {
		f.blame("JOB_FAILED", fmt.Sprintf("Fix what made the job fail. It gets an incident once its retries, now %d, are used up.", w.Retries))
	}
	return f
}

// events returns none if the journal cannot be read.
func (q *inquiry) events(instance *api.Instance, from uint64, limit uint32) []*api.Event {
	read := &api.GetJournal{InstanceKey: instance.Summary.InstanceKey, From: from, Limit: limit}
	return q.ask(q.ctx, &api.Request{Op: &api.Request_GetJournal{GetJournal: read}}).GetJournal().GetEvents()
}

// afterLapses blames a job whose leases keep running out. One may be a worker's restart.
func afterLapses(w wait, f *Finding) *Finding {
	switch {
	case w.LapsedLeases == 1:
		f.say("A lease on it has run out without a result.")
	case w.LapsedLeases > 1:
		f.say("%d leases on it have run out without a result.", w.LapsedLeases)
		if !f.Trouble {
			f.blame("LEASES_RUN_OUT", "Its workers crash, or take longer than their timeout. Look at their logs, and raise or renew the timeout.")
		}
	}
	return f
}

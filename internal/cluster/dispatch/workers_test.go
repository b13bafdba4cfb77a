package dispatch

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/platform/loop/looptest"
	"github.com/millrace-io/millrace/internal/schema/api"
)

func (d *Dispatcher) notePoll(jobType, worker string) {
	d.workers.note(&api.ActivateJobs{Type: jobType, Worker: worker}, d.Runtime.Now())
}

func (d *Dispatcher) wasJustPolledFor(jobType string) bool {
	return slices.ContainsFunc(d.Workers(0), func(q *api.JobQueue) bool { return q.Type == jobType })
}

func TestTheLatestPollOfATypeIsRememberedAmongAnyNumberOfWorkers(t *testing.T) {
	l := new(looptest.Manual)
	d := newLoneDispatcher(l)
	for n := range 10 * maxWorkers {
		d.notePoll("pack", fmt.Sprint(n))
	}
	l.Advance(time.Minute)
	for _, jobType := range []string{"pack", "book"} {
		d.notePoll(jobType, "ada")
		require.True(t, d.wasJustPolledFor(jobType), jobType)
	}
	require.Len(t, d.Workers(RememberedFor), maxWorkers+1)
}

func TestAPollThatFetchesJobsIsRememberedAmongAnyNumberOfTypes(t *testing.T) {
	l := new(looptest.Manual)
	d := newLoneDispatcher(l)
	fetch := func(jobType string) { d.workers.noteFetch(&api.ActivateJobs{Type: jobType, Worker: "ada"}, l.Now()) }
	for n := range 10 * maxPolledTypes {
		d.notePoll(fmt.Sprint(n/3), fmt.Sprint(n))
	}
	require.LessOrEqual(t, len(d.Workers(RememberedFor)), maxWorkers+maxPolledTypes)
	fetch("book")
	require.True(t, d.wasJustPolledFor("book"))
	require.False(t, d.wasJustPolledFor(api.UnlistedTypes))

	for n := range 10 * maxListedTypes {
		fetch(fmt.Sprint("real-", n))
	}
	require.LessOrEqual(t, len(d.Workers(RememberedFor)), maxWorkers+maxListedTypes+1)
	require.True(t, d.wasJustPolledFor("book"))
	require.True(t, d.wasJustPolledFor(api.UnlistedTypes))

	l.Advance(RememberedFor + time.Second)
	d.notePoll("book", "ada")
	require.Len(t, d.Workers(RememberedFor), 1)
}

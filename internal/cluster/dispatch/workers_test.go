package dispatch

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/platform/loop/looptest"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/testing/knownissue"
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

func TestAPollIsRememberedAmongAnyNumberOfTypes(t *testing.T) {
	l := new(looptest.Manual)
	d := newLoneDispatcher(l)
	for n := range 10 * maxPolledTypes {
		d.notePoll(fmt.Sprint(n/3), fmt.Sprint(n))
	}
	require.LessOrEqual(t, len(d.Workers(RememberedFor)), maxWorkers+maxPolledTypes)
	d.notePoll("book", "ada")
	remembered := d.wasJustPolledFor("book")

	l.Advance(RememberedFor + time.Second)
	d.notePoll("book", "ada")
	require.Len(t, d.Workers(RememberedFor), 1)
	knownissue.Expect(t, "many-types-hide-worker", func(t testing.TB) { require.True(t, remembered) })
}

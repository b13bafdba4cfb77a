package dispatch

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/cluster/catalog"
	"github.com/millrace-io/millrace/internal/platform/loop/looptest"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/transport/mesh"
)

func newLoneDispatcher(l *looptest.Manual) *Dispatcher {
	alone := new(catalog.Map).With(catalog.Found(1, []*record.Member{{PeerAddress: "node", Cores: 1}}))
	return New(Config{Self: 1, Runtime: l, Loop: l, Mesh: new(mesh.Mesh), Map: func() *catalog.Map { return alone }})
}

func TestANodeHearsOfWorkersHoweverManyTypesItsShardsOffer(t *testing.T) {
	d := newLoneDispatcher(new(looptest.Manual))
	for n := range uint64(maxTypes) {
		d.Supply(1+n/1024, fmt.Sprint(n), true, 0)
	}
	d.receiveDemand(2, &wire.Demand{Workers: []*wire.Workers{{JobType: "wanted", Node: 2, Lifetime: 1000}}})
	require.NotNil(t, d.types["wanted"])
}

// Every tick walks all job types on the control loop, and a client chooses their names.
func TestPollsForEverNewJobTypesLeaveABoundedNumberBehind(t *testing.T) {
	l := new(looptest.Manual)
	d := newLoneDispatcher(l)
	d.Activate(t.Context(), &api.ActivateJobs{Type: "waiting", RequestTimeout: time.Minute.Milliseconds()}, func(*api.Response) {
		t.Error("the waiting worker's poll has ended")
	})
	for wave := range 8 {
		for i := range maxPolls - 1 {
			d.Activate(t.Context(), &api.ActivateJobs{Type: fmt.Sprint(wave, "-", i), RequestTimeout: -1}, func(response *api.Response) {
				require.Equal(t, api.Code_OK, response.Code)
			})
		}
		l.Advance(shortWait + tick)
		require.LessOrEqual(t, len(d.types), maxTypes)
		require.Len(t, d.types["waiting"].polls, 1)
	}
}

func TestPollsForManyTenantsLeaveRoomForOthers(t *testing.T) {
	d := newLoneDispatcher(new(looptest.Manual))
	var tenants []string
	for i := range api.MaxTenants {
		tenants = append(tenants, fmt.Sprint("t", i))
	}
	waits := func(r *api.Response) { t.Errorf("a poll got %s", r.Code) }
	for range maxPolls / api.MaxTenants {
		d.Activate(t.Context(), &api.ActivateJobs{Type: "wide", Tenants: tenants}, waits)
	}
	d.Activate(t.Context(), &api.ActivateJobs{Type: "narrow"}, waits)
}

func TestAPollForAllTenantsEndsWhenItLacksOne(t *testing.T) {
	l := new(looptest.Manual)
	d := newLoneDispatcher(l)
	ended := false
	d.Activate(t.Context(), &api.ActivateJobs{Type: "a", Tenants: []string{api.AllTenants}}, func(*api.Response) { ended = true })
	l.Advance(tick)
	require.False(t, ended)
	d.types["a"].polls[0].lines = nil // The catalog now has one tenant more than the poll.
	l.Advance(tick)
	require.True(t, ended)
}

func TestAPauseAfterAFetchDoesNotCountAsAWaitForJobs(t *testing.T) {
	l := new(looptest.Manual)
	d := newLoneDispatcher(l)
	waited := int64(0)
	d.Activate(t.Context(), &api.ActivateJobs{Type: "j", MaxJobs: 1}, func(r *api.Response) { waited = r.GetJobs().Waited })
	l.Advance(time.Second)
	line := d.types["j"]
	w := &draw{t: line, p: line.polls[0], began: l.Now(), jobs: []*api.Job{{}}}
	l.Advance(5 * time.Second)
	d.conclude(w)
	require.EqualValues(t, 1001, waited)
}

// Of two fetches from one shard, the first takes the last job and drops the source, and the second comes back empty after a tick.
func TestAPollWhoseFetchOutlastsItsSourceIsAnswered(t *testing.T) {
	l := new(looptest.Manual)
	d := newLoneDispatcher(l)
	answered := false
	d.Activate(t.Context(), &api.ActivateJobs{Type: "j", MaxJobs: 1, RequestTimeout: time.Minute.Milliseconds()}, func(*api.Response) { answered = true })
	line := d.types["j"]
	w := &draw{t: line, p: line.polls[0]}
	line.polls = nil
	line.fetches++
	l.Advance(2 * demandLife)
	line.fetches--
	d.conclude(w)
	l.Advance(time.Minute)
	require.True(t, answered)
}

package view

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
)

func TestASearchByEndReadsLittleOfALargeShard(t *testing.T) {
	f := newFixture(t)
	started := f.startOrders(20_000)
	var ended []uint64
	for n := range len(started) / 2 {
		f.now += 100
		ended = append(ended, started[n*7919%len(started)]) // So the ends of every page are far apart.
		f.cancel(ended[n])
	}
	f.settle()
	middle := len(ended) / 2
	lastBefore := slices.Clone(ended[middle-10 : middle])
	slices.Reverse(lastBefore)
	byMiddle := where(api.FieldEndDate, api.Condition_AT_MOST, f.instance(lastBefore[0]).Summary.EndedAt)
	atMiddle := where(api.FieldEndDate, api.Condition_AT_LEAST, f.instance(lastBefore[0]).Summary.EndedAt)
	for req, want := range map[*api.Search][]uint64{
		{ByEnd: true}: ended[:10],
		{ByEnd: true, NewestFirst: true, Conditions: []*api.Condition{byMiddle}}: lastBefore,
		{Conditions: []*api.Condition{byMiddle, atMiddle}}:                       lastBefore[:1],
	} {
		req.Limit = 10
		s := f.Search(req)
		var cost time.Duration
		for done := false; !done; cost += s.Cost() {
			done = s.Step()
		}
		require.Less(t, cost, 3*costPerStep/2, "%v", req)
		require.Equal(t, want, instancesOf(s.Found().Items))
	}
	w := &walk{fixture: f, rand: rand.New(rand.NewPCG(1, 0))}
	all := &api.Search{ByEnd: true, Limit: 700, Conditions: []*api.Condition{is(api.FieldState, "TERMINATED")}}
	require.Equal(t, ended, w.turnPages(all, len(ended)))
	all.NewestFirst = true
	slices.Reverse(ended)
	require.Equal(t, ended, w.turnPages(all, len(ended)))
}

func TestAnInstanceThatEndsDuringASearchByEndComesOnce(t *testing.T) {
	for steps := 1; steps <= 3; steps++ {
		f := newFixture(t)
		started := f.startOrders(200)
		f.cancel(started[0])
		f.settle()
		s := f.Search(&api.Search{ByEnd: true, Limit: 1000})
		for range steps {
			require.False(t, s.Step())
		}
		f.cancel(started[150])
		f.Follow()
		for !s.Step() {
		}
		require.Equal(t, started, instancesOf(s.Found().Items))
	}
}

package view

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
)

func TestAFollowerGetsItsLeadersIndexFromTheNews(t *testing.T) {
	for name, spoil := range map[string]func(leader *fixture, delta []byte){
		"as it is":          func(*fixture, []byte) {},
		"of another format": func(_ *fixture, delta []byte) { delta[0]++ },
		"of a deaf leader":  func(leader *fixture, _ []byte) { leader.overflowed = true },
	} {
		t.Run(name, func(t *testing.T) {
			leader := newFixture(t)
			follower := newFixture(t)
			leader.store.Record(true)
			leader.Tell(true)
			for range 3 {
				started := leader.startOrders(100)
				leader.cancel(started[0])
				leader.complete(leader.jobs(started[1])[0])
				rows := leader.store.AppendWriteSet(nil)
				leader.store.Record(true)
				delta := leader.TakeIndexDelta()
				spoil(leader, delta)
				follower.store.ApplyWriteSet(rows)
				follower.shard.Reload()
				follower.ApplyIndexDelta(delta)
			}
			leader.settle()
			follower.Follow()
			if name == "of another format" {
				follower.settle() // It catches up from the commit order.
			}
			require.True(t, follower.Reflects(leader.shard.LastChange()))
			require.EqualValues(t, 3*99, follower.active())
			require.EqualValues(t, 3*100, follower.readStatistics(&api.StatisticsQuery{ElementId: "start"}).Total.Completed)
			for _, key := range leader.indexRows() {
				require.Equal(t, leader.store.Get(key), follower.store.Get(key))
			}
		})
	}
}

package shard

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/shard/signals"
)

func TestTheRepeatOfASignalReachesOnlyTheShardThatHasLostIt(t *testing.T) {
	for name, test := range map[string]struct{ isLost, splits, resultIsDue bool }{
		"it is lost": {isLost: true}, "the shard splits": {isLost: true, splits: true}, "its result is due": {isLost: true, resultIsDue: true}, "it is kept": {},
	} {
		t.Run(name, func(t *testing.T) {
			c := newLosingCluster(t, listensForEver)
			waiters := c.startMany("p", 3*signals.FirstBatch)
			c.settle()
			variables := []byte(`{"port":"Dover"}`)
			var signal uint64
			send := func() {
				signal = c.must("g", "", broadcast("s2", variables))
				if test.resultIsDue {
					c.carryOnce()
				} else {
					c.settle()
				}
			}
			if !test.isLost {
				send()
				send = func() {}
			}
			c.lose(1, send)
			c.repair()
			if test.splits {
				c.splitAt(keys.Slot(slices.Max(waiters)))
			}
			require.False(t, c.acknowledged("g", broadcast("s2", variables)), "the losing shard has not answered")
			c.settle()
			require.True(t, c.acknowledged("g", broadcast("s2", variables)))
			for _, key := range waiters {
				require.Equal(t, 1, c.countEvents(key, "SIGNAL_RECEIVED"))
				require.Contains(t, string(c.describe(key).Variables), "Dover")
			}
			require.EqualValues(t, len(waiters), c.signalStatus(signal).Delivered)
			c.mustLeaveNothing()
		})
	}
}

func TestAChildIsErasedAgainIfOnlyItsShardHasLostTheErasure(t *testing.T) {
	for name, isErased := range map[string]bool{"the parent is erased": true, "the parent is kept": false} {
		t.Run(name, func(t *testing.T) {
			c := newLosingCluster(t, "call: callActivity; call child; each x =[1,2,3,4,5,6,7,8]\nstart -> call -> end")
			c.deploy("child", "start -> end")
			parent := c.must("r", "k1", start("p", "", nil))
			c.settle()
			children := c.shards[1].listAll()
			require.NotEmpty(t, children)
			c.lose(2, func() {
				if isErased {
					c.must("erase", "", erase(parent))
					c.settle()
					children = c.shards[1].listAll()
					require.Empty(t, children)
				}
			})
			c.repair()
			require.Equal(t, children, c.shards[1].listAll())
			c.mustLeaveNothing()
		})
	}
}

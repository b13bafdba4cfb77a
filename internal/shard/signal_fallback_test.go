package shard

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// broadcastMany gives the name s1 a past.
func (c *cluster) broadcastMany(count int) (earlier []*record.Command) {
	for n := range count {
		earlier = append(earlier, c.command(fmt.Sprint("earlier", n), "", broadcast("s1", nil)))
	}
	for some := range slices.Chunk(earlier, maxPast) {
		c.commit(c.shards[0], some...)
	}
	return earlier
}

func (c *cluster) signalsReceivedBy(instance uint64) (ids []string) {
	for _, e := range c.journal(instance, 1) {
		if e.Type == "SIGNAL_RECEIVED" {
			ids = append(ids, e.RequestId)
		}
	}
	return ids
}

func TestASignalOfAVeryBusyNameIsDeliveredWhileItsShardIsDown(t *testing.T) {
	for _, count := range []int{maxPast, maxPast + 1, 2*maxPast + 100} {
		t.Run(fmt.Sprint(count), func(t *testing.T) {
			c := newDayLongCluster(t)
			c.deploy("p", "news: intermediateCatchEvent; signal s1\nstart -> news -> news")
			earlier := c.broadcastMany(count)
			key := c.must("r", "k2", start("p", "", nil))
			c.settle()

			var signals []*record.Command
			for _, n := range []int{0, maxPast - 1, min(maxPast, count-1), count * 3 / 4, count - 1} {
				signals = append(signals, earlier[n])
				require.Equal(t, api.Code_NOT_FOUND, c.commit(c.home(key), fallback(earlier[n], c.home(key)))[0].Code)
			}
			require.Empty(t, c.signalsReceivedBy(key))
			fresh := c.command("new", "", broadcast("s1", nil))
			c.commit(c.home(key), fallback(fresh, c.home(key)))
			require.Equal(t, []string{"new"}, c.signalsReceivedBy(key))

			for range 2 {
				for _, signal := range append(signals, fresh) {
					require.Equal(t, api.Code_OK, c.submit(signal).Code)
					c.settle()
				}
			}
			require.Equal(t, []string{"new"}, c.signalsReceivedBy(key))
			c.cancelAll()
			c.mustLeaveNothing()
		})
	}
}

func TestASignalWaitOpensOnlyWithTheLastPageOfItsNamesPast(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", "news: intermediateCatchEvent; signal s1\nstart -> news")
	c.broadcastMany(pastPagesPerItem*maxPast + 1)
	key := c.must("r", "k2", start("p", "", nil))
	for range pastPagesPerItem + 1 {
		require.False(t, c.hasEvent(key, "SIGNAL_WAIT_OPENED"))
		c.home(key).restart()
		c.deliverOnce()
	}
	c.settle()
	require.True(t, c.hasEvent(key, "SIGNAL_WAIT_OPENED"))
	c.cancelAll()
	c.mustLeaveNothing()
}

// A signal is also sent between two pages, with an id that belongs in the first.
func TestANamesPastIsCompleteWhateverHappensBetweenItsPages(t *testing.T) {
	for name, fault := range map[string]func(c *losingCluster, key uint64){
		"a split below the instance":  func(c *losingCluster, key uint64) { c.splitAt(keys.Slot(key)) },
		"a split above the instance":  func(c *losingCluster, key uint64) { c.splitAt(keys.Slot(key) + 1) },
		"a split of the name's shard": func(c *losingCluster, _ uint64) { c.splitAt(keys.SlotOf(testSalt, "s1")) },
		"a page that is asked for twice": func(c *losingCluster, key uint64) {
			request := c.home(key).outbox()[0]
			late := c.deliver(request)
			c.deliverOnce()
			c.commit(c.home(key), late)
		},
		"a loss in the name's shard": func(c *losingCluster, _ uint64) {
			c.lose(1, c.deliverOnce)
			c.repair()
		},
		"a loss in the instance's shard": func(c *losingCluster, _ uint64) {
			c.deliverOnce() // The loss is to be of a page alone, and not of the signal too.
			c.lose(2, c.deliverOnce)
			c.repair()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newLosingCluster(t, "news: intermediateCatchEvent; signal s1\nstart -> news -> news")
			earlier := c.broadcastMany(2*maxPast + 100)
			key := c.must("r", "k2", start("p", "", nil))
			c.deliverOnce()
			between := c.command("a", "", broadcast("s1", nil))
			c.submit(between)
			require.False(t, c.hasEvent(key, "SIGNAL_WAIT_OPENED"))
			fault(c, key)
			c.settle()

			before := c.signalsReceivedBy(key)
			require.Subset(t, []string{"a"}, before)
			for n := 0; n < len(earlier); n += 997 {
				c.commit(c.home(key), fallback(earlier[n], c.home(key)))
			}
			c.commit(c.home(key), fallback(between, c.home(key)))
			c.commit(c.home(key), fallback(c.command("new", "", broadcast("s1", nil)), c.home(key)))
			c.settle()
			require.Equal(t, append(before, "new"), c.signalsReceivedBy(key))
		})
	}
}

func TestTheRefusalOfASignalDoesNotDenyItsFallbackBroadcast(t *testing.T) {
	c := newDayLongCluster(t)
	listeners := c.listen("s2", 20)
	c.flood("s2", "r", c.exchange)
	cmd := c.command("in doubt", "", broadcast("s2", nil))
	require.Equal(t, api.Code_OK, c.commit(c.shards[0], fallback(cmd, c.shards[0]))[0].Code)

	repeat := c.submit(cmd)
	require.Equal(t, api.Code_RESOURCE_EXHAUSTED, repeat.Code)
	require.Contains(t, repeat.Detail, "an earlier attempt was not looked for")

	c.workOff()
	c.now += minute
	c.settle()
	status := c.signalStatus(c.must("in doubt", "", broadcast("s2", nil)))
	require.EqualValues(t, len(listeners), status.Delivered)
	c.mustLeaveNothing()
}

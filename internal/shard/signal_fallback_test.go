package shard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// A shard that was not told a name's earlier ids cannot deliver without the name's shard. That must cost only time.
func TestASignalOfAVeryBusyNameWaitsForItsShardAndComesOnce(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", "news: intermediateCatchEvent; signal s1\nstart -> news -> news")
	var earlier []*record.Command
	for n := range maxPast + 1 {
		earlier = append(earlier, c.command(fmt.Sprint("earlier", n), "", broadcast("s1", nil)))
	}
	c.commit(c.shards[0], earlier...)
	key := c.must("r", "k2", start("p", "", nil))
	c.settle()
	received := func() (ids []string) {
		for _, e := range c.journal(key, 1) {
			if e.Type == "SIGNAL_RECEIVED" {
				ids = append(ids, e.RequestId)
			}
		}
		return ids
	}

	signals := []*record.Command{earlier[0], c.command("new", "", broadcast("s1", nil))}
	for _, signal := range signals {
		result := c.commit(c.home(key), fallback(signal, c.home(key)))[0]
		require.Equal(t, api.Code_NOT_FOUND, result.Code)
	}
	require.Empty(t, received())

	for range 2 {
		for _, signal := range signals {
			require.Equal(t, api.Code_OK, c.submit(signal).Code)
			c.settle()
		}
	}
	require.Equal(t, []string{"new"}, received())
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

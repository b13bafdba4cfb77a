package shard

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

func erase(instance uint64) *api.Request {
	return &api.Request{Op: &api.Request_Erase{Erase: &api.Erase{InstanceKey: instance}}}
}

// One business id has four runs, which are erased one by one. Each erasure is followed by a whole dedup window.
func TestErasingARunOfABusinessIDHidesNoOther(t *testing.T) {
	for _, order := range [][]int{{3, 2, 1}, {3, 0, 1}, {0, 3, 2}, {1, 2, 3}} {
		t.Run(fmt.Sprint(order), func(t *testing.T) {
			c := newCluster(t)
			c.configure(time.Hour, 24*time.Hour)
			c.deploy("p", "start -> end")
			run := func(n int) uint64 { return c.must(fmt.Sprint("run", n), "order", start("p", "order", nil)) }
			runs := []uint64{run(0), run(1), run(2), run(3)}
			kept := slices.Clone(runs)
			for _, erased := range order {
				c.must("erase", "", erase(runs[erased]))
				kept = slices.DeleteFunc(kept, func(key uint64) bool { return key == runs[erased] })
				c.now += 2 * hour
				c.settle()
				require.ElementsMatch(t, kept, c.home(runs[0]).StartedAs("", "order", 10))
				for _, key := range kept {
					require.Equal(t, key, run(slices.Index(runs, key)), "a repeat gets the first answer")
				}
			}
			require.ElementsMatch(t, append(kept, run(4)), c.home(runs[0]).StartedAs("p", "order", 10))
			c.mustLeaveNothing()
		})
	}
}

func (c *cluster) awaitStart(id, businessID string, fetch ...string) Result {
	req := start("p", businessID, []byte(`{"price":7,"item":"tea"}`))
	cmd := c.command(id, "k1", req)
	req.GetStart().Await = &api.Await{FetchVariables: fetch}
	return c.submit(cmd)
}

func TestTheResultOfAnAwaitedStartOutlastsAShortRetention(t *testing.T) {
	for _, businessID := range []string{"", "order"} {
		c := newCluster(t)
		c.configure(time.Hour, time.Second)
		c.deploy("p", "start -> end")
		started := map[string]*api.Instance{}
		for _, id := range []string{"earlier", "latest"} {
			started[id] = c.describe(c.awaitStart(id, businessID).Key)
		}
		c.now += minute
		c.settle()
		for _, id := range []string{"earlier", "latest"} {
			key := started[id].Summary.InstanceKey
			require.Nil(t, c.describe(key))
			require.Equal(t, marshal(started[id]), marshal(c.awaitStart(id, businessID).Ended))
			require.Equal(t, `{"price":7}`, string(c.awaitStart(id, businessID, "price", "other").Ended.Variables))
		}

		key := started["latest"].Summary.InstanceKey
		require.Equal(t, api.Code_NOT_FOUND, c.submit(c.command("erase", "", erase(key))).Code)
		require.Equal(t, marshal(started["latest"]), marshal(c.awaitStart("latest", businessID).Ended))
		c.mustLeaveNothing()
	}
}

func TestTheRepeatOfAnAwaitedStartGetsItsFirstAnswerAfterAnErasure(t *testing.T) {
	for _, businessID := range []string{"", "order"} {
		c := newDayLongCluster(t)
		c.deploy("p", "start -> end")
		started := map[string]*api.Instance{}
		for _, id := range []string{"earlier", "latest"} {
			started[id] = c.describe(c.awaitStart(id, businessID).Key)
		}
		for _, id := range []string{"latest", "earlier"} {
			c.must("erase", "", erase(started[id].Summary.InstanceKey))
		}
		c.now += hour
		c.settle()
		for id, first := range started {
			require.Nil(t, c.describe(first.Summary.InstanceKey))
			require.Equal(t, marshal(first), marshal(c.awaitStart(id, businessID).Ended))
		}
		c.mustLeaveNothing()
	}
}

// The erasure of a long journal sweeps the auxiliary rows, among which the result is kept.
func TestTheResultOfAnErasedInstanceOutlastsItsLongJournalAndASplit(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", "add: scriptTask; script n =x; each x =for i in 1..500 return i; sequential\nstart -> add")
	key := c.awaitStart("one", "").Key
	c.settle()
	require.NotZero(t, c.home(key).instances.Get(key).Head.Chunked)
	first := c.describe(key)
	c.must("erase", "", erase(key))
	c.splitAt(keys.Slot(key))
	c.now += hour
	c.settle()
	require.Equal(t, marshal(first), marshal(c.awaitStart("one", "").Ended))
	c.mustLeaveNothing()
}

func TestAnErasureKeepsNoResultThatNoRepeatIsOwed(t *testing.T) {
	c := newCluster(t)
	c.configure(time.Minute, 24*time.Hour)
	c.deploy("p", "start -> end")
	old := c.awaitStart("old", "").Key
	c.now += hour
	for _, key := range []uint64{old, c.must("not awaited", "", start("p", "", nil))} {
		c.must("erase", "", erase(key))
		require.Nil(t, c.home(key).Rows.Get(rows.Aux(key, rows.AuxResult)))
	}
	c.mustLeaveNothing()
}

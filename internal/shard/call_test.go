package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
)

func TestChildrenSpreadOverTheShards(t *testing.T) {
	const children = 3000
	c := newDayLongCluster(t)
	c.deploy("child", "double: scriptTask; script twice =2 * item\nstart -> double -> end")
	c.deploy("parent", `
call: callActivity; call child propagateAllParentVariables false; each item =for i in 1..3000 return i; collect all =twice
add: scriptTask; script all =sum(all)
start -> call -> add -> end`)
	parent := c.must("r", "k1", start("parent", "", nil))
	c.settle()
	require.Equal(t, api.State_COMPLETED, c.describe(parent).Summary.State)
	require.Contains(t, string(c.describe(parent).Variables), `"all":9003000`)
	for _, r := range c.shards {
		require.InDelta(t, children/shardCount, len(r.listAll()), children/20)
	}
	c.mustLeaveNothing()
}

func TestEndlessRecursionEndsInAnIncident(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", "call: callActivity; call p\nstart -> call -> end")
	c.must("r", "k1", start("p", "", nil))
	c.settle()
	var instances, incidents int
	for _, r := range c.shards {
		for _, key := range r.listAll() {
			instances++
			if c.describe(key).Summary.HasIncident {
				incidents++
			}
		}
	}
	require.Equal(t, []int{1001, 1}, []int{instances, incidents})
	c.mustLeaveNothing()
}

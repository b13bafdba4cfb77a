package e2e

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/tools/localcluster"
)

// A doomedCell is three nodes of the last release, of which two are to be lost. If the cluster has another cell, that has the catalog.
type doomedCell struct {
	*cluster
	orders   map[rest.Key]order
	survivor *localcluster.Node
	lost     []*localcluster.Node
	lostIDs  []string
	// operator is where commands go.
	operator     endpoint
	operatorNode *localcluster.Node
}

func foundDoomedCell(t *testing.T, nodes int, flags ...string) *doomedCell {
	c := &doomedCell{cluster: foundWith(t, earlierBuilds(t), nodes, append(flags, "--cores", "1")...)}
	c.orders = c.endpoint(0).startOrders()
	c.digests()
	picture := c.endpoint(0).cluster()
	for _, n := range c.Nodes {
		switch id := c.endpoint(n.Index).cluster().Self; {
		case nodes > 3 && slices.Contains(picture.CatalogReplicas, id):
			c.operatorNode = n
		case len(c.lost) < 2:
			c.lost = append(c.lost, n)
			c.lostIDs = append(c.lostIDs, fmt.Sprint(id))
		default:
			c.survivor = n
		}
	}
	if nodes == 3 {
		c.operatorNode = c.survivor
	}
	c.operator = c.endpoint(c.operatorNode.Index)
	return c
}

func (c *doomedCell) upgradeAllBut(left ...*localcluster.Node) {
	for _, n := range c.Nodes {
		if !slices.Contains(left, n) {
			c.replace(n, binary, n.Flags...)
		}
	}
}

// beginToUpgrade does not wait for the last node, which is not ready before the switch.
func (c *doomedCell) beginToUpgrade(last *localcluster.Node) {
	require.NoError(c.t, last.Stop())
	last.Binary = binary
	require.NoError(c.t, last.Start())
}

func (c *doomedCell) lose() {
	for _, n := range c.lost {
		n.Pause()
	}
	for _, n := range c.lost {
		n.Kill()
	}
}

// awaitsMoves reports whether the switch is due but for moves. Those begin first if the lost nodes are given up one after the other.
func (c *doomedCell) awaitsMoves() bool {
	picture := c.operator.cluster()
	holdsBack := func(n rest.Node) bool { return !n.Gone && n.ClusterVersion < record.ClusterVersion }
	return !slices.ContainsFunc(picture.Nodes, holdsBack) && len(picture.Moves) > 0
}

func (c *doomedCell) requireRecovery() {
	await(c.t, "the lost nodes are missed", func() bool {
		return !slices.ContainsFunc(c.operator.cluster().Nodes, func(n rest.Node) bool {
			return n.State != "UNREACHABLE" && slices.Contains(c.lostIDs, fmt.Sprint(n.ID))
		})
	})
	c.operator.run("recover", "--accept-data-loss", "--gone", strings.Join(c.lostIDs, ","), "--timeout", hangTimeout.String())
	c.awaitVersion(record.ClusterVersion, c.survivor)
	c.operator.finishOrders(c.orders)
}

func TestAnUpgradeDoesNotSwitchWhileAShardHasNoQuorum(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{3, 6} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			c := foundDoomedCell(t, nodes, "--replace-after", "4s")
			c.upgradeAllBut(c.lost...)
			c.lose()
			if nodes > 3 {
				await(t, "the catalog holds the switch back", func() bool { return c.anyLogHas("waits for shards that are down") || c.awaitsMoves() })
			}
			require.False(t, c.anyLogHas("preparing to hand over"))
			c.requireRecovery()
		})
	}
}

// Nobody is given up here, so no move begins, and only the catalog's check of the shards can hold the switch back.
func TestAnUpgradeWaitsForShardsThatLostTheirQuorumAfterTheirNodesWereUpgraded(t *testing.T) {
	t.Parallel()
	c := foundDoomedCell(t, 6, "--replace-after", "0")
	c.upgradeAllBut(c.operatorNode)
	await(t, "the catalog lists the upgraded nodes", func() bool {
		behind := slices.DeleteFunc(c.operator.cluster().Nodes, func(n rest.Node) bool { return n.ClusterVersion == record.ClusterVersion })
		return len(behind) == 1
	})
	c.lose()
	c.beginToUpgrade(c.operatorNode)
	await(t, "the catalog holds the switch back", func() bool { return c.anyLogHas("waits for shards that are down") })
	require.False(t, c.anyLogHas("preparing to hand over"))
	c.requireRecovery()
}

func TestASurvivorIsRecoveredInTheMiddleOfAnUpgradesSwitch(t *testing.T) {
	t.Parallel()
	for _, story := range []struct {
		nodes   int
		step    string
		reboots bool
	}{
		{3, "preparing to hand over", false},
		{3, "sealed for an upgrade", true},
		{6, "preparing to hand over", true},
	} {
		t.Run(fmt.Sprintf("%+v", story), func(t *testing.T) {
			c := foundDoomedCell(t, story.nodes)
			c.upgradeAllBut(c.survivor)
			c.beginToUpgrade(c.survivor)
			await(t, "a node has logged: "+story.step, func() bool { return c.anyLogHas(story.step) })
			c.lose()
			if story.reboots {
				c.survivor.Kill()
				require.NoError(t, os.RemoveAll(c.survivor.MarkDir))
				require.NoError(t, c.survivor.Start())
			}
			c.requireRecovery()
		})
	}
}

package shard

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/keys"
)

// splitAt replaces a shard by two, the second of which begins at a slot.
func (c *cluster) splitAt(slot uint32) {
	parent := c.owner(slot)
	at := slices.Index(c.shards, parent)
	c.shards = slices.Replace(c.shards, at, at+1,
		parent.successor(keys.Range{First: parent.Slots.First, Last: slot - 1}), parent.successor(keys.Range{First: slot, Last: parent.Slots.Last}))
}

// A signal starts a process that goes on to wait for the same name. The directory still has the row of the name's
// shard from before it split.
func TestASignalPassesOverTheInstanceThatItStartsOnASplitShard(t *testing.T) {
	slot := keys.SlotOf(testSalt, "s2")
	for name, borders := range map[string][]uint32{"the upper part": {slot}, "the lower part": {slot + 1}, "the middle part": {slot, slot + 1}} {
		t.Run(name, func(t *testing.T) {
			c := newDayLongCluster(t)
			c.deploy("p", "start: startEvent; signal s2\nnext: intermediateCatchEvent; signal s2\nstart -> next")
			c.must("first", "", broadcast("s2", nil))
			c.settle()
			c.must("cancel", "", cancel(c.shards[1].listAll()[0]))
			for _, border := range borders {
				c.splitAt(border)
			}
			c.settle()

			signal := c.must("second", "", broadcast("s2", nil))
			c.settle()
			require.Equal(t, 1, c.countEvents(c.home(signal).directory.broadcastRow(signal).Started[0], "SIGNAL_RECEIVED"))
			require.True(t, c.signalStatus(signal).Complete)
		})
	}
}

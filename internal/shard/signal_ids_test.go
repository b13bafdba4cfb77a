package shard

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// splitAt replaces a shard by two, the second of which begins at a slot.
func (c *cluster) splitAt(slot uint32) {
	parent := c.owner(slot)
	at := slices.Index(c.shards, parent)
	c.shards = slices.Replace(c.shards, at, at+1,
		parent.successor(keys.Range{First: parent.Slots.First, Last: slot - 1}), parent.successor(keys.Range{First: slot, Last: parent.Slots.Last}))
}

const startsAndListens = "start: startEvent; signal s2\nnext: intermediateCatchEvent; signal s2\nstart -> next"

// A signal starts a process that goes on to wait for the same name. The directory still has the row of the name's
// shard from before it split.
func TestASignalPassesOverTheInstanceThatItStartsOnASplitShard(t *testing.T) {
	slot := keys.SlotOf(testSalt, "s2")
	for name, borders := range map[string][]uint32{"the upper part": {slot}, "the lower part": {slot + 1}, "the middle part": {slot, slot + 1}} {
		t.Run(name, func(t *testing.T) {
			c := newDayLongCluster(t)
			c.deploy("p", startsAndListens)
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

// The signal is logged without its starts, in a commit that may receive no more local envelopes. Its repeat runs them.
func TestASignalPassesOverTheInstanceThatItStartsLater(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", startsAndListens)
	c.must("first", "", broadcast("s2", nil))
	c.settle()
	r := c.shards[1]
	request := r.fallback.broadcastRequest(&record.Signal{Name: "s2", RequestId: "second", Fingerprint: 1}, nil)
	r.Begin(c.now, c.now)
	r.Shard.outbox.localQuota = 0
	signal := r.Apply(&record.Command{Envelope: request, PostponeStarts: true}).Receipt.Signal
	r.Commit()

	c.commit(r, &record.Command{Envelope: request})
	c.settle()
	require.Equal(t, 1, c.countEvents(r.directory.broadcastRow(signal).Started[0], "SIGNAL_RECEIVED"))
}

// One shard has had one content by a fallback broadcast, and another gets the second from the name's shard.
func TestTheRepeatsOfASignalIDWithTwoContentsGetAFinalAnswer(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", "closed: intermediateCatchEvent; signal s2\nstart -> closed -> closed")
	instances := []uint64{c.must("r", "k1", start("p", "", nil)), c.must("r", "k3", start("p", "", nil))}
	c.settle()
	calais := c.command("one id", "", broadcast("s2", []byte(`{"port":"Calais"}`)))
	dover := c.command("one id", "", broadcast("s2", []byte(`{"port":"Dover"}`)))
	c.commit(c.shards[0], fallback(calais, c.shards[0]))
	c.submit(dover)
	c.settle()
	c.now += 7 * second
	require.Equal(t, api.Code_UNKNOWN, c.submit(dover).Code, "this may still be the call that stored it")

	c.now += 2 * second
	require.Equal(t, api.Code_INVALID_STATE, c.submit(calais).Code)
	require.Equal(t, api.Code_INVALID_STATE, c.submit(dover).Code)
	c.settle()
	for _, instance := range instances {
		require.Equal(t, 1, c.countEvents(instance, "SIGNAL_RECEIVED"))
	}
}

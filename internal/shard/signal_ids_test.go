package shard

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/keptid"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/signals"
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
			require.Equal(t, 1, c.countEvents(c.home(signal).directory.BroadcastRow(signal).Started[0], "SIGNAL_RECEIVED"))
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
	request := &record.Envelope{
		Slot: keys.SlotOf(testSalt, "s2"), Binding: &record.Binding{Kind: record.Binding_SIGNAL_STARTS, Id: "s2"},
		BroadcastRequest: &record.BroadcastRequest{Name: "s2", RequestId: "second", Fingerprint: 1},
	}
	r.Begin(c.now, c.now)
	r.receiver.localQuota = 0
	r.Apply(&record.Command{Envelope: request, PostponeStarts: true})
	r.Commit()
	signal := rows.Load[record.Answer](r.Rows, signals.SignalIDKey("s2", "second")).Key

	c.commit(r, &record.Command{Envelope: request})
	c.settle()
	require.Equal(t, 1, c.countEvents(r.directory.BroadcastRow(signal).Started[0], "SIGNAL_RECEIVED"))
}

func (c *cluster) signalsReceivedBy(instance uint64) (ids []string) {
	for _, e := range c.journal(instance, 1) {
		if e.Type == "SIGNAL_RECEIVED" {
			ids = append(ids, e.RequestId)
		}
	}
	return ids
}

const listensInALoop = "closed: intermediateCatchEvent; signal s2\nstart -> closed -> closed"

// The first content has reached only one of the two shards with subscribers when the second comes.
func TestASignalIDThatIsReusedInAnOutageGets422(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", listensInALoop)
	instances := []uint64{c.must("r", "k1", start("p", "", nil)), c.must("r", "k3", start("p", "", nil))}
	c.settle()
	calais := c.command("one id", "", broadcast("s2", []byte(`{"port":"Calais"}`)))
	dover := c.command("one id", "", broadcast("s2", []byte(`{"port":"Dover"}`)))
	c.submit(calais)
	c.deliver(c.shards[1].outbox()[0])
	require.Equal(t, api.Code_REQUEST_ID_REUSED, c.submit(dover).Code)

	c.settle()
	require.Equal(t, api.Code_OK, c.submit(calais).Code)
	require.Equal(t, api.Code_REQUEST_ID_REUSED, c.submit(dover).Code)
	for _, instance := range instances {
		require.Equal(t, []string{"one id"}, c.signalsReceivedBy(instance))
		require.JSONEq(t, `{"port":"Calais"}`, string(c.describe(instance).Variables))
	}
}

// The instances are on more shards than the signal's row lists, and the last one's shard splits afterwards.
func TestASignalsIDIsRememberedUntilTheLastInstanceThatItReachedIsGone(t *testing.T) {
	const listeners = 3 * keptid.MaxReaches
	for _, survivor := range []int{0, 7, 20, listeners - 1} {
		c := newCluster(t)
		c.configure(time.Hour, time.Hour)
		for n := range uint32(keptid.MaxReaches + 4) {
			c.splitAt((n + 1) * (keys.Slots / (keptid.MaxReaches + 7)))
		}
		c.deploy("p", listensInALoop)
		var reached []uint64
		for n := range listeners {
			reached = append(reached, c.must("r", fmt.Sprint("place", n), start("p", "", nil)))
		}
		c.settle()
		key := c.must("id", "", broadcast("s2", nil))
		c.settle()
		c.splitAt(keys.Slot(reached[survivor]))
		repeatLater := func() uint64 {
			for range 3 {
				c.now += 2 * hour
				c.settle()
			}
			return c.must("id", "", broadcast("s2", nil))
		}
		for _, instance := range slices.Delete(slices.Clone(reached), survivor, survivor+1) {
			c.must("cancel", "", cancel(instance))
		}
		require.Equal(t, key, repeatLater())
		require.Equal(t, []string{"id"}, c.signalsReceivedBy(reached[survivor]))
		c.must("cancel", "", cancel(reached[survivor]))
		require.NotEqual(t, key, repeatLater())
		c.mustLeaveNothing()
	}
}

package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/signals"
	"github.com/millrace-io/millrace/internal/shard/state"
	"github.com/millrace-io/millrace/internal/testing/short"
)

func TestASignalFindsTheWaitThatTheOneBeforeLedTo(t *testing.T) {
	inManyOrders(t, func(t *testing.T, c *eagerClient) {
		c.deploy("p", "first: intermediateCatchEvent; signal s2\nsecond: intermediateCatchEvent; signal s3\nstart -> first -> second")
		key := c.then("r", start("p", "", nil))
		c.then("first", broadcast("s2", nil))
		require.Equal(t, 2, c.countEvents(key, "SIGNAL_WAIT_OPENED"))
	})
}

func TestAJobsResultDoesNotOvertakeAThrownSignal(t *testing.T) {
	inManyOrders(t, func(t *testing.T, c *eagerClient) {
		c.deploy("packer", "pack: serviceTask; job pack\nrecall: boundaryEvent; on pack; signal link2\nstart -> pack")
		c.deploy("relay", relay(1, 2))
		c.deploy("p", "cry: endEvent; signal link1\nstart -> cry")
		job := c.latestJob(c.then("packer", start("packer", "", nil)))
		c.then("relay", start("relay", "", nil))
		c.then("r", start("p", "", nil))
		require.Equal(t, api.Code_NOT_FOUND, c.submit(c.command("j", "", complete(job, nil))).Code)
	})
}

func TestASignalWaitsForTheMessageOfAnUnconfirmedWait(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", "late: intermediateCatchEvent; duration PT20S\ncry: endEvent; signal s3\nstart -> late -> cry\n"+
		"paid: receiveTask; message paid k2\nnews: boundaryEvent; on paid; signal s3\nstart -> paid")
	key := c.must("r", "k1", start("p", "", nil))
	require.True(t, c.acknowledged("m", publish("paid", "k2", hour, nil)))
	for range 30 {
		c.now += state.Second
		c.workOff()
		c.settleWithout(c.shards[1])
	}
	require.True(t, c.hasEvent(key, "SIGNAL_THROWN"))
	c.settle()
	require.True(t, c.hasEvent(key, "MESSAGE_RECEIVED"))
	require.Empty(t, c.signalsReceivedBy(key))
	c.mustLeaveNothing()
}

func TestAThrottledInstanceFiresItsTimerInTime(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", "cry: intermediateThrowEvent; signal s3\nnap: intermediateCatchEvent; duration PT10S\nstart -> nap\nstart -> cry -> cry")
	key := c.must("r", "k1", start("p", "", nil))
	for range 150 {
		c.now += state.Second / 10
		c.workOff()
	}
	require.True(t, c.hasEvent(key, "TIMER_FIRED"))
	require.Len(t, c.shards[0].outbox(), signals.MaxThrown)
}

func TestAnEndlessLoopOfThrowsFillsNoOutboxAndEndsInAnIncident(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	throttledEachTime := unsettledThrows(t, func(c *cluster, _ int) {
		c.now += state.Second
		c.commit(c.shards[0], work(512, 512, 256))
	})
	require.LessOrEqual(t, throttledEachTime, (state.ThrottledLinks+1)*signals.MaxThrown)

	throttledAtFirst := unsettledThrows(t, func(c *cluster, turn int) {
		batch := work(512, 512, 256)
		if turn > 0 {
			batch.Work.Slice = 1
		}
		if next := c.shards[0].FirstTimer(); next != Never {
			c.now = max(c.now, next)
		}
		c.commit(c.shards[0], batch)
	})
	require.InDelta(t, signals.MaxUnsettled, throttledAtFirst, signals.MaxThrown)
}

// unsettledThrows runs a loop whose exit is never taken. Its throws are stored, and none is settled. It returns how many its start waits for.
func unsettledThrows(t *testing.T, takeTurn func(c *cluster, turn int)) int {
	c := newDayLongCluster(t)
	c.deploy("p", "cry: intermediateThrowEvent; signal s3\nchoice: exclusiveGateway\nstart -> cry -> choice\n"+
		"choice -> end if =count(for i in 1..40 return i) = 0\nchoice -> cry by default")
	home := c.shards[0]
	var unsent, unsettled []*record.Envelope
	c.committed = func(_ *replica, _ entry, _ []Result, effects *Effects) {
		unsent = append(unsent, envelopesOf(effects)...)
	}
	confirm := func(m *record.Envelope, ack *record.Ack) {
		c.commit(home, &record.Command{Confirmations: []*record.Confirmation{confirmationOf(m, ack)}})
	}
	started := c.submit(c.command("r", "k1", start("p", "", nil)))
	for turn := 0; home.FirstTimer() != Never || len(unsent) > 0; turn++ {
		for ; len(unsent) > 0; unsent = unsent[1:] {
			if m := unsent[0]; m.Settle != nil {
				unsettled = append(unsettled, m)
			} else {
				confirm(m, &record.Ack{Unsettled: 1})
			}
		}
		takeTurn(c, turn)
	}
	require.Greater(t, c.countEvents(started.Key, "SIGNAL_THROWN"), signals.MaxUnsettled+8*signals.MaxThrown)
	require.True(t, c.hasEvent(started.Key, "INCIDENT_RAISED"))
	for _, m := range unsettled {
		confirm(m, nil)
	}
	require.False(t, home.BarrierIsPending(started.Barrier))
	return len(unsettled)
}

func TestASuspensionDoesNotAcknowledgeTheStartBeforeItsSignalWaitIsOpen(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", listensInALoop)
	started := c.submit(c.command("r", "k1", start("p", "", nil)))
	c.must("suspend", "", suspension(started.Key, false))
	require.True(t, c.shards[0].BarrierIsPending(started.Barrier))
	c.settle()
	require.False(t, c.shards[0].BarrierIsPending(started.Barrier))
	c.must("cancel", "", cancel(started.Key))
	c.mustLeaveNothing()
}

package shard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/testing/knownissue"
)

func TestASignalCountsEveryInstanceThatCollectsItOnce(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", "go: receiveTask; message go k1\nhear: intermediateCatchEvent; signal s2\nstart -> go -> hear")
	late := c.startMany("p", 40)
	for _, key := range late {
		c.tell("suspend", suspension(key, false))
		c.tell("go", send(key, "go", nil))
	}
	signal := c.tell("g", broadcast("s2", nil))
	for _, key := range late {
		c.must("resume", "", suspension(key, true))
		for _, m := range c.home(key).outbox() {
			c.deliver(m)
		}
		c.settle()
	}
	require.Len(t, late, int(c.signalStatus(signal).Delivered))
	c.mustLeaveNothing()
}

func TestAChildsIncidentIsAcknowledgedOnceItsParentShowsIt(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("q", "work: serviceTask; job work\nstart -> work")
	c.deploy("p", "legs: callActivity; call q; each x =[1]\nstart -> legs")
	for n := range 10 {
		key := c.tell(fmt.Sprint(n), start("p", "", nil))
		for job := c.openJobs()["work"]; !c.acknowledged("fail", failJob(job, 0, 0)); {
			c.carryOnce()
		}
		require.True(t, c.isMarked(key))
	}
}

func TestAParentThatWasCutOffShowsItsChildsAcknowledgedIncident(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("q", "work: serviceTask; job work\nstart -> work")
	c.deploy("p", "legs: callActivity; call q; each x =for i in 1..12 return i\nstart -> legs")
	key := c.tell("r", start("p", "", nil))
	r := c.shards[1]
	job := c.jobsOf(r.listAll()[0])[0]
	require.False(t, c.acknowledged("fail", failJob(job, 0, 0)))
	r.reopenInFormat(format, func() { r.calls.ReportIncidents(r.instances.Get(r.listAll()[0])) }) // So does the repair after a loss.
	require.NotEmpty(t, r.outbox()[0].Cause.GetHolds())
	c.commit(r, &record.Command{Confirmations: []*record.Confirmation{confirmationOf(r.outbox()[0], &record.Receipt{Silent: true})}})
	require.True(t, c.acknowledged("fail", failJob(job, 0, 0)))
	atOnce := c.isMarked(key)
	c.settle()
	require.True(t, c.isMarked(key))
	knownissue.Expect(t, "parent-incident-lags-outage", func(t testing.TB) { require.True(t, atOnce) })
}

func TestOnlyWhatExpiresWithinTheMarginWaitsItOut(t *testing.T) {
	c := newDayLongCluster(t)
	linger := func(id string, timeToLive int64) int64 {
		return c.submit(c.command(id, "", publish("m", "k2", timeToLive, nil))).Linger
	}
	require.EqualValues(t, 1, linger("without a margin", 0))
	c.everywhere(&record.Command{ClockDoubt: 100})
	require.EqualValues(t, 201, linger("brief", 99))
	require.Zero(t, linger("ordinary", 100))
	c.now += 50
	require.EqualValues(t, 151, linger("brief", 99))
	c.now += minute
	require.EqualValues(t, 1, linger("later", 0))
	require.EqualValues(t, 1, c.shards[1].Linger(c.now+hour, 0))
}

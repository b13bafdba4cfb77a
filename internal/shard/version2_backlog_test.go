package shard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/calltrees"
)

// queueAsVersion2 queues requests at an instance without this version's checks. Their ids are numbered from 0.
func (c *cluster) queueAsVersion2(key uint64, name string, requests ...*api.Request) {
	c.now++
	r := c.home(key)
	r.Begin(c.now, c.now)
	i := r.instances.Get(key)
	for n, req := range requests {
		id := fmt.Sprint(name, n)
		in := &record.Input{Instance: key, At: c.now, Request: c.command(id, "", req), Journalled: true, Causal: r.Causal.Released().Record()}
		_, what, variables := calltrees.DescribeInput(in)
		r.instances.Record(i, r.Runner.NoteQueued(i.Instance, process.Cause{Time: c.now, RequestID: id}, what, variables))
		r.callTrees.Collect(i.Instance, in)
	}
	r.Commit()
}

func TestAnErrorThatVersion2QueuedForAListenerLapses(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", "work: serviceTask; job work; listen start check\nstart -> work")
	key := c.tell("r", start("p", "", nil))
	job := c.latestJob(key)
	c.tell("suspend", suspension(key, false))
	c.queueAsVersion2(key, "error", throwError(job))
	c.tell("resume", suspension(key, true))
	require.True(t, c.hasEvent(key, "INPUT_LAPSED"))
	require.False(t, c.hasEvent(key, "INCIDENT_RAISED"))
	c.must("done", "", complete(job, nil))
}

func TestAnInstanceEndsWithAllOfAWriteThatVersion2Queued(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", "work: serviceTask; job work\nstart -> work")
	key := c.tell("r", start("p", "", []byte(`{"x":0}`)))
	job := c.latestJob(key)
	c.tell("suspend", suspension(key, false))
	c.tell("j", complete(job, nil))
	c.queueAsVersion2(key, "write", set(key, []byte(`{"x":1,"note":"new"}`)))
	c.tell("resume", suspension(key, true))
	require.JSONEq(t, `{"x":1,"note":"new"}`, string(c.describe(key).Variables))
}

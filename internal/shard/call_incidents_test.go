package shard

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/outbox"
)

// startTree starts an instance whose call leads to a middle instance, and that to a leaf with a job.
func (c *cluster) startTree(restOfCall string) (top uint64, leaves []uint64) {
	c.deploy("leaf", "file: serviceTask; job file\nstart -> file -> end")
	c.deploy("middle", "call: callActivity; call leaf\nstart -> call -> end")
	c.deploy("top", "call: callActivity; call middle"+restOfCall+"\nstay: serviceTask; job stay\nstart -> call -> stay")
	top = c.must("r", "k1", start("top", "", nil))
	c.settle()
	for _, key := range c.allInstances() {
		if c.processOf(key) == "leaf" {
			leaves = append(leaves, key)
		}
	}
	return top, leaves
}

// toggleIncident resolves a leaf's incident, or gives it one if it has none.
func (c *cluster) toggleIncident(leaf uint64) {
	req := &api.Request{Op: &api.Request_FailJob{FailJob: &api.FailJob{JobKey: c.latestJob(leaf)}}}
	if open := c.incidentsOfType(leaf, "JOB_NO_RETRIES"); len(open) > 0 {
		req.Op = &api.Request_ResolveIncident{ResolveIncident: &api.ResolveIncident{IncidentKey: open[0], GiveRetry: true}}
	}
	c.must(fmt.Sprint("toggle", c.version(leaf)), "", req)
}

func (c *cluster) isMarked(key uint64) bool { return c.describe(key).Summary.HasIncident }

// mustBeMarkedTruly checks a tree of instances, and reports whether it has an incident.
func (c *cluster) mustBeMarkedTruly(key uint64) (stuck bool) {
	for _, w := range c.describe(key).Waits {
		if w.Kind == "INCIDENT" || w.Kind == "CHILD" && c.mustBeMarkedTruly(w.Key) {
			stuck = true
		}
	}
	require.Equal(c.t, stuck, c.isMarked(key), "instance %d of %s", key, c.processOf(key))
	return stuck
}

func TestCallersAreMarkedHoweverReportsAreDelayedAndRepeated(t *testing.T) {
	for name, call := range map[string]string{"in the call tree": "", "spread": "; each x =[1,2,3]", "paged": "; each x =for i in 1..300 return i"} {
		t.Run(name, func(t *testing.T) {
			c := newDayLongCluster(t)
			top, leaves := c.startTree(call)
			random := rand.New(rand.NewPCG(1, 2))
			var sent []*record.Envelope
			for range 25 {
				for range 1 + random.IntN(3) {
					leaf := leaves[random.IntN(3)*(len(leaves)-1)/2]
					c.toggleIncident(leaf)
					sent = append(sent, c.home(leaf).outbox()...)
				}
				c.settle()
				for _, n := range random.Perm(len(sent)) {
					c.deliver(sent[n])
				}
				c.mustBeMarkedTruly(top)
			}
			c.mustLeaveNothing()
		})
	}
}

func TestACallTreeIsMarkedInTheCommitOfTheIncident(t *testing.T) {
	c := newDayLongCluster(t)
	top, leaves := c.startTree("")
	c.toggleIncident(leaves[0])
	require.True(t, c.isMarked(top))
	c.toggleIncident(leaves[0])
	require.False(t, c.isMarked(top))
}

func TestAMarkEndsWithItsCall(t *testing.T) {
	for _, call := range []string{"", "; each x =[1,2,3]"} {
		c := newDayLongCluster(t)
		top, leaves := c.startTree(call + "\nstop: boundaryEvent; on call; signal stop\nstop -> stay")
		for _, leaf := range leaves {
			c.toggleIncident(leaf)
		}
		c.settle()
		require.True(t, c.isMarked(top))
		c.tell("stop", &api.Request{Op: &api.Request_Broadcast{Broadcast: &api.Broadcast{Name: "stop"}}})
		c.settle()
		require.Equal(t, api.State_ACTIVE, c.describe(top).Summary.State)
		require.False(t, c.isMarked(top))
	}
}

func TestTheConversionMarksTheCallersOfIncidentsThatWereNeverReported(t *testing.T) {
	c := newDayLongCluster(t)
	top, leaves := c.startTree("; each x =[1,2,3,4,5,6,7,8]")
	for _, leaf := range leaves {
		if r := c.home(leaf); r != c.home(top) {
			c.toggleIncident(leaf)
			report := slices.DeleteFunc(r.outbox(), func(m *record.Envelope) bool { return m.Child == nil })[0]
			r.Begin(c.now, c.now)
			r.parts.outbox.Withdraw(outbox.Key(report))
			r.Commit()
		}
	}
	c.settle()
	require.False(t, c.isMarked(top))
	for _, r := range c.shards {
		r.Begin(c.now, c.now)
		convertCalls(r.Shard)
		r.Commit()
	}
	c.settle()
	require.True(t, c.mustBeMarkedTruly(top))
}

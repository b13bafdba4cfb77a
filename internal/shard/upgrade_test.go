package shard

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/testing/short"
)

// The snapshot is spoilt, which stands for what an earlier release left out. No sweep runs before the child's job is completed.
func TestAnOldParentIsRefoldedBeforeItTakesTheResultOfItsChild(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("q", "work: serviceTask; job work\nstart -> work")
	c.deploy("p", "first: task; undo back\nback: serviceTask; job back; handler\nleg: callActivity; call q; output done =true\n"+
		"read: scriptTask; script seen =hotel\nrest: serviceTask; job rest\nstart -> first -> leg -> read -> rest")
	key := c.tell("r", start("p", "", []byte(`{"hotel":"Ritz"}`)))
	for n := range 3 {
		c.tell(fmt.Sprint(n), set(key, padded("v", 20_000+n)))
	}
	job := c.openJobs()["work"]
	r := c.home(key)
	r.reopenInFormat(3, func() {
		snapshot := rows.Aux(key, rows.AuxSnapshot)
		r.Rows.Put(snapshot, bytes.ReplaceAll(r.Rows.Get(snapshot), []byte("Ritz"), []byte("lost")))
	})
	require.Equal(t, `"lost"`, c.variable(key, "hotel"))
	c.must("j", "", complete(job, nil))
	c.settle()
	require.Equal(t, `"Ritz"`, c.variable(key, "seen"))
	c.mustLeaveNothing()
}

// The instance is in a run that counts n up, and a repair's writes of n lie all over its backlog.
func TestALongBacklogIsThawedOverSeveralEntries(t *testing.T) {
	short.Skip(t)
	const writes, turns = 120, 3000
	c := newBoundedCluster(t)
	c.deploy("p", fmt.Sprintf("again: exclusiveGateway\nadd: scriptTask; script n =n + 1\nmore: exclusiveGateway\nrest: serviceTask; job rest\n"+
		"start -> again -> add -> more\nmore -> again if =n < %d\nmore -> rest by default", turns))
	key := c.must("r", "k1", start("p", "", numbered(0)))
	c.must("suspend", "", suspension(key, false))
	r := c.home(key)
	require.True(t, r.instances.Get(key).Running())
	r.reopenInFormat(4, func() {
		r.Rows.Delete(rows.Aux(key, rows.AuxSuspension))
		inst := r.instances.Get(key).Instance
		r.timers.Remove(inst, inst.Pause())
		for n := range writes {
			r.callTrees.Collect(inst, &record.Input{At: c.now, Causal: r.WithoutBarrier().Record(), Writes: []*record.ScopeWrite{
				{Variables: padded("v", nearlyMaximal-n)}, {Variables: numbered(0)},
			}})
		}
	})
	bounded := c.committed
	c.committed = func(r *replica, e entry, results []Result, effects *Effects) {
		bounded(r, e, results, effects)
		require.Less(t, effects.Cost.Loaded, Budget.Loaded+Budget.Loaded/4)
	}
	c.settle()
	c.committed = bounded
	require.Equal(t, fmt.Sprint(turns), c.variable(key, "n"), "what the run has computed stands in for the last write")
	require.Len(t, c.variable(key, "v"), nearlyMaximal-(writes-1)+len(`""`))
	c.tell("resume", suspension(key, true))
	c.mustLeaveNothing()
}

// The widest instance has the most pages to replace, and its journal takes many slices.
func TestTheUpgradeOfAWideInstanceIsBounded(t *testing.T) {
	short.Skip(t)
	c := newBoundedCluster(t)
	c.deploy("p", "first: task; undo back\nback: serviceTask; job back; handler\neach: subProcess; each n =items\n  a: serviceTask; job work\n  inner-start -> a\nstart -> first -> each")
	key := c.tell("r", start("p", "", []byte(`{"items":[0`+strings.Repeat(",0", 15_000)+`]}`)))
	for n := range 60 {
		c.tell(fmt.Sprint(n), set(key, padded("v", nearlyMaximal-n)))
	}
	before := c.describe(key)
	r := c.home(key)
	r.reopenInFormat(3, func() {})
	require.True(t, c.submit(c.command("during", "", set(key, padded("v", nearlyMaximal-59)))).Provisional)
	c.settle()
	after := c.describe(key)
	require.Equal(t, before.Variables, after.Variables)
	require.Len(t, after.Waits, len(before.Waits))
	r.mustFold(key)
}

package shard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// countCommits returns how many commits f makes on all shards.
func (c *cluster) countCommits(f func()) (commits int) {
	c.committing = func(*replica) { commits++ }
	f()
	c.committing = nil
	return commits
}

const decides = "rule: businessRuleTask; with calledDecision decisionId fee resultVariable fee"

func TestOnlyTheFirstUseOfABindingCostsACommit(t *testing.T) {
	c := newDayLongCluster(t)
	c.deployDecisions("fee: =1")
	c.definitions["form"] = 1 << 40
	c.deploy("child", decides+"\nstart -> rule")
	c.deploy("p", "call: callActivity; call child\ncheck: userTask; with userTask; with formDefinition formId form\nstart -> call -> check")
	for n, want := range []int{4, 1, 1} {
		var key uint64
		require.Equal(t, want, c.countCommits(func() { key = c.must(fmt.Sprint(n), "k1", start("p", "", nil)) }))
		require.True(t, c.hasEvent(key, "USER_TASK_CREATED"))
		require.Zero(t, c.rowCounts()["outbox"]+c.rowCounts()["call"])
		c.shards[0].restart()
	}
	c.mustLeaveNothing()
}

func TestTenThousandDecisionsTakeFewCommits(t *testing.T) {
	c := newDayLongCluster(t)
	c.deployDecisions("fee: =n")
	c.deploy("p", decides+"; each n =for i in 1..10000 return i; collect fees =fee\nadd: scriptTask; script fees =sum(fees)\nstart -> rule -> add")
	key := c.must("r", "k1", start("p", "", nil))
	require.Less(t, c.countCommits(c.settle), 100)
	require.JSONEq(t, `{"fees":50005000}`, string(c.describe(key).Variables))
}

func TestWhatALaggingLeaderHasResolvedDoesNotOutlastIt(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", decides+"\nstart -> rule")
	c.deployDecisions("fee: =1")
	oldVersion := c.deployments
	oldFile := c.definitions["fee"]
	c.deployDecisions("fee: =2")
	newVersion := c.deployments
	newFile := c.definitions["fee"]
	feeUnderLeader := func(id string, version, file uint64) string {
		c.deployments = version
		c.definitions["fee"] = file
		c.outdateBindings()
		return string(c.describe(c.must(id, "k1", start("p", "", nil))).Variables)
	}
	require.JSONEq(t, `{"fee":1}`, feeUnderLeader("behind", oldVersion, oldFile))
	require.JSONEq(t, `{"fee":2}`, feeUnderLeader("current", newVersion, newFile))
	require.JSONEq(t, `{"fee":2}`, feeUnderLeader("behind again", oldVersion, oldFile))
}

func TestAllRunsThatWaitForABindingGoOnAfterARestartAndASplit(t *testing.T) {
	c := newDayLongCluster(t)
	c.deployDecisions("fee: =1")
	c.deploy("p", decides+"\nstart -> rule")
	c.cannotResolve = true
	var waiting []uint64
	for n := range 6 * state.RowsPerItem {
		waiting = append(waiting, c.must(fmt.Sprint(n), fmt.Sprint(n), start("p", "", nil)))
	}
	c.settle()
	require.Equal(t, api.State_ACTIVE, c.describe(waiting[0]).Summary.State)
	c.shards[0].restart()
	c.splitAt(c.shards[0].Slots.Last / 2)
	c.cannotResolve = false
	c.everywhere(new(record.Command))
	c.settle()
	for _, key := range waiting {
		require.Equal(t, api.State_COMPLETED, c.describe(key).Summary.State)
	}
	c.mustLeaveNothing()
}

func TestABindingThatNoLeaderAnswersDoesNotHoldUpATimer(t *testing.T) {
	for _, element := range []string{decides, "rule: callActivity; call child", "rule: userTask; with userTask; with formDefinition formId form"} {
		c := newDayLongCluster(t)
		c.deployDecisions("fee: =1")
		c.deploy("child", "start -> end")
		c.definitions["form"] = 1 << 40
		c.deploy("p", element+"\nnap: intermediateCatchEvent; duration PT1S\nwork: serviceTask; job work\nstart -> rule\nstart -> nap -> work")
		c.cannotResolve = true
		key := c.must("r", "k1", start("p", "", nil))
		for range 5 {
			c.now += state.Second
			c.workOff()
		}
		require.True(t, c.hasEvent(key, "JOB_CREATED"), element)
		require.Equal(t, 1, c.countEvents(key, "INCIDENT_RAISED"))
		c.cannotResolve = false
		c.everywhere(new(record.Command))
		c.settle()
		require.False(t, c.describe(key).Summary.HasIncident, element)
		require.Equal(t, 1, c.countEvents(key, "DECISION_EVALUATED")+c.countEvents(key, "CHILD_COMPLETED")+c.countEvents(key, "USER_TASK_CREATED"))
		c.mustLeaveNothing()
	}
}

func TestAnOutageDoesNotStopARunThatWaitsForABindingAheadOfATimer(t *testing.T) {
	for name, gaps := range map[string][]int64{
		"after the timer is queued": {state.Second, minute},
		"before it is due":          {minute, state.Second},
	} {
		c := newDayLongCluster(t)
		c.deployDecisions("fee: =1")
		c.deploy("p", decides+"\nnap: intermediateCatchEvent; duration PT1S\nstart -> rule\nstart -> nap")
		c.cannotResolve = true
		key := c.must("r", "k1", start("p", "", nil))
		for _, gap := range gaps {
			c.now += gap
			c.workOff()
		}
		c.cannotResolve = false
		c.everywhere(new(record.Command))
		c.settle()
		require.Equal(t, api.State_COMPLETED, c.describe(key).Summary.State, name)
		c.mustLeaveNothing()
	}
}

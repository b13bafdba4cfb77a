package e2e

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
)

func (d endpoint) deploySketch(id, text string) {
	d.must(deployment(string(bpmntest.Sketch(id, text))))
}

func (d endpoint) startAs(process, businessID string, variables object) rest.Key {
	return answer[rest.Started](d, post(object{"processDefinitionId": process, "businessId": businessID, "variables": variables}, "/v2/process-instances")).ProcessInstanceKey
}

func (d endpoint) why(id any) rest.Explanation {
	return read[rest.Explanation](d, "/api/v1/why?id=%v", id)
}

// awaitCause returns the explanation once its first finding has a cause.
func (d endpoint) awaitCause(id any, cause string) (e rest.Explanation) {
	await(d.t, "the cause "+cause, func() bool {
		e = d.why(id)
		return len(e.Findings) > 0 && e.Findings[0].Cause == cause
	})
	return e
}

// pinnedDev returns a node whose clock stands, and a function that moves that.
func pinnedDev(t *testing.T) (d endpoint, advance func(time.Duration)) {
	d, _, _ = launchDev(t)
	now := time.Date(2020, time.March, 1, 0, 0, 0, 0, time.UTC)
	advance = func(by time.Duration) {
		now = now.Add(by)
		d.must(pinning(now))
	}
	advance(0)
	return d, advance
}

func TestWhyFollowsCallsToAJobAnIncidentAndASuspension(t *testing.T) {
	t.Parallel()
	d, advance := pinnedDev(t)
	d.deploySketch("customs", "declare: serviceTask; job declare\nstart -> declare -> end")
	d.deploySketch("return", "clear: callActivity; call customs\nlate: boundaryEvent; on clear; duration P3D\nstart -> clear -> end\nlate -> late-end")
	key := d.startAs("return", "12345", nil) // That is no key, although it looks like one.
	advance(3 * time.Hour)

	e := d.awaitCause(12345, "NO_WORKER")
	require.Equal(t, fmt.Sprintf(`Instance %d of "return" needs attention.`, key), e.Summary)
	require.Contains(t, e.Findings[0].Text, `"customs" has been waiting at "declare" for 3 hours, for a job of the type "declare".`)
	require.Equal(t, `"return" has been ready at "late" for 3 hours, for its timer. That is due in 3 days.`, e.Findings[1].Text)
	child := e.Findings[0].ProcessInstanceKey
	require.Equal(t, d.waitOf(key, "CHILD").Key, child)

	job := d.nextJob("declare")
	require.False(t, d.why(key).Trouble, "a worker has the job")
	d.must(post(object{"retries": 0, "errorMessage": "no tariff"}, "/v2/jobs/%d/failure", job.JobKey))
	require.Regexp(t, `needs attention.\n\n! "customs" stopped at "declare" .* JOB_NO_RETRIES: "no tariff".\n  Fix`, d.run("why", "12345"))

	d.must(post(nil, "/v2/process-instances/%d/suspension", key))
	e = d.why(key)
	require.Equal(t, []string{"SUSPENDED", "INCIDENT"}, []string{e.Findings[0].Cause, e.Findings[1].Cause})

	d.must(post(nil, "/v2/process-instances/%d/cancellation", key))
	advance(time.Hour / 2)
	require.Equal(t, fmt.Sprintf("Instance %d of \"return\" was terminated 30 minutes ago, and waits for nothing.\n", key), d.run("why", "12345"))
	require.Contains(t, d.refuses("why", "KP/1 & more"), `no instance has "KP/1 & more"`)
}

func TestWhyKnowsOfMessagesThatExpiredOrHaveAnotherName(t *testing.T) {
	t.Parallel()
	d, advance := pinnedDev(t)
	d.deploySketch("parcel", "cleared: receiveTask; message customs-cleared =ref\nstart -> cleared -> end")
	publish := func(name, key string, life time.Duration) {
		d.must(post(object{"name": name, "correlationKey": key, "timeToLive": life.Milliseconds()}, "/v2/messages/publication"))
	}
	publish("customs-cleared", "early", time.Minute)
	publish("customs_cleared", "misnamed", time.Hour)
	advance(11 * time.Minute)
	for ref, want := range map[string][2]string{
		"early":    {"MESSAGE_EXPIRED", "published 11 minutes ago, and expired 10 minutes before the wait began"},
		"misnamed": {"MESSAGE_UNDER_OTHER_NAME", `["customs_cleared"]`},
		"unsent":   {"MESSAGE", `the message "customs-cleared" with the correlation key "unsent"`},
	} {
		d.startAs("parcel", ref, object{"ref": ref})
		finding := d.why(ref).Findings[0]
		require.Equal(t, want[0], finding.Cause)
		require.Contains(t, finding.Text, want[1])
	}
}

func TestWhyComparesAWaitWithThoseOfEarlierInstances(t *testing.T) {
	t.Parallel()
	d, advance := pinnedDev(t)
	d.deploySketch("review", "check: userTask; with userTask\nstart -> check -> end")
	var earlier []rest.Key
	text := func(id string) string { return d.why(id).Findings[0].Text }
	for i := range 12 {
		earlier = append(earlier, d.startAs("review", fmt.Sprint("earlier-", i), nil))
		if i == 3 {
			require.Contains(t, text("earlier-3"), "too few other runs")
		}
	}
	advance(time.Minute)
	slow := d.startAs("review", "slow", nil)
	require.Contains(t, text("slow"), "Of the 12 other recent runs of this step, 12 are still waiting too")

	advance(9 * time.Minute)
	for _, key := range earlier {
		d.must(post(nil, "/v2/user-tasks/%d/completion", d.waitOf(key, "USER_TASK").Key))
	}
	require.Contains(t, text("slow"), "That is not unusual: of the 12 other recent runs of this step, 12 have completed, half of them within 10 minutes")
	require.False(t, d.why("slow").Trouble)
	advance(time.Hour)
	require.Contains(t, text("slow"), "That is unusually long")
	require.True(t, d.why("slow").Trouble)

	d.deploySketch("review", "check: userTask; with userTask\nfile: task\nstart -> check -> file -> end")
	target := answer[rest.Started](d, post(object{"processDefinitionId": "review"}, "/v2/process-instances")).ProcessDefinitionKey
	d.deploySketch("other", "check: userTask; with userTask\nstart -> check -> end")
	d.startAs("other", "unrelated", nil)
	mappings := []object{{"sourceElementId": "check", "targetElementId": "check"}}
	d.must(post(object{"targetProcessDefinitionKey": target, "mappingInstructions": mappings}, "/v2/process-instances/%d/migration", slow))
	require.Contains(t, text("slow"), "That is unusually long: of the 13 other recent runs of this step, 12 have completed", "a migration keeps the history")
}

func TestWhyFindsAnIncidentInATreeThatIsTooLargeToWalk(t *testing.T) {
	t.Parallel()
	d, _ := pinnedDev(t)
	d.deploySketch("box", "weigh: scriptTask; script share =assert(n, n != 300)\nhold: intermediateCatchEvent; duration P1D\nstart -> weigh -> hold -> end")
	d.deploySketch("pallet", "boxes: callActivity; call box; each n =for i in 1..300 return i\nstart -> boxes -> end")
	key := d.startAs("pallet", "P-1", nil)
	await(t, "the last box fails", func() bool { return d.instance(key).HasIncident })
	e := d.awaitCause("P-1", "INCIDENT")
	require.True(t, e.Partial)
	require.Len(t, e.Findings, 3, "the timers are counted in one finding, and so are the calls")
}

func TestWhyNamesAShardThatIsDown(t *testing.T) {
	t.Parallel()
	c := found(t, 3)
	d := c.endpoint(0)
	d.deploySketch("parcel", "hold: intermediateCatchEvent; duration P1D\nstart -> hold -> end")
	key := d.startAs("parcel", "KP-3", nil)
	for _, n := range c.Nodes[1:] {
		n.Kill()
	}
	for _, id := range []any{key, "KP-3"} {
		require.True(t, d.awaitCause(id, "SHARD_DOWN").Trouble)
	}
}

func TestWhyBlamesAJoinThatCanNeverOpen(t *testing.T) {
	t.Parallel()
	d, _ := pinnedDev(t)
	d.deploySketch("order", `
choice: exclusiveGateway
join: parallelGateway
nap: intermediateCatchEvent; duration P3D
start -> nap
start -> choice
choice -> join if =true
choice -> join by default`)
	key := d.startAs("order", "o1", nil)
	require.True(t, d.awaitCause(key, "JOIN_STUCK").Trouble)
	require.Equal(t, []rest.Join{{ElementID: "join", ScopeKey: key, Tokens: 1, CanOpen: new(false)}}, read[rest.Instance](d, "/api/v1/instances/%d", key).Joins)
}

func TestWhyFindsTheActiveInstanceBehindManyThatHaveEnded(t *testing.T) {
	t.Parallel()
	d, advance := pinnedDev(t)
	d.deploySketch("slow", "pack: serviceTask; job pack\nstart -> pack -> end")
	d.deploySketch("quick", "start -> end")
	key := d.startAs("slow", "shared", nil)
	for range 12 {
		advance(time.Second)
		d.startAs("quick", "shared", nil)
	}
	require.Contains(t, d.why("shared").Summary, fmt.Sprintf(`Instance %d of "slow"`, key))
}

func TestWhyFindsAMissingWorkerBehindManyOlderQueues(t *testing.T) {
	t.Parallel()
	d, advance := pinnedDev(t)
	d.deploySketch("parcel", "book: serviceTask; job =carrier\nstart -> book -> end")
	for n := range 110 {
		d.startAs("parcel", "", object{"carrier": fmt.Sprint("carrier-", n)})
	}
	advance(time.Hour)
	misspelt := d.startAs("parcel", "", object{"carrier": "misspelt"})
	d.activate("served", -1)
	served := d.startAs("parcel", "", object{"carrier": "served"})
	advance(10 * time.Second)
	await(t, "a full list of queues", func() bool { return len(d.cluster().Queues) >= 100 })
	require.Equal(t, "NO_WORKER", d.why(misspelt).Findings[0].Cause)
	require.False(t, d.why(served).Trouble)

	d.nextJob("served")
	await(t, "a lease shows behind the older queues", func() bool {
		return slices.ContainsFunc(d.cluster().Queues, func(q rest.JobQueue) bool { return q.Held == 1 })
	})
}

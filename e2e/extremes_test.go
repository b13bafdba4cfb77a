package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
)

// manyProcesses returns one file of processes that the message "go" starts, with padding.
func manyProcesses(count, padding int) string {
	var xml strings.Builder
	xml.WriteString(`<definitions xmlns="http://www.omg.org/spec/BPMN/20100524/MODEL"><message id="go" name="go"/>`)
	for i := range count {
		fmt.Fprintf(&xml, `<process id="p%d" isExecutable="true"><startEvent id="s%[1]d">`+
			`<messageEventDefinition messageRef="go"/></startEvent></process>`, i)
	}
	return xml.String() + "<!--" + strings.Repeat(" ", padding) + "--></definitions>"
}

// Each of these is within the limits, and once left something stuck.
func TestExtremeModels(t *testing.T) {
	t.Parallel()
	c := found(t, 3)
	d := c.endpoint(0)

	// Its command would have been too large for a frame, and blocked the catalog's log.
	require.Equal(t, 400, d.send(deployment(manyProcesses(20_000, 0))).status)

	// The shard needs 40 MiB of models for this one message.
	d.must(deployment(manyProcesses(40, 1<<20)))
	d.must(post(object{"name": "go", "correlationKey": "k"}, "/v2/messages/publication"))
	require.Len(t, d.census(), 40)

	// These jobs would not fit one reply.
	const jobs = 200
	d.must(deployment(string(bpmntest.Sketch("heavy", "work: serviceTask; job heavy; header h "+strings.Repeat("x", 600<<10)+"\nstart -> work -> end"))))
	for range jobs {
		d.must(post(object{"processDefinitionId": "heavy"}, "/v2/process-instances"))
	}
	// A job is handed out again after a change of leader, which a busy disk can bring about.
	handedOut := map[rest.Key]int{}
	electionsBefore := c.elections()
	await(t, "every job has been handed out", func() bool {
		poll := post(object{"type": "heavy", "timeout": 3_600_000, "maxJobsToActivate": jobs, "requestTimeout": -1}, "/v2/jobs/activation")
		for _, j := range answer[struct{ Jobs []job }](d, poll).Jobs {
			handedOut[j.JobKey]++
		}
		return len(handedOut) == jobs
	})
	changesOfLeader := c.elections() - electionsBefore
	for key, times := range handedOut {
		require.LessOrEqual(t, times, 1+changesOfLeader, "job %d was handed out again by the same leader", key)
	}
}

// elections counts the times that a replica has begun to lead.
func (c *cluster) elections() (count int) {
	for _, n := range c.Nodes {
		count += strings.Count(string(c.log(n)), "msg=leading ")
	}
	return count
}

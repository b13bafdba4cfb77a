package shardhost

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/shardhost/leasing"
)

func TestALeaderKeepsTrackOfOnlySoManyJobTypes(t *testing.T) {
	r := newRig(t)
	r.log(&record.Command{Model: &record.Model{
		Definition: &api.Definition{Key: 2, ProcessId: "many", Version: 1},
		Xml:        bpmntest.Sketch("many", "work: serviceTask; job =string(n); each n =for i in 1..3000 return i\nstart -> work"),
	}})
	start := &api.Request{RequestId: "r", Op: &api.Request_Start{Start: &api.Start{Variables: []byte("{}")}}}
	r.log(&record.Command{Request: start, Fingerprint: 1, Definitions: []uint64{2}})
	r.clock.Advance(5 * time.Second)
	// The first leader has seen the jobs being created, and the second finds them in the store.
	for _, jobType := range []string{"2999", "2998"} {
		require.Equal(t, maxUnwanted, peek(r.host.leader.jobs, "queues").Len())
		require.True(t, r.supplied[leasing.AnyJobType])
		require.False(t, r.supplied[jobType], jobType)
		r.host.leader.jobs.Lease(&wire.Lease{Wanted: []string{jobType}})
		require.True(t, r.supplied[jobType])
		ask := &api.ActivateJobs{Type: jobType, MaxJobs: 1, Timeout: time.Hour.Milliseconds()}
		require.Len(t, r.host.leader.jobs.Lease(&wire.Lease{Activate: ask, Fetch: 1}).Response.GetJobs().Jobs, 1)

		r.host.Follow()
		r.host.Lead()
		r.clock.Advance(0)
	}
}

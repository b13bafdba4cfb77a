package e2e

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/millrace-io/millrace/internal/gateway/zeebepb"
	"github.com/millrace-io/millrace/internal/tools/localcluster"
)

func TestAnOperatorLimitsAndPrioritizesJobsAndAWorkerFencesThem(t *testing.T) {
	t.Parallel()
	d, _ := pinnedDev(t)
	const jobType = "carrier/book"
	d.deploySketch("parcel", "book: serviceTask; job "+jobType+"\nstart -> book -> end")
	require.Contains(t, d.refuses("job-limits", "set", jobType, "--per-second", "-1"), "perSecond is -1")
	d.run("job-limits", "set", jobType, "--per-second", "50", "--max-active", "1")
	require.Regexp(t, `carrier/book +50 a second and 1 at once`, d.run("job-limits"))
	require.Contains(t, d.run("audit"), "SET_JOB_LIMIT")

	ordinary := d.startAs("parcel", "", nil)
	urgent := d.startAs("parcel", "", nil)
	d.run("prioritize", fmt.Sprint(d.waitOf(ordinary, "JOB").Key), "--", "-5")
	type fencedJobs struct {
		Jobs []struct{ JobKey, ProcessInstanceKey, JobLeaseToken string }
	}
	poll := func(wait int) fencedJobs {
		return answer[fencedJobs](d, post(object{"type": jobType, "timeout": 600_000, "maxJobsToActivate": 5, "requestTimeout": wait, "withLease": true}, "/v2/jobs/activation"))
	}
	var got fencedJobs
	await(t, "a job is handed out", func() bool {
		got = poll(1000)
		return len(got.Jobs) > 0
	})
	require.Len(t, got.Jobs, 1)
	require.Equal(t, fmt.Sprint(urgent), got.Jobs[0].ProcessInstanceKey)
	require.Empty(t, poll(-1).Jobs)
	require.Regexp(t, `Its priority is -5.* limited to 50 a second and 1 at once`, d.why(ordinary).Findings[0].Text)

	completion := func(token string) request {
		return post(object{"jobLeaseToken": token}, "/v2/jobs/%s/completion", got.Jobs[0].JobKey)
	}
	require.Equal(t, http.StatusConflict, d.send(completion("stale")).status)
	d.must(completion(got.Jobs[0].JobLeaseToken))

	d.run("job-limits", "remove", jobType)
	require.NotContains(t, d.run("job-limits"), jobType)
	require.Equal(t, d.waitOf(ordinary, "JOB").Key, d.nextJob(jobType).JobKey)
}

func TestZeebesProtocolHasPrioritiesAndFencedLeases(t *testing.T) {
	t.Parallel()
	c := launch(t, localcluster.Config{Nodes: 1})
	d := c.endpoint(0)
	d.deploySketch("parcel", "book: serviceTask; job book; priority =3\nstart -> book -> end")
	parcel := d.startAs("parcel", "P-1", nil)
	conn, err := grpc.NewClient(c.GRPCAddresses()[0], grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer conn.Close()
	zeebe := zeebepb.NewGatewayClient(conn)
	ctx := boundedContext(t)

	poll, err := zeebe.ActivateJobs(ctx, &zeebepb.Poll{Type: "book", Timeout: 200, MaxJobs: 1, WithLease: true})
	require.NoError(t, err)
	polled, err := poll.Recv()
	require.NoError(t, err)
	first := polled.Jobs[0]
	require.EqualValues(t, 3, first.Priority)
	require.Equal(t, "P-1", first.BusinessId)
	_, err = zeebe.UpdateJobPriority(ctx, &zeebepb.Priority{JobKey: first.Key, Priority: new(int32(9)), LeaseToken: first.LeaseToken})
	require.NoError(t, err)

	stream, err := zeebe.StreamActivatedJobs(ctx, &zeebepb.Subscription{Type: "book", Timeout: 600_000, WithLease: true})
	require.NoError(t, err)
	second, err := stream.Recv()
	require.NoError(t, err)
	require.EqualValues(t, 9, second.Priority)
	_, err = zeebe.CompleteJob(ctx, &zeebepb.Completion{JobKey: first.Key, LeaseToken: first.LeaseToken})
	require.Equal(t, codes.FailedPrecondition, status.Code(err), err)
	_, err = zeebe.CompleteJob(ctx, &zeebepb.Completion{JobKey: first.Key, LeaseToken: second.LeaseToken})
	require.NoError(t, err)
	d.awaitState(parcel, "COMPLETED")
}

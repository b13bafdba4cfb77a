package e2e

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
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

package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
)

func storeActivation(job uint64, former, next string) *api.Request {
	return &api.Request{Op: &api.Request_UpdateJob{UpdateJob: &api.UpdateJob{JobKey: job, LeaseToken: former, NextLeaseToken: &next}}}
}

func completeWithToken(job uint64, token string) *api.Request {
	req := complete(job, nil)
	req.GetCompleteJob().LeaseToken = token
	return req
}

func TestAnUnansweredWaitDoesNotHoldUpAnActivation(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", "work: serviceTask; job work\nrecall: boundaryEvent; on work; message recall k2\nstart -> work")
	key := c.must("r", "k1", start("p", "", nil))
	job := c.jobsOf(key)[0]
	require.True(t, c.acknowledged("first", storeActivation(job, "", "a")))
	require.False(t, c.acknowledged("late", completeWithToken(job, "a")), "a result takes its turn")
	require.True(t, c.acknowledged("second", storeActivation(job, "a", "b")))
	require.False(t, c.acknowledged("result", completeWithToken(job, "b")))
	c.settle()
	require.True(t, c.acknowledged("result", completeWithToken(job, "b")))
	require.Equal(t, 1, c.countEvents(key, "JOB_COMPLETED"))
	c.mustLeaveNothing()
}

func TestARunDoesNotHoldUpAnActivation(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", "work: serviceTask; job work\ngo: receiveTask; message go k1\nadd: scriptTask; script m =n + 1; each n =for i in 1..5000 return i\n"+
		"start -> work\nstart -> go -> add -> end")
	key := c.must("r", "k1", start("p", "", nil))
	c.settle()
	job := c.jobsOf(key)[0]
	require.False(t, c.acknowledged("go", send(key, "go", nil)), "the run has paused")
	require.True(t, c.acknowledged("first", storeActivation(job, "", "a")))
	require.Less(t, c.countEvents(key, "ELEMENT_COMPLETED"), 5000, "the run is not over")
	c.settle()
	require.Equal(t, api.Code_INVALID_STATE, c.submit(c.command("none", "", complete(job, nil))).Code)
	require.True(t, c.acknowledged("result", completeWithToken(job, "a")))
	require.Equal(t, 1, c.countEvents(key, "INSTANCE_COMPLETED"))
}

func TestOnlyAJobThatAWorkerIsBusyWithHasAStoredLease(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", "work: serviceTask; job work\nrecall: boundaryEvent; on work; message recall k2\nstart -> work")
	key := c.must("r", "k1", start("p", "", nil))
	job := c.jobsOf(key)[0]
	owner := c.owner(keys.Slot(key))
	now := owner.Now()
	leases := func() (count int) {
		owner.StoredLeases(now, func(JobChange) { count++ })
		return count
	}
	activate := func(id, former, next string, lease *api.StoredLease) api.Code {
		req := storeActivation(job, former, next)
		req.GetUpdateJob().StoredLease = lease
		return c.submit(c.command(id, "", req)).Code
	}
	end := now + 60_000
	require.Equal(t, api.Code_INVALID_STATE, activate("late", "", "a", &api.StoredLease{End: end, NotAfter: now - 5000}))
	require.Zero(t, leases())
	require.Equal(t, api.Code_OK, activate("first", "", "a", &api.StoredLease{End: end, NotAfter: now + 5000}))
	require.False(t, c.acknowledged("stale", completeWithToken(job, "z")))
	require.Equal(t, 1, leases(), "a result that will be refused has ended the lease")
	require.False(t, c.acknowledged("result", completeWithToken(job, "a")))
	require.Zero(t, leases())
	require.Equal(t, api.Code_INVALID_STATE, activate("second", "a", "b", &api.StoredLease{FormerEnd: end, End: end + 1}))
	require.Zero(t, leases())
	c.settle()
	require.True(t, c.acknowledged("result", completeWithToken(job, "a")))
	c.mustLeaveNothing()
}

package leasing

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/shard"
)

// A replica whose store is rebuilt keeps its leases, and replays the entries from before it granted them.
func TestReplayingAJobsEarlierFailureDoesNotEndItsLease(t *testing.T) {
	r := newRig(t)
	r.store(1)
	require.Equal(t, 1, r.work(time.Millisecond))

	for l := range r.leases.all {
		earlier := shard.JobPosition{Since: l.position.Since - 1, Key: l.position.Key}
		r.commitChanges([]shard.JobChange{{Type: l.jobType, Position: earlier}, {Type: l.jobType, Position: l.position, Queued: true}})
	}
	require.Zero(t, r.work(time.Millisecond))
}

// fetch makes a LEASE call, and returns the keys of the jobs that it gets.
func (r *rig) fetch(lease *wire.Lease) (jobs []uint64) {
	for _, job := range r.leaser.Lease(lease).Response.GetJobs().Jobs {
		jobs = append(jobs, job.Key)
	}
	return jobs
}

func activation(jobType string, fetch uint64) *wire.Lease {
	return &wire.Lease{Activate: &api.ActivateJobs{Type: jobType, MaxJobs: 1, Timeout: time.Hour.Milliseconds()}, Fetch: fetch}
}

func TestAbandoningAFetchEndsItsLeasesAndNoOthers(t *testing.T) {
	r := newRig(t)
	r.store(2)
	lost := r.fetch(activation("release", 1))
	require.Len(t, r.fetch(activation("release", 2)), 1)

	r.fetch(&wire.Lease{Abandoned: []uint64{1, 3}})
	require.Empty(t, r.fetch(activation("release", 3)), "it was overtaken by its abandonment")
	require.Equal(t, lost, r.fetch(activation("release", 4)))
	r.fetch(&wire.Lease{Abandoned: []uint64{1}})
	require.Empty(t, r.fetch(activation("release", 5)), "the repeat has ended another worker's lease")
}

// A worker whose lease has run out may still renew it, also after a fetch has got its job.
func TestAbandoningAFetchDoesNotEndARenewedLease(t *testing.T) {
	r := newRig(t)
	r.store(1)
	held, _ := r.leases.of(r.fetch(activation("release", 1))[0])
	timeout := time.Hour.Milliseconds()
	r.leaser.renew(shard.JobChange{Type: held.jobType, Position: held.position, Lease: &timeout})

	r.fetch(&wire.Lease{Abandoned: []uint64{1}})
	require.Empty(t, r.fetch(activation("release", 2)))
}

func TestALeaseShowsTheStreamThatHoldsItEvenAfterARenewal(t *testing.T) {
	r := newRig(t)
	r.store(1)
	ask := activation("release", 1)
	ask.Activate.Holder = 7
	held, _ := r.leases.of(r.fetch(ask)[0])
	timeout := time.Hour.Milliseconds()
	r.leaser.renew(shard.JobChange{Type: held.jobType, Position: held.position, Lease: &timeout})

	wait := &api.Wait{Kind: "JOB", Key: held.position.Key}
	r.leaser.ShowHolders(wait)
	require.EqualValues(t, 7, wait.Holder)
}

func TestTheLeasesOfOneTypeLeaveRoomForOthers(t *testing.T) {
	r := newRig(t)
	r.store(1)
	for n := range uint64(maxLeases) {
		r.leases.put(lease{jobType: "export", position: shard.JobPosition{Key: 1<<62 + n}, until: 1000 * time.Hour})
	}
	require.Zero(t, r.leases.roomFor("export"))
	require.Len(t, r.fetch(activation("release", 1)), 1)
}

func TestTheLeasesOfTenThousandTypesLeaveRoomForOthers(t *testing.T) {
	r := newRig(t)
	r.store(1)
	for n := range 10_000 {
		jobType := fmt.Sprint("export-", n)
		for range r.leases.roomFor(jobType) {
			r.leases.put(lease{jobType: jobType, position: shard.JobPosition{Key: 1<<62 + uint64(len(r.leases.byJob))}, until: 1000 * time.Hour})
		}
	}
	require.LessOrEqual(t, len(r.leases.byJob), 2*maxLeases)
	require.Len(t, r.fetch(activation("release", 1)), 1)
}

func TestTheLeasesOfManyTypesLeaveRoomForOthers(t *testing.T) {
	r := newRig(t)
	r.store(1)
	for n := 0; len(r.leases.byJob) < 2*maxLeases; n++ {
		jobType := fmt.Sprint("export-", n)
		for range r.leases.roomFor(jobType) {
			r.leases.put(lease{jobType: jobType, position: shard.JobPosition{Key: 1<<62 + uint64(len(r.leases.byJob))}, until: 1000 * time.Hour})
		}
	}
	require.Len(t, r.fetch(activation("release", 1)), 1)
}

func TestAProcessGetsOnlyItsShareOnceTheLeasesAreUsedUp(t *testing.T) {
	r := newRig(t)
	r.store(3 * processShare)
	for n := range uint64(2 * maxLeases) {
		r.leases.put(lease{jobType: "export", position: shard.JobPosition{Key: 1<<62 + n}, until: 1000 * time.Hour})
	}
	fetch := func() []uint64 {
		ask := activation("release", 1)
		ask.Activate.MaxJobs = maxJobs
		return r.fetch(ask)
	}
	first := fetch()
	require.Len(t, first, processShare)
	require.Empty(t, fetch())
	r.log(&record.Command{Request: &api.Request{RequestId: "c", Op: &api.Request_CompleteJob{CompleteJob: &api.CompleteJob{JobKey: first[0]}}}, Fingerprint: 1})
	r.clock.Advance(roundTrip)
	require.Len(t, fetch(), 1)
}

func TestOneActivationParsesFewModels(t *testing.T) {
	const versions = 6
	r := newRig(t)
	padding := strings.Repeat("x", shard.SliceParseWork/bpmn.ByteWork)
	for range versions {
		r.start(r.deploy("large", "release: serviceTask; job release\nunused: serviceTask; job unused; header text "+padding+"\nstart -> release"), 1)
	}
	r.clock.Advance(roundTrip)
	r.open() // A new replica has nothing cached.

	lease := activation("release", 1)
	lease.Activate.MaxJobs = versions
	require.Len(t, r.fetch(lease), 1)
	require.Equal(t, versions-1, r.work(time.Second))
}

func TestARevocationEndsOnlyALeaseThatWasRestored(t *testing.T) {
	r := newRig(t)
	r.store(1)
	job := r.fetch(activation("release", 1))
	held, _ := r.leases.of(job[0])
	store := func(left time.Duration) {
		r.commitChanges([]shard.JobChange{{Type: held.jobType, Position: held.position, Stored: true, Lease: new(left.Milliseconds())}})
		r.leaser.expire(r.clock.Now())
	}
	store(-time.Second)
	require.Empty(t, r.fetch(activation("release", 2)), "the revocation may be that of an earlier fetch")

	r.leases.remove(job[0])
	store(time.Hour)
	require.Empty(t, r.fetch(activation("release", 3)))
	store(-time.Second)
	require.Equal(t, job, r.fetch(activation("release", 4)))
}

package shard

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/shard/instances"
)

const endlessJobs = "work: serviceTask; job work\nstart -> work -> work"

// completeJobs completes an instance's only job, time after time, and returns the jobs' keys.
func (c *cluster) completeJobs(key uint64, count int) (jobs []uint64) {
	for n := range count {
		jobs = append(jobs, c.describe(key).Waits[0].Key)
		c.must("done", "", complete(jobs[n], numbered(n)))
	}
	return jobs
}

func numbered(n int) []byte { return fmt.Appendf(nil, `{"n":%d}`, n) }

// mustFold checks that the whole journal, without any snapshot, gives the instance that the shard has.
func (r *replica) mustFold(key uint64) {
	stored := r.instances.Get(key)
	folded := process.New(key, stored.ModelAt(1))
	folded.Models = stored.Models
	r.instances.Chunks(key, 1, func(first uint64, steps []byte) bool {
		require.Equal(r.t, folded.Version+1, first)
		require.NoError(r.t, folded.Replay(steps))
		return true
	})
	require.NoError(r.t, folded.Replay(stored.Tail()))
	require.Equal(r.t, stored.Snapshot(), folded.Snapshot())
}

// The fold begins at the start, then at a snapshot before a migration, then at one after it.
func TestAJournalIsReadAndFoldedAcrossMigrations(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", endlessJobs)
	c.deploy("q", "first: task\ntoil: serviceTask; job toil\nstart -> first -> toil -> toil")
	key := c.must("r", "k1", start("p", "", nil))
	r := c.home(key)
	jobs := map[string]int{}
	from := "work"
	to := "toil"
	for n, count := range []int{3, 600, 3, 600, 3} {
		c.completeJobs(key, count)
		jobs[from] += count
		c.must(fmt.Sprint("m", n), "", &api.Request{Op: &api.Request_Migrate{Migrate: &api.Migrate{
			InstanceKey: key, DefinitionKey: uint64(2 - n%2), Mappings: []*api.ElementMapping{{SourceId: from, TargetId: to}},
		}}})
		from, to = to, from
		r.restart()
		r.mustFold(key)
		require.Equal(t, from, c.describe(key).Waits[0].ElementId)
	}
	for _, e := range c.journal(key, 1) {
		if e.Type == "JOB_COMPLETED" {
			jobs[e.ElementId]--
		}
	}
	require.Equal(t, map[string]int{"work": 0, "toil": 0}, jobs)
	require.Equal(t, key, c.must("r", "k1", start("p", "", nil)), "a repeated start finds it under its first process")
	c.mustLeaveNothing()
}

func TestLongJournal(t *testing.T) {
	c := newCluster(t)
	c.configure(time.Hour, time.Minute)
	c.deploy("p", endlessJobs)
	key := c.must("r", "k1", start("p", "b", nil))
	r := c.home(key)
	jobs := c.completeJobs(key, 100)
	early := c.journal(key, 1)
	c.completeJobs(key, 1400)
	whole := c.journal(key, 1)
	require.Equal(t, early, whole[:len(early)], "what was read has not changed")
	for n, e := range whole {
		require.EqualValues(t, n+1, e.Version)
	}

	r.restart()
	head := r.instances.Get(key).Head
	require.Less(t, head.ReplayBytes, uint64(instances.MinReplayBytes+1), "a load replays only what follows the snapshot")
	require.Greater(t, head.Snapshot, uint64(len(whole)/2))
	r.mustFold(key)
	for _, from := range []uint64{1, head.Snapshot, head.Chunked - 3, head.Chunked, head.Chunked + 1} {
		require.Equal(t, whole[from-1:][:7], c.page(key, from, 7))
	}
	require.Len(t, c.page(key, 0, 0), eventsPerPage)
	require.Empty(t, c.page(key, uint64(len(whole))+1, 0))

	// All but the first jobs have their keys from blocks that lead back by an alias.
	require.NotEqual(t, key, keys.Head(jobs[50]))
	require.Equal(t, api.Code_NOT_FOUND, c.submit(c.command("new", "", cancel(keys.Head(jobs[50])))).Code)
	repeat := func() {
		for _, n := range []int{0, 50, 99} {
			c.must("done", "", complete(jobs[n], numbered(n)))
			require.Equal(t, api.Code_REQUEST_ID_REUSED, c.submit(c.command("done", "", complete(jobs[n], nil))).Code)
			require.Equal(t, api.Code_NOT_FOUND, c.submit(c.command("new", "", complete(jobs[n], nil))).Code)
		}
		require.Equal(t, key, c.must("r", "k1", start("p", "b", nil)))
	}
	repeat()
	require.EqualValues(t, len(whole), c.version(key))

	c.must("end", "", cancel(key))
	c.now += 2 * minute
	c.settle()
	require.Nil(t, c.describe(key))
	repeat()
	c.mustLeaveNothing()
}

func TestPagesOfLargeEventsEndEarly(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", endlessJobs)
	key := c.must("r", "k1", start("p", "", nil))
	for n := range 6 {
		c.must(fmt.Sprint(n), "", set(key, fmt.Appendf(nil, `{"a":"%s"}`, strings.Repeat("x", api.MaxRequestVariables-10))))
	}
	require.Less(t, len(c.page(key, 1, 0)), int(c.version(key)))
	require.Len(t, c.journal(key, 1), int(c.version(key)))
	c.home(key).restart()
	c.home(key).mustFold(key)
	c.mustLeaveNothing()
}

func TestListingPagesThroughEveryInstanceInOrder(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", "start -> end")
	// One slot holds more than a page.
	want := c.startMany("p", keysPerPage+10)
	for n := range 2 * keysPerPage {
		id := fmt.Sprint(n)
		want = append(want, c.must(id, id, start("p", "", nil)))
	}
	var got []uint64
	for _, r := range c.shards {
		got = append(got, r.listAll()...)
	}
	slices.Sort(want)
	require.Equal(t, want, got)
	c.mustLeaveNothing()
}

func TestAStartAsksForAModelThatTheShardLacks(t *testing.T) {
	c := newDayLongCluster(t)
	c.definitions["p"] = 7
	cmd := c.command("r", "k1", start("p", "", nil))
	require.Equal(t, Result{NeedsModel: cmd.Definitions[0]}, c.submit(cmd))
	require.Empty(t, c.rowCounts())
}

func TestRowsOfANewerFormatAreRefused(t *testing.T) {
	r := newCluster(t).shards[0]
	r.Meta.Format++
	r.Commit()
	_, err := Open(r.store, r.Config)
	require.ErrorContains(t, err, "run a newer build")
}

package shard

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// Answers leave the shard's goroutine, while the memory of the instance that they
// came from goes to the next one.
func TestAnswersOutliveTheirInstancesMemory(t *testing.T) {
	c := newCluster(t)
	c.deploy("p", endlessJobs)
	key := c.must("r1", "k1", start("p", "", numbered(1)))
	other := c.must("r2", "k1", start("p", "", numbered(2)))
	r := c.home(key)

	described := c.describe(key)
	c.describe(other)
	job := r.Job(key, described.Waits[0].Key, nil)
	c.describe(other)
	events := c.page(key, 1, 1)
	c.describe(other)

	require.Equal(t, numbered(1), described.Variables)
	require.Equal(t, numbered(1), job.Variables)
	require.Equal(t, numbered(1), events[0].Variables)
}

// Only the leader reads jobs, and reads change the form in which a decoded instance has its variables.
func TestThatALargeInstanceWithAJobStaysDecodedChangesNoRowAndNoCost(t *testing.T) {
	c := newCluster(t)
	cold := newReplica(t, c.shards[0].Slots, 0)
	c.committed = func(r *replica, e entry, _ []Result, effects *Effects) {
		if r == c.shards[0] {
			cold.Reload()
			_, coldEffects := cold.apply(e)
			require.Equal(t, effects.Cost, coldEffects.Cost)
		}
	}
	c.configure(24*time.Hour, 24*time.Hour)
	c.deploy("p", endlessJobs)
	key := c.must("r", "k1", start("p", "", fmt.Appendf(nil, `{"text":%q}`, strings.Repeat("x", 6000))))
	for n := range 30 {
		job := c.describe(key).Waits[0].Key
		for range n % 12 {
			require.Equal(t, cold.Job(key, job, []string{"n", "text"}).Variables, c.shards[0].Job(key, job, []string{"n", "text"}).Variables)
		}
		c.must(fmt.Sprint(n), "", complete(job, fmt.Appendf(nil, `{"n":%d,"result%d":%q}`, n, n%3, strings.Repeat("y", 100*n))))
	}
	warmDigest, err := c.shards[0].store.Digest()()
	require.NoError(t, err)
	coldDigest, err := cold.store.Digest()()
	require.NoError(t, err)
	require.Equal(t, warmDigest, coldDigest)
}

// The load from the snapshot leaves the template unread, and the task's end drops it.
func TestAnInstanceWeighsWhatItHoldsAfterDroppingAVariableUnread(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var template strings.Builder
	for template.Len() < 40_000 {
		fmt.Fprintf(&template, "%x", random.Uint64())
	}
	const row = "<tr><td>container</td><td>Oslo</td></tr>"
	for page, leastBytes := range map[string]int{strings.Repeat(row, 1000): 1, template.String(): template.Len()} {
		c := newDayLongCluster(t)
		c.deploy("p", fmt.Sprintf("render: serviceTask; job render; input template %s\nsend: serviceTask; job send\nstart -> render -> send -> end", &template))
		key := c.must("r", "k1", start("p", "", nil))
		job := c.describe(key).Waits[0].Key
		c.home(key).Reload()
		c.must("rendered", "", complete(job, fmt.Appendf(nil, `{"page":%q}`, page)))
		c.home(key).Visit(key, func(kept Kept) {
			require.True(t, kept.HasSnapshot())
			require.GreaterOrEqual(t, kept.Memory(), leastBytes)
		})
		c.must("sent", "", complete(c.describe(key).Waits[0].Key, nil))
		require.Equal(t, api.State_COMPLETED, c.describe(key).Summary.State)
	}
}

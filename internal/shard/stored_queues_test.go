package shard

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/testing/short"
)

// Up to cluster version 3 a suspended instance queued its inputs. These tests open rows of such instances, which a46fcb10 has stored.
// testdata/README.md says what each was sent.

// withStoredQueue runs a story twice. The suspended instance is thawed by the sweep, or by the story's first request.
func withStoredQueue(t *testing.T, name string, play func(t *testing.T, c *cluster, key uint64)) {
	stories := readStories(t, "testdata/suspended_queues.jsonl.gz", name)
	require.Len(t, stories, 1, name)
	for how, isSwept := range map[string]bool{"after the sweep": true, "before the sweep": false} {
		t.Run(name+" "+how, func(t *testing.T) {
			c := stories[0].upgradedAt(t, 0)
			if isSwept {
				c.settle()
			}
			play(t, c, c.allInstances()[0])
			c.mustLeaveNothing()
		})
	}
}

// Format 3 kept no out-of-order write for a modification. The steps before the bar were made in that format.
func TestOnlyTheOwnVariablesOfAnOldModificationAreRestored(t *testing.T) {
	short.Skip(t)
	for story, want := range map[string]string{"am|": "300", "pm|": "300", "amb|": "2", "am|b": "2", "am|s": "100", "a|mb": "2", "ao|": "1", "aLmL|": "300", "amM|": "400", "aO|": "7", "ams|": "100", "amsb|": "2"} {
		before, after, _ := strings.Cut(story, "|")
		withStoredQueue(t, "format 3 "+before, func(t *testing.T, c *cluster, key uint64) {
			waits := c.describe(key).Waits
			for _, step := range after {
				b := waits[slices.IndexFunc(waits, func(w *api.Wait) bool { return w.ElementId == "b" })]
				c.tell(fmt.Sprint("new ", step), map[rune]*api.Request{
					'b': complete(b.Key, numbered(2)), 's': set(key, numbered(100)), 'm': activation(key, "rest", `{"n":300}`),
				}[step])
			}
			c.tell("last", suspension(key, true))
			require.Equal(t, strings.Count(story, "a")+strings.Count(story, "b"), c.countEvents(key, "JOB_COMPLETED"), story)
			require.Equal(t, want, c.variable(key, "n"), story)
		})
	}
}

func TestAStoredResultThatDoesNotFitIsKeptByAnIncident(t *testing.T) {
	withStoredQueue(t, "two large results", func(t *testing.T, c *cluster, key uint64) {
		c.tell("last", suspension(key, true))
		require.Zero(t, c.countEvents(key, "INPUT_LAPSED"))
		require.NotContains(t, c.openJobs(), "b")
		c.tell("too soon", resolve(c.incidentsOfType(key, "VARIABLES_TOO_LARGE")[0]))
		c.tell("room", set(key, []byte(`{"page0":null}`)))
		c.tell("resolve", resolve(c.incidentsOfType(key, "VARIABLES_TOO_LARGE")[0]))
		require.Greater(t, len(c.variable(key, "b")), 450_000)
		require.Equal(t, 2, c.countEvents(key, "JOB_COMPLETED"))
	})
}

func TestAStoredMessageThatNoLongerFitsIsKeptByAnIncident(t *testing.T) {
	for _, name := range []string{"a large message for the wait", "a large message for the inbox"} {
		withStoredQueue(t, name, func(t *testing.T, c *cluster, key uint64) {
			c.tell("last", suspension(key, true))
			for _, job := range c.jobsOf(key) {
				c.tell("j", complete(job, nil))
			}
			c.tell("room", set(key, []byte(`{"page0":null}`)))
			c.tell("resolve", resolve(c.incidentsOfType(key, "VARIABLES_TOO_LARGE")[0]))
			require.Greater(t, len(c.variable(key, "manifest")), 450_000)
		})
	}
}

func TestAStoredFailureDoesNotUndoLaterRetries(t *testing.T) {
	withStoredQueue(t, "a failure and new retries", func(t *testing.T, c *cluster, key uint64) {
		c.tell("last", suspension(key, true))
		c.tell("resolve", resolve(c.incidentsOfType(key, "JOB_NO_RETRIES")[0]))
		require.EqualValues(t, 5, c.home(key).instances.Get(key).Job(c.openJobs()["a"], nil).Retries)
	})
}

// Cluster version 2 queued a write to a watched variable, instead of making it early.
func TestAWriteThatWasQueuedBehindTheLastResultIsMadeBeforeTheEnd(t *testing.T) {
	withStoredQueue(t, "a write behind the last result", func(t *testing.T, c *cluster, key uint64) {
		c.tell("last", suspension(key, true))
		require.Equal(t, api.State_COMPLETED, c.describe(key).Summary.State)
		require.Equal(t, "3", c.variable(key, "n"))
	})
}

func TestAStoredResultLapsesBehindAnEarlierInput(t *testing.T) {
	for name, first := range map[string]string{"a message and another item's result": "MESSAGE_RECEIVED", "a recall and a result": "SIGNAL_RECEIVED"} {
		withStoredQueue(t, name, func(t *testing.T, c *cluster, key uint64) {
			c.tell("last", suspension(key, true))
			require.Equal(t, api.State_COMPLETED, c.describe(key).Summary.State)
			require.Equal(t, []int{1, 0, 1}, []int{c.countEvents(key, first), c.countEvents(key, "JOB_COMPLETED"), c.countEvents(key, "INPUT_LAPSED")})
		})
	}
}

func TestAMessageThatOnlyAStoredPinHasKeptIsTaken(t *testing.T) {
	withStoredQueue(t, "a result and a pinned message", func(t *testing.T, c *cluster, key uint64) {
		c.tell("last", suspension(key, true))
		require.Equal(t, 1, c.countEvents(key, "MESSAGE_RECEIVED"))
	})
}

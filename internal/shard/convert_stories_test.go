package shard

import (
	"compress/gzip"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/testing/short"
)

// A story is a script that a build of format 2 has played, with the rows that it had on the way.
type story struct {
	Name string
	// Script has one action on each line; see play. The cluster settles after each, unless it ends in "&".
	Script      []string
	Definitions map[string]uint64
	Deployments uint64
	DMNFiles    [][]byte
	Stills      []still
	// Outcome is what that build made of the whole script.
	Outcome []string
}

// A still is the state after one commit.
type still struct {
	// Played counts the actions that have been logged, and Last is the command of the latest one, if it has any.
	Played int
	Last   []byte
	Now    int64
	// Changes has the rows of each shard that differ from the still before. A deleted row has no value.
	Changes [shardCount][][2][]byte
}

// play logs one action, and returns its command. "First" is the instance of the process p.
func (c *cluster) play(n int, action string) *record.Command {
	var first, job uint64
	word := append(strings.Fields(strings.TrimSuffix(action, "&")), "", "", "")
	for _, r := range c.shards {
		for _, key := range r.listAll() {
			i := r.instances.Get(key)
			if i.Model.ID == "p" {
				first = key
			}
			for w := range i.Waits() {
				if w.Kind == process.JobWait && w.Name == word[1] {
					job = w.Key
				}
			}
		}
	}
	if word[0] == "sleep" {
		c.now += minute
		return nil
	}
	cmd := c.command(fmt.Sprint("r", n), "k1", map[string]*api.Request{
		"start":     start(word[1], "", []byte(`{"route":[],"n":0}`)),
		"publish":   publish(word[1], word[2], hour, []byte(word[3])),
		"broadcast": broadcast(word[1], []byte(word[2])),
		"send":      send(first, word[1], []byte(word[2])),
		"complete":  complete(job, []byte(word[2])),
		"throw":     throwError(job),
		"cancel":    cancel(first),
		"suspend":   {Op: &api.Request_Suspend{Suspend: &api.Suspend{InstanceKey: first}}},
		"resume":    {Op: &api.Request_Suspend{Suspend: &api.Suspend{InstanceKey: first, Resume: true}}},
	}[word[0]])
	result := c.submit(cmd)
	require.Equal(c.t, api.Code_OK, result.Code, "%s: %s", action, result.Detail)
	return cmd
}

func (c *cluster) outcomeOfStory() (lines []string) {
	for _, r := range c.shards {
		for _, key := range r.listAll() {
			i := r.instances.Get(key)
			lines = append(lines, fmt.Sprintf("%s %s %s", i.Model.ID, i.State, i.Variables([]string{"route"})))
		}
	}
	slices.Sort(lines)
	return lines
}

// upgradedAt returns a cluster that has converted the rows of a still.
func (s *story) upgradedAt(t *testing.T, at int) *cluster {
	c := newCluster(t)
	c.now = s.Stills[at].Now
	c.definitions = s.Definitions
	c.deployments = s.Deployments
	for _, file := range s.DMNFiles {
		c.dmnFiles = append(c.dmnFiles, rows.Parse[record.Model](file))
	}
	for n, r := range c.shards {
		r.store.Confine(0, func(_, _ []byte) bool { return true }) // This build no longer knows all of the tables.
		for _, still := range s.Stills[:at+1] {
			for _, row := range still.Changes[n] {
				if row[1] == nil {
					r.store.Delete(row[0])
				} else {
					r.store.Put(row[0], row[1])
				}
			}
		}
		r.index++
		r.restart()
	}
	c.outdateBindings()
	return c
}

// readStories returns the stories in a file that have one of some names, or all of them.
func readStories(t *testing.T, path string, names ...string) (stories []story) {
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	lines, err := gzip.NewReader(file)
	require.NoError(t, err)
	for decoder := json.NewDecoder(lines); decoder.More(); {
		var s story
		require.NoError(t, decoder.Decode(&s))
		if len(names) == 0 || slices.Contains(names, s.Name) {
			stories = append(stories, s)
		}
	}
	return stories
}

func TestWorkOfFormat2RunsToItsEndFromAnyCommit(t *testing.T) {
	short.Skip(t)
	for _, s := range readStories(t, "testdata/format2.jsonl.gz") {
		for at, still := range s.Stills {
			t.Run(fmt.Sprint(s.Name, "/", at), func(t *testing.T) {
				t.Parallel()
				c := s.upgradedAt(t, at)
				c.settle()
				if cmd := rows.Parse[record.Command](still.Last); cmd != nil {
					repeat := c.submit(cmd)
					c.settle()
					require.Equal(t, api.Code_OK, repeat.Code, repeat.Detail)
					require.False(t, repeat.Barrier != 0 && c.owner(cmd.Slot).BarrierIsPending(repeat.Barrier), "the repeat gets no reply")
				}
				for n := still.Played; n < len(s.Script); n++ {
					c.now += 10
					c.play(n, s.Script[n])
					c.settle()
				}
				require.Equal(t, s.Outcome, c.outcomeOfStory(), "upgraded after %q", s.Script[still.Played-1])
				c.mustLeaveNothing()
			})
		}
	}
}

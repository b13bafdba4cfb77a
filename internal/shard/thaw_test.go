package shard

import (
	"bufio"
	"compress/gzip"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/model/variables"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/testing/short"
)

// A frozenCluster has the rows of a random cluster in which a46fcb10 had suspended some instances, and the outcome
// of resuming them there. testdata/README.md says how they were made.
type frozenCluster struct {
	Now         int64
	Slots       []keys.Range
	Rows        [][][2][]byte
	Definitions map[string]uint64
	Deployments uint64
	DMNFiles    [][]byte
	Instances   []uint64
	Outcome     []string
}

func readFrozenClusters(t *testing.T) (all []*frozenCluster) {
	file, err := os.Open("testdata/suspended_clusters.gob.gz")
	require.NoError(t, err)
	defer file.Close()
	unzipped, err := gzip.NewReader(file)
	require.NoError(t, err)
	for in := bufio.NewReader(unzipped); ; { // Each is a stream of its own.
		f := new(frozenCluster)
		err := gob.NewDecoder(in).Decode(f)
		if errors.Is(err, io.EOF) {
			return all
		}
		require.NoError(t, err)
		all = append(all, f)
	}
}

func (f *frozenCluster) open(t *testing.T) *cluster {
	c := &cluster{t: t, now: f.Now, definitions: f.Definitions, deployments: f.Deployments, caught: map[string]bool{}}
	for _, file := range f.DMNFiles {
		c.dmnFiles = append(c.dmnFiles, rows.Parse[record.Model](file))
	}
	for n, slots := range f.Slots {
		r := newReplica(t, slots, 64<<20)
		r.store.Confine(0, func(_, _ []byte) bool { return true })
		for _, row := range f.Rows[n] {
			r.store.Put(row[0], append([]byte{}, row[1]...))
		}
		r.index++
		r.restart()
		r.JudgeWith(judgeByStateAndProcess)
		c.shards = append(c.shards, r)
	}
	c.outdateBindings()
	return c
}

func (c *cluster) calmDown() {
	for range 3 {
		c.now++
		c.carryAll()
		c.workOff()
	}
}

// resumeAll uses a batch operation, which resumes a call tree together.
func (c *cluster) resumeAll() {
	b := &api.Batch{Key: 1 << 20, Plan: &api.BatchPlan{Type: api.BatchPlan_RESUME_PROCESS_INSTANCE}}
	for _, r := range c.shards {
		r.JudgeWith(judgeByStateAndProcess)
		slice := &record.BatchSlice{BatchKey: b.Key}
		for _, key := range slices.SortedFunc(slices.Values(r.listAll()), byAge) {
			slice.Targets = append(slice.Targets, &record.BatchTarget{Instance: key})
		}
		c.commit(r, &record.Command{Batch: b})
		c.commit(r, &record.Command{BatchSlice: slice})
	}
	c.calmDown()
}

func (f *frozenCluster) outcome(c *cluster) (lines []string) {
	for _, key := range f.Instances {
		var inputs, waits, values []string
		for _, e := range c.journal(key, 1) {
			switch e.Type {
			case "JOB_COMPLETED", "JOB_FAILED", "JOB_ERROR_THROWN", "MESSAGE_RECEIVED", "SIGNAL_RECEIVED", "CONDITION_MET", "CHILD_COMPLETED":
				id, _, _ := strings.Cut(e.RequestId, "~")
				inputs = append(inputs, e.Type+":"+e.ElementId+":"+id)
			}
		}
		described := c.describe(key)
		for _, w := range described.Waits {
			waits = append(waits, w.Kind+":"+w.ElementId)
		}
		for name, value := range variables.All(described.Variables) {
			values = append(values, string(name)+"="+string(value))
		}
		lines = append(lines, fmt.Sprintf("%d %s %v | %v | %v", key, described.Summary.State, slices.Sorted(slices.Values(values)), slices.Sorted(slices.Values(inputs)), slices.Sorted(slices.Values(waits))))
	}
	return lines
}

// mustHaveThawed checks that each instance has dealt with its queued inputs, and that nothing has left a suspended one.
func (c *cluster) mustHaveThawed(versionsBefore map[uint64]uint64) {
	require.Zero(c.t, c.rowCounts()["input"], "a backlog is left")
	for key, before := range versionsBefore {
		isSuspended := c.describe(key).Summary.State == api.State_SUSPENDED
		queued := map[string]bool{}
		for _, e := range c.journal(key, 1) {
			require.False(c.t, isSuspended && e.Version > before && (e.Type == "SIGNAL_THROWN" || e.Type == "TIMER_FIRED"), "%s during the thaw", e.Type)
			delete(queued, e.RequestId)
			if e.Type == "INPUT_QUEUED" && e.RequestId != "" {
				queued[e.RequestId] = true
			}
		}
		require.Empty(c.t, queued, "inputs that were neither taken nor shown as lapsed")
	}
}

func TestSuspendedInstancesOfVersionThreeEndAsTheyWouldHaveThere(t *testing.T) {
	short.Skip(t)
	all := readFrozenClusters(t)
	require.Len(t, all, 100)
	for n, f := range all {
		t.Run(fmt.Sprint(n), func(t *testing.T) {
			t.Parallel()
			c := f.open(t)
			versions := map[uint64]uint64{}
			for _, key := range f.Instances {
				versions[key] = c.version(key)
			}
			c.calmDown()
			c.mustHaveThawed(versions)
			c.resumeAll()
			require.Equal(t, f.Outcome, f.outcome(c))
			if c.countAllEvents("SIGNAL_THROWN") < 100 { // An endless loop of throws needs a clock to be cancelled.
				c.mustLeaveNothing()
			}
		})
	}
}

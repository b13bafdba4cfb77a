package shard

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/schema/api"
)

func (c *cluster) readAt(key, version uint64) *api.Response {
	return c.read(&api.Request{Op: &api.Request_GetInstance{GetInstance: &api.GetInstance{InstanceKey: key, Version: version}}})
}

func TestEveryVersionReadsAsItDidAtItsTime(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", endlessJobs)
	key := c.must("r", "k1", start("p", "b", nil))
	var seen []*api.Instance
	for n := range 700 {
		seen = append(seen, c.describe(key))
		c.must("done", "", complete(seen[n].Waits[0].Key, numbered(n)))
	}
	c.must("end", "", cancel(key))
	seen = append(seen, c.describe(key))

	c.home(key).restart()
	require.NotZero(t, c.home(key).instances.Get(key).Head.Snapshot, "some versions are to lie on each side of a snapshot")
	for _, then := range seen {
		got := c.readAt(key, then.Summary.JournalVersion).GetInstance()
		require.True(t, proto.Equal(then, got), "want %v, got %v", then, got)
	}
	require.Equal(t, api.Code_NOT_FOUND, c.readAt(key, c.version(key)+1).Code)

	insideAStep := c.readAt(key, 1).GetInstance()
	require.Len(t, insideAStep.Elements, 1)
	require.Equal(t, "start", insideAStep.Elements[0].ElementId)
	require.Empty(t, insideAStep.Waits)
}

func TestAVersionBeforeAMigrationHasTheOldDefinition(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("old", endlessJobs)
	c.deploy("new", "renamed: serviceTask; job work\nstart -> renamed -> renamed")
	key := c.must("r", "k1", start("old", "", nil))
	before := c.describe(key)
	migration := &api.Migrate{
		InstanceKey: key, DefinitionKey: c.definitions["new"], Mappings: []*api.ElementMapping{{SourceId: "work", TargetId: "renamed"}},
	}
	cmd := c.command("m", "", &api.Request{Op: &api.Request_Migrate{Migrate: migration}})
	cmd.Definitions = []uint64{migration.DefinitionKey}
	require.Equal(t, api.Code_OK, c.submit(cmd).Code)
	after := c.describe(key)
	c.completeJobs(key, 700)
	for _, then := range []*api.Instance{before, after} {
		require.True(t, proto.Equal(then, c.readAt(key, then.Summary.JournalVersion).GetInstance()))
	}
	require.Equal(t, "renamed", after.Elements[0].ElementId)
}

func TestTheMiddleOfAHugeJournalIsRefused(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", endlessJobs)
	key := c.must("r", "k1", start("p", "", nil))
	var versions []uint64
	for n := range 12 {
		c.must(fmt.Sprint(n), "", set(key, fmt.Appendf(nil, `{"a":"%s"}`, strings.Repeat("x", api.MaxRequestVariables-10))))
		versions = append(versions, c.version(key))
	}
	require.Equal(t, api.Code_OK, c.readAt(key, versions[0]).Code)
	require.Equal(t, api.Code_TOO_LARGE, c.readAt(key, versions[7]).Code)
	require.Equal(t, api.Code_OK, c.readAt(key, versions[11]).Code)
}

// BenchmarkTheDeepestPast is the longest that a read of an earlier version holds up a shard.
func BenchmarkTheDeepestPast(b *testing.B) {
	c := newDayLongCluster(b)
	c.deploy("p", endlessJobs)
	key := c.must("r", "k1", start("p", "", nil))
	c.completeJobs(key, 30_000)
	version := c.home(key).instances.Get(key).Head.Snapshot - 1
	for b.Loop() {
		require.Equal(b, api.Code_TOO_LARGE, c.readAt(key, version).Code)
	}
}

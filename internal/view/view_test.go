package view

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/api"
	"github.com/millrace-io/millrace/internal/bpmn/bpmntest"
	"github.com/millrace-io/millrace/internal/keys"
	"github.com/millrace-io/millrace/internal/record"
	"github.com/millrace-io/millrace/internal/shard"
	"github.com/millrace-io/millrace/internal/store"
)

const retention = 10 * shard.MinChangeLife

type fixture struct {
	*View
	t     *testing.T
	store *store.Store
	now   int64
}

func newFixture(t *testing.T) *fixture {
	rows, err := store.Open("shard", store.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, rows.Close()) })
	f := &fixture{t: t, store: rows, now: 1000}
	f.reopen()
	f.commit(&record.Command{Settings: &record.Settings{Retention: retention}})
	f.commit(&record.Command{Model: &record.Model{
		Xml:        bpmntest.Sketch("order", "pack: serviceTask; job pack\nstart -> pack -> end"),
		Definition: &api.Definition{Key: 1, ProcessId: "order", Version: 3},
	}})
	return f
}

func (f *fixture) reopen() {
	s, err := shard.Open(f.store, shard.Config{Slots: keys.Range{Last: keys.Slots - 1}, CacheBytes: 1 << 20})
	require.NoError(f.t, err)
	f.View = Open(s, f.store)
}

func (f *fixture) commit(cmd *record.Command) uint64 {
	f.shard.Begin(f.now, f.now)
	result := f.shard.Apply(cmd)
	f.shard.Commit()
	require.Equal(f.t, api.Code_OK, result.Code, result.Detail)
	return result.Key
}

func (f *fixture) request(req *api.Request) uint64 {
	req.RequestId = fmt.Sprint(f.shard.LastChange())
	return f.commit(&record.Command{Request: req, Fingerprint: 1, Definitions: []uint64{1}})
}

func (f *fixture) start(businessID string) uint64 {
	return f.request(&api.Request{Op: &api.Request_Start{Start: &api.Start{BusinessId: businessID}}})
}

func (f *fixture) cancel(key uint64) {
	f.request(&api.Request{Op: &api.Request_Cancel{Cancel: &api.Cancel{InstanceKey: key}}})
}

func TestViewFollowsAtItsOwnPace(t *testing.T) {
	f := newFixture(t)
	first, second := f.start("a"), f.start("b")
	require.Nil(t, f.Instance(first))

	f.Advance(1)
	require.EqualValues(t, 1, f.Position())
	require.True(t, f.Behind())
	require.Nil(t, f.Instance(second))
	shown := f.Instance(first)
	require.Equal(t, first, shown.InstanceKey)
	require.Equal(t, "a", shown.BusinessId)
	require.EqualValues(t, 3, shown.Definition.Version)

	f.now += 5
	f.cancel(first)
	require.Equal(t, api.State_ACTIVE, f.Instance(first).State)
	f.Advance(100)
	require.False(t, f.Behind())
	ended := f.Instance(first)
	require.Equal(t, api.State_TERMINATED, ended.State)
	require.Equal(t, f.now, ended.EndedAt)
	require.Greater(t, ended.JournalVersion, shown.JournalVersion)
}

func TestViewResumesWhereItWas(t *testing.T) {
	f := newFixture(t)
	first, second := f.start(""), f.start("")
	f.Advance(1)
	f.reopen()
	require.EqualValues(t, 1, f.Position())
	require.NotNil(t, f.Instance(first))
	f.Advance(1)
	require.NotNil(t, f.Instance(second))
}

func TestViewIsNoPartOfTheShardsState(t *testing.T) {
	f := newFixture(t)
	f.cancel(f.start(""))
	before, err := f.store.Digest()()
	require.NoError(t, err)
	f.Advance(100)
	after, err := f.store.Digest()()
	require.NoError(t, err)
	require.Equal(t, before, after)
}

func TestViewForgetsWhatTheShardForgets(t *testing.T) {
	f := newFixture(t)
	seen, active := f.start(""), f.start("")
	f.Advance(100)
	unseen := f.start("")
	f.cancel(seen)
	f.cancel(unseen)
	f.now += 2 * retention
	f.commit(&record.Command{Work: &record.Work{Sweeps: 100}})
	f.Advance(100)

	require.NotNil(t, f.Instance(active))
	require.Nil(t, f.Instance(seen))
	require.Nil(t, f.Instance(unseen))
}

package leasing

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
	"github.com/millrace-io/millrace/internal/platform/loop/looptest"
	"github.com/millrace-io/millrace/internal/raft/replica"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/shard"
	"github.com/millrace-io/millrace/internal/shardhost/admission"
	"github.com/millrace-io/millrace/internal/shardhost/term"
	"github.com/millrace-io/millrace/internal/storage/store"
)

// roundTrip is how long the rig takes to commit what is logged.
const roundTrip = 30 * time.Millisecond

// A rig is a shard with a Leaser, on a clock that the test moves. It has only those methods of Env and Node that a Leaser needs.
type rig struct {
	replica.Env
	term.Node
	t      testing.TB
	clock  *looptest.Manual
	rows   *store.Store
	shard  *shard.Shard
	leases *Table
	leaser *Leaser

	commands    []*record.Command
	requests    int
	definitions uint64
	supplied    map[string]bool
	// limit is that of every job type, and counts has the calls of CountLeases that await their answers.
	limit  *api.JobLimit
	counts []func(int, bool)
	// index is that of the last entry, collected ends the wait for leases, and left is what the last term has left.
	index     uint64
	collected func([]*wire.PassedLeases)
	left      term.Bequest
}

func newRig(t testing.TB) *rig {
	cache := store.NewCache(64 << 20)
	t.Cleanup(cache.Close)
	rows, err := store.Open("shard", store.Options{FS: vfs.NewMem(), Cache: cache})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, rows.Close()) })
	r := &rig{t: t, clock: new(looptest.Manual), rows: rows, supplied: map[string]bool{}}
	r.open()
	r.deploy("parcel", "release: serviceTask; job release\nstart -> release")
	return r
}

// open makes a new leader on the rig's rows.
func (r *rig) open() {
	var err error
	r.shard, err = shard.Open(r.rows, shard.Config{Slots: r.Owner(0)})
	require.NoError(r.t, err)
	r.leases = NewTable(r.clock)
	r.lead()
	r.settle(nil)
}

// lead begins a term, which then waits for the leases of earlier ones.
func (r *rig) lead() {
	r.index++
	leader := &term.Term{Replica: &term.Replica{Node: r, Runtime: r.clock, Env: r, Loop: r.clock, Shard: r.shard}}
	r.leaser = NewLeaser(leader, term.Parent{}, r.leases, &admission.Classifier{Replica: leader.Replica}, nil)
}

// follow ends the leader's term.
func (r *rig) follow() {
	r.leaser.End()
	r.leases = r.leaser.Leave()
}

// settle gives the leader all that an earlier one has left, if anything.
func (r *rig) settle(left term.Bequest) {
	var stretches []*wire.PassedLeases
	for offset := uint32(0); left != nil; {
		stretches = append(stretches, left.Stretch(r.Owner(0), offset))
		offset = stretches[len(stretches)-1].Next
		if offset == 0 {
			break
		}
	}
	r.collected(stretches)
	r.clock.Advance(0)
}

func (r *rig) log(cmd *record.Command) {
	if r.commands == nil {
		r.clock.After(roundTrip, r.commit)
	}
	r.commands = append(r.commands, cmd)
}

func (r *rig) commit() {
	r.shard.Begin(r.Now(), r.Now())
	for _, cmd := range r.commands {
		result := r.shard.Apply(cmd)
		require.Equal(r.t, api.Code_OK, result.Code, result.Detail)
	}
	r.commands = nil
	r.commitChanges(r.shard.Commit().Jobs)
}

func (r *rig) commitChanges(changes []shard.JobChange) {
	r.index++
	r.leases.Committed(r.index, changes, r.leaser)
}

// deploy logs a version of a process, and returns its key. The first is 1.
func (r *rig) deploy(processID, sketch string) uint64 {
	r.definitions++
	r.log(&record.Command{Model: &record.Model{Definition: &api.Definition{Key: r.definitions, ProcessId: processID}, Xml: bpmntest.Sketch(processID, sketch)}})
	return r.definitions
}

func (r *rig) start(definition uint64, instances int) {
	for range instances {
		r.request(&api.Request{Op: &api.Request_Start{Start: &api.Start{Variables: []byte("{}")}}}, definition)
	}
}

// store starts parcels, each of which has a job at once.
func (r *rig) store(parcels int) {
	r.start(1, parcels)
	r.clock.Advance(roundTrip)
}

// work takes all the jobs that are on offer, every millisecond for a while, and returns how many there were.
func (r *rig) work(span time.Duration) (jobs int) {
	ask := activation("release", 0)
	ask.Activate.MaxJobs = 256
	for range span / time.Millisecond {
		for r.clock.Advance(time.Millisecond); r.supplied["release"]; {
			jobs += len(r.fetch(ask))
		}
	}
	return jobs
}

func (r *rig) Now() int64                    { return r.clock.Wall().UnixMilli() }
func (*rig) HasTime() bool                   { return true }
func (*rig) Owner(uint32) keys.Range         { return keys.Range{Last: keys.Slots - 1} }
func (*rig) ProcessID(uint64) string         { return "" }
func (r *rig) JobLimit(string) *api.JobLimit { return r.limit }

func (r *rig) Supply(_ uint64, jobType string, available bool, _ int32) {
	r.supplied[jobType] = available
}

func (r *rig) CountLeases(_ keys.Range, _ string, done func(int, bool)) {
	r.counts = append(r.counts, done)
}

func (r *rig) Index() uint64                                               { return r.index }
func (r *rig) CollectLeases(_ term.Claim, done func([]*wire.PassedLeases)) { r.collected = done }
func (*rig) SettleLeases(term.Claim)                                       {}
func (r *rig) LeaveLeases(_ term.Claim, left term.Bequest)                 { r.left = left }

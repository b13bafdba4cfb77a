package shardhost

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/flow"
	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
	"github.com/millrace-io/millrace/internal/platform/loop"
	"github.com/millrace-io/millrace/internal/platform/loop/looptest"
	"github.com/millrace-io/millrace/internal/raft/replica"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/shard"
	"github.com/millrace-io/millrace/internal/shardhost/scheduler"
	"github.com/millrace-io/millrace/internal/shardhost/term"
	"github.com/millrace-io/millrace/internal/storage/store"
	"github.com/millrace-io/millrace/internal/transport/clock"
)

const (
	// roundTrip is how long the rig takes at first to commit what is proposed.
	roundTrip = 30 * time.Millisecond
	// midnight is how long a parcel waits before it needs a job done.
	midnight = time.Minute
)

// A rig is a leader's replica.Env and Node, on a clock that the test moves.
type rig struct {
	tenants []*api.Tenant
	t       testing.TB
	clock   *looptest.Manual
	rows    *store.Store
	host    *Host
	// parsers, if set, are those of the next host.
	parsers *scheduler.Parsers

	latency  time.Duration
	commands [][]byte
	replies  []replica.Reply
	requests int
	losses   *record.Losses

	pace     flow.Pace
	crowded  bool
	bursts   int
	reads    int
	rowsRead int
	// rowsHinted counts those that the followers were told to read too.
	rowsHinted int
	supplied   map[string]bool

	backedUp, lowOnDisk bool
	// lateness is what the host has last reported.
	lateness time.Duration
	// uncertainty is that of the time in each entry, in milliseconds.
	uncertainty int64
	// models and schedules are the catalog, and tickets has those of all proposals.
	models    map[uint64]*record.Model
	schedules []*record.Schedule
	tickets   []flow.Ticket
	// alarms counts the timers that the host has set on its loop.
	alarms int
	// lookUps counts the calls of ProcessID.
	lookUps int
	// answered has the direct replies that were sent.
	answered []*record.DirectReply
}

func newRig(t testing.TB) *rig { return newRigOn(t, vfs.NewMem()) }

func newRigOn(t testing.TB, disk vfs.FS) *rig { return newRigWith(t, disk, 64<<20) }

func newRigWith(t testing.TB, disk vfs.FS, cacheBytes int64) *rig {
	cache := store.NewCache(cacheBytes)
	t.Cleanup(cache.Close)
	rows, err := store.Open("shard", store.Options{FS: disk, Cache: cache})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, rows.Close()) })
	r := &rig{t: t, clock: new(looptest.Manual), rows: rows, latency: roundTrip, supplied: map[string]bool{}, models: map[uint64]*record.Model{}}
	r.open()
	r.log(&record.Command{Model: &record.Model{
		Definition: &api.Definition{Key: 1, ProcessId: "parcel", Version: 1},
		Xml: bpmntest.Sketch("parcel", `
			midnight: intermediateCatchEvent; duration PT1M
			release: serviceTask; job release
			start -> midnight -> release`),
	}})
	return r
}

// open makes a new leader on the rig's rows.
func (r *rig) open() {
	var err error
	r.host, err = Open(r, Config{Shard: shard.Config{Slots: r.Owner(0)}, Node: r, Runtime: r.clock, Counters: new(Counters), Parsers: r.parsers})
	require.NoError(r.t, err)
	r.host.Lead()
}

func (r *rig) log(cmd *record.Command) {
	command, _ := cmd.MarshalVT()
	r.Propose(flow.Ticket{}, command, func(reply *wire.Reply) { require.Equal(r.t, api.Code_OK, reply.Response.Code, reply.Response.Detail) })
}

// store starts parcels in one commit, so that their timers are due at one instant.
func (r *rig) store(parcels int) {
	for range parcels {
		r.requests++
		start := &api.Request{RequestId: fmt.Sprint(r.requests), Op: &api.Request_Start{Start: &api.Start{Variables: []byte("{}")}}}
		r.log(&record.Command{Request: start, Fingerprint: 1, Definitions: []uint64{1}})
	}
	r.clock.Advance(roundTrip)
}

// work takes all the jobs that are on offer, every millisecond for a while, and returns how many there were.
func (r *rig) work(span time.Duration) (jobs int) {
	body, _ := (&wire.Lease{Activate: &api.ActivateJobs{Type: "release", MaxJobs: 256, Timeout: time.Hour.Milliseconds()}}).MarshalVT()
	for range span / time.Millisecond {
		for r.clock.Advance(time.Millisecond); r.supplied["release"]; {
			r.host.Query(&wire.Call{Kind: wire.Call_LEASE, Body: body}, func(reply *wire.Reply) { jobs += len(reply.Response.GetJobs().Jobs) })
		}
	}
	return jobs
}

func (r *rig) timersLeft() bool { return r.host.Shard.FirstTimer() != shard.Never }

func (r *rig) Propose(ticket flow.Ticket, command []byte, reply replica.Reply) {
	r.tickets = append(r.tickets, ticket)
	if r.commands == nil {
		r.clock.After(r.latency, r.commit)
	}
	r.commands = append(r.commands, command)
	r.replies = append(r.replies, func(answer *wire.Reply) { r.clock.Post(func() { reply(answer) }) })
}

func (r *rig) commit() {
	commands := r.commands
	replies := r.replies
	r.commands = nil
	r.replies = nil
	r.host.Apply(replica.Stamp{Earliest: r.Now(), Latest: r.Now() + r.uncertainty}, commands, replies)
}

func (r *rig) ReadAheadHere(keys [][]byte, done func()) bool {
	read := r.rows.ReadAhead(keys)
	if read == nil {
		return false
	}
	read()
	r.reads++
	r.rowsRead += len(keys)
	r.clock.Post(done)
	return true
}

func (r *rig) ReadAhead(keys [][]byte, done func()) bool {
	r.rowsHinted += len(keys)
	return r.ReadAheadHere(keys, done)
}

func (r *rig) Post(f func()) { r.clock.Post(f) }

func (r *rig) After(d time.Duration, f func()) {
	r.alarms++
	r.clock.After(d, f)
}

func (r *rig) Loop() loop.Loop                        { return r }
func (r *rig) Store() *store.Store                    { return r.rows }
func (r *rig) Now() int64                             { return r.clock.Wall().UnixMilli() }
func (r *rig) Settled() bool                          { return true }
func (*rig) HasTime() bool                            { return true }
func (*rig) Clocks() *clock.Time                      { return nil }
func (r *rig) WallOffset() int64                      { return 0 }
func (r *rig) Pace() flow.Pace                        { return r.pace }
func (r *rig) PauseAfter(time.Duration) time.Duration { return 0 }
func (r *rig) Crowded() bool                          { return r.crowded }
func (r *rig) ReportBurst()                           { r.bursts++ }
func (r *rig) BackedUp() bool                         { return r.backedUp }
func (r *rig) LowOnDisk() bool                        { return r.lowOnDisk }
func (*rig) NearlyFull() bool                         { return false }
func (r *rig) ReportLateness(d time.Duration)         { r.lateness = d }
func (*rig) CountReplies(int, int)                    {}

func (*rig) Owner(uint32) keys.Range { return keys.Range{Last: keys.Slots - 1} }

func (r *rig) Deliver(uint32, *record.Binding, []byte, func(*record.Ack, term.Outcome)) {
	r.t.Error("a shard that has every slot has sent an envelope")
}

func (r *rig) Answer(directReplies []*record.DirectReply) {
	r.answered = append(r.answered, directReplies...)
}

func (r *rig) Schedules(_ keys.Range, known uint64) (schedules []*record.Schedule, version uint64) {
	version = uint64(len(r.schedules))
	if version != known {
		for _, s := range r.schedules {
			schedules = append(schedules, &record.Schedule{ProcessId: s.ProcessId, Definition: s.Definition, LatestSince: s.LatestSince, CatalogVersion: version})
		}
	}
	return schedules, version
}

func (*rig) StartEvents(keys.Range, uint64, uint64) (*record.StartEvents, bool) { return nil, false }

func (*rig) DeletedTimerStarts(keys.Range, uint64) []*api.Definition { return nil }

func (r *rig) Losses() *record.Losses { return r.losses }

func (r *rig) Model(definition uint64) *record.Model { return r.models[definition] }

func (r *rig) ProcessID(definition uint64) string {
	r.lookUps++
	return r.models[definition].GetDefinition().GetProcessId()
}

func (r *rig) Supply(_ uint64, jobType string, available bool, _ int32) {
	r.supplied[jobType] = available
}

func (r *rig) Tenants() []*api.Tenant { return r.tenants }

func (*rig) JobLimit(string) *api.JobLimit { return nil }

func (*rig) CountLeases(keys.Range, string, func(int, bool)) {}

func (*rig) Index() uint64                                               { return 1 }
func (*rig) CollectLeases(_ term.Claim, done func([]*wire.PassedLeases)) { done(nil) }
func (*rig) SettleLeases(term.Claim)                                     {}
func (*rig) LeaveLeases(term.Claim, term.Bequest)                        {}

func (r *rig) BindingsVersion() uint64 { return uint64(len(r.models)) }

func (r *rig) Resolve(b *record.Binding, done func(*record.Resolution)) {
	resolution := &record.Resolution{Binding: b, Version: r.BindingsVersion()}
	for key, model := range r.models {
		if model.Definition.GetProcessId() == b.Id {
			resolution.Key = max(resolution.Key, key)
		}
	}
	done(resolution)
}

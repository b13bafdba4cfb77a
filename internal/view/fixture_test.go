package view

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard"
	"github.com/millrace-io/millrace/internal/storage/store"
)

const (
	retention = 10 * hour
	epoch     = 1000 * hour

	// The keys of the definitions.
	order, parcel = 1, 2
)

var (
	everySlot = keys.Range{Last: keys.Slots - 1}
	lowHalf   = keys.Range{Last: keys.Slots/2 - 1}
	highHalf  = keys.Range{First: keys.Slots / 2, Last: keys.Slots - 1}
)

// A fixture is a shard and its view, without a log.
type fixture struct {
	*View
	t        testing.TB
	store    *store.Store
	slots    keys.Range
	now      int64
	requests int
	restores uint32
}

func newFixture(t testing.TB) *fixture {
	f := emptyFixture(t, store.Options{FS: vfs.NewMem(), Strict: true}, "shard")
	f.deploy(order, "order", bpmntest.Sketch("order", `
		pack: serviceTask; job pack
		hold: intermediateCatchEvent; duration PT3H
		start -> pack -> hold -> end`))
	f.deploy(parcel, "parcel", bpmntest.Sketch("parcel", `
		fork: parallelGateway
		pack: serviceTask; job pack
		label: sendTask; job label
		start -> fork -> pack -> end
		fork -> label -> end
		fork -> label`))
	f.settle()
	return f
}

func emptyFixture(t testing.TB, options store.Options, dir string) *fixture {
	rows, err := store.Open(dir, options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, rows.Close()) })
	f := &fixture{t: t, store: rows, slots: everySlot, now: epoch}
	f.reopen()
	f.commit(&record.Command{Settings: &record.Settings{Retention: retention}})
	return f
}

func (f *fixture) deploy(key uint64, id string, xml []byte) {
	f.commit(&record.Command{Model: &record.Model{Xml: xml, Definition: &api.Definition{Key: key, ProcessId: id, Version: 1}}})
}

// reopen forgets all that is not in the rows.
func (f *fixture) reopen() {
	s, err := shard.Open(f.store, shard.Config{Slots: f.slots, Generation: f.restores, CacheBytes: 1 << 20})
	require.NoError(f.t, err)
	f.View = Open(s, f.store)
}

// restore makes the shard skip keys, as it does when its rows come from a backup.
func (f *fixture) restore() {
	f.restores++
	f.reopen()
}

func (f *fixture) checkpoint() {
	c := f.store.Freeze(store.Position{Index: f.store.Durable().Index + 1})
	require.NoError(f.t, c.Write())
	f.store.Finish(c)
}

// keep makes the shard one half of what it was, as a split does.
func (f *fixture) keep(half keys.Range) {
	f.checkpoint()
	f.checkpoint() // A fork has no rows in memory, not even those of the last checkpoint.
	f.slots = half
	config := shard.Config{Slots: half}
	f.store.Confine(uint64(half.First)<<32|uint64(half.Last), config.Keeps)
	f.reopen()
}

func (f *fixture) settle() {
	for f.Advance(); f.Busy(); {
		f.Advance()
	}
}

func (f *fixture) commit(commands ...*record.Command) (last shard.Result) {
	f.shard.Begin(f.now, f.now)
	for _, cmd := range commands {
		last = f.shard.Apply(cmd)
	}
	f.shard.Commit()
	return last
}

func (f *fixture) command(req *api.Request) *record.Command {
	f.requests++
	req.RequestId = fmt.Sprint(f.requests)
	return &record.Command{Request: req, Fingerprint: 1}
}

func (f *fixture) must(cmd *record.Command) uint64 {
	result := f.commit(cmd)
	require.Equal(f.t, api.Code_OK, result.Code, result.Detail)
	return result.Key
}

func (f *fixture) startCommand(definition uint64, businessID, variables string) *record.Command {
	cmd := f.command(&api.Request{Op: &api.Request_Start{Start: &api.Start{BusinessId: businessID, Variables: []byte(variables)}}})
	cmd.Definitions = []uint64{definition}
	cmd.Slot = keys.SlotOf(0, businessID)
	return cmd
}

func (f *fixture) start(definition uint64, businessID, variables string) uint64 {
	return f.must(f.startCommand(definition, businessID, variables))
}

func (f *fixture) cancel(key uint64) {
	f.must(f.command(&api.Request{Op: &api.Request_Cancel{Cancel: &api.Cancel{InstanceKey: key}}}))
}

func (f *fixture) complete(job uint64) {
	f.must(f.command(&api.Request{Op: &api.Request_CompleteJob{CompleteJob: &api.CompleteJob{JobKey: job}}}))
}

func (f *fixture) fail(job uint64, message string) {
	f.must(f.command(&api.Request{Op: &api.Request_FailJob{FailJob: &api.FailJob{JobKey: job, ErrorMessage: message}}}))
}

// migrate maps each of some elements to the one with its id in another definition.
func (f *fixture) migrate(key, definition uint64, elements ...string) shard.Result {
	op := &api.Migrate{InstanceKey: key, DefinitionKey: definition}
	for _, id := range elements {
		op.Mappings = append(op.Mappings, &api.ElementMapping{SourceId: id, TargetId: id})
	}
	cmd := f.command(&api.Request{Op: &api.Request_Migrate{Migrate: op}})
	cmd.Definitions = []uint64{definition}
	return f.commit(cmd)
}

// lengthen makes an instance's journal too long for a search to replay.
func (f *fixture) lengthen(key uint64) {
	for n := range 6 {
		f.setVariables(key, fmt.Sprintf(`{"manifest":"%s"}`, strings.Repeat(fmt.Sprint(n), 900_000)))
	}
	f.setVariables(key, `{"manifest":null}`)
}

// pass lets time go by, and does all the work that falls due.
func (f *fixture) pass(millis int64) {
	f.now += millis
	for b := f.shard.Pending(); min(f.shard.FirstTimer(), b.NextSweep) <= f.now; b = f.shard.Pending() {
		f.commit(&record.Command{Work: &record.Work{Timers: 512, Sweeps: 256}})
	}
}

// instance returns what the shard itself says of an instance, or nil.
func (f *fixture) instance(key uint64) *api.Instance {
	return f.shard.Read(&api.Request{Op: &api.Request_GetInstance{GetInstance: &api.GetInstance{InstanceKey: key}}}, f.now).GetInstance()
}

func (f *fixture) jobs(key uint64) (jobs []uint64) {
	for _, w := range f.instance(key).GetWaits() {
		if w.Kind == "JOB" {
			jobs = append(jobs, w.Key)
		}
	}
	return jobs
}

func is(field string, values ...any) *api.Condition { return where(field, api.Condition_IN, values...) }

func either(alternatives ...[]*api.Condition) *api.Condition {
	c := &api.Condition{Field: api.FieldOr}
	for _, conditions := range alternatives {
		c.Alternatives = append(c.Alternatives, &api.Alternative{Conditions: conditions})
	}
	return c
}

func where(field string, operator api.Condition_Operator, values ...any) *api.Condition {
	c := &api.Condition{Field: field, Operator: operator}
	for _, value := range values {
		operand := new(api.Operand)
		switch v := value.(type) {
		case string:
			operand.Text = v
		case uint64:
			operand.Number = int64(v)
		case int64:
			operand.Number = v
		case bool:
			operand.Number = map[bool]int64{true: 1}[v]
		}
		c.Operands = append(c.Operands, operand)
	}
	return c
}

func (f *fixture) page(req *api.Search) *api.Found {
	s := f.Search(req)
	for !s.Step() {
	}
	return s.Found()
}

func (f *fixture) find(kind api.Search_Kind, conditions ...*api.Condition) []*api.Item {
	f.Follow()
	return f.page(&api.Search{Kind: kind, Conditions: conditions, Limit: 1000}).Items
}

func instancesOf(items []*api.Item) (instances []uint64) {
	for _, item := range items {
		instances = append(instances, item.Instance.InstanceKey)
	}
	return instances
}

package shard

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/messages"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/state"
	"github.com/millrace-io/millrace/internal/storage/store"
)

const (
	shardCount = 3
	// epoch is when every test begins.
	epoch  = 1_800_000_000_000
	minute = 60 * state.Second
	hour   = 60 * minute
)

func slotsOf(shard int) keys.Range {
	return keys.Range{First: uint32(shard * keys.Slots / shardCount), Last: uint32((shard+1)*keys.Slots/shardCount - 1)}
}

// testSalt puts the correlation key kN and the signal sN on shard N, counted from 1.
var testSalt = func() (salt keys.Salt) {
	for n := 0; n < 2*shardCount; n++ {
		if name := fmt.Sprintf("%c%d", "ks"[n%2], n/2+1); !slotsOf(n / 2).Contains(keys.SlotOf(salt, name)) {
			salt = salt + 1
			n = -1
		}
	}
	return salt
}()

// An entry is one commit as the log has it.
type entry struct {
	earliest, latest int64
	commands         [][]byte
}

// A replica is a shard on a store of its own.
type replica struct {
	*Shard
	t     testing.TB
	fs    vfs.FS
	store *store.Store
	index uint64
	// dir grows by a letter with each split, and successors counts those that have taken one.
	dir        string
	successors int
	awaited    []awaited
}

func newReplica(t testing.TB, slots keys.Range, cacheBytes int) *replica {
	r := &replica{t: t, fs: vfs.NewMem(), dir: "shard"}
	r.open(Config{Slots: slots, Salt: testSalt, CacheBytes: cacheBytes})
	t.Cleanup(func() { require.NoError(t, r.store.Close()) })
	return r
}

func (r *replica) open(config Config) {
	r.awaited = nil
	var err error
	r.store, err = store.Open(r.dir, store.Options{FS: r.fs, Strict: true, Pacer: &brake})
	require.NoError(r.t, err)
	r.store.Confine(uint64(len(r.dir)-len("shard")), config.Keeps)
	r.Shard, err = Open(r.store, config)
	require.NoError(r.t, err)
}

func (r *replica) checkpoint() {
	c := r.store.Freeze(store.Position{Index: r.index, Term: 1})
	require.NoError(r.t, c.Write())
	r.store.Finish(c)
}

func (r *replica) restart() {
	r.checkpoint()
	require.NoError(r.t, r.store.Close())
	r.open(r.Config)
}

func (r *replica) apply(e entry) (results []Result, effects *Effects) {
	r.index++
	r.Begin(e.earliest, e.latest)
	for _, command := range e.commands {
		cmd, err := r.Decode(command)
		rows.Check(err)
		results = append(results, r.Apply(cmd))
	}
	return results, r.Commit()
}

func envelopesOf(effects *Effects) (envelopes []*record.Envelope) {
	for _, sent := range effects.Envelopes {
		envelopes = append(envelopes, rows.Parse[record.Envelope](sent.Encoded))
	}
	return envelopes
}

func confirmationOf(m *record.Envelope, ack *record.Ack) *record.Confirmation {
	return new(OutgoingOf(m)).Confirmation(ack)
}

func (r *replica) outbox() (envelopes []*record.Envelope) {
	r.Outbox(keys.Range{Last: keys.Slots - 1}, nil, func(m *record.Envelope) bool {
		envelopes = append(envelopes, m)
		return true
	})
	slices.SortFunc(envelopes, func(a, b *record.Envelope) int { return cmp.Compare(a.Serial, b.Serial) })
	return envelopes
}

var tableNames = map[byte]string{
	rows.TableStart: "start", rows.TableBuffer: "correlation-buffer", rows.TableMessageID: "message-id", rows.TableSignalID: "signal-id",
	rows.TableInterest: "interest", rows.TableSeenSignal: "seen-signal", rows.TableAlias: "alias", rows.TableBroadcast: "broadcast",
	rows.TableMessage: "message", rows.TableInstance: "instance", rows.TableChange: "change", rows.TableSweep: "sweep", rows.TableTask: "sweep", rows.TableAux: "aux",
	rows.TableBuffered: "buffered", rows.TableMessageSubscription: "message-subscription", rows.TableDirectory: "directory", rows.TableFanout: "fan-out",
	rows.TableSignalSubscription: "subscription", rows.TableTimer: "timer", rows.TableTimerSample: "booking", rows.TableJob: "job", rows.TableOutbox: "outbox",
	rows.TableFanoutBarrier: "fan-out-hold", rows.TableRetained: "retained", rows.TableCall: "call", rows.TableLastTaken: "last-taken", rows.TableIntervals: "stays", rows.TableKeptID: "kept-id",
	rows.TableCallTree: "call-tree", rows.TableInput: "input", rows.TableUnconfirmed: "unconfirmed", rows.TableBarrier: "barrier", rows.TableParked: "parked",
	rows.TableLocator: "locator", rows.TableSegment: "segment", rows.TableOutlasting: "outlasting-child", rows.TableKeptBitmap: "kept-bitmap",
}

// A cluster is some shards, a clock, and no outbox sender: envelopes move when a test moves them.
type cluster struct {
	t      testing.TB
	shards []*replica
	// The stamp of a commit is from now to now + uncertainty.
	now, uncertainty int64

	definitions map[string]uint64
	deployments uint64
	// caught has the names of the messages that some process waits for.
	caught    map[string]bool
	dmnFiles  []*record.Model
	schedules []*record.Schedule
	// cannotResolve keeps the leaders from answering the bindings that runs wait for.
	cannotResolve bool
	// unresolved does so for only some decisions.
	unresolved map[string]bool
	// committing and committed, if set, are called before and after every commit.
	committing func(*replica)
	committed  func(*replica, entry, []Result, *Effects)
}

func newCluster(t testing.TB) *cluster {
	c := &cluster{t: t, now: epoch, caught: map[string]bool{}, definitions: map[string]uint64{}, unresolved: map[string]bool{}}
	for n := range shardCount {
		c.shards = append(c.shards, newReplica(t, slotsOf(n), 64<<20))
	}
	return c
}

func (c *cluster) owner(slot uint32) *replica {
	return c.shards[slices.IndexFunc(c.shards, func(r *replica) bool { return r.Slots.Contains(slot) })]
}

func (c *cluster) home(key uint64) *replica { return c.owner(keys.Slot(key)) }

func (c *cluster) commit(r *replica, commands ...*record.Command) []Result {
	e := entry{earliest: c.now, latest: c.now + c.uncertainty}
	for _, cmd := range commands {
		e.commands = append(e.commands, marshal(cmd))
	}
	if c.committing != nil {
		c.committing(r)
	}
	results, effects := r.apply(e)
	r.checkAwaits(results, effects)
	if c.committed != nil {
		c.committed(r, e, results, effects)
	}
	c.resolveBindings(r)
	for n, cmd := range commands {
		if results[n].Unparsed != 0 && cmd.Work == nil { // A leader logs it again.
			cmd.Parsed = results[n].Unparsed
			results[n] = c.commit(r, cmd)[0]
		}
	}
	return results
}

func (c *cluster) everywhere(cmd *record.Command) {
	for _, r := range c.shards {
		c.commit(r, cmd)
	}
}

func (c *cluster) configure(dedupWindow, retention time.Duration) {
	c.everywhere(&record.Command{Settings: &record.Settings{DedupWindow: dedupWindow.Milliseconds(), Retention: retention.Milliseconds()}})
}

func (c *cluster) deploy(processID, sketch string) {
	c.deployFile(processID, bpmntest.Sketch(api.Bare(processID), sketch))
}

func (c *cluster) deployFile(processID string, xml []byte) {
	c.deployments++
	key := c.deployments
	processes, err := bpmn.Parse("sketch.bpmn", xml)
	require.NoError(c.t, err)
	c.definitions[processID] = key
	model := &record.Model{Xml: xml, ParseWork: int64(processes[0].Excerpt.Work), Definition: &api.Definition{Key: key, ProcessId: processID}}
	c.everywhere(&record.Command{Model: model})
	c.outdateBindings()
	if len(processes[0].TimerStarts) > 0 {
		c.schedule(&record.Schedule{ProcessId: processID, CatalogVersion: key, Definition: key, Model: model, LatestSince: c.now})
	}
	caught, _ := processes[0].MessageCatches()
	for _, name := range caught {
		c.caught[name] = true
		if c.shards[0].startEvents.LookUp(false, name) != nil {
			c.addStartEvent(false, name)
		}
	}
	for _, name := range processes[0].MessageStarts {
		c.addStartEvent(false, name, key)
	}
	for _, name := range processes[0].SignalStarts {
		c.addStartEvent(true, name, key)
	}
}

// addStartEvent is what the leaders log when a deployment has a name start more definitions, or catches it.
func (c *cluster) addStartEvent(signal bool, name string, definitions ...uint64) {
	for _, r := range c.shards {
		event := &record.StartEvent{Signal: signal, Name: name, Definitions: append(r.startEvents.LookUp(signal, name), definitions...)}
		event.Caught = !signal && c.caught[name]
		c.commit(r, &record.Command{StartEvents: &record.StartEvents{CatalogVersion: r.StartEventsNewerThan() + 1, Events: []*record.StartEvent{event}}})
	}
}

// schedule is what a leader logs when its node's catalog changes.
func (c *cluster) schedule(order *record.Schedule) {
	c.schedules = append(c.schedules, order)
	c.commit(c.owner(keys.SlotOf(testSalt, order.ProcessId)), &record.Command{Schedules: []*record.Schedule{order}})
}

func (c *cluster) unschedule(processID string) {
	c.deployments++
	c.schedule(&record.Schedule{ProcessId: processID, CatalogVersion: c.deployments})
}

// bound is an envelope as a node sends it, with what its binding names.
func (c *cluster) bound(m *record.Envelope) *record.Command {
	cmd := &record.Command{Envelope: m}
	if key := c.definitions[m.Binding.GetId()]; key != 0 && m.BroadcastRequest == nil {
		cmd.Definitions = []uint64{key}
	}
	return cmd
}

// command wraps a request as a node does. A start goes to the slot of the name place.
func (c *cluster) command(id, place string, req *api.Request) *record.Command {
	cmd := &record.Command{Request: req, Fingerprint: xxhash.Sum64(marshal(req)) | 1}
	req.RequestId = id
	switch op := req.Op.(type) {
	case *api.Request_Start:
		cmd.Definitions = []uint64{c.definitions[op.Start.ProcessId]}
	case *api.Request_Publish:
		place = cmp.Or(op.Publish.CorrelationKey, id)
	case *api.Request_Broadcast:
		place = op.Broadcast.Name
	case *api.Request_EvaluateConditions:
		cmd.Definitions = slices.Sorted(maps.Values(c.definitions))
	}
	cmd.Slot = keys.SlotOf(testSalt, place)
	if key, _ := req.Target(); key != 0 {
		cmd.Slot = keys.Slot(key)
	}
	return cmd
}

func (c *cluster) submit(cmd *record.Command) Result {
	result := c.commit(c.owner(cmd.Slot), cmd)[0]
	if result.Ack.GetReferred() {
		return c.submit(messages.Referred(cmd, testSalt))
	}
	if result.ExpiredPosition != 0 {
		return c.submit(renewal(cmd, result))
	}
	return result
}

// renewal is what follows a publication that has found its message expired.
func renewal(cmd *record.Command, found Result) *record.Command {
	cmd = proto.CloneOf(cmd)
	cmd.Request.GetPublish().Renews = found.ExpiredPosition
	return cmd
}

func (c *cluster) must(id, place string, req *api.Request) uint64 {
	result := c.submit(c.command(id, place, req))
	require.Equal(c.t, api.Code_OK, result.Code, result.Detail)
	return result.Key
}

// deliver has an envelope logged, and returns its confirmation unless the reply is held.
func (c *cluster) deliver(m *record.Envelope) *record.Command {
	r := c.owner(m.Slot)
	return r.confirmation(m, c.commit(r, c.bound(m))[0])
}

func (r *replica) confirmation(m *record.Envelope, result Result) *record.Command {
	if result.Code == api.Code_RESOURCE_EXHAUSTED || result.Provisional || result.Ack.GetAskAgain() || result.Barrier != 0 && r.BarrierIsPending(result.Barrier) {
		return nil
	}
	return &record.Command{Confirmations: []*record.Confirmation{confirmationOf(m, result.Ack)}}
}

func work(timers, deliveries, sweeps uint32) *record.Command {
	return &record.Command{Work: &record.Work{Timers: timers, Deliveries: deliveries, Sweeps: sweeps}}
}

// workOff has each shard do what is due, and reports whether there was anything.
func (c *cluster) workOff() (worked bool) {
	for _, r := range c.shards {
		for b := r.Pending(); b.Delivering || min(r.FirstTimer(), b.NextSweep) <= c.now; b = r.Pending() {
			c.commit(r, work(512, 512, 256))
			worked = true
		}
	}
	return worked
}

// settle is a healthy network: it goes on until all envelopes are confirmed and nothing is due.
func (c *cluster) settle() {
	for busy, rounds := true, 0; busy; rounds++ {
		busy = false
		if rounds == 10_000 {
			c.t.Fatalf("envelopes are never confirmed: %v, %v, %v", c.shards[0].outbox(), c.shards[1].outbox(), c.shards[2].outbox())
		}
		for _, r := range c.shards {
			for _, m := range r.outbox() {
				if confirmation := c.deliver(m); confirmation != nil {
					c.commit(r, confirmation)
				}
				busy = true
			}
		}
		busy = c.workOff() || busy
	}
}

// cancelAll ends every instance, also those that start because another has ended.
func (c *cluster) cancelAll() {
	for _, order := range c.schedules {
		c.unschedule(order.ProcessId)
	}
	for again := true; again; {
		again = false
		c.settle()
		for _, r := range c.shards {
			for _, key := range r.listAll() {
				if c.describe(key).Summary.State == api.State_ACTIVE {
					end := cancel(key)
					end.GetCancel().SkipListeners = true
					c.submit(c.command(fmt.Sprint("the end ", r.index), "", end))
					again = true
				}
			}
		}
	}
}

// mustLeaveNothing ends everything, and looks for rows that are never deleted.
func (c *cluster) mustLeaveNothing() {
	c.cancelAll()
	c.outliveEverything()
	require.Empty(c.t, c.rowCounts(), "rows that outlive everything")
}

// outliveEverything lets time pass until no shard has anything left to sweep.
func (c *cluster) outliveEverything() {
	for range 100 {
		c.settle()
		if !slices.ContainsFunc(c.shards, func(r *replica) bool { return r.Pending().NextSweep != Never }) {
			return
		}
		c.now += 1000 * hour
	}
	c.t.Fatal("the sweeps never end")
}

// rowCounts leaves out the meta rows, the models, the bindings, the schedules and the start events, which stay for good.
func (c *cluster) rowCounts() map[string]int {
	counts := map[string]int{}
	for _, r := range c.shards {
		for table := byte(rows.TableModel + 1); table < store.Local; table++ {
			r.store.Scan([]byte{table}, nil, func(_, _ []byte) bool {
				counts[cmp.Or(tableNames[table], fmt.Sprint("table ", table))]++
				return true
			})
		}
	}
	for _, table := range []byte{rows.TableBinding, rows.TableSchedule, rows.TableMessageStart, rows.TableSignalStart} {
		delete(counts, fmt.Sprint("table ", table))
	}
	return counts
}

func (c *cluster) read(req *api.Request) *api.Response {
	key, _ := req.Target()
	return c.home(key).Read(req, c.now)
}

func (c *cluster) page(key, from uint64, limit uint32) []*api.Event {
	return c.read(&api.Request{Op: &api.Request_GetJournal{GetJournal: &api.GetJournal{InstanceKey: key, From: from, Limit: limit}}}).GetJournal().GetEvents()
}

// journal returns the events from a version on.
func (c *cluster) journal(key, from uint64) (events []*api.Event) {
	for page := c.page(key, from, 0); len(page) > 0; page = c.page(key, from+uint64(len(events)), 0) {
		events = append(events, page...)
	}
	return events
}

func (c *cluster) describe(key uint64) *api.Instance {
	return c.read(&api.Request{Op: &api.Request_GetInstance{GetInstance: &api.GetInstance{InstanceKey: key}}}).GetInstance()
}

func (c *cluster) messageStatus(key uint64) *api.MessageStatus {
	return c.read(&api.Request{Op: &api.Request_GetMessage{GetMessage: &api.GetMessage{MessageKey: key}}}).GetMessage()
}

func (c *cluster) signalStatus(key uint64) *api.SignalStatus {
	return c.read(&api.Request{Op: &api.Request_GetSignal{GetSignal: &api.GetSignal{SignalKey: key}}}).GetSignal()
}

// listAll pages through a shard's instances.
func (r *replica) listAll() (all []uint64) {
	for op := new(api.ListInstances); ; op.After = all[len(all)-1] {
		page := r.Read(&api.Request{Op: &api.Request_ListInstances{ListInstances: op}}, 0).GetKeys().Keys
		if len(page) == 0 {
			return all
		}
		all = append(all, page...)
	}
}

func start(processID, businessID string, doc []byte) *api.Request {
	return &api.Request{Op: &api.Request_Start{Start: &api.Start{ProcessId: processID, BusinessId: businessID, Variables: doc}}}
}

func publish(name, key string, timeToLive int64, doc []byte) *api.Request {
	return &api.Request{Op: &api.Request_Publish{Publish: &api.Publish{Name: name, CorrelationKey: key, TimeToLive: timeToLive, Variables: doc}}}
}

func broadcast(name string, doc []byte) *api.Request {
	return &api.Request{Op: &api.Request_Broadcast{Broadcast: &api.Broadcast{Name: name, Variables: doc}}}
}

func send(instance uint64, name string, doc []byte) *api.Request {
	return &api.Request{Op: &api.Request_SendMessage{SendMessage: &api.SendMessage{InstanceKey: instance, Name: name, Variables: doc}}}
}

func cancel(instance uint64) *api.Request {
	return &api.Request{Op: &api.Request_Cancel{Cancel: &api.Cancel{InstanceKey: instance}}}
}

func set(scope uint64, doc []byte) *api.Request {
	return &api.Request{Op: &api.Request_SetVariables{SetVariables: &api.SetVariables{ScopeKey: scope, Variables: doc}}}
}

func complete(job uint64, doc []byte) *api.Request {
	return &api.Request{Op: &api.Request_CompleteJob{CompleteJob: &api.CompleteJob{JobKey: job, Variables: doc}}}
}

func failJob(job uint64, retries int32, backOff int64) *api.Request {
	return &api.Request{Op: &api.Request_FailJob{FailJob: &api.FailJob{JobKey: job, Retries: retries, RetryBackOff: backOff}}}
}

func throwError(job uint64) *api.Request {
	return &api.Request{Op: &api.Request_ThrowError{ThrowError: &api.ThrowError{JobKey: job, ErrorCode: "E"}}}
}

func updateJob(job uint64, retries int32) *api.Request {
	return &api.Request{Op: &api.Request_UpdateJob{UpdateJob: &api.UpdateJob{JobKey: job, Retries: retries}}}
}

func resolve(incident uint64) *api.Request {
	return &api.Request{Op: &api.Request_ResolveIncident{ResolveIncident: &api.ResolveIncident{IncidentKey: incident}}}
}

func marshal(m rows.Message) []byte { return new(Shard).Encode(m) }

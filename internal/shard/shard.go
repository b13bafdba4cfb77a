// Package shard is the state machine of one range of slots: its instances and
// their journals, timers, jobs, messages, signals and mail to other shards.
//
// It is deterministic. Committed commands and their time go in; rows and
// effects come out, the same on every replica. Whatever must outlive a crash is
// a row, and an effect is only a prompt to the leader.
package shard

import (
	"cmp"
	"fmt"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/storage/store"
)

// format is the version of the rows that this build reads and writes.
const format = 2

// restoreGap is the blocks of keys that a restored shard skips. Those after the backup's last
// were handed out too, and a worker that still has one must not reach another job with it.
const restoreGap = 1 << 34

// Config is what all replicas of a shard are created with.
type Config struct {
	Slots keys.Range
	Salt  keys.Salt
	// Generation counts the times that the rows have been restored from a backup.
	Generation uint32
	// CacheBytes bounds the instances kept decoded. It never changes a result.
	CacheBytes int
}

// A Result answers a command.
type Result struct {
	Code       api.Code
	Detail     string
	Key        uint64
	Definition *api.Definition
	// Barrier, if set, is a key that must appear in Effects.Released before the
	// result may be passed on.
	Barrier uint64
	// Provisional says that the command is to be repeated: another hold may follow this one, or it is PutOff.
	Provisional bool
	// PutOff says that the entry's budget did not suffice for all of the command's work; see meter.go.
	PutOff bool
	// Cost is what the command took.
	Cost Cost
	// SkipBarrierWait says that the sender would rather hear of a hold than wait for its end.
	SkipBarrierWait bool
	// NeedsModel, if set, is a definition of the command's that the shard has not
	// logged. Nothing was done.
	NeedsModel uint64
	// Receipt goes back to the sender of a mail.
	Receipt *record.Receipt
}

// putOff answers a command for which the entry's budget did not suffice.
var putOff = Result{Provisional: true, PutOff: true}

// Effects are what the commands of one commit ask of the leader.
type Effects struct {
	// Envelopes was added to the outbox.
	Envelopes []*record.Envelope
	// Jobs joined or left their queues, in this order.
	Jobs []JobChange
	// Released ends the holds on these keys.
	Released []uint64
	Tally    Tally
	// Cost is what the whole entry took.
	Cost Cost
}

// A Shard must be used by one goroutine at a time.
type Shard struct {
	Config
	// ClusterVersion is set between commits, at the same place on every replica; see record.ClusterVersion.
	ClusterVersion uint32

	rows   *meteredRows
	meter  *meter
	meta   *record.Meta
	runner *process.Runner
	// processOf is every instance's Models.
	processOf func(definition uint64) *bpmn.Process

	// Caches of rows.
	models    map[uint64]*model
	dmnFiles  map[uint64]*dmnFile
	instances instanceCache
	interests map[string]*record.Interest
	passes    passList

	encoded   []byte
	mailboxes mailboxRoom
	listener  func(uint64, *process.Instance)

	// The commit under way.
	effects      Effects
	changes      []byte
	sweeps       []sweepRow
	localMail    []*record.Envelope
	localQuota   int
	decisionWork int
	// running is the command being run, and lastUsed the instance last asked for; see Suspect.
	running  *record.Command
	lastUsed uint64
	// reviews has the instances whose holds may have ended.
	reviews []uint64
	// answering is the offer whose messages an instance is taking.
	answering *offerTaking
	// timingOut is set while a step runs that a deadline has caused.
	timingOut bool
	// returning is the call whose end is being run.
	returning *record.Caller
}

type model struct {
	*bpmn.Process
	definition *api.Definition
}

// Open returns the shard that rows hold, which may be none yet.
func Open(rows *store.Store, config Config) (*Shard, error) {
	s := &Shard{Config: config, rows: &meteredRows{unmetered: rows}, dmnFiles: map[uint64]*dmnFile{}, models: map[uint64]*model{}}
	if meta := parse[record.Meta](rows.Get(in(tableMeta))); meta != nil && meta.Format != format {
		return nil, fmt.Errorf("the shard is in format %d and this build knows only %d: run a newer build", meta.Format, format)
	}
	s.Reload()
	return s, nil
}

// Reload is for rows that were written from outside. It forgets all but the models, which never change.
func (s *Shard) Reload() {
	*s = Shard{
		Config:         s.Config,
		ClusterVersion: s.ClusterVersion,
		rows:           s.rows,
		listener:       s.listener,
		dmnFiles:       s.dmnFiles,
		models:         s.models,
		meta:           parse[record.Meta](s.rows.unmetered.Get(in(tableMeta))),
		instances:      newInstanceCache(s.CacheBytes),
		interests:      map[string]*record.Interest{},
	}
	if s.meta == nil {
		s.meta = &record.Meta{Format: format, Settings: &record.Settings{}, TimerFloor: Never, SweepFloor: Never, Width: s.width()}
	}
	if s.meta.Generation != s.Generation {
		s.meta.Generation = s.Generation
		s.meta.Block = s.meta.Block + restoreGap
	}
	s.runner = process.NewRunner((*processHost)(s))
	s.meter = newMeter(s.runner)
	s.rows.meter = s.meter
	s.processOf = func(key uint64) *bpmn.Process {
		if m := s.model(key); m != nil {
			return m.Process
		}
		return nil
	}
	s.loadPasses()
}

// Begin starts a commit at a moment known only to lie between earliest and
// latest. Timers fire by the first and are set by the second, so that doubt about
// the time can only make them late.
func (s *Shard) Begin(earliest, latest int64) {
	s.meter.beginEntry()
	s.instances.pinned = true
	s.meta.Passed = max(s.meta.Passed, earliest)
	s.meta.Now = max(s.meta.Now, latest)
	s.effects = Effects{Envelopes: s.effects.Envelopes[:0], Jobs: s.effects.Jobs[:0], Released: s.effects.Released[:0]}
	s.localQuota = localMailPerCommit
	s.decisionWork = 0
	if s.narrowed() {
		s.narrow()
	}
}

// Apply runs one command of the commit. It may keep the command's parts, but not the command.
// Every command passes through here, and is metered.
func (s *Shard) Apply(cmd *record.Command) Result {
	s.meter.bill(classOf(cmd))
	// Work always has an answer, and stops by itself. A model or the settings cost only their own size.
	if s.meter.exhausted() && cmd.Work == nil && cmd.Model == nil && cmd.Settings == nil {
		return putOff
	}
	before := s.meter.reading()
	s.running = cmd
	s.lastUsed = 0
	result := s.execute(cmd)
	s.running = nil
	result.Cost = s.meter.reading().Minus(before)
	return result
}

func (s *Shard) execute(cmd *record.Command) Result {
	cmd.Definitions = s.startEvents().resolve(cmd)
	if result, isSetAside := s.answerSetAside(cmd); isSetAside {
		return result
	}
	for _, key := range cmd.Definitions {
		if !s.hasLogged(key) {
			return Result{NeedsModel: key}
		}
	}
	s.mailboxes.used = 0
	s.meta.BarrierPaths |= cmd.BarrierPaths | cmd.Envelope.GetBarrierPaths()
	var result Result
	switch {
	case cmd.Request != nil:
		result = s.request(cmd)
	case cmd.Envelope != nil:
		if news := cmd.Envelope.Wait; news != nil {
			s.suspectGhost(news)
		}
		result = s.receive(cmd.Envelope, cmd)
		result.SkipBarrierWait = cmd.SkipBarrierWait
	case cmd.Work != nil:
		s.work(cmd.Work)
	case cmd.Model != nil:
		s.install(cmd.Model)
	case cmd.Schedules != nil:
		for _, schedule := range cmd.Schedules {
			if s.meter.exhausted() {
				break // The leader finds the rest still outdated, and logs them again.
			}
			s.reschedule(schedule)
		}
	case cmd.StartEvents != nil:
		result = s.updateStartEvents(cmd.StartEvents)
	case cmd.SetAside != nil:
		s.setAside(cmd.SetAside)
	case cmd.Settings != nil:
		s.meta.Settings = cmd.Settings
	default:
		for _, c := range cmd.Confirmations {
			if s.meter.exhausted() {
				result = putOff
				break
			}
			s.confirm(c)
		}
	}
	s.deliverLocalMail()
	s.instances.release()
	return result
}

func (s *Shard) work(batch *record.Work) {
	earlier := len(s.effects.Jobs)
	s.fireTimers(int(batch.Timers), batch.PostponeStarts)
	s.runPasses(int(batch.Deliveries))
	s.runSweeps(int(batch.Sweeps))
	for n := earlier; n < len(s.effects.Jobs); n++ {
		s.effects.Jobs[n].Unasked = true
	}
}

// spent reports whether the steps since an earlier reading of the runner's work
// have used up a batch, or the entry its budget. Counting steps would not do: one can cost as much as thousands.
func (s *Shard) spent(since int) bool {
	return s.runner.Work()-since >= process.BatchWork || s.meter.exhausted()
}

// Commit ends the commit. The effects are valid until the next one begins.
func (s *Shard) Commit() *Effects {
	s.meter.bill(shardMail)
	s.reviewHolds()
	s.saveChanges()
	s.saveSweeps()
	s.savePasses()
	s.rows.Put(in(tableMeta), s.encode(s.meta))
	s.effects.Tally.Events = s.runner.TakeTally()
	s.effects.Tally.Envelopes = uint64(len(s.effects.Envelopes))
	s.effects.Cost = s.meter.entryCost()
	s.instances.unpin()
	return &s.effects
}

func (s *Shard) request(cmd *record.Command) Result {
	switch op := cmd.Request.Op.(type) {
	case *api.Request_Start:
		return s.start(cmd, op.Start)
	case *api.Request_Publish:
		return s.publish(cmd, op.Publish)
	case *api.Request_Broadcast:
		return s.broadcast(cmd.Slot, &record.BroadcastRequest{
			Name: op.Broadcast.Name, RequestId: cmd.Request.RequestId, Fingerprint: cmd.Fingerprint, Variables: op.Broadcast.Variables,
		}, cmd)
	default:
		return s.instanceRequest(cmd)
	}
}

// Settings returns the settings last logged.
func (s *Shard) Settings() *record.Settings { return s.meta.Settings }

// Backlog says when the shard next needs a Work command.
type Backlog struct {
	// NextTimer and NextSweep are lower bounds, or Never.
	NextTimer, NextSweep int64
	Delivering           bool
}

// Backlog reports what is waiting to be done.
func (s *Shard) Backlog() Backlog {
	return Backlog{s.meta.TimerFloor, s.meta.SweepFloor, len(s.passes.queue) > 0 || s.narrowed()}
}

func (s *Shard) install(m *record.Model) {
	if key := cmp.Or(m.Definition.GetKey(), m.Requirements.GetKey()); !s.hasLogged(key) {
		s.rows.Insert(in(tableModel).number(key), s.encode(m))
	}
}

func (s *Shard) hasLogged(key uint64) bool {
	return s.models[key] != nil || s.dmnFiles[key] != nil || s.rows.unmetered.Get(in(tableModel).number(key)) != nil
}

// model returns a definition that the shard has logged, or nil.
func (s *Shard) model(key uint64) *model {
	if m := s.models[key]; m != nil {
		return m
	}
	row := parse[record.Model](s.rows.unmetered.Get(in(tableModel).number(key)))
	if row == nil {
		return nil
	}
	processes, err := bpmn.Parse(row.Definition.ResourceName, row.Xml)
	check(err)
	for _, p := range processes {
		if p.ID == row.Definition.ProcessId {
			s.models[key] = &model{p, row.Definition}
		}
	}
	return s.models[key]
}

func (s *Shard) newKey(slot uint32) uint64 {
	s.meta.Block++
	return keys.New(slot, s.meta.Block)
}

func (s *Shard) nextSerial() uint64 {
	s.meta.Serial++
	return s.meta.Serial
}

func refuse(code api.Code, format string, args ...any) Result {
	return Result{Code: code, Detail: fmt.Sprintf(format, args...)}
}

func reused(requestID string) Result {
	return refuse(api.Code_REQUEST_ID_REUSED,
		"request id %q was used before with other content: repeat that request unchanged, or give this one a new id", requestID)
}

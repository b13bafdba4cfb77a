// Package shard is the state machine of one range of slots: its instances and their journals, timers,
// jobs, messages and signals, and its envelopes to other shards.
//
// It is deterministic. Committed commands and their time go in. Rows and effects come out, the same
// on every replica. Whatever must survive a crash is a row, and an effect only tells the leader that
// there is something to do. Each log entry is one commit: a call of Begin, a call of Apply for each
// command, and a call of Commit.
//
// Shard itself only routes commands and answers reads. The work is done by the packages below it, which
// parts.go connects. The comment on each part explains its protocol. To follow a command, begin here:
//
//   - A start: starts.Table.Start, then instances.Table.Record, which stores the step. While the step
//     runs, processHost is told of each wait that opens.
//   - A job's completion, or any other request to an instance: requests.Handler.Apply, then
//     families.Table.Submit, which is the entrance for every input. outbox.Holds says when the reply leaves.
//   - A timer: timers.Queues.Set, and later timers.Queues.RunBatch.
//   - A message: messages.Mailboxes.Publish, then messages.Waits.OnOffer on the shard of the instance.
//   - A signal: signals.Directory.Send, then signals.Directory.OnSignal on each shard with subscribers.
//   - A batch operation: batches.Operations.Update, then batches.Operations.ApplySlice.
//   - Anything between two shards: outbox.Outbox.Send, then receiver.receive.
package shard

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/flow"
	"github.com/millrace-io/millrace/internal/model/parsed"
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/storage/store"
)

// restoreGap is how many blocks of keys a restored shard skips. Keys were handed out after the backup
// too, and a worker that still has one of those must not reach another job with it.
const restoreGap = 1 << 34

// Config is what all replicas of a shard are created with.
type Config struct {
	Slots keys.Range
	Salt  keys.Salt
	// Generation counts the times that the rows have been restored from a backup.
	Generation uint32
	// Cluster is the cluster's id, which keeps the keys of two restores of one backup apart.
	Cluster uint64
	// ClockMayStand says that this is the only shard, and that its clock may stand still, as in a sandbox. The order of
	// the log then decides whether a message without a time to live came before a wait.
	ClockMayStand bool
	// CacheBytes bounds the instances kept decoded. It never changes a result.
	CacheBytes int
	// Models holds parsed models. If it is nil, the shard keeps all of its own. It never changes a result either.
	Models *parsed.Cache

	// treeSampleBits, if set, replaces the constant of that name, so that a test can fill a tree of calls.
	treeSampleBits int
}

// A Result answers a command.
type Result struct {
	Code       api.Code
	Detail     string
	Key        uint64
	Definition *api.Definition
	// Started answers an evaluation of conditional start events.
	Started *api.StartedInstances
	// Ended answers the repeat of an awaited start whose instance has been erased or has passed its retention.
	Ended *api.Instance
	// Unparsed is the definition at which a batch has stopped, for the leader to parse.
	Unparsed uint64
	// Hold, if set, must have ended before the result is passed on; see holdTable.
	Hold uint64
	// Provisional says that the command is to be repeated, because it was put off or its outcome is not known yet.
	// The leader answers NOT_YET, and the sender's router sends it again.
	Provisional bool
	// PutOff says that the entry's budget did not suffice for all of the command's work; see package
	// rows.
	PutOff bool
	// Cost is what the command took.
	Cost Cost
	// Process is the first definition of the instance that the command moved last, or zero.
	Process uint64
	// CannotWait says that the sender wants a reply at once, and will ask again, instead of waiting
	// for the hold to end.
	CannotWait bool
	// NeedsModel, if set, is a definition that the command needs and the shard has not logged. Nothing
	// was done.
	NeedsModel uint64
	// Receipt goes back to the sender of the command.
	Receipt *record.Receipt
}

// putOff answers a command for which the entry's budget did not suffice.
var putOff = Result{Provisional: true, PutOff: true}

// Effects are what the commands of one commit ask of the leader.
type Effects struct {
	// Envelopes were added to the outbox.
	Envelopes []*record.Envelope
	// Jobs joined or left their queues, in this order.
	Jobs []JobChange
	// Released has the holds that may have ended.
	Released []uint64
	// Outcomes has the results of the requests that have had their turn in a queue. Each replaces
	// the provisional result with the same hold.
	Outcomes []Result
	// Booked has the bookings of the timers that were set.
	Booked []Booking
	Tally  Tally
	// Usage says what each process's instances did.
	Usage []flow.Usage
	// Cost is what the whole entry took.
	Cost Cost
}

// OutcomeOf returns the latest outcome for a provisional result, or else that result.
func (e *Effects) OutcomeOf(result Result) Result {
	for n := len(e.Outcomes) - 1; n >= 0 && result.Provisional; n-- {
		if e.Outcomes[n].Hold == result.Hold {
			return e.Outcomes[n]
		}
	}
	return result
}

// A Shard applies commands and answers reads. It must be used by one goroutine at a time.
type Shard struct {
	state
	parts
	reads
	Config Config
	// running is the command that is being applied, which Suspect reports.
	running *record.Command
}

// state is what all the parts of a shard share.
type state struct {
	// These are as in shard.Config.
	Slots         keys.Range
	Salt          keys.Salt
	ClockMayStand bool

	sweeps sweepQueue
	// cause is that of the steps that are running. Each command begins with an unheld one.
	cause cause
	// postponing is set while a step is to leave its tasks for later; see stepAfterEvent.
	postponing bool
	// applying is set from Begin to Commit.
	applying bool
	// movedProcess is the first definition of the instance that the running command moved last, or zero.
	movedProcess uint64

	rows   *rows.Store
	meter  *rows.Meter
	meta   *record.Meta
	runner *process.Runner
	// sliceEnd is the meter's reading at which the loops inside inSlice end.
	sliceEnd int
	ahead    parsingAhead
	// processSettings is read when it is first needed.
	processSettings *record.ProcessSettings
	// effects collects what the current commit asks of the leader.
	effects Effects
	// encoded is the buffer that encode reuses.
	encoded []byte
}

// Open returns the shard that a store holds. An empty store is a new shard.
func Open(stored *store.Store, config Config) (*Shard, error) {
	s := &Shard{Config: config, state: state{rows: &rows.Store{Unmetered: stored}}}
	s.models = newModels(&s.state, config.Models)
	s.changes = &changeLog{state: &s.state}
	return s, s.load()
}

// JudgeWith says how to prepare a filter. Only batch operations need that, and package view has the meaning of filters.
func (s *Shard) JudgeWith(newJudge func([]*api.Condition) Judge) { s.batches.newJudge = newJudge }

// Reload must be called after rows were written from outside, as by a write set or a snapshot.
// It drops all state in memory except the listener, the judges and the models, which never change.
func (s *Shard) Reload() {
	config := s.Config
	kept := parts{models: s.models, changes: s.changes, batches: batchOperations{newJudge: s.batches.newJudge}}
	*s = Shard{Config: config, state: state{Slots: config.Slots, Salt: config.Salt, ClockMayStand: config.ClockMayStand, rows: s.rows}, parts: kept}
	s.connectParts()
	s.meta = rows.Parse[record.Meta](s.rows.Unmetered.Get(rows.In(tableMeta)))
	if s.meta == nil {
		s.meta = &record.Meta{Format: format, Settings: &record.Settings{}, SweepFloor: Never, Width: s.width()}
	}
	if s.meta.Generation != config.Generation {
		// The rows may be from a cluster that was restored itself, and backed up before it had stored its own gap.
		s.meta.Block += uint64(config.Generation-s.meta.Generation)*restoreGap + config.Cluster%(restoreGap/2)
		s.meta.Generation = config.Generation
	}
	s.runner = process.NewRunner(&processHost{s, &s.instances, s.instances.disk, &s.families, &s.calls, &s.directory})
	s.meter = rows.NewMeter(s.runner, Budget)
	s.rows.Meter = s.meter
}

// Begin starts a commit at a moment that is known only to lie between earliest and latest. Timers
// fire by the first and are set by the second, so that clock uncertainty can only make them late.
// The shard's parts read the two as meta.Passed and meta.Now, neither of which ever goes back.
func (s *Shard) Begin(earliest, latest int64) {
	s.applying = true
	s.meter.BeginEntry()
	s.instances.begin()
	s.meta.Passed = max(s.meta.Passed, earliest)
	s.meta.Now = max(s.meta.Now, latest)
	s.effects = Effects{Envelopes: s.effects.Envelopes[:0], Jobs: s.effects.Jobs[:0], Released: s.effects.Released[:0], Booked: s.effects.Booked[:0], Usage: s.effects.Usage[:0]}
	s.cause = s.unheld()
	s.inbox.localQuota = localEnvelopesPerCommit
	s.forgiveStepDebts()
	if s.hasSplit() {
		s.repairAfterSplit()
	}
}

// Apply runs one command of the commit. It may keep the command's parts, but not the command.
// Every command passes through here, and is metered.
func (s *Shard) Apply(cmd *record.Command) Result {
	s.meter.Bill(classOf(cmd))
	// A Work command stops by itself when the meter is exhausted. A model, the settings or the state of
	// the disk cost only their own size.
	if s.meter.Exhausted() && cmd.Work == nil && cmd.Model == nil && cmd.Settings == nil && cmd.Disk == nil && cmd.BindingsVersion == nil {
		return putOff
	}
	before := s.meter.Reading()
	s.running = cmd
	s.instances.lastUsed = 0
	result := s.execute(cmd)
	s.running = nil
	result.Cost = s.meter.Reading().Minus(before)
	result.Process = s.movedProcess
	s.chargeProcess(result.Cost, cmd.Work.GetTimers() > 0)
	return result
}

// execute passes a command to its part, and then receives the local envelopes that it caused.
func (s *Shard) execute(cmd *record.Command) Result {
	cmd.Definitions = s.startEvents.resolve(cmd)
	if result, isSetAside := s.answerSetAside(cmd); isSetAside {
		return result
	}
	for _, key := range cmd.Definitions {
		if !s.models.hasLogged(key) {
			return Result{NeedsModel: key}
		}
	}
	s.mailboxes.release()
	var result Result
	switch {
	case cmd.Request != nil:
		result = s.request(cmd)
	case cmd.Envelope != nil:
		result = s.receive(cmd)
	case cmd.Work != nil:
		result = s.work(cmd.Work)
	case cmd.Model != nil:
		s.models.install(cmd.Model)
	case cmd.Schedules != nil:
		for _, schedule := range cmd.Schedules {
			if s.meter.Exhausted() {
				break // The leader finds the rest still outdated, and logs them again.
			}
			s.schedules.reschedule(schedule)
		}
	case cmd.StartEvents != nil:
		result = s.startEvents.apply(cmd.StartEvents)
	case cmd.BindingsVersion != nil:
		s.meta.BindingsVersion = *cmd.BindingsVersion
	case cmd.Resolution != nil:
		s.bindings.apply(cmd.Resolution)
	case cmd.Batch != nil:
		result = s.batches.update(cmd.Batch)
	case cmd.BatchSlice != nil:
		s.batches.applySlice(cmd.BatchSlice)
	case cmd.SetAside != nil:
		s.setAside(cmd.SetAside)
	case cmd.Disk != nil:
		s.instances.disk.report(cmd.Disk)
	case cmd.Settings != nil || cmd.Losses != nil:
		s.meta.Settings = cmp.Or(cmd.Settings, s.meta.Settings)
		if cmd.Losses != nil {
			result = s.applyLosses(cmd.Losses)
		}
	default:
		for _, c := range cmd.Confirmations {
			if s.meter.Exhausted() {
				result = putOff
				break
			}
			s.outbox.confirm(c, s.inbox.onConfirmed)
		}
	}
	s.finishCommand()
	return s.completed(cmd, result)
}

// receive applies an envelope from another shard.
func (s *Shard) receive(cmd *record.Command) Result {
	if !s.knowsClockOffset(cmd) {
		return Result{Receipt: &record.Receipt{AskAgain: true}}
	}
	m := cmd.Envelope
	m.ClockOffset = cmd.GetClockOffset()
	if m.Wait != nil {
		s.mailboxes.suspectStale(m.Wait)
	}
	result := s.inbox.receive(m, cmd)
	result.CannotWait = cmd.CannotWait
	return result
}

// finishCommand does what a command has led to on this shard, and writes what was kept in memory meanwhile.
func (s *Shard) finishCommand() {
	s.cause = s.unheld()
	s.inbox.finishLocal()
	s.families.save()
	s.instances.release()
}

// completed adds to the result of a command what is known only at its end.
func (s *Shard) completed(cmd *record.Command, result Result) Result {
	if result.Receipt.GetUnfinished() {
		result.Receipt.Unfinished = s.fanouts.isUnfinished(cmd.Envelope.Signal.Key)
	}
	switch {
	case result.Hold == 0:
	case cmd.Envelope != nil && cmd.Envelope.Settle == nil:
		if s.HoldStands(result.Hold) {
			result.Receipt = cmp.Or(result.Receipt, new(record.Receipt))
			result.Receipt.Unsettled = result.Hold
		}
		result.Hold = 0
	case result.Provisional && s.holds.read(result.Hold).GetQueued() == 0:
		return s.effects.OutcomeOf(result)
	}
	return result
}

// work does one batch of the shard's own work: due timers, fan-outs and sweeps.
func (s *Shard) work(batch *record.Work) (result Result) {
	earlier := len(s.effects.Jobs)
	s.meta.DeliverySpeed = cmp.Or(batch.DeliverySpeed, s.meta.DeliverySpeed)
	if batch.Parsed != 0 {
		s.models.prepay(batch.Parsed)
	}
	result.Unparsed = s.models.leavingParsing(batch.LeavesParsing, func() { s.runTimersAndDeliveries(batch) })
	s.sweeps.runBatch(int(batch.Sweeps), s.sweep)
	for n := earlier; n < len(s.effects.Jobs); n++ {
		s.effects.Jobs[n].Batch = batch
	}
	return result
}

func (s *Shard) runTimersAndDeliveries(batch *record.Work) {
	s.inSlice(int(cmp.Or(batch.Slice, int64(Budget.Work))), func() {
		s.timers.runBatch(batch)
		s.fanouts.runBatch(int(batch.Deliveries))
	})
}

// batchSpent reports whether the steps since an earlier reading of the runner's work have used up a
// batch, or the entry has used up its budget. Counting steps would not do, because one can cost as
// much as thousands.
func (s *state) batchSpent(since int) bool {
	return s.runner.Work()-since >= process.BatchWork || s.meter.Exhausted()
}

// inSlice runs f, whose loops end once they have cost so much work.
func (s *state) inSlice(work int, f func()) {
	outer := s.sliceEnd
	s.sliceEnd = s.meter.Reading().Work + work
	f()
	s.sliceEnd = outer
}

// sliceSpent is batchSpent for the loops inside inSlice. However small the slice is, they make one step.
func (s *state) sliceSpent(since int) bool {
	return s.ahead.stoppedAt != 0 || s.batchSpent(since) || s.meter.Reading().Work >= s.sliceEnd && s.runner.Work() > since
}

// Commit ends the commit. The effects are valid until the next one begins.
func (s *Shard) Commit() *Effects {
	s.meter.Bill(rows.Envelopes)
	s.finishCommand() // A conversion is no command.
	s.changes.save()
	s.sweeps.save()
	s.fanouts.save()
	s.models.save()
	s.rows.Put(rows.In(tableMeta), s.encode(s.meta))
	s.effects.Tally.Events = s.runner.TakeTally()
	s.effects.Tally.Envelopes = uint64(len(s.effects.Envelopes))
	s.effects.Cost = s.meter.EntryCost()
	s.instances.end()
	s.applying = false
	return &s.effects
}

func (s *Shard) request(cmd *record.Command) Result {
	switch op := cmd.Request.Op.(type) {
	case *api.Request_Start:
		return s.starts.start(cmd, op.Start)
	case *api.Request_Publish:
		return s.mailboxes.publish(cmd, op.Publish)
	case *api.Request_EvaluateConditions:
		return s.conditionals.evaluate(cmd, op.EvaluateConditions)
	case *api.Request_Erase:
		return s.eraser.apply(cmd)
	case *api.Request_Broadcast:
		return s.directory.broadcast(cmd.Slot, &record.BroadcastRequest{
			Name: op.Broadcast.Name, RequestId: cmd.Request.RequestId, Fingerprint: cmd.Fingerprint, Variables: op.Broadcast.Variables,
		}, cmd)
	default:
		return s.requests.apply(cmd)
	}
}

// Pending says when the shard next needs a Work command, apart from its timers.
type Pending struct {
	// NextSweep is a lower bound, or Never.
	NextSweep int64
	// Delivering says that there is work to do at once: a fan-out, or the repair that follows a split.
	Delivering bool
}

// Pending reports what is waiting to be done.
func (s *Shard) Pending() Pending {
	return Pending{s.meta.SweepFloor, s.fanouts.delivering() || s.hasSplit()}
}

// newKey returns the first key of a new block of keys in a slot.
func (s *state) newKey(slot uint32) uint64 {
	s.meta.Block++
	return keys.New(slot, s.meta.Block)
}

// nextSerial returns a number greater than any that it has returned before.
func (s *state) nextSerial() uint64 {
	s.meta.Serial++
	return s.meta.Serial
}

func refuse(code api.Code, format string, args ...any) Result {
	return Result{Code: code, Detail: fmt.Sprintf(format, args...)}
}

// reused refuses a request whose id was used before with other content.
func reused(requestID string) Result {
	return refuse(api.Code_REQUEST_ID_REUSED,
		"request id %q was used before with other content: repeat that request unchanged, or give this one a new id", requestID)
}

// encode returns bytes that are valid until its next call.
func (s *state) encode(m rows.Message) []byte {
	size := m.SizeVT()
	s.encoded = slices.Grow(s.encoded[:0], size)[:size]
	_, err := m.MarshalToSizedBufferVT(s.encoded)
	rows.Check(err)
	return s.encoded
}

// second is in the log's unit of time.
const second = int64(time.Second / time.Millisecond)

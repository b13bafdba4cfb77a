// Package shard is the state machine of one range of slots: its instances and their journals, timers,
// jobs, messages and signals, and its envelopes to other shards.
//
// It is deterministic. Committed commands and their time go in. Rows and effects come out, the same
// on every replica. Whatever must survive a crash is a row, and an effect only tells the leader that
// there is something to do. Each log entry is one commit: a call of Begin, a call of Apply for each
// command, and a call of Commit.
//
// Shard itself only routes commands and answers reads. The work is done by the types listed in
// parts.go, and the comment on each explains its protocol. To follow a command, begin here:
//
//   - A start: startTable.start, then instanceTable.record, which stores the step. While the step
//     runs, processHost is told of each wait that opens.
//   - A job's completion, or any other request to an instance: instanceRequests.apply.
//   - A timer: timerQueue.set, and later timerQueue.fireDue.
//   - A message: mailboxTable.publish, then messageWaits.onOffer on the shard of the instance.
//   - A signal: signalDirectory.broadcast, then signalFanouts.onSignal on each shard with
//     subscribers.
//   - A batch operation: batchOperations.update, then batchOperations.applySlice.
//   - Anything between two shards: outbox.send, then inbox.receive.
package shard

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/millrace-io/millrace/internal/flow"
	"github.com/millrace-io/millrace/internal/model/parsed"
	"github.com/millrace-io/millrace/internal/platform/lru"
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
	// NewJudge prepares a filter. Only batch operations need it, and package view has the meaning of filters.
	NewJudge func([]*api.Condition) Judge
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
	// Message answers an Expiry.
	Message *api.MessageStatus
	// Barrier, if set, is a key that must appear in Effects.Released before the
	// result may be passed on.
	Barrier uint64
	// Depth is the depth at which the reply waits for that barrier. It is zero for a request.
	Depth uint32
	// ListsTakers says that the reply is to carry what Shard.Takers returns for Key when the barrier has ended.
	ListsTakers bool
	// Provisional says that the command is to be repeated, because another barrier may follow this one or
	// because it was put off. The shard does not keep the command: the leader answers NOT_YET, and the
	// sender's router sends it again.
	Provisional bool
	// PutOff says that the entry's budget did not suffice for all of the command's work; see package
	// rows.
	PutOff bool
	// Cost is what the command took.
	Cost Cost
	// Process is the first definition of the instance that the command moved last, or zero.
	Process uint64
	// SkipBarrierWait says that the sender wants a reply at once, and will ask again, instead of waiting
	// for the barrier to end.
	SkipBarrierWait bool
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
	// Released holds the keys of the barriers that have ended.
	Released []uint64
	// Booked has the bookings of the timers that were set.
	Booked []Booking
	Tally  Tally
	// Usage says what each process's instances did.
	Usage []flow.Usage
	// Cost is what the whole entry took.
	Cost Cost
}

// A Shard applies commands and answers reads. It must be used by one goroutine at a time.
type Shard struct {
	state
	parts
	// running is the command that is being applied, which Suspect reports.
	running *record.Command
}

// state is what all the parts of a shard share.
type state struct {
	Config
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
	s := &Shard{state: state{Config: config, rows: &rows.Store{Unmetered: stored}}}
	s.Models = cmp.Or(config.Models, parsed.NewCache(0))
	s.models.heads = lru.New[uint64, *record.Model](headCacheBytes)
	return s, s.load()
}

// Reload must be called after rows were written from outside, as by a write set or a snapshot.
// It drops all state in memory except the listener and the models, which never change.
func (s *Shard) Reload() {
	models := s.models
	listener := s.changes.listener
	*s = Shard{state: state{Config: s.Config, rows: s.rows}}
	s.connectParts()
	s.models.heads = models.heads
	s.models.used = map[uint64]usedModel{}
	s.models.processOf = s.models.lookUpProcess
	s.changes.listener = listener
	s.instances.cache = newInstanceCache(s.CacheBytes)
	s.signalWaits.interests = map[string]*record.Interest{}

	s.meta = rows.Parse[record.Meta](s.rows.Unmetered.Get(rows.In(tableMeta)))
	if s.meta == nil {
		s.meta = &record.Meta{Format: format, Settings: &record.Settings{}, SweepFloor: Never, Width: s.width()}
	}
	if s.meta.Generation != s.Generation {
		// The rows may be from a cluster that was restored itself, and backed up before it had stored its own gap.
		s.meta.Block += uint64(s.Generation-s.meta.Generation)*restoreGap + s.Cluster%(restoreGap/2)
		s.meta.Generation = s.Generation
	}
	s.runner = process.NewRunner(&s.host)
	s.meter = rows.NewMeter(s.runner, Budget)
	s.rows.Meter = s.meter
}

// Begin starts a commit at a moment that is known only to lie between earliest and latest. Timers
// fire by the first and are set by the second, so that clock uncertainty can only make them late.
// The shard's parts read the two as meta.Passed and meta.Now, neither of which ever goes back.
func (s *Shard) Begin(earliest, latest int64) {
	s.applying = true
	s.meter.BeginEntry()
	s.instances.cache.pinned = true
	s.meta.Passed = max(s.meta.Passed, earliest)
	s.meta.Now = max(s.meta.Now, latest)
	s.effects = Effects{Envelopes: s.effects.Envelopes[:0], Jobs: s.effects.Jobs[:0], Released: s.effects.Released[:0], Booked: s.effects.Booked[:0], Usage: s.effects.Usage[:0]}
	s.outbox.localQuota = localEnvelopesPerCommit
	s.decisions.work = 0
	s.forgiveStepDebts()
	if s.splitRepair.needed() {
		s.splitRepair.begin()
	}
}

// Apply runs one command of the commit. It may keep the command's parts, but not the command.
// Every command passes through here, and is metered.
func (s *Shard) Apply(cmd *record.Command) Result {
	s.meter.Bill(classOf(cmd))
	// A Work command stops by itself when the meter is exhausted. A model, the settings or the state of
	// the disk cost only their own size.
	if s.meter.Exhausted() && cmd.Work == nil && cmd.Model == nil && cmd.Settings == nil && cmd.Disk == nil {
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
	s.mailboxes.pool.used = 0
	s.meta.BarrierPaths |= cmd.BarrierPaths | cmd.Envelope.GetBarrierPaths()
	var result Result
	switch {
	case cmd.Request != nil:
		result = s.request(cmd)
	case cmd.Envelope != nil:
		if update := cmd.Envelope.Wait; update != nil {
			s.mailboxes.suspectStale(update)
		}
		result = s.inbox.receive(cmd.Envelope, cmd)
		result.SkipBarrierWait = cmd.SkipBarrierWait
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
	case cmd.HorizonQuery != nil:
		result.Receipt = &record.Receipt{Horizon: s.unheard.horizon(cmd.HorizonQuery)}
	case cmd.Expiry != nil:
		result = s.mailboxes.expire(cmd.Expiry)
	case cmd.Batch != nil:
		result = s.batches.update(cmd.Batch)
	case cmd.BatchSlice != nil:
		s.batches.applySlice(cmd.BatchSlice)
	case cmd.SetAside != nil:
		s.setAside(cmd.SetAside)
	case cmd.Disk != nil:
		s.disk.report(cmd.Disk)
	case cmd.Settings != nil || cmd.Losses != nil:
		s.meta.Settings = cmp.Or(cmd.Settings, s.meta.Settings)
		if cmd.Losses != nil {
			result = s.lossRepair.apply(cmd.Losses)
		}
	default:
		for _, c := range cmd.Confirmations {
			if s.meter.Exhausted() {
				result = putOff
				break
			}
			s.outbox.confirm(c)
		}
	}
	s.outbox.deliverLocal()
	s.instances.cache.release()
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
	s.sweeper.runBatch(int(batch.Sweeps))
	for n := earlier; n < len(s.effects.Jobs); n++ {
		s.effects.Jobs[n].Batch = batch
	}
	return result
}

func (s *Shard) runTimersAndDeliveries(batch *record.Work) {
	s.inSlice(int(cmp.Or(batch.Slice, int64(Budget.Work))), func() {
		// No request waits for a timer.
		s.barriers.causedBy(stepCause{chain: chain{depth: unfollowed}}, func() { s.timers.runBatch(batch) })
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
	s.barriers.review()
	if n := len(s.outbox.local); n > 0 {
		panic(fmt.Sprintf("shard: a commit would lose %d local envelopes, the first having %v", n, fieldsOf(s.outbox.local[0])))
	}
	s.changes.save()
	s.sweeps.save()
	s.fanouts.save()
	s.models.save()
	s.rows.Put(rows.In(tableMeta), s.encode(s.meta))
	s.effects.Tally.Events = s.runner.TakeTally()
	for _, late := range s.runner.TakeTimersFiredInTurn() {
		s.effects.Tally.fired(late)
	}
	s.effects.Tally.Envelopes = uint64(len(s.effects.Envelopes))
	s.effects.Cost = s.meter.EntryCost()
	s.instances.cache.unpin()
	s.applying = false
	return &s.effects
}

func (s *Shard) request(cmd *record.Command) Result {
	switch op := cmd.Request.Op.(type) {
	case *api.Request_Start:
		return s.starts.start(cmd, op.Start)
	case *api.Request_Publish:
		return s.mailboxes.publishBeforeHorizon(cmd, op.Publish)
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

// Passed returns the latest time that has surely come, by the entries applied so far.
func (s *Shard) Passed() int64 { return s.meta.Passed }

// FirstTimer returns a time before which no timer of any process is due, nor the end of any pause, or Never.
func (s *Shard) FirstTimer() int64 {
	first := int64(Never)
	for _, q := range s.TimerQueues() {
		first = min(first, q.Next)
	}
	return first
}

// Settings returns the settings last logged.
func (s *Shard) Settings() *record.Settings { return s.meta.Settings }

// Backlog says when the shard next needs a Work command, apart from its timers.
type Backlog struct {
	// NextSweep is a lower bound, or Never.
	NextSweep int64
	// Delivering says that there is work to do at once: a fan-out, or the repair that follows a split.
	Delivering bool
}

// Backlog reports what is waiting to be done.
func (s *Shard) Backlog() Backlog {
	return Backlog{s.meta.SweepFloor, s.fanouts.open().delivering() || s.splitRepair.needed()}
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

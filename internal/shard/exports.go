package shard

import (
	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/model/parsed"
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/batches"
	"github.com/millrace-io/millrace/internal/shard/instances"
	"github.com/millrace-io/millrace/internal/shard/messages"
	"github.com/millrace-io/millrace/internal/shard/outbox"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/signals"
	"github.com/millrace-io/millrace/internal/shard/state"
	"github.com/millrace-io/millrace/internal/shard/timers"
)

// These are the parts' own, and are named here so that the shard's callers need no other package.
type (
	Result         = state.Result
	Effects        = state.Effects
	Outgoing       = state.Outgoing
	Cost           = rows.Cost
	Tally          = state.Tally
	JobPosition    = state.JobPosition
	JobLine        = state.JobLine
	JobChange      = state.JobChange
	TimerSample    = state.TimerSample
	TimerSite      = state.TimerSite
	TimerChange    = state.TimerChange
	ExpectedTimers = state.ExpectedTimers
	Change         = instances.Change
	Kept           = instances.Kept
	TimerQueue     = timers.TimerQueue
	Judge          = batches.Judge
	Judgement      = batches.Judgement
	MatchingJob    = batches.MatchingJob
)

// So are these.
const (
	Never           = state.Never
	TimersPerSample = timers.PerSample
	SliceParseWork  = instances.SliceParseWork
)

// And these.
var (
	Budget         = state.Budget
	LatenessBounds = state.LatenessBounds
	OutboxKey      = outbox.Key
	OutgoingOf     = outbox.Outgoing
	IsSettled      = outbox.IsSettled
	ProbableBorder = signals.ProbableBorder
	Referred       = messages.Referred
)

// reads has the questions that a leader and a view may put to the parts between commits. The parts document them.
type reads struct {
	batchReads
	bindingReads
	changeReads
	erasureReads
	jobReads
	instanceReads
	messageReads
	modelReads
	scheduleReads
	startEventReads
	timerReads
	fanoutReads
	startReads
}

type (
	batchReads interface {
		NextBatch(after uint64) (next *record.BatchPart)
	}
	bindingReads interface {
		WantedBindings(yield func(string, *record.Binding) bool)
		LacksModelOf(r *record.Resolution) bool
	}
	changeReads interface {
		Listen(f func(key uint64, inst *process.Instance, journalBytes int))
		LastChange() uint64
		TrimmedChange() uint64
		LastLostChange() uint64
		AppendChanges(dst []Change, row uint64) []Change
		DeletedThrough(row uint64) uint64
		Tombstone(instance uint64) *record.Tombstone
	}
	erasureReads interface {
		Erased(instance uint64) bool
		HasOutlastingChildren(businessID string) bool
	}
	jobReads interface {
		StoredLeases(now int64, visit func(JobChange))
		Jobs(jobType string, from JobPosition, visit func(position JobPosition, instance uint64) bool)
		JobTypes(limit int) []string
	}
	instanceReads interface {
		Job(instance, job uint64, fetch []string) *api.Job
		Visit(key uint64, f func(Kept)) bool
		Owner(member uint64) uint64
		TimeOfEvent(key, version uint64) int64
		LastKey() uint64
		InstancesAfter(key uint64, limit int) (instances []uint64, more bool)
		Active(key uint64) bool
		IsStored(key uint64) bool
		IsSmallRead(req *api.Request) bool
		UnparsedModelOf(req *api.Request) uint64
	}
	messageReads interface {
		IsInFlight(key uint64) bool
		MayHaveAnswered(t *record.Subscription) bool
	}
	modelReads interface {
		Decision(fileKey uint64, id string) (_ *api.Decision, logic string)
		Model(definition uint64) *bpmn.Process
		ForgetModels(unwanted func(key uint64) bool)
		ParseWork() int
		CachedModel(definition uint64) *bpmn.Process
		CostOfParse(definition uint64) int
		PrepareParse(definition uint64) func() parsed.Model
		Definition(key uint64) *api.Definition
	}
	scheduleReads interface {
		NextOrder(orders []*record.Schedule) (next *record.Schedule, isEarly bool)
		EndUnlistedSchedules(listed []*record.Schedule, version uint64) (orders []*record.Schedule)
		IsScheduled(d *api.Definition) bool
		NextTimerStarts() (due []int64)
	}
	startEventReads interface {
		StartEventsNewerThan() uint64
		StartEventUpdates(wanted []*record.StartEvent, isWhole bool) (updates []*record.StartEvent)
		MissingModels(events []*record.StartEvent) []uint64
		StartEventsVersion() uint64
	}
	timerReads interface {
		PostponedSteps() bool
		HasPaused(definition uint64) bool
		NextTimer(process uint64) int64
		TimerQueues() []timers.TimerQueue
		VisitTimerSamples(from, before int64, visit func(TimerSample))
		DryRun(instance, wait uint64, goOn func(work int) bool)
		FirstTimer() int64
		UpcomingTimers(process uint64, cursor []byte, before int64, limit int) (instances [][]byte, next []byte)
		VisitTimers(process uint64, cursor []byte, from, before int64, limit int, visit func(due int64, instance []byte)) (next []byte)
	}
	fanoutReads interface {
		WideFanouts(limit int) (serials []uint64)
		UpcomingSubscribers(serial uint64, cursor []byte, limit int) (instances [][]byte, next []byte)
	}
	startReads interface {
		StartedAs(processID, businessID string, limit int) (instances []uint64)
		InstancesOfSlot(slot uint32, from []byte, limit int) (instances []uint64, next []byte)
	}
)

// EndOfJobs is the place after all jobs.
var EndOfJobs = state.EndOfJobs

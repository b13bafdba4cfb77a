package batches

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/instances"
	"github.com/millrace-io/millrace/internal/shard/requests"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// A sliceRun applies one slice of a batch operation. It changes an instance by the requests that a client
// would send, so the journal has the same events. Their request id is "batch-" and the operation's key.
type sliceRun struct {
	*Operations
	part      *record.BatchPart
	plan      *api.BatchPlan
	requestID string
	// began is the meter's work when the slice began.
	began int
	// judge is made when it is first needed.
	judge Judge
}

// A Judge tries a filter on an instance. Its judgement must be the same on every replica.
type Judge func(instances.Kept) Judgement

// A Judgement says whether an instance meets a filter, and what it cost to find that out.
type Judgement struct {
	Matches bool
	// Incidents has the sorted versions of the elements whose incidents meet the filter, if that has conditions on incidents.
	Incidents []uint64
	// Jobs has the open jobs that meet a filter of jobs, by rank.
	Jobs []MatchingJob
	// Refusal is set if the filter was too costly to try.
	Refusal *api.Response
	Cost    time.Duration
}

// timePerWork is the processor time that the meter's unit of work stands for.
const timePerWork = 10 * time.Nanosecond

func newSliceRun(bo *Operations, part *record.BatchPart) *sliceRun {
	return &sliceRun{
		Operations: bo, part: part, plan: part.Batch.Plan,
		requestID: fmt.Sprint("batch-", part.Batch.Key), began: bo.Meter.Reading().Work,
	}
}

func (r *sliceRun) spent() bool {
	return r.Meter.Reading().Work-r.began >= sliceWork || r.Meter.Exhausted()
}

// walk goes through the targets in order, and leaves the cursor at the first that has not had its turn.
func (r *sliceRun) walk(slice *record.BatchSlice) {
	part := r.part
	if part.Walked {
		return
	}
	for _, target := range slice.Targets {
		if part.Cursor != nil && keys.Age(target.Instance) < keys.Age(part.Cursor.Key) && target.StartedAt <= part.Cursor.StartedAt {
			panic(fmt.Sprintf("shard: batch operation %d would give instance %d a second turn, at the cursor %v", part.Batch.Key, target.Instance, part.Cursor))
		}
		part.Cursor = &api.Place{StartedAt: target.StartedAt, Key: target.Instance}
		if keys.Block(target.Instance) > part.LastBlock {
			part.Walked = true
			return
		}
		if r.spent() {
			return
		}
		turn := &record.BatchTurn{Batch: part.Batch.Key, Version: target.Version, Cancels: r.plan.Type == api.BatchPlan_CANCEL_PROCESS_INSTANCE}
		hadTurn := r.giveTurn(target.Instance, turn)
		r.endTurn()
		if !hadTurn {
			return
		}
	}
	part.Cursor = slice.Next
	part.Walked = slice.Next == nil || keys.Block(slice.Next.Key) > part.LastBlock
}

func (r *sliceRun) endTurn() {
	r.DeliverLocal()
	r.Instances.Release()
}

// giveTurn changes an instance if it still meets the filter. It returns false if the instance is owed more
// signals than this entry can deliver, and so must wait for the next slice.
func (r *sliceRun) giveTurn(instance uint64, turn *record.BatchTurn) bool {
	i := r.Instances.Get(instance)
	if i == nil || !r.Slots.Contains(keys.Slot(i.Key)) {
		return true
	}
	if !r.Fanouts.CatchUp(i) {
		return false
	}
	in := &record.Input{Batch: turn}
	if r.plan.Type == api.BatchPlan_RESUME_PROCESS_INSTANCE {
		in.Path = []byte{} // It may resume any member, so the unconfirmed waits of all items concern it.
	}
	if mayGo := r.CallTrees.Admits(i, in) || r.plan.Type == api.BatchPlan_SUSPEND_PROCESS_INSTANCE; !mayGo || !r.change(i, turn) {
		r.queue(i, in)
		if r.spent() {
			r.CallTrees.Yield(i.Instance)
		}
	}
	return true
}

// change does to an instance what the plan says. It returns false if that needs another turn.
func (r *sliceRun) change(i *instances.Instance, turn *record.BatchTurn) bool {
	if turn.FollowsParent {
		r.eraseChild(i)
		return true
	}
	if turn.WithCaller {
		if turn.SearchedThrough == 0 {
			r.bringChildrenForward(i, turn.BroughtBy)
		}
		if keys.Age(i.Key) <= keys.Age(turn.BroughtBy) {
			return true
		}
		if !r.findsSignal(i, turn) {
			return turn.SearchedThrough >= i.Version
		}
	}
	if turn.Incidents == nil && i.Version != turn.Version && !r.stillMatches(i) {
		return true
	}
	var req api.Request
	switch r.plan.Type {
	case api.BatchPlan_CANCEL_PROCESS_INSTANCE:
		req.Op = &api.Request_Cancel{Cancel: &api.Cancel{InstanceKey: i.Key, SkipListeners: r.plan.SkipListeners}}
	case api.BatchPlan_MIGRATE_PROCESS_INSTANCE:
		req.Op = &api.Request_Migrate{Migrate: &api.Migrate{
			InstanceKey: i.Key, DefinitionKey: r.plan.DefinitionKey, Mappings: r.plan.Mappings, MapUnchanged: r.plan.MapUnchanged,
		}}
	case api.BatchPlan_MODIFY_PROCESS_INSTANCE:
		modify := r.modification(i)
		if len(modify.Terminate) == 0 {
			return true // Its sources have been terminated already.
		}
		req.Op = &api.Request_Modify{Modify: modify}
	case api.BatchPlan_SUSPEND_PROCESS_INSTANCE, api.BatchPlan_RESUME_PROCESS_INSTANCE:
		resume := r.plan.Type == api.BatchPlan_RESUME_PROCESS_INSTANCE
		if r.plan.FollowsDefinition && r.DefinitionSuspended(i.DefinitionKey) == resume {
			return true // A later request has changed the definition back.
		}
		holdBefore := r.plan.HoldBefore
		if r.plan.FollowsDefinition { // Its elements may belong to other versions.
			holdBefore = i.HoldableOf(holdBefore)
		}
		switch mark := rows.Aux(i.Key, rows.AuxEarlyTurn).Number(turn.Batch); {
		case !resume && i.IsSuspendedAs(holdBefore):
			return true
		case !resume:
		case r.Rows.Get(mark) != nil:
			return true
		case turn.WithCaller:
			r.Rows.Insert(mark, []byte{1})
		default:
			r.bringCallTreeForward(i)
		}
		req.Op = &api.Request_Suspend{Suspend: &api.Suspend{InstanceKey: i.Key, Resume: resume, HoldBefore: holdBefore}}
	case api.BatchPlan_RESOLVE_INCIDENT:
		turn.Incidents = cmp.Or(turn.Incidents, &record.IncidentCursor{Instance: i.Key, Through: i.Version})
		return r.resolveIncidents(i, turn)
	case api.BatchPlan_UPDATE_JOB:
		turn.Incidents = cmp.Or(turn.Incidents, &record.IncidentCursor{Instance: i.Key, Through: i.Version})
		return r.updateJobs(i, turn)
	case api.BatchPlan_DELETE_PROCESS_INSTANCE:
		if i.State == api.State_ACTIVE {
			panic(fmt.Sprintf("shard: batch operation %d would erase instance %d, which is active at version %d", r.part.Batch.Key, i.Key, i.Version))
		}
		r.Eraser.Erase(i, r.IDsEnd(i.StartedAt, i.EndedAt), r.part.Batch.Key, r.part.Batch.Actor)
		r.part.Batch.Completed++
		return true
	}
	r.count(i.Key, r.send(i, &req))
	return true
}

// bringCallTreeForward gives the other members of an instance's call tree their turns ahead of all its inputs. So the
// members that one operation resumes go on as by one input, and no overdue deadline passes the end that another has
// held.
func (r *sliceRun) bringCallTreeForward(i *instances.Instance) {
	if i.Key == i.CallTree() {
		r.bringChildrenForward(i, i.Key)
	} else {
		r.bringForward(i, i.CallTree(), i.Key)
	}
}

// findsSignal reports whether the filter names no signal, or one that has reached an instance. A judge leaves that to the search,
// which has not come to a turn that is brought forward. So this reads the journal, for as long as the slice lasts.
func (r *sliceRun) findsSignal(i *instances.Instance, turn *record.BatchTurn) bool {
	const eventsPerPage, workPerEvent = 1000, 50
	at := slices.IndexFunc(r.plan.Conditions, func(c *api.Condition) bool { return c.Field == api.FieldSignalKey })
	if at < 0 {
		return true
	}
	for more := true; more; more = turn.SearchedThrough < i.Version && !r.spent() {
		events := r.Instances.Events(i, turn.SearchedThrough+1, eventsPerPage)
		r.Meter.ChargeWork(len(events) * workPerEvent)
		turn.SearchedThrough += uint64(max(1, len(events)))
		if slices.ContainsFunc(events, func(e *api.Event) bool {
			return e.Type == "SIGNAL_RECEIVED" && e.Key == uint64(r.plan.Conditions[at].Operands[0].Number)
		}) {
			return true
		}
	}
	return false
}

func (r *sliceRun) bringChildrenForward(i *instances.Instance, by uint64) {
	if !i.Awaits(process.ChildWait) {
		return
	}
	for w := range i.WaitsOf(process.ChildWait) {
		if w.InCallTree && w.Child != 0 && keys.Block(w.Child) <= r.part.LastBlock {
			r.bringForward(i, w.Child, by)
		}
	}
}

func (r *sliceRun) bringForward(i *instances.Instance, member, by uint64) {
	const beforeAll = 1
	r.queue(i, &record.Input{Instance: member, At: beforeAll, Batch: &record.BatchTurn{Batch: r.part.Batch.Key, WithCaller: true, BroughtBy: by}})
}

func (r *sliceRun) judgeAgain(i *instances.Instance) Judgement {
	if r.judge == nil {
		r.judge = r.NewJudge(r.plan.Selects(), r.plan.Selection())
	}
	judgement := r.judge(r.Instances.ForReading(i))
	r.Meter.ChargeWork(int(judgement.Cost / timePerWork))
	return judgement
}

// stillMatches counts the instance as failed if the filter is too costly to try on it.
func (r *sliceRun) stillMatches(i *instances.Instance) bool {
	judgement := r.judgeAgain(i)
	if refusal := judgement.Refusal; refusal != nil {
		r.count(i.Key, state.Result{Code: refusal.Code, Detail: refusal.Detail})
	}
	return judgement.Matches
}

func (r *sliceRun) send(i *instances.Instance, req *api.Request) state.Result {
	req.RequestId = r.requestID
	if r.Instances.Disk.Refuses(i.Key, req) {
		return requests.GrowsTooQuickly
	}
	return r.Requests.Take(i, &record.Command{Request: req, Fingerprint: r.part.Batch.Fingerprint, Actor: r.part.Batch.Actor})
}

func (r *sliceRun) count(instance uint64, result state.Result) {
	b := r.part.Batch
	if result.Code == api.Code_OK {
		b.Completed++
		return
	}
	b.Failed++
	r.listFailure(b, instance, result.Detail)
}

// modification turns the plan's moves into instructions for one instance. A source is terminated, and its
// target is activated once for each time that the source was active.
func (r *sliceRun) modification(i *instances.Instance) *api.Modify {
	r.Meter.ChargeWork(i.Breadth() + len(r.plan.Mappings))
	active := map[string]int{}
	for element := range i.ActiveElements() {
		if !element.IsItem() && !element.IsTerminating() {
			active[element.Element().ID]++
		}
	}
	for join := range i.Joins() {
		active[join.Gateway.ID] += join.Rounds
	}
	modify := &api.Modify{InstanceKey: i.Key}
	for _, move := range r.plan.Mappings {
		if active[move.SourceId] > 0 {
			modify.Terminate = append(modify.Terminate, &api.Termination{ElementId: move.SourceId})
		}
		for range active[move.SourceId] {
			modify.Activate = append(modify.Activate, &api.Activation{ElementId: move.TargetId})
		}
	}
	return modify
}

// An openIncident is what resolveIncidents needs to know of an incident, which outlasts the steps between.
type openIncident struct {
	*api.Incident
	element      uint64
	lacksRetries bool
}

// resolveIncidents goes on with an instance's incidents, and reports whether it is done. An instance can have thousands,
// so this may take many turns. Each element is tried once, even if it fails again.
func (r *sliceRun) resolveIncidents(i *instances.Instance, turn *record.BatchTurn) bool {
	meant, refusal := r.incidentsMeant(turn.Incidents)
	if refusal != nil {
		r.count(i.Key, state.Result{Code: refusal.Code, Detail: refusal.Detail})
		return true
	}
	for n, incident := range meant {
		path, _ := i.PathOfKey(incident.Key)
		if n > 0 && (r.spent() || !r.CallTrees.Admits(i, &record.Input{Batch: turn, Path: []byte(path)})) {
			return false
		}
		// The resolution of one incident can end the elements that have others.
		if result := r.resolve(i, incident); result.Code != api.Code_OK && result.Code != api.Code_NOT_FOUND {
			r.count(i.Key, result)
			return true
		}
		turn.Incidents.After = incident.element
	}
	r.count(i.Key, state.Result{})
	return true
}

// incidentsMeant returns the open incidents that meet the filter's conditions on incidents, or why those could not be tried.
func (r *sliceRun) incidentsMeant(cursor *record.IncidentCursor) (meant []openIncident, refusal *api.Response) {
	open := r.openIncidents(cursor)
	conditions := api.IncidentConditions(r.plan.Conditions)
	if len(open) == 0 || len(conditions) == 0 {
		return open, nil
	}
	i := r.Instances.Get(cursor.Instance)
	judgement := r.NewJudge(api.Search_INSTANCES, conditions)(r.Instances.ForReading(i))
	r.Meter.ChargeWork(int(judgement.Cost / timePerWork))
	return slices.DeleteFunc(open, func(incident openIncident) bool {
		_, meets := slices.BinarySearch(judgement.Incidents, incident.element)
		return !meets
	}), judgement.Refusal
}

func (r *sliceRun) openIncidents(cursor *record.IncidentCursor) (open []openIncident) {
	i := r.Instances.Get(cursor.Instance)
	if i == nil {
		return nil
	}
	r.Meter.ChargeWork(i.Breadth())
	for element := range i.ActiveElements() {
		if version := element.Version(); element.HasIncident() && cursor.After < version && version <= cursor.Through {
			open = append(open, openIncident{element.Describe().Incident, version, element.LacksRetries()})
		}
	}
	return open
}

// resolve first gives a job that has no retries one more, as Camunda does.
func (r *sliceRun) resolve(i *instances.Instance, incident openIncident) state.Result {
	if incident.lacksRetries {
		result := r.send(i, &api.Request{Op: &api.Request_UpdateJob{UpdateJob: &api.UpdateJob{JobKey: incident.JobKey, Retries: 1}}})
		if result.Code != api.Code_OK {
			return result
		}
	}
	return r.send(i, &api.Request{Op: &api.Request_ResolveIncident{ResolveIncident: &api.ResolveIncident{IncidentKey: incident.Key}}})
}

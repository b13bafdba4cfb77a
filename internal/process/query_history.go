package process

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/model/variables"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// An instance keeps nothing of what has ended. History recovers that for searches: it folds the journal into a
// new instance, and a recorder looks at each event and at what it did. So the past costs a write nothing.

// A Record is one item in an instance's history, such as a run of an element or a job.
type Record struct {
	// Rank and Name order the records of an instance. They do not change when the item ends.
	Rank uint64
	Name string
	// Item lacks its place and its instance.
	Item *api.Item
	// Owner is the element of a scope, a user task or an open job, as it was when that ended or as it is now.
	Owner ActiveElement
	// EndVersion is that of the event which ended a scope, or zero.
	EndVersion uint64
	// task is the ID of a decision instance's token, and laterNow is what Runner.laterNow was at its evaluation.
	task     uint64
	laterNow int64
	// clusterVariables is what that evaluation was given of them.
	clusterVariables string
}

// HasOwner reports whether Owner is set.
func (r *Record) HasOwner() bool { return r.Owner.token != nil }

// IsIrregular reports whether the instance has had an incident or a migration. Its model alone then does not
// tell what its history can hold.
func (inst *Instance) IsIrregular() bool { return inst.hadIncident || inst.WasMigrated() }

// HadIncident reports whether an element of the instance has or has had an incident.
func (inst *Instance) HadIncident() bool { return inst.hadIncident }

// WasMigrated reports whether the instance has had a migration.
func (inst *Instance) WasMigrated() bool { return len(inst.migrations) > 0 }

// A foldedEvent is an event that has just been folded.
type foldedEvent struct {
	*event
	time int64
	// token is the event's subject if that is a token. If the event has removed it, it is a copy.
	token *token
	// closed has the waits that the event has closed, and taken the flows on which it has sent tokens.
	closed []*Wait
	taken  []arrival
}

func (m *foldedEvent) endsElement() bool {
	return m.kind == elementCompleted || m.kind == elementTerminated
}

// A recorder gathers one kind of record.
type recorder struct {
	inst *Instance
	// until is the last version to replay.
	until   uint64
	records []*Record
	// open has the records that later events may change, by the ID of their token or wait.
	open map[uint64]*Record
	// flows has the ids of the flows that have a record.
	flows map[string]bool
	// interrupting is the ID of the wait whose event was last postponed as an interruption. A later event closes it.
	interrupting uint64
}

// recordings says for each kind of search how to note an event, and how to complete a record that is still
// open at the journal's end, if that is needed.
var recordings = map[api.Search_Kind]struct {
	note     func(*recorder, *foldedEvent)
	complete func(*recorder, uint64, *Record)
}{
	api.Search_ELEMENTS:              {(*recorder).noteElement, (*recorder).completeElement},
	api.Search_VARIABLES:             {(*recorder).noteScope, (*recorder).completeOwner},
	api.Search_INCIDENTS:             {(*recorder).noteIncident, (*recorder).completeIncident},
	api.Search_USER_TASKS:            {(*recorder).noteTask, (*recorder).completeTask},
	api.Search_JOBS:                  {(*recorder).noteJob, (*recorder).completeJob},
	api.Search_MESSAGE_SUBSCRIPTIONS: {(*recorder).noteSubscription, (*recorder).completeSubscription},
	api.Search_CORRELATIONS:          {note: (*recorder).noteCorrelation},
	api.Search_DECISION_INSTANCES:    {note: (*recorder).noteDecision},
	api.Search_SEQUENCE_FLOWS:        {note: (*recorder).noteFlows},
}

// History returns all the items of one kind that the instance has had, in order, given its whole journal in
// pieces. For variables it returns the scopes, as the owners of records without an item.
func (inst *Instance) History(kind api.Search_Kind, journal [][]byte) ([]*Record, error) {
	recording := recordings[kind]
	r, err := inst.record(journal, recording.note)
	if err != nil {
		return nil, err
	}
	if recording.complete != nil {
		for _, id := range slices.Sorted(maps.Keys(r.open)) {
			recording.complete(r, id, r.open[id])
		}
	}
	slices.SortStableFunc(r.records, func(a, b *Record) int { return cmp.Or(cmp.Compare(a.Rank, b.Rank), cmp.Compare(a.Name, b.Name)) })
	return r.records, nil
}

// record folds a whole journal into a new instance, and shows each event to note.
func (inst *Instance) record(journal [][]byte, note func(*recorder, *foldedEvent)) (*recorder, error) {
	r := &recorder{inst: New(inst.Key, inst.ModelAt(1)), until: inst.Version, open: map[uint64]*Record{}}
	r.inst.Models = inst.Models
	r.inst.closings = &closings{before: math.MaxUint64}
	for _, steps := range journal {
		if err := r.replay(steps, note); err != nil {
			return nil, err
		}
	}
	return r, nil
}

func (r *recorder) replay(steps []byte, note func(*recorder, *foldedEvent)) error {
	inst := r.inst
	c := inst.cursor(steps, inst.Version+1)
	var m foldedEvent
	var removed token
	for inst.Version < r.until && c.more() {
		if err := c.advance(); err != nil {
			return err
		}
		m = foldedEvent{event: &c.event, time: c.at.time, token: inst.token(c.event.subject)}
		if m.endsElement() && m.token != nil {
			removed = *m.token
			removed.key = removed.shownKey() // Its parent may be removed too.
			m.token = &removed
		}
		arrivals := len(inst.arrivals)
		inst.closings.waits = inst.closings.waits[:0]
		if !inst.apply(m.event, m.time) {
			return c.corrupt()
		}
		m.closed = inst.closings.waits
		if m.kind == elementCompleted {
			m.taken = inst.arrivals[arrivals:]
		}
		note(r, &m)
	}
	return nil
}

func (r *recorder) add(rank uint64, item *api.Item) *Record {
	record := &Record{Rank: rank, Item: item}
	r.records = append(r.records, record)
	return record
}

// created returns the token that the latest event has created, or nil.
func (r *recorder) created() *token {
	if len(r.inst.tokens) > 0 && r.inst.newestToken().id == r.inst.Version {
		return r.inst.newestToken()
	}
	return nil
}

// frozen returns an element as it is now. A token's memory is used again once it has been removed.
func frozen(t *token) ActiveElement { return ActiveElement{new(*t)} }

func (r *recorder) completeOwner(id uint64, record *Record) {
	record.Owner = ActiveElement{r.inst.token(id)}
}

func (r *recorder) noteElement(m *foldedEvent) {
	if t := r.created(); t != nil {
		r.open[t.id] = r.add(t.id, &api.Item{Element: &api.ElementInstance{StartedAt: m.time}})
	}
	if !m.endsElement() {
		return
	}
	record := r.open[m.subject]
	delete(r.open, m.subject)
	describeElement(record, m.token, "COMPLETED")
	if m.kind == elementTerminated {
		record.Item.State = "TERMINATED"
	}
	record.Item.Element.Incident = nil
	record.Item.EndedAt = m.time
}

func (r *recorder) completeElement(id uint64, record *Record) {
	describeElement(record, r.inst.token(id), "ACTIVE")
}

func describeElement(record *Record, t *token, state string) {
	startedAt := record.Item.Element.StartedAt
	record.Item.Element = ActiveElement{t}.Describe()
	record.Item.Element.StartedAt = startedAt
	record.Item.State = state
}

func (r *recorder) noteScope(m *foldedEvent) {
	if m.kind == instanceStarted {
		r.open[0] = r.add(0, nil)
	}
	if t := r.created(); t != nil {
		r.open[t.id] = r.add(t.id, nil)
	}
	if m.endsElement() {
		r.open[m.subject].Owner = frozen(m.token)
		r.open[m.subject].EndVersion = r.inst.Version
		delete(r.open, m.subject)
	}
}

// IncidentName returns the name that orders the incidents of one element.
func IncidentName(key uint64) string { return fmt.Sprintf("%020d", key) }

func (r *recorder) noteIncident(m *foldedEvent) {
	if m.kind == incidentRaised {
		record := r.add(m.subject, &api.Item{Element: ActiveElement{m.token}.Describe(), State: "RESOLVED"})
		record.Name = IncidentName(m.key)
		r.open[m.subject] = record
	}
}

// completeIncident is called for each token's last incident. The token may have ended since.
func (r *recorder) completeIncident(id uint64, record *Record) {
	if t := r.inst.token(id); t != nil && t.incident != nil {
		record.Item = &api.Item{Element: ActiveElement{t}.Describe(), State: "ACTIVE"}
	}
}

func (r *recorder) noteTask(m *foldedEvent) {
	switch m.kind {
	case userTaskCreating, userTaskCreated:
		if r.open[m.subject] == nil {
			r.open[m.subject] = r.add(m.subject, nil)
		}
	case userTaskCompleted, userTaskCanceled:
		record := r.open[m.subject]
		delete(r.open, m.subject)
		record.Item = ItemOfTask(describeTask(m.text, r.inst.Key, m.element, m.key))
		record.Owner = frozen(m.token)
	}
}

func (r *recorder) completeTask(id uint64, record *Record) {
	r.completeOwner(id, record)
	record.Item = ItemOfTask(r.inst.UserTask(record.Owner.Key()))
}

// ItemOfTask returns a user task as a search finds it.
func ItemOfTask(task *api.UserTask) *api.Item {
	return &api.Item{UserTask: task, State: task.State.String(), EndedAt: task.EndedAt}
}

func (r *recorder) noteJob(m *foldedEvent) {
	record := r.open[m.subject]
	switch {
	case m.kind == jobCreated || m.kind == listenerJobCreated:
		cancelJob(record, m.time)
		r.open[m.subject] = r.add(r.inst.Version, createdJob(m))
	case record == nil:
	case m.kind == jobCanceled || m.endsElement():
		cancelJob(record, m.time)
		delete(r.open, m.subject)
	case m.kind == userTaskDenied:
		record.Item.JobProgress.Denied = true
		record.Item.JobProgress.DeniedReason = m.name
	case m.key == record.Item.Wait.Key:
		updateJob(record.Item, m)
	}
}

func createdJob(m *foldedEvent) *api.Item {
	t := m.token
	at := t.listeners.stage
	// These are the element's headers, which all its jobs share. Only an open job shows those that are made for it.
	job := &api.Job{Kind: t.jobKind(), ListenerEvent: at.shownAt(t.element)}
	if at == noListeners {
		job.CustomHeaders = t.element.Job.Headers
		job.Priority = m.priority()
		job.FairnessKey = m.fairnessKey()
	} else {
		job.CustomHeaders = t.listenedTo(at).element.Listeners.Headers
	}
	return &api.Item{
		State: "CREATED", Job: job, JobProgress: &api.JobProgress{CreatedAt: m.time},
		Wait: &api.Wait{Key: m.key, Name: m.name, Retries: m.retries, Since: m.time, ElementId: t.element.ID, ElementInstanceKey: t.shownKey()},
	}
}

func updateJob(item *api.Item, m *foldedEvent) {
	item.Wait.Since = m.time
	switch m.kind {
	case jobCompleted:
		item.State = "COMPLETED"
		item.EndedAt = m.time
	case jobFailed:
		item.State = "FAILED"
		item.Wait.Retries = m.retries
		item.JobProgress.ErrorMessage = m.text
		item.JobProgress.FailedWithRetriesLeft = m.retries > 0
	case jobErrorThrown:
		item.State = "ERROR_THROWN"
		item.JobProgress.ErrorCode = m.name
		item.JobProgress.ErrorMessage = m.text
	case jobRetried:
		item.State = "CREATED"
	case jobUpdated:
		item.Wait.Retries = m.retries
		if m.number&setsPriority != 0 {
			item.Job.Priority = m.priority()
		}
	}
}

// cancelJob ends a job that has had no result. record may be nil. A job whose error was caught stays as it is.
func cancelJob(record *Record, now int64) {
	if record == nil || record.Item.EndedAt != 0 {
		return
	}
	record.Item.EndedAt = now
	record.Item.Wait.Since = now
	if record.Item.State != "ERROR_THROWN" {
		record.Item.State = "CANCELED"
	}
}

func (r *recorder) completeJob(id uint64, record *Record) {
	if t := r.inst.token(id); t.job.key == record.Item.Wait.Key {
		record.Owner = ActiveElement{t}
		record.Item.Wait.ElementId = t.element.ID
	} else {
		cancelJob(record, record.Item.Wait.Since) // An event subprocess has taken its ad-hoc subprocess over.
	}
}

// JobRank returns the rank of the record of an open job. Unlike the ID of its wait, that outlasts a retry.
func (w *Wait) JobRank() uint64 { return w.token.job.created }

// JobRank returns the rank of the record of the element's job, or zero if it has none that is open.
func (a ActiveElement) JobRank() uint64 { return a.token.job.created }

// ItemOfJob returns the open job of an element as History does, but reads only a few events of the journal.
// That includes one that cannot be activated, because of a back-off, an incident or an error that it has thrown.
func ItemOfJob(owner ActiveElement, eventAt func(version uint64) *api.Event) *api.Item {
	t := owner.token
	j := t.job
	progress := new(api.JobProgress)
	item := &api.Item{
		State: "CREATED", Job: owner.Job(), JobProgress: progress,
		Wait: &api.Wait{ElementId: t.element.ID, ElementInstanceKey: t.shownKey(), Key: j.key, Name: j.kind, Retries: j.retries},
	}
	w := t.waitFor(JobWait)
	switch {
	case w != nil:
	case j.threw > j.failed:
		item.State = "ERROR_THROWN"
	default:
		item.State = "FAILED"
	}
	timeOf := func(version uint64) int64 {
		if w != nil && version == w.ID {
			return w.OpenedAt
		}
		return eventAt(version).Time
	}
	changed := max(j.created, j.updated, j.failed, j.threw)
	if w != nil {
		changed = max(changed, w.ID)
	}
	progress.CreatedAt = timeOf(j.created)
	item.Wait.Since = timeOf(changed)
	if j.failed != 0 {
		failure := eventAt(j.failed)
		progress.ErrorMessage = failure.ErrorMessage
		progress.FailedWithRetriesLeft = failure.Retries > 0
	}
	if j.threw != 0 {
		thrown := eventAt(j.threw)
		progress.ErrorCode = thrown.Name
		if j.threw > j.failed {
			progress.ErrorMessage = thrown.ErrorMessage
		}
	}
	return item
}

// ItemOfWait returns an open job or message subscription as a search finds it.
func ItemOfWait(w *Wait) *api.Item {
	item := &api.Item{State: "CREATED", Wait: &api.Wait{
		ElementId: w.element.ID, ElementInstanceKey: w.token.shownKey(), Since: w.OpenedAt,
		Key: w.Key, Name: w.Name, CorrelationKey: w.CorrelationKey, Retries: w.token.job.retries,
	}}
	if w.Kind == MessageWait {
		item.WaitId = w.ID
		item.OwnKey = w.Key
		item.Properties = w.element.Properties
	}
	return item
}

func (r *recorder) noteSubscription(m *foldedEvent) {
	if m.kind == messageWaitOpened {
		r.open[r.inst.Version] = r.add(r.inst.Version, nil)
	}
	if m.kind == interruptionPostponed {
		r.interrupting = m.token.waitOf(m.element)
	}
	for _, w := range m.closed {
		record := r.open[w.ID]
		if record == nil {
			continue
		}
		delete(r.open, w.ID)
		record.Item = ItemOfWait(w)
		if m.endsElement() {
			record.Item.Wait.ElementInstanceKey = m.token.shownKey() // The wait's own token has been removed.
		}
		record.Item.Wait.Since = m.time
		record.Item.EndedAt = m.time
		record.Item.State = "DELETED"
		takesMessage := m.kind == messageReceived || m.kind == messageConsumed || m.kind == publicationConsumed
		if m.subject == w.ID && takesMessage || w.ID == r.interrupting {
			record.Item.State = "CORRELATED"
		}
	}
}

// waitOf returns the ID of t's wait for a catch event, or zero.
func (t *token) waitOf(catch *bpmn.Element) uint64 {
	for w := t.waits; w != nil; w = w.next {
		if w.element == catch {
			return w.ID
		}
	}
	return 0
}

func (r *recorder) completeSubscription(id uint64, record *Record) {
	record.Item = ItemOfWait(r.inst.Wait(id))
}

// noteCorrelation leaves out the messages that were sent to the instance's key, which have no key of their own.
func (r *recorder) noteCorrelation(m *foldedEvent) {
	if m.kind != messageReceived || m.key == 0 {
		return
	}
	taken := &api.Wait{Key: m.key, Name: m.name, CorrelationKey: m.correlationKey, Since: m.time, ElementId: m.element.ID}
	item := &api.Item{Wait: taken, WaitId: max(1, m.subject)}
	w := r.inst.Wait(m.subject)
	if at := slices.IndexFunc(m.closed, func(w *Wait) bool { return w.ID == m.subject }); at >= 0 {
		w = m.closed[at]
	}
	if w != nil {
		taken.ElementInstanceKey = w.token.shownKey()
		item.OwnKey = w.Key
	}
	r.add(r.inst.Version, item)
}

// noteDecision gives an item only the decision's key and id, and the key of its file.
func (r *recorder) noteDecision(m *foldedEvent) {
	if m.kind == incidentRaised && r.open[m.subject] != nil {
		record := r.open[m.subject]
		delete(r.open, m.subject)
		record.Item.DecisionInstance.Failure = m.text
		record.Item.Element.Key = m.token.shownKey()
	}
	// Without a key, no such decision was deployed, and nothing was evaluated.
	if m.kind != decisionEvaluated && m.kind != decisionFailed || m.key == 0 {
		return
	}
	record := r.add(r.inst.Version, &api.Item{
		State: "EVALUATED", EndedAt: m.time, OwnKey: m.ownKey, Element: ActiveElement{m.token}.Describe(),
		Decision:         &api.Decision{Key: m.key, Id: m.name, RequirementsKey: m.number},
		DecisionInstance: &api.DecisionInstance{Version: r.inst.Version, Result: null},
	})
	record.task = m.subject
	record.laterNow = m.dueAt
	record.clusterVariables = m.correlationKey
	for _, result := range variables.All(m.variables) {
		record.Item.DecisionInstance.Result = result
	}
	if m.kind == decisionFailed {
		record.Item.State = "FAILED"
		r.open[m.subject] = record // The incident that follows has the reason.
	}
}

func (r *recorder) noteFlows(m *foldedEvent) {
	for _, flow := range r.flowsTakenBy(m) {
		r.addFlow(flow.ID)
	}
}

// A Departure is the end of one run of an element, with the sequence flows that it took, drawn or not.
type Departure struct {
	From  *bpmn.Element
	Flows []*bpmn.Flow
}

// Departures returns the instance's in their order, given its whole journal in pieces.
func (inst *Instance) Departures(journal [][]byte) (all []Departure, err error) {
	_, err = inst.record(journal, func(r *recorder, m *foldedEvent) {
		if m.endsElement() {
			all = append(all, Departure{m.element, r.flowsTakenBy(m)})
		}
	})
	return all, err
}

func (r *recorder) flowsTakenBy(m *foldedEvent) (flows []*bpmn.Flow) {
	for _, a := range m.taken {
		flows = append(flows, a.flow)
	}
	if m.kind != elementCompleted || m.element.Kind != bpmn.EventGateway {
		return flows
	}
	// An event-based gateway sends no token, because the event that has won has one already.
	for _, flow := range m.element.Outgoing {
		if flow.Target == r.inst.newestToken().element {
			flows = append(flows, flow)
		}
	}
	return flows
}

// addFlow leaves out a flow that is not drawn.
func (r *recorder) addFlow(id string) {
	if id == "" || r.flows[id] {
		return
	}
	if r.flows == nil {
		r.flows = map[string]bool{}
	}
	r.flows[id] = true
	r.add(r.inst.Version, &api.Item{SequenceFlowId: id}).Name = id
}

package process

import (
	"cmp"
	"iter"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/model/feel"
	"github.com/millrace-io/millrace/internal/model/variables"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// A user task's key is the key of its token. Each of its events holds the task's whole encoded
// state, apart from what the model fixes. So the fold keeps only the latest, and a reader needs no
// earlier one.

func encodeTask(task *api.UserTask) string {
	encoded, _ := task.MarshalVT() // Generated code has no error to give.
	return string(encoded)
}

func decodeTask(encoded string) *api.UserTask {
	task := new(api.UserTask)
	_ = task.UnmarshalVT([]byte(encoded)) // encodeTask wrote these bytes, so they decode.
	return task
}

// recordedTask returns a task without what its model fixes. That can be large, so it is left out of whatever
// is made for each event or is stored for each task.
func recordedTask(encoded string, instance uint64, element *bpmn.Element, key uint64) *api.UserTask {
	task := decodeTask(encoded)
	task.Key = key
	task.InstanceKey = instance
	task.ElementId = element.ID
	task.ElementInstanceKey = key
	return task
}

func describeTask(encoded string, instance uint64, element *bpmn.Element, key uint64) *api.UserTask {
	return withModelParts(recordedTask(encoded, instance, element, key), element)
}

func withModelParts(task *api.UserTask, element *bpmn.Element) *api.UserTask {
	if element.UserTask != nil {
		task.Name = element.UserTask.Name
		task.CustomHeaders = element.UserTask.Headers
	}
	return task
}

// DescribeEndedTask adds to a task from Host.TaskEnded what is fixed by the model in which it ended.
func DescribeEndedTask(task *api.UserTask, model *bpmn.Process) *api.UserTask {
	element := model.Element(task.ElementId)
	if element.Loop != nil {
		element = element.Loop.Activity
	}
	return withModelParts(task, element)
}

func (r *Runner) enterUserTask(t *token) *failure {
	task, f := r.evaluateTask(t.element.UserTask)
	if f == nil {
		f = r.stageCatches(t)
	}
	if f != nil {
		return f
	}
	r.emitStaged()
	if form := formOf(t.element, task); form != "" {
		r.emitAbout(t, &event{kind: formRequested, name: r.inst.Model.Qualified(form)})
	} else {
		r.createTask(t, task)
	}
	return nil
}

// formOf returns the id of the deployed form that an encoded task names, if any.
func formOf(e *bpmn.Element, task string) string {
	if e.UserTask.Form.ID == (bpmn.Text{}) {
		return ""
	}
	return decodeTask(task).FormId
}

func (r *Runner) createTask(t *token, task string) {
	if t.hasTaskListeners(creatingTask) || t.hasTaskListeners(assigningTask) && decodeTask(task).Assignee != "" {
		r.proposeCreation(t, decodeTask(task))
	} else {
		e := r.withOwnKey(t, &event{kind: userTaskCreated, text: task})
		e.key = max(t.key, e.tokenKey)
		r.emitAbout(t, e)
	}
}

// UserTask returns an open user task without its definition, or nil.
func (inst *Instance) UserTask(key uint64) *api.UserTask {
	t, refusal := inst.taskToken(key)
	if refusal != nil {
		return nil
	}
	return describeTask(t.task, inst.Key, t.element, key)
}

// UserTasks yields all open user tasks, oldest first.
func (inst *Instance) UserTasks() iter.Seq[*api.UserTask] {
	return func(yield func(*api.UserTask) bool) {
		for w := range inst.Waits() {
			if w.Kind == UserTaskWait && !yield(describeTask(w.token.task, inst.Key, w.element, w.token.key)) {
				return
			}
		}
	}
}

func (inst *Instance) taskToken(key uint64) (*token, *Refusal) {
	if t := inst.tokenWith(key); t != nil && t.key == key && t.waitFor(UserTaskWait) != nil {
		return t, nil
	}
	return nil, refuse(api.Code_NOT_FOUND, "there is no open user task %d: it may have been completed, or cancelled with its element", key)
}

// changeableTask returns the token of an open task that does not wait for its listeners.
func (inst *Instance) changeableTask(key uint64) (*token, *Refusal) {
	t, refusal := inst.taskToken(key)
	if refusal == nil && t.listeners.stage.changesTask() {
		return nil, refuse(api.Code_INVALID_STATE, "user task %d is %s: try again when its listeners are done", key, taskChanges[t.listeners.stage].state)
	}
	return t, refusal
}

// CompleteUserTask moves on from a user task.
func (r *Runner) CompleteUserTask(inst *Instance, c Cause, req *api.CompleteUserTask) ([]byte, *Refusal) {
	t, refusal := inst.changeableTask(req.UserTaskKey)
	if refusal != nil {
		return nil, refusal
	}
	task := decodeTask(t.task)
	if req.ExpectedAssignee != nil && *req.ExpectedAssignee != task.Assignee {
		return nil, refuse(api.Code_INVALID_STATE, "user task %d does not have the expected assignee: read it again", t.key)
	}
	if refusal := t.expect(req.ExpectedVariables); refusal != nil {
		return nil, refusal
	}
	if t.hasTaskListeners(completingTask) {
		return r.proposeChange(inst, c, t, completingTask, &api.TaskChange{Task: task, Action: cmp.Or(req.Action, "complete")}, req.Variables)
	}
	r.begin(inst, &c)
	to, fits := r.route(t.element, t, req.Variables, t.localBytes())
	if !fits {
		return nil, tooLarge()
	}
	r.endTask(t, task, api.UserTask_COMPLETED, &event{kind: userTaskCompleted, variables: req.Variables, destination: to})
	r.complete(t)
	return r.finish(), nil
}

func (r *Runner) endTask(t *token, task *api.UserTask, state api.UserTask_State, e *event) {
	task.Change = nil
	task.State = state
	task.EndedAt = r.now
	e.key = t.key
	e.text = encodeTask(task)
	r.emitAbout(t, e)
	r.host.TaskEnded(r.inst, recordedTask(e.text, r.inst.Key, t.element, t.key))
}

// AssignUserTask sets or removes a user task's assignee.
func (r *Runner) AssignUserTask(inst *Instance, c Cause, req *api.AssignUserTask) ([]byte, *Refusal) {
	t, refusal := inst.changeableTask(req.UserTaskKey)
	if refusal != nil {
		return nil, refusal
	}
	task := decodeTask(t.task)
	if req.OnlyIfUnassigned && task.Assignee != "" {
		return nil, refuse(api.Code_INVALID_STATE, "user task %d is already assigned to %q: unassign it first, or allow the override", t.key, task.Assignee)
	}
	task.Assignee = req.Assignee
	action := "assign"
	if req.Assignee == "" {
		action = "unassign"
	}
	return r.changeTask(inst, c, t, assigningTask, &api.TaskChange{Task: task, Action: cmp.Or(req.Action, action)})
}

// UpdateUserTask changes a user task's candidates, dates or priority.
func (r *Runner) UpdateUserTask(inst *Instance, c Cause, req *api.UpdateUserTask) ([]byte, *Refusal) {
	t, refusal := inst.changeableTask(req.UserTaskKey)
	if refusal != nil {
		return nil, refusal
	}
	task := decodeTask(t.task)
	update(task, req)
	return r.changeTask(inst, c, t, updatingTask, &api.TaskChange{Task: task, Action: cmp.Or(req.Action, "update")})
}

func update(task *api.UserTask, req *api.UpdateUserTask) {
	if req.CandidateUsers != nil {
		task.CandidateUsers = req.CandidateUsers.Names
	}
	if req.CandidateGroups != nil {
		task.CandidateGroups = req.CandidateGroups.Names
	}
	if req.Priority != nil {
		task.Priority = *req.Priority
	}
	updateDate(&task.DueDate, req.DueDate)
	updateDate(&task.FollowUpDate, req.FollowUpDate)
}

func updateDate(date, text *string) {
	if text == nil {
		return
	}
	*date = ""
	if at, err := time.Parse(time.RFC3339, *text); err == nil {
		*date = formatDate(at)
	}
}

func (r *Runner) changeTask(inst *Instance, c Cause, t *token, at stage, change *api.TaskChange) ([]byte, *Refusal) {
	if t.hasTaskListeners(at) {
		return r.proposeChange(inst, c, t, at, change, nil)
	}
	e := event{kind: taskChanges[at].made, key: t.key, text: encodeTask(change.Task)}
	if growth := len(e.text) - len(t.task); growth > 0 && !inst.hasRoom(growth) {
		return nil, tooLarge()
	}
	r.begin(inst, &c)
	r.emitAbout(t, &e)
	return r.finish(), nil
}

// evaluateTask works out who a user task is for, and when. It returns the task encoded.
func (r *Runner) evaluateTask(model *bpmn.UserTask) (string, *failure) {
	p := taskParts{runner: r}
	task := encodeTask(&api.UserTask{
		Assignee:       p.text("assignee", model.Assignee),
		CandidateUsers: p.names("list of candidate users", model.CandidateUsers), CandidateGroups: p.names("list of candidate groups", model.CandidateGroups),
		DueDate: p.date("due date", model.DueDate), FollowUpDate: p.date("follow-up date", model.FollowUpDate),
		Priority: p.priority(model.Priority),
		FormId:   p.name("form id", model.Form.ID), ExternalFormReference: p.text("form reference", model.ExternalForm),
		CreatedAt: r.now,
	})
	if p.failure == nil && !r.inst.hasRoom(len(task)) {
		return "", noRoom()
	}
	return task, p.failure
}

// taskParts keeps the first failure. A part that is null or empty is left out.
type taskParts struct {
	runner  *Runner
	failure *failure
}

func (p *taskParts) value(text bpmn.Text) (value feel.Value) {
	if p.failure == nil {
		value, p.failure = p.runner.evaluateText(text)
	}
	if value == "" {
		return nil
	}
	return value
}

func (p *taskParts) refuse(what string, text bpmn.Text, value feel.Value, want string) {
	if p.failure == nil {
		p.failure = p.runner.wrongType(what, text.Expression, value, want)
	}
}

func (p *taskParts) text(what string, text bpmn.Text) string {
	value := p.value(text)
	if value != nil && textOf(value) == "" {
		p.refuse(what, text, value, "a string")
	}
	return textOf(value)
}

// name is text for what waits and the keys of rows will copy.
func (p *taskParts) name(what string, text bpmn.Text) string {
	name := p.text(what, text)
	if len(name) > api.MaxName {
		p.refuse(what, text, name, "a string of up to 256 bytes")
		return ""
	}
	return name
}

func (p *taskParts) names(what string, text bpmn.Text) (names []string) {
	if text.Expression == nil {
		p.runner.work += len(text.Static) // A name may be as short as its comma.
		for name := range strings.SplitSeq(text.Static, ",") {
			name = strings.TrimSpace(name)
			if name != "" {
				names = append(names, name)
			}
		}
		return names
	}
	value := p.value(text)
	list, ok := value.(feel.List)
	for _, item := range list {
		names = append(names, textOf(item))
		ok = ok && textOf(item) != ""
	}
	if value != nil && !ok {
		p.refuse(what, text, value, "a list of strings")
	}
	return names
}

func (p *taskParts) date(what string, text bpmn.Text) string {
	value := p.value(text)
	if value == nil {
		return ""
	}
	at, want := instant(value)
	if want != "" {
		p.refuse(what, text, value, want)
	} else if at.UTC().Year() < 0 {
		p.refuse(what, text, value, "a date and time from the year 0000 on")
	}
	return formatDate(at)
}

// formatDate gives text that sorts as the times do.
func formatDate(at time.Time) string { return at.UTC().Format("2006-01-02T15:04:05.000Z") }

func (p *taskParts) priority(text bpmn.Text) int32 {
	value := p.value(text)
	if value == nil {
		return bpmn.DefaultPriority
	}
	priority, err := strconv.ParseUint(textOf(value), 10, 31)
	if err != nil || priority > api.MaxPriority {
		p.refuse("priority", text, value, "a whole number from 0 to 100")
	}
	return int32(priority)
}

// jobHeaders returns the headers of t's job. For a user task or its listener, they include what Camunda's
// workers look for there.
func (t *token) jobHeaders() []byte {
	var headers store
	switch {
	case t.listeners.stage.changesTask():
		headers = t.listenerHeaders()
		change := t.taskChange()
		headers.setTaskHeaders(change.Task)
		headers.setReservedHeader("action", change.Action)
		headers.setReservedHeader("changedAttributes", jsonList(change.ChangedAttributes))
		headers.setReservedHeader("priority", strconv.Itoa(int(change.Task.Priority)))
		headers.setReservedHeader("userTaskKey", strconv.FormatUint(t.key, 10))
	case t.hasListenerJob():
		headers = t.listenerHeaders()
	case t.task != "":
		headers.setHeaders(t.element.Job.Headers)
		headers.setTaskHeaders(decodeTask(t.task))
	default:
		return t.element.Job.Headers
	}
	if headers.empty() {
		return []byte(noHeaders)
	}
	return headers.document()
}

const noHeaders = "{}"

func (s *store) setHeaders(headers []byte) {
	if string(headers) != noHeaders {
		s.set(headers)
	}
}

func (s *store) setTaskHeaders(task *api.UserTask) {
	s.setReservedHeader("assignee", task.Assignee)
	s.setReservedHeader("candidateUsers", jsonList(task.CandidateUsers))
	s.setReservedHeader("candidateGroups", jsonList(task.CandidateGroups))
	s.setReservedHeader("dueDate", task.DueDate)
	s.setReservedHeader("followUpDate", task.FollowUpDate)
	s.setReservedHeader("formKey", task.ExternalFormReference)
}

// setReservedHeader leaves out an empty value.
func (s *store) setReservedHeader(name, value string) {
	if value != "" {
		s.set(variables.Append(nil, []byte("io.camunda.zeebe:"+name), variables.AppendString(nil, []byte(value))))
	}
}

// jsonList returns "" for no names.
func jsonList(names []string) string {
	if len(names) == 0 {
		return ""
	}
	var list []byte
	for _, name := range names {
		list = variables.AppendString(append(list, ','), []byte(name))
	}
	return "[" + string(list[1:]) + "]"
}

// A user task that names a deployed form takes two steps to create. Only the catalog can say which version is
// meant, and a step must not read the catalog. So the first step opens the task's boundary events and a
// FormWait, and the second creates the task with the form's key. The task then keeps that version.

// FormBinding says which version of its form a FormWait means.
func (w *Wait) FormBinding() bpmn.Binding { return w.element.UserTask.Form }

// BindForm ends a FormWait, which must exist. A zero key says that there is no such version.
func (r *Runner) BindForm(inst *Instance, c Cause, waitID, formKey uint64) []byte {
	w := inst.mustWait(waitID)
	t := w.token
	id := w.Name
	r.begin(inst, &c)
	if task, f := r.taskWithForm(t, id, formKey); f != nil {
		r.emitAbout(t, &event{kind: userTaskNotCreated, name: id})
		r.raiseToEnterAgain(t, f)
	} else {
		r.createTask(t, task)
	}
	return r.finish()
}

func (r *Runner) taskWithForm(t *token, id string, formKey uint64) (string, *failure) {
	if formKey == 0 {
		return "", fail(formNotFound, "no such version of form %q is deployed: deploy it, then resolve this", id)
	}
	r.resetScope(t.asEntered())
	encoded, f := r.evaluateTask(t.element.UserTask)
	task := decodeTask(encoded)
	task.FormId = id
	task.FormKey = formKey
	return encodeTask(task), f
}

// A change of a user task that has listeners takes several steps. The request only proposes it: the task
// keeps its attributes, and carries the proposal as its Change. Each listener may correct the proposal or
// deny it. After the last listener, the usual event makes the change. The variables of a completion are
// the token's pending result meanwhile.

var taskChanges = map[stage]struct {
	state api.UserTask_State
	// proposed begins the change, and made ends it.
	proposed, made eventKind
}{
	creatingTask:   {api.UserTask_CREATING, userTaskCreating, userTaskCreated},
	assigningTask:  {api.UserTask_ASSIGNING, userTaskAssigning, userTaskAssigned},
	updatingTask:   {api.UserTask_UPDATING, userTaskUpdating, userTaskUpdated},
	completingTask: {api.UserTask_COMPLETING, userTaskCompleting, userTaskCompleted},
	cancelingTask:  {api.UserTask_CANCELING, userTaskCanceling, userTaskCanceled},
}

func (t *token) hasTaskListeners(at stage) bool { return len(t.element.Listeners.On(at.event())) > 0 }

// proposal returns the event that begins a change of a task, without its key.
func proposal(at stage, present *api.UserTask, change *api.TaskChange) *event {
	present.State = taskChanges[at].state
	present.Change = change
	return &event{kind: taskChanges[at].proposed, text: encodeTask(present)}
}

// proposeChange runs a request to change a task that has listeners for it. In an instance that is behind, the change is
// proposed at once, but a first listener that reads variables waits for its turn in the backlog.
func (r *Runner) proposeChange(inst *Instance, c Cause, t *token, at stage, change *api.TaskChange, variables []byte) ([]byte, *Refusal) {
	e := proposal(at, decodeTask(t.task), change)
	e.key = t.key
	e.variables = variables
	e.destination = toPendingResult
	if !inst.hasRoom(len(e.text) - len(t.task) + len(variables)) {
		return nil, tooLarge()
	}
	r.begin(inst, &c)
	r.emitAbout(t, e)
	r.continueTaskChange(t)
	return r.finish(), nil
}

// proposeCreation begins a task whose creation, or whose first assignment, has listeners.
func (r *Runner) proposeCreation(t *token, task *api.UserTask) {
	e := r.withOwnKey(t, proposal(creatingTask, withoutAssignee(task), &api.TaskChange{Task: task, Action: "create"}))
	e.key = max(t.key, e.tokenKey)
	r.emitAbout(t, e)
	r.continueTaskChange(t)
}

// proposeCancellation begins the listeners of a task that is terminating. Any change that was under way is dropped.
func (r *Runner) proposeCancellation(t *token) {
	unchanged := decodeTask(t.task)
	unchanged.State = api.UserTask_CREATED
	unchanged.Change = nil
	e := proposal(cancelingTask, decodeTask(t.task), &api.TaskChange{Task: unchanged, Action: "cancel"})
	e.key = t.key
	r.emitAbout(t, e)
	r.continueTaskChange(t)
}

// withoutAssignee returns a copy of a task that is assigned to nobody.
func withoutAssignee(task *api.UserTask) *api.UserTask {
	unassigned := decodeTask(encodeTask(task))
	unassigned.Assignee = ""
	return unassigned
}

// continueTaskChange runs the next listener of a task's change, or makes the change if none is left.
func (r *Runner) continueTaskChange(t *token) {
	at := t.listeners.stage
	listener := t.nextListener(at)
	if listener == nil {
		r.makeTaskChange(t)
		return
	}
	r.resetScope(t)
	r.scope.transient.set(t.pendingResult)
	r.staged = r.staged[:0]
	if f := r.runListener(t, at, listener); f != nil {
		r.raise(t, f)
	}
}

func (r *Runner) makeTaskChange(t *token) {
	at := t.listeners.stage
	task := decodeTask(t.task).Change.Task
	e := event{kind: taskChanges[at].made, key: t.key, number: unrequested}
	switch {
	case at == completingTask:
		e.variables = t.pendingResult
		e.destination, _ = r.route(t.element, t, e.variables, t.localBytes())
		r.endTask(t, task, api.UserTask_COMPLETED, &e)
		r.completeWith(t, e.destination)
	case at == cancelingTask:
		r.endTask(t, task, api.UserTask_CANCELED, &e)
		r.concludeTermination(t)
	case at == creatingTask && task.Assignee != "" && t.hasTaskListeners(assigningTask):
		unassigned := withoutAssignee(task)
		e.text = encodeTask(unassigned)
		r.emitAbout(t, &e)
		assignment := proposal(assigningTask, unassigned, &api.TaskChange{Task: task, Action: "assign"})
		assignment.key = t.key
		assignment.number = unrequested
		r.emitAbout(t, assignment)
		r.continueTaskChange(t)
	default:
		e.text = encodeTask(task)
		r.emitAbout(t, &e)
	}
}

// completeTaskListener takes a listener's verdict on the change of its task.
func (r *Runner) completeTaskListener(inst *Instance, c Cause, t *token, req *api.CompleteJob) ([]byte, *Refusal) {
	verdict := cmp.Or(req.Verdict, new(api.TaskVerdict))
	corrects := verdict.Assignee != nil || verdict.Corrections != nil
	switch {
	case len(req.Variables) > 0:
		return nil, refuse(api.Code_INVALID_ARGUMENT, "job %d is a task listener's, which cannot set variables: complete it without any", req.JobKey)
	case verdict.Denied && corrects:
		return nil, refuse(api.Code_INVALID_ARGUMENT, "a listener cannot both deny a change and correct it: do one of the two")
	case verdict.Denied && t.listeners.stage == creatingTask:
		return nil, refuse(api.Code_INVALID_ARGUMENT, "the creation of a task cannot be denied: complete job %d without denying, or fail it", req.JobKey)
	case verdict.Denied && t.listeners.stage == cancelingTask:
		return nil, refuse(api.Code_INVALID_ARGUMENT, "the cancellation of a task cannot be denied: complete job %d without denying, or fail it", req.JobKey)
	}
	task := decodeTask(t.task)
	if corrects {
		correct(task.Change.Task, verdict)
		if growth := task.SizeVT() - len(t.task); growth > 0 && !inst.hasRoom(growth) {
			return nil, tooLarge()
		}
	}
	r.begin(inst, &c)
	r.emitAbout(t, &event{kind: jobCompleted, key: req.JobKey})
	if verdict.Denied {
		task.State = api.UserTask_CREATED
		task.Change = nil
		r.emitAbout(t, &event{kind: userTaskDenied, key: t.key, name: clip(verdict.DeniedReason, maxErrorMessage), text: encodeTask(task)})
		return r.finish(), nil
	}
	if corrects {
		r.emitAbout(t, &event{kind: userTaskCorrected, key: t.key, text: encodeTask(task)})
	}
	r.continueTaskChange(t)
	return r.finish(), nil
}

func correct(task *api.UserTask, verdict *api.TaskVerdict) {
	if verdict.Assignee != nil {
		task.Assignee = *verdict.Assignee
	}
	if verdict.Corrections != nil {
		update(task, verdict.Corrections)
	}
}

// taskChange returns the change that t's task listener is asked about.
func (t *token) taskChange() *api.TaskChange {
	before := decodeTask(t.task)
	change := before.Change
	after := change.Task
	after.Key = t.key
	for _, attribute := range []struct {
		name    string
		changed bool
	}{
		{"assignee", before.Assignee != after.Assignee},
		{"candidateGroups", !slices.Equal(before.CandidateGroups, after.CandidateGroups)},
		{"candidateUsers", !slices.Equal(before.CandidateUsers, after.CandidateUsers)},
		{"dueDate", before.DueDate != after.DueDate},
		{"followUpDate", before.FollowUpDate != after.FollowUpDate},
		{"priority", before.Priority != after.Priority},
		{"variables", len(t.pendingResult) > 0},
	} {
		if attribute.changed {
			change.ChangedAttributes = append(change.ChangedAttributes, attribute.name)
		}
	}
	return change
}

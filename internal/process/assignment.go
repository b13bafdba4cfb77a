package process

import (
	"strconv"
	"strings"
	"time"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/model/feel"
	"github.com/millrace-io/millrace/internal/model/variables"
	"github.com/millrace-io/millrace/internal/schema/api"
)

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

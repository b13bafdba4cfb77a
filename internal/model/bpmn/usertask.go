package bpmn

import (
	"cmp"
	"strconv"
	"strings"

	"github.com/millrace-io/millrace/internal/model/feel"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// userTaskJobType is the type of the job of a user task that is not Camunda's own.
const userTaskJobType = "io.camunda.zeebe:userTask"

// DefaultPriority is that of a user task which is given none.
const DefaultPriority = 50

// A UserTask describes the work that a task hands to a person. What the model leaves out is zero.
type UserTask struct {
	Name string
	// The candidates are a list, or names with commas between them.
	Assignee, CandidateUsers, CandidateGroups Text
	DueDate, FollowUpDate, Priority           Text
	// Form is a deployed form, and ExternalForm one that only the client can find.
	Form         Binding
	ExternalForm Text
	// Headers is a JSON object of strings.
	Headers []byte
}

func (p *parser) userTask(e *Element, n *node) {
	assignment := n.extension("assignmentDefinition")
	schedule := n.extension("taskSchedule")
	form := n.extension("formDefinition")
	task := &UserTask{
		Name: n.attr("name"), Headers: p.headers(n.extension("taskHeaders")), Assignee: p.optional(assignment, "assignee"),
		CandidateUsers: p.optional(assignment, "candidateUsers"), CandidateGroups: p.optional(assignment, "candidateGroups"),
		DueDate: p.taskDate(schedule, "dueDate"), FollowUpDate: p.taskDate(schedule, "followUpDate"),
		Priority:     p.priority(n.extension("priorityDefinition")),
		ExternalForm: cmp.Or(p.optional(form, "externalReference"), p.optional(form, "formKey")),
	}
	if form != nil && form.attr("formId") != "" {
		task.Form = p.binding(form, "formId")
	}
	e.Kind = HumanTask
	e.UserTask = task
	if n.extension("userTask") == nil {
		e.Kind = JobTask
		e.Job = &Job{Type: Text{Static: userTaskJobType}, Retries: Text{Static: "1"}, Headers: task.Headers}
	}
	if leftover := n.extension("taskDefinition"); leftover != nil {
		p.warn(leftover, "a user task ignores zeebe:taskDefinition: remove it, or make the element a service task")
	}
	p.allowExtensions(n, "taskDefinition", "ioMapping", "taskHeaders", "userTask", "assignmentDefinition", "taskSchedule", "formDefinition", "priorityDefinition")
	p.mappings(e, n)
}

// optional reads an attribute that may be blank, of an extension that may be missing.
func (p *parser) optional(n *node, attr string) Text {
	if n == nil || strings.TrimSpace(n.attr(attr)) == "" {
		return Text{}
	}
	return p.text(n, attr, n.attr(attr))
}

func (p *parser) taskDate(n *node, attr string) Text {
	date := p.optional(n, attr)
	if _, err := feel.ParseDateTime(date.Static); err != nil && date.Static != "" {
		p.refuse(n, "the %s %.60q is not an ISO 8601 date and time: %v", attr, date.Static, err)
	}
	return date
}

func (p *parser) priority(n *node) Text {
	priority := cmp.Or(p.optional(n, "priority"), Text{Static: strconv.Itoa(DefaultPriority)})
	if value, err := strconv.ParseUint(priority.Static, 10, 31); priority.Static != "" && (err != nil || value > api.MaxPriority) {
		p.refuse(n, "the priority %.40q is out of range: enter a whole number from 0 to %d", priority.Static, api.MaxPriority)
	}
	return priority
}

package view

import (
	"cmp"
	"time"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/view/search"
)

// Each function in this file returns the search.Facts of one kind of object: the values that the
// fields of a filter have for it.

func ofOwner(inst *process.Instance) search.Facts {
	return func(c search.Condition) search.Verdict {
		switch c.Field {
		case api.FieldInstanceKey:
			return c.Number(int64(inst.Key))
		case api.FieldBusinessID:
			// A child is on another shard than its business id, where no look-up would find it.
			if inst.Caller.Instance != 0 {
				return c.Texts()
			}
			return c.Texts(inst.BusinessID)
		}
		return search.Unknown
	}
}

func ofTimes(startedAt, endedAt int64) search.Facts {
	return func(c search.Condition) search.Verdict {
		switch c.Field {
		case api.FieldStartDate:
			return c.Number(startedAt)
		case api.FieldEndDate:
			return c.Optional(endedAt)
		}
		return search.Unknown
	}
}

func ofInstance(inst *process.Instance) search.Facts {
	each := func(text func(process.ActiveElement) string) (texts []string) {
		for active := range inst.ActiveElements() {
			texts = append(texts, text(active))
		}
		return texts
	}
	return func(c search.Condition) search.Verdict {
		switch c.Field {
		case api.FieldState:
			return c.Texts(inst.ShownState().String())
		case api.FieldHasIncident:
			return c.Truth(inst.Summary().HasIncident)
		case api.FieldParentKey:
			return c.Optional(int64(inst.Caller.Instance))
		case api.FieldElementID:
			return c.Texts(each(func(a process.ActiveElement) string { return a.Element().ID })...)
		case api.FieldErrorMessage:
			return c.Texts(each(func(a process.ActiveElement) string { return a.Describe().Incident.GetMessage() })...)
		case api.FieldVariables:
			var values []string
			for scope := range inst.Scopes() {
				values = append(values, string(scope.Variable(c.Variable)))
			}
			return c.Texts(values...)
		}
		return search.Unknown
	}
}

func ofElement(e *bpmn.Element) search.Facts {
	return func(c search.Condition) search.Verdict {
		switch c.Field {
		case api.FieldElementID:
			return c.Texts(e.ID)
		case api.FieldElementName:
			return c.Texts(cmp.Or(e.Name, e.ID))
		case api.FieldType:
			return c.Texts(e.Type)
		}
		return search.Unknown
	}
}

// ofElementInstance leaves out the state, which the gateway has checked.
func ofElementInstance(e *api.ElementInstance) search.Facts {
	return func(c search.Condition) search.Verdict {
		switch c.Field {
		case api.FieldElementInstanceKey:
			return c.Optional(int64(e.Key))
		case api.FieldHasIncident:
			return c.Truth(e.Incident != nil)
		case api.FieldIncidentKey:
			return c.Optional(int64(e.Incident.GetKey()))
		case api.FieldJobKey:
			return c.Optional(int64(e.Incident.GetJobKey()))
		case api.FieldErrorType:
			return c.Texts(e.Incident.GetType())
		case api.FieldErrorMessage:
			return c.Texts(e.Incident.GetMessage())
		case api.FieldCreationTime:
			return c.Optional(e.Incident.GetRaisedAt())
		}
		return search.Unknown
	}
}

func ofVariable(v *api.Variable) search.Facts {
	return func(c search.Condition) search.Verdict {
		switch c.Field {
		case api.FieldName:
			return c.Texts(v.Name)
		case api.FieldValue:
			return c.Texts(string(v.Value))
		case api.FieldScopeKey:
			return c.Optional(int64(v.ScopeKey))
		}
		return search.Unknown
	}
}

// ofWait returns the facts of a job or of a message subscription.
func ofWait(w *api.Wait) search.Facts {
	return func(c search.Condition) search.Verdict {
		switch c.Field {
		case api.FieldJobKey:
			return c.Number(int64(w.Key))
		case api.FieldType, api.FieldMessageName:
			return c.Texts(w.Name)
		case api.FieldCorrelationKey:
			return c.Texts(w.CorrelationKey)
		case api.FieldRetries:
			return c.Number(int64(w.Retries))
		case api.FieldElementID:
			return c.Texts(w.ElementId)
		case api.FieldElementInstanceKey:
			return c.Optional(int64(w.ElementInstanceKey))
		}
		return search.Unknown
	}
}

func ofUserTask(task *api.UserTask) search.Facts {
	return func(c search.Condition) search.Verdict {
		switch c.Field {
		case api.FieldUserTaskKey, api.FieldElementInstanceKey:
			return c.Number(int64(task.Key))
		case api.FieldElementID:
			return c.Texts(task.ElementId)
		case api.FieldName:
			return c.Texts(task.Name)
		case api.FieldAssignee:
			return c.Texts(task.Assignee)
		case api.FieldCandidateUser:
			return c.Texts(task.CandidateUsers...)
		case api.FieldCandidateGroup:
			return c.Texts(task.CandidateGroups...)
		case api.FieldPriority:
			return c.Number(int64(task.Priority))
		case api.FieldCreationDate:
			return c.Number(task.CreatedAt)
		case api.FieldDueDate:
			return c.Optional(millisOf(task.DueDate))
		case api.FieldFollowUpDate:
			return c.Optional(millisOf(task.FollowUpDate))
		}
		return search.Unknown
	}
}

// millisOf returns zero for no date.
func millisOf(date string) int64 {
	at, err := time.Parse(time.RFC3339, date)
	if err != nil {
		return 0
	}
	return at.UnixMilli()
}

package view

import (
	"cmp"
	"time"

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
			return c.Texts(inst.BusinessID)
		case api.FieldRootKey:
			return c.Number(int64(cmp.Or(inst.RootKey(), inst.Key)))
		case api.FieldTags:
			return c.Texts(inst.Tags()...)
		}
		return search.OfModel(inst.Model.Name, inst.Model.VersionTag)(c)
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
			return c.Truth(inst.HasIncident())
		case api.FieldHasOwnIncident:
			return c.Truth(inst.HasOwnIncident())
		case api.FieldHadIncident:
			return c.Truth(inst.HadIncident())
		case api.FieldParentKey:
			return c.Optional(int64(inst.Caller.Instance))
		case api.FieldParentElementKey:
			return c.Optional(int64(inst.Caller.Element))
		case api.FieldElementID:
			ids := each(func(a process.ActiveElement) string { return a.Element().ID })
			for join := range inst.Joins() {
				ids = append(ids, join.Gateway.ID)
			}
			return c.Texts(ids...)
		case api.FieldErrorMessage:
			return c.Texts(each(func(a process.ActiveElement) string { return a.Describe().Incident.GetMessage() })...)
		case api.FieldVariables:
			var values [][]byte
			for scope := range inst.Scopes() {
				values = append(values, scope.Variable(c.Variable))
			}
			return c.Values(values...)
		}
		return search.Unknown
	}
}

// ofIncident returns what one incident tells about its instance.
func ofIncident(holder process.ActiveElement) search.Facts {
	return func(c search.Condition) search.Verdict {
		switch c.Field {
		case api.FieldIncidentElementID:
			return c.Texts(holder.Element().ID)
		case api.FieldIncidentMessage:
			return c.Texts(holder.Describe().Incident.GetMessage())
		}
		return search.Unknown
	}
}

func ofElement(e element) search.Facts {
	return func(c search.Condition) search.Verdict {
		switch c.Field {
		case api.FieldElementID:
			return c.Texts(e.id)
		case api.FieldElementName:
			return c.Texts(cmp.Or(e.name, e.id))
		case api.FieldType:
			return c.Texts(e.typeName)
		}
		return search.Unknown
	}
}

func ofElementID(id string) search.Facts {
	return func(c search.Condition) search.Verdict {
		if c.Field == api.FieldElementID {
			return c.Texts(id)
		}
		return search.Unknown
	}
}

func ofState(item *api.Item) search.Facts {
	return func(c search.Condition) search.Verdict {
		switch c.Field {
		case api.FieldState, api.FieldSubscriptionState:
			return c.Texts(item.State)
		case api.FieldEndDate, api.FieldEndTime, api.FieldCompletionDate, api.FieldEvaluationDate:
			return c.Optional(item.EndedAt)
		}
		return search.Unknown
	}
}

// ofElementInstance knows the start time only if that is set.
func ofElementInstance(e *api.ElementInstance) search.Facts {
	return func(c search.Condition) search.Verdict {
		switch c.Field {
		case api.FieldElementInstanceKey:
			return c.Optional(int64(e.Key))
		case api.FieldElementScopeKey:
			return c.Number(int64(e.ScopeKey))
		case api.FieldElementID:
			return c.Texts(e.ElementId)
		case api.FieldElementName:
			return c.Texts(cmp.Or(e.Name, e.ElementId))
		case api.FieldType:
			return c.Texts(e.Type)
		case api.FieldStartDate:
			if e.StartedAt != 0 {
				return c.Number(e.StartedAt)
			}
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
			return c.Values(v.Value)
		case api.FieldVariableKey:
			return c.Number(int64(v.Key))
		case api.FieldScopeKey:
			return c.Optional(int64(v.ScopeKey))
		}
		return search.Unknown
	}
}

// ofWait returns the facts of a job, a message subscription or a correlation.
func ofWait(w *api.Wait) search.Facts {
	return func(c search.Condition) search.Verdict {
		switch c.Field {
		case api.FieldJobKey, api.FieldMessageKey:
			return c.Number(int64(w.Key))
		case api.FieldLastUpdateTime, api.FieldLastUpdatedDate, api.FieldCorrelationTime:
			return c.Number(w.Since)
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

func ofJob(job *api.Job, progress *api.JobProgress) search.Facts {
	return func(c search.Condition) search.Verdict {
		switch c.Field {
		case api.FieldKind:
			return c.Texts(job.Kind.String())
		case api.FieldPriority:
			return c.Number(int64(job.Priority))
		case api.FieldListenerEvent:
			return c.Texts(job.ListenerEvent.String())
		case api.FieldCreationTime:
			return c.Optional(progress.GetCreatedAt())
		case api.FieldErrorCode:
			return c.Texts(progress.GetErrorCode())
		case api.FieldErrorMessage:
			return c.Texts(progress.GetErrorMessage())
		case api.FieldHasFailed:
			return c.Truth(progress.GetFailedWithRetriesLeft())
		case api.FieldIsDenied:
			return c.Truth(progress.GetDenied())
		case api.FieldDeniedReason:
			return c.Texts(progress.GetDeniedReason())
		}
		return search.Unknown
	}
}

func ofDecisionInstance(instance uint64, item *api.Item) search.Facts {
	d := item.Decision
	return func(c search.Condition) search.Verdict {
		switch c.Field {
		case api.FieldEvaluationKey:
			return c.Texts(api.EvaluationKey(instance, item.EvaluationNumber()))
		case api.FieldDecisionID:
			return c.Texts(d.Id)
		case api.FieldDecisionKey, api.FieldRootDecisionKey:
			return c.Number(int64(d.Key))
		case api.FieldDecisionName:
			return c.Texts(d.Name)
		case api.FieldDecisionVersion:
			return c.Number(int64(d.Version))
		case api.FieldRequirementsKey:
			return c.Number(int64(d.RequirementsKey))
		case api.FieldDecisionType:
			return c.Texts(item.DecisionInstance.Type)
		case api.FieldEvaluationFailure:
			return c.Texts(item.DecisionInstance.Failure)
		}
		return search.Unknown
	}
}

// ofTaskVariables returns the variables of a task's outermost scope, and those of its own.
func ofTaskVariables(root, task process.ActiveElement) search.Facts {
	return func(c search.Condition) search.Verdict {
		switch c.Field {
		case api.FieldInstanceVariables:
			return c.Values(root.Variable(c.Variable))
		case api.FieldLocalVariables:
			return c.Values(task.Variable(c.Variable))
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
			return c.Texts(cmp.Or(task.Name, task.ElementId))
		case api.FieldScope:
			id := task.Definition.GetProcessId()
			return c.InScope(c.ScopeFor(id, task.CandidateGroups...).HasTask(id, task))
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

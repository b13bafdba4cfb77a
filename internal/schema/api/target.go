package api

// NounInstance is what Target calls a process instance.
const NounInstance = "process instance"

// Target returns the key that a request addresses and what kind of thing that
// is, or zero if it addresses none.
func (r *Request) Target() (key uint64, noun string) {
	switch op := r.Op.(type) {
	case *Request_CompleteJob:
		return op.CompleteJob.GetJobKey(), "job"
	case *Request_FailJob:
		return op.FailJob.GetJobKey(), "job"
	case *Request_ThrowError:
		return op.ThrowError.GetJobKey(), "job"
	case *Request_UpdateJob:
		return op.UpdateJob.GetJobKey(), "job"
	case *Request_ResolveIncident:
		return op.ResolveIncident.GetIncidentKey(), "incident"
	case *Request_SetVariables:
		return op.SetVariables.GetScopeKey(), "element instance"
	case *Request_ActivateAdHoc:
		return op.ActivateAdHoc.GetSubprocessKey(), "ad-hoc subprocess"
	case *Request_SendMessage:
		return op.SendMessage.GetInstanceKey(), NounInstance
	case *Request_Cancel:
		return op.Cancel.GetInstanceKey(), NounInstance
	case *Request_Erase:
		return op.Erase.GetInstanceKey(), NounInstance
	case *Request_Suspend:
		return op.Suspend.GetInstanceKey(), NounInstance
	case *Request_MoveTimer:
		return op.MoveTimer.GetInstanceKey(), NounInstance
	case *Request_Modify:
		return op.Modify.GetInstanceKey(), NounInstance
	case *Request_Migrate:
		return op.Migrate.GetInstanceKey(), NounInstance
	case *Request_CompleteUserTask:
		return op.CompleteUserTask.GetUserTaskKey(), "user task"
	case *Request_AssignUserTask:
		return op.AssignUserTask.GetUserTaskKey(), "user task"
	case *Request_UpdateUserTask:
		return op.UpdateUserTask.GetUserTaskKey(), "user task"
	case *Request_GetUserTask:
		return op.GetUserTask.GetUserTaskKey(), "user task"
	case *Request_GetView:
		return op.GetView.GetInstanceKey(), NounInstance
	case *Request_GetInstance:
		return op.GetInstance.GetInstanceKey(), NounInstance
	case *Request_GetJournal:
		return op.GetJournal.GetInstanceKey(), NounInstance
	case *Request_GetMessage:
		return op.GetMessage.GetMessageKey(), "message"
	case *Request_GetSignal:
		return op.GetSignal.GetSignalKey(), "signal"
	default:
		return 0, ""
	}
}

// Awaits reports whether a request waits for an instance's end.
func (r *Request) Awaits() bool {
	return r.GetStart().GetAwait() != nil || r.GetGetInstance().GetAwait() != nil
}

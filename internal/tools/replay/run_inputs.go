package replay

import (
	"encoding/json"
	"slices"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// start begins the instance at the top as it began in the record. It reports false if the model cannot start so.
func (r *run) start() bool {
	root := r.record.root
	f := r.files[root.DefinitionKey]
	if r.candidate != nil && r.candidate.processes[root.ProcessID] != nil {
		f = r.candidate.processes[root.ProcessID]
	}
	m := r.join(root.Key, f, root.ProcessID, root)
	r.now = root.Events[0].Time
	step := r.firstStep(m, triggerOf(root))
	if step != nil {
		r.note(m, step)
		r.settle()
	}
	return step != nil
}

func (r *run) firstStep(m *member, trigger *api.Event) (step []byte) {
	inst := m.Instance
	c := r.cause()
	start := m.Model.Element(trigger.GetElementId())
	switch kind := trigger.GetType(); {
	case trigger == nil:
		events := m.recorded.Events
		req := &api.Start{BusinessId: m.recorded.BusinessID, Variables: events[0].Variables}
		if len(events) > 1 && events[1].Type == "START_OPTIONS_SET" {
			var options struct{ Tags, TerminateAfter []string }
			_ = json.Unmarshal(events[1].Variables, &options) // The baseline fails if they matter and are missing.
			req.Tags = options.Tags
			req.TerminateAfter = options.TerminateAfter
		}
		step, _ = r.runner.Start(inst, 1, c, req)
	case kind == "MESSAGE_RECEIVED" && m.Model.StartFor(bpmn.Message, trigger.Name) != nil:
		step = r.runner.StartByMessage(inst, 1, c, messageOf(trigger))
	case kind == "SIGNAL_RECEIVED" && m.Model.StartFor(bpmn.Signal, trigger.Name) != nil:
		step = r.runner.StartBySignal(inst, 1, c, trigger.Key, trigger.Name, trigger.Variables)
	case kind == "TIMER_FIRED" && slices.Contains(m.Model.TimerStarts, start):
		step = r.runner.StartByTimer(inst, 1, c, start, trigger.DueAt)
	case kind == "CONDITION_MET" && slices.Contains(m.Model.ConditionalStarts, start) && r.runner.StartConditionHolds(start, trigger.Key, r.now, trigger.Variables):
		step = r.runner.StartByCondition(inst, 1, c, start, trigger.Key, trigger.Variables)
	}
	return step
}

func messageOf(e *api.Event) process.Message {
	return process.Message{Key: e.Key, Name: e.Name, CorrelationKey: e.CorrelationKey, Variables: e.Variables}
}

// give has a member take an input. It reports false, and changes nothing, if the input does not apply.
func (r *run) give(in *input) bool {
	m := r.byKey[in.instance.Key]
	if m == nil {
		return false
	}
	terminates := in.Type == "INSTANCE_TERMINATED" || in.Type == "INSTANCE_TERMINATING"
	isOver := m.State != api.State_ACTIVE || m.Terminating() && in.Type == "INSTANCE_TERMINATING"
	if r.baseline == nil {
		in.isOwn = terminates && isOver
	}
	if isOver || in.isOwn {
		return terminates
	}
	if in.Type == "USER_TASK_ASSIGNED" || in.Type == "USER_TASK_UPDATED" { // Only listeners could turn these into a difference.
		element := m.Model.Element(in.ElementId)
		if element != nil && element.Loop != nil {
			element = element.Loop.Activity
		}
		return element != nil && element.Listeners == nil
	}
	r.now = max(r.now, in.Time)
	step := r.stepFor(m, in)
	if step != nil {
		r.note(m, step)
		r.settle()
	}
	return step != nil
}

// stepFor returns nil if the interpreter refuses the input, or nothing waits for it.
func (r *run) stepFor(m *member, in *input) (step []byte) {
	inst := m.Instance
	c := r.cause()
	var key uint64
	if target := r.begun[in.target]; target != nil {
		key = target.key
	} else if in.target.event != "" && in.Type != "TIMER_FIRED" {
		return nil
	}
	switch in.Type {
	case "JOB_COMPLETED":
		step, _ = r.runner.CompleteJob(inst, c, &api.CompleteJob{JobKey: key, Variables: in.Variables})
	case "JOB_FAILED": // A back-off only delays the next recorded result.
		if r.hasRecordedRetries(in.target) {
			step, _ = r.runner.FailJob(inst, c, &api.FailJob{JobKey: key, Retries: in.Retries, ErrorMessage: in.ErrorMessage, Variables: in.Variables})
		}
	case "JOB_ERROR_THROWN":
		step, _ = r.runner.ThrowError(inst, c, &api.ThrowError{JobKey: key, ErrorCode: in.Name, ErrorMessage: in.ErrorMessage, Variables: in.Variables})
	case "INCIDENT_RESOLVED": // Each recorded failure has its own count of retries, so updates of that are left out.
		step, _ = r.runner.ResolveIncident(inst, c, &api.ResolveIncident{IncidentKey: key, GiveRetry: true})
	case "USER_TASK_COMPLETING", "USER_TASK_COMPLETED":
		step, _ = r.runner.CompleteUserTask(inst, c, &api.CompleteUserTask{UserTaskKey: key, Variables: in.Variables})
	case "VARIABLES_UPDATED":
		step = r.setVariables(inst, in)
	case "TIMER_SCHEDULED":
		step, _ = r.runner.MoveTimer(inst, c, &api.MoveTimer{ElementId: in.ElementId, DueAt: in.DueAt})
	case "INSTANCE_TERMINATING", "INSTANCE_TERMINATED":
		step, _ = r.runner.Cancel(inst, c, new(api.Cancel))
	case "TIMER_FIRED":
		for _, o := range in.timers {
			if timer := r.begun[o]; timer != nil && timer.isOpen && (r.baseline == nil || o == in.target) {
				in.target = o
				return r.runner.FireTimer(inst, c, timer.version)
			}
		}
	case "MESSAGE_RECEIVED":
		if in.Key == 0 {
			c.Acknowledged = true
			step, _ = r.runner.Send(inst, c, &api.SendMessage{Name: in.Name, Variables: in.Variables})
		} else if w := r.waitFor(m, process.MessageWait, in); w != nil {
			step = r.runner.Correlate(inst, c, w.ID, messageOf(in.Event))
		}
	case "SIGNAL_RECEIVED":
		if w := r.waitFor(m, process.SignalWait, in); w != nil {
			m.signalled[[2]uint64{in.Key, w.ID}] = true
			step = r.runner.Signal(inst, c, w.ID, in.Key, in.Variables)
		}
	}
	return step
}

func (r *run) setVariables(inst *process.Instance, in *input) (step []byte) {
	scope := onlyScope(inst, in.ElementId)
	if scope == 0 {
		return nil
	}
	switch staysAnyway := inst.HasLocals(scope, in.Variables); {
	case r.baseline == nil:
		in.mayBeGlobal = in.Local && staysAnyway
	case in.mayBeGlobal && !staysAnyway:
		r.giveUp(inst, in.ElementId, "the record cannot tell whether a client's write was meant to be local, and in the candidate that matters")
		return nil
	}
	step, _ = r.runner.SetVariables(inst, r.cause(), &api.SetVariables{ScopeKey: scope, Variables: in.Variables, Local: in.Local})
	return step
}

// hasRecordedRetries reports whether a job began with as many retries as in the record. Its worker has counted down from those.
func (r *run) hasRecordedRetries(job occurrence) bool {
	if r.baseline == nil {
		return true
	}
	ours := r.begun[job]
	twin := r.baseline.begun[job]
	return ours != nil && twin != nil && ours.retries == twin.retries
}

// waitFor returns the oldest wait at the element of a message or signal, or nil. A signal reaches each wait once.
func (r *run) waitFor(m *member, kind process.WaitKind, in *input) *process.Wait {
	for w := range m.Waits() {
		if w.Kind == kind && w.Name == in.Name && w.CorrelationKey == in.CorrelationKey &&
			(in.ElementId == "" || w.ElementID() == in.ElementId) && !m.signalled[[2]uint64{in.Key, w.ID}] {
			return w
		}
	}
	return nil
}

// onlyScope returns the key of the instance, or of an element that is active exactly once. Otherwise it returns zero.
func onlyScope(inst *process.Instance, element string) (key uint64) {
	if element == "" {
		return inst.Key
	}
	for active := range inst.ActiveElements() {
		if active.Element().ID != element {
			continue
		}
		if key != 0 {
			return 0
		}
		key = active.Key()
	}
	return key
}

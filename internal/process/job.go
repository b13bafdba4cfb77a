package process

import (
	"cmp"
	"strconv"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// A job's key is zero if there is no job.
type job struct {
	key     uint64
	kind    string
	retries int32
}

func (r *Runner) enterJobTask(t *token) *failure {
	kind, f := r.evaluateName("job type", t.element.Job.Type)
	if f != nil {
		return f
	}
	retries, f := r.evaluateRetries(t.element.Job.Retries)
	if f != nil {
		return f
	}
	var task string
	if t.element.UserTask != nil {
		task, f = r.evaluateTask(t.element.UserTask)
	}
	if f == nil {
		f = r.stageCatches(t)
	}
	if f != nil {
		return f
	}
	r.emitStaged()
	r.emitAbout(t, r.withKeys(t, &event{kind: jobCreated, name: kind, retries: retries, text: task}))
	r.drainInbox()
	return nil
}

func (r *Runner) evaluateRetries(text bpmn.Text) (int32, *failure) {
	value, f := r.evaluateText(text)
	if f != nil {
		return 0, f
	}

	retries, err := strconv.ParseUint(textOf(value), 10, 31)
	if err != nil {
		return 0, r.wrongType("number of retries", text.Expression, value, "a whole number that is not negative")
	}
	return int32(retries), nil
}

func (inst *Instance) jobToken(jobKey uint64) (*token, *Refusal) {
	if t := inst.tokenWith(jobKey); t != nil && t.job.key == jobKey {
		return t, nil
	}
	return nil, refuse(api.Code_NOT_FOUND, "there is no job %d: it may have been completed, or cancelled with its task", jobKey)
}

// workedOn returns the token of a job that can accept a result. A job in back-off can, because a
// worker whose lease ran out may still be the first to succeed.
func (inst *Instance) workedOn(jobKey uint64) (*token, *Refusal) {
	t, refusal := inst.jobToken(jobKey)
	if refusal == nil && t.incident != nil {
		return nil, refuse(api.Code_INVALID_STATE, "job %d has failed with incident %d: resolve that first", jobKey, t.incident.key)
	}
	if refusal == nil && inst.Awaits(ParentWait) && t.waitFor(ParentWait) != nil {
		return nil, refuse(api.Code_INVALID_STATE, "job %d has thrown an error, which is with the parent instance", jobKey)
	}
	return t, refusal
}

// CompleteJob completes a job's task.
func (r *Runner) CompleteJob(inst *Instance, c Cause, req *api.CompleteJob) ([]byte, *Refusal) {
	t, refusal := inst.workedOn(req.JobKey)
	if refusal != nil {
		return nil, refusal
	}
	r.begin(inst, &c)
	to, fits := r.route(t.element, t, req.Variables, t.localBytes())
	if !fits {
		return nil, tooLarge()
	}
	r.emitAbout(t, &event{kind: jobCompleted, key: req.JobKey, variables: req.Variables, destination: to})
	r.complete(t)
	return r.finish(), nil
}

// FailJob offers a job again, now or after a back-off, or raises an incident if
// it has no retries left. The variables become local to the task.
func (r *Runner) FailJob(inst *Instance, c Cause, req *api.FailJob) ([]byte, *Refusal) {
	t, refusal := inst.workedOn(req.JobKey)
	if refusal != nil {
		return nil, refusal
	}
	if !inst.fits([]write{{t, req.Variables}}, 0) {
		return nil, tooLarge()
	}
	r.begin(inst, &c)
	message := clip(req.ErrorMessage, maxErrorMessage)
	r.emitAbout(t, &event{kind: jobFailed, key: req.JobKey, retries: max(req.Retries, 0), text: message, variables: req.Variables, destination: toLocals})
	switch {
	case req.Retries <= 0 && message == "":
		r.raise(t, fail(jobNoRetries, "the job has no retries left: give it some, then resolve this"))
	case req.Retries <= 0:
		r.raise(t, &failure{jobNoRetries, message})
	case req.RetryBackOff > 0:
		r.emitAbout(t, &event{kind: jobBackOffStarted, key: req.JobKey, dueAt: r.now + min(req.RetryBackOff, lastDueAt-r.now)})
	default:
		r.retryJob(t)
	}
	return r.finish(), nil
}

func (r *Runner) retryJob(t *token) {
	r.emitAbout(t, &event{kind: jobRetried, key: t.job.key, retries: t.job.retries})
}

// ThrowError passes a job's error to the event that catches it, or to the parent instance. If
// nothing catches it, it raises an incident, and resolving that offers the job again.
func (r *Runner) ThrowError(inst *Instance, c Cause, req *api.ThrowError) ([]byte, *Refusal) {
	t, refusal := inst.workedOn(req.JobKey)
	if refusal != nil {
		return nil, refusal
	}
	r.begin(inst, &c)
	code := clip(req.ErrorCode, api.MaxName)
	message := clip(req.ErrorMessage, maxErrorMessage)
	th := thrown{bpmn.Error, code, req.Variables}
	catcher := t.catcher(th)
	if catcher != nil {
		if _, fits := r.route(catcher.event, catcher.owner.scopeFor(catcher.event), req.Variables, 0); !fits {
			return nil, tooLarge()
		}
	}
	r.emitAbout(t, &event{kind: jobErrorThrown, key: req.JobKey, name: code, text: message, variables: req.Variables, destination: nowhere})
	switch {
	case catcher != nil:
		r.catch(catcher, th)
	case inst.Caller.Instance != 0:
		r.throwToParent(t, th, message)
	default:
		r.raise(t, uncaughtFromJob(code, message))
	}
	return r.finish(), nil
}

// UpdateJob sets a job's retries, and notes a new end of its lease.
func (r *Runner) UpdateJob(inst *Instance, c Cause, req *api.UpdateJob) ([]byte, *Refusal) {
	t, refusal := inst.jobToken(req.JobKey)
	if refusal != nil {
		return nil, refusal
	}
	if req.Retries < 0 || req.Retries == 0 && req.Timeout == nil {
		return nil, refuse(api.Code_INVALID_ARGUMENT, "retries must be at least 1, not %d", req.Retries)
	}
	e := event{kind: jobUpdated, key: req.JobKey, retries: cmp.Or(req.Retries, t.job.retries)}
	if req.Timeout != nil {
		if inst.JobWait(req.JobKey) == nil {
			return nil, refuse(api.Code_INVALID_STATE, "job %d has failed, so it has no lease to change: activate it again first", req.JobKey)
		}
		e.dueAt = c.Time + *req.Timeout
	}
	r.begin(inst, &c)
	r.emitAbout(t, &e)
	return r.finish(), nil
}

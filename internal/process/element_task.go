package process

import (
	"cmp"
	"strconv"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/schema/api"
)

func (r *Runner) enterJobTask(t *token) *failure {
	created, f := r.evaluateJob(t.element.Job)
	if f == nil && t.element.UserTask != nil {
		created.text, f = r.evaluateTask(t.element.UserTask)
	}
	if f == nil {
		f = r.stageCatches(t)
	}
	if f != nil {
		return f
	}
	r.emitStaged()
	r.emitAbout(t, r.withKeys(t, &created))
	return nil
}

// evaluateJob returns the event that creates a job, without its keys.
func (r *Runner) evaluateJob(model *bpmn.Job) (created event, f *failure) {
	created.kind = jobCreated
	created.name, f = r.evaluateName("job type", model.Type)
	if f == nil {
		created.retries, f = r.evaluateRetries(model.Retries)
	}
	if f == nil && model.Priority != (bpmn.Text{}) {
		created.number, f = r.evaluateJobPriority(model.Priority)
	}
	if f == nil && model.FairnessKey != (bpmn.Text{}) {
		created.correlationKey, f = r.evaluateFairnessKey(model.FairnessKey)
	}
	return created, f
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

// evaluateJobPriority gives the priority as an event stores it.
func (r *Runner) evaluateJobPriority(text bpmn.Text) (uint64, *failure) {
	value, f := r.evaluateText(text)
	if f != nil {
		return 0, f
	}
	priority, err := strconv.ParseInt(textOf(value), 10, 32)
	if err != nil {
		return 0, r.wrongType("job priority", text.Expression, value, "a whole number of 32 bits")
	}
	return storedPriority(int32(priority)), nil
}

// evaluateFairnessKey gives no key for null, so such jobs take their turns together.
func (r *Runner) evaluateFairnessKey(text bpmn.Text) (string, *failure) {
	value, f := r.evaluateText(text)
	key := textOf(value)
	if f == nil && (len(key) > api.MaxName || key == "" && value != nil && value != "") {
		return "", r.wrongType("fairness key", text.Expression, value, "null, or a string or number of up to 256 bytes")
	}
	return key, f
}

func (inst *Instance) jobToken(jobKey uint64) (*token, *Refusal) {
	if t := inst.tokenWith(jobKey); t != nil && t.job.key == jobKey {
		return t, nil
	}
	return nil, refuse(api.Code_NOT_FOUND, "there is no job %d: it may have been completed, or cancelled with its task", jobKey)
}

// JobType returns "" unless the instance has the job.
func (inst *Instance) JobType(jobKey uint64) string {
	if t := inst.tokenWith(jobKey); t != nil && t.job.key == jobKey {
		return t.job.kind
	}
	return ""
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

// leasedWith is workedOn for a result, which must have the lease token that the job has, if any.
func (inst *Instance) leasedWith(jobKey uint64, leaseToken string) (*token, *Refusal) {
	t, refusal := inst.workedOn(jobKey)
	if refusal != nil {
		return nil, refusal
	}
	return t, t.refusalOfLease(leaseToken)
}

func (t *token) refusalOfLease(leaseToken string) *Refusal {
	switch {
	case leaseToken == t.job.terms.orNone().LeaseToken:
		return nil
	case leaseToken == "":
		return refuse(api.Code_INVALID_STATE, "job %d was last handed out with a lease token: send that token, or activate the job again", t.job.key)
	}
	return refuse(api.Code_INVALID_STATE, "the lease token is not that of job %d, which may have been handed out again: leave it to its present worker", t.job.key)
}

// AcceptsResult reports whether the instance has a job that is open or in back-off.
func (inst *Instance) AcceptsResult(jobKey uint64) bool {
	t, _ := inst.workedOn(jobKey)
	return t != nil
}

// IsListenersJob reports whether an open job is a listener's, and so can never throw an error.
func (inst *Instance) IsListenersJob(jobKey uint64) bool {
	t, _ := inst.workedOn(jobKey)
	return t != nil && t.hasListenerJob()
}

// jobKind says what t's job is for.
func (t *token) jobKind() api.Job_Kind {
	switch {
	case t.listeners.stage.changesTask():
		return api.Job_TASK_LISTENER
	case t.hasListenerJob():
		return api.Job_EXECUTION_LISTENER
	case t.element.AdHoc != nil:
		return api.Job_AD_HOC_SUB_PROCESS
	}
	return api.Job_BPMN_ELEMENT
}

// CompleteJob completes a job's task, or goes on from its listener or its ad-hoc subprocess.
func (r *Runner) CompleteJob(inst *Instance, c Cause, req *api.CompleteJob) ([]byte, *Refusal) {
	t, refusal := inst.leasedWith(req.JobKey, req.LeaseToken)
	if refusal != nil {
		return nil, refusal
	}
	switch kind := t.jobKind(); {
	case req.Verdict != nil && kind != api.Job_TASK_LISTENER:
		return nil, refuse(api.Code_INVALID_ARGUMENT, "job %d is not a task listener's, so it can neither deny nor correct: complete it without a result", req.JobKey)
	case req.AdHoc != nil && kind != api.Job_AD_HOC_SUB_PROCESS:
		return nil, refuse(api.Code_INVALID_ARGUMENT, "job %d is not an ad-hoc subprocess's, so it cannot steer one: complete it without a result", req.JobKey)
	case kind == api.Job_EXECUTION_LISTENER:
		return r.completeExecutionListener(inst, c, t, req)
	case kind == api.Job_TASK_LISTENER:
		return r.completeTaskListener(inst, c, t, req)
	case kind == api.Job_AD_HOC_SUB_PROCESS:
		return r.completeAdHocJob(inst, c, t, req)
	}
	r.begin(inst, &c)
	to, fits := r.route(t.element, t, req.Variables, t.localBytes())
	if !fits {
		return nil, tooLarge()
	}
	e := event{kind: jobCompleted, key: req.JobKey, variables: req.Variables, destination: to}
	r.emitAbout(t, &e)
	r.complete(t)
	return r.finish(), nil
}

// FailJob offers a job again, now or after a back-off, or raises an incident if
// it has no retries left. The variables become local to the task.
func (r *Runner) FailJob(inst *Instance, c Cause, req *api.FailJob) ([]byte, *Refusal) {
	t, refusal := inst.leasedWith(req.JobKey, req.LeaseToken)
	if refusal != nil {
		return nil, refusal
	}
	if !inst.fits([]write{{t, req.Variables}}, 0) {
		return nil, tooLarge()
	}
	r.begin(inst, &c)
	message := clip(req.ErrorMessage, maxErrorMessage)
	r.emitAbout(t, &event{kind: jobFailed, key: req.JobKey, retries: max(req.Retries, 0), text: message, variables: req.Variables, destination: toLocals})
	r.keepForEndListener(t, req.Variables)
	switch {
	case req.Retries <= 0 && message == "":
		r.raise(t, fail(jobNoRetries, "the job has no retries left: give it some, then resolve this"))
	case req.Retries <= 0:
		r.raise(t, &failure{jobNoRetries, message})
	case req.RetryBackOff > 0:
		r.emitAbout(t, &event{kind: jobBackOffStarted, key: req.JobKey, dueAt: r.timersFrom() + min(req.RetryBackOff, lastDueAt-r.timersFrom())})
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
	t, refusal := inst.leasedWith(req.JobKey, req.LeaseToken)
	if refusal != nil {
		return nil, refusal
	}
	if t.hasListenerJob() {
		return nil, refuse(api.Code_INVALID_STATE, "job %d is a listener's, which cannot throw an error: complete it or fail it", req.JobKey)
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

// UpdateJob sets a job's retries, its priority and its lease token, and notes a new end of its lease.
func (r *Runner) UpdateJob(inst *Instance, c Cause, req *api.UpdateJob) ([]byte, *Refusal) {
	t, refusal := inst.jobToken(req.JobKey)
	if refusal != nil {
		return nil, refusal
	}
	if req.Retries < 0 || req.Retries == 0 && req.Timeout == nil && req.Priority == nil && req.NextLeaseToken == nil {
		return nil, refuse(api.Code_INVALID_ARGUMENT, "retries must be at least 1, not %d", req.Retries)
	}
	if req.LeaseToken != "" || req.NextLeaseToken != nil {
		if refusal := t.refusalOfLease(req.LeaseToken); refusal != nil {
			return nil, refusal
		}
	}
	if (req.Timeout != nil || req.NextLeaseToken != nil) && inst.JobWait(req.JobKey) == nil {
		return nil, refuse(api.Code_INVALID_STATE, "job %d has failed, so it has no lease to change: activate it again first", req.JobKey)
	}
	e := event{kind: jobUpdated, key: req.JobKey, retries: cmp.Or(req.Retries, t.job.retries)}
	if req.Timeout != nil {
		e.dueAt = c.Time + *req.Timeout
	}
	if req.Priority != nil {
		e.number = setsPriority | storedPriority(*req.Priority)
	}
	if req.NextLeaseToken != nil {
		e.number |= setsLeaseToken
		e.text = *req.NextLeaseToken
	}
	switch end := t.job.terms.orNone().LeaseEnd; {
	case req.StoredLease != nil && req.StoredLease.FormerEnd != end:
		return nil, refuse(api.Code_INVALID_STATE, "job %d has been handed out again", req.JobKey)
	case req.StoredLease != nil:
		e.number |= setsLeaseEnd
		e.dueAt = req.StoredLease.End
	case req.Timeout != nil && end != 0:
		e.number |= setsLeaseEnd
	}
	if req.NextLeaseToken != nil { // An activation can come in the middle of a run.
		e.element = t.element
		e.subject = t.id
		return r.noteAlone(inst, &c, &e), nil
	}
	r.begin(inst, &c)
	r.emitAbout(t, &e)
	return r.finish(), nil
}

// enterScriptTask opens no waits for boundary events: the task is over before
// any could happen.
func (r *Runner) enterScriptTask(t *token) *failure {
	script := t.element.Script
	value, f := r.evaluateJSON(script.Expression)
	if f != nil {
		return f
	}
	result, f := document(script.Result, value)
	if f != nil {
		return f
	}
	r.emitStaged()
	r.deliver(t, &event{kind: scriptEvaluated, variables: result})
	return nil
}

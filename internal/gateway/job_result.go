package gateway

import "github.com/millrace-io/millrace/internal/schema/api"

// completeJob drops the parts of a result that say nothing, because clients send those with any job.
func (c *check) completeJob(j *api.CompleteJob) {
	c.key("job key", j.JobKey)
	c.variables(&j.Variables)
	if j.Verdict != nil {
		c.verdict(j.Verdict)
	}
	if j.Verdict.SizeVT() == 0 {
		j.Verdict = nil
	}
	if j.AdHoc.SizeVT() == 0 {
		j.AdHoc = nil
	}
	c.adHocActivations(j.AdHoc.GetActivate())
}

func (c *check) verdict(v *api.TaskVerdict) {
	if !v.Denied {
		v.DeniedReason = ""
	}
	v.DeniedReason = api.ErrorMessage(v.DeniedReason)
	c.optional("assignee", v.GetAssignee())
	if v.Corrections.SizeVT() == 0 {
		v.Corrections = nil
	} else {
		v.Corrections.UserTaskKey = 0 // The job names the task.
		c.taskAttributes(v.Corrections)
	}
}

func (c *check) activateAdHoc(a *api.ActivateAdHoc) {
	c.key("key of the ad-hoc subprocess", a.SubprocessKey)
	c.adHocActivations(a.Instruction.GetActivate())
}

func (c *check) adHocActivations(activations []*api.AdHocActivation) {
	c.count("element to activate", len(activations))
	for _, a := range activations {
		c.required("id of the element to activate", a.ElementId)
		c.variables(&a.Variables)
	}
}

package api

// bareUsual is bareMessage without reflection, for the frequent answers: those to a start, a message, a poll and the read of a view.
// It returns nil for any other, and for one with a rare part. A test compares the two for every field.
func bareUsual(r *Response, tenant string) *Response {
	if r.Detail != "" || r.Tenant != "" {
		return nil
	}
	bare := &Response{Tag: r.Tag, Code: r.Code, Reason: r.Reason, Key: r.Key, ExpiredPosition: r.ExpiredPosition, CatalogVersion: r.CatalogVersion, Tenant: tenant}
	var c bareCopier
	switch result := r.Result.(type) {
	case nil:
	case *Response_Definition:
		bare.Result = &Response_Definition{Definition: c.definition(result.Definition)}
	case *Response_View:
		bare.Result = &Response_View{View: c.view(result.View)}
	case *Response_Jobs:
		jobs := make([]*Job, len(result.Jobs.GetJobs()))
		for i, job := range result.Jobs.GetJobs() {
			jobs[i] = c.job(job)
		}
		bare.Result = &Response_Jobs{Jobs: &Jobs{Jobs: jobs, Waited: result.Jobs.Waited, InDoubt: result.Jobs.InDoubt}}
	default:
		return nil
	}
	if c.rare {
		return nil
	}
	return bare
}

// A bareCopier notes whether it has left out a part.
type bareCopier struct{ rare bool }

func (c *bareCopier) definition(d *Definition) *Definition {
	if d == nil || d.StartForm != nil || d.Tenant != "" || IsQualified(d.ResourceName) {
		c.rare = c.rare || d != nil
		return nil
	} else if !IsQualified(d.ProcessId) {
		return d
	}
	tenant, id := Split(d.ProcessId)
	return &Definition{Key: d.Key, ProcessId: id, Version: d.Version, ResourceName: d.ResourceName, Tenant: tenant}
}

func (c *bareCopier) view(v *View) *View {
	if v == nil {
		return nil
	}
	return &View{
		InstanceKey: v.InstanceKey, JournalVersion: v.JournalVersion, State: v.State, Definition: c.definition(v.Definition),
		BusinessId: Bare(v.BusinessId), StartedAt: v.StartedAt, EndedAt: v.EndedAt, HasIncident: v.HasIncident,
		ParentInstanceKey: v.ParentInstanceKey, ParentElementInstanceKey: v.ParentElementInstanceKey, SuspendedAt: v.SuspendedAt,
		Tags: bareTexts(v.Tags), RootInstanceKey: v.RootInstanceKey, ProcessName: Bare(v.ProcessName), VersionTag: Bare(v.VersionTag),
		MayHaveChildren: v.MayHaveChildren,
	}
}

func (c *bareCopier) job(j *Job) *Job {
	c.rare = c.rare || j.TaskChange != nil || j.OriginalDefinition != nil || j.OriginalElementId != "" || len(j.SecretInputs) > 0
	return &Job{
		Key: j.Key, Type: Bare(j.Type), InstanceKey: j.InstanceKey, Definition: c.definition(j.Definition), ElementId: Bare(j.ElementId),
		ElementInstanceKey: j.ElementInstanceKey, CustomHeaders: j.CustomHeaders, Worker: Bare(j.Worker), Retries: j.Retries,
		Deadline: j.Deadline, Variables: j.Variables, BusinessId: Bare(j.BusinessId), Kind: j.Kind, ListenerEvent: j.ListenerEvent,
		Tags: bareTexts(j.Tags), RootInstanceKey: j.RootInstanceKey, PackedVariables: j.PackedVariables, Priority: j.Priority, FairnessKey: Bare(j.FairnessKey),
		LeaseToken: Bare(j.LeaseToken), StoredLeaseEnd: j.StoredLeaseEnd,
	}
}

func bareTexts(texts []string) (bare []string) {
	for _, text := range texts {
		bare = append(bare, Bare(text))
	}
	return bare
}

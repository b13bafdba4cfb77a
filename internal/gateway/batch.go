package gateway

import (
	"slices"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// maxBatchPlan bounds a plan's bytes, because every shard writes it again with each slice of the work.
const maxBatchPlan = 64 << 10

func (c *check) batchPlan(p *api.BatchPlan) {
	if p.Type == api.BatchPlan_UNSPECIFIED || api.BatchPlan_Type_name[int32(p.Type)] == "" {
		c.invalid("there is no batch operation of type %d", p.Type)
	}
	if len(p.Conditions) == 0 {
		c.invalid("the filter is empty, which would select every instance: if that is meant, filter by state")
	}
	migrates := p.Type == api.BatchPlan_MIGRATE_PROCESS_INSTANCE
	modifies := p.Type == api.BatchPlan_MODIFY_PROCESS_INSTANCE
	switch {
	case migrates:
		c.key("target process definition key", p.DefinitionKey)
	case modifies && len(p.Mappings) == 0:
		c.invalid("the modification has no move instructions: give at least one")
	case p.DefinitionKey != 0, !modifies && len(p.Mappings) > 0:
		c.invalid("only a migration has a target definition, and only a migration or a modification has instructions")
	}
	c.holdBefore(p.HoldBefore, p.Type == api.BatchPlan_SUSPEND_PROCESS_INSTANCE)
	c.count("instruction", len(p.Mappings))
	sources := map[string]bool{}
	for _, mapping := range p.Mappings {
		c.required("source element id", mapping.SourceId)
		if modifies || mapping.TargetId != "" {
			c.required("target element id", mapping.TargetId)
		}
		if sources[mapping.SourceId] {
			c.invalid("element %.40q is the source of two instructions: give one", mapping.SourceId)
		}
		sources[mapping.SourceId] = true
	}
	c.jobChanges(p)
	c.search(&api.Search{Kind: p.Selects(), Conditions: p.Conditions})
	for _, condition := range c.flatten(p.Selects(), p.Conditions) {
		if lacksValue(p.Selects(), condition) {
			c.invalid("what the filter compares %.40q with is empty: give a value, or leave the condition out", condition.Field)
		}
	}
	if p.EndedAgo != nil && !slices.ContainsFunc(p.Conditions, (*api.Condition).IsLatestEndDate) {
		c.invalid("endedAgo selects nothing by itself: give the date that it stands for as $lte or $lt of the filter's endDate")
	}
	if size := p.SizeVT(); size > maxBatchPlan {
		c.refuse(api.Code_TOO_LARGE, "the filter and the instructions are %d bytes and the limit is %d: use several operations", size, maxBatchPlan)
	}
}

func (c *check) jobChanges(p *api.BatchPlan) {
	changes := p.Retries != 0 || p.Priority != nil
	switch {
	case p.Type != api.BatchPlan_UPDATE_JOB:
		if changes {
			c.invalid("only an update of jobs has retries or a priority")
		}
		return
	case !changes:
		c.invalid("the changeset is empty: give a priority, or at least one retry")
	case p.Retries != 0:
		c.positive("number of retries", int64(p.Retries))
	}
	for _, condition := range p.Conditions {
		hasEnded := func(o *api.Operand) bool { return o.Text == "COMPLETED" || o.Text == "CANCELED" }
		if condition.Field == api.FieldState && condition.Operator == api.Condition_IN && slices.ContainsFunc(condition.Operands, hasEnded) {
			c.invalid("a job that has ended cannot be updated: leave the states COMPLETED and CANCELED out")
		}
	}
}

// lacksValue reports whether a condition compares with no value at all, or with an empty text.
func lacksValue(kind api.Search_Kind, condition *api.Condition) bool {
	if condition.Operator == api.Condition_PRESENT || condition.Operator == api.Condition_ABSENT {
		return false
	}
	isText := api.Fields[kind][condition.Field] == api.Text
	return len(condition.Operands) == 0 || isText && slices.ContainsFunc(condition.Operands, func(o *api.Operand) bool { return o.Text == "" })
}

func (c *check) steerBatch(s *api.SteerBatch) {
	c.key("batch operation key", s.BatchKey)
	if s.State != api.Batch_ACTIVE && s.State != api.Batch_SUSPENDED && s.State != api.Batch_CANCELED {
		c.invalid("a batch operation can only be made ACTIVE, SUSPENDED or CANCELED")
	}
}

func (c *check) suspendProcess(s *api.SuspendProcess) {
	switch {
	case (s.ProcessId == "") == (s.DefinitionKey == 0):
		c.invalid("give either a process definition id or a process definition key")
	case s.Version < 0 || s.Version != 0 && s.DefinitionKey != 0:
		c.invalid("the version is %d: give a positive one together with an id, or none for all versions", s.Version)
	}
	c.optional("process definition id", s.ProcessId)
	c.position("process definition key", s.DefinitionKey)
	c.holdBefore(s.HoldBefore, !s.Resume)
}

func (c *check) holdBefore(ids []string, suspends bool) {
	switch {
	case len(ids) > 0 && !suspends:
		c.invalid("only a suspension holds tokens before elements: leave holdBefore out")
	case len(ids) > api.MaxHoldBefore:
		c.invalid("holdBefore names %d elements: give at most %d", len(ids), api.MaxHoldBefore)
	default:
		for _, id := range ids {
			c.required("id of an element in holdBefore", id)
		}
	}
}

package catalog

import (
	"maps"
	"slices"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// JobLimit returns the limit of a qualified job type, or nil. m may be nil. A limit that is set again is another pointer.
func (m *Map) JobLimit(jobType string) *api.JobLimit {
	if m == nil {
		return nil
	}
	return m.jobLimits[jobType]
}

// ListJobLimits answers a GetJobLimits request.
func (m *Map) ListJobLimits(op *api.GetJobLimits) *api.Response {
	listed := new(api.JobLimits)
	for _, jobType := range slices.Sorted(maps.Keys(m.jobLimits)) {
		if op.Scope.HasTenant(api.TenantOf(jobType)) {
			listed.Limits = append(listed.Limits, m.jobLimits[jobType])
		}
	}
	return &api.Response{Result: &api.Response_JobLimits{JobLimits: listed}}
}

func (m *Map) applyJobLimit(limit *api.JobLimit) {
	limits := map[string]*api.JobLimit{}
	maps.Copy(limits, m.jobLimits)
	limits[limit.Type] = limit
	if limit.LimitsNothing() {
		delete(limits, limit.Type)
	}
	m.jobLimits = limits
}

// setJobLimit sets or removes a limit, by adding to change.
func (m *StateMachine) setJobLimit(limit *api.JobLimit, change *record.Change) (*api.Deployment, *api.Response) {
	if m.current.JobLimit(limit.Type) == nil && !limit.LimitsNothing() && len(m.current.jobLimits) >= api.MaxJobLimits {
		return nil, api.Failure(api.Code_TOO_LARGE, "a cluster can have at most %d job limits: remove one first", api.MaxJobLimits)
	}
	change.JobLimit = limit
	return new(api.Deployment), nil
}

package rest

import "github.com/millrace-io/millrace/internal/schema/api"

const jobLimitsPath, jobLimitPath = "/api/v1/job-limits", jobLimitsPath + "/{type}"

// A JobLimit bounds how jobs of one type are handed out in the whole cluster.
type JobLimit struct {
	Type      string `json:"type"`
	PerSecond int32  `json:"perSecond,omitempty"`
	MaxActive int32  `json:"maxActive,omitempty"`
	TenantID  string `json:"tenantId"`
}

// JobLimits lists limits.
type JobLimits struct {
	Items []JobLimit `json:"items"`
}

type jobLimitRequest struct {
	PerSecond *int32 `json:"perSecond,omitempty" doc:"No second has more activations. From 1 to 10,000."`
	MaxActive *int32 `json:"maxActive,omitempty" doc:"Workers hold no more jobs at once. From 1 to 100,000."`
	TenantID  string `json:"tenantId,omitempty"`
}

// optionalBound returns zero for a bound that is left out, and refuses one that is given as zero.
func optionalBound[N int32 | int64](c *call, name string, given *N) N {
	if given == nil {
		return 0
	}
	if *given == 0 {
		c.invalid("%s is 0: give at least 1, or leave it out for no bound", name)
	}
	return *given
}

func setJobLimit(c *call, b *jobLimitRequest) *api.Request {
	if b.PerSecond == nil && b.MaxActive == nil {
		c.invalid("the limit is empty: give perSecond, maxActive or both")
	}
	limit := &api.JobLimit{Type: c.r.PathValue("type"), PerSecond: optionalBound(c, "perSecond", b.PerSecond), MaxActive: optionalBound(c, "maxActive", b.MaxActive)}
	return &api.Request{Tenant: b.TenantID, Op: &api.Request_SetJobLimit{SetJobLimit: limit}}
}

func removeJobLimit(c *call) *api.Request {
	return &api.Request{Tenant: c.r.URL.Query().Get("tenantId"), Op: &api.Request_SetJobLimit{SetJobLimit: &api.JobLimit{Type: c.r.PathValue("type")}}}
}

func getJobLimits(*call) *api.Request {
	return &api.Request{Op: &api.Request_GetJobLimits{GetJobLimits: new(api.GetJobLimits)}}
}

func jobLimitsOf(resp *api.Response) JobLimits {
	return JobLimits{list(resp.GetJobLimits().GetLimits(), func(l *api.JobLimit) JobLimit {
		return JobLimit{l.Type, l.PerSecond, l.MaxActive, api.TenantID(l.Tenant)}
	})}
}

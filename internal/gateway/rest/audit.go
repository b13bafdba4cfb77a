package rest

import (
	"cmp"

	"github.com/millrace-io/millrace/internal/schema/api"
)

func getAuditLog(c *call) *api.Request {
	return &api.Request{Op: &api.Request_GetAuditLog{GetAuditLog: &api.GetAuditLog{BeforeVersion: c.query("before")}}}
}

// An AuditLog is a page of the changes to what is deployed, newest first.
type AuditLog struct {
	Entries []AuditEntry `json:"entries" doc:"For the next page, send the last version as before. An empty page is the last."`
}

// An AuditEntry says who changed what is deployed, and when.
type AuditEntry struct {
	Version  uint64       `json:"version" doc:"The version of the catalog that the change made."`
	Time     Time         `json:"time"`
	Actor    NullableText `json:"actor" doc:"Null if the node asked for no credentials, or acted by itself."`
	Action   string       `json:"action" doc:"DEPLOY, DELETE, SUSPEND, RESUME, CREATE_INDEX, DROP_INDEX, SET_JOB_LIMIT, REMOVE_JOB_LIMIT, SAVE_TENANT, CHANGE_SETTINGS, ACCEPT_LOSS or BACKUP."`
	Subjects []string     `json:"subjects" doc:"What it was done to, in words."`
	TenantID string       `json:"tenantId" doc:"It is * for a change to the whole cluster."`
}

func auditLogOf(resp *api.Response) AuditLog {
	return AuditLog{list(resp.GetAuditLog().GetEntries(), func(e *api.AuditEntry) AuditEntry {
		return AuditEntry{e.Version, timeOf(e.Time), NullableText(e.Actor), e.Action, append([]string{}, e.Subjects...), api.TenantID(e.Tenant)}
	})}
}

// An Identity says who sent a request.
type Identity struct {
	Name    NullableText `json:"name" doc:"What the caller's changes are recorded under. Null if the node asks for no credentials."`
	Roles   []string     `json:"roles" doc:"As in the file of tokens, such as read or worker:print-label. If the node asks for no credentials, it is admin."`
	Tenants []string     `json:"tenants" doc:"The ids of those that the caller can reach, as far as this node knows."`
}

func readIdentity(c *call, _ *noBody) *Identity {
	caller := cmp.Or(api.CallerOf(c.r.Context()), &api.Caller{Role: api.RoleAdmin})
	known := c.ask(&api.Request{Op: &api.Request_GetTenants{GetTenants: &api.GetTenants{Cached: true}}}).GetTenants().GetTenants()
	return &Identity{NullableText(caller.Name), api.RoleNames(caller.Role, caller.Grants), list(known, (*api.Tenant).GetId)}
}

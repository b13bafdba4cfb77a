package catalog

import (
	"fmt"
	"slices"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// A page of the audit log has at most so many entries, and an entry names at most so many subjects.
const auditPage, maxAuditSubjects = 100, 20

// AuditLog returns the newest changes that clients asked for before a version. Zero stands for no limit.
func (m *Map) AuditLog(before uint64, scope *api.Scope) *api.AuditLog {
	log := new(api.AuditLog)
	version := m.Version()
	if before != 0 {
		version = min(version, before-1)
	}
	for ; version > 0 && len(log.Entries) < auditPage; version-- {
		c := m.Changes[version-1]
		action, subjects := m.describe(c)
		tenant := m.tenantOf(c)
		if action == "" || !scope.HasTenant(tenant) {
			continue
		}
		if more := len(subjects) - maxAuditSubjects; more > 0 {
			subjects = append(subjects[:maxAuditSubjects], fmt.Sprintf("%d more", more))
		}
		log.Entries = append(log.Entries, &api.AuditEntry{Version: version, Time: c.LoggedAt, Actor: c.Actor, Action: action, Subjects: subjects, Tenant: tenant})
	}
	return log
}

// describe returns no action for a change that the cluster made by itself.
func (m *Map) describe(c *record.Change) (action string, subjects []string) {
	switch {
	case c.Audited != nil:
		return c.Audited.Action, slices.Clone(c.Audited.Subjects)
	case len(c.Sources) > 0:
		return "DEPLOY", describeSources(c.Sources)
	case c.Deleted != 0:
		return "DELETE", m.describeKeys(c.Deleted)
	case len(c.Suspended) > 0:
		return "SUSPEND", m.describeKeys(c.Suspended...)
	case len(c.Resumed) > 0:
		return "RESUME", m.describeKeys(c.Resumed...)
	case c.Index.GetDrop():
		return "DROP_INDEX", describeIndex(c.Index)
	case c.Index != nil:
		return "CREATE_INDEX", describeIndex(c.Index)
	case c.ClusterVariable != nil && len(c.ClusterVariable.Value) == 0:
		return "DELETE_CLUSTER_VARIABLE", []string{"cluster variable " + c.ClusterVariable.Variable().Name}
	case c.ClusterVariable != nil:
		return "SET_CLUSTER_VARIABLE", []string{"cluster variable " + c.ClusterVariable.Variable().Name}
	case c.JobLimit != nil && c.JobLimit.LimitsNothing():
		return "REMOVE_JOB_LIMIT", []string{"job type " + api.Bare(c.JobLimit.Type)}
	case c.JobLimit != nil:
		return "SET_JOB_LIMIT", []string{"job type " + api.Bare(c.JobLimit.Type), c.JobLimit.InWords()}
	case c.Tenant.GetQuota() != nil:
		return "SAVE_TENANT", []string{"tenant " + c.Tenant.Id, c.Tenant.Quota.InWords()}
	case c.Tenant != nil:
		return "SAVE_TENANT", []string{"tenant " + c.Tenant.Id}
	case c.Backup:
		return "BACKUP", nil
	case c.LoggedAt == 0: // An earlier version's loss, or the settings that a cluster begins with.
	case c.Loss != nil:
		return "ACCEPT_LOSS", []string{fmt.Sprintf("the shard of slots %d to %d", c.Loss.FirstSlot, c.Loss.LastSlot)}
	case c.SkipsKeys || c.Survivor != nil:
		return "ACCEPT_LOSS", []string{"the catalog"}
	case len(c.LostArbiters) > 0:
		return "ACCEPT_LOSS", []string{fmt.Sprint("the arbiters on nodes ", c.LostArbiters)}
	case c.Settings != nil:
		return "CHANGE_SETTINGS", c.Settings.Flags()
	}
	return "", nil
}

func describeSources(sources []*record.Source) (subjects []string) {
	for _, source := range sources {
		for _, p := range source.Processes {
			subjects = append(subjects, describeDefinition(p.Definition))
		}
		if r := source.Requirements; r != nil {
			subjects = append(subjects, fmt.Sprintf("DMN file %s version %d", api.Bare(r.Id), r.Version))
		}
		if form := source.Form; form != nil {
			subjects = append(subjects, fmt.Sprintf("form %s version %d", api.Bare(form.Id), form.Version))
		}
	}
	return subjects
}

func (m *Map) describeKeys(keys ...uint64) (subjects []string) {
	for _, key := range keys {
		if d := m.Definition(key); d != nil {
			subjects = append(subjects, describeDefinition(d.Definition))
		} else {
			subjects = append(subjects, fmt.Sprintf("resource %d", key))
		}
	}
	return subjects
}

func describeDefinition(d *api.Definition) string {
	return fmt.Sprintf("process %s version %d", api.Bare(d.ProcessId), d.Version)
}

func describeIndex(index *api.IndexVariable) []string {
	return []string{fmt.Sprintf("variable %s of process %s", index.Variable, api.Bare(index.ProcessId))}
}

package bpmn

import "github.com/millrace-io/millrace/internal/schema/api"

// Qualify puts a process that has just been parsed into a tenant, with its fixed job types and names of messages and signals.
func (p *Process) Qualify(tenant string) {
	qualify := func(name *string) {
		if *name != "" {
			*name = api.Qualify(tenant, *name)
		}
	}
	qualify(&p.ID)
	for _, e := range p.Elements {
		if e.Job != nil {
			qualify(&e.Job.Type.Static)
		}
		if t := e.Trigger; t != nil && (t.Kind == Message || t.Kind == Signal) {
			qualify(&t.Name.Static)
		}
	}
	for _, names := range [][]string{p.MessageStarts, p.SignalStarts} {
		for i := range names {
			qualify(&names[i])
		}
	}
}

// Qualified returns a name in the process's tenant.
func (p *Process) Qualified(name string) string { return api.Qualify(api.TenantOf(p.ID), name) }

package gateway

import "github.com/millrace-io/millrace/internal/schema/api"

func (c *check) modify(m *api.Modify) {
	c.key("instance key", m.InstanceKey)
	c.count("instruction", len(m.Activate)+len(m.Terminate))
	if len(m.Activate)+len(m.Terminate) == 0 {
		c.invalid("a modification must activate or terminate something")
	}
	for _, a := range m.Activate {
		c.required("id of the element to activate", a.ElementId)
		if int64(a.AncestorKey) == -1 { // Camunda's clients say -1 for none.
			a.AncestorKey = 0
		}
		c.position("ancestor's key", a.AncestorKey)
		c.count("variable instruction", len(a.Variables))
		for _, v := range a.Variables {
			c.optional("id of a variable's scope", v.ScopeId)
			c.variables(&v.Variables)
		}
	}
	for _, t := range m.Terminate {
		if (t.ElementId == "") == (t.ElementInstanceKey == 0) {
			c.invalid("give either the key of an element instance to terminate or the id of an element")
		}
		c.optional("id of the element to terminate", t.ElementId)
		c.position("key of the element instance to terminate", t.ElementInstanceKey)
	}
}

func (c *check) migrate(m *api.Migrate) {
	c.key("instance key", m.InstanceKey)
	c.key("target process definition key", m.DefinitionKey)
	c.mappings(m.Mappings)
}

func (c *check) proposeMigration(p *api.ProposeMigration) {
	c.key("source process definition key", p.SourceKey)
	c.key("target process definition key", p.TargetKey)
	c.mappings(p.Chosen)
	c.names("id of an element whose candidates are wanted", p.CandidatesFor)
}

func (c *check) mappings(mappings []*api.ElementMapping) {
	c.count("mapping instruction", len(mappings))
	for _, mapping := range mappings {
		c.required("source element id", mapping.SourceId)
		c.optional("target element id", mapping.TargetId)
	}
}

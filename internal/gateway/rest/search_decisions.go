package rest

import "github.com/millrace-io/millrace/internal/schema/api"

type (
	decisionSearch     searchRequest[decisionFilter]
	requirementsSearch searchRequest[requirementsFilter]
)

// The pages of the searches for decisions and for their files.
type (
	DecisionPage     Page[DecisionDefinition]
	RequirementsPage Page[DeployedRequirements]
)

func searchDecisions(c *call, b *decisionSearch) *api.Request {
	return (*searchRequest[decisionFilter])(b).parse(c, api.Search_DECISIONS)
}

func searchRequirements(c *call, b *requirementsSearch) *api.Request {
	return (*searchRequest[requirementsFilter])(b).parse(c, api.Search_REQUIREMENTS)
}

// A DecisionDefinition is one version of a decision, and of the file that it came from.
type DecisionDefinition struct {
	DeployedDecision
	DecisionRequirementsName    string `json:"decisionRequirementsName"`
	DecisionRequirementsVersion int32  `json:"decisionRequirementsVersion"`
}

func decisionDefinitionOf(item *api.Item) DecisionDefinition {
	d := item.Decision
	r := item.Requirements
	return DecisionDefinition{DeployedDecision{d.Id, d.Name, d.Version, Key(d.Key), r.Id, Key(r.Key), api.TenantID(d.Tenant)}, r.Name, r.Version}
}

func requirementsOf(item *api.Item) DeployedRequirements {
	r := item.Requirements
	return DeployedRequirements{r.Id, r.Name, r.Version, Key(r.Key), r.ResourceName, api.TenantID(r.Tenant)}
}

func decisionPageOf(resp *api.Response) DecisionPage {
	return DecisionPage(pageOf(api.Search_DECISIONS, resp, decisionDefinitionOf))
}

func requirementsPageOf(resp *api.Response) RequirementsPage {
	return RequirementsPage(pageOf(api.Search_REQUIREMENTS, resp, requirementsOf))
}

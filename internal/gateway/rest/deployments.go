package rest

import "github.com/millrace-io/millrace/internal/schema/api"

// deploymentForm describes the multipart body that call.resources reads.
type deploymentForm struct {
	Resources []file `json:"resources"`
	TenantID  string `json:"tenantId,omitempty"`
}

type file string

func deploy(c *call) *api.Request {
	resources, tenant := c.resources()
	return &api.Request{Tenant: tenant, Op: &api.Request_Deploy{Deploy: &api.Deploy{Resources: resources, AcceptRepeats: c.flag("acceptRepeats", false)}}}
}

// Deployment answers a deployment.
type Deployment struct {
	DeploymentKey  Key        `json:"deploymentKey"`
	TenantID       string     `json:"tenantId"`
	Deployments    []Deployed `json:"deployments"`
	UnreachedNodes []uint64   `json:"unreachedNodes" doc:"The nodes that may still start an earlier version."`
	Warnings       []string   `json:"warnings,omitempty" doc:"What the files use that is accepted, but may not work as meant. Each names its file, line and remedy."`
}

// Deployed is one thing in a deployment, and all but one of its members are null.
type Deployed struct {
	ProcessDefinition    *DeployedProcess      `json:"processDefinition"`
	DecisionDefinition   *DeployedDecision     `json:"decisionDefinition"`
	DecisionRequirements *DeployedRequirements `json:"decisionRequirements"`
	Form                 *DeployedForm         `json:"form"`
	Resource             Null                  `json:"resource"`
}

// A DeployedProcess is a definition and the file that it came from.
type DeployedProcess struct {
	Definition
	ResourceName string `json:"resourceName"`
}

// A DeployedDecision is one version of a decision.
type DeployedDecision struct {
	DecisionDefinitionID    string `json:"decisionDefinitionId"`
	Name                    string `json:"name"`
	Version                 int32  `json:"version"`
	DecisionDefinitionKey   Key    `json:"decisionDefinitionKey"`
	DecisionRequirementsID  string `json:"decisionRequirementsId"`
	DecisionRequirementsKey Key    `json:"decisionRequirementsKey"`
	TenantID                string `json:"tenantId"`
}

// DeployedRequirements is one version of a DMN file.
type DeployedRequirements struct {
	DecisionRequirementsID   string `json:"decisionRequirementsId"`
	DecisionRequirementsName string `json:"decisionRequirementsName"`
	Version                  int32  `json:"version"`
	DecisionRequirementsKey  Key    `json:"decisionRequirementsKey"`
	ResourceName             string `json:"resourceName"`
	TenantID                 string `json:"tenantId"`
}

// A DeployedForm is one version of a form.
type DeployedForm struct {
	FormID       string `json:"formId"`
	Version      int32  `json:"version"`
	FormKey      Key    `json:"formKey"`
	ResourceName string `json:"resourceName"`
	TenantID     string `json:"tenantId"`
}

func deploymentOf(resp *api.Response) Deployment {
	d := resp.GetDeployment()
	all := list(d.GetDefinitions(), func(d *api.Definition) Deployed {
		return Deployed{ProcessDefinition: &DeployedProcess{definitionOf(d), d.ResourceName}}
	})
	for _, d := range d.GetDecisions() {
		all = append(all, Deployed{DecisionDefinition: &DeployedDecision{d.Id, d.Name, d.Version, Key(d.Key), d.RequirementsId, Key(d.RequirementsKey), api.TenantID(d.Tenant)}})
	}
	for _, r := range d.GetRequirements() {
		all = append(all, Deployed{DecisionRequirements: &DeployedRequirements{r.Id, r.Name, r.Version, Key(r.Key), r.ResourceName, api.TenantID(r.Tenant)}})
	}
	for _, f := range d.GetForms() {
		all = append(all, Deployed{Form: &DeployedForm{f.Id, f.Version, Key(f.Key), f.ResourceName, api.TenantID(f.Tenant)}})
	}
	return Deployment{DeploymentKey: Key(d.GetKey()), TenantID: api.TenantID(resp.Tenant), Deployments: all, UnreachedNodes: ids(d.GetUnreachedNodes()), Warnings: d.GetWarnings()}
}

type deletionRequest struct {
	DeleteHistory unsupported `json:"deleteHistory"`
}

func deleteResource(c *call, _ *deletionRequest) *api.Request {
	op := &api.DeleteResource{ResourceKey: c.path("key"), AcceptRepeats: c.flag("acceptRepeats", false)}
	return &api.Request{Op: &api.Request_DeleteResource{DeleteResource: op}}
}

type deletion struct {
	ResourceKey    Key      `json:"resourceKey"`
	UnreachedNodes []uint64 `json:"unreachedNodes" doc:"The nodes that may still start it."`
	BatchOperation Null     `json:"batchOperation"`
}

func deletionOf(resp *api.Response) deletion {
	return deletion{Key(resp.Key), ids(resp.GetDeployment().GetUnreachedNodes()), Null{}}
}

package rest

import "github.com/millrace-io/millrace/internal/api"

// deploymentForm describes the multipart body that call.resources reads.
type deploymentForm struct {
	Resources []file `json:"resources"`
	TenantID  tenant `json:"tenantId,omitempty"`
}

type file string

func deploy(c *call) *api.Request {
	return &api.Request{Op: &api.Request_Deploy{Deploy: &api.Deploy{Resources: c.resources()}}}
}

// Deployment answers a deployment.
type Deployment struct {
	DeploymentKey  Key        `json:"deploymentKey"`
	TenantID       string     `json:"tenantId"`
	Deployments    []Deployed `json:"deployments"`
	UnreachedNodes []uint64   `json:"unreachedNodes" doc:"The nodes that may still start an earlier version."`
}

// Deployed is one thing in a deployment.
type Deployed struct {
	ProcessDefinition DeployedProcess `json:"processDefinition"`
}

// A DeployedProcess is a definition and the file that it came from.
type DeployedProcess struct {
	Definition
	ResourceName string `json:"resourceName"`
}

func deploymentOf(resp *api.Response) Deployment {
	d := resp.GetDeployment()
	return Deployment{
		DeploymentKey: Key(d.GetKey()), TenantID: defaultTenant, UnreachedNodes: ids(d.GetUnreachedNodes()),
		Deployments: list(d.GetDefinitions(), func(d *api.Definition) Deployed {
			return Deployed{DeployedProcess{definitionOf(d), d.ResourceName}}
		}),
	}
}

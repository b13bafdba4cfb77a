package rest

import (
	"encoding/json"
	"maps"
	"slices"

	"github.com/millrace-io/millrace/internal/schema/api"
)

const (
	globalVariablesPath = "/v2/cluster-variables/global"
	tenantVariablesPath = "/v2/cluster-variables/tenants/{" + tenantParameter + "}"
)

// A ClusterVariable is a value that expressions find in camunda.vars.
type ClusterVariable struct {
	Name        string          `json:"name"`
	Scope       string          `json:"scope" doc:"GLOBAL or TENANT."`
	TenantID    NullableText    `json:"tenantId"`
	Value       string          `json:"value" doc:"As JSON."`
	IsTruncated bool            `json:"isTruncated" doc:"Always false."`
	Kind        string          `json:"kind" doc:"Always JSON."`
	Metadata    json.RawMessage `json:"metadata" doc:"Always empty."`
}

func clusterVariableOf(v *api.ClusterVariable) ClusterVariable {
	shown := ClusterVariable{Name: v.Name, Scope: "GLOBAL", TenantID: NullableText(v.Owner), Value: string(v.Value), Kind: "JSON", Metadata: object(nil)}
	if v.Owner != "" {
		shown.Scope = "TENANT"
	}
	return shown
}

type clusterVariableUpdate struct {
	Value    json.RawMessage `json:"value" doc:"Any JSON."`
	Metadata unsupported     `json:"metadata"`
}

type clusterVariableCreation struct {
	Name     string          `json:"name"`
	Value    json.RawMessage `json:"value" doc:"Any JSON."`
	Kind     string          `json:"kind,omitempty" doc:"Only JSON."`
	Metadata unsupported     `json:"metadata"`
}

func createClusterVariable(c *call, b *clusterVariableCreation) *api.Request {
	if b.Kind != "" && b.Kind != "JSON" {
		c.invalid("the kind %.40q is not implemented: give JSON, and name a secret in an input mapping", b.Kind)
	}
	return setClusterVariable(c, &api.SetClusterVariable{Name: b.Name, Value: requiredValue(c, b.Value)})
}

func updateClusterVariable(c *call, b *clusterVariableUpdate) *api.Request {
	return setClusterVariable(c, &api.SetClusterVariable{Name: c.r.PathValue("name"), Value: requiredValue(c, b.Value), Exists: true})
}

func deleteClusterVariable(c *call) *api.Request {
	return setClusterVariable(c, &api.SetClusterVariable{Name: c.r.PathValue("name"), Exists: true})
}

func requiredValue(c *call, value json.RawMessage) []byte {
	if len(value) == 0 {
		c.invalid("the cluster variable has no value: give one")
	}
	return value
}

func setClusterVariable(c *call, op *api.SetClusterVariable) *api.Request {
	tenant := ownerInPath(c)
	op.Global = tenant == ""
	return &api.Request{Tenant: tenant, Op: &api.Request_SetClusterVariable{SetClusterVariable: op}}
}

// ownerInPath returns "" for a global variable. A tenant that the caller may not see is like one that does not exist.
func ownerInPath(c *call) string {
	tenant := c.r.PathValue(tenantParameter)
	if tenant != "" {
		c.ask(getTenant(c))
	}
	return tenant
}

func savedClusterVariableOf(req *api.Request, _ *api.Response) ClusterVariable {
	op := req.GetSetClusterVariable()
	saved := op.Variable()
	if !op.Global {
		saved.Owner = api.TenantID(req.Tenant)
	}
	return clusterVariableOf(saved)
}

func askForClusterVariables(c *call) *api.Response {
	return c.ask(&api.Request{Op: &api.Request_GetClusterVariables{GetClusterVariables: new(api.GetClusterVariables)}})
}

func readClusterVariable(c *call, _ *noBody) *ClusterVariable {
	name := c.r.PathValue("name")
	all := askForClusterVariables(c).GetClusterVariables().GetItems()
	owner := ownerInPath(c)
	for _, v := range all {
		if v.Name == name && v.Owner == owner {
			return new(clusterVariableOf(v))
		}
	}
	c.fail(api.Code_NOT_FOUND, "there is no cluster variable %.256q in that scope: a search lists them", name)
	return nil
}

type clusterVariableSearch struct {
	Filter clusterVariableFilter `json:"filter,omitempty"`
	Sort   []sorting             `json:"sort,omitempty"`
	Page   offsetPage            `json:"page,omitempty"`
}

type clusterVariableFilter struct {
	Name     textTerm `json:"name,omitzero"`
	Value    textTerm `json:"value,omitzero"`
	Scope    textTerm `json:"scope,omitzero"`
	TenantID textTerm `json:"tenantId,omitzero"`
}

// A ClusterVariablePage has the global ones, and those of the tenants that the caller may see.
type ClusterVariablePage Page[ClusterVariable]

var clusterVariableSortFields = map[string]func(ClusterVariable) string{
	"name":     func(v ClusterVariable) string { return v.Name },
	"value":    func(v ClusterVariable) string { return v.Value },
	"scope":    func(v ClusterVariable) string { return v.Scope },
	"tenantId": func(v ClusterVariable) string { return string(v.TenantID) },
}

func searchClusterVariables(c *call, b *clusterVariableSearch) *ClusterVariablePage {
	var fields []listField[ClusterVariable]
	terms := map[string]textTerm{"name": b.Filter.Name, "value": b.Filter.Value, "scope": b.Filter.Scope, "tenantId": b.Filter.TenantID}
	for _, name := range slices.Sorted(maps.Keys(terms)) {
		fields = append(fields, textField(c, name, terms[name], clusterVariableSortFields[name]))
	}
	resp := askForClusterVariables(c)
	all := matching(c, list(resp.GetClusterVariables().GetItems(), clusterVariableOf), fields...)
	if !sortByTexts(all, b.Sort, clusterVariableSortFields) {
		c.invalid("cluster variables cannot be sorted like that: give the field name, value, scope or tenantId, and the order ASC or DESC")
		return nil
	}
	return new(ClusterVariablePage(pageAt(c, b.Page, all, Coverage{catalogPosition(resp.GetCatalogVersion()), []uint64{}})))
}

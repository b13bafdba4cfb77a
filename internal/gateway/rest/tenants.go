package rest

import (
	"cmp"
	"slices"

	"github.com/millrace-io/millrace/internal/schema/api"
)

const (
	tenantParameter = "tenantId"
	tenantsPath     = "/v2/tenants"
	tenantPath      = tenantsPath + "/{" + tenantParameter + "}"
)

// A Tenant has names of its own for processes, decisions, forms, messages, signals and job types.
type Tenant struct {
	TenantID    string `json:"tenantId"`
	Name        string `json:"name"`
	Description string `json:"description"`
}

func tenantOf(t *api.Tenant) Tenant { return Tenant{t.GetId(), t.GetName(), t.GetDescription()} }

type tenantRequest struct {
	TenantID    string `json:"tenantId" doc:"1 to 31 letters, digits, dots, hyphens and underscores."`
	Name        string `json:"name,omitempty" doc:"The default is the id."`
	Description string `json:"description,omitempty"`
}

type tenantUpdate struct {
	Name        string `json:"name"`
	Description string `json:"description,omitempty"`
}

func createTenant(_ *call, b *tenantRequest) *api.Request {
	tenant := &api.Tenant{Id: b.TenantID, Name: cmp.Or(b.Name, b.TenantID), Description: b.Description}
	return &api.Request{Op: &api.Request_SaveTenant{SaveTenant: &api.SaveTenant{Tenant: tenant}}}
}

func updateTenant(c *call, b *tenantUpdate) *api.Request {
	tenant := &api.Tenant{Id: c.r.PathValue(tenantParameter), Name: b.Name, Description: b.Description}
	return &api.Request{Op: &api.Request_SaveTenant{SaveTenant: &api.SaveTenant{Tenant: tenant, Exists: true}}}
}

func savedTenantOf(req *api.Request, _ *api.Response) Tenant {
	return tenantOf(req.GetSaveTenant().GetTenant())
}

func getTenant(c *call) *api.Request {
	return &api.Request{Op: &api.Request_GetTenants{GetTenants: &api.GetTenants{Id: c.r.PathValue(tenantParameter)}}}
}

func onlyTenantOf(resp *api.Response) Tenant { return tenantOf(resp.GetTenants().GetTenants()[0]) }

type tenantSearch struct {
	Filter tenantFilter `json:"filter,omitempty"`
	Sort   []sorting    `json:"sort,omitempty"`
	Page   offsetPage   `json:"page,omitempty"`
}

type tenantFilter struct {
	TenantID string `json:"tenantId,omitempty"`
	Name     string `json:"name,omitempty"`
}

// A TenantPage has those of the tenants that the caller may see.
type TenantPage Page[Tenant]

var tenantSortFields = map[string]func(Tenant) string{
	"tenantId": func(t Tenant) string { return t.TenantID },
	"name":     func(t Tenant) string { return t.Name },
}

func searchTenants(c *call, b *tenantSearch) *TenantPage {
	resp := c.ask(getTenant(c))
	all := slices.DeleteFunc(list(resp.GetTenants().GetTenants(), tenantOf), func(t Tenant) bool {
		return t.TenantID != cmp.Or(b.Filter.TenantID, t.TenantID) || t.Name != cmp.Or(b.Filter.Name, t.Name)
	})
	if !sortByTexts(all, b.Sort, tenantSortFields) {
		c.invalid("tenants cannot be sorted like that: give the field tenantId or name, and the order ASC or DESC")
		return nil
	}
	return new(TenantPage(pageAt(c, b.Page, all, Coverage{catalogPosition(resp.GetCatalogVersion()), []uint64{}})))
}

// sortByTexts reports false for an unknown field or order.
func sortByTexts[T any](all []T, sort []sorting, fields map[string]func(T) string) bool {
	for _, by := range slices.Backward(sort) {
		field := fields[by.Field]
		sign := map[string]int{"": 1, "ASC": 1, "DESC": -1}[by.Order]
		if field == nil || sign == 0 {
			return false
		}
		slices.SortStableFunc(all, func(a, b T) int { return sign * cmp.Compare(field(a), field(b)) })
	}
	return true
}

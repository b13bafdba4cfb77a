package api

import "slices"

// A TenantSet is the tenants of a token. It has only valid ids, each once, so the empty text, which stands for the
// default tenant in a request, is never among them. The zero value is that of a token that says nothing of tenants, and has the default one.
type TenantSet struct {
	named bool
	ids   []string
}

// TenantsNamed returns the set of some ids, which may include AllTenants. A text that is no id names no tenant.
func TenantsNamed(ids ...string) TenantSet {
	if slices.Contains(ids, AllTenants) {
		return TenantSet{named: true, ids: []string{AllTenants}}
	}
	ids = slices.Compact(slices.Sorted(slices.Values(ids)))
	return TenantSet{named: true, ids: slices.DeleteFunc(ids, func(id string) bool { return !IsTenantID(id) })}
}

// With returns the set that names one more tenant.
func (s TenantSet) With(id string) TenantSet { return TenantsNamed(append(slices.Clip(s.ids), id)...) }

// IsNamed reports whether the set is not the zero value.
func (s TenantSet) IsNamed() bool { return s.named }

// IsAll reports whether the set has every tenant, present and future.
func (s TenantSet) IsAll() bool { return len(s.ids) == 1 && s.ids[0] == AllTenants }

// IsNone reports whether the set has no tenant, not even the default one.
func (s TenantSet) IsNone() bool { return s.named && len(s.ids) == 0 }

// Has reports whether the set has a tenant.
func (s TenantSet) Has(id string) bool { return !s.IsNone() && ListsTenant(s.ids, id) }

// Includes reports whether the set has all that another has.
func (s TenantSet) Includes(other TenantSet) bool {
	return other.IsNone() || !s.IsNone() && includesTenants(s.ids, other.ids)
}

// List returns the set as ListsTenant reads it. A list cannot say "none", so a token with that set is given no role.
func (s TenantSet) List() []string { return s.ids }

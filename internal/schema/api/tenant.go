package api

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
)

// Tenants are kept apart by their names alone.
//
// Inside the engine, the id of a process, a decision or a form, a job type, and the name of a message or a signal are
// qualified: they begin with their tenant's id between two marks. The mark is a byte that UTF-8 never has, so no
// client's text can be taken for such a name. Business ids, correlation keys and request ids are only ever stored
// under one of those names, and so need no mark. The default tenant's names have none either.
//
// Names are qualified in three places: by the gateway, as a model is parsed, and as an expression gives one.
// The gateway takes the marks off again; see Unqualified.
const tenantMark = "\xff"

const (
	// DefaultTenant always exists, and has all that was stored without a tenant.
	DefaultTenant = "<default>"
	// AllTenants stands for every tenant in a list of them.
	AllTenants = "*"
	// MaxTenants bounds the tenants of a cluster.
	MaxTenants = 1000
	// TenantHeader gives Request.Tenant for any HTTP route.
	TenantHeader = "Millrace-Tenant"
	// TenantIDForm describes what IsTenantID accepts, which is Camunda's rule.
	TenantIDForm = DefaultTenant + ", or 1 to 31 letters, digits, dots, hyphens and underscores"
)

// IsTenantID reports whether a tenant could have an id.
func IsTenantID(id string) bool {
	const allowed = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789_.-"
	return id == DefaultTenant || id != "" && len(id) <= 31 && !strings.ContainsFunc(id, func(r rune) bool { return !strings.ContainsRune(allowed, r) })
}

// TenantID returns the id of the tenant in a field of a request or a response, where empty means the default one.
func TenantID(field string) string { return cmp.Or(field, DefaultTenant) }

// IsQualified reports whether a name may be in another tenant than the default one.
func IsQualified[Text string | []byte](name Text) bool {
	return len(name) > 0 && name[0] == tenantMark[0]
}

// Split returns the tenant of a qualified name, and the name as that tenant knows it.
func Split(qualified string) (tenant, name string) {
	if IsQualified(qualified) {
		if tenant, name, ok := strings.Cut(qualified[1:], tenantMark); ok {
			return tenant, name
		}
	}
	return DefaultTenant, qualified
}

// TenantOf returns the first result of Split.
func TenantOf(qualified string) string {
	tenant, _ := Split(qualified)
	return tenant
}

// Bare returns the second result of Split.
func Bare(qualified string) string {
	_, name := Split(qualified)
	return name
}

// Qualify returns a name of a tenant. The result is in that tenant whatever bytes the name has, and one that is in it already stays as it is.
func Qualify(tenant, name string) string {
	tenant = TenantID(tenant)
	if TenantOf(name) == tenant {
		return name
	}
	name = strings.ReplaceAll(name, tenantMark, "\uFFFD")
	if tenant == DefaultTenant {
		return name
	}
	return tenantMark + tenant + tenantMark + name
}

var quotedQualifier = regexp.MustCompile(`"\\xff[^\\]+\\xff`)

// WithBareNames returns a sentence without the qualifiers of the names that it quotes with %q.
func WithBareNames(sentence string) string {
	if !strings.Contains(sentence, `"\xff`) {
		return sentence
	}
	return quotedQualifier.ReplaceAllLiteralString(sentence, `"`)
}

// ListsTenant reports whether a list has a tenant. An empty list has the default one.
func ListsTenant(tenants []string, id string) bool {
	if len(tenants) == 0 {
		return id == DefaultTenant
	}
	return slices.Contains(tenants, id) || slices.Contains(tenants, AllTenants)
}

func includesTenants(all, some []string) bool {
	if len(some) == 0 {
		return ListsTenant(all, DefaultTenant)
	}
	return !slices.ContainsFunc(some, func(id string) bool { return !ListsTenant(all, id) })
}

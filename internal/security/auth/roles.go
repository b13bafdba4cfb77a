package auth

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// maxRoles bounds the grants and groups of an API token, because some requests carry them into the log. The size
// of a header bounds those of an OIDC token.
const maxRoles = 200

// Roles are all that a token allows.
type Roles struct {
	// Role applies to the whole cluster. It is RoleAnyone if there is none.
	Role api.Role
	api.Grants
}

// ParseRoles reads roles as a person writes them, with commas between them.
func ParseRoles(list string) (Roles, error) {
	roles := Roles{Role: api.RoleAnyone}
	for word := range strings.SplitSeq(list, ",") {
		word = strings.Trim(strings.TrimSpace(word), api.Quotes)
		if word == "" {
			continue
		}
		action, name, named := strings.Cut(strings.TrimPrefix(word, rolePrefix), ":")
		if err := roles.add(strings.ToLower(strings.TrimSpace(action)), strings.TrimSpace(name), named); err != nil {
			return roles, fmt.Errorf("the role %.80q %w", word, err)
		}
	}
	switch {
	case len(roles.Groups) > 0 && !roles.Has(api.MayClerk):
		return roles, errors.New("a group counts only for a clerk: add the role clerk")
	case roles.allowNothing():
		return roles, errors.New("no role is given: give " + knownRoles)
	case len(roles.Held)+len(roles.Groups)+len(roles.Tenants.List()) > maxRoles:
		return roles, fmt.Errorf("there are more than %d roles: end a name with * to cover several", maxRoles)
	}
	return roles.limitedToTenants(), nil
}

const knownRoles = "read, write or admin for the whole cluster, or else monitor, clerk, worker:JOBTYPE, read:PROCESS, start:PROCESS, write:PROCESS, " +
	"clerk:PROCESS, group:GROUP, publish:MESSAGE, broadcast:SIGNAL or evaluate:DECISION, and tenant:TENANT to limit those to a tenant"

// limitedToTenants takes away what is for the whole cluster from roles that name their tenants, and everything if none of those is valid.
func (r Roles) limitedToTenants() Roles {
	if r.Tenants.IsNone() {
		return Roles{Role: api.RoleAnyone, Grants: api.Grants{Tenants: r.Tenants}}
	}
	if !r.Tenants.IsNamed() || r.Tenants.IsAll() {
		return r
	}
	if r.Role >= api.RoleRead {
		r.TenantRole = r.Role
		r.Role = api.RoleAnyone
	}
	for i, held := range r.Held {
		if held.Action == api.MayMonitor {
			r.Held[i].Action = api.MayMonitorTenants
		}
	}
	return r
}

func (r *Roles) addTenant(id string) error {
	r.Tenants = r.Tenants.With(id) // A mistaken id limits the token too, which might otherwise be for all tenants.
	if !api.IsTenantID(id) && id != api.AllTenants {
		return errors.New("needs a tenant's id, which is " + api.TenantIDForm + ", or * for all")
	}
	return nil
}

func (r Roles) allowNothing() bool {
	return max(r.Role, r.TenantRole) < api.RoleRead && len(r.Held) == 0
}

// String returns what ParseRoles reads as the same roles. It is one word.
func (r Roles) String() string { return strings.Join(api.RoleNames(r.Role, r.Grants), ",") }

// add takes one role, which named says had a colon. An error continues a sentence about that role.
func (r *Roles) add(word, escaped string, named bool) error {
	if word == "tenant" {
		return r.addTenant(escaped)
	}
	for role := api.RoleRead; role <= api.RoleAdmin && !named; role++ {
		if role.String() == word {
			r.Role = max(r.Role, role)
			return nil
		}
	}
	var action api.Actions
	for known, name := range api.ActionNames {
		if name == word {
			action = known
		}
	}
	name, err := url.PathUnescape(escaped)
	takesNoName := word == api.RoleAdmin.String() || action == api.MayMonitor
	switch {
	case takesNoName && named:
		return errors.New("is for the whole cluster: give it without a name")
	case action == 0 && word != "group":
		return errors.New("is unknown: give " + knownRoles)
	case !named && (takesNoName || action == api.MayClerk):
	case err != nil:
		return errors.New("has a % that begins no escape: write it as %25")
	case name == "":
		return fmt.Errorf("needs a name, as in %s:NAME", word)
	case len(name) > api.MaxName+len("*") || !utf8.ValidString(name):
		return fmt.Errorf("has a name that is not UTF-8 of at most %d bytes", api.MaxName)
	case action == 0 && strings.Contains(name, "*"):
		return errors.New("has a *: name each group in full")
	case strings.Contains(strings.TrimSuffix(name, "*"), "*"):
		return errors.New("has a * inside its name: that may only end one")
	}
	if grant := (api.Grant{Action: action, Name: cmp.Or(name, "*")}); action == 0 {
		r.Groups = append(r.Groups, name)
	} else if !slices.Contains(r.Held, grant) {
		r.Held = append(r.Held, grant)
	}
	return nil
}

// rolesIn reads the claims of an OIDC token. It passes over whatever it does not know, which may be meant for a later release.
func rolesIn(rolesClaim, groupsClaim any, tenants api.TenantSet) Roles {
	roles := Roles{Role: api.RoleAnyone, Grants: api.Grants{Tenants: tenants}}
	for _, text := range textsIn(rolesClaim) {
		for word := range strings.FieldsSeq(text) { // A scope has spaces between its names.
			if role, ours := strings.CutPrefix(word, rolePrefix); ours {
				_ = roles.add(strings.Cut(role, ":"))
			}
		}
	}
	if roles.Has(api.MayClerk) {
		roles.Groups = append(roles.Groups, textsIn(groupsClaim)...)
	}
	return roles
}

// textsIn returns a claim that is a text, or the texts in one that is a list.
func textsIn(claim any) (texts []string) {
	switch claim := claim.(type) {
	case []any:
		for _, item := range claim {
			texts = append(texts, textsIn(item)...)
		}
	case string:
		texts = []string{claim}
	}
	return texts
}

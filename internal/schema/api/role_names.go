package api

import (
	"net/url"
	"strings"
	"unicode"
)

// ActionNames has the word for each action in a token's roles.
var ActionNames = map[Actions]string{
	MayRead: "read", MayStart: "start", MayWrite: "write", MayWork: "worker", MayClerk: "clerk",
	MayPublish: "publish", MayBroadcast: "broadcast", MayEvaluate: "evaluate", MayMonitor: "monitor",
}

// String returns a grant as a token's roles have it, such as worker:print-label.
func (g Grant) String() string {
	if g.Action == MayMonitor || g.Action == MayMonitorTenants {
		return ActionNames[MayMonitor]
	}
	return ActionNames[g.Action] + ":" + EscapeName(g.Name)
}

// Quotes are those that a person may put around roles.
const Quotes = `"'“”‘’`

// EscapeName writes a name so that it is one word, and so that url.PathUnescape gives it back.
func EscapeName(name string) string {
	var escaped strings.Builder
	for _, r := range name {
		if strings.ContainsRune(`%,#`+Quotes, r) || !unicode.IsGraphic(r) || unicode.IsSpace(r) {
			escaped.WriteString(url.PathEscape(string(r)))
		} else {
			escaped.WriteRune(r)
		}
	}
	return escaped.String()
}

// RoleNames returns a role and some grants as a token has them.
func RoleNames(role Role, grants Grants) []string {
	names := []string{}
	role = max(role, grants.TenantRole)
	if role >= RoleRead {
		names = append(names, role.String())
	}
	for _, held := range grants.Held {
		names = append(names, held.String())
	}
	for _, group := range grants.Groups {
		names = append(names, "group:"+EscapeName(group))
	}
	for _, tenant := range grants.Tenants.List() {
		names = append(names, "tenant:"+tenant)
	}
	return names
}

package auth

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/security/auth/authtest"
)

const sampleToken = tokenPrefix + "ABCDEFGHIJKLMNOPQRSTUVWXYZ"

func fileWith(t *testing.T, text string) string {
	file := filepath.Join(t.TempDir(), "tokens")
	hash := fmt.Sprintf("%x", digestOf(sampleToken))
	require.NoError(t, os.WriteFile(file, []byte(strings.NewReplacer("HASH", hash, "UPPER", strings.ToUpper(hash)).Replace(text)), 0o600))
	return file
}

func TestAFileOfTokensWorksAsPeopleTypeAndSaveIt(t *testing.T) {
	for text, want := range map[string]string{
		"\uFEFF# Saved by Notepad\r\nada worker:a never HASH\r\n":        "worker:a",
		"# One file\n\uFEFFada read never HASH":                          "read",
		"# An old Mac\rada read never HASH\r":                            "read",
		"  ada\tWorker:Print ,\u00a0MONITOR,  Never  UPPER  # by ops":    "worker:Print,monitor",
		`ada "clerk,group:Night%20shift" 2030-01-31T00:00:00Z HASH`:      "clerk:*,group:Night%20shift",
		"ada millrace:read,millrace:worker:io.camunda:http:1 never HASH": "read,worker:io.camunda:http:1",
		"ada worker:a,worker:a never HASH\nada worker:a never HASH":      "worker:a",
		"millrace_ops read,admin never HASH":                             "admin",
	} {
		tokens, err := readTokens(fileWith(t, text))
		require.NoError(t, err, text)
		require.Len(t, tokens, 1)
		require.Equal(t, want, tokens[digestOf(sampleToken)].String())
	}
}

func TestAMistakeInAFileOfTokensIsNamed(t *testing.T) {
	for text, cause := range map[string]string{
		"\xff\xfea\x00d\x00a\x00":                          "UTF-16",
		"\nada read never " + sampleToken:                  ":2: this line has a token itself",
		"ada read HASH":                                    "NAME ROLE EXPIRY HASH",
		"ada read never HASH for the night shift":          "must begin with #",
		"ada read 2030-01-31 HASH":                         `the expiry is "2030-01-31"`,
		"shop admin read never HASH":                       `a space before "read"`,
		"ada publish:Payment received never HASH":          "%20",
		"ada worker never HASH":                            "needs a name",
		"ada read: never HASH":                             "needs a name",
		"ada clerk: never HASH":                            "needs a name",
		"ada admin:retail never HASH":                      "whole cluster",
		"ada wroker:a never HASH":                          `"wroker:a" is unknown`,
		"ada read;write never HASH":                        "is unknown",
		"ada worker:*-eu never HASH":                       "may only end one",
		"ada publish:100% never HASH":                      "%25",
		"ada publish:Zahlungsbest\xe4tigung never HASH":    "UTF-8",
		"ada group:desk never HASH":                        "add the role clerk",
		"ada clerk,group:* never HASH":                     "name each group",
		"ada , never HASH":                                 "no role",
		"ada worker:a never HASH\nada worker:b never HASH": "same token",
	} {
		_, err := readTokens(fileWith(t, text))
		require.ErrorContains(t, err, cause, text)
		require.NotContains(t, err.Error(), sampleToken)
	}
	_, err := AddToken(fileWith(t, "\xff\xfea\x00"), "ada", api.RoleRead, time.Time{})
	require.ErrorContains(t, err, "UTF-16")
}

func TestAnyNameSurvivesTheFileOfTokens(t *testing.T) {
	names := []string{"Payment received", "a,b", "100%", `"quoted"`, "„zitiert“", "#1", "Bestätigung", "a\tb\n", "\uFEFF"}
	roles := Roles{Role: api.RoleAnyone}
	for _, name := range names {
		roles.Held = append(roles.Held, api.Grant{Action: api.MayPublish, Name: name})
	}
	file := fileWith(t, "")
	token, err := AddToken(file, "shop", roles, time.Time{})
	require.NoError(t, err)
	tokens, err := readTokens(file)
	require.NoError(t, err)
	require.Equal(t, roles, tokens[digestOf(token)].Roles)
}

func TestTheClaimsOfAnOIDCTokenGiveGrantsAndGroups(t *testing.T) {
	provider := authtest.Start(t, time.Hour)
	config := Config{Issuer: provider.URL, Audience: authtest.Audience, RolesClaim: "roles", GroupsClaim: "org.groups"}
	guard, err := NewGuard(t.Context(), config, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	for want, roles := range map[string]any{
		"clerk:retail,group:Night%20shift": []string{"millrace:clerk:retail", "worker:a"},
		"read,worker:a:1,publish:x%20y":    "openid millrace:worker:a:1 millrace:read millrace:publish:x%20y",
		"":                                 "millrace:worker millrace:admin:retail millrace:read: millrace:launch:a",
	} {
		token := provider.Sign(map[string]any{"roles": roles, "org": map[string]any{"groups": []string{"Night shift"}}})
		caller := guard.Identify(t.Context(), "Bearer "+token)
		require.Nil(t, caller.AuthFailure)
		require.Equal(t, want, Roles{caller.Role, caller.Grants}.String())
	}
}

func TestTheClaimsOfAnOIDCTokenLimitItToTenants(t *testing.T) {
	provider := authtest.Start(t, time.Hour)
	for _, c := range []struct {
		claim, roles string
		tenants      any
		want         string
	}{
		{"", "millrace:admin millrace:tenant:acme", "zenith", "admin,tenant:acme"},
		{"", "millrace:admin millrace:tenant:", nil, ""},
		{"org", "millrace:write", "", ""},
		{"org", "millrace:worker:a", []string{"acme", "", "no id"}, "worker:a,tenant:acme"},
		{"org", "millrace:worker:a", []string{"", "<default>"}, "worker:a,tenant:<default>"},
		{"org", "millrace:write", []string{"zenith", "acme"}, "write,tenant:acme,tenant:zenith"},
		{"org", "millrace:read millrace:monitor", nil, "read,monitor,tenant:<default>"},
	} {
		config := Config{Issuer: provider.URL, Audience: authtest.Audience, RolesClaim: "roles", TenantsClaim: c.claim}
		guard, err := NewGuard(t.Context(), config, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		caller := guard.Identify(t.Context(), "Bearer "+provider.Sign(map[string]any{"roles": c.roles, "org": c.tenants}))
		require.Equal(t, c.want, Roles{caller.Role, caller.Grants}.String())
		require.NotNil(t, caller.Forbids(t.Context(), api.RoleRead, api.MayMonitor), "it may read the whole cluster")
	}
}

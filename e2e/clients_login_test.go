//go:build clients

package e2e

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
	"github.com/millrace-io/millrace/internal/security/auth/authtest"
	"github.com/millrace-io/millrace/internal/tools/localcluster"
)

var (
	quoteModel = string(bpmntest.Sketch("quote", "price: scriptTask; script price =weight * 3\nstart -> price -> end"))
	labelModel = string(bpmntest.Sketch("label", "print: serviceTask; job =printer\nstart -> print -> end"))
)

// credentials has the variables by which the clients log in. They spell each in two ways.
func credentials(t *testing.T, provider *authtest.Provider, authority, role string) []string {
	cache := t.TempDir()
	env := []string{
		"CAMUNDA_AUTH_STRATEGY=OAUTH", "CAMUNDA_OAUTH_URL=" + provider.URL + authtest.TokenPath,
		"CAMUNDA_ZEEBE_OAUTH_AUDIENCE=" + authtest.Audience, "HOME=" + cache,
		"NODE_EXTRA_CA_CERTS=" + authority, "GRPC_DEFAULT_SSL_ROOTS_FILE_PATH=" + authority,
		"OAUTHLIB_INSECURE_TRANSPORT=1", // The test's provider has no certificate.
	}
	for _, prefix := range []string{"CAMUNDA_", "ZEEBE_"} {
		env = append(env,
			prefix+"CLIENT_ID="+role, prefix+"CLIENT_SECRET="+authtest.Secret, prefix+"TOKEN_AUDIENCE="+authtest.Audience,
			prefix+"AUTHORIZATION_SERVER_URL="+provider.URL+authtest.TokenPath,
			prefix+"CA_CERTIFICATE_PATH="+authority, prefix+"CLIENT_CONFIG_PATH="+filepath.Join(cache, "tokens.yaml"))
	}
	return env
}

func TestStockClientsLogInByOAuthOverTLS(t *testing.T) {
	t.Parallel()
	provider := authtest.Start(t, time.Hour)
	c := launch(t, localcluster.Config{Nodes: 1, Secure: true, Flags: []string{"--oidc-issuer", provider.URL, "--oidc-audience", authtest.Audience}})
	forEach(t, stockClients, func(t *testing.T, client stockClient) {
		as := func(role string) session {
			return client.open(t, append(client.addressing("https", c.Nodes[0].HTTP, c.Nodes[0].GRPC), credentials(t, provider, c.Admin.CA, role)...))
		}
		admin := as("admin")
		writer := as("write")
		require.Equal(t, 1, writer.must("topology", nil).Brokers)
		writer.refused("deploy", object{"files": []string{"../examples/models/shipment.bpmn"}}, "needs the role admin")
		admin.deploy(map[string]string{"quote.bpmn": quoteModel})
		require.Equal(t, 12.0, writer.must("result", object{"process": "quote", "variables": object{"weight": 4}}).Variables["price"])

		if client.streams {
			admin.deploy(map[string]string{"label.bpmn": labelModel})
			writer.must("start", object{"process": "label", "variables": object{"printer": client.name}})
			require.Equal(t, object{"printer": client.name}, writer.must("stream", object{"type": client.name}).Variables)
		}
	})
}

func TestStockClientsWorkWithOnlyAWorkersRoles(t *testing.T) {
	t.Parallel()
	provider := authtest.Start(t, time.Hour)
	provider.Roles = map[string][]string{"carrier": {"millrace:worker:book-carrier", "millrace:worker:reroute"}}
	forEach(t, stockClients, func(t *testing.T, client stockClient) {
		c := launch(t, localcluster.Config{Nodes: 1, Secure: true, Flags: []string{"--oidc-issuer", provider.URL, "--oidc-audience", authtest.Audience}})
		as := func(id string) []string {
			return append(client.addressing("https", c.Nodes[0].HTTP, c.Nodes[0].GRPC), credentials(t, provider, c.Admin.CA, id)...)
		}
		admin := client.open(t, as("admin"))
		admin.must("deploy", object{"files": []string{"../examples/models/shipment.bpmn"}})
		key := admin.must("start", object{"process": "shipment", "variables": shipment("KP-1")}).Key

		carrier := client.open(t, as("carrier"))
		require.Equal(t, 1, carrier.must("topology", nil).Brokers)
		carrier.refused("start", object{"process": "shipment", "variables": shipment("KP-2")}, "needs the role write")
		if client.name == "pyzeebe" { // Its example worker does not log in.
			require.Equal(t, "KP-1", carrier.must("stream", object{"type": "book-carrier"}).Variables["trackingNumber"])
			return
		}
		for _, worker := range client.workers {
			keepRunning(t, program(t, append(as("carrier"), client.env...), worker...))
		}
		witness := c.dialAs(c.Admin)
		await(t, "the worker's result", func() bool {
			instance, err := witness.Instance(t.Context(), int64(key))
			return err == nil && strings.Contains(string(instance.Variables), "CUSTOMS-KP-1")
		})
	})
}

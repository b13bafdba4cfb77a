//go:build clients

package e2e

import (
	"path/filepath"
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

func TestStockClientsWorkOnOnlyTheJobTypesThatTheyAreGranted(t *testing.T) {
	t.Parallel()
	provider := authtest.Start(t, time.Hour)
	c := launch(t, localcluster.Config{Nodes: 1, Secure: true, Flags: []string{"--oidc-issuer", provider.URL, "--oidc-audience", authtest.Audience}})
	forEach(t, stockClients, func(t *testing.T, client stockClient) {
		as := func(role string) session {
			return client.open(t, append(client.addressing("https", c.Nodes[0].HTTP, c.Nodes[0].GRPC), credentials(t, provider, c.Admin.CA, role)...))
		}
		own := client.name + "-own"
		other := client.name + "-other"
		admin := as("admin")
		worker := as("worker:" + own)
		admin.deploy(map[string]string{"label.bpmn": labelModel})
		print := func(printer string) { admin.must("start", object{"process": "label", "variables": object{"printer": printer}}) }

		require.Equal(t, 1, worker.must("topology", nil).Brokers)
		print(own)
		worker.must("complete", object{"key": worker.insist("activate", object{"type": own}).Key})
		if client.streams {
			print(own)
			worker.must("complete", object{"key": worker.must("stream", object{"type": own}).Key})
		}

		print(other)
		foreign := object{"key": admin.insist("activate", object{"type": other}).Key}
		require.NotEmpty(t, worker.try("complete", foreign).Error)
		admin.must("complete", foreign)
		worker.refused("start", object{"process": "label"}, "needs the role write")
	})
}

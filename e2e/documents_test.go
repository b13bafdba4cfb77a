package e2e

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/oauth2"

	"github.com/millrace-io/millrace/client"
	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/model/connector"
	ct "github.com/millrace-io/millrace/internal/model/connector/connectortest"
	"github.com/millrace-io/millrace/internal/tools/localcluster"
)

func TestDocumentsInAFolderOutlastAKilledNodeAndADrill(t *testing.T) {
	t.Parallel()
	store := t.TempDir()
	useDocuments(t, store, filepath.Join(store, "objects"))
}

func (c *cluster) documents() *client.Documents {
	d := new(client.Documents)
	for _, n := range c.Nodes {
		d.URLs = append(d.URLs, "http://"+n.HTTP)
	}
	return d
}

// useDocuments takes the flag that names a store, and the folder in which its objects can be seen.
func useDocuments(t *testing.T, store, dir string) {
	ctx := boundedContext(t)
	backups := t.TempDir()
	live := found(t, 3, "--documents", store, "--backup-dir", backups)
	instance := live.endpoint(0).start(order{ref: "o-1"})
	content := make([]byte, 1<<20)
	_, _ = rand.Read(content)
	documents := live.documents()
	all := make([]client.Document, 60)
	inParallel(len(all), func(n int) {
		if n == 40 {
			live.Nodes[1].Kill()
		}
		var err error
		all[n], err = documents.Upload(ctx, client.UploadRequest{
			Content:  io.NewSectionReader(bytes.NewReader(content), int64(n), int64(len(content)-n)),
			Metadata: client.DocumentMetadata{FileName: fmt.Sprint("scan-", n), InstanceKey: int64(instance), ExpiresAt: time.Now().Add(time.Hour)},
		})
		require.NoError(t, err)
		require.EqualValues(t, instance, all[n].Metadata.InstanceKey)
	})
	live.revive(live.Nodes[1])
	mustRead := func(from *client.Documents) {
		for n, d := range all {
			body, err := from.Download(ctx, d)
			require.NoError(t, err)
			got, err := io.ReadAll(body)
			require.NoError(t, err)
			require.NoError(t, body.Close())
			require.True(t, bytes.Equal(content[n:], got), n)
		}
	}
	mustRead(documents)
	link, err := documents.Link(ctx, all[0], time.Minute)
	require.NoError(t, err)
	require.Contains(t, link, "/api/v1/document-links/")

	backup := filepath.Join(backups, decode[rest.Backup](t, live.endpoint(0).run("backup", "--json")).Name)
	restored := found(t, 1, "--documents", store, "--restore", backup)
	drill := restored.endpoint(0)
	mustRead(restored.documents())
	require.NoError(t, restored.documents().Delete(ctx, "", all[0].ID))
	drill.must(post(nil, "/v2/process-instances/%d/cancellation", instance))
	drill.must(post(nil, "/v2/process-instances/%d/deletion", instance))
	_, err = restored.documents().Download(ctx, all[1])
	require.Equal(t, client.CodeNotFound, client.CodeOf(err))
	unremoved := func(count int) func() bool {
		return func() bool {
			return strings.Contains(drill.must(get("/metrics")).body, fmt.Sprintf("\nmillrace_documents_unremoved %d\n", count))
		}
	}
	await(t, "the restored cluster has tried to remove all", unremoved(len(all)))
	mustRead(documents)

	markers, err := filepath.Glob(filepath.Join(dir, "owner-*"))
	require.NoError(t, err)
	require.NotEmpty(t, markers)
	for _, marker := range markers { // The killed node may have left one that the catalog does not name.
		require.NoError(t, os.WriteFile(marker, []byte(drill.cluster().ID+"\n"), 0o600))
	}
	await(t, "the new owner has removed all", unremoved(0))
	_, err = documents.Download(ctx, all[1])
	require.Equal(t, client.CodeInvalidState, client.CodeOf(err))
}

func TestADevNodeStoresDocuments(t *testing.T) {
	t.Parallel()
	d, _, _ := launchDev(t)
	d.must(deployment(orderModel))
	useDocumentRoutes(d)
}

func TestALinkOfASecureClusterHasTLSAndNeedsNoToken(t *testing.T) {
	t.Parallel()
	c := launch(t, localcluster.Config{Nodes: 1, Secure: true, Flags: []string{"--documents", t.TempDir()}})
	ctx := boundedContext(t)
	roots := x509.NewCertPool()
	authority, err := os.ReadFile(filepath.Join(c.CertsDir(), "ca.crt"))
	require.NoError(t, err)
	require.True(t, roots.AppendCertsFromPEM(authority))
	anybody := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, DisableKeepAlives: true}}
	documents := &client.Documents{URLs: []string{"https://" + c.Nodes[0].HTTP}, HTTP: anybody}
	scan := client.UploadRequest{Content: io.NewSectionReader(strings.NewReader("due: 12"), 0, 7)}
	_, err = documents.Upload(ctx, scan)
	require.Equal(t, []any{client.CodeUnauthenticated, client.Refused}, []any{client.CodeOf(err), client.OutcomeOf(err)})

	documents.HTTP = &http.Client{Transport: &oauth2.Transport{Base: anybody.Transport, Source: oauth2.StaticTokenSource(&oauth2.Token{AccessToken: c.Admin.Token})}}
	stored, err := documents.Upload(ctx, scan)
	require.NoError(t, err)
	link, err := documents.Link(ctx, stored, 0)
	require.NoError(t, err)
	resp, err := anybody.Get(link)
	require.NoError(t, err)
	defer resp.Body.Close()
	content, err := io.ReadAll(resp.Body)
	require.NoError(t, err)
	require.Equal(t, "https due: 12", resp.Request.URL.Scheme+" "+string(content))
}

func TestTheRESTConnectorSendsADocumentOfRealNodes(t *testing.T) {
	t.Parallel()
	received := make(chan string, 10)
	service := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		received <- r.Header.Get("Content-Type") + " " + string(body)
	}))
	defer service.Close()
	c := found(t, 3, "--documents", t.TempDir())
	d := c.endpoint(0)
	model := ct.Process("customs", ct.Start("", nil), ct.Task(connector.HTTP, ct.Fields{"method": "POST", "url": service.URL, "body": "=invoice"}, nil))
	d.must(deployment(string(model)))
	invoice, err := c.documents().Upload(boundedContext(t), client.UploadRequest{
		Content: io.NewSectionReader(strings.NewReader("due: 12"), 0, 7), Metadata: client.DocumentMetadata{ContentType: "application/pdf"},
	})
	require.NoError(t, err)
	d.must(post(object{"processDefinitionId": "customs", "variables": object{"invoice": invoice}}, "/v2/process-instances"))
	keepRunning(t, program(t, nil, binary, "connect", "--grpc-address", c.Nodes[0].GRPC, "--webhook-listen", "127.0.0.1:0", "--status-listen", "127.0.0.1:0", "--allow-host", service.Listener.Addr().String()))
	await(t, "the service is called", func() bool { return len(received) > 0 })
	require.Equal(t, "application/pdf due: 12", <-received)
}

package node

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/documents"
	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/testing/short"
)

// documentRequests are refused to every client.
var documentRequests = strings.Fields("store_document get_document delete_document list_discards forget_discard choose_store")

// A documentUse is a valid use of a route, in which {id}, {hash} and {instance} stand for what it is about.
type documentUse struct {
	path, body string
	writes     bool
}

// documentRoutes take the place of samples, since no grant names a document. TestEachRoleLearnsNothingOfForeignDocuments tries them.
var documentRoutes = map[string]documentUse{
	"POST /v2/documents":                    {"?documentId={id}", form("file", "x", "metadata", `{"processInstanceKey":"{instance}"}`), true},
	"POST /v2/documents/batch":              {"/batch", form("files", "x", "metadataList", `{"processInstanceKey":"{instance}"}`), true},
	"GET /v2/documents/{documentId}":        {"/{id}?contentHash={hash}", "", false},
	"POST /v2/documents/{documentId}/links": {"/{id}/links?contentHash={hash}", "", false},
	"DELETE /v2/documents/{documentId}":     {"/{id}", "", true},
}

func isAboutDocuments(entryPoint string) bool {
	return documentRoutes[entryPoint].path != "" || slices.Contains(documentRequests, entryPoint)
}

// form takes the names and the contents of parts in turn.
func form(parts ...string) (body string) {
	for i := 0; i < len(parts); i += 2 {
		body += fmt.Sprintf("--part\r\nContent-Disposition: form-data; name=%s; filename=scan.txt\r\n\r\n%s\r\n", parts[i], parts[i+1])
	}
	return body + "--part--"
}

func (c *company) fetch(want int, who, method, path, body string, headers ...string) (string, http.Header) {
	c.t.Helper()
	status, reply, header := c.exchange(who, method, path, body, headers...)
	require.Equal(c.t, want, status, "%s: %.300s", who, reply)
	return reply, header
}

// exchange sends a request under the name of a token, or without any, with the names and the values of headers in turn.
func (c *company) exchange(who, method, path, body string, headers ...string) (int, string, http.Header) {
	c.t.Helper()
	req, err := http.NewRequestWithContext(c.t.Context(), method, fmt.Sprintf("http://%s%s", c.httpListener.Addr(), path), strings.NewReader(body))
	require.NoError(c.t, err)
	if who != nobody {
		req.Header.Set("Authorization", "Bearer "+c.tokens[who])
	}
	if strings.HasPrefix(body, "--part") {
		req.Header.Set("Content-Type", "multipart/form-data; boundary=part")
	}
	for i := 0; i < len(headers); i += 2 {
		req.Header.Set(headers[i], headers[i+1])
	}
	req.Close = true
	resp, err := http.DefaultClient.Do(req)
	require.NoError(c.t, err)
	defer resp.Body.Close()
	reply, err := io.ReadAll(resp.Body)
	require.NoError(c.t, err)
	return resp.StatusCode, string(reply), resp.Header
}

func (c *company) upload(who, id, content, metadata string, headers ...string) (ref rest.DocumentReference) {
	c.t.Helper()
	reply, _ := c.fetch(201, who, "POST", "/v2/documents?documentId="+id, form("file", content, "metadata", cmp.Or(metadata, "{}")), headers...)
	require.NoError(c.t, json.Unmarshal([]byte(reply), &ref))
	return ref
}

func (c *company) link(who, id, body string) string {
	var link rest.DocumentLink
	reply, _ := c.fetch(201, who, "POST", "/v2/documents/"+id+"/links", body)
	require.NoError(c.t, json.Unmarshal([]byte(reply), &link))
	return strings.TrimPrefix(link.URL, fmt.Sprint("http://", c.httpListener.Addr()))
}

func (c *company) objects() []string {
	found, err := filepath.Glob(filepath.Join(c.documentsDir, "objects", "*", "*"))
	require.NoError(c.t, err)
	return found
}

func TestDocumentsAreStoredOnceAndLeaveNothing(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	c := startCompany(t, nil)
	const metadata = `{"fileName":"faktura \"ø\".pdf","contentType":"application/pdf","customProperties":{"b":1,"a":[2]}}`
	invoice := c.upload("admin", "invoice", "due: 12", metadata)
	require.Equal(t, int64(7), invoice.Metadata.Size)
	require.Equal(t, invoice, c.upload("admin", "invoice", "due: 12", metadata))
	c.fetch(409, "admin", "POST", "/v2/documents?documentId=invoice", form("file", "due: 13", "metadata", metadata))
	content, header := c.fetch(200, "admin", "GET", "/v2/documents/invoice?storeId=default&contentHash="+invoice.ContentHash, "")
	require.Equal(t, []string{"due: 12", "application/pdf"}, []string{content, header.Get("Content-Type")})

	unnamed := c.upload("admin", "", "", "", rest.RequestIDHeader, "once")
	require.Equal(t, unnamed, c.upload("admin", "", "", "", rest.RequestIDHeader, "once"))
	c.fetch(422, "admin", "POST", "/v2/documents", form("file", "other"), rest.RequestIDHeader, "once")
	c.fetch(200, "admin", "GET", "/v2/documents/"+unnamed.DocumentID, "")

	c.upload("admin", "largest", strings.Repeat("x", documents.DefaultMaxBytes), "")
	c.fetch(413, "admin", "POST", "/v2/documents", form("file", strings.Repeat("x", documents.DefaultMaxBytes+1)))
	c.fetch(415, "admin", "POST", "/v2/documents", "{}")
	for _, bad := range []string{`{"expiresAt":"2001-01-01T00:00:00Z"}`, `{"expiresAt":"soon"}`, `{"expires":1}`, `{"customProperties":[]}`, `{"contentType":"a\r\nb"}`, `[{},{}]`} {
		c.fetch(400, "admin", "POST", "/v2/documents", form("file", "x", "metadata", bad))
	}
	c.fetch(400, "admin", "POST", "/v2/documents", strings.TrimSuffix(form("file", "cut off"), "\r\n--part--"))
	require.Len(t, c.objects(), 3)

	instance := c.unit("retail")["instance"]
	reply, _ := c.fetch(207, "admin", "POST", "/v2/documents/batch",
		form("files", "one", "files", "two", "metadataList", `[{"processInstanceKey":"`+instance+`"},{"fileName":"astray","processInstanceKey":"9000000000"}]`))
	var batch rest.UploadedDocuments
	require.NoError(t, json.Unmarshal([]byte(reply), &batch))
	require.Equal(t, []any{"astray", 404}, []any{batch.FailedDocuments[0].FileName, batch.FailedDocuments[0].Status})
	attached := "/v2/documents/" + batch.CreatedDocuments[0].DocumentID
	c.fetch(204, "admin", "POST", "/v2/process-instances/"+instance+"/cancellation", "")
	c.fetch(200, "admin", "GET", attached, "")
	c.fetch(204, "admin", "POST", "/v2/process-instances/"+instance+"/deletion", "")
	c.fetch(404, "admin", "GET", attached, "")

	for _, id := range []string{"invoice", "largest", unnamed.DocumentID} {
		c.fetch(204, "admin", "DELETE", "/v2/documents/"+id, "")
		c.fetch(404, "admin", "GET", "/v2/documents/"+id, "")
	}
	require.Eventually(t, func() bool { return len(c.objects()) == 0 }, time.Minute, 50*time.Millisecond)
}

func TestNoUploadIsServedAsSomethingThatABrowserRuns(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	c := startCompany(t, nil)
	for kind, served := range map[string]string{
		"text/html": "application/octet-stream", "image/svg+xml": "application/octet-stream", "text/javascript": "application/octet-stream",
		`text/plain; charset="a,text/html"`: "text/plain", "Text/Plain; charset=utf-8": "text/plain; charset=utf-8", "image/png": "image/png",
	} {
		id := c.upload("admin", "", "<script>alert(1)</script>", fmt.Sprintf(`{"contentType":%q,"fileName":"a\r\nb.html"}`, kind)).DocumentID
		for who, path := range map[string]string{"admin": "/v2/documents/" + id, nobody: c.link("admin", id, "")} {
			_, header := c.fetch(200, who, "GET", path, "")
			require.Equal(t, served, header.Get("Content-Type"))
			require.Equal(t, `attachment; filename="a__b.html"; filename*=utf-8''a%0D%0Ab.html`, header.Get("Content-Disposition"))
			require.Equal(t, "nosniff", header.Get("X-Content-Type-Options"))
			require.Contains(t, header.Get("Content-Security-Policy"), "sandbox")
		}
	}
}

func TestAFaultyStoreFailsOnlyDocumentsAndGivesNoWrongContent(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	c := startCompany(t, nil)
	c.upload("admin", "invoice", "due: 12", "")
	require.NoError(t, os.Rename(c.documentsDir, c.documentsDir+".away"))
	c.fetch(503, "admin", "GET", "/v2/documents/invoice", "")
	c.fetch(503, "admin", "POST", "/v2/documents?documentId=other", form("file", "x"))
	c.fetch(404, "admin", "GET", "/v2/documents/other", "")
	c.unit("retail")
	require.NoError(t, os.Rename(c.documentsDir+".away", c.documentsDir))
	c.fetch(200, "admin", "GET", "/v2/documents/invoice", "")

	for _, damaged := range []string{"due: 99", "due"} {
		require.NoError(t, os.WriteFile(c.objects()[0], []byte(damaged), 0o600))
		c.fetch(503, "admin", "GET", "/v2/documents/invoice", "")
	}
	require.NoError(t, os.Remove(c.objects()[0]))
	c.fetch(409, "admin", "GET", "/v2/documents/invoice", "")
}

func TestRolesTenantsAndLinksReachOnlyTheirDocuments(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	c := startCompany(t, lesserRoles)
	hash := c.upload("admin", "invoice", "default", "").ContentHash
	for role := range lesserRoles {
		reads := !strings.Contains("monitor broadcast evaluate", role)
		writes := reads && role != "read"
		status := func(may bool, then int) int { return map[bool]int{true: then, false: 403}[may] }
		c.fetch(status(reads, 200), role, "GET", "/v2/documents/invoice?contentHash="+hash, "")
		c.fetch(status(reads, 201), role, "POST", "/v2/documents/invoice/links?contentHash="+hash, "")
		c.fetch(status(reads, 404), role, "GET", "/v2/documents/invoice", "")
		c.fetch(status(reads, 404), role, "POST", "/v2/documents/invoice/links?contentHash=00", "")
		c.fetch(status(writes, 404), role, "DELETE", "/v2/documents/invoice", "")
		c.fetch(status(writes, 201), role, "POST", "/v2/documents/batch", form("files", role))
		c.fetch(status(writes, 201), role, "POST", "/v2/documents?documentId="+role, form("file", role))
		c.fetch(status(writes, 204), role, "DELETE", "/v2/documents/"+role, "")
	}
	for _, d := range c.entryPoints() {
		if slices.Contains(documentRequests, d.name) {
			code, reply := d.try(c.tokens["admin"], sample{})
			require.Equal(t, api.Code_PERMISSION_DENIED, code, "%s: %s", d.name, reply)
		}
	}

	instance := c.unit("retail")["instance"]
	acme := c.in("acme")
	acme.fetch(404, "admin", "GET", "/v2/documents/invoice?contentHash="+hash, "")
	acme.fetch(404, "admin", "DELETE", "/v2/documents/invoice", "")
	acme.fetch(403, "admin", "GET", "/v2/documents/invoice", "", api.TenantHeader, api.DefaultTenant)
	acme.fetch(404, "admin", "POST", "/v2/documents", form("file", "x", "metadata", `{"processInstanceKey":`+instance+`}`))
	acme.fetch(403, "reader", "POST", "/v2/documents", form("file", "x"))
	require.Equal(t, "invoice", acme.upload("writer", "invoice", "acme", `{"processInstanceKey":`+acme.unit("retail")["instance"]+`}`).DocumentID)
	for company, want := range map[*company]string{c: "default", acme: "acme"} {
		link := company.link("admin", "invoice", "")
		direct, _ := company.fetch(200, "admin", "GET", "/v2/documents/invoice", "")
		linked, _ := company.fetch(200, nobody, "GET", link, "")
		require.Equal(t, []string{want, want}, []string{direct, linked})
		company.fetch(404, nobody, "GET", link[:len(link)-4], "")
		company.fetch(404, nobody, "GET", "/api/v1/document-links/"+documents.Link(&api.Document{Id: "invoice", Tenant: company.tenant}, time.Now().Add(time.Hour)), "")
		company.fetch(401, nobody, "GET", "/v2/documents/invoice", "")

		brief := company.link("admin", "invoice", `{"timeToLive":1}`)
		time.Sleep(2 * time.Millisecond)
		company.fetch(404, nobody, "GET", brief, "")
		company.fetch(204, "admin", "DELETE", "/v2/documents/invoice", "")
		company.upload("admin", "invoice", "another", "")
		company.fetch(404, nobody, "GET", link, "")
	}
}

func TestADocumentIsAttachedOnlyToAnInstanceInWhichItsCallerHasWork(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	roles := maps.Clone(lesserRoles)
	roles["other-clerk"] = "clerk:retail*,group:yard"
	c := startCompany(t, roles)
	own := c.unit("retail")["instance"]
	hidden := c.unit("freight")["instance"]
	for role, status := range map[string]int{"write": 201, "start": 201, "worker": 201, "clerk": 201, "other-clerk": 404, "publish": 404} {
		attach := func(status int, instance string) string {
			reply, _ := c.fetch(status, role, "POST", "/v2/documents", form("file", "x", "metadata", `{"processInstanceKey":`+instance+`}`))
			return strings.ReplaceAll(reply, instance, "KEY")
		}
		attach(status, own)
		require.Equal(t, attach(404, nowhere["instance"]), attach(404, hidden), role)
	}
}

func TestAnUploadIsJudgedBeforeItsBodyIsRead(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	c := startCompany(t, map[string]string{"monitor": "monitor", "writer": "write", "all": "write,tenant:*"})
	c.in("acme")
	// Reading this would give 400.
	const unreadable = "--part\r\nno header"
	for _, path := range []string{"/v2/documents", "/v2/documents/batch"} {
		c.fetch(400, "writer", "POST", path, unreadable)
		c.fetch(403, "monitor", "POST", path, unreadable)
		c.fetch(403, "writer", "POST", path, unreadable, api.TenantHeader, "acme")
		c.fetch(404, "all", "POST", path, unreadable, api.TenantHeader, "nowhere")
	}
}

func TestEachRoleLearnsNothingOfForeignDocuments(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	c := startCompany(t, lesserRoles)
	acme := c.in("acme")
	for own, other := range map[*company]*company{c: acme, acme: c} {
		id := "of-" + api.TenantID(other.tenant)[1:4]
		hash := other.upload("admin", id, "secret", "").ContentHash
		instance := other.unit("retail")["instance"]
		roles := slices.Collect(maps.Keys(lesserRoles))
		if own == acme {
			roles = append(roles, "reader", "writer", "admin")
		}
		for _, role := range roles {
			for route, use := range documentRoutes {
				answerFor := func(id, instance string) string {
					fill := strings.NewReplacer("{id}", id, "{hash}", hash, "{instance}", instance).Replace
					method, _, _ := strings.Cut(route, " ")
					status, reply, _ := own.exchange(role, method, "/v2/documents"+fill(use.path), fill(use.body))
					return fmt.Sprint(status, strings.NewReplacer(id, "ID", instance, "KEY").Replace(reply))
				}
				want := map[bool]string{true: "^207.*404", false: "^404"}[use.path == "/batch"]
				if slices.Contains([]string{"monitor", "broadcast", "evaluate"}, role) || use.writes && strings.HasPrefix(role, "read") {
					want = "^403"
				}
				foreign := answerFor(id, instance)
				require.Regexp(t, want, foreign, "%s as %s", route, role)
				require.Equal(t, answerFor("unused", nowhere["instance"]), foreign, "%s as %s", route, role)
			}
		}
		other.fetch(200, "admin", "GET", "/v2/documents/"+id, "")
	}
}

package outbound

import (
	"bytes"
	"context"
	"io"
	"mime"
	"mime/multipart"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
)

const invoice = `{"camunda.document.type":"camunda","storeId":"default","documentId":"a/b","contentHash":"77",` +
	`"metadata":{"contentType":"application/pdf","fileName":"in\"voice.pdf"}}`

// encode asks two nodes, of which one is failing.
func encode(t *testing.T, contentType, body string, room int64) ([]byte, http.Header, error) {
	failing := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }))
	defer failing.Close()
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.RequestURI != "/v2/documents/a%2Fb?contentHash=77" || r.Header.Get(api.TenantHeader) != "acme" {
			http.Error(w, `{"detail":"there is no document"}`, http.StatusNotFound)
			return
		}
		_, _ = io.WriteString(w, "\xffPDF")
	}))
	defer node.Close()
	nodes := func(context.Context) ([]string, error) { return []string{failing.URL, node.URL}, nil }
	header := http.Header{"Content-Type": {contentType}}
	encoded, err := bodyOf(&httpInputs{Body: []byte(body)}, header, &attachments{Documents{nodes, node.Client().Transport, "acme"}, t.Context(), room})
	return encoded, header, err
}

func TestADocumentIsSentAsTheBodyOrInsideJSON(t *testing.T) {
	body, header, err := encode(t, "", invoice, 4)
	require.NoError(t, err)
	require.Equal(t, []string{"\xffPDF", "application/pdf"}, []string{string(body), header.Get("Content-Type")})

	foreign := strings.Replace(invoice, "default", "aws", 1)
	body, _, err = encode(t, "", `{"n":12345678901234567890,"scans":[1,{"first":`+invoice+`}],"other":`+foreign+`}`, 4)
	require.NoError(t, err)
	require.Equal(t, `{"n":12345678901234567890,"scans":[1,{"first":"/1BERg=="}],"other":`+foreign+`}`, string(body))
}

func TestADocumentIsAFileInAMultipartBody(t *testing.T) {
	body, header, err := encode(t, "multipart/form-data", `{"parcel":"P-1","none":null,"scans":[`+invoice+`,`+invoice+`]}`, 8)
	require.NoError(t, err)
	_, parameters, _ := mime.ParseMediaType(header.Get("Content-Type"))
	form, err := multipart.NewReader(bytes.NewReader(body), parameters["boundary"]).ReadForm(1 << 10)
	require.NoError(t, err)
	require.Equal(t, map[string][]string{"parcel": {"P-1"}}, form.Value)
	require.Len(t, form.File["scans"], 2)
	scan := form.File["scans"][1]
	require.Equal(t, []any{`in"voice.pdf`, "application/pdf", int64(4)}, []any{scan.Filename, scan.Header.Get("Content-Type"), scan.Size})
}

func TestAFormNamesItsPartsAsABrowserDoes(t *testing.T) {
	accented := strings.Replace(invoice, `in\"voice`, `März\r\n`, 1)
	body, _, err := encode(t, "multipart/form-data", `{"größe":"L","file":`+accented+`}`, 8)
	require.NoError(t, err)
	require.Contains(t, string(body), "Content-Disposition: form-data; name=\"file\"; filename=\"März%0D%0A.pdf\"\r\n")
	require.Contains(t, string(body), "Content-Disposition: form-data; name=\"größe\"\r\n")
}

func TestABodyFailsWithoutItsDocuments(t *testing.T) {
	for body, want := range map[string]string{
		"[" + invoice + "," + invoice + "]":    "raise --max-body",
		strings.Replace(invoice, "77", "", 1):  "has no contentHash",
		strings.Replace(invoice, "77", "7", 1): "there is no document",
	} {
		_, _, err := encode(t, "", body, 7)
		require.ErrorContains(t, err, want)
	}
}

package outbound

import (
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"mime"
	"mime/multipart"
	"net/http"
	"net/textproto"
	"net/url"
	"slices"
	"strings"

	"github.com/millrace-io/millrace/internal/model/variables"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// Documents says how to download the documents of one tenant.
type Documents struct {
	// Nodes returns the roots of the nodes' REST APIs, and Transport sends the token to them.
	Nodes     func(context.Context) ([]string, error)
	Transport http.RoundTripper
	Tenant    string
}

// A reference stands for a document in a variable.
type reference struct {
	Type                             string `json:"camunda.document.type"`
	StoreID, DocumentID, ContentHash string
	Metadata                         struct{ ContentType, FileName string }
}

var referenceMark = []byte(`"camunda.document.type"`)

// referenceIn returns nil for any other value, and for a reference to another store than the cluster's.
func referenceIn(value []byte) *reference {
	r := new(reference)
	if !bytes.Contains(value, referenceMark) || json.Unmarshal(value, r) != nil || r.Type != "camunda" || r.StoreID != "default" {
		return nil
	}
	return r
}

// attachments reads the documents of one request's body.
type attachments struct {
	Documents
	ctx context.Context
	// room is how many more bytes they may have together.
	room int64
}

// read insists on the hash. Otherwise whoever sets a variable could have any document sent, with the connector's role, by its id alone.
func (a *attachments) read(r *reference) ([]byte, error) {
	if r.ContentHash == "" {
		return nil, fmt.Errorf("the reference to document %q has no contentHash: pass it on as the upload gave it", r.DocumentID)
	}
	nodes, err := a.Nodes(a.ctx)
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	for _, node := range nodes {
		var content []byte
		var isFinal bool
		content, isFinal, err = a.readFrom(node, r)
		if err == nil {
			return content, nil
		} else if isFinal {
			break
		}
	}
	return nil, fmt.Errorf("cannot read document %q: %w", r.DocumentID, cmp.Or(err, errors.New("no node is ready")))
}

// readFrom reports whether another node would give the same error.
func (a *attachments) readFrom(node string, r *reference) (_ []byte, isFinal bool, _ error) {
	target := node + "/v2/documents/" + url.PathEscape(r.DocumentID) + "?contentHash=" + url.QueryEscape(r.ContentHash)
	req, err := http.NewRequestWithContext(a.ctx, http.MethodGet, target, nil)
	if err != nil {
		return nil, true, err
	}
	req.Header.Set(api.TenantHeader, a.Tenant)
	resp, err := (&http.Client{Transport: a.Transport, CheckRedirect: stayHere}).Do(req)
	if err != nil {
		return nil, false, err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		var problem struct{ Detail string }
		_ = json.NewDecoder(resp.Body).Decode(&problem) // The status says enough.
		return nil, resp.StatusCode < http.StatusInternalServerError, errors.New(cmp.Or(problem.Detail, resp.Status))
	}
	content, err := io.ReadAll(io.LimitReader(resp.Body, a.room+1))
	if err != nil {
		return nil, false, err
	}
	a.room -= int64(len(content))
	if a.room < 0 {
		return nil, true, errors.New("it makes the request's body too large: raise --max-body")
	}
	return content, true, nil
}

// inlined returns JSON in which each reference has become its document's content, in Base64.
func (a *attachments) inlined(value []byte) (_ []byte, err error) {
	if r := referenceIn(value); r != nil {
		content, err := a.read(r)
		return fmt.Appendf(nil, `"%s"`, base64.StdEncoding.EncodeToString(content)), err
	}
	var changed []byte
	switch {
	case !bytes.Contains(value, referenceMark):
	case value[0] == '{':
		for name, member := range variables.All(value) {
			member, err = a.inlined(member)
			if err != nil {
				return nil, err
			}
			changed = variables.Append(changed, name, member)
		}
		return changed, nil
	case value[0] == '[':
		var items [][]byte
		for _, item := range itemsOf(value) {
			changed, err = a.inlined(item)
			if err != nil {
				return nil, err
			}
			items = append(items, changed)
		}
		return fmt.Appendf(nil, "[%s]", bytes.Join(items, []byte(","))), nil
	}
	return value, nil
}

// formEscapes keep a name inside its quotes. Servers expect names in UTF-8 and in quotes, as browsers send them, and RFC 7578 forbids the encoding of mail.
var formEscapes = strings.NewReplacer(`\`, `\\`, `"`, `\"`, "\r", "%0D", "\n", "%0A")

// multipart makes a part of each member, or of each item of a list. A reference becomes a file.
func (a *attachments) multipart(fields map[string]json.RawMessage, header http.Header) ([]byte, error) {
	var body bytes.Buffer
	form := multipart.NewWriter(&body)
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		for _, item := range itemsOf(fields[name]) {
			content := bytesOf(item)
			part := textproto.MIMEHeader{}
			disposition := `form-data; name="` + formEscapes.Replace(name) + `"`
			if r := referenceIn(item); r != nil {
				var err error
				content, err = a.read(r)
				if err != nil {
					return nil, err
				}
				disposition += `; filename="` + formEscapes.Replace(cmp.Or(r.Metadata.FileName, r.DocumentID)) + `"`
				part.Set("Content-Type", r.contentType())
			} else if content == nil {
				continue
			}
			part.Set("Content-Disposition", disposition)
			w, _ := form.CreatePart(part) // A buffer does not fail.
			_, _ = w.Write(content)
		}
	}
	_ = form.Close()
	header.Set("Content-Type", form.FormDataContentType())
	return body.Bytes(), nil
}

// contentType spells the type anew, since a variable can have any text there.
func (r *reference) contentType() string {
	kind, parameters, _ := mime.ParseMediaType(r.Metadata.ContentType)
	return cmp.Or(mime.FormatMediaType(kind, parameters), "application/octet-stream")
}

package rest

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"mime"
	"net/http"
	"net/url"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/millrace-io/millrace/internal/gateway/documents"
	"github.com/millrace-io/millrace/internal/schema/api"
)

const (
	documentsPath     = "/v2/documents"
	documentBatchPath = documentsPath + "/batch"
	documentPath      = documentsPath + "/{documentId}"
	linksPath         = "/api/v1/document-links/"
	// storeID is the name of a cluster's only store.
	storeID = "default"
)

// ServeDocuments must be called before the first request. Without a service, the routes of documents answer 501.
func (m *Mux) ServeDocuments(service *documents.Service) { m.documents = service }

// documentRoute returns a route that writes its own reply, unless the call has a problem. Either type may be noBody.
func documentRoute[Body, Reply any](method, path string, role api.Role, summary string, status int, serve func(*call), query ...string) route {
	r := route{method: method, path: path, role: role, summary: summary, request: request{query: query}, reply: reply{status: status}}
	if body := reflect.TypeFor[Body](); body != reflect.TypeFor[noBody]() {
		r.request.body = body
	}
	if body := reflect.TypeFor[Reply](); body != reflect.TypeFor[noBody]() {
		r.reply.body = body
	}
	r.request.serve = func(c *call) {
		if store := c.parameter("storeId"); c.documents == nil {
			c.problem = problem(http.StatusNotImplemented, "NOT_IMPLEMENTED", "this node has no store for documents: start all nodes with --documents")
		} else if store != "" && store != storeID {
			c.invalid("storeId is %.40q: the only store is %s", store, storeID)
		} else {
			serve(c)
		}
	}
	return r
}

// A DocumentReference stands for a document in variables.
type DocumentReference struct {
	Type        string           `json:"camunda.document.type" doc:"Always camunda."`
	StoreID     string           `json:"storeId"`
	DocumentID  string           `json:"documentId"`
	ContentHash string           `json:"contentHash" doc:"The SHA-256 of the content, in hexadecimal."`
	Metadata    DocumentMetadata `json:"metadata"`
}

// DocumentMetadata is what a reference says about its document.
type DocumentMetadata struct {
	ContentType         string          `json:"contentType"`
	FileName            string          `json:"fileName"`
	ExpiresAt           NullableTime    `json:"expiresAt"`
	Size                int64           `json:"size"`
	ProcessDefinitionID NullableText    `json:"processDefinitionId"`
	ProcessInstanceKey  NullableKey     `json:"processInstanceKey"`
	CustomProperties    json.RawMessage `json:"customProperties"`
}

func referenceOf(d *api.Document) DocumentReference {
	return DocumentReference{"camunda", storeID, d.Id, d.ContentHash, DocumentMetadata{
		d.ContentType, d.FileName, nullableTime(d.ExpiresAt), d.Size, NullableText(d.ProcessId), NullableKey(d.InstanceKey), json.RawMessage(cmp.Or(string(d.CustomProperties), "{}")),
	}}
}

// accept returns the document in a response, which is nil if that is a refusal.
func (c *call) accept(resp *api.Response) *api.Document {
	if resp.Code != api.Code_OK {
		c.problem = problemOf(resp)
	}
	return resp.GetDocument()
}

func (c *call) tenant() string { return c.r.Header.Get(api.TenantHeader) }

func (c *call) findDocument() *api.Document {
	return c.accept(c.documents.Find(c.r.Context(), c.tenant(), c.r.PathValue("documentId"), c.parameter("contentHash")))
}

func deleteDocument(c *call) {
	c.accept(c.documents.Delete(c.r.Context(), c.tenant(), c.r.Header.Get(RequestIDHeader), c.r.PathValue("documentId")))
	if c.problem == nil {
		c.w.WriteHeader(http.StatusNoContent)
	}
}

func downloadDocument(c *call) { c.sendDocument(c.findDocument()) }

func followLink(c *call) {
	c.sendDocument(c.accept(c.documents.Follow(c.r.Context(), c.r.PathValue("link"))))
}

const binaryType = "application/octet-stream"

// inertTypes are the only ones that a download is said to have. As any other, such as a script, a style sheet or a page, a
// browser could run it with the rights of the console, which has the same origin.
var inertTypes = strings.Fields("application/json application/pdf image/avif image/gif image/jpeg image/png image/tiff image/webp text/csv text/plain")

func (c *call) sendDocument(d *api.Document) {
	if d == nil {
		return
	}
	content, refusal := c.documents.Open(c.r.Context(), d)
	if refusal != nil {
		c.problem = problemOf(refusal)
		return
	}
	defer content.Close()
	served := binaryType
	if kind, parameters, _ := mime.ParseMediaType(d.ContentType); slices.Contains(inertTypes, kind) {
		served = kind
		if charset := parameters["charset"]; charset != "" && !strings.ContainsAny(charset, `,"`) {
			served = mime.FormatMediaType(kind, map[string]string{"charset": charset})
		}
	}
	header := c.w.Header()
	header.Set("Content-Type", served)
	header.Set("Content-Disposition", attachment(cmp.Or(d.FileName, d.Id)))
	header.Set("Content-Length", strconv.FormatInt(d.Size, 10))
	header.Set("Cache-Control", "no-store")
	// If that fails later, the reply is shorter than it has announced, which every client notices.
	if sent, err := io.Copy(c.w, content); err != nil && sent == 0 {
		header.Del("Content-Length")
		header.Del("Content-Disposition")
		c.fail(api.Code_UNAVAILABLE, "the document cannot be read from the store, and the node's log says why")
	}
}

type linkRequest struct {
	TimeToLive millis `json:"timeToLive,omitempty" doc:"In milliseconds: an hour by default, and at most seven days."`
}

// A DocumentLink gives anybody who has it a document's content.
type DocumentLink struct {
	URL       string `json:"url"`
	ExpiresAt Time   `json:"expiresAt"`
}

func createLink(c *call) {
	var body linkRequest
	c.decode(&body)
	if most := documents.MaxLinkLife.Milliseconds(); body.TimeToLive < 0 || int64(body.TimeToLive) > most {
		c.invalid("timeToLive is %d: give from 1 to %d milliseconds", body.TimeToLive, most)
	}
	if c.problem != nil {
		return
	}
	if d := c.findDocument(); d != nil {
		until := time.Now().Add(cmp.Or(time.Duration(body.TimeToLive)*time.Millisecond, documents.DefaultLinkLife))
		link := url.URL{Scheme: "http", Host: c.r.Host, Path: linksPath + documents.Link(d, until)}
		if server, ok := c.w.(interface{ IsSecure() bool }); ok && server.IsSecure() || c.r.Header.Get("X-Forwarded-Proto") == "https" {
			link.Scheme = "https"
		}
		send(c.w, http.StatusCreated, jsonType, DocumentLink{fmt.Sprint(&link), timeOf(until.UnixMilli())})
	}
}

// attachment returns a Content-Disposition. A name that is not plain ASCII comes after a stand-in, for programs like curl that
// do not read filename*; see RFC 6266, appendix D.
func attachment(name string) string {
	plain := strings.Map(func(r rune) rune {
		if r < ' ' || r > '~' || r == '"' || r == '\\' {
			return '_'
		}
		return r
	}, name)
	header := mime.FormatMediaType("attachment", map[string]string{"filename": name})
	if extended, is := strings.CutPrefix(header, "attachment; filename*="); is {
		return `attachment; filename="` + plain + `"; filename*=` + extended
	}
	return header
}

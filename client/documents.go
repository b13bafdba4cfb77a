package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"io"
	"mime/multipart"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// Documents stores and fetches files. Their bytes go over HTTP, so it is apart from a [Client]. Like that, it repeats a
// call at one node after another until it has an answer or its context ends, and its errors are of the type [Error].
type Documents struct {
	// URLs are those of some nodes, such as http://127.0.0.1:8080.
	URLs []string
	// HTTP may be nil. For tokens, use a client from golang.org/x/oauth2.
	HTTP *http.Client
	// Tenant is as in [WithTenant].
	Tenant string

	turn       atomic.Uint32
	idsInDoubt inDoubtSet
}

// A Document is the reference to a file, and can be the value of a variable.
type Document struct {
	Type        string           `json:"camunda.document.type"`
	StoreID     string           `json:"storeId"`
	ID          string           `json:"documentId"`
	ContentHash string           `json:"contentHash"`
	Metadata    DocumentMetadata `json:"metadata"`
}

// DocumentMetadata describes a file. All of it is optional.
type DocumentMetadata struct {
	ContentType string    `json:"contentType,omitempty"`
	FileName    string    `json:"fileName,omitempty"`
	ExpiresAt   time.Time `json:"expiresAt,omitzero"`
	// Size is set by the cluster.
	Size      int64  `json:"size,omitempty"`
	ProcessID string `json:"processDefinitionId,omitempty"`
	// InstanceKey names the instance whose erasure deletes the document.
	InstanceKey      int64          `json:"processInstanceKey,omitempty,string"`
	CustomProperties map[string]any `json:"customProperties,omitempty"`
}

// An UploadRequest stores a file. Without an ID the cluster makes one up, and a repeat is recognized by RequestID.
type UploadRequest struct {
	RequestID, ID string
	Metadata      DocumentMetadata
	// Content is read anew for each attempt. Use [io.NewSectionReader] with a file or a [bytes.Reader].
	Content *io.SectionReader
}

// Upload returns once the document is durable.
func (d *Documents) Upload(ctx context.Context, r UploadRequest) (stored Document, _ error) {
	metadata, err := json.Marshal(r.Metadata)
	if err != nil || r.Content == nil {
		return stored, invalid(cmp.Or(err, errors.New("the upload has no content")))
	}
	var frame bytes.Buffer // Writing to it cannot fail.
	form := multipart.NewWriter(&frame)
	_ = form.WriteField("metadata", string(metadata))
	_, _ = form.CreateFormFile("file", "")
	head := frame.Len()
	_ = form.Close()
	_, err = d.call(ctx, "POST", "?documentId="+url.QueryEscape(r.ID), cmp.Or(r.RequestID, rand.Text()), &stored, func(req *http.Request) {
		req.Header.Set("Content-Type", form.FormDataContentType())
		req.ContentLength = int64(frame.Len()) + r.Content.Size()
		content := io.NewSectionReader(r.Content, 0, r.Content.Size())
		req.Body = io.NopCloser(io.MultiReader(bytes.NewReader(frame.Bytes()[:head]), content, bytes.NewReader(frame.Bytes()[head:])))
	})
	return stored, err
}

func (d Document) path(suffix string) string {
	return "/" + url.PathEscape(d.ID) + suffix + "?contentHash=" + url.QueryEscape(d.ContentHash)
}

// Download returns a document's content, which must be closed. Reading fails before the end unless all of it has the document's hash.
func (d *Documents) Download(ctx context.Context, document Document) (io.ReadCloser, error) {
	return d.call(ctx, "GET", document.path(""), "", nil, nil)
}

// Delete removes a document. The request id may be empty.
func (d *Documents) Delete(ctx context.Context, requestID, id string) error {
	body, err := d.call(ctx, "DELETE", "/"+url.PathEscape(id), cmp.Or(requestID, rand.Text()), nil, nil)
	if err != nil {
		return err
	}
	return body.Close()
}

// Link returns a URL that gives anybody a document's content for some time. Zero stands for an hour.
func (d *Documents) Link(ctx context.Context, document Document, life time.Duration) (string, error) {
	var link struct{ URL string }
	body, _ := json.Marshal(map[string]int64{"timeToLive": life.Milliseconds()})
	_, err := d.call(ctx, "POST", document.path("/links"), "", &link, func(req *http.Request) {
		req.Header.Set("Content-Type", "application/json")
		req.Body = io.NopCloser(bytes.NewReader(body))
	})
	return link.URL, err
}

// call decodes the reply into a value, or else returns it. Only a write has a request id.
func (d *Documents) call(ctx context.Context, method, path, requestID string, into any, addBody func(*http.Request)) (io.ReadCloser, error) {
	if len(d.URLs) == 0 {
		return nil, invalid(errors.New("no URLs: give at least one node's, such as http://127.0.0.1:8080"))
	}
	inDoubt := requestID != "" && d.idsInDoubt.contains(ctx, requestID)
	timeout := firstTimeout
	turn := d.turn.Add(1) // Other calls must not lead this one back to the node that it has just left.
	for pause := 20 * time.Millisecond; ; pause = min(2*pause, time.Second) {
		req, err := http.NewRequestWithContext(ctx, method, d.URLs[int(turn)%len(d.URLs)]+"/v2/documents"+path, nil)
		turn++
		if err != nil {
			return nil, invalid(err)
		}
		for name, value := range map[string]string{"Idempotency-Key": requestID, api.TenantHeader: d.Tenant} {
			if value != "" {
				req.Header.Set(name, value)
			}
		}
		if addBody != nil {
			addBody(req)
		}
		body, failure := d.attempt(req, into, &timeout)
		if failure == nil {
			return body, nil
		}
		inDoubt = inDoubt || failure.Code == api.Code_UNKNOWN
		if Code(failure.Code).transient() {
			select {
			case <-time.After(pause):
				continue
			case <-ctx.Done():
			}
		}
		if inDoubt && requestID != "" {
			d.idsInDoubt.add(requestID)
		}
		return nil, newError(&api.Request{RequestId: requestID}, failure, inDoubt, context.Cause(ctx))
	}
}

// attempt doubles the timeout if that has run out, so that a slow store gets its time in the end.
func (d *Documents) attempt(req *http.Request, into any, timeout *time.Duration) (_ io.ReadCloser, failure *api.Response) {
	resp, err := doUnlessSilent(cmp.Or(d.HTTP, http.DefaultClient), req, *timeout)
	if errors.Is(err, errSilent) {
		*timeout *= 2
	}
	if err != nil {
		return nil, api.Failure(api.Code_UNKNOWN, "%v", err)
	}
	isOK := resp.StatusCode < http.StatusMultipleChoices
	if isOK && into == nil {
		return resp.Body, nil
	}
	defer resp.Body.Close()
	var problem struct{ Title, Detail string }
	if !isOK {
		into = &problem
	}
	err = json.NewDecoder(resp.Body).Decode(into)
	switch code, isKnown := api.Code_value[problem.Title]; {
	case isOK && err == nil:
		return nil, nil
	case isKnown:
		return nil, api.Failure(api.Code(code), "%s", problem.Detail)
	case !isOK && (resp.StatusCode < http.StatusInternalServerError || resp.StatusCode == http.StatusNotImplemented):
		return nil, api.Failure(api.Code_INVALID_ARGUMENT, "%s: %s", resp.Status, problem.Detail)
	}
	return nil, api.Failure(api.Code_UNKNOWN, "the reply with the status %s cannot be read", resp.Status)
}

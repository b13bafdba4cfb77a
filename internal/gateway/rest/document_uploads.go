package rest

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"mime"
	"mime/multipart"
	"net/http"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"

	"github.com/millrace-io/millrace/internal/gateway/documents"
	"github.com/millrace-io/millrace/internal/platform/memory"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// documentForm and documentsForm describe the multipart bodies that call.readUploads reads.
type (
	documentForm struct {
		File     file             `json:"file"`
		Metadata *metadataRequest `json:"metadata,omitempty"`
	}
	documentsForm struct {
		Files        []file            `json:"files"`
		MetadataList []metadataRequest `json:"metadataList,omitempty" doc:"One for each file, in the same order."`
	}
)

type metadataRequest struct {
	ContentType         string          `json:"contentType,omitempty"`
	FileName            string          `json:"fileName,omitempty"`
	ExpiresAt           Time            `json:"expiresAt,omitempty" doc:"When it is deleted. The default is never."`
	Size                ignored         `json:"size,omitempty"`
	ProcessDefinitionID string          `json:"processDefinitionId,omitempty"`
	ProcessInstanceKey  Key             `json:"processInstanceKey,omitempty" doc:"The instance whose erasure deletes it."`
	CustomProperties    json.RawMessage `json:"customProperties,omitempty"`
}

const (
	// metadataHeader is how Camunda's clients before 8.8 describe each file of a batch.
	metadataHeader = "X-Document-Metadata"
	// maxMetadata bounds the parts that describe the files of a request, and maxFormOverhead all that is no file's content.
	maxMetadata, maxFormOverhead = 512 << 10, 1 << 20
	// readAhead is how much of a file mime/multipart may read together with its headers.
	readAhead = 4 << 10
)

// admitUpload returns nil if the call has a problem.
func (c *call) admitUpload() *documents.Spool {
	spool, refusal := c.documents.Admit(c.r.Context(), c.tenant())
	if refusal != nil {
		c.problem = problemOf(refusal)
	}
	return spool
}

func uploadDocument(c *call) {
	spool := c.admitUpload()
	if spool == nil {
		return
	}
	defer spool.Close()
	id := c.parameter("documentId")
	if id == "." || id == ".." || id == "batch" {
		c.invalid("the path %s/%s could not name this document: choose another id", documentsPath, id)
	}
	uploads := c.readUploads(spool, "file", "metadata", c.documents.MaxBytes)
	if len(uploads) > 1 {
		c.invalid("there are %d files: send them to %s", len(uploads), documentBatchPath)
	}
	if c.problem != nil {
		return
	}
	uploads[0].Document.Id = id
	if d := c.accept(c.documents.Put(c.r.Context(), uploads[0])); d != nil {
		send(c.w, http.StatusCreated, jsonType, referenceOf(d))
	}
}

// UploadedDocuments answers an upload of several files.
type UploadedDocuments struct {
	CreatedDocuments []DocumentReference `json:"createdDocuments"`
	FailedDocuments  []FailedDocument    `json:"failedDocuments"`
}

// A FailedDocument has the answer that a file would have had by itself.
type FailedDocument struct {
	FileName string `json:"fileName"`
	Status   int    `json:"status"`
	Title    string `json:"title"`
	Detail   string `json:"detail"`
}

func uploadDocuments(c *call) {
	spool := c.admitUpload()
	if spool == nil {
		return
	}
	defer spool.Close()
	uploads := c.readUploads(spool, "files", "metadataList", c.documents.MaxRequestBytes())
	if c.problem != nil {
		return
	}
	reply := UploadedDocuments{[]DocumentReference{}, []FailedDocument{}}
	status := http.StatusCreated
	for _, u := range uploads {
		resp := c.documents.Put(c.r.Context(), u)
		if resp.Code == api.Code_OK {
			reply.CreatedDocuments = append(reply.CreatedDocuments, referenceOf(resp.GetDocument()))
			continue
		}
		p := problemOf(resp)
		if u.Place == 0 && (p.Status == http.StatusServiceUnavailable || p.Status == http.StatusForbidden || p.Status == http.StatusUnauthorized) {
			c.problem = p // The others would fare no better.
			return
		}
		reply.FailedDocuments = append(reply.FailedDocuments, FailedDocument{u.Document.FileName, p.Status, p.Title, p.Detail})
		status = http.StatusMultiStatus
	}
	send(c.w, status, jsonType, reply)
}

// readUploads reads the whole body before anything is stored. It returns at least one upload unless the call has a problem.
func (c *call) readUploads(spool *documents.Spool, filesName, metadataName string, limit int64) (uploads []documents.Upload) {
	form := &formBody{room: maxFormOverhead, admittedBody: admittedBody{
		&patientBody{ReadCloser: http.MaxBytesReader(c.w, c.r.Body, limit+maxFormOverhead), w: c.w}, memory.AccountOf(c.r.Context()),
	}}
	c.r.Body = form
	parts, err := c.r.MultipartReader()
	if err != nil {
		c.problem = problem(http.StatusUnsupportedMediaType, "INVALID_ARGUMENT", "send multipart/form-data, as in curl -F %s=@invoice.pdf", filesName)
	}
	var described []metadataRequest
	room := int64(maxMetadata)
	for c.problem == nil {
		part, err := parts.NextPart()
		if err == io.EOF {
			break
		}
		switch {
		case err != nil:
		case part.FormName() == filesName:
			form.inFile = true
			uploads, err = c.addUpload(uploads, spool, part)
			form.inFile = false
			form.room += readAhead
		case part.FormName() == metadataName:
			var text []byte
			text, err = io.ReadAll(http.MaxBytesReader(c.w, part, room))
			room -= int64(len(text))
			if err == nil {
				described = append(described, c.metadata(text)...)
			}
		default:
			c.invalid("there is a part named %.40q: the parts are %s and %s", part.FormName(), filesName, metadataName)
		}
		err = cmp.Or(form.refusal, err)
		if _, tooLarge := errors.AsType[*http.MaxBytesError](err); tooLarge {
			c.fail(api.Code_TOO_LARGE, "the request may have %d bytes of files, %d of metadata, and %d of metadata and its parts' headers together", limit, maxMetadata, maxFormOverhead)
		} else if err != nil {
			c.unreadable(err)
		}
	}
	switch {
	case len(uploads) == 0:
		c.invalid("there is no part named %s", filesName)
	case len(described) == len(uploads):
		for i, m := range described {
			c.describe(uploads[i].Document, m)
		}
	case len(described) > 0:
		c.invalid("%s describes %d files, and there are %d", metadataName, len(described), len(uploads))
	}
	return uploads
}

func (c *call) addUpload(uploads []documents.Upload, spool *documents.Spool, part *multipart.Part) ([]documents.Upload, error) {
	file, refusal, err := spool.Add(part)
	if refusal != nil {
		c.problem = problemOf(refusal)
	}
	d := &api.Document{FileName: string(asUTF8([]byte(part.FileName()))), ContentType: cmp.Or(part.Header.Get("Content-Type"), binaryType)}
	if text := part.Header.Get(metadataHeader); text != "" {
		for _, m := range c.metadata([]byte(text)) {
			c.describe(d, m)
		}
	}
	return append(uploads, documents.Upload{Tenant: c.tenant(), RequestID: c.r.Header.Get(RequestIDHeader), Document: d, Place: len(uploads), File: file}), err
}

// metadata takes a list or one object, since clients send a list either as one part or as a part for each item.
func (c *call) metadata(text []byte) []metadataRequest {
	text = asUTF8(text)
	if !c.admitValues(countValues(text)) {
		return nil
	}
	items := []json.RawMessage{bytes.TrimSpace(text)}
	if bytes.HasPrefix(items[0], []byte("[")) {
		items = nil
		c.explain(json.Unmarshal(text, &items))
	}
	if len(items) > documents.MaxFiles {
		c.fail(api.Code_TOO_LARGE, "the metadata describes more than %d files: send fewer at a time", documents.MaxFiles)
		return nil
	}
	return list(items, func(item json.RawMessage) (m metadataRequest) {
		c.explain(unmarshal(item, &m))
		return m
	})
}

// asUTF8 takes what is not UTF-8 for Latin-1, in which Camunda's Java client sends the metadata of a batch.
func asUTF8(text []byte) []byte {
	if !utf8.Valid(text) {
		text, _ = charmap.ISO8859_1.NewDecoder().Bytes(text) // Every byte is a character there.
	}
	return text
}

func (c *call) describe(d *api.Document, m metadataRequest) {
	d.FileName = cmp.Or(m.FileName, d.FileName)
	d.ContentType = cmp.Or(m.ContentType, d.ContentType)
	d.ProcessId = m.ProcessDefinitionID
	d.InstanceKey = uint64(m.ProcessInstanceKey)
	if _, _, err := mime.ParseMediaType(d.ContentType); err != nil {
		c.invalid("contentType is %.40q: give a media type, such as application/pdf", d.ContentType)
	}
	if m.ExpiresAt != "" {
		at, err := api.ParseTime(string(m.ExpiresAt))
		if err != nil || at.UTC().Year() > 9999 {
			c.invalid("expiresAt is %.40q: give a time such as 2030-01-31T12:00:00Z", m.ExpiresAt)
		}
		d.ExpiresAt = max(1, at.UnixMilli())
	}
	// Sorted members make two spellings of the same properties equal.
	var properties map[string]json.RawMessage
	if len(m.CustomProperties) > 0 && json.Unmarshal(m.CustomProperties, &properties) != nil {
		c.invalid("customProperties must be a JSON object")
	} else if len(properties) > 0 {
		d.CustomProperties, _ = json.Marshal(properties) // They have just been decoded.
	}
}

// A formBody bounds and admits the bytes of an upload that stay in memory, which are all but the files' content.
type formBody struct {
	admittedBody
	inFile bool
	room   int
	// refusal ends the body. mime/multipart may report it as a malformed header.
	refusal error
}

func (b *formBody) Read(p []byte) (n int, err error) {
	switch {
	case b.refusal != nil:
		return 0, b.refusal
	case b.inFile:
		return b.ReadCloser.Read(p)
	}
	n, err = b.admittedBody.Read(p)
	b.room -= n
	if b.room < 0 {
		err = &http.MaxBytesError{Limit: maxFormOverhead}
	}
	if err != io.EOF {
		b.refusal = err
	}
	return n, err
}

// A patientBody gives a client the server's timeout anew for each MiB that it has sent.
type patientBody struct {
	io.ReadCloser
	w     http.ResponseWriter
	since int
}

func (b *patientBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.since += n
	if server, ok := b.w.(interface{ RenewReadTimeout() }); ok && err == nil && b.since >= 1<<20 {
		b.since = 0
		server.RenewReadTimeout()
	}
	return n, err
}

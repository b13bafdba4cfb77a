package rest

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"mime"
	"net/http"
	"reflect"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/millrace-io/millrace/internal/gateway"
	"github.com/millrace-io/millrace/internal/gateway/documents"
	"github.com/millrace-io/millrace/internal/model/variables"
	"github.com/millrace-io/millrace/internal/platform/memory"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// Bodies may exceed the limits on their content, to leave room for white space
// and for multipart headers.
const (
	maxJSONBody      = 2 * api.MaxRequestVariables
	maxMultipartBody = api.MaxDeployment + 1<<20
)

// A call decodes one HTTP request and keeps the first error that it finds.
type call struct {
	w       http.ResponseWriter
	r       *http.Request
	backend api.Backend
	// documents is nil if the node has no store for them.
	documents *documents.Service
	problem   *Problem
	// arrangement is nil unless the call is a search that this gateway has to sort or to skip in.
	arrangement *arrangement
	paging      paging
	// isSorted says that the call is a search that has asked for an order.
	isSorted bool
	// response is kept here until the server comes back to a prompt call.
	response *api.Response
}

func (c *call) fail(code api.Code, format string, args ...any) {
	if c.problem == nil {
		c.problem = problemOf(api.Failure(code, format, args...))
	}
}

func (c *call) invalid(format string, args ...any) {
	c.fail(api.Code_INVALID_ARGUMENT, format, args...)
}

func (c *call) unreadable(err error) {
	if errors.Is(err, errNoMemory) {
		c.problem = problemOf(gateway.NoMemory())
	} else if tooLarge, ok := errors.AsType[*http.MaxBytesError](err); ok {
		c.fail(api.Code_TOO_LARGE, "the body is over %d bytes: a request may carry %d bytes of variables by default, and a deployment %d bytes of files",
			tooLarge.Limit, api.DefaultRequestVariables, api.MaxDeployment)
	} else {
		c.invalid("cannot read the body: %v", err)
	}
}

func (c *call) path(name string) uint64 { return c.number(name, c.r.PathValue(name)) }

// query returns zero for a parameter that is absent or empty.
func (c *call) query(name string) uint64 {
	if text := c.parameter(name); text != "" {
		return c.number(name, text)
	}
	return 0
}

// parameter needs no map for a query that is just that parameter.
func (c *call) parameter(name string) string {
	if first, text, _ := strings.Cut(c.r.URL.RawQuery, "="); first == name && !strings.ContainsAny(text, "&;%+") {
		return text
	}
	return c.r.URL.Query().Get(name)
}

// numbers returns a parameter that is a list with commas.
func (c *call) numbers(name string) (list []uint64) {
	for text := range strings.FieldsFuncSeq(c.r.URL.Query().Get(name), func(r rune) bool { return r == ',' }) {
		list = append(list, c.number(name, text))
	}
	return list
}

// flag returns otherwise for a parameter that is absent or empty.
func (c *call) flag(name string, otherwise bool) bool {
	text := c.r.URL.Query().Get(name)
	if text == "" {
		return otherwise
	}
	if text != "true" && text != "false" {
		c.invalid("%s is %.40q: it must be true or false", name, text)
	}
	return text == "true"
}

func (c *call) number(name, text string) uint64 {
	n, err := strconv.ParseUint(text, 10, 63)
	if err != nil {
		c.invalid("%s is %.40q: it must be a positive 64-bit integer", name, text)
	}
	return n
}

// body returns the request's body, which fails beyond limit bytes or when the node has no memory for it.
func (c *call) body(limit int64) io.ReadCloser {
	return admittedBody{http.MaxBytesReader(c.w, c.r.Body, limit), memory.AccountOf(c.r.Context())}
}

var errNoMemory = errors.New("no memory for the body")

// An admittedBody charges an account for what has arrived, not for what a header announces. The
// charge lasts until the request ends.
type admittedBody struct {
	io.ReadCloser
	account *memory.Account
}

func (b admittedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	// The body is one more copy.
	if !b.account.Admit((gateway.RequestCopies + 1) * n) {
		return 0, errNoMemory
	}
	return n, err
}

// decode reads the JSON body, which may be empty, into body.
func (c *call) decode(body any) {
	data, err := c.readJSON()
	data = bytes.TrimPrefix(data, []byte("\uFEFF")) // Windows PowerShell saves files with this byte order mark.
	switch {
	case err != nil:
		c.unreadable(err)
	case !utf8.Valid(data): // encoding/json would turn two different bad ids into the same one.
		c.invalid("the body is not valid UTF-8")
	case variables.HasLoneSurrogate(data) && variables.HasLoneSurrogateOutside(data, isPayload):
		c.invalid(`an id, a key or a name has a lone surrogate, such as \ud83d: send whole characters`)
	case len(bytes.TrimSpace(data)) > 0 && c.admitValues(countValues(data)):
		memory.AccountOf(c.r.Context()).Decode(len(data), func() { c.explain(unmarshal(data, body)) })
	}
}

// isPayload reports whether a member identifies nothing. The variables of a filter, which do, are a list.
func isPayload(name string, first byte) bool {
	return (name == "variables" || name == "expectedVariables") && first == '{' || name == "errorMessage"
}

// readJSON takes the body's length on trust only as far as a small body goes, or four times what has arrived.
func (c *call) readJSON() (data []byte, err error) {
	const trustedBytes = 4 << 10
	length := int(c.r.ContentLength)
	if c.r.ContentLength <= 0 || c.r.ContentLength > maxJSONBody {
		return io.ReadAll(c.body(maxJSONBody))
	}
	for len(data) < length && err == nil {
		read := len(data)
		grown := make([]byte, min(length, max(trustedBytes, 4*read)))
		copy(grown, data)
		data = grown
		_, err = io.ReadFull(admittedBody{c.r.Body, memory.AccountOf(c.r.Context())}, data[read:])
	}
	return data, err
}

func (c *call) explain(err error) {
	syntax, isSyntax := errors.AsType[*json.SyntaxError](err)
	wrong, isWrong := errors.AsType[*json.UnmarshalTypeError](err)
	switch {
	case err == nil:
	case errors.As(err, new(*unknownMember)):
		c.invalid("%v", err)
	case isSyntax:
		c.invalid("the body is not JSON: %v, at byte %d", syntax, syntax.Offset)
	case !isWrong || wrong.Field == "":
		c.invalid("the body must be a JSON object")
	case wrong.Type == reflect.TypeFor[unsupported]():
		c.invalid("%s is not implemented: leave it out", wrong.Field)
	default:
		c.invalid("%s must be %s", wrong.Field, expected(wrong.Type))
	}
}

func expected(t reflect.Type) string {
	switch {
	case t == reflect.TypeFor[Key]():
		return "a positive 64-bit integer, as a string or a number"
	case t == reflect.TypeFor[millis]():
		return "a whole number of milliseconds"
	case t.Kind() == reflect.Int32:
		return "a 32-bit integer"
	}
	return "a JSON " + jsonKinds[t.Kind()]
}

// valuesPerPart is what a file of a deployment takes beside its bytes, although it may have none.
const valuesPerPart = 3

// resources reads the files and the tenant of a multipart deployment.
func (c *call) resources() (resources []*api.Resource, tenant string) {
	body, err := io.ReadAll(c.body(maxMultipartBody))
	if err != nil {
		c.unreadable(err)
	}
	c.r.Body = io.NopCloser(bytes.NewReader(body))
	parts, err := c.r.MultipartReader()
	if err != nil {
		c.invalid("send the files as multipart/form-data parts named resources, as in curl -F resources=@order.bpmn")
	}
	// mime/multipart takes a body that ends in a part's headers for a whole one.
	if _, form, _ := mime.ParseMediaType(c.r.Header.Get("Content-Type")); !bytes.Contains(body, []byte("--"+form["boundary"]+"--")) {
		c.unreadable(io.ErrUnexpectedEOF)
	}
	for c.problem == nil {
		part, err := parts.NextPart()
		if err == io.EOF {
			break
		}
		var content []byte
		if err == nil {
			content, err = io.ReadAll(part)
		}
		switch {
		case err != nil:
			c.unreadable(err)
		case !c.admitValues(valuesPerPart):
		case part.FormName() == "resources":
			resources = append(resources, &api.Resource{Name: part.FileName(), Content: content})
		case part.FormName() != "tenantId":
			c.invalid("there is a part named %.40q: name each file's part resources", part.FormName())
		default:
			tenant = string(content)
		}
	}
	return resources, tenant
}

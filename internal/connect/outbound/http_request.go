package outbound

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"mime"
	"net/http"
	"net/url"
	"regexp"
	"strings"

	"github.com/millrace-io/millrace/internal/connect/guard"
	"github.com/millrace-io/millrace/internal/model/variables"
)

// httpInputs are those of the REST connector's template.
type httpInputs struct {
	Method, URL                                                             guard.Word
	Headers, QueryParameters                                                map[string]json.RawMessage
	Body                                                                    json.RawMessage
	Authentication                                                          authentication
	ConnectionTimeoutInSeconds, ReadTimeoutInSeconds, WriteTimeoutInSeconds guard.Word
	// These are check boxes.
	StoreResponse, SkipEncoding, IgnoreNullValues, FollowRedirects, GroupSetCookieHeaders guard.Word
}

func (w *web) request(ctx context.Context, c *call, in *httpInputs) (*http.Request, error) {
	if in.StoreResponse == "true" {
		return nil, errors.New("storeResponse is not supported: turn it off, or store the reply from a worker")
	}
	target, err := targetOf(c, in)
	if err != nil {
		return nil, fmt.Errorf("url: %w", err)
	}
	addQuery(target, valuesOf(in.QueryParameters))
	header := http.Header{}
	for name, values := range valuesOf(in.Headers) {
		header[http.CanonicalHeaderKey(name)] = values
	}
	method := strings.ToUpper(string(in.Method))
	if method == "" {
		return nil, errors.New("method is empty: choose one")
	}
	var body []byte
	if method != http.MethodGet && method != http.MethodHead {
		body, err = bodyOf(in, header, &attachments{w.documents, ctx, w.maxBody})
	}
	if err != nil {
		return nil, err
	}
	if int64(len(body)) > w.maxBody {
		return nil, fmt.Errorf("the request's body has %d bytes, and the limit is %d: send less, or raise --max-body", len(body), w.maxBody)
	}
	req, err := http.NewRequestWithContext(ctx, method, target.String(), bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	req.Header = header
	header.Set(idempotencyHeader, cmp.Or(header.Get(idempotencyHeader), c.idempotencyKey()))
	return req, nil
}

var (
	// pastHost matches a URL whose path has begun.
	pastHost   = regexp.MustCompile(`://[^/]*/`)
	partOfHost = regexp.MustCompile(`^[\w.:\[\]-]*$`)
	// notInURL matches what must be escaped anywhere. If one were left in a path, url.URL would spell all of that
	// anew, and so turn a variable's escaped slashes into real ones.
	notInURL = regexp.MustCompile(`[ "<>\\^\x60{|}[:^ascii:]]`)
)

// targetOf returns the URL in which each variable is only text. One that begins the URL is the exception: it is an
// address, and --allow-host judges it.
func targetOf(c *call, in *httpInputs) (*url.URL, error) {
	text, isString := guard.Text(c.scope.Variables["url"])
	if !isString {
		return nil, errors.New("it is not a string: check that its variables are set, and wrap numbers in string()")
	}
	if in.SkipEncoding == "true" {
		text = string(in.URL)
	} else {
		var err error
		text, err = c.secrets.Trace(c.Inputs["url"].Outline, text, c.scope, escaped)
		if err != nil {
			return nil, err
		}
	}
	target, err := url.Parse(notInURL.ReplaceAllStringFunc(text, url.PathEscape))
	if err != nil || target.Scheme != "http" && target.Scheme != "https" || target.Host == "" {
		return nil, errors.New("it is not a URL: begin it with http:// or https:// and a host, and write a percent sign as %25")
	}
	return target, nil
}

// escaped joins the pieces of a URL.
func escaped(pieces []guard.Piece) (built string, err error) {
	changes := func(text string) error {
		return fmt.Errorf("a variable's text, %q, would change the URL around it: write the slashes in the model, or set skipEncoding", text)
	}
	var inPath []int
	for _, p := range pieces {
		switch {
		case built == "" && p.MayBeMixed():
			return "", errors.New("a function may have put a variable into it that needs escaping: join the URL with +, or set skipEncoding")
		case p.Origin == guard.Written || built == "":
			built += p.Text
		case strings.ContainsAny(built, "?#"):
			built += url.QueryEscape(p.Text)
		case p.Origin == guard.Secret:
			built += p.Text
		case pastHost.MatchString(built):
			inPath = append(inPath, len(built))
			built += url.PathEscape(p.Text)
		case partOfHost.MatchString(p.Text):
			built += p.Text
		default:
			return "", changes(p.Text)
		}
	}
	for _, at := range inPath {
		segment := built[strings.LastIndex(built[:at], "/")+1 : at+strings.IndexAny(built[at:]+"/", "/?#")]
		if guard.IsUpward(segment) {
			return "", changes(segment)
		}
	}
	return built, nil
}

func addQuery(target *url.URL, parameters url.Values) {
	if target.RawQuery != "" && len(parameters) > 0 {
		target.RawQuery += "&"
	}
	target.RawQuery += parameters.Encode()
}

// valuesOf gives a name once for each item of a list, and leaves it out for null.
func valuesOf(context map[string]json.RawMessage) url.Values {
	values := url.Values{}
	for name, value := range context {
		for _, item := range itemsOf(value) {
			if text := bytesOf(item); text != nil {
				values.Add(name, string(text))
			}
		}
	}
	return values
}

// itemsOf takes any other value for a list of one.
func itemsOf(value json.RawMessage) (items []json.RawMessage) {
	if json.Unmarshal(value, &items) != nil {
		return []json.RawMessage{value}
	}
	return items
}

// bodyOf encodes the body as the header says, and says JSON there if that says nothing.
func bodyOf(in *httpInputs, header http.Header, files *attachments) ([]byte, error) {
	body := bytesOf(in.Body)
	if body == nil {
		return nil, nil
	}
	if r := referenceIn(in.Body); r != nil {
		header.Set("Content-Type", cmp.Or(header.Get("Content-Type"), r.contentType()))
		return files.read(r)
	}
	header.Set("Content-Type", cmp.Or(header.Get("Content-Type"), "application/json"))
	mediaType, _, _ := mime.ParseMediaType(header.Get("Content-Type"))
	switch {
	case in.Body[0] == '[':
	case in.Body[0] != '{':
		return body, nil
	case mediaType == "application/x-www-form-urlencoded":
		body, err := files.inlined(body)
		return []byte(valuesOf(fieldsOf(body)).Encode()), err
	case mediaType == "multipart/form-data":
		return files.multipart(fieldsOf(body), header)
	case strings.HasPrefix(mediaType, "multipart/"):
		return nil, errors.New("the only multipart body is multipart/form-data")
	case in.IgnoreNullValues == "true":
		body = withoutNulls(body)
	}
	return files.inlined(body)
}

func fieldsOf(object []byte) (fields map[string]json.RawMessage) {
	_ = json.Unmarshal(object, &fields) // It is a part of a job's variables.
	return fields
}

func withoutNulls(value []byte) []byte {
	if value[0] != '{' {
		return value
	}
	var kept []byte
	for name, member := range variables.All(value) {
		if string(member) != "null" {
			kept = variables.Append(kept, name, withoutNulls(member))
		}
	}
	if kept == nil {
		return []byte("{}")
	}
	return kept
}

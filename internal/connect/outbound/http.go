package outbound

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"mime"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"golang.org/x/oauth2"

	"github.com/millrace-io/millrace/internal/connect/guard"
	"github.com/millrace-io/millrace/internal/connect/inbound"
	"github.com/millrace-io/millrace/internal/model/connector"
)

const (
	// longestWait takes the place of a time-out of zero, which asks for none.
	longestWait  = time.Hour
	maxRedirects = 10
	maxHeaders   = 64 << 10
	// maxKeptError is the largest body that a failure keeps. Each attempt adds it to the journal.
	maxKeptError = 64 << 10
)

// A web makes the calls of the HTTP connector.
type web struct {
	base      *connections
	transport http.RoundTripper
	tokens    tokens
	maxBody   int64
	documents Documents
}

func newWeb(hosts guard.Hosts, maxBody int64, base *connections) *web {
	w := &web{maxBody: maxBody, base: base}
	w.base.replace(nil)
	w.transport = hosts.Transport(w.base)
	w.tokens.client = &http.Client{Transport: w.transport, CheckRedirect: stayHere}
	w.tokens.kept = map[authentication]*oauth2.Token{}
	return w
}

func (w *web) close() { w.base.pool.Load().CloseIdleConnections() }

func stayHere(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }

func (w *web) call(ctx context.Context, c *call) ([]byte, error) {
	in := new(httpInputs)
	if err := c.secrets.Inputs(c.Inputs, c.scope, in); err != nil {
		return nil, err
	}
	ctx, stop, err := withTimeouts(ctx, in)
	if err != nil {
		return nil, err
	}
	defer stop()
	pool := w.base.pool.Load()
	response, err := w.exchange(ctx, c, in)
	if ctx.Err() != nil {
		w.base.replace(pool)
	}
	return response, err
}

func (w *web) exchange(ctx context.Context, c *call, in *httpInputs) ([]byte, error) {
	req, err := w.request(ctx, c, in)
	if err == nil {
		err = w.authenticate(req, in.Authentication, c)
	}
	if err != nil {
		return nil, err
	}
	caller := http.Client{Transport: w.transport, CheckRedirect: c.checkRedirect}
	if in.FollowRedirects == "false" {
		caller.CheckRedirect = stayHere
	}
	resp, err := caller.Do(req)
	if withURL, ok := errors.AsType[*url.Error](err); ok {
		return nil, fmt.Errorf("%s %s: %w", req.Method, req.URL.Host, cmp.Or(context.Cause(ctx), withURL.Err))
	}
	defer resp.Body.Close()
	if resp.StatusCode == http.StatusUnauthorized {
		w.tokens.forget(in.Authentication)
	}
	body, err := io.ReadAll(io.LimitReader(resp.Body, w.maxBody+1))
	content, isBroken := contentOf(resp, body)
	switch {
	case resp.StatusCode >= http.StatusBadRequest, slices.Contains(moved, resp.StatusCode) && in.FollowRedirects != "false":
		if err != nil || int64(len(body)) > min(maxKeptError, w.maxBody) {
			content = nil
		}
		return nil, &fault{
			Code: strconv.Itoa(resp.StatusCode), Message: fmt.Sprintf("%s %s answered %s", req.Method, req.URL.Host, resp.Status),
			Variables: map[string]json.RawMessage{"response": responseOf(resp, content, in)}, retryAfter: retryAfter(resp, time.Now()),
		}
	case err != nil:
		return nil, fmt.Errorf("cannot read the reply of %s: %w", req.URL.Host, cmp.Or(context.Cause(ctx), err))
	case int64(len(body)) > w.maxBody:
		return nil, fmt.Errorf("the reply of %s has more than %d bytes: ask for less, or raise --max-body", req.URL.Host, w.maxBody)
	case !utf8.Valid(body) && c.Result != connector.Result{}:
		return nil, fmt.Errorf("the reply of %s is not UTF-8, so no variable can hold it: ask for JSON or text, or map no result", req.URL.Host)
	case isBroken && mayKeepBody(c.Result):
		return nil, fmt.Errorf("the reply of %s is said to be JSON, but is not valid or nests more than 100 levels deep: correct the service, or map no result", req.URL.Host)
	}
	return responseOf(resp, content, in), nil
}

var besideBody, nameOfBody = regexp.MustCompile(`\bresponse\.(status|reason|headers)\b`), regexp.MustCompile(`\b(response|body)\b`)

// mayKeepBody reports false if a result is surely made without the reply's body. A call that has succeeded is then not made
// again for the sake of that.
func mayKeepBody(result connector.Result) bool {
	return result.Variable != "" || result.Expression != nil && nameOfBody.MatchString(besideBody.ReplaceAllString(result.Expression.String(), ""))
}

// contentOf returns a reply's body as JSON, or nil if it has none. isBroken says that the body is not the JSON that its type names.
func contentOf(resp *http.Response, body []byte) (content json.RawMessage, isBroken bool) {
	if len(body) == 0 {
		return nil, false
	}
	mediaType, _, _ := mime.ParseMediaType(resp.Header.Get("Content-Type"))
	calledJSON := mediaType == "application/json" || strings.HasSuffix(mediaType, "+json")
	if calledJSON && len(bytes.TrimSpace(body)) == 0 {
		return nil, false
	}
	content, isJSON := inbound.JSONOrText(bytes.ToValidUTF8(body, []byte("\uFFFD")), calledJSON)
	return content, calledJSON && !isJSON
}

// withTimeouts limits the time to get a connection, and from then on the time until the whole reply has come.
func withTimeouts(ctx context.Context, in *httpInputs) (_ context.Context, stop func(), err error) {
	toConnect, badConnect := seconds("connectionTimeoutInSeconds", in.ConnectionTimeoutInSeconds)
	toRead, badRead := seconds("readTimeoutInSeconds", in.ReadTimeoutInSeconds)
	var badWrite error
	if cmp.Or(in.WriteTimeoutInSeconds, "0") != "0" { // Older templates have it. One limit covers writing and reading.
		var toWrite time.Duration
		toWrite, badWrite = seconds("writeTimeoutInSeconds", in.WriteTimeoutInSeconds)
		toRead += toWrite
	}
	if err := cmp.Or(badConnect, badRead, badWrite); err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	var connected atomic.Bool
	timer := time.AfterFunc(toConnect, func() {
		if connected.Load() {
			cancel(fmt.Errorf("timed out: no whole reply came within %s", toRead))
		} else {
			cancel(fmt.Errorf("timed out: no connection was made within %s", toConnect))
		}
	})
	trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) {
		connected.Store(true)
		timer.Reset(toRead)
	}}
	return httptrace.WithClientTrace(ctx, trace), func() {
		timer.Stop()
		cancel(nil)
	}, nil
}

func seconds(name string, value guard.Word) (time.Duration, error) {
	n, err := strconv.ParseUint(string(cmp.Or(value, "20")), 10, 31)
	if err != nil {
		return 0, fmt.Errorf("%s is not a whole number: write it like 20", name)
	}
	return min(cmp.Or(time.Duration(n)*time.Second, longestWait), longestWait), nil
}

// moved has the statuses which say that a request must be made elsewhere, and has not been carried out.
var moved = []int{http.StatusMovedPermanently, http.StatusFound, http.StatusTemporaryRedirect, http.StatusPermanentRedirect}

// checkRedirect keeps a write from becoming a read, and what was meant for one service from another, although both are allowed.
func (c *call) checkRedirect(next *http.Request, earlier []*http.Request) error {
	first := earlier[0].URL
	switch {
	case len(earlier) > maxRedirects:
		return fmt.Errorf("it redirected more than %d times", maxRedirects)
	case slices.Contains(moved, next.Response.StatusCode) && next.Method != earlier[len(earlier)-1].Method:
		return fmt.Errorf("it answered %s, which would turn the request into a GET: use the URL that it redirects to, or turn off followRedirects", next.Response.Status)
	case next.URL.Scheme == first.Scheme && next.URL.Host == first.Host:
		return nil
	case next.ContentLength > 0 && c.secrets.Any():
		return fmt.Errorf("it redirected a request with a body and credentials to %s: call that host directly", next.URL.Host)
	}
	for name := range next.Header {
		describesBody := name == "Content-Type" && next.ContentLength > 0
		if !describesBody && next.Header.Get(name) != c.idempotencyKey() {
			next.Header.Del(name)
		}
	}
	return nil
}

func responseOf(resp *http.Response, content json.RawMessage, in *httpInputs) []byte {
	headers := map[string]any{}
	for name, values := range resp.Header {
		headers[strings.ToLower(name)] = strings.Join(values, ", ")
	}
	if cookies := resp.Header["Set-Cookie"]; cookies != nil && in.GroupSetCookieHeaders == "true" {
		headers["set-cookie"] = cookies
	}
	return inbound.JSON(map[string]any{"status": resp.StatusCode, "reason": http.StatusText(resp.StatusCode), "headers": headers, "body": content})
}

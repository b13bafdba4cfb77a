package workload

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// clientTimeout is how long a client waits for an answer.
const clientTimeout = 30 * time.Second

func newHTTPClient() *http.Client {
	return &http.Client{Timeout: clientTimeout, Transport: &http.Transport{
		DialContext:         (&net.Dialer{Timeout: 2 * time.Second}).DialContext,
		MaxIdleConnsPerHost: 256,
		IdleConnTimeout:     clientTimeout,
	}}
}

// A node is one way into the cluster.
type node struct {
	// dial is the address that the user gave, and name the one that the cluster lists.
	dial, name string
}

// A message is an HTTP request without a destination.
type message struct {
	method, path string
	header       http.Header
	body         []byte
}

func get(format string, args ...any) message {
	return message{method: http.MethodGet, path: fmt.Sprintf(format, args...)}
}

type object = map[string]any

func marshal(o object) []byte {
	encoded, _ := json.Marshal(o) // The workload sends only strings, numbers and booleans.
	return encoded
}

func post(path string, body object) message {
	return message{http.MethodPost, path, http.Header{"Content-Type": {"application/json"}}, marshal(body)}
}

// A reply is an exchange with the parts that only writes record.
type reply struct {
	record.Exchange
	title      string
	retryAfter bool
}

// exchange sends m once, and decodes any answer, a problem document too, into answer.
func (w *Workload) exchange(ctx context.Context, to node, m message, answer any) reply {
	r := reply{Exchange: record.Exchange{Node: to.name, Sent: record.Now()}}
	response, body, err := w.roundTrip(ctx, to, m)
	r.Done = record.Now()
	if err != nil {
		r.Detail = err.Error()
		if failure := new(net.OpError); errors.As(err, &failure) && failure.Op == "dial" {
			r.Status = record.NotSent
		}
		return r
	}
	r.Status = response.StatusCode
	r.retryAfter = response.Header.Get("Retry-After") != ""
	if !r.OK() {
		var problem struct{ Title, Detail string }
		if json.Unmarshal(body, &problem) != nil {
			problem.Detail = string(bytes.TrimSpace(body))
		}
		r.title = problem.Title
		r.Detail = problem.Detail
	}
	if answer != nil && len(body) > 0 {
		if err := json.Unmarshal(body, answer); err != nil && r.OK() {
			w.abort(fmt.Errorf("%s %s answered %s, which the contract does not allow: %w", m.method, m.path, body, err))
		}
	}
	return r
}

func (w *Workload) roundTrip(ctx context.Context, to node, m message) (*http.Response, []byte, error) {
	request, err := http.NewRequestWithContext(ctx, m.method, "http://"+to.dial+m.path, bytes.NewReader(m.body))
	if err != nil {
		return nil, nil, err
	}
	if m.header != nil {
		request.Header = m.header
		// net/http silently sends a request with an Idempotency-Key again if it can
		// rewind the body. The record would then show one refusal for two calls.
		request.GetBody = nil
	}
	response, err := w.http.Do(request)
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return response, body, err
}

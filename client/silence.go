package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"time"
)

// firstTimeout is longer than a node takes to refuse a request for a shard that is down.
const firstTimeout = 10 * time.Second

var errSilent = errors.New("the node has gone silent")

// doUnlessSilent gives a request up once the node has neither taken any of its body nor begun to answer for some time.
// The reply's body is read at the caller's pace.
func doUnlessSilent(web *http.Client, req *http.Request, timeout time.Duration) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(req.Context())
	silence := time.AfterFunc(timeout, func() { cancel(errSilent) })
	req = req.WithContext(ctx)
	if req.Body != nil {
		req.Body = watchedBody{req.Body, silence, timeout}
	}
	resp, err := web.Do(req)
	silence.Stop()
	if err != nil {
		defer cancel(nil)
		if context.Cause(ctx) == errSilent {
			return nil, errSilent
		}
		return nil, err
	}
	resp.Body = replyBody{resp.Body, cancel}
	return resp, nil
}

// A watchedBody stops its timer while it is read, since its source may be the slow side.
type watchedBody struct {
	io.ReadCloser
	silence *time.Timer
	timeout time.Duration
}

func (b watchedBody) Read(into []byte) (int, error) {
	if b.silence.Stop() {
		defer b.silence.Reset(b.timeout)
	}
	return b.ReadCloser.Read(into)
}

type replyBody struct {
	io.ReadCloser
	cancel context.CancelCauseFunc
}

func (b replyBody) Close() error {
	defer b.cancel(nil)
	return b.ReadCloser.Close()
}

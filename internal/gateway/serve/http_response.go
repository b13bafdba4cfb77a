package serve

import (
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/millrace-io/millrace/internal/platform/buffers"
)

// inertPolicy is the Content-Security-Policy of every answer that does not set its own. Answers carry
// what clients have stored, such as a model with a script in it, which must not run with the
// credentials of a user who opens it in a browser.
const inertPolicy = "default-src 'none'; frame-ancestors 'none'; sandbox"

// A body of up to gatheredBytes leaves in one write with its headers, for which headRoom is usually enough.
const headRoom, gatheredBytes = 512, 7 << 10

// A response is the http.ResponseWriter of a connection's current request.
type response struct {
	conn   *httpConn
	header http.Header
	status int
	// gathered is the part of the body that has not been sent, and length counts all of it.
	gathered []byte
	length   int64
	// committed says that the headers have been sent. announced is the length that they gave, or -1.
	committed, chunked bool
	announced          int64
	// last says that the connection ends with this response, and err is why it has failed.
	last bool
	err  error
}

func (w *response) begin() { *w = response{conn: w.conn} }

// WatchClient has the request's context end if the client leaves. That costs a goroutine, so it is for requests that may wait.
func (w *response) WatchClient() {
	w.conn.wantsWatch = true
	w.conn.watchIfWanted()
}

// RenewReadTimeout gives the client its time anew for the rest of a long body. It must not be called once that has ended.
func (w *response) RenewReadTimeout() { w.conn.link.allowToRead(w.conn.rules.Timeout, false) }

// FlushError sends what has been written, for http.ResponseController. It may wait, and so is for use within Aside.
func (w *response) FlushError() error {
	w.WriteHeader(http.StatusOK)
	w.flush(nil, false)
	return w.err
}

// IsSecure reports whether the connection has TLS.
func (w *response) IsSecure() bool { return w.conn.rules.TLS != nil }

// Aside runs the rest of a handler where it may wait, and may write much. The handler must do nothing after it.
func (w *response) Aside(rest func()) {
	if w.conn.inEventLoop() {
		w.conn.aside = rest
	} else {
		rest()
	}
}

// Later lets a handler return without an answer. finish writes a small one without waiting, once ready has been
// called. That must happen once, on any goroutine. The request's headers are gone by then.
func (w *response) Later(finish func()) (ready func()) {
	w.conn.later = finish
	if w.conn.inEventLoop() {
		return w.conn.tellEventLoop
	}
	return w.conn.tellGoroutine
}

func (w *response) Header() http.Header {
	if w.header == nil {
		w.header = spareHeaders.Get().(http.Header)
	}
	return w.header
}

func (w *response) WriteHeader(status int) {
	if w.status == 0 {
		w.status = status
	}
}

func (w *response) allowsBody() bool {
	return w.status != http.StatusNoContent && w.status != http.StatusNotModified
}

func (w *response) Write(p []byte) (int, error) {
	w.WriteHeader(http.StatusOK)
	if !w.allowsBody() {
		return 0, http.ErrBodyNotAllowed
	}
	if w.length == 0 && len(p) > 0 && w.header["Content-Type"] == nil && w.header["Content-Encoding"] == nil {
		w.Header().Set("Content-Type", http.DetectContentType(p))
	}
	w.length += int64(len(p))
	switch {
	case w.conn.request.Method == http.MethodHead:
	case len(w.gathered)+len(p) > gatheredBytes:
		w.flush(p, false)
	case w.gathered == nil:
		w.gathered = buffers.Clone(p)
	default:
		w.gathered = append(w.gathered, p...)
	}
	return len(p), w.err
}

// finish sends the rest, and reports whether the connection can take another request.
func (w *response) finish() bool {
	w.WriteHeader(http.StatusOK)
	w.flush(nil, true)
	recycle(&w.header)
	return !w.last && w.err == nil && (w.announced < 0 || w.announced == w.length || w.conn.request.Method == http.MethodHead)
}

// flush sends what is gathered and then more.
func (w *response) flush(more []byte, final bool) {
	out := buffers.Get(headRoom + len(w.gathered))[:0]
	if !w.committed {
		out = w.appendHead(out, final)
	}
	if w.announced >= 0 && w.length > w.announced {
		w.err = http.ErrContentLength
	}
	size := len(w.gathered) + len(more)
	if w.chunked && size > 0 {
		out = append(strconv.AppendInt(out, int64(size), 16), "\r\n"...)
	}
	out = append(out, w.gathered...)
	if len(more) > 0 {
		w.send(out)
		w.send(more)
		out = out[:0]
	}
	if w.chunked && size > 0 {
		out = append(out, "\r\n"...)
	}
	if w.chunked && final {
		out = append(out, "0\r\n\r\n"...)
	}
	w.send(out)
	buffers.Put(out)
	buffers.Put(w.gathered)
	w.gathered = nil
}

func (w *response) send(data []byte) {
	if w.err == nil {
		_, w.err = w.conn.link.Write(data)
	}
}

// appendHead decides how the body is framed, and whether the connection goes on.
func (w *response) appendHead(out []byte, final bool) []byte {
	req := &w.conn.request
	w.committed = true
	w.last = !req.body.skip() || req.Close || w.conn.stopping.Load()
	out = append(append(out, "HTTP/1."...), '0'+byte(min(req.ProtoMinor, 1)), ' ')
	out = strconv.AppendInt(out, int64(w.status), 10)
	out = append(append(append(out, ' '), http.StatusText(w.status)...), "\r\n"...)
	w.announced = -1
	hasPolicy := false
	for name, values := range w.header {
		for _, value := range values {
			switch name {
			case "Content-Length":
				if length, err := strconv.ParseInt(value, 10, 64); err == nil {
					w.announced = length
				}
			case "Connection", "Transfer-Encoding", "Date", "X-Content-Type-Options":
			default:
				hasPolicy = hasPolicy || name == "Content-Security-Policy"
				out = appendHeader(out, name, value)
			}
		}
	}
	if !hasPolicy {
		out = append(out, "Content-Security-Policy: "+inertPolicy+"\r\n"...)
	}
	out = append(append(out, "X-Content-Type-Options: nosniff\r\n"...), dateHeader()...)
	if final && w.announced < 0 {
		w.announced = w.length
	}
	switch {
	case !w.allowsBody():
		w.announced = -1
	case w.announced >= 0:
		out = append(strconv.AppendInt(append(out, "Content-Length: "...), w.announced, 10), "\r\n"...)
	case req.ProtoMinor > 0:
		w.chunked = true
		out = append(out, "Transfer-Encoding: chunked\r\n"...)
	default:
		w.last = true
	}
	if w.last {
		out = append(out, "Connection: close\r\n"...)
	} else if req.ProtoMinor == 0 {
		out = append(out, "Connection: keep-alive\r\n"...)
	}
	return append(out, "\r\n"...)
}

var withoutLineBreaks = strings.NewReplacer("\r", " ", "\n", " ")

func appendHeader(out []byte, name, value string) []byte {
	out = append(append(out, name...), ": "...)
	return append(append(out, withoutLineBreaks.Replace(value)...), "\r\n"...)
}

type date struct {
	second int64
	header string
}

var latestDate atomic.Pointer[date]

func dateHeader() string {
	now := time.Now()
	latest := latestDate.Load()
	if latest == nil || latest.second != now.Unix() {
		latest = &date{now.Unix(), "Date: " + now.UTC().Format(http.TimeFormat) + "\r\n"}
		latestDate.Store(latest)
	}
	return latest.header
}

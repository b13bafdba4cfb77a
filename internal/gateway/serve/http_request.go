package serve

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"net/http/httputil"
	"net/textproto"
	"net/url"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/net/http/httpguts"
)

const (
	// maxHeaderLines is several times what a browser sends through a chain of proxies.
	maxHeaderLines = 200
	// fieldBytes is about what a parsed header takes beside its text.
	fieldBytes = 100
	// Headers of up to usualHeadBytes in usualFields lines are paid for by the connection's slot.
	usualHeadBytes, usualFields = 1 << 10, 16
)

// A malformed is the refusal of a request that cannot be parsed.
type malformed struct {
	status int
	reason string
}

func badRequest(reason string) *malformed { return &malformed{http.StatusBadRequest, reason} }

var errHeadTooLarge = &malformed{
	http.StatusRequestHeaderFieldsTooLarge, fmt.Sprintf("the request has more than %d header lines or %d bytes of them", maxHeaderLines, maxHeaderBytes),
}

func (m *malformed) Error() string { return m.reason }

func (m *malformed) writeTo(conn io.Writer) {
	_, _ = fmt.Fprintf(conn, "HTTP/1.1 %d %s\r\nConnection: close\r\nContent-Type: text/plain; charset=utf-8\r\nContent-Length: %d\r\n\r\n%s\n",
		m.status, http.StatusText(m.status), len(m.reason)+1, m.reason)
}

// A requestReader has a connection's current request. It refuses whatever a proxy might read
// differently, such as a folded header or two statements of a body's length (RFC 9112).
type requestReader struct {
	http.Request
	conn          *httpConn
	remoteAddress string
	body          body
	// held is what the headers hold in the pool of unauthenticated clients.
	held int
	// values is memory for those in a usual request's Header.
	values [usualFields]string
}

// read parses the next request up to its body. An error is a *malformed, or else the connection's.
func (r *requestReader) read() error {
	head, err := r.readHead()
	if err != nil {
		return err
	}
	line, head := cutLine(head)
	if err := r.parseRequestLine(line); err != nil {
		return err
	}
	r.Header = spareHeaders.Get().(http.Header)
	values := r.values[:0]
	for line, head = cutLine(head); line != ""; line, head = cutLine(head) {
		name, value, ok := cutField(line)
		if !ok {
			return badRequest("a header is malformed")
		}
		name = textproto.CanonicalMIMEHeaderKey(name)
		value = textproto.TrimString(value)
		if earlier := r.Header[name]; earlier != nil {
			r.Header[name] = append(earlier, value)
		} else {
			values = append(values, value)
			r.Header[name] = values[len(values)-1 : len(values) : len(values)]
		}
	}
	if err := r.findHost(); err != nil {
		return err
	}
	connection := r.Header["Connection"]
	r.Close = httpguts.HeaderValuesContainsToken(connection, "close") || r.ProtoMinor == 0 && !httpguts.HeaderValuesContainsToken(connection, "keep-alive")
	r.RemoteAddr = r.remoteAddress
	return r.findBody()
}

// readHead returns the text up to the first empty line. It passes over empty lines before the request.
func (r *requestReader) readHead() (string, error) {
	head := make([]byte, 0, usualHeadBytes)
	lineStart := 0
	for lines := 0; lines <= maxHeaderLines; {
		part, err := r.conn.in.ReadSlice('\n')
		if err != nil && err != bufio.ErrBufferFull {
			return "", err
		} else if len(head)+len(part) > maxHeaderBytes {
			break
		}
		head = append(head, part...)
		if size := cap(head) - usualHeadBytes + max(0, lines-usualFields)*fieldBytes; size > r.held {
			r.conn.asUnauthenticated.Hold(size - r.held)
			r.held = size
		}
		if err != nil {
			continue
		}
		lines++
		if line := head[lineStart:]; len(line) > 2 || len(line) == 2 && line[0] != '\r' {
			lineStart = len(head)
		} else if lineStart > 0 {
			return string(head[:lineStart]), nil
		} else {
			head = head[:0]
		}
	}
	return "", errHeadTooLarge
}

func cutLine(text string) (line, rest string) {
	line, rest, _ = strings.Cut(text, "\n")
	return strings.TrimSuffix(line, "\r"), rest
}

func cutField(line string) (name, value string, ok bool) {
	name, value, ok = strings.Cut(line, ":")
	return name, value, ok && httpguts.ValidHeaderFieldName(name) && httpguts.ValidHeaderFieldValue(value)
}

func (r *requestReader) parseRequestLine(line string) (err error) {
	var ok bool
	r.Method, line, _ = strings.Cut(line, " ")
	r.RequestURI, r.Proto, _ = strings.Cut(line, " ")
	r.ProtoMajor, r.ProtoMinor, ok = http.ParseHTTPVersion(r.Proto)
	if !ok || !httpguts.ValidHeaderFieldName(r.Method) {
		return badRequest("the request line is malformed")
	} else if r.ProtoMajor != 1 {
		return &malformed{http.StatusHTTPVersionNotSupported, "this port serves HTTP/1.1: gRPC has another"}
	} else if r.Method == http.MethodConnect {
		return &malformed{http.StatusNotImplemented, "this node is not a proxy"}
	}
	r.URL, err = url.ParseRequestURI(r.RequestURI)
	if err != nil {
		return badRequest("the request's path is malformed")
	}
	return nil
}

func (r *requestReader) findHost() error {
	hosts := r.Header["Host"]
	if len(hosts) > 1 || len(hosts) == 0 && r.ProtoMinor > 0 || len(hosts) == 1 && !httpguts.ValidHostHeader(hosts[0]) {
		return badRequest("the request needs one valid Host header")
	}
	r.Host = r.URL.Host
	if r.Host == "" && len(hosts) == 1 {
		r.Host = hosts[0]
	}
	delete(r.Header, "Host")
	return nil
}

func (r *requestReader) findBody() error {
	r.body = body{conn: r.conn}
	lengths := r.Header["Content-Length"]
	encodings := r.Header["Transfer-Encoding"]
	switch {
	case len(lengths)+len(encodings) > 1 || encodings != nil && r.ProtoMinor == 0:
		return badRequest("the length of the request's body is ambiguous")
	case encodings != nil && strings.ToLower(encodings[0]) == "chunked" && len(encodings[0]) == len("chunked"):
		r.ContentLength = -1
		r.TransferEncoding = []string{"chunked"}
		r.body.chunks = httputil.NewChunkedReader(r.conn.in)
		delete(r.Header, "Transfer-Encoding")
	case encodings != nil:
		return &malformed{http.StatusNotImplemented, "the only transfer encoding is chunked"}
	case lengths != nil:
		length, err := strconv.ParseUint(lengths[0], 10, 63)
		if err != nil {
			return badRequest("the Content-Length is malformed")
		}
		r.ContentLength = int64(length)
		r.body.left = int64(length)
	}
	r.Body = &r.body
	r.body.ended = r.ContentLength == 0
	if r.body.ended {
		r.Body = http.NoBody
	}
	if expect := r.Header["Expect"]; httpguts.HeaderValuesContainsToken(expect, "100-continue") {
		r.body.awaitsInvitation = r.ProtoMinor > 0 && !r.body.ended
	} else if expect != nil {
		return &malformed{http.StatusExpectationFailed, "the only expectation is 100-continue"}
	}
	return nil
}

// refund gives back what the headers hold, once their sender is known or the request is over.
func (r *requestReader) refund() {
	r.conn.asUnauthenticated.Drop(r.held)
	r.held = 0
}

// forget lets go of the request, so that an idle connection holds nothing of it.
func (r *requestReader) forget() {
	r.refund()
	recycle(&r.Header)
	r.Request = http.Request{}
	clear(r.values[:])
}

// spareHeaders are shared by all connections, because one's own would have left the processor's cache by its next request.
var spareHeaders = sync.Pool{New: func() any { return http.Header{} }}

// recycle takes away a map of headers, and keeps it unless it has grown large.
func recycle(header *http.Header) {
	if *header != nil && len(*header) <= usualFields {
		clear(*header)
		spareHeaders.Put(*header)
	}
	*header = nil
}

// A body reads a request's body, and no further.
type body struct {
	conn *httpConn
	// chunks is set if the body comes in chunks. Otherwise left is what remains of it.
	chunks io.Reader
	left   int64
	// awaitsInvitation says that the client sends nothing until it is told to continue.
	awaitsInvitation bool
	// ended says that all of the body has been read, and err is why that is no longer possible.
	ended bool
	err   error
}

func (b *body) Read(p []byte) (n int, err error) {
	if b.ended {
		return 0, io.EOF
	}
	if b.awaitsInvitation && !b.conn.response.committed {
		b.awaitsInvitation = false
		_, b.err = io.WriteString(b.conn.link, "HTTP/1.1 100 Continue\r\n\r\n")
	}
	if b.err != nil {
		return 0, b.err
	}
	if b.chunks != nil {
		n, b.err = b.chunks.Read(p)
		if b.err == io.EOF {
			b.err = b.skipTrailers()
			b.ended = b.err == nil
		}
	} else {
		n, b.err = b.conn.in.Read(p[:min(int64(len(p)), b.left)])
		b.left -= int64(n)
		b.ended = b.left == 0
	}
	if b.ended {
		b.conn.watchIfWanted()
		return n, io.EOF
	} else if b.err == io.EOF {
		b.err = io.ErrUnexpectedEOF
	}
	return n, b.err
}

func (b *body) skipTrailers() error {
	for range usualFields {
		line, err := b.conn.in.ReadSlice('\n')
		if err != nil || string(line) == "\r\n" {
			return err
		}
		if _, _, ok := cutField(strings.TrimSuffix(string(line), "\r\n")); !ok {
			break
		}
	}
	return badRequest("the trailers are malformed or too many")
}

func (b *body) Close() error { return nil }

// skip reads what the handler has left unread, unless that is much. It reports whether the next request can be read.
func (b *body) skip() bool {
	const most = 256 << 10
	if !b.ended && !b.awaitsInvitation && b.left <= most {
		_, _ = io.CopyN(io.Discard, b, most+1) // A body that fails has not ended.
	}
	return b.ended
}

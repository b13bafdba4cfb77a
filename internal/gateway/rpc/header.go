package rpc

import (
	"context"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/millrace-io/millrace/internal/gateway"
)

// RequestIDMetadata carries the request id of a write.
const RequestIDMetadata = "idempotency-key"

const (
	// MaxHeaderBytes has room for an OIDC token that lists many groups.
	MaxHeaderBytes = 64 << 10
	// openHeadersBytes is what a call's headers can take while they are parsed. Compression lets a few bytes stand for all of it.
	openHeadersBytes = 2 * MaxHeaderBytes
)

// A header has those of a call's headers that the node uses. No others are kept.
type header struct {
	stream     uint32
	endsStream bool
	// encoded and decoded count the bytes of all the headers.
	encoded, decoded int
	// ambiguous says that a header which may come only once has come twice.
	ambiguous bool
	// malformed says that a field breaks the rules of HTTP/2. barred has a bit for each of the pseudoHeaders that may no longer come.
	malformed  bool
	barred     uint8
	hasTimeout bool

	method, path, contentType, encoding, timeout      string
	authorization, requestID, traceParent, traceState string
}

func (h *header) add(field hpack.HeaderField) {
	h.decoded += int(field.Size())
	if h.decoded > MaxHeaderBytes {
		return
	}
	h.malformed = h.malformed || !h.accepts(field)
	once := func(value *string) {
		h.ambiguous = h.ambiguous || *value != "" && *value != field.Value
		*value = field.Value
	}
	first := func(value *string) {
		if *value == "" {
			*value = field.Value
		}
	}
	join := func(list *string) {
		if *list != "" {
			*list += ","
		}
		*list += field.Value
	}
	switch field.Name {
	case ":method":
		once(&h.method)
	case ":path":
		once(&h.path)
	case "content-type":
		once(&h.contentType)
	case "grpc-encoding":
		once(&h.encoding)
	case "grpc-timeout":
		first(&h.timeout)
		h.hasTimeout = true
	case RequestIDMetadata:
		first(&h.requestID)
	case "traceparent":
		first(&h.traceParent)
	case "tracestate":
		join(&h.traceState)
	case "authorization":
		join(&h.authorization)
	}
}

var pseudoHeaders = [...]string{":method", ":scheme", ":path", ":authority"}

// accepts reports whether RFC 9113 allows a field at this place.
func (h *header) accepts(field hpack.HeaderField) bool {
	ok := false
	if at := slices.Index(pseudoHeaders[:], field.Name); at >= 0 {
		ok = h.barred&(1<<at) == 0
		h.barred |= 1 << at
	} else {
		ok = httpguts.ValidHeaderFieldName(field.Name) && field.Name == strings.ToLower(field.Name) && field.Name != "connection"
		h.barred = math.MaxUint8
	}
	// A token is long, and is checked anyway.
	return ok && (field.Name == "authorization" || httpguts.ValidHeaderFieldValue(field.Value))
}

// readHeaders decodes a part of a call's headers, and opens the call after the last.
func (r *reader) readHeaders(fragment []byte, last bool) error {
	h := &r.header
	h.encoded += frameHeaderBytes + len(fragment)
	if h.encoded > openHeadersBytes {
		return http2.ConnectionError(http2.ErrCodeEnhanceYourCalm)
	}
	if !last && !r.holdsHeaders {
		r.holdsHeaders = true
		r.paysForHeaders.Hold(openHeadersBytes)
	}
	if _, err := r.decoder.Write(fragment); err != nil || last && r.decoder.Close() != nil {
		return http2.ConnectionError(http2.ErrCodeCompression)
	}
	if !last {
		return nil
	}
	if h.stream%2 == 0 || h.stream <= r.highestStream {
		return http2.ConnectionError(http2.ErrCodeProtocol) // A gRPC client sends no trailers.
	}
	r.highestStream = h.stream
	r.open(h)
	*h = header{}
	return nil
}

// open admits or refuses the call whose headers have just been read.
func (r *reader) open(h *header) {
	c := &call{conn: r.conn, id: h.stream, method: r.methods[h.path], requestID: h.requestID, gzipped: h.encoding == gzip.Name}
	c.Context, c.cancel = context.WithCancelCause(r.base)
	httpStatus, refusal := h.check()
	if refusal == nil {
		refusal = Contain(r.base, func() error { return r.admit(c, h) })
	}
	r.lock()
	defer r.mu.Unlock()
	switch {
	case r.phase >= closing:
		// The client has been told that this stream is ignored.
	case len(r.calls) >= maxCalls || r.evicted:
		r.sendReset(c.id, http2.ErrCodeRefusedStream)
	case refusal != nil:
		r.sentSincePing = true
		r.control = r.appendTrailers(r.control, c.id, httpStatus, refusal)
		if !h.endsStream {
			r.sendReset(c.id, http2.ErrCodeNo)
		}
		notify(r.wake)
	default:
		r.lastStream = c.id
		r.idle = 0
		r.calls[c.id] = c
		c.begin(h.endsStream)
		return
	}
	c.close()
}

// check returns the status of a call that is not valid gRPC.
func (h *header) check() (httpStatus int, refusal error) {
	subtype, isGRPC := strings.CutPrefix(h.contentType, contentType)
	switch {
	case h.decoded > MaxHeaderBytes:
		return http.StatusRequestHeaderFieldsTooLarge, status.Errorf(codes.InvalidArgument, "the metadata is over %d bytes: send less", MaxHeaderBytes)
	case h.ambiguous:
		return http.StatusBadRequest, status.Error(codes.Internal, "the call gives its method, path, content type or encoding twice")
	case h.malformed:
		return http.StatusBadRequest, status.Error(codes.Internal, "a header is malformed, or is out of place in HTTP/2")
	case !isGRPC || subtype != "" && subtype[0] != '+' && subtype[0] != ';':
		return http.StatusUnsupportedMediaType, status.Errorf(codes.InvalidArgument, "the content type is %.40q, and this port serves only %s", h.contentType, contentType)
	case h.method != http.MethodPost:
		return http.StatusMethodNotAllowed, status.Errorf(codes.Internal, "the method is %.40q, and gRPC needs POST", h.method)
	case h.encoding != "" && h.encoding != "identity" && h.encoding != gzip.Name:
		return http.StatusOK, status.Errorf(codes.Unimplemented, "the compression %.40q is not implemented: use gzip or none", h.encoding)
	}
	return http.StatusOK, nil
}

// admit authenticates a call, and charges it for being open.
func (r *reader) admit(c *call, h *header) error {
	if h.hasTimeout {
		timeout, ok := parseTimeout(h.timeout)
		if !ok {
			return status.Errorf(codes.Internal, "the timeout %.40q is malformed", h.timeout)
		} else if timeout == 0 {
			return errNoRequest
		}
		c.deadline = time.Now().Add(timeout)
		c.givenUpAt = c.deadline.Add(-Margin(timeout))
	}
	if h.traceParent != "" {
		c.Context = metadata.NewIncomingContext(c.Context, metadata.Pairs("traceparent", h.traceParent, "tracestate", h.traceState))
	}
	if r.config.Admit != nil {
		ctx, release, refusal := r.config.Admit(c.Context, h.path, h.authorization, c.end)
		c.Context = ctx
		c.release = release
		if refusal != nil {
			return StatusOf(refusal)
		}
	}
	if c.method == nil {
		return NotImplemented(h.path)
	}
	overhead := translatedCallBytes
	if c.method.translation == nil {
		overhead = streamBytes
	}
	overhead += len(h.authorization) + len(h.requestID) + len(h.traceParent) + len(h.traceState)
	if !r.recognize() || !r.account.OpenCall(overhead) {
		return StatusOf(gateway.NoMemory())
	}
	c.overhead = overhead
	return nil
}

// parseTimeout reads up to eight digits and a unit.
func parseTimeout(text string) (timeout time.Duration, ok bool) {
	const maxDigits, longest = 8, 100 * 365 * 24 * time.Hour
	units := [...]time.Duration{time.Hour, time.Minute, time.Second, time.Millisecond, time.Microsecond, time.Nanosecond}
	digits := len(text) - 1
	if digits < 0 {
		return 0, false
	}
	unit := strings.IndexByte("HMSmun", text[digits])
	count, err := strconv.ParseUint(text[:digits], 10, 32)
	if unit < 0 || err != nil || digits > maxDigits {
		return 0, false
	}
	return min(time.Duration(count), longest/units[unit]) * units[unit], true
}

// Margin is the part of a caller's time that is kept for an answer to reach it.
//
// A caller whose own deadline passes sees DEADLINE_EXCEEDED, on which stock clients retry without a
// request id. So a write is given up a little earlier, and reported as unknown.
// gRPC's C core rounds a timeout up by as much as a hundredth, so the margin is always more than that.
func Margin(left time.Duration) time.Duration { return max(Transit(left), left/80) }

// Transit is the part of a caller's time that is allowed for one hop of an answer.
func Transit(left time.Duration) time.Duration { return min(left/10, 250*time.Millisecond) }

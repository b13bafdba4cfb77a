package rpc

import (
	"strconv"
	"strings"
	"unicode/utf8"

	"google.golang.org/genproto/googleapis/rpc/errdetails"
	spb "google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/anypb"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// grpcCodes is the contract's table of outcomes. Stock clients send again, without
// an id, on UNAVAILABLE, RESOURCE_EXHAUSTED and DEADLINE_EXCEEDED. So an unknown
// outcome must have none of those, nor may a refusal that would only be repeated.
var grpcCodes = map[api.Code]codes.Code{
	api.Code_UNKNOWN:          codes.Aborted,
	api.Code_INVALID_ARGUMENT: codes.InvalidArgument,
	api.Code_NOT_FOUND:        codes.NotFound,
	api.Code_ALREADY_EXISTS:   codes.AlreadyExists,
	api.Code_INVALID_STATE:    codes.FailedPrecondition,
	// Not ALREADY_EXISTS, which Camunda's users take for "done before" and pass over.
	api.Code_REQUEST_ID_REUSED:  codes.InvalidArgument,
	api.Code_UNAUTHENTICATED:    codes.Unauthenticated,
	api.Code_PERMISSION_DENIED:  codes.PermissionDenied,
	api.Code_TOO_LARGE:          codes.InvalidArgument,
	api.Code_RESOURCE_EXHAUSTED: codes.ResourceExhausted,
	api.Code_UNAVAILABLE:        codes.Unavailable,
}

// StatusOf is nil for a response that is OK. Otherwise its details have Millrace's
// own code, and the key of the instance that the failure is about.
func StatusOf(resp *api.Response) error {
	if resp.Code == api.Code_OK {
		return nil
	}
	if len(resp.Detail) > maxDetail {
		resp = proto.CloneOf(resp)
		resp.Detail = strings.ToValidUTF8(resp.Detail[:maxDetail], "") + "... (the REST API gives the whole text)"
	}
	return failure{resp}
}

// maxDetail keeps the trailers within the 8 KiB that stock clients take. They have the text twice, escaped and in base64.
const maxDetail = 1600

// A failure is the status of a response. A node under overload sends more of these than of anything else, so it encodes them without reflection.
type failure struct{ resp *api.Response }

func (f failure) Error() string { return f.GRPCStatus().String() }

func (f failure) code() codes.Code {
	if code, known := grpcCodes[f.resp.Code]; known {
		return code
	}
	return codes.Aborted // A newer node answered, and its code may not be a refusal.
}

// GRPCStatus is how package status recognizes its errors.
func (f failure) GRPCStatus() *status.Status {
	return status.FromProto(&spb.Status{Code: int32(f.code()), Message: f.resp.Detail, Details: f.details()})
}

func (f failure) details() []*anypb.Any {
	info := &errdetails.ErrorInfo{Domain: "millrace", Reason: f.resp.Code.String()}
	if key := f.resp.InstanceOfFailure(); key != 0 {
		info.Metadata = map[string]string{"processInstanceKey": strconv.FormatUint(key, 10)}
	}
	detail, _ := anypb.New(info) // Its texts are ASCII.
	return []*anypb.Any{detail}
}

// overloadDetails is a status with nothing but the details of a refusal for overload.
var overloadDetails, _ = proto.Marshal(&spb.Status{Details: failure{&api.Response{Code: api.Code_RESOURCE_EXHAUSTED}}.details()})

// describe returns the parts of a status as they are sent. encoded is the whole of it, or nil if it has no details.
func describe(err error) (code codes.Code, message string, encoded []byte) {
	const codeField, messageField = 1, 2
	if f, ok := err.(failure); ok && f.resp.Code == api.Code_RESOURCE_EXHAUSTED && f.resp.Key == 0 && utf8.ValidString(f.resp.Detail) {
		encoded = make([]byte, 0, 16+len(f.resp.Detail)+len(overloadDetails))
		encoded = protowire.AppendVarint(protowire.AppendTag(encoded, codeField, protowire.VarintType), uint64(f.code()))
		encoded = protowire.AppendString(protowire.AppendTag(encoded, messageField, protowire.BytesType), f.resp.Detail)
		return f.code(), f.resp.Detail, append(encoded, overloadDetails...)
	}
	s, ok := status.FromError(err)
	if !ok {
		s = status.FromContextError(err)
	}
	if detailed := s.Proto(); len(detailed.GetDetails()) > 0 {
		// That fails for a message that is not UTF-8, and the code must then be enough.
		if whole, err := proto.Marshal(detailed); err == nil {
			encoded = whole
		}
	}
	return s.Code(), s.Message(), encoded
}

// NotImplemented is the status of a method or a field that Millrace lacks.
func NotImplemented(what string) error {
	return status.Errorf(codes.Unimplemented, "%.200s is not implemented: Millrace's docs/coverage.md lists what is", what)
}

package rpc

import (
	"strconv"

	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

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
	code, known := grpcCodes[resp.Code]
	if !known { // A newer node answered, and its code may not be a refusal.
		code = codes.Aborted
	}
	info := &errdetails.ErrorInfo{Domain: "millrace", Reason: resp.Code.String()}
	if key := resp.InstanceOfFailure(); key != 0 {
		info.Metadata = map[string]string{"processInstanceKey": strconv.FormatUint(key, 10)}
	}
	detailed, _ := status.New(code, resp.Detail).WithDetails(info) // It fails only for the code OK.
	return detailed.Err()
}

// NotImplemented is the status of a method or a field that Millrace lacks.
func NotImplemented(what string) error {
	return status.Errorf(codes.Unimplemented, "%.200s is not implemented: Millrace's docs/coverage.md lists what is", what)
}

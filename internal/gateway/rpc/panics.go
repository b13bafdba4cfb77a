package rpc

import (
	"context"
	"runtime/debug"

	"golang.org/x/net/http2"

	"github.com/millrace-io/millrace/internal/schema/api"
)

var errPanicked = StatusOf(api.Failure(api.Code_UNKNOWN,
	"this node has met an internal error, which its log shows, and a write may still take effect: repeat it with the same request id"))

type connKey struct{}

// Contain runs code of the call whose context is ctx. A panic there is logged and returned as an error, and ends only the
// call's connection, which gives back whatever the code had charged. A handler needs it for the goroutines that it starts.
func Contain(ctx context.Context, run func() error) (err error) {
	defer func() {
		if failure := recover(); failure != nil {
			c := ctx.Value(connKey{}).(*conn)
			c.config.Logger.Error("a gRPC handler panicked", "error", failure, "stack", string(debug.Stack()))
			c.dismiss(http2.ErrCodeNo)
			err = errPanicked
		}
	}()
	return run()
}

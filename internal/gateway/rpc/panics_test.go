package rpc

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/millrace-io/millrace/internal/gateway/gatewaytest"
	"github.com/millrace-io/millrace/internal/schema/api"
)

func TestAPanicInACallEndsOnlyItsConnection(t *testing.T) {
	for _, place := range []string{"Request", "Submit", "Reply", "Handler"} {
		for _, size := range []int{0, 4 * maxFrameBytes} { // A large request has a goroutine of its own.
			synctest.Test(t, func(t *testing.T) {
				panicIn := func(here string) {
					if here == place {
						panic("planted")
					}
				}
				r := newRig(t, repeat)
				synctest.Wait()
				Translate(r.Server, "/Faulty/"+place,
					gatewaytest.Func(func(ctx context.Context, req *api.Request, done func(*api.Response)) {
						panicIn("Submit")
						repeat(ctx, req, done)
					}),
					func(*text) (*api.Request, error) { panicIn("Request"); return new(api.Request), nil },
					func(*text, *api.Response) *text { panicIn("Reply"); return new(text) })
				r.RegisterService(&grpc.ServiceDesc{ServiceName: "Faulty", Streams: []grpc.StreamDesc{
					{StreamName: "Handler", Handler: func(any, grpc.ServerStream) error { panic("planted") }},
				}}, nil)

				conn := r.dial(t)
				err := conn.Invoke(t.Context(), "/Faulty/"+place, &text{Value: make([]byte, size)}, new(text))
				require.Contains(t, []codes.Code{codes.Aborted, codes.Unavailable}, status.Code(err), place)
				answer, err := ask(t.Context(), conn, []byte("still there?"), grpc.WaitForReady(true))
				require.NoError(t, err, place)
				require.Equal(t, "still there?", string(answer))
				time.Sleep(2 * grace)
				r.requireNothingHeld(t)
			})
		}
	}
}

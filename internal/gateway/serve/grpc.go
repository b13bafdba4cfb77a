package serve

import (
	"context"
	"net"
	"time"

	"google.golang.org/grpc/credentials"

	"github.com/millrace-io/millrace/internal/gateway/rpc"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// GRPC returns a server that enforces the rules, and takes a listener from Listen. roles gives the role that each
// method needs by its full name, such as /grpc.health.v1.Health/Check. Any grant
// opens the methods below admin, which must submit their requests through gateway.Checked. linger may be nil.
func (r Rules) GRPC(roles map[string]api.Role, linger func() time.Duration) *rpc.Server {
	config := rpc.Config{
		KeepSlot: func(socket net.Conn, served rpc.Retirable) bool { return socket.(*countedConn).keepSlot(served) },
		Memory:   r.Memory, Unauthenticated: r.Unauthenticated, Linger: linger, Logger: r.Logger,
		Greeting: r.greeting(), Timeout: r.Timeout, Idle: idleTimeoutFactor * r.Timeout,
	}
	if r.Identify != nil {
		config.Admit = func(ctx context.Context, method, authorization string, end context.CancelCauseFunc) (context.Context, func(), *api.Response) {
			admitted, release := r.authenticate(ctx, noWait, authorization, end)
			if api.CallerOf(admitted).AuthFailure.GetCode() == api.Code_UNAVAILABLE {
				rpc.WithWaitBudget(ctx, func(waitCtx context.Context) { admitted, release = r.authenticate(ctx, waitCtx, authorization, end) })
			}
			return admitted, release, api.Refuses(admitted, method, roles[method], api.AnyAction)
		}
	}
	if r.TLS != nil {
		transport := credentials.NewTLS(r.TLS) // It asks for HTTP/2, and for the ciphers that are allowed with that.
		config.Secure = func(socket net.Conn) (net.Conn, error) {
			rationed := ration(socket.(*countedConn))
			secured, _, err := transport.ServerHandshake(rationed)
			return plainTextConn{secured, rationed}, err
		}
	}
	return rpc.NewServer(config)
}

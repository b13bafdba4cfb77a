package node

import (
	"context"
	"fmt"
	"net"
	"slices"
	"time"

	"google.golang.org/grpc"

	"github.com/millrace-io/millrace/internal/engine"
	"github.com/millrace-io/millrace/internal/gateway"
	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/gateway/serve"
	"github.com/millrace-io/millrace/internal/gateway/stream"
	"github.com/millrace-io/millrace/internal/gateway/tracing"
	"github.com/millrace-io/millrace/internal/gateway/zeebe"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/transport/router"
)

// doors are the two sockets that clients use, and what is served on them.
type doors struct {
	httpListener, grpcListener net.Listener

	routes *rest.Mux
	http   serve.HTTP
	grpc   *grpc.Server
	// endWaits ends what would otherwise stay open for as long as a client likes.
	endWaits []func()
}

func (c *Config) listen() (d *doors, err error) {
	d = new(doors)
	d.httpListener, err = serve.Listen(c.Listen, c.MaxConnections)
	if err != nil {
		return nil, fmt.Errorf("--listen: %w", err)
	}
	d.grpcListener, err = serve.Listen(c.GRPCListen, c.MaxConnections)
	if err != nil {
		_ = d.httpListener.Close()
		return nil, fmt.Errorf("--grpc-listen: %w", err)
	}
	return d, nil
}

// open serves e until close, and calls stop if it cannot go on.
func (d *doors) open(e *engine.Engine, meter *metrics, tracer *tracing.Tracer, rules serve.Rules, stop func(error)) {
	backend := gateway.Watched(e, func(next api.Backend) api.Backend { return tracer.Backend(meter.measure(next)) })
	rules.Identify = meter.countRejections(rules.Identify)
	d.grpc = grpc.NewServer(slices.Concat(stream.ServerOptions(), rules.GRPC(callRoles), []grpc.ServerOption{zeebe.ServerOption()})...)
	d.endWaits = []func(){stream.Register(d.grpc, backend, e.Runtime.BatchInterval), zeebe.Register(d.grpc, backend), e.EndPolls}
	d.routes = routes(e, backend, meter)
	d.http = rules.HTTP(tracer.Handler(d.routes))
	go func() { stop(d.grpc.Serve(d.grpcListener)) }()
	go func() { stop(d.http.Serve(d.httpListener)) }()
}

// drainPatience outlasts any request but one that waits on purpose.
const drainPatience = router.Timeout + time.Second

// drain lets no more clients in, and waits for the answers to those that are.
func (d *doors) drain() {
	ctx, cancel := context.WithTimeout(context.Background(), drainPatience)
	defer cancel()
	drained := make(chan struct{})
	go func() {
		d.grpc.GracefulStop()
		close(drained)
	}()
	for _, end := range d.endWaits {
		end()
	}
	_ = d.http.Shutdown(ctx) // What is late is cut off by close.
	select {
	case <-drained:
	case <-ctx.Done():
	}
}

// close cuts off the clients.
func (d *doors) close() {
	_ = d.http.Close()
	go d.grpc.Stop()
}

// release frees the sockets, whether or not they were served.
func (d *doors) release() {
	_ = d.httpListener.Close()
	_ = d.grpcListener.Close()
}

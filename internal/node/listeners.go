package node

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/millrace-io/millrace/internal/engine"
	"github.com/millrace-io/millrace/internal/flow"
	"github.com/millrace-io/millrace/internal/gateway"
	"github.com/millrace-io/millrace/internal/gateway/documents"
	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/gateway/rpc"
	"github.com/millrace-io/millrace/internal/gateway/serve"
	"github.com/millrace-io/millrace/internal/gateway/stream"
	"github.com/millrace-io/millrace/internal/gateway/tracing"
	"github.com/millrace-io/millrace/internal/gateway/zeebe"
	"github.com/millrace-io/millrace/internal/platform/loop"
	"github.com/millrace-io/millrace/internal/platform/memory"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/transport/router"
)

// listeners are the two sockets that clients use, and the servers on them.
type listeners struct {
	httpListener, grpcListener net.Listener
	turns                      *serve.Turns
	boundAt                    time.Time

	secrets gateway.Secrets
	// documents returns nil on a node without a store for them.
	documents func(api.Backend) *documents.Service

	routes  *rest.Mux
	http    *serve.HTTP
	grpc    *rpc.Server
	streams *stream.Server
	// endWaits end the streams and polls that would otherwise stay open for as long as a client likes.
	endWaits []func()
}

func (c *Config) listen(rules serve.Rules, files descriptorShares) (l *listeners, err error) {
	l = &listeners{turns: serve.NewTurns(max(1, c.Cores)), boundAt: time.Now()}
	share := divide(cmp.Or(c.Memory, memory.Standard)).connections
	httpSlots := rules.HTTPSlots(files.connections, share)
	grpcSlots := rules.GRPCSlots(files.connections, share)
	for _, slots := range []*serve.Slots{&httpSlots, &grpcSlots} {
		slots.Turns = l.turns
		slots.Spare = files.spare
	}
	if sockets := inheritSockets(); sockets != nil {
		l.httpListener = serve.Bounded(sockets[0], httpSlots)
		l.grpcListener = serve.Bounded(sockets[1], grpcSlots)
		return l, nil
	}
	l.httpListener, err = serve.Listen(c.Listen, httpSlots)
	if err != nil {
		return nil, fmt.Errorf("--listen: %w", err)
	}
	l.grpcListener, err = serve.Listen(c.GRPCListen, grpcSlots)
	if err != nil {
		_ = l.httpListener.Close()
		return nil, fmt.Errorf("--grpc-listen: %w", err)
	}
	return l, nil
}

// open begins to serve e. It calls stop if a server fails.
func (l *listeners) open(e *engine.Engine, meter *metrics, tracer *tracing.Tracer, rules clientRules, maxVariables, cores int, stop func(error)) {
	awaiting, endAwaits := gateway.EndingAwaits(gateway.WithSecrets(holdWhileOpening(e, l.boundAt), l.secrets))
	knowing := gateway.KnowingTenants(gateway.OneDeploymentAtATime(awaiting), func(id string) bool { return e.Joined() && e.Catalog().HasTenant(id) })
	intake := &flow.Intake{Now: e.Runtime.Now, Post: e.Post, Held: e.CallsUnderWay}
	watch := func(next api.Backend) api.Backend {
		return tracer.Backend(meter.measure(gateway.WithIntake(next, intake)))
	}
	backend := gateway.Watched(knowing, maxVariables, watch)
	rules.Identify = meter.countRejections(rules.Identify)
	l.turns.Scarce = e.TimersAreLate
	busy := func() bool { return e.Runtime.BatchInterval() >= loop.LongestBatchInterval(1, 1)/2 }
	unary := gateway.Paced(gateway.Watched(knowing, maxVariables, func(next api.Backend) api.Backend { return watch(gateway.WithLoadShedder(next, cores, busy)) }), cores)
	l.routes = routes(e, unary, meter, rules.signIn, rules.Logger)
	store := l.documents(unary)
	l.routes.ServeDocuments(store)
	meter.watchDocuments(store)
	l.serve(backend, unary, e.BatchInterval, tracer.Handler(l.routes), rules.Rules, false, stop)
	e.WatchFitness(l.streams.SetFitness)
	l.endWaits = append(l.endWaits, e.EndPolls, endAwaits)
}

// serve starts the batching stream on backend, Zeebe's gateway on unary, and the HTTP server on handler.
func (l *listeners) serve(backend, unary api.Backend, batchInterval func() time.Duration, handler http.Handler, rules serve.Rules, ready bool, stop func(error)) {
	rules.Linger = func() time.Duration { return loop.Linger(batchInterval()) }
	l.grpc = rules.GRPC(callRoles, rules.Linger)
	l.streams = stream.Register(l.grpc, backend, batchInterval)
	l.streams.SetFitness(ready, 0)
	l.endWaits = []func(){l.streams.Drain, zeebe.Register(l.grpc, unary)}
	l.http = rules.HTTP(handler)
	go func() { stop(l.grpc.Serve(l.grpcListener)) }()
	go func() { stop(l.http.Serve(l.httpListener)) }()
}

// drainTimeout outlasts any request but one that waits on purpose.
const drainTimeout = router.Timeout + time.Second

// handOverDrainTimeout is short, because the shards stall meanwhile, and the engine has given up on its requests.
const handOverDrainTimeout = 250 * time.Millisecond

// closePorts is drain for a node that leaves its sockets to nobody. It first takes the connections that have been opened already.
func (l *listeners) closePorts() {
	const longestRefusal = 500 * time.Millisecond
	began := time.Now()
	ctx, cancel := context.WithTimeout(context.Background(), longestRefusal)
	defer cancel()
	var ports sync.WaitGroup
	ports.Go(func() { serve.RefuseNew(ctx, l.httpListener) })
	ports.Go(func() { serve.RefuseNew(ctx, l.grpcListener) })
	ports.Wait()
	l.drain(drainTimeout - time.Since(began))
}

// drain stops accepting requests, and waits until those in flight are answered.
func (l *listeners) drain(timeout time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	drained := make(chan struct{})
	go func() {
		l.grpc.GracefulStop()
		close(drained)
	}()
	for _, end := range l.endWaits {
		end()
	}
	l.http.Shutdown(ctx) // What is late is cut off by close.
	select {
	case <-drained:
	case <-ctx.Done():
	}
}

// close cuts off the clients.
func (l *listeners) close() {
	l.http.Close()
	go l.grpc.Stop()
}

// release frees the sockets, whether or not they were served.
func (l *listeners) release() {
	_ = l.httpListener.Close()
	_ = l.grpcListener.Close()
}

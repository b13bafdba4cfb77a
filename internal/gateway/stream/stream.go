// Package stream is the door for Millrace's own protocol: batches of requests
// and responses on one gRPC stream.
package stream

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"

	"github.com/millrace-io/millrace/internal/api"
	"github.com/millrace-io/millrace/internal/gateway"
	"github.com/millrace-io/millrace/internal/gateway/wire"
)

// A stream is not read while it has this much unanswered or unsent. The bounds
// are generous because they stall every request on the stream alike; it is the
// engine that sheds load, starts first.
const (
	maxRequests = 1 << 16
	maxBytes    = 64 << 20
)

// ServerOptions returns the options of a server that this door is registered on.
func ServerOptions() []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.ForceServerCodecV2(wire.Codec{}),
		grpc.MaxRecvMsgSize(wire.MaxMessage),
		grpc.StaticStreamWindowSize(wire.Window),
		grpc.StaticConnWindowSize(wire.Window),
		// gRPC's default hangs up on stock clients, which ping every 45 s.
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: 10 * time.Second, PermitWithoutStream: true}),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: time.Minute}),
	}
}

// Register serves Exchange and gRPC's health service on s. Requests are checked
// before backend sees them.
//
// Clients keep their streams open, so s.GracefulStop would wait for ever: use s.Stop.
func Register(s *grpc.Server, backend api.Backend) {
	api.RegisterMillraceServer(s, &server{backend: gateway.Checked(backend)})
	healthpb.RegisterHealthServer(s, health.NewServer())
}

type server struct {
	api.UnimplementedMillraceServer
	backend api.Backend
}

// An exchange is one stream: a goroutine that reads, and one that writes.
type exchange struct {
	backend api.Backend
	outbox  *wire.Outbox[answer]

	// requests and bytes count what has been read and whose answer is not yet sent.
	requests, bytes atomic.Int64
	// sent tells the reader that they have fallen.
	sent chan struct{}
}

type answer struct {
	tag  uint64
	resp *api.Response
	// bytes is the size of request and response together.
	bytes int64
}

func (s *server) Exchange(rpc api.Millrace_ExchangeServer) error {
	x := &exchange{backend: s.backend, outbox: wire.NewOutbox[answer](), sent: make(chan struct{}, 1)}
	ctx, end := context.WithCancelCause(rpc.Context())
	defer end(nil)
	go func() { end(x.read(ctx, rpc)) }()

	w := &wire.Writer{Stream: rpc}
	err := x.outbox.Drain(ctx, wire.Linger, func(answers []answer) error { return x.write(w, answers) })
	switch {
	case errors.Is(err, io.EOF):
		return nil
	case errors.Is(err, wire.ErrMalformed):
		return status.Error(codes.InvalidArgument, err.Error())
	}
	return err
}

// read returns io.EOF once the client has closed its side and has all its answers.
func (x *exchange) read(ctx context.Context, rpc grpc.ServerStream) error {
	submit := func(item []byte) error { return x.submit(ctx, item) }
	for {
		var batch wire.Raw
		err := rpc.RecvMsg(&batch)
		if err == nil {
			err = batch.Items(submit)
		}
		if err == io.EOF && !x.waitUntilBelow(ctx, 1) {
			return ctx.Err()
		}
		if err != nil {
			return err
		}
	}
}

func (x *exchange) submit(ctx context.Context, item []byte) error {
	if !x.waitUntilBelow(ctx, maxRequests) {
		return ctx.Err()
	}
	req := new(api.Request)
	if err := req.UnmarshalVT(item); err != nil {
		return errors.Join(wire.ErrMalformed, err)
	}
	tag, in := req.Tag, int64(len(item))
	x.requests.Add(1)
	x.bytes.Add(in)
	x.backend.Submit(ctx, req, func(resp *api.Response) {
		out := int64(resp.SizeVT())
		x.bytes.Add(out)
		x.outbox.Put(answer{tag: tag, resp: resp, bytes: in + out})
	})
	return nil
}

// waitUntilBelow reports false if ctx ends first.
func (x *exchange) waitUntilBelow(ctx context.Context, requests int64) bool {
	for x.requests.Load() >= requests || x.bytes.Load() >= maxBytes {
		select {
		case <-x.sent:
		case <-ctx.Done():
			return false
		}
	}
	return true
}

func (x *exchange) write(w *wire.Writer, answers []answer) error {
	var bytes int64
	for _, a := range answers {
		if err := w.Add(a.tag, a.resp); err != nil {
			return err
		}
		bytes += a.bytes
	}
	if err := w.Flush(); err != nil {
		return err
	}
	x.bytes.Add(-bytes)
	x.requests.Add(-int64(len(answers)))
	select {
	case x.sent <- struct{}{}:
	default:
	}
	return nil
}

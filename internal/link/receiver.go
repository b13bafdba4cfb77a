package link

import (
	"context"
	"crypto/tls"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/millrace-io/millrace/internal/nap"
)

// acknowledgeAfter is how long an acknowledgement waits to cover more pieces.
const acknowledgeAfter = 500 * time.Millisecond

func newServer(mutual func() *tls.Config, receive func(frame []byte), logger *slog.Logger) *grpc.Server {
	security := insecure.NewCredentials()
	if mutual != nil {
		security = credentials.NewTLS(&tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) { return mutual(), nil }})
	}
	server := grpc.NewServer(
		grpc.Creds(security),
		grpc.ForceServerCodecV2(rawCodec{}),
		grpc.MaxRecvMsgSize(pieceHeaderBytes+pieceBytes),
		grpc.StaticStreamWindowSize(windowBytes),
		grpc.StaticConnWindowSize(windowBytes),
		grpc.ReadBufferSize(socketBufferBytes),
		// Stop waits for handshakes, even with a client that says nothing.
		grpc.ConnectionTimeout(patience),
		grpc.WaitForHandlers(true),
	)
	desc := streamDesc
	desc.Handler = func(_ any, stream grpc.ServerStream) error {
		r := &receiver{stream: stream, arrived: make(chan struct{}, 1)}
		err := r.run(receive)
		logger.Debug("link from a peer ended", "error", err)
		return err
	}
	server.RegisterService(&grpc.ServiceDesc{ServiceName: serviceName, Streams: []grpc.StreamDesc{desc}}, nil)
	return server
}

// A receiver is the far end of a connection.
type receiver struct {
	stream  grpc.ServerStream
	pieces  atomic.Uint64
	arrived chan struct{}
}

func (r *receiver) run(receive func(frame []byte)) error {
	ctx, stop := context.WithCancel(r.stream.Context())
	var acknowledging sync.WaitGroup
	acknowledging.Go(func() { r.acknowledge(ctx) })
	defer acknowledging.Wait()
	defer stop()

	var next assembly
	for {
		if err := r.stream.RecvMsg(&next); err != nil {
			return err
		}
		r.pieces.Add(1)
		signal(r.arrived)
		if frame, whole := next.take(); whole {
			receive(frame)
		}
	}
}

// acknowledge sleeps while nothing arrives, so that an idle link costs no wake-ups.
func (r *receiver) acknowledge(ctx context.Context) {
	for {
		select {
		case <-r.arrived:
		case <-ctx.Done():
			return
		}
		if !nap.For(ctx, acknowledgeAfter) || r.stream.SendMsg(acknowledgement(r.pieces.Load())) != nil {
			return
		}
	}
}

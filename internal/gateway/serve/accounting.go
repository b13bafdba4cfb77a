package serve

import (
	"context"
	"net"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/stats"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/gateway"
	"github.com/millrace-io/millrace/internal/gateway/exchange"
	"github.com/millrace-io/millrace/internal/platform/memory"
)

// gRPC buffers messages in both directions, up to a limit for each call but with none for the
// server. It does not report those buffers, so they are measured from both of their ends:
//
//   - A request's bytes are held from when the connection reads them until a call receives them.
//   - A reply's bytes are held from when a call sends them until the connection writes them.
//
// The bytes of a call that is cancelled in between stay on the account until the connection closes.
// That errs on the safe side, and at worst makes a client reconnect.

// accountingCredentials give each connection an account. They wrap it above TLS, where its frames
// can be read.
type accountingCredentials struct {
	credentials.TransportCredentials
	pool *memory.Pool
}

// accountInfo carries a connection's account to its calls.
type accountInfo struct {
	credentials.AuthInfo
	account *memory.Account
}

func (c accountingCredentials) ServerHandshake(socket net.Conn) (net.Conn, credentials.AuthInfo, error) {
	conn, info, err := c.TransportCredentials.ServerHandshake(socket)
	if err != nil {
		return nil, nil, err
	}
	account := c.pool.Open(func() { go socket.Close() })
	return &accountedConn{Conn: conn, account: account, in: dataCounter{skip: clientPrefaceBytes}}, accountInfo{info, account}, nil
}

type accountedConn struct {
	net.Conn
	account *memory.Account
	in, out dataCounter
}

func (c *accountedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.account.Hold(c.in.count(p[:n]))
	return n, err
}

func (c *accountedConn) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	c.account.Drop(c.out.count(p[:n]))
	return n, err
}

func (c *accountedConn) Close() error {
	c.account.Close()
	return c.Conn.Close()
}

// These are from HTTP/2, RFC 9113.
const clientPrefaceBytes, frameHeaderBytes, dataFrame = 24, 9, 0

// A dataCounter follows one direction of an HTTP/2 connection, and counts the bytes in DATA frames.
type dataCounter struct {
	header [frameHeaderBytes]byte
	filled int
	// skip is how many bytes come before the next frame's header, and isData says whether they count.
	skip   int
	isData bool
}

func (d *dataCounter) count(p []byte) (data int) {
	for len(p) > 0 {
		n := min(d.skip, len(p))
		d.skip -= n
		if d.isData {
			data += n
		}
		copied := copy(d.header[d.filled:], p[n:])
		d.filled += copied
		p = p[n+copied:]
		if d.filled == frameHeaderBytes {
			d.filled = 0
			d.skip = int(d.header[0])<<16 | int(d.header[1])<<8 | int(d.header[2])
			d.isData = d.header[3] == dataFrame
		}
	}
	return data
}

// callAccounting is a stats.Handler that charges each call's messages to its connection's account.
type callAccounting struct{}

// A callCharge is what a call's decoded request holds.
type callCharge struct {
	account *memory.Account
	bytes   atomic.Int64
}

type callChargeKey struct{}

func (callAccounting) TagConn(ctx context.Context, _ *stats.ConnTagInfo) context.Context { return ctx }

func (callAccounting) HandleConn(context.Context, stats.ConnStats) {}

func (callAccounting) TagRPC(ctx context.Context, _ *stats.RPCTagInfo) context.Context {
	from, _ := peer.FromContext(ctx)
	account := from.AuthInfo.(accountInfo).account
	return context.WithValue(memory.WithAccount(ctx, account), callChargeKey{}, &callCharge{account: account})
}

func (callAccounting) HandleRPC(ctx context.Context, event stats.RPCStats) {
	call, ok := ctx.Value(callChargeKey{}).(*callCharge)
	if !ok {
		return
	}
	switch event := event.(type) {
	case *stats.InPayload:
		call.account.Drop(event.WireLength)
		// A batch stays encoded, and package stream accounts for it.
		if request, ok := event.Payload.(proto.Message); ok {
			size := sizeOf(request)
			call.bytes.Add(int64(size))
			call.account.Hold(size)
		}
	case *stats.OutPayload:
		call.account.Hold(event.WireLength)
	case *stats.End:
		call.account.Drop(int(call.bytes.Swap(0)))
	}
}

func sizeOf(message proto.Message) int {
	if fast, ok := message.(exchange.Message); ok {
		return fast.SizeVT()
	}
	return proto.Size(message)
}

// admitUnary refuses a call for which the pool has no room.
func admitUnary(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	call := ctx.Value(callChargeKey{}).(*callCharge)
	held := int(call.bytes.Swap(0))
	call.account.Drop(held)
	charge := gateway.RequestCopies * held
	if !call.account.Admit(charge) {
		return nil, status.Error(codes.ResourceExhausted, gateway.NoMemory().Detail)
	}
	defer call.account.Release(charge)
	return handle(ctx, request)
}

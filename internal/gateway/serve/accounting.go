package serve

import (
	"context"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/stats"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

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
// Whatever a call still holds is given back once its stream is closed and its handler has returned.

const (
	// callBytes is about what an open call takes in goroutines and buffers.
	callBytes = 16 << 10
	// fieldBytes is about what a parsed header or value of metadata takes beside its text.
	fieldBytes = 100
	// itemBytes is the same for an item of a request's list. callBytes covers those of a small request.
	itemBytes, smallRequestBytes = 64, 512
)

// A call is a gRPC call's part of its connection's account. A nil call holds nothing.
type call struct {
	conn   *accountedConn
	stream uint32
	// end cancels the call's context.
	end context.CancelCauseFunc
	// overhead is what the call takes for being open.
	overhead int
	// decoded is the part of held that is its decoded request.
	decoded atomic.Int64

	// The connection's mutex guards the rest.
	held              int
	requests, replies backlog
	// taken says that the call has reached its handler, so it may have had an effect.
	taken                           bool
	handling, streamClosed, settled bool
}

type callKey struct{}

func callOf(ctx context.Context) *call {
	c, _ := ctx.Value(callKey{}).(*call)
	return c
}

func noMemory() error { return status.Error(codes.ResourceExhausted, gateway.NoMemory().Detail) }

// openCall admits the call whose headers gRPC has just read. It runs on the goroutine that reads.
func (c *accountedConn) openCall(ctx context.Context, header metadata.MD, end context.CancelCauseFunc) (context.Context, error) {
	opened := &call{conn: c, stream: c.current.stream, end: end, overhead: callBytes}
	for name, values := range header {
		for _, value := range values {
			opened.overhead += fieldBytes + len(name) + len(value)
		}
	}
	if !c.recognize() || !c.account.OpenCall(opened.overhead) {
		return ctx, noMemory()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.calls[opened.stream] = opened
	return context.WithValue(memory.WithAccount(ctx, c.account), callKey{}, opened), nil
}

// hold charges the account, or refunds it if bytes is negative.
func (c *call) hold(bytes int) { c.update(func() { c.charge(bytes) }) }

// charge is hold for a caller that is within update.
func (c *call) charge(bytes int) {
	c.held += bytes
	c.conn.account.Hold(bytes)
}

// read charges for a frame that has arrived. Its padding is no part of any message.
func (c *call) read(f frame, padding int) {
	if f.length > padding {
		c.update(func() { c.charge(c.requests.add(f.length-padding, max(f.length, leastFrameBytes))) })
	}
}

// wrote gives back the replies that end in a frame.
func (c *call) wrote(f frame) { c.update(func() { c.charge(-c.replies.pass(f.length)) }) }

func (c *call) closeStream() {
	c.update(func() {
		c.streamClosed = true
		delete(c.conn.calls, c.stream)
	})
}

// update changes a call that is not over, and settles its charges if it then is.
func (c *call) update(change func()) {
	if c == nil {
		return
	}
	c.conn.mu.Lock()
	defer c.conn.mu.Unlock()
	if c.settled {
		return
	}
	change()
	if c.streamClosed && !c.handling {
		c.settled = true
		c.conn.account.Drop(c.held)
		c.conn.account.CloseCall(c.overhead)
	}
}

// take reports whether the call may go to its handler. If so, an eviction lets it answer.
func (c *call) take() bool {
	c.conn.mu.Lock()
	defer c.conn.mu.Unlock()
	if !c.conn.evicted.Load() {
		c.taken = true
		c.conn.tookCalls = true
	}
	return c.taken
}

// callAccounting is a stats.Handler that charges each call for its messages.
type callAccounting struct{}

func (callAccounting) TagConn(ctx context.Context, _ *stats.ConnTagInfo) context.Context { return ctx }

func (callAccounting) HandleConn(context.Context, stats.ConnStats) {}

func (callAccounting) TagRPC(ctx context.Context, _ *stats.RPCTagInfo) context.Context { return ctx }

func (callAccounting) HandleRPC(ctx context.Context, event stats.RPCStats) {
	switch event := event.(type) {
	case *stats.Begin:
		call := callOf(ctx)
		call.update(func() { call.handling = true })
	case *stats.InPayload:
		call := callOf(ctx)
		size := 0
		// A batch stays encoded, and package stream accounts for it.
		if request, ok := event.Payload.(proto.Message); ok {
			size = decodedSize(request)
		}
		call.decoded.Add(int64(size))
		call.update(func() { call.charge(size - call.requests.pass(event.WireLength)) })
	case *stats.OutPayload:
		call := callOf(ctx)
		call.update(func() { call.charge(call.replies.add(event.WireLength, max(event.WireLength, leastReplyBytes))) })
	case *stats.End:
		call := callOf(ctx)
		call.update(func() { call.handling = false })
	}
}

// decodedSize estimates the memory of a request. The items of its lists can take many times their encoded length.
func decodedSize(request proto.Message) int {
	size := sizeOf(request)
	if size > smallRequestBytes {
		size += itemBytes * countItems(request.ProtoReflect())
	}
	return size
}

// countItems counts the items of a message's lists, at all depths.
func countItems(message protoreflect.Message) (items int) {
	message.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		switch {
		case field.IsList():
			list := value.List()
			items += list.Len()
			for i := 0; field.Message() != nil && i < list.Len(); i++ {
				items += countItems(list.Get(i).Message())
			}
		case field.Message() != nil && !field.IsMap():
			items += countItems(value.Message())
		}
		return true
	})
	return items
}

func sizeOf(message proto.Message) int {
	if fast, ok := message.(exchange.Message); ok {
		return fast.SizeVT()
	}
	return proto.Size(message)
}

// admitUnary refuses a call for which the pool has no room.
func admitUnary(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	call := callOf(ctx)
	held := int(call.decoded.Swap(0))
	call.hold(-held)
	charge := gateway.RequestCopies * held
	if !call.take() || !call.conn.account.Admit(charge) {
		return nil, noMemory()
	}
	defer call.conn.account.Release(charge)
	return handle(ctx, request)
}

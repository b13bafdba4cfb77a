package rpc

import (
	"context"
	"io"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/millrace-io/millrace/internal/gateway"
	"github.com/millrace-io/millrace/internal/platform/buffers"
)

// maxQueuedBytes is how much a stream may have unwritten before its sender waits.
const maxQueuedBytes = 64 << 10

var errNoMetadata = status.Error(codes.Internal, "this server sends no metadata")

// A stream is a call as its handler's goroutines see it. It is a grpc.ServerStream, and its methods take the mutex themselves.
type stream struct {
	call *call
	// ctx also ends at the caller's deadline.
	ctx context.Context
	// footprint is that of the messages that have been decoded, which stay charged until the call ends.
	footprint int
}

type requestIDKey struct{}

// RequestID returns the request id in the metadata of a call that has a handler.
func RequestID(ctx context.Context) string {
	id, _ := ctx.Value(requestIDKey{}).(string)
	return id
}

func (c *call) startHandler() {
	c.handling = true
	c.readable = make(chan struct{}, 1)
	c.writable = make(chan struct{}, 1)
	c.conn.running.Go(func() {
		ctx := context.WithValue(c.Context, requestIDKey{}, c.requestID)
		if !c.deadline.IsZero() {
			var cancel context.CancelFunc
			ctx, cancel = context.WithDeadline(ctx, c.deadline)
			defer cancel()
		}
		err := Contain(ctx, func() error { return c.method.handle(&stream{call: c, ctx: ctx}) })
		c.cancel(nil)
		c.conn.mu.Lock()
		defer c.conn.mu.Unlock()
		c.finish(err)
	})
}

func (s *stream) serveUnary(impl any, handle grpc.MethodHandler) error {
	reply, err := handle(impl, s.ctx, s.RecvMsg, func(ctx context.Context, in any, _ *grpc.UnaryServerInfo, next grpc.UnaryHandler) (any, error) {
		if err := s.take(); err != nil {
			return nil, err
		}
		return next(ctx, in)
	})
	if err != nil {
		return err
	}
	return s.SendMsg(reply)
}

func (s *stream) serveStream(impl any, handle grpc.StreamHandler) error {
	if err := s.take(); err != nil {
		return err
	}
	return handle(impl, s)
}

// take has the call admitted with what it has decoded so far.
func (s *stream) take() error {
	c := s.call
	c.conn.mu.Lock()
	defer c.conn.mu.Unlock()
	c.hold(-s.footprint)
	if !c.take(gateway.RequestCopies * s.footprint) {
		return StatusOf(gateway.NoMemory())
	}
	return nil
}

func (s *stream) Context() context.Context { return s.ctx }

func (s *stream) SetHeader(metadata.MD) error { return errNoMetadata }

func (s *stream) SetTrailer(metadata.MD) {}

func (s *stream) SendHeader(header metadata.MD) error {
	if len(header) > 0 {
		return errNoMetadata
	}
	s.call.conn.mu.Lock()
	defer s.call.conn.mu.Unlock()
	s.call.wantsHeaders = true
	s.call.schedule()
	return nil
}

// SendMsg waits while the client leaves the earlier messages unread.
func (s *stream) SendMsg(message any) error {
	encoded, err := encode(message)
	if err != nil {
		return err
	}
	for {
		if sent, err := s.trySend(encoded); sent || err != nil {
			return err
		}
		select {
		case <-s.call.writable:
		case <-s.ctx.Done():
			return s.whyEnded()
		}
	}
}

func (s *stream) trySend(message []byte) (sent bool, err error) {
	c := s.call
	c.conn.mu.Lock()
	defer c.conn.mu.Unlock()
	if c.closed || c.finished {
		return false, s.whyEnded()
	} else if c.outBytes >= maxQueuedBytes {
		return false, nil
	}
	c.send(message)
	return true, nil
}

func (s *stream) whyEnded() error {
	if s.ctx.Err() == context.DeadlineExceeded {
		return status.FromContextError(context.DeadlineExceeded).Err()
	}
	return status.FromContextError(context.Canceled).Err()
}

func (s *stream) RecvMsg(into any) error {
	for s.ctx.Err() == nil {
		message, owned, err := s.next()
		if err != nil {
			return err
		} else if message != nil {
			return s.decode(message, owned, into)
		}
		select {
		case <-s.call.readable:
		case <-s.ctx.Done():
		}
	}
	return s.whyEnded()
}

// next returns a message if a whole one has arrived. If nothing follows it, the call gives up its buffer, and owned is the size of that.
func (s *stream) next() (message []byte, owned int, err error) {
	c := s.call
	c.conn.mu.Lock()
	defer c.conn.mu.Unlock()
	switch size := messageSize(c.in); {
	case c.closed:
		return nil, 0, s.whyEnded()
	case size > maxMessageSize:
		return nil, 0, tooLarge(size)
	case size < len(c.in):
		message = c.in[:size]
		c.in = c.in[size:]
	case size == len(c.in):
		message = c.in
		owned = c.inBytes
		c.in = nil
		c.inBytes = 0
	case c.inEnded && len(c.in) > 0:
		return nil, 0, status.Error(codes.Internal, "the call ends within a message")
	case c.inEnded:
		return nil, 0, io.EOF
	}
	c.acknowledge()
	return message, owned, nil
}

func (s *stream) decode(message []byte, owned int, into any) error {
	c := s.call
	footprint, err := c.decode(message, into)
	if owned == cap(message) {
		buffers.Put(message)
	}
	c.conn.mu.Lock()
	defer c.conn.mu.Unlock()
	s.footprint += footprint
	c.hold(footprint - owned)
	return err
}

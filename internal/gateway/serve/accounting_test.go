package serve

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/millrace-io/millrace/internal/gateway/exchange"
	"github.com/millrace-io/millrace/internal/platform/memory"
	"github.com/millrace-io/millrace/internal/schema/api"
)

const waitCtx = 20 * time.Second

// openHeadersBytes is what a connection pays for headers that span several frames.
const openHeadersBytes = 2 * maxHeaderBytes

// A testService has four methods. Idle sends its headers and reads nothing, Leave returns when it is told to, Echo
// answers each message, and Write stands for a write that is stored and not yet confirmed.
type testService struct {
	listener              net.Listener
	pool, unauthenticated *memory.Pool
	stored, leave         chan struct{}
}

var bothWays = &grpc.StreamDesc{ServerStreams: true, ClientStreams: true}

func startTestService(t *testing.T, budget int) *testService {
	return startTestServiceOn(t, listen(t, 10), patient(), budget)
}

func startTestServiceOn(t *testing.T, listener net.Listener, rules Rules, budget int) *testService {
	s := &testService{listener: listener, pool: memory.NewPool(budget, 1), stored: make(chan struct{}, 100), leave: make(chan struct{})}
	idle := func(_ any, rpc grpc.ServerStream) error {
		_ = rpc.SendHeader(nil)
		<-rpc.Context().Done()
		return nil
	}
	leave := func(any, grpc.ServerStream) error {
		<-s.leave
		return nil
	}
	echo := func(_ any, rpc grpc.ServerStream) error {
		for {
			message := new(wrapperspb.BytesValue)
			if err := rpc.RecvMsg(message); err != nil {
				return err
			}
			if err := rpc.SendMsg(message); err != nil {
				return err
			}
		}
	}
	write := func(_ any, ctx context.Context, _ func(any) error, intercept grpc.UnaryServerInterceptor) (any, error) {
		return intercept(ctx, nil, nil, func(ctx context.Context, _ any) (any, error) {
			s.stored <- struct{}{}
			<-ctx.Done()
			return nil, status.Error(codes.Aborted, "unknown")
		})
	}
	s.unauthenticated = memory.NewPool(budget, 0)
	rules.Memory = s.pool
	rules.Unauthenticated = s.unauthenticated
	roles := map[string]api.Role{"/Test/Idle": api.RoleRead, "/Test/Leave": api.RoleRead, "/Test/Echo": api.RoleRead, "/Test/Write": api.RoleRead}
	server := rules.GRPC(roles, nil)
	server.RegisterService(&grpc.ServiceDesc{ServiceName: "Test", Methods: []grpc.MethodDesc{{MethodName: "Write", Handler: write}}, Streams: []grpc.StreamDesc{
		{StreamName: "Idle", Handler: idle, ClientStreams: true, ServerStreams: true}, {StreamName: "Leave", Handler: leave, ClientStreams: true},
		{StreamName: "Echo", Handler: echo, ClientStreams: true, ServerStreams: true},
	}}, nil)
	go server.Serve(s.listener)
	t.Cleanup(server.Stop)
	return s
}

func (s *testService) dial(t *testing.T) *grpc.ClientConn {
	conn, err := grpc.NewClient(s.listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	return conn
}

func (s *testService) used() int64 {
	used, _ := s.pool.Stats()
	return used
}

func withToken(t *testing.T) context.Context {
	return metadata.AppendToOutgoingContext(t.Context(), "authorization", "good")
}

// openStream opens stream 1 of a new connection.
func (s *testService) openStream(t *testing.T, method, token string, settings ...http2.Setting) *http2.Framer {
	conn := say(t, s.listener, http2.ClientPreface)
	frames := http2.NewFramer(conn, conn)
	require.NoError(t, frames.WriteSettings(settings...))
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for _, h := range [][2]string{{":method", "POST"}, {":scheme", "http"}, {":authority", "a"}, {":path", method}, {"content-type", "application/grpc"}, {"authorization", token}} {
		require.NoError(t, encoder.WriteField(hpack.HeaderField{Name: h[0], Value: h[1]}))
	}
	require.NoError(t, frames.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: block.Bytes(), EndHeaders: true}))
	return frames
}

// sendUnfinished opens a stream and sends 64 KiB on it. It returns once the server has read that.
func (s *testService) sendUnfinished(t *testing.T, method, token string) *http2.Framer {
	frames := s.openStream(t, method, token)
	for range 4 {
		require.NoError(t, frames.WriteData(1, false, make([]byte, 16<<10)))
	}
	waitUntilRead(t, frames)
	return frames
}

func waitUntilRead(t *testing.T, frames *http2.Framer) {
	require.NoError(t, frames.WritePing(false, [8]byte{}))
	for {
		f, err := frames.ReadFrame()
		require.NoError(t, err)
		if ping, ok := f.(*http2.PingFrame); ok && ping.IsAck() {
			return
		}
	}
}

func TestCallsThatAreOverHoldNothing(t *testing.T) {
	t.Run("refused", func(t *testing.T) {
		s := startTestService(t, 1<<20)
		s.sendUnfinished(t, "/Test/Idle", "bad")
		require.Zero(t, s.used())
	})
	t.Run("cancelled", func(t *testing.T) {
		s := startTestService(t, 1<<20)
		frames := s.sendUnfinished(t, "/Test/Idle", "good")
		require.EqualValues(t, 64<<10, s.used())
		require.NoError(t, frames.WriteRSTStream(1, http2.ErrCodeCancel))
		require.Eventually(t, func() bool { return s.used() == 0 }, waitCtx, time.Millisecond)
	})
	t.Run("answered early", func(t *testing.T) {
		s := startTestService(t, 1<<20)
		s.sendUnfinished(t, "/Test/Leave", "good")
		require.EqualValues(t, 64<<10, s.used())
		close(s.leave)
		require.Eventually(t, func() bool { return s.used() == 0 }, waitCtx, time.Millisecond)
	})
}

func TestAMessageInTinyFramesIsChargedForItsBufferUntilItIsWhole(t *testing.T) {
	const length = 1000
	s := startTestService(t, 1<<20)
	frames := s.openStream(t, "/Test/Echo", "good")
	// Each pair of bytes sets a field that the message does not have.
	message := append(binary.BigEndian.AppendUint32([]byte{0}, length), bytes.Repeat([]byte{2 << 3, 0}, length/2)...)
	last := len(message) - 1
	for i := range last {
		require.NoError(t, frames.WriteDataPadded(1, false, message[i:i+1], make([]byte, i%3)))
	}
	waitUntilRead(t, frames)
	require.InDelta(t, 1.5*length, s.used(), 0.5*length)

	require.NoError(t, frames.WriteData(1, false, message[last:]))
	// The decoded message stays on the call's account.
	footprint, err := exchange.Footprint(message[5:], new(wrapperspb.BytesValue).ProtoReflect().Descriptor())
	require.NoError(t, err)
	require.Eventually(t, func() bool { return s.used() == int64(footprint) }, waitCtx, time.Millisecond)
}

func TestTinyRepliesAreChargedForEachUntilTheyAreWritten(t *testing.T) {
	const replies, emptyMessageBytes, leastReplyBytes = 100, 5, 64
	footprint, err := exchange.Footprint(nil, nil)
	require.NoError(t, err)
	decoded := int64(replies * footprint)
	s := startTestService(t, 1<<20)
	frames := s.openStream(t, "/Test/Echo", "good", http2.Setting{ID: http2.SettingInitialWindowSize, Val: 0})
	require.NoError(t, frames.WriteData(1, false, make([]byte, replies*emptyMessageBytes)))
	require.Eventually(t, func() bool { return s.used() == decoded+replies*leastReplyBytes }, waitCtx, time.Millisecond)

	require.NoError(t, frames.WriteWindowUpdate(1, replies*emptyMessageBytes))
	require.Eventually(t, func() bool { return s.used() == decoded }, waitCtx, time.Millisecond)
}

func TestUnfinishedHeadersOfCallsAreBoundedTogether(t *testing.T) {
	const room, unauthenticated = 2, 8
	s := startTestService(t, room*openHeadersBytes)
	long := metadata.AppendToOutgoingContext(withToken(t), "long", strings.Repeat("~", 40<<10))
	rpc, err := s.dial(t).NewStream(long, bothWays, "/Test/Idle")
	require.NoError(t, err)
	header, _ := rpc.Header()
	require.NotNil(t, header)
	require.Eventually(t, func() bool {
		used, _ := s.unauthenticated.Stats()
		return used == 0
	}, waitCtx, time.Millisecond)

	for range unauthenticated {
		frames := http2.NewFramer(say(t, s.listener, http2.ClientPreface), nil)
		require.NoError(t, frames.WriteSettings())
		require.NoError(t, frames.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte{0x83}}))
	}
	require.Eventually(t, func() bool {
		_, evictions := s.unauthenticated.Stats()
		return evictions >= unauthenticated-room
	}, waitCtx, time.Millisecond)
}

func TestUnauthenticatedClientsCannotHaveAKnownClientEvictedForItsLongHeaders(t *testing.T) {
	const budget = 1 << 20
	s := startTestService(t, budget)
	conn := s.dial(t)
	open := func(ctx context.Context) {
		rpc, err := conn.NewStream(ctx, bothWays, "/Test/Idle")
		require.NoError(t, err)
		header, _ := rpc.Header()
		require.NotNil(t, header)
	}
	open(withToken(t))
	for range budget / maxHeaderBytes {
		s.unauthenticated.Open(func() {}).Hold(maxHeaderBytes)
	}
	open(metadata.AppendToOutgoingContext(withToken(t), "long", strings.Repeat("~", 40<<10)))
	_, evictions := s.unauthenticated.Stats()
	require.Zero(t, evictions)
}

// The decoder keeps the buffer that it needed for them.
func TestAnUnauthenticatedClientPaysForItsLongHeadersUntilItLeaves(t *testing.T) {
	s := startTestService(t, 1<<20)
	conn := say(t, s.listener, http2.ClientPreface)
	frames := http2.NewFramer(conn, conn)
	require.NoError(t, frames.WriteSettings())
	require.NoError(t, frames.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte{0x83}}))
	require.NoError(t, frames.WriteContinuation(1, true, []byte{0x86}))
	waitUntilRead(t, frames)
	used, _ := s.unauthenticated.Stats()
	require.EqualValues(t, openHeadersBytes, used)
}

func TestAConnectionWithHundredsOfSettingsIsClosed(t *testing.T) {
	conn := say(t, startTestService(t, 1<<20).listener, http2.ClientPreface)
	require.NoError(t, http2.NewFramer(conn, nil).WriteSettings(make([]http2.Setting, 500)...))
	requireClosed(t, conn)
}

func TestIdleCallsAreRefusedBeyondTheirBudget(t *testing.T) {
	s := startTestService(t, 4<<20)
	open := func(ctx context.Context, conn *grpc.ClientConn) error {
		rpc, err := conn.NewStream(ctx, bothWays, "/Test/Idle")
		require.NoError(t, err)
		if header, _ := rpc.Header(); header != nil {
			return nil
		}
		return rpc.RecvMsg(new(wrapperspb.StringValue))
	}
	greedy := s.dial(t)
	ctx, hangUp := context.WithCancel(withToken(t))
	defer hangUp()
	var err error
	for calls := 0; err == nil && calls < 200; calls++ {
		err = open(ctx, greedy)
	}
	require.Equal(t, codes.ResourceExhausted, status.Code(err))

	modest := s.dial(t)
	for range 20 {
		require.NoError(t, open(withToken(t), modest))
	}
	hangUp()
	require.Eventually(t, func() bool { return open(withToken(t), greedy) == nil }, waitCtx, time.Millisecond)
}

// Stock clients send a call again if it ends with UNAVAILABLE, as all do whose connection breaks.
func TestAnEvictionAnswersTheCallsThatWereTaken(t *testing.T) {
	const writes = 20
	s := startTestService(t, 2<<20)
	conn := s.dial(t)
	outcomes := make(chan error, writes)
	for range writes {
		go func() {
			outcomes <- conn.Invoke(withToken(t), "/Test/Write", wrapperspb.String(""), new(wrapperspb.StringValue))
		}()
		<-s.stored
	}
	rpc, err := conn.NewStream(withToken(t), bothWays, "/Test/Idle")
	for err == nil {
		err = rpc.SendMsg(wrapperspb.Bytes(make([]byte, 1<<20)))
	}
	require.ErrorIs(t, err, io.EOF)
	for range writes {
		require.Equal(t, codes.Aborted, status.Code(<-outcomes))
	}
	_, evictions := s.pool.Stats()
	require.EqualValues(t, 1, evictions)
}

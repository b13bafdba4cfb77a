package rpc

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/millrace-io/millrace/internal/gateway/exchange"
	"github.com/millrace-io/millrace/internal/gateway/gatewaytest"
	"github.com/millrace-io/millrace/internal/platform/memory"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/testing/short"
)

type text = wrapperspb.BytesValue

// A rig serves two methods in memory. Ask is translated, with its text as the request's actor and the response's detail. Echo is a stream.
type rig struct {
	*Server
	listener *bufconn.Listener
	pool     *memory.Pool
}

const askMethod, echoMethod, poolBytes = "/Test/Ask", "/Test/Echo", 512 << 20

func repeat(_ context.Context, req *api.Request, done func(*api.Response)) {
	go done(&api.Response{Detail: req.Actor})
}

func echo(_ any, stream grpc.ServerStream) (err error) {
	for message := new(text); err == nil; {
		err = stream.RecvMsg(message)
		if err == io.EOF {
			return nil
		} else if err == nil {
			err = stream.SendMsg(message)
		}
	}
	return err
}

func newRig(t testing.TB, backend gatewaytest.Func) rig {
	r := rig{listener: bufconn.Listen(64 << 10), pool: memory.NewPool(poolBytes, 1)}
	r.Server = NewServer(Config{Memory: r.pool, Greeting: 10 * time.Second, Timeout: 30 * time.Second, Idle: 5 * time.Minute})
	Translate(r.Server, askMethod, backend,
		func(in *text) (*api.Request, error) { return &api.Request{Actor: string(in.Value)}, nil },
		func(_ *text, resp *api.Response) *text { return wrapperspb.Bytes([]byte(resp.Detail)) })
	r.RegisterService(&grpc.ServiceDesc{ServiceName: "Test", Streams: []grpc.StreamDesc{{StreamName: "Echo", Handler: echo}}}, nil)
	go r.Serve(r.listener)
	t.Cleanup(r.Stop)
	return r
}

func (r rig) dial(t *testing.T) *grpc.ClientConn {
	conn, err := grpc.NewClient("passthrough:node", grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(exchange.MaxMessage)),
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return r.listener.DialContext(ctx) }))
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	return conn
}

// requireNothingHeld must be called in a bubble.
func (r rig) requireNothingHeld(t *testing.T) {
	synctest.Wait()
	used, evictions := r.pool.Stats()
	require.Zero(t, used)
	require.Zero(t, evictions)
	probe := r.pool.Open(nil)
	defer probe.Close()
	require.True(t, probe.OpenCall(poolBytes/2), "a call is still charged for being open")
}

func ask(ctx context.Context, conn *grpc.ClientConn, question []byte, options ...grpc.CallOption) ([]byte, error) {
	answer := new(text)
	err := conn.Invoke(ctx, askMethod, wrapperspb.Bytes(question), answer, options...)
	return answer.Value, err
}

func randomText(random *rand.Rand) []byte {
	text := make([]byte, random.IntN(1<<random.IntN(20)))
	_, _ = rand.NewChaCha8([32]byte{byte(random.Uint32()), byte(random.Uint32())}).Read(text)
	return text
}

func TestConcurrentCallsOfAnySizeGetTheirOwnAnswers(t *testing.T) {
	short.Skip(t)
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, repeat)
		conn := r.dial(t)
		var callers sync.WaitGroup
		for seed := range uint64(32) {
			callers.Go(func() {
				random := rand.New(rand.NewPCG(seed, 0))
				compression := grpc.UseCompressor([]string{"identity", "gzip"}[seed%2])
				stream, err := conn.NewStream(t.Context(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, echoMethod, compression)
				assert.NoError(t, err)
				for range 40 {
					question := randomText(random)
					echoed := new(text)
					assert.NoError(t, stream.SendMsg(wrapperspb.Bytes(question)))
					answer, err := ask(t.Context(), conn, question, compression)
					assert.NoError(t, err)
					assert.NoError(t, stream.RecvMsg(echoed))
					assert.True(t, bytes.Equal(question, answer) && bytes.Equal(question, echoed.Value))
				}
				assert.NoError(t, stream.CloseSend())
				assert.Equal(t, io.EOF, stream.RecvMsg(new(text)))
			})
		}
		callers.Wait()
		r.requireNothingHeld(t)
	})
}

func TestAMessageMayExceedTheWindowButNotTheLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, repeat)
		conn := r.dial(t)
		for _, method := range []string{askMethod, echoMethod} {
			answer := new(text)
			require.NoError(t, conn.Invoke(t.Context(), method, wrapperspb.Bytes(make([]byte, exchange.MaxMessage-5)), answer))
			require.Equal(t, exchange.MaxMessage-5, len(answer.Value))
			require.Equal(t, codes.InvalidArgument, status.Code(conn.Invoke(t.Context(), method, wrapperspb.Bytes(make([]byte, exchange.MaxMessage)), answer)))
		}
		r.requireNothingHeld(t)
	})
}

func TestEachCallIsGivenUpBeforeItsOwnDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, func(context.Context, *api.Request, func(*api.Response)) {})
		conn := r.dial(t)
		var callers sync.WaitGroup
		for _, seconds := range []time.Duration{9, 1, 5, 5, 60, 2} {
			callers.Go(func() {
				began := time.Now()
				timeout := seconds * time.Second
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				_, err := ask(ctx, conn, nil)
				assert.Equal(t, codes.Aborted, status.Code(err))
				assert.Equal(t, timeout-Margin(timeout), time.Since(began))
			})
			time.Sleep(100 * time.Millisecond)
		}
		callers.Wait()
		r.requireNothingHeld(t)
	})
}

func TestThousandsOfCallsReachTheBackendWithoutWaitingForEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const calls = 10_000
		answers := make(chan func(*api.Response), calls)
		r := newRig(t, func(_ context.Context, _ *api.Request, done func(*api.Response)) { answers <- done })
		frames, _ := r.greet(t)
		for i := range uint32(calls) {
			require.NoError(t, frames.WriteHeaders(headersOf(2*i+1)))
			require.NoError(t, frames.WriteData(2*i+1, true, make([]byte, prefixBytes)))
		}
		synctest.Wait()
		require.Len(t, answers, calls)
	})
}

func TestACancelledCallEndsItsContextAndIgnoresItsAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(metadata.AppendToOutgoingContext(t.Context(), "Idempotency-Key", "r1"))
		var seen string
		r := newRig(t, func(ctx context.Context, req *api.Request, done func(*api.Response)) {
			context.AfterFunc(ctx, func() {
				seen = req.RequestId
				done(&api.Response{Detail: "late"})
			})
			cancel()
		})
		_, err := ask(ctx, r.dial(t), nil)
		require.Equal(t, codes.Canceled, status.Code(err))
		r.requireNothingHeld(t)
		require.Equal(t, "r1", seen)
	})
}

func TestAGracefulStopAnswersWhatItHasTaken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stopped := make(chan time.Time)
		var r rig
		r = newRig(t, func(_ context.Context, _ *api.Request, done func(*api.Response)) {
			go func() {
				r.GracefulStop()
				stopped <- time.Now()
			}()
			time.AfterFunc(20*time.Second, func() { done(&api.Response{Detail: "stored"}) })
		})
		answer, err := ask(t.Context(), r.dial(t), nil)
		require.NoError(t, err)
		require.Equal(t, "stored", string(answer))
		require.Equal(t, time.Now(), <-stopped)
	})
}

func TestAFailureKeepsItsText(t *testing.T) {
	conn := newRig(t, func(_ context.Context, req *api.Request, done func(*api.Response)) {
		done(api.Failure(api.Code_NOT_FOUND, "%s", req.Actor))
	}).dial(t)
	for _, detail := range []string{"", " 100% Öl\r\n ", strings.Repeat("x", 126), strings.Repeat("x", 127), strings.Repeat("ü", maxDetail/2)} {
		_, err := ask(t.Context(), conn, []byte(detail))
		s := status.Convert(err)
		require.Equal(t, codes.NotFound, s.Code())
		require.Equal(t, detail, s.Message())
		require.Len(t, s.Details(), 1)
	}
	_, err := ask(t.Context(), conn, []byte("x"+strings.Repeat("ü", 20_000)))
	cut := status.Convert(err)
	require.Equal(t, codes.NotFound, cut.Code())
	require.Equal(t, "x"+strings.Repeat("ü", maxDetail/2-1)+"... (the REST API gives the whole text)", cut.Message())
	require.Len(t, cut.Details(), 1)
}

func TestEveryCodeHasAStatus(t *testing.T) {
	for code, name := range api.Code_name {
		_, ok := grpcCodes[api.Code(code)]
		require.Equal(t, api.Code(code) != api.Code_OK, ok, name)
	}
}

// greet returns the frames of a client that has sent its settings.
func (r rig) greet(t testing.TB, settings ...http2.Setting) (*http2.Framer, net.Conn) {
	conn, err := r.listener.Dial()
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	_, err = io.WriteString(conn, http2.ClientPreface)
	require.NoError(t, err)
	frames := http2.NewFramer(conn, conn)
	frames.ReadMetaHeaders = hpack.NewDecoder(headerTableBytes, nil)
	require.NoError(t, frames.WriteSettings(settings...))
	return frames, conn
}

// headersOf returns the headers of a call, with some changed or added.
func headersOf(stream uint32, changes ...string) http2.HeadersFrameParam {
	fields := []string{":method", "POST", ":path", askMethod, "content-type", contentType}
	if len(changes) > 0 && slices.Contains(fields, changes[0]) {
		at := slices.Index(fields, changes[0])
		fields = slices.Replace(fields, at, at+2, changes...)
	} else {
		fields = append(fields, changes...)
	}
	var block []byte
	for i := 0; i < len(fields); i += 2 {
		block = appendField(block, fields[i], fields[i+1])
	}
	return http2.HeadersFrameParam{StreamID: stream, BlockFragment: block, EndHeaders: true}
}

// outcome reads up to the end of a call or of the connection.
func outcome(frames *http2.Framer) string {
	for {
		switch f, _ := frames.ReadFrame(); f := f.(type) {
		case nil:
			return "closed"
		case *http2.GoAwayFrame:
			return strings.TrimSpace(f.ErrCode.String() + " " + string(f.DebugData()))
		case *http2.RSTStreamFrame:
			return f.ErrCode.String()
		case *http2.MetaHeadersFrame:
			for _, field := range f.Fields {
				if field.Name == "grpc-status" {
					return strings.TrimSpace(f.PseudoValue("status") + " status " + field.Value)
				}
			}
		}
	}
}

func TestAMalformedCallIsRefusedAndSubmitsNothing(t *testing.T) {
	const empty = "\x00\x00\x00\x00\x00"
	for name, c := range map[string]struct {
		headers    []string
		data, want string
	}{
		"no message":     {nil, "", "200 status 13"},
		"two messages":   {nil, empty + empty, "200 status 13"},
		"half a message": {nil, "\x00\x00\x00\x00\x02x", "200 status 13"},
		"not protobuf":   {nil, "\x00\x00\x00\x00\x01\xff", "200 status 13"},
		"unnamed zip":    {nil, "\x01\x00\x00\x00\x00", "200 status 13"},
		"broken zip":     {[]string{"grpc-encoding", "gzip"}, "\x01\x00\x00\x00\x01x", "200 status 13"},
		"other zip":      {[]string{"grpc-encoding", "br"}, empty, "200 status 12"},
		"bad timeout":    {[]string{"grpc-timeout", "S"}, empty, "200 status 13"},
		"no such method": {[]string{":path", "/Test/Other"}, empty, "200 status 12"},
		"two methods":    {[]string{":path", echoMethod, ":path", askMethod}, empty, "400 status 13"},
		"GET":            {[]string{":method", "GET"}, empty, "405 status 13"},
		"not gRPC":       {[]string{"content-type", "application/grpc-web"}, empty, "415 status 3"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := newRig(t, func(context.Context, *api.Request, func(*api.Response)) { t.Error("it was submitted") })
				frames, _ := r.greet(t)
				require.NoError(t, frames.WriteHeaders(headersOf(1, c.headers...)))
				require.NoError(t, frames.WriteData(1, true, []byte(c.data)))
				require.Equal(t, c.want, outcome(frames))
				r.requireNothingHeld(t)
			})
		})
	}
}

func TestAClientIsHeldToTheConnectionsLimits(t *testing.T) {
	for want, misbehave := range map[string]func(*http2.Framer){
		"REFUSED_STREAM": func(frames *http2.Framer) {
			for i := range uint32(maxCalls + 1) {
				_ = frames.WriteHeaders(headersOf(2*i + 1))
			}
		},
		"ENHANCE_YOUR_CALM too_many_pings": func(frames *http2.Framer) {
			for range maxEarlyPings + 2 {
				_ = frames.WritePing(false, [8]byte{})
			}
		},
		"ENHANCE_YOUR_CALM": func(frames *http2.Framer) {
			_ = frames.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte{0x83}})
			for range openHeadersBytes / frameHeaderBytes {
				_ = frames.WriteContinuation(1, false, nil)
			}
		},
		"431 status 3": func(frames *http2.Framer) {
			// The field enters the table, and is then repeated by its index.
			field := append([]byte{0x40}, appendField(nil, "x", strings.Repeat("y", 4000))[1:]...)
			_ = frames.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: append(field, bytes.Repeat([]byte{0x80 | 62}, 100)...), EndHeaders: true})
		},
		"PROTOCOL_ERROR": func(frames *http2.Framer) {
			_ = frames.WriteHeaders(headersOf(3))
			_ = frames.WriteHeaders(headersOf(1))
		},
		"FLOW_CONTROL_ERROR": func(frames *http2.Framer) {
			// It leaves the echoes unread, so the handler stops reading too.
			_ = frames.WriteHeaders(headersOf(1, ":path", echoMethod))
			message, _ := encode(wrapperspb.Bytes(make([]byte, 16_000)))
			for range 2 * exchange.Window / len(message) {
				_ = frames.WriteData(1, false, message)
			}
		},
		"closed": func(*http2.Framer) {}, // It answers no ping.
	} {
		t.Run(want, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				frames, _ := newRig(t, repeat).greet(t, http2.Setting{ID: http2.SettingInitialWindowSize})
				misbehave(frames)
				require.Equal(t, want, outcome(frames))
			})
		})
	}
}

func TestAnIdleConnectionIsDrainedAndItsClientGoesOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, repeat)
		conn := r.dial(t)
		for range 2 {
			_, err := ask(t.Context(), conn, nil)
			require.NoError(t, err)
			for _, open := range []int{1, 0} {
				time.Sleep(4 * time.Minute)
				r.unlessStopping(func() { assert.Len(t, r.conns, open) })
			}
		}
	})
}

func FuzzFramesLeaveNothingBehind(f *testing.F) {
	message, _ := encode(wrapperspb.Bytes([]byte("question")))
	for _, method := range []string{askMethod, echoMethod} {
		frames := appendFrame(nil, http2.FrameHeaders, http2.FlagHeadersEndHeaders, 1, headersOf(1, ":path", method, "grpc-timeout", "1S").BlockFragment)
		frames = appendFrame(frames, http2.FrameData, 0, 1, message[:7])
		frames = appendFrame(frames, http2.FrameSettings, 0, 0, binary.BigEndian.AppendUint32([]byte{0, byte(http2.SettingInitialWindowSize)}, 3))
		frames = appendFrame(frames, http2.FrameData, http2.FlagDataEndStream, 1, message[7:])
		f.Add(appendWords(appendWords(frames, http2.FrameWindowUpdate, 1, 4), http2.FrameRSTStream, 1, 8))
	}
	f.Fuzz(func(t *testing.T, frames []byte) {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t, repeat)
			_, conn := r.greet(t)
			go io.Copy(io.Discard, conn)
			for _, b := range frames {
				_, _ = conn.Write([]byte{b})
				synctest.Wait()
			}
			r.GracefulStop()
			r.requireNothingHeld(t)
		})
	})
}

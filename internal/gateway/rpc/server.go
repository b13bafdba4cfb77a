// Package rpc is the node's gRPC server. It speaks HTTP/2 through x/net's framer, and runs the services that
// protoc generates for grpc-go.
//
// It exists for two reasons. grpc-go's server spends several times as much on a small call as a shard does
// (journal/2027-01-08-unary-calls.md). And it buffers without a limit for the server as a whole, whereas here
// each byte is charged to the connection's account in a memory.Pool.
//
// A connection has a goroutine that reads (reader.go) and one that writes (writer.go). A method that only
// translates to one api.Request needs no other: the reader submits the request, and the writer renders all the
// answers that have come since its last write (translate.go). Any other call gets a goroutine (stream.go).
//
// Stock clients send a call again if its connection breaks. So the server never hangs up on a call that has
// reached its handler without first trying to answer it (conn.go).
package rpc

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/millrace-io/millrace/internal/platform/memory"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// Config is what a Server is handed. With the zero value, it serves anybody in plain text, and without bounds on memory.
type Config struct {
	// Secure adds TLS to a socket.
	Secure func(socket net.Conn) (net.Conn, error)
	// Admit authenticates a call before its request is read. It may call end until release has been called.
	Admit func(ctx context.Context, method, authorization string, end context.CancelCauseFunc) (admitted context.Context, release func(), refusal *api.Response)
	// KeepSlot is called when a connection has its first call admitted. It reports false if the connection is being closed.
	KeepSlot func(socket net.Conn, served Retirable) bool
	// Memory bounds what calls occupy. Unauthenticated does the same for the headers of clients that have had no call admitted.
	Memory, Unauthenticated *memory.Pool
	// Greeting is how long a client may take for its handshake or a call's headers, Timeout how long it may leave an answer unread, and
	// Idle how long it may make no call.
	Greeting, Timeout, Idle time.Duration
	// Linger returns how long a connection with many calls under way waits between two writes.
	Linger func() time.Duration
	// Logger is told of panics. Nil stands for the default one.
	Logger *slog.Logger
}

// A Retirable is a connection that can be closed to save memory.
type Retirable interface {
	// StayedIdle reports whether it has had no call since it was last asked.
	StayedIdle() bool
	// Retire closes it without cutting off a call that it has taken.
	Retire()
}

// A Server serves gRPC. All methods must be registered before Serve is called.
type Server struct {
	// Vet, if set, sees each message that has been decoded, and may refuse it with a status.
	Vet func(encoded []byte, message protoreflect.MessageDescriptor) error

	config  Config
	methods map[string]*method

	mu        sync.Mutex
	listeners []net.Listener
	conns     map[*conn]struct{}
	stopping  bool
	// running counts the connections and the handlers' goroutines.
	running sync.WaitGroup
}

// A method has either a translation, or a handler that runs on a goroutine of its own.
type method struct {
	translation translation
	handle      func(*stream) error
}

// NewServer returns a server without any methods.
func NewServer(config Config) *Server {
	if config.Timeout == 0 {
		const never = 1000 * time.Hour
		config.Greeting = never
		config.Timeout = never
		config.Idle = never
	}
	config.Logger = cmp.Or(config.Logger, slog.Default())
	return &Server{config: config, methods: map[string]*method{}, conns: map[*conn]struct{}{}}
}

// RegisterService implements grpc.ServiceRegistrar.
func (s *Server) RegisterService(service *grpc.ServiceDesc, impl any) {
	prefix := "/" + service.ServiceName + "/"
	for _, desc := range service.Methods {
		s.methods[prefix+desc.MethodName] = &method{handle: func(rpc *stream) error { return rpc.serveUnary(impl, desc.Handler) }}
	}
	for _, desc := range service.Streams {
		s.methods[prefix+desc.StreamName] = &method{handle: func(rpc *stream) error { return rpc.serveStream(impl, desc.Handler) }}
	}
}

// Methods returns the full names of all that is served, such as /grpc.health.v1.Health/Check.
func (s *Server) Methods() []string { return slices.Sorted(maps.Keys(s.methods)) }

// Serve accepts connections until the listener fails. It returns nil if the server has been stopped.
func (s *Server) Serve(listener net.Listener) error {
	defer listener.Close()
	if !s.unlessStopping(func() { s.listeners = append(s.listeners, listener) }) {
		return nil
	}
	for {
		socket, err := listener.Accept()
		if err != nil {
			if !s.unlessStopping(func() {}) {
				return nil
			}
			return err
		}
		if !s.unlessStopping(func() { s.open(socket) }) {
			_ = socket.Close()
		}
	}
}

func (s *Server) unlessStopping(do func()) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.stopping {
		do()
	}
	return !s.stopping
}

func (s *Server) open(socket net.Conn) {
	c := newConn(s, socket)
	s.conns[c] = struct{}{}
	s.running.Go(func() {
		c.serve()
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.conns, c)
	})
}

// GracefulStop tells clients to make no further calls, and waits until those that they have made are answered.
func (s *Server) GracefulStop() {
	for _, c := range s.stopListening() {
		c.drain()
	}
	s.running.Wait()
}

// Stop closes all connections.
func (s *Server) Stop() {
	for _, c := range s.stopListening() {
		c.abort()
	}
}

func (s *Server) stopListening() []*conn {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stopping = true
	for _, listener := range s.listeners {
		_ = listener.Close()
	}
	return slices.Collect(maps.Keys(s.conns))
}

// Package client is the Go client of Millrace.
//
// Every method blocks until it has an answer, and may be called from any number of goroutines.
// Concurrent calls are batched on one stream for each node, so making many calls at once gives the
// best throughput.
//
// Writes are idempotent. Each gets one request id, the caller's or a random one, and is retried
// under that id, on other nodes if need be, until it is answered or its context ends. It therefore
// takes effect at most once, and [OutcomeOf] says whether it did. If your program may restart and
// send a write again, give your own id, and mark the repeat with [InDoubt].
//
// A Variables field takes nil, anything that encoding/json turns into an object, or a
// [json.RawMessage] or []byte, which is sent as it is.
package client

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"strconv"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/millrace-io/millrace/internal/gateway/exchange"
	"github.com/millrace-io/millrace/internal/model/variables"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// The back-off between attempts doubles from the first of these values up to the last.
const (
	firstBackOff = 10 * time.Millisecond
	lastBackOff  = time.Second
)

// maxRepeatedReads is how many reads that were refused for load are being repeated at a time. A backlog of them would
// otherwise all come again each second, and keep the nodes too busy with refusing to work it off. A read keeps its turn
// until it ends, or each refusal would put it behind the whole backlog again.
const maxRepeatedReads = 256

// A Client talks to the nodes of one cluster.
type Client struct {
	options
	lines []*exchange.Line
	pool  *exchange.Pool

	idPrefix   string
	idCount    atomic.Uint64
	idsInDoubt inDoubtSet
	// repeatedReads has an element for each; see maxRepeatedReads.
	repeatedReads chan struct{}

	open  context.Context
	close context.CancelCauseFunc
}

type options struct {
	linger         time.Duration
	attemptTimeout time.Duration
	once           bool
	tenant         string
	dial           []grpc.DialOption
}

// An Option changes a default of [Dial].
type Option func(*options)

// WithLinger sets the least time between two batches to a node, on average. By default, or if d is
// negative, the node chooses: about 1 ms when it is quiet, and up to 10 ms when it is busy.
// Zero lowers latency under load and costs the nodes more processor time.
func WithLinger(d time.Duration) Option { return func(o *options) { o.linger = d } }

// WithAttemptTimeout sets how long a node may stay silent about a request before
// it goes to another (default 10 s). A job activation's own wait is added.
func WithAttemptTimeout(d time.Duration) Option { return func(o *options) { o.attemptTimeout = d } }

// WithoutRetries makes each call a single attempt and reports its exact outcome,
// unless an earlier call with its request id is [InDoubt].
// That includes the results that a worker sends.
func WithoutRetries() Option { return func(o *options) { o.once = true } }

// WithDialOptions passes options to gRPC.
func WithDialOptions(dial ...grpc.DialOption) Option {
	return func(o *options) { o.dial = append(o.dial, dial...) }
}

// Dial returns a client that spreads its calls over the nodes at these gRPC
// addresses (HOST:PORT). It connects on first use, so they need not be up yet.
// A node that answers more slowly than most gets fewer calls. If one falls silent, its calls
// are repeated through the others after about 0.1 s, except polls and those that wait on purpose.
// Of the reads that are refused for load, 256 are repeated at a time, and the others wait their turn.
func Dial(addresses []string, opts ...Option) (*Client, error) {
	if len(addresses) == 0 {
		return nil, errors.New("no addresses: give at least one node's gRPC address, such as 127.0.0.1:26500")
	}
	c := &Client{
		options:       options{linger: -1, attemptTimeout: 10 * time.Second},
		idPrefix:      rand.Text()[:16],
		repeatedReads: make(chan struct{}, maxRepeatedReads),
	}
	for _, opt := range opts {
		opt(&c.options)
	}
	c.open, c.close = context.WithCancelCause(context.Background())
	dial := append(exchange.DialOptions(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	for _, address := range addresses {
		conn, err := grpc.NewClient("passthrough:///"+address, append(dial, c.dial...)...)
		if err != nil {
			return nil, errors.Join(fmt.Errorf("address %q: %w", address, err), c.Close())
		}
		c.lines = append(c.lines, &exchange.Line{Address: address, Conn: conn, Open: c.open, Linger: c.linger})
	}
	c.pool = exchange.NewPool(c.lines, !c.once)
	return c, nil
}

// Close ends all calls and workers at once, with [ErrClosed].
func (c *Client) Close() (err error) {
	c.close(ErrClosed)
	for _, line := range c.lines {
		err = errors.Join(err, line.Conn.Close())
	}
	return err
}

func (c *Client) write(ctx context.Context, id string, req *api.Request) (*api.Response, error) {
	if id == "" {
		given, err := variables.RequestIDIn(variablesOf(req))
		if err != nil {
			return nil, invalid(err)
		}
		id = given
	}
	if id == "" {
		id = c.idPrefix + strconv.FormatUint(c.idCount.Add(1), 36)
	}
	req.RequestId = id
	return c.call(ctx, req, 0)
}

// variablesOf returns nil for a write that has none.
func variablesOf(req *api.Request) []byte {
	message := req.ProtoReflect()
	op := message.Get(message.WhichOneof(message.Descriptor().Oneofs().ByName("op"))).Message().Interface()
	if carrier, ok := op.(interface{ GetVariables() []byte }); ok {
		return carrier.GetVariables()
	}
	return nil
}

// encodeRequest tells the node whether a start may be stored already, and that the client renews its own messages.
func encodeRequest(req *api.Request, inDoubt bool) ([]byte, error) {
	req.ProbablyNew = req.GetStart() != nil && !inDoubt
	req.CallerRenews = req.GetPublish() != nil
	return req.MarshalVT()
}

// call retries req until it has a final answer. wait is how long a healthy node may take on
// purpose, as in a long poll.
func (c *Client) call(ctx context.Context, req *api.Request, wait time.Duration) (*api.Response, error) {
	return c.callAs(ctx, req, wait, nil)
}

// A caller makes one call after another, and has a say in how each is made.
type caller struct {
	// attemptFailed is told of each failure that is worth another attempt.
	attemptFailed func(error)
	// stopped reports that no further attempt is to be made.
	stopped func() bool
	// sentAt is when the last attempt began, and leasedAt is about when the leases of the last poll did.
	sentAt, leasedAt time.Time
	// node has answered the last call. The next goes there first if stays is set.
	node  int
	stays bool
}

// callAs is call for a caller, which may be nil.
func (c *Client) callAs(ctx context.Context, req *api.Request, wait time.Duration, as *caller) (*api.Response, error) {
	req.Tenant = c.tenant
	inDoubt := c.idsInDoubt.contains(ctx, req.RequestId)
	body, err := encodeRequest(req, inDoubt)
	if err != nil {
		return nil, invalid(err)
	}
	if len(body) > exchange.MaxItem {
		return nil, newError(req, api.Failure(api.Code_TOO_LARGE, "the request is %d bytes: send less", len(body)), false, nil)
	}
	resp := neverSent
	hasTurn := false
	unanswered := 0
	at := c.pool.Pick()
	if as != nil && as.stays {
		at = c.pool.Prefer(as.node)
	}
	for backOff := firstBackOff; c.interrupted(ctx) == nil; backOff = min(2*backOff, lastBackOff) {
		isFirst := backOff == firstBackOff
		if !hasTurn && resp.Code == api.Code_RESOURCE_EXHAUSTED && wait == 0 && req.Role() == api.RoleRead {
			hasTurn = c.awaitTurn(ctx)
			if !hasTurn {
				break
			}
			defer func() { <-c.repeatedReads }()
		}
		if !isFirst {
			at = c.pool.Prefer(at + 1)
		}
		if as != nil {
			as.sentAt = time.Now()
		}
		// A poll that was broken off would lease jobs to nobody. Any other call may leave all nodes but one, and
		// then waits, so that a large request on slow links is not repeated for ever.
		isBrief := unanswered < max(1, len(c.lines)-1) && wait == 0 && req.GetActivateJobs() == nil
		resp = c.attempt(ctx, at, exchange.Call{Body: body, Timeout: c.attemptTimeout + wait, Brief: isBrief})
		for resp.ExpiredPosition != 0 {
			// A renewal takes a second request, so that no attempt which the client has given up leads to one.
			req.GetPublish().Renews = resp.ExpiredPosition
			inDoubt = true // The message is stored, perhaps by this call.
			body, _ = encodeRequest(req, inDoubt)
			resp = c.attempt(ctx, at, exchange.Call{Body: body, Timeout: c.attemptTimeout})
		}
		if resp.Code == api.Code_OK {
			if as != nil {
				as.node = at
			}
			return resp, nil
		}
		if resp.Code == api.Code_UNKNOWN {
			unanswered++
		}
		if resp.Code == api.Code_UNKNOWN && !inDoubt && req.RequestId != "" {
			inDoubt = true
			c.idsInDoubt.add(req.RequestId)
			body, _ = encodeRequest(req, inDoubt) // The same request encoded without an error before.
		}
		if !Code(resp.Code).transient() {
			return nil, c.failure(req, resp, inDoubt, nil)
		}
		if as != nil && c.interrupted(ctx) == nil {
			as.attemptFailed(newError(req, resp, inDoubt, nil))
		}
		if c.once {
			break
		}
		c.pause(ctx, backOff/2+mathrand.N(backOff/2))
		if as != nil && as.stopped() {
			break
		}
	}
	return nil, c.failure(req, resp, inDoubt, c.interrupted(ctx))
}

// awaitTurn takes a place in repeatedReads. It reports false if the call is interrupted first.
func (c *Client) awaitTurn(ctx context.Context) bool {
	select {
	case c.repeatedReads <- struct{}{}:
		return true
	case <-ctx.Done():
	case <-c.open.Done():
	}
	return false
}

// failure returns the error that ends a call, and remembers a write whose outcome it leaves unknown.
func (c *Client) failure(req *api.Request, last *api.Response, inDoubt bool, cause error) *Error {
	err := newError(req, last, inDoubt, cause)
	if err.Outcome == Unknown {
		c.idsInDoubt.add(req.RequestId)
	}
	return err
}

var neverSent = api.Failure(api.Code_UNAVAILABLE, "the request was not sent")

// attempt sends a request once. If the node does not answer, it returns UNAVAILABLE if the
// request was never sent, and UNKNOWN otherwise.
func (c *Client) attempt(ctx context.Context, at int, call exchange.Call) *api.Response {
	resp, answered := c.lines[at].Exchange(ctx, call)
	// An expired deadline counts too. Otherwise callers with short deadlines would never fail over.
	if !answered && ctx.Err() != context.Canceled {
		c.pool.Fail(at)
	}
	return resp
}

func (c *Client) interrupted(ctx context.Context) error {
	if c.open.Err() != nil {
		return ErrClosed
	}
	return ctx.Err()
}

func (c *Client) pause(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	case <-c.open.Done():
	}
}

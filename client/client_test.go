package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/test/bufconn"

	"github.com/millrace-io/millrace/client"
	"github.com/millrace-io/millrace/internal/gateway/gatewaytest"
	"github.com/millrace-io/millrace/internal/gateway/rpc"
	"github.com/millrace-io/millrace/internal/gateway/stream"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// A testCluster has a node for each backend, in memory, so that synctest can run its clock.
type testCluster struct {
	*client.Client
	servers []*rpc.Server
	streams []*stream.Server
	batches atomic.Int64
}

func newCluster(t *testing.T, backends []api.Backend, opts ...client.Option) *testCluster {
	c := new(testCluster)
	listeners := map[string]*bufconn.Listener{}
	var addresses []string
	for i, backend := range backends {
		address := string(rune('a' + i))
		listener := bufconn.Listen(1 << 20)
		server := rpc.NewServer(rpc.Config{})
		c.streams = append(c.streams, stream.Register(countingServer{server, &c.batches}, backend, gatewaytest.BatchInterval))
		go server.Serve(listener)
		listeners[address] = listener
		addresses = append(addresses, address)
		c.servers = append(c.servers, server)
	}
	dialer := grpc.WithContextDialer(func(_ context.Context, address string) (net.Conn, error) { return listeners[address].Dial() })
	var err error
	c.Client, err = client.Dial(addresses, append(opts, client.WithDialOptions(dialer))...)
	require.NoError(t, err)
	t.Cleanup(func() {
		c.Close()
		for _, server := range c.servers {
			server.Stop()
		}
		time.Sleep(time.Second) // On synctest's clock: lets lingers and probes run out.
	})
	return c
}

type countingServer struct {
	*rpc.Server
	batches *atomic.Int64
}

func (s countingServer) RegisterService(service *grpc.ServiceDesc, impl any) {
	exchange := service.Streams[0]
	exchange.Handler = func(impl any, stream grpc.ServerStream) error {
		return service.Streams[0].Handler(impl, countingStream{stream, s.batches})
	}
	s.Server.RegisterService(&grpc.ServiceDesc{ServiceName: service.ServiceName, Streams: []grpc.StreamDesc{exchange}}, impl)
}

type countingStream struct {
	grpc.ServerStream
	batches *atomic.Int64
}

func (s countingStream) RecvMsg(m any) error {
	defer s.batches.Add(1)
	return s.ServerStream.RecvMsg(m)
}

func oneNode(t *testing.T, backend api.Backend, opts ...client.Option) *testCluster {
	return newCluster(t, []api.Backend{backend}, opts...)
}

func within(t *testing.T, d time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), d)
	t.Cleanup(cancel)
	return ctx
}

var (
	shipment = client.StartRequest{ProcessID: "shipment"}
	silence  = gatewaytest.Func(func(context.Context, *api.Request, func(*api.Response)) {})
)

func requireFailure(t *testing.T, err error, code client.Code, outcome client.Outcome) {
	t.Helper()
	require.Equal(t, []any{code, outcome}, []any{client.CodeOf(err), client.OutcomeOf(err)}, "%v", err)
}

func TestOutcomeCoversAllAttempts(t *testing.T) {
	const (
		unknown   = api.Code_UNKNOWN
		exhausted = api.Code_RESOURCE_EXHAUSTED
	)
	forEver := func(code api.Code, first ...api.Code) []api.Code {
		for range 1000 {
			first = append(first, code)
		}
		return first
	}
	for name, test := range map[string]struct {
		answers []api.Code
		code    client.Code
		outcome client.Outcome
	}{
		"acknowledged at last":     {[]api.Code{exhausted, unknown, api.Code_UNAVAILABLE}, client.CodeOK, client.Acknowledged},
		"refused for good":         {[]api.Code{exhausted, api.Code_NOT_FOUND}, client.CodeNotFound, client.Refused},
		"refused until the end":    {forEver(exhausted), client.CodeResourceExhausted, client.Refused},
		"unknown, then overloaded": {forEver(exhausted, unknown), client.CodeUnknown, client.Unknown},
		"unknown, then not found":  {[]api.Code{unknown, api.Code_NOT_FOUND}, client.CodeNotFound, client.Unknown},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				engine := &gatewaytest.Script{Failures: test.answers}
				_, err := oneNode(t, engine).Start(within(t, time.Minute), shipment)
				requireFailure(t, err, test.code, test.outcome)
				seen := engine.Seen()
				require.Greater(t, len(seen), 1)
				for _, req := range seen {
					require.NotEmpty(t, req.RequestId)
					require.Equal(t, seen[0].RequestId, req.RequestId)
				}
			})
		})
	}
}

func TestAWriteStaysInDoubtAfterItsCall(t *testing.T) {
	const (
		unknown   = api.Code_UNKNOWN
		exhausted = api.Code_RESOURCE_EXHAUSTED
	)
	synctest.Test(t, func(t *testing.T) {
		engine := &gatewaytest.Script{Failures: []api.Code{unknown, exhausted, exhausted, exhausted}}
		c := oneNode(t, engine, client.WithoutRetries())
		_, err := c.Start(t.Context(), shipment)
		requireFailure(t, err, client.CodeUnknown, client.Unknown)

		repeat := shipment
		repeat.RequestID = engine.Seen()[0].RequestId
		_, err = c.Start(t.Context(), repeat)
		requireFailure(t, err, client.CodeUnknown, client.Unknown)

		other := client.StartRequest{ProcessID: "shipment", RequestID: "other"}
		_, err = c.Start(t.Context(), other)
		requireFailure(t, err, client.CodeResourceExhausted, client.Refused)
		_, err = c.Start(client.InDoubt(t.Context()), other)
		requireFailure(t, err, client.CodeUnknown, client.Unknown)

		_, err = c.Start(t.Context(), repeat)
		require.NoError(t, err)
		var probablyNew []bool
		for _, req := range engine.Seen() {
			probablyNew = append(probablyNew, req.ProbablyNew)
		}
		require.Equal(t, []bool{true, false, true, false, false}, probablyNew)
	})
}

func TestACallThatWasMarkedInDoubtIsRemembered(t *testing.T) {
	for _, first := range []api.Code{api.Code_UNKNOWN, api.Code_RESOURCE_EXHAUSTED} {
		synctest.Test(t, func(t *testing.T) {
			c := oneNode(t, &gatewaytest.Script{Failures: []api.Code{first, api.Code_RESOURCE_EXHAUSTED}}, client.WithoutRetries())
			for _, ctx := range []context.Context{client.InDoubt(t.Context()), t.Context()} {
				_, err := c.Start(ctx, client.StartRequest{ProcessID: "shipment", RequestID: "mine"})
				requireFailure(t, err, client.CodeUnknown, client.Unknown)
			}
		})
	}
}

func TestARetryInDoubtIsNotCalledNew(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		engine := &gatewaytest.Script{Failures: []api.Code{api.Code_RESOURCE_EXHAUSTED, api.Code_UNKNOWN}}
		_, err := oneNode(t, engine).Start(t.Context(), shipment)
		require.NoError(t, err)
		require.True(t, engine.Seen()[1].ProbablyNew)
		require.False(t, engine.Seen()[2].ProbablyNew)
	})
}

func TestWithoutRetriesReportsOneAttempt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		engine := &gatewaytest.Script{Failures: []api.Code{api.Code_UNKNOWN, api.Code_UNKNOWN, api.Code_ALREADY_EXISTS}}
		c := oneNode(t, engine, client.WithoutRetries())
		_, err := c.Start(t.Context(), shipment)
		requireFailure(t, err, client.CodeUnknown, client.Unknown)
		_, err = c.Cluster(t.Context())
		requireFailure(t, err, client.CodeUnavailable, client.Refused)
		_, err = c.Start(t.Context(), client.StartRequest{ProcessID: "shipment", RequestID: "mine"})
		require.Equal(t, &client.Error{
			Code: client.CodeAlreadyExists, Outcome: client.Refused, Detail: "scripted", Key: gatewaytest.Key, RequestID: "mine",
		}, err)
	})
}

func TestOnlyARequestThatLeftIsUnknown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := oneNode(t, silence, client.WithoutRetries())
		time.AfterFunc(time.Second, c.servers[0].Stop)
		_, err := c.Start(t.Context(), shipment)
		requireFailure(t, err, client.CodeUnknown, client.Unknown)
		_, err = c.Start(t.Context(), shipment)
		requireFailure(t, err, client.CodeUnavailable, client.Refused)
	})
}

func TestARequestAbandonedInTheQueueIsNeverSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		engine := new(gatewaytest.Script)
		c := oneNode(t, engine, client.WithLinger(500*time.Millisecond))
		_, err := c.Start(t.Context(), shipment)
		require.NoError(t, err)
		_, err = c.Start(within(t, time.Millisecond), shipment)
		requireFailure(t, err, client.CodeUnavailable, client.Refused)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		time.Sleep(time.Minute)
		require.Len(t, engine.Seen(), 1)
	})
}

func TestCallsMoveOnFromSilentAndDeadNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		healthy := new(gatewaytest.Script)
		c := newCluster(t, []api.Backend{silence, silence, healthy})
		c.servers[0].Stop()
		for range 6 {
			_, err := c.Start(t.Context(), shipment)
			require.NoError(t, err)
		}
		require.Len(t, healthy.Seen(), 6)
	})
}

func TestAFrozenNodeIsAvoidedUntilItThaws(t *testing.T) {
	for name, test := range map[string]struct {
		call     func(context.Context, *testCluster) error
		failures int
	}{
		"its call is repeated through the other": {publishBriefly, 0},
		"its call ends with its context":         {pollOnce, 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				thaw := make(chan struct{})
				engine := new(gatewaytest.Script)
				frozen := gatewaytest.Func(func(ctx context.Context, req *api.Request, done func(*api.Response)) {
					<-thaw // Holds up the stream's reader, and so the probes too.
					engine.Submit(ctx, req, done)
				})
				c := newCluster(t, []api.Backend{frozen, new(gatewaytest.Script)})
				failures := func() (n int) {
					for range 10 {
						if test.call(within(t, time.Second), c) != nil {
							n++
						}
					}
					return n
				}
				whileFrozen := failures()
				close(thaw)
				require.Equal(t, test.failures, whileFrozen)
				time.Sleep(time.Second)
				require.Zero(t, failures())
				require.Len(t, engine.Seen(), 1+5)
			})
		})
	}
}

func TestCloseEndsCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := oneNode(t, silence)
		time.AfterFunc(time.Second, func() { c.Close() })
		_, err := c.Start(t.Context(), shipment)
		require.ErrorIs(t, err, client.ErrClosed)
		requireFailure(t, err, client.CodeUnknown, client.Unknown)
	})
}

// A quiet stream has saved up 6 ms. That lets seven batches leave at once at the default linger, and one at a longer one.
func TestConcurrentCallsShareBatchesAndGetTheirOwnAnswers(t *testing.T) {
	for most, options := range map[int64][]client.Option{8: nil, 2: {client.WithLinger(10 * time.Millisecond)}} {
		synctest.Test(t, func(t *testing.T) {
			c := oneNode(t, gatewaytest.Func(func(_ context.Context, req *api.Request, done func(*api.Response)) {
				done(&api.Response{Key: req.GetStart().DefinitionKey})
			}), options...)
			var calls sync.WaitGroup
			for key := int64(1); key <= 1000; key++ {
				calls.Go(func() {
					started, err := c.Start(t.Context(), client.StartRequest{DefinitionKey: key})
					assert.NoError(t, err)
					assert.Equal(t, key, started.InstanceKey)
				})
			}
			calls.Wait()
			require.LessOrEqual(t, c.batches.Load(), most)
		})
	}
}

func TestLargeRequestsDoNotBreakTheStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := oneNode(t, new(gatewaytest.Script), client.WithoutRetries())
		deploy := func(size int) error {
			_, err := c.Deploy(t.Context(), client.DeployRequest{Resources: []client.Resource{{Name: "a", Content: make([]byte, size)}}})
			return err
		}
		var calls sync.WaitGroup
		for range 8 {
			calls.Go(func() { assert.NoError(t, deploy(api.MaxDeployment)) })
		}
		requireFailure(t, deploy(20<<20), client.CodeTooLarge, client.Refused)
		calls.Wait()
	})
}

func TestVariablesAreEncodedOrPassedOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		engine := new(gatewaytest.Script)
		c := oneNode(t, engine)
		for _, variables := range []any{json.RawMessage(`{"a":1.50}`), []byte(`{"a":1.50}`), map[string]json.Number{"a": "1.50"}} {
			require.NoError(t, c.CompleteJob(t.Context(), client.CompleteJobRequest{JobKey: 1, Variables: variables}))
		}
		for _, req := range engine.Seen() {
			require.Equal(t, `{"a":1.50}`, string(req.GetCompleteJob().Variables))
		}
		err := c.CompleteJob(t.Context(), client.CompleteJobRequest{JobKey: 1, Variables: errors.New})
		requireFailure(t, err, client.CodeInvalidArgument, client.Refused)
	})
}

func TestTheRequestIDMayBeAVariable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ids := make(chan string, 1)
		c := oneNode(t, gatewaytest.Func(func(_ context.Context, req *api.Request, done func(*api.Response)) {
			ids <- req.RequestId
			done(gatewaytest.Sample(req))
		}))
		_, err := c.Start(t.Context(), client.StartRequest{ProcessID: "p", Variables: map[string]any{"millraceRequestId": "order-17"}})
		require.NoError(t, err)
		require.Equal(t, "order-17", <-ids)
	})
}

func TestAwaitOutlastsASuspension(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		states := make(chan api.State, 2)
		states <- api.State_SUSPENDED
		states <- api.State_COMPLETED
		c := oneNode(t, gatewaytest.Func(func(_ context.Context, req *api.Request, done func(*api.Response)) {
			response := gatewaytest.Sample(req)
			response.GetInstance().Summary.State = <-states
			done(response)
		}))
		instance, err := c.Await(t.Context(), 1)
		require.NoError(t, err)
		require.Equal(t, client.Completed, instance.State)
	})
}

func TestAWorkerThatIsStoppingDoesNotPollAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		var polls atomic.Int64
		c := oneNode(t, gatewaytest.Func(func(_ context.Context, req *api.Request, done func(*api.Response)) {
			if req.GetActivateJobs() != nil {
				polls.Add(1)
			}
			stop()
			done(api.Failure(api.Code_UNAVAILABLE, "stopping"))
		}))
		require.NoError(t, c.Work(ctx, "a", nil, client.WorkOptions{Concurrency: 1, OnPollError: func(error) {}}))
		require.EqualValues(t, 1, polls.Load())
	})
}

func TestAHandlerGetsOnlyWhatIsLeftOfTheLease(t *testing.T) {
	for lease, want := range map[time.Duration]time.Duration{3 * time.Second: time.Second, time.Second: -1} {
		synctest.Test(t, func(t *testing.T) {
			ctx, stop := context.WithCancel(t.Context())
			c := oneNode(t, gatewaytest.Func(func(_ context.Context, req *api.Request, done func(*api.Response)) {
				response := gatewaytest.Sample(req)
				if response.GetJobs() == nil {
					done(response)
					return
				}
				response.GetJobs().Jobs = response.GetJobs().Jobs[:1]
				response.GetJobs().Waited = 1
				time.AfterFunc(2*time.Second, func() { done(response) })
			}))
			left := time.Duration(-1)
			handler := func(ctx context.Context, _ client.Job) (any, error) {
				end, _ := ctx.Deadline()
				left = time.Until(end).Round(100 * time.Millisecond)
				stop()
				return nil, nil
			}
			require.NoError(t, c.Work(ctx, "a", handler, client.WorkOptions{Concurrency: 1, Lease: lease, OnError: func(client.Job, error) { stop() }}))
			require.Equal(t, want, left)
		})
	}
}

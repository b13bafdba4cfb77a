package client_test

import (
	"context"
	"encoding/json"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/millrace-io/millrace/client"
	"github.com/millrace-io/millrace/internal/gateway/gatewaytest"
	"github.com/millrace-io/millrace/internal/gateway/rpc"
	"github.com/millrace-io/millrace/internal/gateway/stream"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// sampleNode serves sample answers over TCP.
func sampleNode() (address string, stop func()) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	server := rpc.NewServer(rpc.Config{})
	stream.Register(server, gatewaytest.Func(func(_ context.Context, req *api.Request, done func(*api.Response)) {
		done(gatewaytest.Sample(req))
	}), gatewaytest.BatchInterval)
	go server.Serve(listener)
	return listener.Addr().String(), server.Stop
}

// BenchmarkStart measures the client and the gateway together, with 1,000 callers.
func BenchmarkStart(b *testing.B) {
	address, stop := sampleNode()
	defer stop()
	c := must(client.Dial([]string{address}, client.WithAttemptTimeout(time.Minute)))
	defer c.Close()
	start := client.StartRequest{ProcessID: "shipment", Variables: json.RawMessage(`{"customsRef":"C-1","port":"Oslo"}`)}

	b.ReportAllocs()
	var (
		calls   atomic.Int64
		callers sync.WaitGroup
	)
	for range 1000 {
		callers.Go(func() {
			for calls.Add(1) <= int64(b.N) {
				_, err := c.Start(b.Context(), start)
				assert.NoError(b, err)
			}
		})
	}
	callers.Wait()
}

package node

import (
	"context"
	"errors"
	"net/http"
	"os"
	"time"

	"github.com/millrace-io/millrace/internal/gateway"
	"github.com/millrace-io/millrace/internal/gateway/console"
	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/platform/machine"
	"github.com/millrace-io/millrace/internal/sandbox"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// RunDev serves a sandbox until ctx ends. Of c it uses only the clients' addresses, Security and Logger. It
// calls ready with the addresses of HTTP and gRPC once it serves them.
func RunDev(ctx context.Context, c Config, ready func(httpAddress, grpcAddress string)) error {
	c.PeerListen = "127.0.0.1:0" // It is never opened.
	if err := c.checkExposure(); err != nil {
		return err
	}
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	maxVariables, err := c.maxVariables()
	if err != nil {
		return err
	}
	rules, err := c.clientRules(ctx)
	if err != nil {
		return err
	}
	clients, err := c.listen(rules.Rules, divideDescriptors(machine.OpenFiles(), c.Cores, c.wantedConnections(false), true))
	if err != nil {
		return err
	}
	defer clients.release()
	c.Data, err = os.MkdirTemp("", "millrace-documents-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(c.Data)
	c.Documents = c.Data
	store, err := c.documents()
	if err != nil {
		return err
	}
	config := sandbox.Config{Logger: c.Logger, AcceptRepeats: true, HTTPAddress: clients.httpListener.Addr().String(), GRPCAddress: clients.grpcListener.Addr().String()}
	box, err := sandbox.Start(ctx, config)
	if err != nil {
		return err
	}

	backend := gateway.CheckedWithin(gateway.WithSecrets(box, gateway.SecretsIn(c.Secrets)), maxVariables)
	mux := rest.New(backend)
	mux.ServeDocuments(serveDocuments(ctx, store, backend, box.Engine))
	rest.HandleSelf(mux, &self{engine: box.Engine, logger: c.Logger})
	rest.HandleSandbox(mux, settling{box})
	console.Mount(func(pattern string, serve http.HandlerFunc) { mux.Handle("GET", pattern, api.RoleRead, serve) })
	clients.serve(backend, backend, box.BatchInterval, mux, rules.Rules, true, func(err error) { stop(fatalError{err}) })
	ready(config.HTTPAddress, config.GRPCAddress)

	<-ctx.Done()
	clients.close()
	return errors.Join(failure(ctx), box.Close())
}

// settling answers a change of the clock only once the timers that are then due have fired, so that a test
// can assert straight afterwards.
type settling struct{ *sandbox.Sandbox }

func (s settling) Pin(ctx context.Context, at time.Time) error {
	if err := s.Sandbox.Pin(ctx, at); err != nil {
		return err
	}
	// A model may loop for ever. The clock has been set all the same, so running out of time is no failure.
	const waitLimit = 10 * time.Second
	ctx, cancel := context.WithTimeout(ctx, waitLimit)
	defer cancel()
	if _, err := s.Settle(ctx); !errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	return nil
}

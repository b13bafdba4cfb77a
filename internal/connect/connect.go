// Package connect is `millrace connect`, which runs the connectors of the deployed models. It keeps no state of its
// own and uses only the public API, so any number of copies can share the work.
package connect

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/netutil"
	"golang.org/x/sync/errgroup"

	"github.com/millrace-io/millrace/client"
	"github.com/millrace-io/millrace/internal/connect/consumer"
	"github.com/millrace-io/millrace/internal/connect/guard"
	"github.com/millrace-io/millrace/internal/connect/health"
	"github.com/millrace-io/millrace/internal/connect/inbound"
	"github.com/millrace-io/millrace/internal/connect/outbound"
	"github.com/millrace-io/millrace/internal/connect/webhook"
	"github.com/millrace-io/millrace/internal/model/connector"
)

const (
	// The deployments and the secrets of inbound connectors are read every refreshEvery. On demand that comes sooner, but
	// not within refreshGap of the last time.
	refreshEvery, refreshGap = time.Second, 100 * time.Millisecond
	// readTimeout bounds one read of the cluster.
	readTimeout = 10 * time.Second
	// trustKeysFor is how long the file of a definition is not read again.
	trustKeysFor = 10 * time.Minute

	maxConnections = 4096
	maxHeaders     = 64 << 10
)

// Config describes one process.
type Config struct {
	// Client must be limited to one tenant, whose models are trusted with the secrets.
	Client *client.Client
	Logger *slog.Logger
	// Webhooks and Status are served on these, which Run closes.
	Webhooks, Status net.Listener
	Secrets          guard.Secrets
	Hosts            guard.Hosts
	// Jobs is how many of each type run at once.
	Jobs int
	// MaxBody bounds the bodies of HTTP requests and replies.
	MaxBody int64
	// These are as in consumer.Config.
	DeadLetterTopic string
	DedupWindow     time.Duration
	AcceptRepeats   bool
	// Purged says that the cluster may be emptied at any time, as that of `millrace dev` is.
	Purged bool
}

type runtime struct {
	board       *health.Board
	deployments deployments
	webhooks    *webhook.Server
	consumers   *consumer.Consumers
	// problems are those of the routes, as last reported.
	problems map[string]error
	ready    atomic.Bool
	// wanted takes a channel, which gets the outcome of the next refresh that begins.
	wanted chan chan error
}

// Run serves until ctx ends, and then lets what is under way finish.
func Run(ctx context.Context, c Config) error {
	r := &runtime{board: health.New(c.Logger), wanted: make(chan chan error, maxConnections)}
	known := &models{client: c.Client, trustFor: trustKeysFor, byKey: map[client.Definition]model{}}
	if c.Purged {
		known.trustFor = 0
	}
	r.deployments = deployments{models: known, seenAt: map[client.Definition]time.Time{}}
	r.webhooks = webhook.New(webhook.Config{Client: c.Client, Board: r.board, Secrets: c.Secrets, MaxBody: c.MaxBody, Refresh: r.awaitRefresh})
	r.consumers = consumer.New(consumer.Config{
		Client: c.Client, Board: r.board, Secrets: c.Secrets, Hosts: c.Hosts, Refresh: r.awaitRefresh,
		DeadLetterTopic: c.DeadLetterTopic, DedupWindow: c.DedupWindow, AcceptRepeats: c.AcceptRepeats,
	})
	servers, ctx := errgroup.WithContext(ctx)
	servers.Go(func() error { return serve(ctx, c.Webhooks, r.webhooks) })
	servers.Go(func() error { return serve(ctx, c.Status, r.board.Handler(r.ready.Load)) })
	var workers sync.WaitGroup
	workers.Go(func() {
		outbound.Run(ctx, outbound.Config{Client: c.Client, Board: r.board, Connectors: known.connectors, Secrets: c.Secrets, Hosts: c.Hosts, Jobs: c.Jobs, MaxBody: c.MaxBody})
	})
	r.follow(ctx)
	r.consumers.Close()
	workers.Wait()
	return servers.Wait()
}

func serve(ctx context.Context, listener net.Listener, handler http.Handler) error {
	server := &http.Server{
		Handler: handler, MaxHeaderBytes: maxHeaders, ReadTimeout: webhook.Patience, WriteTimeout: 3 * webhook.Patience, IdleTimeout: time.Minute,
	}
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(netutil.LimitListener(listener, maxConnections)) }()
	select {
	case err := <-failed:
		return err
	case <-ctx.Done():
	}
	finishing, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*webhook.Patience)
	defer cancel()
	if server.Shutdown(finishing) != nil {
		return server.Close()
	}
	return nil
}

// follow keeps the inbound connectors as the deployments have them. While those cannot be read, all go on as they were.
func (r *runtime) follow(ctx context.Context) {
	var waiting []chan error
	for ctx.Err() == nil {
		for len(r.wanted) > 0 {
			waiting = append(waiting, <-r.wanted)
		}
		err := r.refresh(ctx)
		for _, waiter := range waiting {
			waiter <- err
		}
		waiting = nil
		time.Sleep(refreshGap)
		select {
		case waiter := <-r.wanted:
			waiting = append(waiting, waiter)
		case <-time.After(refreshEvery - refreshGap):
		case <-ctx.Done():
		}
	}
}

func (r *runtime) refresh(ctx context.Context) error {
	routes, err := r.deployments.routes(ctx)
	if ctx.Err() == nil {
		r.board.Report("reading the deployments", err)
	}
	if err != nil {
		return err
	}
	ofType := func(inboundType string) []inbound.Route {
		return slices.DeleteFunc(slices.Clone(routes), func(route inbound.Route) bool { return route.Type != inboundType })
	}
	problems := r.webhooks.Update(ofType(connector.Webhook))
	maps.Copy(problems, r.consumers.Update(ofType(connector.KafkaInbound)))
	for subject := range r.problems {
		r.board.Report(subject, problems[subject])
	}
	for subject, problem := range problems {
		r.board.Report(subject, problem)
	}
	r.problems = problems
	r.ready.Store(true)
	if !r.deployments.complete {
		return errIncomplete
	}
	return nil
}

func (r *runtime) awaitRefresh(ctx context.Context) error {
	outcome := make(chan error, 1)
	select {
	case r.wanted <- outcome:
	default:
		return errors.New("too many wait for the deployments")
	}
	select {
	case err := <-outcome:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

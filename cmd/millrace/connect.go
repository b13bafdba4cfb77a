package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/millrace-io/millrace/client"
	"github.com/millrace-io/millrace/internal/connect"
	"github.com/millrace-io/millrace/internal/connect/guard"
	"github.com/millrace-io/millrace/internal/connect/outbound"
	"github.com/millrace-io/millrace/internal/platform/memory"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/security/login"
)

func init() {
	var (
		flags       connectFlags
		credentials login.Flags
		addresses   []string
	)
	cmd := &cobra.Command{
		Use:   "connect",
		Short: "Run the Kafka, HTTP and webhook connectors of the deployed models",
		Long: `Run the Kafka, HTTP and webhook connectors of the deployed models, until Ctrl-C.

It keeps no state, and takes up new deployments by itself. Run as many copies as you like: they share the work.
{{secrets.NAME}} in a model is the variable SECRET_NAME, or the file NAME in --secrets.`,
		Example: "  millrace connect --allow-host api.carrier.example --allow-host kafka-1:9092,kafka-2:9092 --secrets /run/secrets",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			as, err := credentials.Login()
			if err == nil {
				err = flags.open()
			}
			if err != nil {
				return err
			}
			return flags.run(cmd.Context(), as, addresses, cmd.ErrOrStderr())
		},
	}
	cmd.Flags().StringSliceVar(&addresses, "grpc-address", []string{"127.0.0.1:26500"}, "a node's gRPC address, or several to spread the work over")
	flags.add(cmd.Flags())
	cmd.Flags().DurationVar(&flags.DedupWindow, "dedup-window", 0, "rely on no longer a dedup window than this (default: the cluster's)")
	credentials.Add(cmd.Flags())
	root.AddCommand(cmd)
}

// connectFlags are those of `connect` that `up` and `dev` have too.
type connectFlags struct {
	connect.Config
	// wanted is --connect.
	wanted                      bool
	webhookListen, statusListen string
	tenant                      string
	allowed                     []string
	maxBody                     memory.Bytes
}

func (f *connectFlags) add(set *pflag.FlagSet) {
	f.maxBody = 1 << 20
	set.StringSliceVar(&f.allowed, "allow-host", nil, "a server or a Kafka broker that connectors may call, as HOST, HOST:PORT or *.DOMAIN (default: none)")
	set.StringVar(&f.tenant, "tenant", client.DefaultTenant, "the tenant whose connectors run, and whose models may use the secrets")
	set.StringVar(&f.Secrets.Dir, "secrets", "", "a `folder` with a file for each secret")
	set.StringVar(&f.webhookListen, "webhook-listen", "127.0.0.1:8085", "where to serve webhooks")
	set.StringVar(&f.statusListen, "status-listen", "127.0.0.1:8086", "where to serve the connectors' /problems, /metrics, /healthz and /readyz")
	set.StringVar(&f.DeadLetterTopic, "dead-letter-topic", "", "where bad Kafka records go (default: one stops its partition)")
	set.BoolVar(&f.AcceptRepeats, "accept-repeats", false, "go on with Kafka records that may have taken effect already, and that the cluster would not recognise")
	set.IntVar(&f.Jobs, "jobs", 64, "how many HTTP calls, and how many writes to Kafka, run at once")
	set.Var(&f.maxBody, "max-body", "the largest body of an HTTP request or reply")
}

// addOptional is add for a command that runs connectors only with --connect.
func (f *connectFlags) addOptional(set *pflag.FlagSet) {
	set.BoolVar(&f.wanted, "connect", false, "also run the connectors of the deployed models, as the command connect does")
	f.add(set)
}

// open checks the flags, and takes the ports.
func (f *connectFlags) open() (err error) {
	f.MaxBody = int64(f.maxBody)
	if f.Jobs < 1 || f.Jobs > 10_000 || f.MaxBody < 1 || f.MaxBody > 64<<20 || f.DedupWindow != 0 && f.DedupWindow < time.Minute {
		return errors.New("give from 1 to 10000 --jobs, a --max-body of up to 64MiB, and a --dedup-window of a minute or more")
	}
	if !api.IsTenantID(f.tenant) {
		return errBadTenant
	}
	f.Hosts, err = guard.ParseHosts(f.allowed)
	if err != nil {
		return fmt.Errorf("--allow-host: %w", err)
	}
	if _, err := os.ReadDir(f.Secrets.Dir); err != nil && f.Secrets.Dir != "" {
		return fmt.Errorf("--secrets: %w", err)
	}
	f.Webhooks, err = net.Listen("tcp", f.webhookListen)
	if err != nil {
		return fmt.Errorf("--webhook-listen: %w", err)
	}
	f.Status, err = net.Listen("tcp", f.statusListen)
	if err != nil {
		return errors.Join(fmt.Errorf("--status-listen: %w", err), f.Webhooks.Close())
	}
	return nil
}

func (f *connectFlags) run(ctx context.Context, as login.Login, addresses []string, log io.Writer) (err error) {
	f.Client, err = as.Dial(addresses, client.WithTenant(f.tenant))
	if err != nil {
		return err
	}
	defer f.Client.Close()
	transport := &http.Transport{IdleConnTimeout: time.Minute}
	defer transport.CloseIdleConnections()
	f.Documents = outbound.Documents{Tenant: f.tenant, Transport: as.Transport(transport), Nodes: func(ctx context.Context) (roots []string, err error) {
		cluster, err := f.Client.Cluster(ctx)
		for _, node := range cluster.Nodes {
			if node.State != "UNREACHABLE" {
				roots = append(roots, as.URL(node.Address))
			}
		}
		return roots, err
	}}
	f.Logger = slog.New(slog.NewTextHandler(log, nil))
	f.Logger.Info("running connectors", "webhooks", fmt.Sprintf("http://%s/inbound/", f.Webhooks.Addr()), "status", fmt.Sprintf("http://%s/problems", f.Status.Addr()))
	return connect.Run(ctx, f.Config)
}

// around runs a local cluster, with connectors if they are wanted. The cluster calls ready with its gRPC addresses, and
// its context ends only once the connectors have finished.
func (f *connectFlags) around(cmd *cobra.Command, cluster func(ctx context.Context, ready func(addresses ...string)) error) error {
	if !f.wanted {
		return cluster(cmd.Context(), func(...string) {})
	}
	if err := f.open(); err != nil {
		return err
	}
	connectorsRun, stopConnectors := context.WithCancel(cmd.Context())
	clusterRuns, stopCluster := context.WithCancel(context.WithoutCancel(cmd.Context()))
	addresses := make(chan []string, 1)
	ended := make(chan error, 1)
	go func() {
		defer stopCluster()
		select {
		case ready := <-addresses:
			ended <- f.run(connectorsRun, login.Login{}, ready, cmd.ErrOrStderr())
		case <-connectorsRun.Done():
			ended <- nil
		}
	}()
	err := cluster(clusterRuns, func(ready ...string) { addresses <- ready })
	stopConnectors()
	return errors.Join(err, <-ended)
}

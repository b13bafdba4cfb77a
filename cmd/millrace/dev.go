package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"

	"github.com/spf13/cobra"

	"github.com/millrace-io/millrace/internal/node"
)

func init() {
	c := node.Config{Security: node.Security{MaxConnections: 10_000}}
	var connectors connectFlags
	cmd := &cobra.Command{
		Use:   "dev",
		Short: "Run one node for tests, with a clock that can be set",
		Long: `Run one node for developing and testing models, until Ctrl-C. It keeps everything in memory.

Besides the usual APIs it serves these routes, which an ordinary node refuses:

  PUT  /v2/clock        stops the clock at {"timestamp": MILLISECONDS}, and fires the timers that are due
  GET  /v2/clock        reads the clock
  POST /v2/clock/reset  lets the clock run again
  POST /api/v1/purge    throws away all deployments and instances, and resets the clock`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			c.Logger = slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn}))
			c.Secrets = cmd.Flag("secrets").Value.String() // Models and connectors share the folder.
			return connectors.around(cmd, func(ctx context.Context, ready func(...string)) error {
				return node.RunDev(ctx, c, func(httpAddress, grpcAddress string) {
					ready(grpcAddress)
					fmt.Fprintf(cmd.OutOrStdout(), "Ready. REST and the console: http://%s gRPC: %s\n", httpAddress, grpcAddress)
				})
			})
		},
	}
	f := cmd.Flags()
	f.StringVar(&c.Listen, "listen", "127.0.0.1:8080", "where to serve HTTP")
	f.StringVar(&c.GRPCListen, "grpc-listen", "127.0.0.1:26500", "where to serve gRPC")
	f.Var(&c.MaxVariables, "max-variables", maxVariablesUsage)
	f.BoolVar(&c.Insecure, "insecure", false, "allow listening on addresses other than loopback, as in a container")
	connectors.addOptional(f)
	root.AddCommand(cmd)
}

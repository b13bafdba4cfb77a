package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/url"

	"github.com/spf13/cobra"

	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/tools/export"
)

func init() {
	cmd := &cobra.Command{Use: "export", Short: "Copy every event into another system"}
	cmd.AddCommand(exportPostgresCommand())
	root.AddCommand(cmd)
}

// eventsPerRead is more than a shard gives at once of short steps.
const eventsPerRead = 5000

func exportPostgresCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "postgres --database URL",
		Short: "Copy every event into PostgreSQL, once",
		Long: `Copy every event into PostgreSQL, once, until Ctrl-C.

It makes the tables millrace_events and millrace_cursors, and goes on where it left off.
Run as many copies as you like: they share the shards among them.`,
		Args: cobra.NoArgs,
	}
	var config export.Config
	cmd.Flags().StringVar(&config.URL, "database", "", "as in postgres://user@host/name; PGPASSWORD and the other PG variables apply")
	cmd.Flags().IntVar(&config.Workers, "workers", 4, "how many shards this copy reads at a time")
	cmd.Flags().BoolVar(&config.AcceptLoss, "accept-loss", false, "go on if retention has deleted events that were not exported, or a restore has taken back some that were")
	remoteCommand(cmd, func(ctx context.Context, r *remote, _ []string) error {
		if config.URL == "" || config.Workers < 1 || config.Workers > 1000 {
			return errors.New("give --database, as in postgres://user@host/name, and from 1 to 1000 --workers")
		}
		var cluster rest.Cluster
		if err := r.get(ctx, &cluster, "/api/v1/cluster"); err != nil {
			return err
		}
		config.Cluster = cluster.ID
		config.RestoredFrom = cluster.RestoredFrom
		config.Journal = func(ctx context.Context, instance, from, limit int64) (page rest.Journal, err error) {
			err = r.get(ctx, &page, "/api/v1/instances/%d/journal?from=%d&limit=%d", instance, from, limit)
			return page, err
		}
		config.Logger = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
		config.Read = func(ctx context.Context, cursor string, acceptLoss bool) (page rest.Feed, err error) {
			err = r.get(ctx, &page, "/api/v1/feed?cursor=%s&limit=%d&acceptLoss=%t", url.QueryEscape(cursor), eventsPerRead, acceptLoss)
			return page, err
		}
		err := export.Postgres(ctx, config)
		if errors.Is(err, export.ErrPassed) {
			return fmt.Errorf("%w\nGive --accept-loss to go on from what is left. To keep it from happening again, raise the nodes' --retention", err)
		}
		return err
	})
	return cmd
}

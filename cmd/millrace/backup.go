package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/millrace-io/millrace/internal/cluster/restore"
	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/node"
	"github.com/millrace-io/millrace/internal/storage/backup"
)

func init() {
	cmd := remoteWriteCommand(&cobra.Command{
		Use:   "backup",
		Short: "Back up a running cluster",
		Long: `Back up a running cluster, and wait until that is done. Each shard is written by
one of its nodes, to a new folder under that node's --backup-dir. This is a full
backup, which stands alone. For a continuous one, start the nodes with --backup-every.

To restore, start new nodes with empty data folders and --restore FOLDER.`,
		Args: cobra.NoArgs,
	}, takeBackup)
	verify := &cobra.Command{
		Use:   "verify (FOLDER | s3://BUCKET/FOLDER)",
		Short: "Check that a backup is whole, and that this build can restore it",
		Args:  cobra.ExactArgs(1),
		RunE:  verifyBackup,
	}
	verify.Flags().Time("at", time.Time{}, []string{time.RFC3339Nano}, "check the backup that --restore-at takes for this time (default: the latest)")
	cmd.AddCommand(verify, backupListCommand())
	root.AddCommand(cmd)
}

func takeBackup(ctx context.Context, r *remote, _ []string) error {
	var b rest.Backup
	err := r.post(ctx, "/api/v1/backups", map[string]any{}, &b)
	for began := time.Now(); err == nil && b.State == rest.BackupRunning; {
		select {
		case <-nextLook(began):
			err = r.get(ctx, &b, "/api/v1/backups/%d", b.ID)
		case <-ctx.Done():
			return fmt.Errorf("backup %d goes on, with %d of %d shards done: to wait for it, run this again with --request-id %s", b.ID, b.ShardsDone, b.Shards, r.requestID)
		}
	}
	if err != nil {
		return err
	}
	if b.State == rest.BackupFailed {
		return fmt.Errorf("%s\nTake another backup. Delete the folder %s unless `millrace backup verify` finds it whole", b.Failure, b.Name)
	}
	return r.report(b, func(w io.Writer) {
		fmt.Fprintf(w, "Backed up %d shards to the folder %s under --backup-dir.\n", b.Shards, b.Name)
	})
}

// backupPlace returns the place that a command's only argument names.
func backupPlace(cmd *cobra.Command, args []string) (backup.Place, error) {
	if err := refuseEmpty(args, cmd.Flags(), new(pflag.FlagSet)); err != nil {
		return nil, err
	}
	return node.BackupPlace(args[0])
}

func verifyBackup(cmd *cobra.Command, args []string) error {
	place, err := backupPlace(cmd, args)
	if err != nil {
		return err
	}
	at, _ := cmd.Flags().GetTime("at") // Without the flag it is zero.
	b, err := backup.Choose(place, at)
	if err == nil {
		err = restore.Verify(b)
	}
	if err == nil {
		fmt.Fprintf(cmd.OutOrStdout(), "Backup %s is whole: the catalog and %d shards.\nIt is %s.\n", b.Name, len(b.Parts), restore.Age(b.Times, at, time.Now()))
	}
	return err
}

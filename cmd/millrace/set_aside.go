package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/millrace-io/millrace/internal/gateway/rest"
)

func init() { root.AddCommand(setAsideCommand()) }

func setAsideCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "set-aside --shard N (--command ID | --instance KEY)",
		Short: "Let a halted shard go on without the command or the instance that makes it panic",
		Long: `A shard halts when applying its log panics, and "millrace status" then names the command
and the instance that it was working on. This sets one of them aside, on all replicas alike.

A command that is set aside has no effect. If it is a client's request, it is refused from now on.
If it is an envelope from another shard, it is dropped.

An instance that is set aside never moves again, and reads no longer find it. Its rows stay
on the disk. Its parent and its children are not told.

Neither can be undone. A build in which the bug is fixed needs neither, and loses nothing.`,
		Args: cobra.NoArgs,
	}
	shard := cmd.Flags().Uint64("shard", 0, "the shard's id")
	command := cmd.Flags().Uint64("command", 0, "the number of the command, as the shard's status gives it")
	instance := cmd.Flags().Uint64("instance", 0, "the key of the instance")
	_ = cmd.MarkFlagRequired("shard")
	cmd.MarkFlagsOneRequired("command", "instance")
	cmd.MarkFlagsMutuallyExclusive("command", "instance")
	remoteCommand(cmd, func(ctx context.Context, r *remote, _ []string) error {
		var done rest.SetAside
		path := fmt.Sprintf("/api/v1/shards/%d/set-aside?command=%d&instance=%d", *shard, *command, *instance)
		if err := r.post(ctx, path, nil, &done); err != nil {
			return err
		}
		return r.report(done, func(w io.Writer) {
			fmt.Fprintf(w, "The order is in the log of shard %d. `millrace status` shows whether its replicas have gone on.\n", *shard)
		})
	})
	return cmd
}

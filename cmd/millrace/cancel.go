package main

import (
	"context"

	"github.com/spf13/cobra"
)

func init() { root.AddCommand(cancelCommand()) }

func cancelCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "cancel INSTANCE",
		Short: "Terminate an instance",
		Args:  cobra.ExactArgs(1),
	}
	skip := cmd.Flags().Bool("skip-listeners", false, skipListenersUsage)
	return remoteWriteCommand(cmd, func(ctx context.Context, r *remote, args []string) error {
		return r.changeInstance(ctx, args[0], "cancellation", map[string]any{"skipListeners": *skip}, "Cancelled")
	})
}

const skipListenersUsage = "end at once, without the canceling listeners of user tasks, even if those are running"

package main

import (
	"context"

	"github.com/spf13/cobra"
)

func init() { root.AddCommand(cancelCommand()) }

func cancelCommand() *cobra.Command {
	return remoteWriteCommand(&cobra.Command{
		Use:   "cancel INSTANCE",
		Short: "Terminate an instance",
		Args:  cobra.ExactArgs(1),
	}, func(ctx context.Context, r *remote, args []string) error {
		return r.changeInstance(ctx, args[0], "cancellation", nil, "Cancelled")
	})
}

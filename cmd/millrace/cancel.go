package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"
)

func init() { root.AddCommand(cancelCommand()) }

func cancelCommand() *cobra.Command {
	return remoteWriteCommand(&cobra.Command{
		Use:   "cancel INSTANCE",
		Short: "Terminate an instance",
		Args:  cobra.ExactArgs(1),
	}, func(ctx context.Context, r *remote, args []string) error {
		key, err := instanceKeyArg(args[0])
		if err != nil {
			return err
		}
		if err := r.post(ctx, fmt.Sprintf("/v2/process-instances/%d/cancellation", key), nil, nil); err != nil {
			return err
		}
		return r.report(map[string]any{"processInstanceKey": key}, func(w io.Writer) { fmt.Fprintf(w, "Cancelled instance %d\n", key) })
	})
}

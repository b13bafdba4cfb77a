package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"
)

func init() { root.AddCommand(eraseCommand()) }

func eraseCommand() *cobra.Command {
	return remoteWriteCommand(&cobra.Command{
		Use:   "erase INSTANCE",
		Short: "Delete an ended instance with its journal and variables, for good",
		Long: `Delete an ended instance with its journal and variables, for good.

If its start awaited the result, that result is kept for repeats of the start until the dedup window ends.`,
		Args: cobra.ExactArgs(1),
	}, func(ctx context.Context, r *remote, args []string) error {
		key, err := instanceKeyArg(args[0])
		if err != nil {
			return err
		}
		if err := r.post(ctx, fmt.Sprintf("/v2/process-instances/%d/deletion", key), nil, nil); err != nil {
			return err
		}
		return r.report(map[string]any{"processInstanceKey": key}, func(w io.Writer) { fmt.Fprintf(w, "Erased instance %d\n", key) })
	})
}

package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/millrace-io/millrace/internal/gateway/rest"
)

func init() { root.AddCommand(signalCommand()) }

func signalCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "signal NAME",
		Short: "Broadcast a signal to every instance that waits for it",
		Args:  cobra.ExactArgs(1),
	}
	variables := variablesFlag(cmd)
	return remoteWriteCommand(cmd, func(ctx context.Context, r *remote, args []string) error {
		var reply rest.Broadcast
		if err := r.post(ctx, "/v2/signals/broadcast", map[string]any{"signalName": args[0], "variables": variables}, &reply); err != nil {
			return err
		}
		return r.report(reply, func(w io.Writer) { fmt.Fprintf(w, "Broadcast %s as signal %d\n", args[0], reply.SignalKey) })
	})
}

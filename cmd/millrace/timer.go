package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"
)

func init() { root.AddCommand(moveTimerCommand()) }

func moveTimerCommand() *cobra.Command {
	return remoteWriteCommand(&cobra.Command{
		Use:   "move-timer INSTANCE ELEMENT (now | TIME)",
		Short: "Make a timer of an instance fire now, or at a time such as 2027-03-01T12:00:00Z",
		Args:  cobra.ExactArgs(3),
	}, func(ctx context.Context, r *remote, args []string) error {
		key, err := instanceKeyArg(args[0])
		if err != nil {
			return err
		}
		body := map[string]any{"elementId": args[1]}
		if args[2] != "now" {
			body["dueAt"] = args[2]
		}
		if err := r.post(ctx, fmt.Sprintf("/api/v1/instances/%d/timers", key), body, nil); err != nil {
			return err
		}
		return r.report(map[string]any{"processInstanceKey": key}, func(w io.Writer) { fmt.Fprintf(w, "The timer %s is due %s\n", args[1], args[2]) })
	})
}

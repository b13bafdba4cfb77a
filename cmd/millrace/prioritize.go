package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"

	"github.com/spf13/cobra"
)

func init() { root.AddCommand(prioritizeCommand()) }

func prioritizeCommand() *cobra.Command {
	return remoteWriteCommand(&cobra.Command{
		Use:     "prioritize JOB PRIORITY",
		Short:   "Change the priority of a job. Those with a higher one go first",
		Example: "  millrace prioritize 2251799813685249 10\n  millrace prioritize 2251799813685249 -- -5",
		Args:    cobra.ExactArgs(2),
	}, func(ctx context.Context, r *remote, args []string) error {
		key, err := keyArg(args[0], "the key of a job", "instances INSTANCE")
		if err != nil {
			return err
		}
		priority, err := strconv.ParseInt(args[1], 10, 32)
		if err != nil {
			return fmt.Errorf("%q is not a priority: give a whole number of 32 bits", args[1])
		}
		if err := r.send(ctx, http.MethodPatch, fmt.Sprintf("/v2/jobs/%d", key), map[string]any{"changeset": map[string]any{"priority": priority}}, nil); err != nil {
			return err
		}
		return r.report(map[string]any{"jobKey": key}, func(w io.Writer) { fmt.Fprintf(w, "Job %d has the priority %d\n", key, priority) })
	})
}

package main

import (
	"context"
	"fmt"
	"io"
	"net/url"

	"github.com/spf13/cobra"

	"github.com/millrace-io/millrace/internal/gateway/rest"
)

func init() { root.AddCommand(whyCommand()) }

func whyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "why (BUSINESS-ID | INSTANCE)",
		Short: "Say what an instance is waiting for, and what to do",
		Long: `Say what an instance and those that it has called are waiting for, since when, whether
that is unusual, and what to do. What needs attention comes first, and is marked with "!".`,
		Example: "  millrace why KP-3",
		Args:    cobra.ExactArgs(1),
	}
	remoteCommand(cmd, func(ctx context.Context, r *remote, args []string) error {
		var explanation rest.Explanation
		if err := r.get(ctx, &explanation, "/api/v1/why?id=%s", url.QueryEscape(args[0])); err != nil {
			return err
		}
		return r.report(explanation, func(w io.Writer) {
			fmt.Fprintln(w, explanation.Summary)
			for _, f := range explanation.Findings {
				printFinding(w, f)
			}
			if explanation.Partial {
				fmt.Fprintln(w, "\nSome instances or waits were not looked at.")
			}
		})
	})
	return cmd
}

func printFinding(w io.Writer, f rest.Finding) {
	mark := "-"
	if f.Trouble {
		mark = "!"
	}
	fmt.Fprintf(w, "\n%s %s\n", mark, f.Text)
	if f.Advice != "" {
		fmt.Fprintf(w, "  %s\n", f.Advice)
	}
	switch {
	case f.ProcessInstanceKey != 0 && f.Count > 1:
		fmt.Fprintf(w, "  (instance %d, and %d more like it)\n", f.ProcessInstanceKey, f.Count-1)
	case f.ProcessInstanceKey != 0:
		fmt.Fprintf(w, "  (instance %d)\n", f.ProcessInstanceKey)
	}
}

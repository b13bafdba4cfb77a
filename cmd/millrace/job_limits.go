package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"

	"github.com/spf13/cobra"

	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/schema/api"
)

const jobLimitsPath = "/api/v1/job-limits"

func init() {
	cmd := jobLimitsCommand()
	cmd.AddCommand(setJobLimitCommand(), removeJobLimitCommand())
	root.AddCommand(cmd)
}

func jobLimitsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "job-limits", Short: "List, set or remove the limits on how fast jobs are handed out", Args: cobra.NoArgs}
	remoteCommand(cmd, func(ctx context.Context, r *remote, _ []string) error {
		var limits rest.JobLimits
		if err := r.get(ctx, &limits, jobLimitsPath); err != nil {
			return err
		}
		return r.report(limits.Items, func(w io.Writer) {
			tableRow(w, "TYPE", "LIMIT")
			for _, l := range limits.Items {
				tableRow(w, inTenant(l.Type, l.TenantID), (&api.JobLimit{PerSecond: l.PerSecond, MaxActive: l.MaxActive}).InWords())
			}
		})
	})
	return cmd
}

func setJobLimitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "set TYPE", Short: "Replace the limit of a job type", Args: cobra.ExactArgs(1),
		Example: "  millrace job-limits set book-carrier --per-second 50 --max-active 8",
	}
	perSecond := cmd.Flags().Int32("per-second", 0, "the most activations in any second, in the whole cluster")
	maxActive := cmd.Flags().Int32("max-active", 0, "the most jobs that workers hold at once")
	cmd.MarkFlagsOneRequired("per-second", "max-active")
	return remoteWriteCommand(cmd, func(ctx context.Context, r *remote, args []string) error {
		body := map[string]any{}
		if cmd.Flags().Changed("per-second") {
			body["perSecond"] = *perSecond
		}
		if cmd.Flags().Changed("max-active") {
			body["maxActive"] = *maxActive
		}
		if err := r.send(ctx, http.MethodPut, jobLimitsPath+"/"+url.PathEscape(args[0]), body, nil); err != nil {
			return err
		}
		return r.report(map[string]any{"type": args[0]}, func(w io.Writer) {
			fmt.Fprintf(w, "Jobs of type %q are limited to %s\n", args[0], (&api.JobLimit{PerSecond: *perSecond, MaxActive: *maxActive}).InWords())
		})
	})
}

func removeJobLimitCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "remove TYPE", Short: "Remove the limit of a job type", Args: cobra.ExactArgs(1)}
	return remoteWriteCommand(cmd, func(ctx context.Context, r *remote, args []string) error {
		if err := r.send(ctx, http.MethodDelete, jobLimitsPath+"/"+url.PathEscape(args[0]), nil, nil); err != nil {
			return err
		}
		return r.report(map[string]any{"type": args[0]}, func(w io.Writer) { fmt.Fprintf(w, "Jobs of type %q have no limit\n", args[0]) })
	})
}

package main

import (
	"cmp"
	"context"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/millrace-io/millrace/internal/gateway/rest"
)

func init() { root.AddCommand(auditCommand()) }

func auditCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "audit",
		Short: "List who deployed, deleted, suspended or indexed a process, newest first",
		Long:  "List who deployed, deleted, suspended or indexed a process, changed a setting or accepted a loss, newest first. `millrace journal` says who changed an instance.",
		Args:  cobra.NoArgs,
	}
	before := cmd.Flags().Uint64("before", 0, "list the entries before this version")
	remoteCommand(cmd, func(ctx context.Context, r *remote, _ []string) error {
		var log rest.AuditLog
		if err := r.get(ctx, &log, "/api/v1/audit-log?before=%d", *before); err != nil {
			return err
		}
		return r.report(log, func(w io.Writer) {
			tableRow(w, "VERSION", "TIME", "WHO", "ACTION", "WHAT")
			for _, e := range log.Entries {
				tableRow(w, e.Version, e.Time, cmp.Or(e.Actor, "-"), e.Action, inTenant(strings.Join(e.Subjects, ", "), e.TenantID))
			}
		})
	})
	return cmd
}

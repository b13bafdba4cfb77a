package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"

	"github.com/spf13/cobra"

	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/platform/memory"
	"github.com/millrace-io/millrace/internal/schema/api"
)

const quotasPath = "/api/v1/quotas"

func init() {
	cmd := quotasCommand()
	cmd.AddCommand(setQuotaCommand(), removeQuotaCommand())
	root.AddCommand(cmd)
}

func quotasCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "quotas", Short: "List, set or remove the quotas of tenants", Args: cobra.NoArgs}
	remoteCommand(cmd, func(ctx context.Context, r *remote, _ []string) error {
		var quotas rest.Quotas
		if err := r.get(ctx, &quotas, quotasPath); err != nil {
			return err
		}
		return r.report(quotas.Items, func(w io.Writer) {
			tableRow(w, "TENANT", "QUOTA")
			for _, q := range quotas.Items {
				quota := &api.Quota{StartsPerSecond: q.StartsPerSecond, StoredBytes: q.StoredBytes, SearchMillisPerSecond: q.SearchMillisPerSecond}
				tableRow(w, q.TenantID, quota.InWords())
			}
		})
	})
	return cmd
}

func setQuotaCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "set TENANT", Short: "Replace the quota of a tenant", Args: cobra.ExactArgs(1),
		Example: "  millrace quotas set acme --starts-per-second 500 --stored-bytes 20GiB --search-millis-per-second 100",
	}
	quota := new(api.Quota)
	flags := cmd.Flags()
	flags.Int64Var(&quota.StartsPerSecond, "starts-per-second", 0, "the requests a second that can start an instance")
	flags.Var((*memory.Bytes)(&quota.StoredBytes), "stored-bytes", "the size of its journals beyond which starts are refused, such as 20GiB")
	flags.Int64Var(&quota.SearchMillisPerSecond, "search-millis-per-second", 0, "the time that all shards together spend on its searches")
	cmd.MarkFlagsOneRequired("starts-per-second", "stored-bytes", "search-millis-per-second")
	return remoteWriteCommand(cmd, func(ctx context.Context, r *remote, args []string) error {
		body := map[string]any{}
		give := func(flag, member string, value int64) {
			if flags.Changed(flag) {
				body[member] = value
			}
		}
		give("starts-per-second", "startsPerSecond", quota.StartsPerSecond)
		give("stored-bytes", "storedBytes", quota.StoredBytes)
		give("search-millis-per-second", "searchMillisPerSecond", quota.SearchMillisPerSecond)
		if err := r.send(ctx, http.MethodPut, quotasPath+"/"+url.PathEscape(args[0]), body, nil); err != nil {
			return err
		}
		return r.report(map[string]any{"tenantId": args[0]}, func(w io.Writer) { fmt.Fprintf(w, "Tenant %q is held to %s\n", args[0], quota.InWords()) })
	})
}

func removeQuotaCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "remove TENANT", Short: "Remove the quota of a tenant", Args: cobra.ExactArgs(1)}
	return remoteWriteCommand(cmd, func(ctx context.Context, r *remote, args []string) error {
		if err := r.send(ctx, http.MethodDelete, quotasPath+"/"+url.PathEscape(args[0]), nil, nil); err != nil {
			return err
		}
		return r.report(map[string]any{"tenantId": args[0]}, func(w io.Writer) { fmt.Fprintf(w, "Tenant %q has no quota\n", args[0]) })
	})
}

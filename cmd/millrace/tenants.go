package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/schema/api"
)

func init() {
	cmd := tenantsCommand()
	cmd.AddCommand(createTenantCommand())
	root.AddCommand(cmd)
}

var errBadTenant = errors.New("--tenant must be " + api.TenantIDForm)

func tenantsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "tenants", Short: "List or create tenants", Args: cobra.NoArgs}
	remoteCommand(cmd, func(ctx context.Context, r *remote, _ []string) error {
		var page rest.TenantPage
		if err := r.post(ctx, "/v2/tenants/search", map[string]any{"page": map[string]int{"limit": api.MaxTenants}}, &page); err != nil {
			return err
		}
		return r.report(page.Items, func(w io.Writer) {
			tableRow(w, "ID", "NAME", "DESCRIPTION")
			for _, t := range page.Items {
				tableRow(w, t.TenantID, t.Name, t.Description)
			}
		})
	})
	return cmd
}

func createTenantCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "create ID", Short: "Create a tenant", Example: `  millrace tenants create acme --name "Acme Ltd"`, Args: cobra.ExactArgs(1)}
	name := cmd.Flags().String("name", "", "its name for readers (default: the id)")
	description := cmd.Flags().String("description", "", "what it is for")
	return remoteWriteCommand(cmd, func(ctx context.Context, r *remote, args []string) error {
		var created rest.Tenant
		if err := r.post(ctx, "/v2/tenants", map[string]any{"tenantId": args[0], "name": *name, "description": *description}, &created); err != nil {
			return err
		}
		return r.report(created, func(w io.Writer) {
			fmt.Fprintf(w, "Created tenant %s\nGive its tokens the role tenant:%[1]s.\n", created.TenantID)
		})
	})
}

// inTenant returns a name as the commands show it.
func inTenant(name, tenant string) string {
	if api.TenantID(tenant) == api.DefaultTenant || tenant == api.AllTenants {
		return name
	}
	return fmt.Sprintf("%s (%s)", name, tenant)
}

// namedTenants lists the tenants that some roles are limited to.
func namedTenants(roles []string) string {
	var tenants []string
	for _, role := range roles {
		if id, ok := strings.CutPrefix(role, "tenant:"); ok && id != api.AllTenants {
			tenants = append(tenants, id)
		}
	}
	return strings.Join(tenants, ", ")
}

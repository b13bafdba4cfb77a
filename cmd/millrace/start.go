package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/millrace-io/millrace/internal/gateway/rest"
)

func init() { root.AddCommand(startCommand()) }

func startCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "start PROCESS",
		Short:   "Start an instance of a process",
		Example: `  millrace start shipment --business-id S-1 --variables '{"port": "Oslo", "hold": "PT1M", "returnWindow": "PT1M"}'`,
		Args:    cobra.ExactArgs(1),
	}
	variables := variablesFlag(cmd)
	businessID := cmd.Flags().String("business-id", "", "your name for the instance, unique among the process's active ones")
	version := cmd.Flags().Int32("process-version", 0, "the version to start (default: the latest)")
	return remoteWriteCommand(cmd, func(ctx context.Context, r *remote, args []string) error {
		var reply rest.Started
		err := r.post(ctx, "/v2/process-instances", map[string]any{
			"processDefinitionId": args[0], "processDefinitionVersion": *version, "businessId": *businessID, "variables": variables,
		}, &reply)
		if err != nil {
			return err
		}
		return r.report(reply, func(w io.Writer) {
			fmt.Fprintf(w, "Started instance %d of %s version %d\n", reply.ProcessInstanceKey, inTenant(reply.ProcessDefinitionID, reply.TenantID), reply.ProcessDefinitionVersion)
		})
	})
}

package main

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/millrace-io/millrace/internal/gateway/rest"
)

func init() {
	cmd := &cobra.Command{Use: "index", Short: "Index a variable, so that a search by its value is quick"}
	cmd.AddCommand(listIndexesCommand(),
		changeIndexCommand("create", "", "Index a variable in all versions of a process", "The shards are building the index of %s in %s\n"),
		changeIndexCommand("drop", "/deletion", "Stop indexing a variable", "Dropped the index of %s in %s\n"))
	root.AddCommand(cmd)
}

func changeIndexCommand(name, route, summary, outcome string) *cobra.Command {
	cmd := &cobra.Command{Use: name + " PROCESS VARIABLE", Short: summary, Args: cobra.ExactArgs(2)}
	return remoteWriteCommand(cmd, func(ctx context.Context, r *remote, args []string) error {
		body := map[string]any{"processDefinitionId": args[0], "variable": args[1]}
		if err := r.post(ctx, "/api/v1/variable-indexes"+route, body, nil); err != nil {
			return err
		}
		return r.report(body, func(w io.Writer) { fmt.Fprintf(w, outcome, args[1], args[0]) })
	})
}

func listIndexesCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list PROCESS", Short: "List the indexed variables of each version of a process", Args: cobra.ExactArgs(1)}
	remoteCommand(cmd, func(ctx context.Context, r *remote, args []string) error {
		q := query{collection: "process-definitions", filter: map[string]any{"processDefinitionId": args[0]}}
		q.sort = append(q.sort, sortBy("processDefinitionKey", "DESC"))
		return reportSearch(ctx, r, q, "versions", []any{"VERSION", "INDEXED VARIABLES"}, func(d rest.ProcessDefinition) []any {
			return []any{inTenant(fmt.Sprint(d.Version), d.TenantID), strings.Join(d.IndexedVariables, ", ")}
		})
	})
	return cmd
}

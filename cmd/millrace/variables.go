package main

import (
	"context"
	"fmt"
	"io"
	"net/http"

	"github.com/spf13/cobra"

	"github.com/millrace-io/millrace/internal/gateway/rest"
)

func init() { root.AddCommand(variablesCommand()) }

func variablesCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "variables INSTANCE", Short: "List the variables of all of an instance's scopes, or set some", Args: cobra.ExactArgs(1)}
	remoteCommand(cmd, func(ctx context.Context, r *remote, args []string) error {
		key, err := instanceKeyArg(args[0])
		if err != nil {
			return err
		}
		q := query{collection: "variables", filter: map[string]any{"processInstanceKey": key}}
		return reportSearch(ctx, r, q, "variables", []any{"SCOPE", "NAME", "VALUE"}, func(v rest.Variable) []any {
			if v.IsTruncated {
				v.Value += "…"
			}
			return []any{v.ScopeKey, v.Name, v.Value}
		})
	})
	cmd.AddCommand(setVariablesCommand())
	return cmd
}

func setVariablesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "set SCOPE --variables JSON",
		Short:   "Set variables in exactly one scope, which is an instance or an element in it",
		Example: `  millrace variables set 4503599627370504 --variables '{"port": "Bergen"}'`,
		Args:    cobra.ExactArgs(1),
	}
	variables := variablesFlag(cmd)
	_ = cmd.MarkFlagRequired("variables") // The flag exists.
	return remoteWriteCommand(cmd, func(ctx context.Context, r *remote, args []string) error {
		key, err := keyArg(args[0], "the key of a scope", "variables INSTANCE")
		if err != nil {
			return err
		}
		body := map[string]any{"variables": variables, "local": true}
		if err := r.send(ctx, http.MethodPut, fmt.Sprintf("/v2/element-instances/%d/variables", key), body, nil); err != nil {
			return err
		}
		return r.report(map[string]any{"scopeKey": key}, func(w io.Writer) { fmt.Fprintf(w, "Set the variables in scope %d\n", key) })
	})
}

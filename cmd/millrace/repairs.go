package main

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/millrace-io/millrace/internal/gateway/rest"
)

func init() { root.AddCommand(flowsCommand(), modifyCommand(), migrateCommand()) }

func flowsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "flows INSTANCE", Short: "List the sequence flows that an instance has taken", Args: cobra.ExactArgs(1)}
	remoteCommand(cmd, func(ctx context.Context, r *remote, args []string) error {
		key, err := instanceKeyArg(args[0])
		if err != nil {
			return err
		}
		var flows rest.SequenceFlows
		if err := r.get(ctx, &flows, "/v2/process-instances/%d/sequence-flows", key); err != nil {
			return err
		}
		return r.report(flows, func(w io.Writer) {
			for _, flow := range flows.Items {
				tableRow(w, flow.ElementID)
			}
		})
	})
	return cmd
}

func modifyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "modify INSTANCE",
		Short:   "Activate some elements of an instance and terminate others, all or none",
		Example: "  millrace modify 4503599627370504 --terminate hold --activate book-carrier",
		Args:    cobra.ExactArgs(1),
	}
	activate := cmd.Flags().StringSlice("activate", nil, "the ids of the elements to activate")
	terminate := cmd.Flags().StringSlice("terminate", nil, "the ids of the elements to terminate, wherever they are active")
	cmd.MarkFlagsOneRequired("activate", "terminate")
	return remoteWriteCommand(cmd, func(ctx context.Context, r *remote, args []string) error {
		body := map[string]any{"activateInstructions": byElementID(*activate), "terminateInstructions": byElementID(*terminate)}
		return r.changeInstance(ctx, args[0], "modification", body, "Modified")
	})
}

func byElementID(ids []string) (instructions []map[string]string) {
	for _, id := range ids {
		instructions = append(instructions, map[string]string{"elementId": strings.TrimSpace(id)})
	}
	return instructions
}

func migrateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "migrate INSTANCE --to DEFINITION",
		Short:   "Move an instance to another process definition",
		Example: "  millrace migrate 4503599627370504 --to 42 --map book-carrier=reserve",
		Args:    cobra.ExactArgs(1),
	}
	var f migrationFlags
	f.addFlags(cmd, "")
	_ = cmd.MarkFlagRequired("to") // The flag exists.
	return remoteWriteCommand(cmd, func(ctx context.Context, r *remote, args []string) error {
		return r.changeInstance(ctx, args[0], "migration", f.plan(), "Migrated")
	})
}

// migrationFlags describes the migration of one instance, or of a batch.
type migrationFlags struct {
	target    uint64
	mappings  map[string]string
	unchanged bool
}

func (f *migrationFlags) addFlags(cmd *cobra.Command, when string) {
	cmd.Flags().Uint64Var(&f.target, "to", 0, when+"the key of the target process definition")
	cmd.Flags().StringToStringVar(&f.mappings, "map", nil, when+"SOURCE=TARGET, the ids of an element in the two definitions, or SOURCE= for no target")
	cmd.Flags().BoolVar(&f.unchanged, "map-unchanged", false, when+"also map each other element that keeps its id, type and place")
}

func (f *migrationFlags) plan() map[string]any {
	return map[string]any{"targetProcessDefinitionKey": rest.Key(f.target), "mappingInstructions": instructions(f.mappings), "mapUnchanged": f.unchanged}
}

// changeInstance posts to a route of one instance, and reports the outcome.
func (r *remote) changeInstance(ctx context.Context, instance, route string, body map[string]any, outcome string) error {
	key, err := instanceKeyArg(instance)
	if err != nil {
		return err
	}
	if err := r.post(ctx, fmt.Sprintf("/v2/process-instances/%d/%s", key, route), body, nil); err != nil {
		return err
	}
	return r.report(map[string]any{"processInstanceKey": key}, func(w io.Writer) { fmt.Fprintf(w, "%s instance %d\n", outcome, key) })
}

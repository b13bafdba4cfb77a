package main

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/millrace-io/millrace/internal/gateway/rest"
)

func init() {
	resuming := &suspensionFlags{route: "resumption", outcome: "Resumed"}
	root.AddCommand(suspendCommand(), resuming.command("resume", "Let a suspended instance or process go on"))
}

func suspendCommand() *cobra.Command {
	f := &suspensionFlags{route: "suspension", outcome: "Suspended"}
	cmd := f.command("suspend", "Hold back the jobs, timers and end of an instance, or of a whole process, until it is resumed")
	cmd.Flags().StringSliceVar(&f.holdBefore, "hold-before", nil, holdBeforeUsage)
	return cmd
}

const holdBeforeUsage = "the `ids` of elements that no token enters until the resumption"

// suspensionFlags holds the flags of `millrace suspend` or `millrace resume`, and the words in which they differ.
type suspensionFlags struct {
	route, outcome string

	process                string
	version                int
	withoutInstances, wait bool
	holdBefore             []string
}

func (f *suspensionFlags) command(name, summary string) *cobra.Command {
	cmd := remoteWriteCommand(&cobra.Command{Use: name + " (INSTANCE | --process ID)", Short: summary, Args: cobra.MaximumNArgs(1)}, f.run)
	cmd.Flags().StringVar(&f.process, "process", "", "the id of a process, in place of one instance")
	versionFlag(cmd, &f.version, "only this `version` of the process")
	cmd.Flags().BoolVar(&f.withoutInstances, "without-instances", false, "leave the instances that the process has as they are")
	cmd.Flags().BoolVar(&f.wait, "wait", false, "wait until all instances of the process have been changed")
	return cmd
}

func (f *suspensionFlags) run(ctx context.Context, r *remote, args []string) error {
	if (len(args) == 0) == (f.process == "") {
		return errors.New("give either the key of an instance or --process")
	}
	body := map[string]any{}
	if len(f.holdBefore) > 0 {
		body["holdBefore"] = f.holdBefore
	}
	if f.process != "" {
		return f.changeProcess(ctx, r, body)
	}
	return r.changeInstance(ctx, args[0], f.route, body, f.outcome)
}

func (f *suspensionFlags) changeProcess(ctx context.Context, r *remote, body map[string]any) error {
	body["processDefinitionId"] = f.process
	body["processDefinitionVersion"] = f.version
	body["includeProcessInstances"] = !f.withoutInstances
	var changed rest.ProcessSuspension
	if err := r.post(ctx, "/v2/process-definitions/"+f.route, body, &changed); err != nil {
		return err
	}
	if f.wait && changed.BatchOperationKey != 0 {
		return r.awaitBatch(ctx, rest.Key(changed.BatchOperationKey))
	}
	return r.report(changed, func(w io.Writer) {
		for _, d := range changed.ProcessDefinitions {
			fmt.Fprintf(w, "%s %s version %d\n", f.outcome, f.process, d.ProcessDefinitionVersion)
		}
		if changed.BatchOperationKey != 0 {
			fmt.Fprintf(w, "Its instances follow in the background. To watch that, run `millrace batch show %d`\n", changed.BatchOperationKey)
		}
	})
}

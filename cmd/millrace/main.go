// Command millrace is the workflow engine, its client and its test tools.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// root is the command line. Each file adds its own commands to it.
var root = &cobra.Command{
	Use:               "millrace",
	Short:             "A BPMN workflow engine that scales by adding machines",
	SilenceUsage:      true,
	SilenceErrors:     true,
	PersistentPreRunE: func(cmd *cobra.Command, _ []string) error { return readEnvironment(cmd.Flags()) },
}

// A continuation is the error of a command that another build of Millrace is to go on with.
type continuation interface{ Continue() error }

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := execute(ctx, os.Args[1:])
	signal.Reset(os.Interrupt, syscall.SIGTERM) // From here on a signal ends the process, whichever binary it runs.
	var other continuation
	if errors.As(err, &other) {
		err = nil
		if ctx.Err() == nil {
			err = other.Continue()
		}
	}
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "millrace:", err)
		os.Exit(1)
	}
}

func execute(ctx context.Context, args []string) error {
	root.SetArgs(args)
	root.InitDefaultCompletionCmd()
	refuseUnknownSubcommands(root)
	refuseUnknownHelpTopics(root)
	cmd, err := root.ExecuteContextC(ctx)
	if asked, _ := cmd.Flags().GetBool("help"); err == nil && asked && cmd.HasSubCommands() {
		return refuseStrayWords(cmd, cmd.Flags().Args()) // Cobra has shown the help of the nearest command that exists.
	}
	return err
}

// refuseStrayWords fails for what follows a command that has subcommands, unless it is a key which the command takes itself.
func refuseStrayWords(cmd *cobra.Command, args []string) error {
	if len(args) == 1 && cmd.Args != nil && cmd.ValidateArgs(args) == nil {
		if _, err := instanceKeyArg(args[0]); err == nil {
			return nil
		}
	}
	return cobra.NoArgs(cmd, args)
}

// refuseUnknownSubcommands makes each command that only groups others fail if it gets an argument. Cobra would print the help and succeed.
func refuseUnknownSubcommands(cmd *cobra.Command) {
	cmd.InitDefaultHelpFlag() // Otherwise Cobra takes a subcommand that follows --help for the flag's value.
	if !cmd.Runnable() {
		cmd.RunE = func(cmd *cobra.Command, args []string) error {
			if len(args) > 0 {
				return fmt.Errorf("unknown command %q: `%s --help` lists the commands", args[0], cmd.CommandPath())
			}
			return cmd.Help()
		}
	}
	for _, sub := range cmd.Commands() {
		refuseUnknownSubcommands(sub)
	}
}

// refuseUnknownHelpTopics makes `help` fail for a command that does not exist. Cobra would complain and succeed.
func refuseUnknownHelpTopics(root *cobra.Command) {
	root.InitDefaultHelpCmd()
	help, _, _ := root.Find([]string{"help"})
	help.Args = func(_ *cobra.Command, topic []string) error {
		found, rest, err := root.Find(topic)
		if err == nil && found.HasSubCommands() {
			return cobra.NoArgs(found, rest)
		}
		return err
	}
}

// readEnvironment fills each flag that was not given from its variable:
// --grpc-listen from MILLRACE_GRPC_LISTEN.
func readEnvironment(flags *pflag.FlagSet) (err error) {
	flags.VisitAll(func(f *pflag.Flag) {
		name := "MILLRACE_" + strings.ToUpper(strings.ReplaceAll(f.Name, "-", "_"))
		if value, ok := os.LookupEnv(name); ok && !f.Changed && err == nil {
			if setErr := flags.Set(f.Name, value); setErr != nil {
				err = fmt.Errorf("%s: %w", name, setErr)
			}
		}
	})
	return err
}

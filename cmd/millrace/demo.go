package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/millrace-io/millrace/internal/tools/demo"
	"github.com/millrace-io/millrace/internal/tools/localcluster"
)

func init() {
	var keep, asJSON bool
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Watch three nodes carry shipments through a port closure and a crash",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if !cmd.Flags().Changed("keep") {
				keep = !asJSON && term.IsTerminal(int(os.Stdin.Fd())) && term.IsTerminal(int(os.Stdout.Fd()))
			}
			return runDemo(cmd, keep, asJSON)
		},
	}
	cmd.Flags().BoolVar(&keep, "keep", false, "go on afterwards until Ctrl-C, for a look at the console (default: at a terminal)")
	cmd.Flags().BoolVar(&asJSON, "json", false, "write the final account as JSON, and narrate on standard error")
	root.AddCommand(cmd)
}

func runDemo(cmd *cobra.Command, keep, asJSON bool) (err error) {
	ctx := cmd.Context()
	narration := cmd.OutOrStdout()
	if asJSON {
		narration = cmd.ErrOrStderr()
	}
	fmt.Fprintf(narration, "Starting %d nodes in a temporary folder.\n", demo.Nodes)
	cluster, err := localcluster.Start(localcluster.Config{Nodes: demo.Nodes, Ports: localcluster.WellKnownPorts()})
	if errors.Is(err, localcluster.ErrPortTaken) {
		cluster, err = localcluster.Start(localcluster.Config{Nodes: demo.Nodes})
	}
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Close()) }()
	if err := cluster.WaitReady(ctx); err != nil {
		return err
	}

	account, err := demo.Run(ctx, cluster, narration)
	if err == nil && asJSON {
		err = json.NewEncoder(cmd.OutOrStdout()).Encode(account)
	}
	switch {
	case err != nil:
		return err
	case len(account.Problems) > 0:
		return fmt.Errorf("the journals show %d problems, which is a bug in Millrace: please report it", len(account.Problems))
	case keep:
		stop, err := demo.CarryOn(ctx, cluster, narration)
		if err != nil {
			return err
		}
		defer stop()
		return keepCluster(ctx, cluster, narration)
	}
	return nil
}

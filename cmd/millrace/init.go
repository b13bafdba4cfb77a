package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/millrace-io/millrace/internal/gateway/rest"
)

// repeatOrderEvery is well within the time after which a node lets the order lapse.
const repeatOrderEvery = 200 * time.Millisecond

func init() { root.AddCommand(initCommand()) }

func initCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "init",
		Short: "Found a new cluster from nodes that are waiting for one",
		Long: `Nodes with empty disks cannot tell whether they are new, or have lost their data while the rest
of their cluster is out of reach. This tells them that they are new. Run it once, against any
of them. Nodes that listen for peers on loopback need it only if they have been wiped.

Never run it from a script that starts or restarts nodes: if a cluster exists and is out of
reach, it founds a second one. It does nothing on a node that is a member already.`,
		Args: cobra.NoArgs,
	}
	remoteCommand(cmd, func(ctx context.Context, r *remote, _ []string) error {
		founding, err := awaitFounding(ctx, r)
		if err != nil {
			return err
		}
		return r.report(founding, func(w io.Writer) { fmt.Fprintf(w, "The node is a member of cluster %s.\n", founding.Cluster) })
	})
	return cmd
}

func awaitFounding(ctx context.Context, r *remote) (rest.Founding, error) {
	for deadline := time.Now().Add(r.timeout); ; time.Sleep(repeatOrderEvery) {
		var founding rest.Founding
		if err := r.post(ctx, "/api/v1/cluster/founding", nil, &founding); err != nil || founding.Cluster != "" {
			return founding, err
		}
		if time.Now().After(deadline) {
			return founding, fmt.Errorf("the node has no cluster after %s: %s", r.timeout, founding.WaitsFor)
		}
	}
}

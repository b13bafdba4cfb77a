package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/millrace-io/millrace/internal/tools/localcluster"
)

func init() {
	cfg := localcluster.Config{Persistent: true, Ports: localcluster.WellKnownPorts()}
	var connectors connectFlags
	cmd := &cobra.Command{
		Use:   "up [-- FLAGS FOR EVERY NODE]",
		Short: "Run a cluster of node processes on this machine, until Ctrl-C",
		Long: "Run a cluster of node processes on this machine, until Ctrl-C.\n" +
			"The first node listens on the given ports of 127.0.0.1, and each further node on the next higher ones.\n" +
			"On a folder that was used before, the same cluster comes back, and a higher --nodes grows it.",
		RunE: func(cmd *cobra.Command, args []string) error {
			cfg.Flags = args
			return connectors.around(cmd, func(ctx context.Context, ready func(...string)) error { return runUp(ctx, cmd, cfg, ready) })
		},
	}
	cmd.Flags().IntVar(&cfg.Nodes, "nodes", 3, "how many nodes to run")
	cmd.Flags().StringVar(&cfg.Dir, "data", "millrace-data", "the folder for the nodes' data and logs")
	cmd.Flags().IntVar(&cfg.Ports.HTTP, "http-port", cfg.Ports.HTTP, "the first node's port for REST and the console")
	cmd.Flags().IntVar(&cfg.Ports.GRPC, "grpc-port", cfg.Ports.GRPC, "the first node's port for gRPC")
	cmd.Flags().IntVar(&cfg.Ports.Peer, "peer-port", cfg.Ports.Peer, "the first node's port for the other nodes; a --data that was used before keeps its own")
	connectors.addOptional(cmd.Flags())
	root.AddCommand(cmd)
}

func runUp(ctx context.Context, cmd *cobra.Command, cfg localcluster.Config, ready func(grpcAddresses ...string)) (err error) {
	if existing := localcluster.NodesIn(cfg.Dir); existing > 0 {
		if cmd.Flags().Changed("nodes") && cfg.Nodes < existing {
			return fmt.Errorf("%s holds a cluster of %d nodes, which can grow but not shrink: leave --nodes out, or name another --data", cfg.Dir, existing)
		}
		if !cmd.Flags().Changed("nodes") {
			cfg.Nodes = existing
		}
	}
	if err := keepPeerPort(cfg.Dir, cfg.Ports, cmd.Flags().Changed("peer-port")); err != nil {
		return err
	}
	cfg.Prepare = func(n *localcluster.Node) error {
		if os.Getenv("MILLRACE_DOCUMENTS") == "" { // A flag of the user's comes later, and so wins.
			n.Flags = append([]string{"--documents", filepath.Join(filepath.Dir(n.DataDir), "documents")}, n.Flags...)
		}
		if secrets := cmd.Flag("secrets"); secrets.Changed { // Models and connectors share the folder.
			n.Flags = append([]string{"--secrets", secrets.Value.String()}, n.Flags...)
		}
		return nil
	}
	cluster, err := localcluster.Start(cfg)
	if errors.Is(err, localcluster.ErrPortTaken) {
		return fmt.Errorf("%w; or choose other ports with --http-port, --grpc-port and --peer-port", err)
	}
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Close()) }()
	fmt.Fprintf(cmd.OutOrStdout(), "Starting %d nodes in %s.\n", cfg.Nodes, cluster.Dir)
	if err := cluster.WaitReady(ctx); err != nil {
		return err
	}
	ready(cluster.GRPCAddresses()...)
	return keepCluster(ctx, cluster, cmd.OutOrStdout())
}

// keepPeerPort notes the peer port of a new cluster in its folder, and gives an existing cluster the one
// that it had. Nodes know each other by these addresses, and on others they would wait for ever.
func keepPeerPort(dir string, ports *localcluster.Ports, given bool) error {
	if dir == "" {
		return nil // The cluster gets a temporary folder, and never comes back.
	}
	note := filepath.Join(dir, "peer-port")
	if localcluster.NodesIn(dir) == 0 {
		if err := os.MkdirAll(dir, 0o755); err != nil {
			return err
		}
		return os.WriteFile(note, fmt.Appendln(nil, ports.Peer), 0o644)
	}
	had := localcluster.WellKnownPorts().Peer
	text, err := os.ReadFile(note)
	if err == nil {
		had, err = strconv.Atoi(strings.TrimSpace(string(text)))
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("reading %s: %w", note, err)
	}
	if given && ports.Peer != had {
		return fmt.Errorf("%s holds a cluster with --peer-port %d, which cannot change: leave that flag out, or name another --data", dir, had)
	}
	ports.Peer = had
	return nil
}

// keepCluster prints the nodes' addresses, and stops the nodes when ctx ends. It keeps running when
// a node dies, because users kill nodes to try out failover.
func keepCluster(ctx context.Context, cluster *localcluster.Cluster, out io.Writer) error {
	ended := make(chan *localcluster.Node, len(cluster.Nodes))
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nNODE\tHTTP\tGRPC\tPID\tLOG")
	for _, n := range cluster.Nodes {
		fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%s\n", n.Name, n.HTTP, n.GRPC, n.PID(), n.LogFile)
		go func() {
			<-n.Exited()
			ended <- n
		}()
	}
	if err := table.Flush(); err != nil {
		return err
	}
	fmt.Fprintf(out, "\nReady. The console and the API are at http://%s/. Ctrl-C stops the cluster.\n", cluster.Nodes[0].HTTP)
	for range cluster.Nodes {
		select {
		case n := <-ended:
			fmt.Fprintln(out, n.ExitError())
		case <-ctx.Done():
			return cluster.Stop()
		}
	}
	return errors.New("every node has ended")
}

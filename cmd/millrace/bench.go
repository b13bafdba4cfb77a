package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"runtime/debug"
	"strconv"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/millrace-io/millrace/internal/platform/machine"
	"github.com/millrace-io/millrace/internal/tools/bench"
	"github.com/millrace-io/millrace/internal/tools/localcluster"
	"github.com/millrace-io/millrace/internal/tools/plot"
)

// These trade memory for fewer collections, which would show as latency. The ballast is never
// touched, and only keeps a small heap from being collected every second. It is a share of the
// machine's memory, since a large machine's generator makes garbage for many nodes.
const (
	generatorGCPercent                       = 400
	memoryPerBallast, minBallast, maxBallast = 64, 128 << 20, 1536 << 20
)

func init() {
	cmd := &cobra.Command{Use: "bench", Short: "Measure a cluster with a checked workload"}
	cmd.PersistentFlags().Bool("json", false, "write the report as JSON")
	for _, s := range bench.Scenarios {
		cmd.AddCommand(scenarioCommand(s))
	}
	cmd.AddCommand(residentsCommand(), nightCommand())
	cmd.AddCommand(&cobra.Command{
		Use:   "merge REPORT.json...",
		Short: "Make one report of those of several generators",
		Args:  cobra.MinimumNArgs(1),
		RunE:  mergeReports,
	})
	cmd.AddCommand(&cobra.Command{
		Use:   "plot REPORT.json...",
		Short: "Draw one night second by second, or runs of the main job against their nodes, as SVG",
		Args:  cobra.MinimumNArgs(1),
		RunE:  plotReports,
	})
	root.AddCommand(cmd)
}

// benchCommand returns a command with the flags that say which cluster to use, and as which generator.
func benchCommand(use, short string, cfg *bench.Config, run func(*cobra.Command) error) *cobra.Command {
	cmd := &cobra.Command{Use: use, Short: short, Args: cobra.NoArgs}
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if len(cfg.Addresses) > 0 && cmd.Flags().Changed("nodes") {
			return errors.New("give --address (or MILLRACE_ADDRESS) for a running cluster, or --nodes to start one, not both")
		}
		debug.SetGCPercent(generatorGCPercent)
		ballast := min(max(minBallast, machine.Own().Memory/memoryPerBallast), maxBallast)
		defer runtime.KeepAlive(make([]byte, ballast))
		cfg.Progress = cmd.ErrOrStderr()
		return run(cmd)
	}

	f := cmd.Flags()
	f.StringSliceVar(&cfg.Addresses, "address", nil, "HTTP addresses of nodes of a running cluster; generators that --meet with the same list share it out")
	cfg.Login.Add(f)
	f.IntVar(&cfg.Residents, "residents", 200_000, "instances for each node to load beforehand")
	f.StringVar(&cfg.Population, "population", "", "the `name` of residents that are loaded once and then serve many runs")
	cfg.Generators = 1
	f.Func("generator", "run as generator `i/n`, such as 2/4", func(text string) error {
		_, err := fmt.Sscanf(text, "%d/%d", &cfg.Generator, &cfg.Generators)
		cfg.Generator--
		return err
	})
	f.StringVar(&cfg.Meet, "meet", "", "the `host:port` at which generator 1 listens, so that all work in step and report together")
	return cmd
}

func residentsCommand() *cobra.Command {
	var cfg bench.Config
	cmd := benchCommand("residents", "Load a --population of residents, for other scenarios to find", &cfg, func(cmd *cobra.Command) error {
		return loadPopulation(cmd, cfg)
	})
	cmd.Flags().DurationVar(&cfg.Wait, "wait", 0, "load them for one season with this --wait")
	return cmd
}

func loadPopulation(cmd *cobra.Command, cfg bench.Config) error {
	report, err := bench.Load(cmd.Context(), cfg)
	if err != nil {
		return err
	}
	return writeBenchReport(cmd, report, int64(report.Wrong))
}

func scenarioCommand(s bench.Scenario) *cobra.Command {
	var cfg bench.Config
	cmd := benchCommand(s.Name, s.Summary, &cfg, func(cmd *cobra.Command) error {
		report, err := bench.Run(cmd.Context(), s, cfg)
		return writeOutcome(cmd, report, err)
	})

	f := cmd.Flags()
	addServerFlags(f, &cfg)
	f.StringVar(&cfg.Protocol, "protocol", bench.Stream, "stream (gRPC, with the Go client), rest, or zeebe (gRPC, as Camunda's clients call it)")
	f.Float64Var(&cfg.Rate, "rate", 0, "arrivals a second, from all generators together (default: search for the score)")
	f.Float64Var(&cfg.Guess, "guess", 0, "a rate near the score's, which shortens the search")
	f.BoolVar(&cfg.Capacity, "capacity", false, "leave the limit on the p99 out, so that a search finds the capacity instead of the score")
	f.DurationVar(&cfg.Duration, "duration", s.Duration, "how long the rate is held")
	f.DurationVar(&cfg.WorkTime, "work-time", 0, "how long a worker takes for each job of a measured instance")
	f.Uint64Var(&cfg.Seed, "seed", 1, "decides the arrivals, ports and variables")
	f.TimeVar(&cfg.StartAt, "start-at", time.Time{}, []string{time.RFC3339}, "when the clock starts, in RFC 3339 (default: after loading)")
	if s.Name == bench.Season {
		f.DurationVar(&cfg.Wait, "wait", bench.SeasonWait, "how long each step waits, which must also be the retention and the dedup window of a cluster at --address; only the default gives a score")
		cfg.Residents = bench.SeasonResidents
		f.Lookup("residents").DefValue = strconv.Itoa(cfg.Residents)
	}
	if s.Name == bench.Faults {
		f.StringSliceVar(&cfg.Faults, "faults", bench.FaultNames(), "the faults, in their order")
	}
	if s.Timers > 0 {
		f.IntVar(&cfg.Timers, "timers", s.Timers, "how many timers are due at once")
	}
	if s.Payload > 0 {
		f.IntVar(&cfg.Payload, "payload", s.Payload, "how many `bytes` of variables each instance starts with")
	}
	if s.Subscribers > 0 {
		f.IntVar(&cfg.Subscribers, "subscribers", s.Subscribers, "how many shipments wait for a signal")
	}
	return cmd
}

// addServerFlags adds those that describe a running cluster, or say which one to start.
func addServerFlags(f *pflag.FlagSet, cfg *bench.Config) {
	f.DurationVar(&cfg.ClockSkew, "clock-skew", 0, "how far the clocks of the nodes at --address may be ahead of this machine's, beyond 50ms")
	f.IntVar(&cfg.ServerCores, "server-cores", 0, "how many cores run that cluster's nodes, for the score")
	f.BoolVar(&cfg.NoSteering, "no-steering", false, "choose nodes at random, and not by their latency as the Go client does")
	f.IntVar(&cfg.Connections, "connections", 0, "how many connections to open to each node (default: one for every four of its cores)")
	f.IntVar(&cfg.Nodes, "nodes", 3, "how many nodes to start, without --address")
	f.StringVar(&cfg.Dir, "data", "", "an empty folder in which to keep the nodes' data and logs (default: a temporary one)")
	f.StringVar(&cfg.Binary, "binary", "", "the `file` of another build for the nodes to run, to compare it")
	f.BoolVar(&cfg.Secure, "secure", false, "give the nodes TLS, mutual TLS and tokens")
	f.IntVar(&cfg.NodeCores, "node-cores", 1, "how many cores to give each of those nodes")
	f.BoolVar(&cfg.Unpinned, "unpinned", false, "let the nodes share the cores, instead of giving each its own")
	f.Func("cpus", "a `list` of the cores that they and the generator may use, such as 0-7,12 (default: all)", func(list string) (err error) {
		cfg.CPUs, err = localcluster.ParseCPUs(list)
		return err
	})
}

func readReports(files []string) ([]*bench.Report, error) {
	reports := make([]*bench.Report, len(files))
	for i, file := range files {
		content, err := os.ReadFile(file)
		if err != nil {
			return nil, err
		}
		reports[i] = &bench.Report{}
		if err := json.Unmarshal(content, reports[i]); err != nil {
			return nil, fmt.Errorf("%s is not what bench --json writes: %w", file, err)
		}
	}
	return reports, nil
}

func plotReports(cmd *cobra.Command, files []string) error {
	reports, err := readReports(files)
	if err != nil {
		return err
	}
	if len(reports) == 1 && reports[0].NightFigures != nil {
		return plot.Night(cmd.OutOrStdout(), reports[0])
	}
	return plot.Scaling(cmd.OutOrStdout(), reports)
}

func mergeReports(cmd *cobra.Command, files []string) error {
	parts, err := readReports(files)
	if err != nil {
		return err
	}
	merged, err := bench.Merge(parts)
	if err != nil {
		return err
	}
	return writeBenchReport(cmd, merged, merged.Wrong)
}

// writeOutcome writes the report even of a run that failed, since it may have been costly.
func writeOutcome(cmd *cobra.Command, report *bench.Report, failure error) error {
	if report == nil {
		return failure
	}
	return errors.Join(failure, writeBenchReport(cmd, report, report.Wrong))
}

func writeBenchReport(cmd *cobra.Command, report interface{ Print(io.Writer) error }, wrong int64) (err error) {
	if asJSON, _ := cmd.Flags().GetBool("json"); asJSON {
		encoder := json.NewEncoder(cmd.OutOrStdout())
		encoder.SetIndent("", "  ")
		err = encoder.Encode(report)
	} else {
		err = report.Print(cmd.OutOrStdout())
	}
	if err == nil && wrong > 0 {
		err = fmt.Errorf("%d answers were wrong, so the run does not count", wrong)
	}
	return err
}

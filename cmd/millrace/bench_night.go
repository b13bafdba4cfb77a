package main

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/millrace-io/millrace/internal/tools/bench"
)

func nightCommand() *cobra.Command {
	reporting := func(measure func(context.Context, bench.Config) (*bench.Report, error)) func(*cobra.Command, bench.Config) error {
		return func(cmd *cobra.Command, cfg bench.Config) error {
			report, err := measure(cmd.Context(), cfg)
			return writeOutcome(cmd, report, err)
		}
	}
	cmd := nightPhase("night", bench.NightScenario.Summary, reporting(bench.WholeNight))
	cmd.Long = `Night loads a population, restarts the nodes cold, and carries shipments while a
storm of timers, a port's closure and a loss of power come in the same second.
Its two subcommands do the same in steps, and take the same flags. By default
each node gets its share of Kestrel's night on 400. docs/benchmarks.md has the details.`
	cmd.Example = `  millrace bench night --nodes 3 --residents 20000 --duration 30s
  millrace bench night --address "$all" --restart-command ./restart-all --power-loss-command './power-off 7'`
	cmd.AddCommand(
		nightPhase("load", "Load a --population with the timers and subscribers of its nights", loadPopulation),
		nightPhase("run", "Run and check the night that is due --at, on a loaded --population", reporting(bench.RunNight)))
	return cmd
}

// nightPhase gives every phase all the flags, so that one line serves for each.
func nightPhase(use, short string, run func(*cobra.Command, bench.Config) error) *cobra.Command {
	night := &bench.NightConfig{}
	cfg := bench.Config{Protocol: bench.Stream, Night: night}
	cmd := benchCommand(use, short, &cfg, func(cmd *cobra.Command) error { return run(cmd, cfg) })
	f := cmd.Flags()
	addServerFlags(f, &cfg)
	f.Float64Var(&cfg.Rate, "rate", 0, "shipments a second, from all generators together (default: 25 for each node)")
	f.Float64Var(&night.CustomsRate, "customs-rate", 0, "messages a second to residents (default: the --rate)")
	f.IntVar(&cfg.Timers, "timers", 0, "how many timers are due at once (default: 5,000 for each node)")
	f.IntVar(&cfg.Subscribers, "subscribers", 0, "how many shipments wait for the closure (default: 1,250 for each node)")
	f.DurationVar(&cfg.Duration, "duration", bench.NightScenario.Duration, "how long the shipments run, a third of it before the timers are due")
	f.Uint64Var(&cfg.Seed, "seed", 1, "decides the shipments' arrivals, ports and variables")
	f.TimeVar(&night.At, "at", time.Time{}, []string{time.RFC3339}, "when the timers are due, in RFC 3339 (default: chosen while loading)")
	f.DurationVar(&night.RestartTime, "restart-time", 30*time.Second, "how long to allow for the restart, when --at is chosen")
	f.IntVar(&night.Nights, "nights", 1, "how many nights to load, so that one can be run again without loading")
	f.DurationVar(&night.Every, "every", 10*time.Minute, "the time from one of those nights to the next")
	f.DurationVar(&night.Failover, "failover", 5*time.Second, "how long after the loss of power the requests are not judged")
	f.StringVar(&night.RestartCommand, "restart-command", "", "a shell `command` that restarts all nodes and drops their page caches")
	f.StringVar(&night.PowerLossCommand, "power-loss-command", "", "a shell `command` that cuts one machine's power, run when the timers are due")
	return cmd
}

package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/millrace-io/millrace/internal/tools/verify"
	"github.com/millrace-io/millrace/internal/tools/verify/faults"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
	"github.com/millrace-io/millrace/internal/tools/verify/workload"
)

func init() { root.AddCommand(verifyCommand()) }

type verifyOptions struct {
	verify.Config
	faultKinds, episodes []string
	schedule             string
	recheck, faultLog    string
	json, recordOnly     bool
}

func verifyCommand() *cobra.Command {
	var o verifyOptions
	cmd := &cobra.Command{
		Use:   "verify",
		Short: "Run load under faults, record it, and check the record against the promises",
		Long: `Verify starts a cluster on this machine, or uses the one at --address, and plays
many clients against it while nodes crash, links break, disks go bad and clocks
jump. It then checks what the clients saw against each promise of the contract.
docs/verify.md has the details.`,
		Example: `  millrace verify --duration 5m --seed 7
  millrace verify --schedule aimed
  millrace verify --address a:8080,b:8080,c:8080 --data run --record-only
  millrace verify --check run/record.jsonl --fault-log faults.jsonl`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return o.run(cmd) },
	}
	for _, kind := range faults.Kinds() {
		o.faultKinds = append(o.faultKinds, string(kind))
	}
	flags := cmd.Flags()
	flags.IntVar(&o.Nodes, "nodes", 5, "how many nodes to start")
	flags.StringSliceVar(&o.Addresses, "address", nil, "HTTP addresses of a running cluster to use instead, whose faults come from outside")
	flags.DurationVar(&o.Duration, "duration", 2*time.Minute, "how long to apply load and faults")
	flags.Float64Var(&o.Rate, "rate", 30, "stories begun each second; a story is about two instances and eight writes")
	flags.Uint64Var(&o.Seed, "seed", 0, "fixes the faults and the clients' choices (default: a random one)")
	flags.StringSliceVar(&o.faultKinds, "faults", o.faultKinds, "the kinds of fault to inject into the nodes started")
	flags.StringVar(&o.schedule, "schedule", "random", "random deals rounds of --faults; aimed plays each of --episodes, and again while --duration lasts; floods does the same with overloads by a neighbour")
	flags.StringSliceVar(&o.episodes, "episodes", nil, fmt.Sprintf("some of the episodes %v of the aimed schedule, or of the floods %v (default: all)", faults.Episodes(), workload.FloodShapes()))
	flags.BoolVar(&o.Arbiters, "arbiters", false, "start the nodes with --arbiter also (default: with every third seed of the random schedule, unless --node-binary is set)")
	flags.StringVar(&o.Binary, "node-binary", "", "the millrace `file` that the nodes run (default: this one)")
	flags.StringVar(&o.Dir, "data", "", "a new folder for the record and the nodes' logs and data (default: a temporary one, kept only after a failure)")
	flags.DurationVar(&o.Skew, "clock-skew", 0, "how far the clocks of the nodes at --address may be from this machine's")
	flags.BoolVar(&o.OwnOnly, "own-only", false, "read only this run's instances and their events, and leave the views alone, for a cluster that holds very many others")
	flags.BoolVar(&o.recordOnly, "record-only", false, "leave the record in --data, to be checked once the fault log is at hand")
	flags.StringVar(&o.recheck, "check", "", "check this record instead of making one")
	flags.StringVar(&o.faultLog, "fault-log", "", "JSON lines that describe the faults from outside; read after the run")
	flags.BoolVar(&o.json, "json", false, "write the report as JSON")
	return cmd
}

func (o *verifyOptions) run(cmd *cobra.Command) (err error) {
	if o.recheck != "" {
		return o.check(cmd, o.recheck)
	}
	if err := o.complete(cmd); err != nil {
		return err
	}
	temporary := o.Dir == ""
	if temporary {
		o.Dir, err = os.MkdirTemp("", "millrace-verify-")
	} else {
		err = os.MkdirAll(o.Dir, 0o755)
	}
	if err != nil {
		return err
	}
	err = verify.Record(cmd.Context(), o.Config)
	if err == nil && !o.recordOnly {
		err = o.check(cmd, filepath.Join(o.Dir, verify.RecordFile))
	}
	if err != nil {
		return fmt.Errorf("%w\nthe seed was %d; the record and any logs are in %s", err, o.Seed, o.Dir)
	}
	if temporary {
		return os.RemoveAll(o.Dir)
	}
	return nil
}

// complete validates the flags of a run and fills in what follows from them.
func (o *verifyOptions) complete(cmd *cobra.Command) error {
	switch {
	case o.Nodes < 3:
		return errors.New("no fault can be survived with fewer than 3 nodes: raise --nodes")
	case o.Rate <= 0:
		return errors.New("--rate must be above zero")
	case o.recordOnly && o.Dir == "":
		return errors.New("--record-only needs a place for the record: add --data")
	}
	for _, kind := range o.faultKinds {
		if !slices.Contains(faults.Kinds(), record.Kind(kind)) {
			return fmt.Errorf("--faults: %q is not one of %v", kind, faults.Kinds())
		}
		o.Faults = append(o.Faults, record.Kind(kind))
	}
	if err := o.chooseSchedule(cmd); err != nil {
		return err
	}
	if !cmd.Flags().Changed("seed") {
		o.Seed = uint64(rand.Uint32())
	}
	if !cmd.Flags().Changed("arbiters") {
		o.Arbiters = o.Seed%3 == 0 && o.schedule == "random" && o.Binary == ""
	}
	o.Progress = cmd.ErrOrStderr()
	return nil
}

func (o *verifyOptions) chooseSchedule(cmd *cobra.Command) (err error) {
	switch {
	case o.schedule == "random" && cmd.Flags().Changed("episodes"):
		return errors.New("--episodes needs --schedule aimed or floods")
	case o.schedule == "random":
	case o.schedule == "floods":
		o.OwnOnly = true
		o.Floods, err = o.chooseEpisodes(cmd, workload.FloodShapes())
	case o.schedule != "aimed":
		return fmt.Errorf("--schedule is random, aimed or floods, not %q", o.schedule)
	case len(o.Addresses) > 0:
		return errors.New("the aimed schedule must own its nodes: leave out --address")
	default:
		o.Episodes, err = o.chooseEpisodes(cmd, faults.Episodes())
	}
	return err
}

// chooseEpisodes returns those of a schedule's episodes that --episodes names, or else all.
func (o *verifyOptions) chooseEpisodes(cmd *cobra.Command, all []string) ([]string, error) {
	if !cmd.Flags().Changed("episodes") {
		return all, nil
	}
	if len(o.episodes) == 0 {
		return nil, fmt.Errorf("--episodes: name some of %v", all)
	}
	for _, name := range o.episodes {
		if !slices.Contains(all, name) {
			return nil, fmt.Errorf("--episodes: %q is not one of %v", name, all)
		}
	}
	return o.episodes, nil
}

func (o *verifyOptions) check(cmd *cobra.Command, recordFile string) error {
	report, err := verify.Check(recordFile, o.faultLog)
	if err != nil {
		return err
	}
	if o.json {
		err = json.NewEncoder(cmd.OutOrStdout()).Encode(report)
	} else {
		_, err = fmt.Fprint(cmd.OutOrStdout(), report)
	}
	return errors.Join(err, report.Err())
}

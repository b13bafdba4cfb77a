// Package verify runs load against a cluster under faults, records what its
// clients send and receive, and checks that record against the contract.
//
// It treats the engine as a black box. Package workload plays the clients,
// faults harms a local cluster, record is the file between them and check
// judges it.
package verify

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/millrace-io/millrace/internal/tools/localcluster"
	"github.com/millrace-io/millrace/internal/tools/verify/check"
	"github.com/millrace-io/millrace/internal/tools/verify/faults"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
	"github.com/millrace-io/millrace/internal/tools/verify/workload"
)

// RecordFile is the name of the record in a run's folder.
const RecordFile = "record.jsonl"

const foundingLimit = time.Minute

// Config describes a run.
type Config struct {
	// Addresses are those of a running cluster, whose faults come from outside.
	// Without any, Nodes processes of Binary are started and given Faults.
	Addresses []string
	Nodes     int
	Binary    string
	Faults    []record.Kind
	// Arbiters has those nodes be arbiters too.
	Arbiters bool
	// Episodes names aimed episodes, which then take the place of the random Faults.
	// Each is played at least once, even if that takes longer than Duration.
	Episodes []string
	// Floods names shapes in which a neighbour overloads the cluster, in the place of any faults. They need OwnOnly.
	Floods []string
	// OwnOnly keeps the run from reading or disturbing other instances, of which there may be very many.
	OwnOnly bool
	// Skew is how far the nodes' right clocks may be from this machine's.
	Skew time.Duration

	// Dir takes the record, and the logs and data of local nodes.
	Dir      string
	Duration time.Duration
	// Rate is the number of stories begun each second; one has about six writes.
	Rate     float64
	Seed     uint64
	Progress io.Writer
}

// Record makes a run and leaves its record in cfg.Dir.
func Record(ctx context.Context, cfg Config) (err error) {
	file, err := os.OpenFile(filepath.Join(cfg.Dir, RecordFile), os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o644)
	if err != nil {
		return fmt.Errorf("give each run a folder of its own: %w", err)
	}
	log := record.NewWriter(file)
	defer func() { err = errors.Join(err, log.Flush(), file.Close()) }()
	log.Write(record.Entry{Run: &record.Run{Seed: cfg.Seed, Began: record.Now(), Skew: cfg.Skew}})
	var watcher sync.WaitGroup
	defer watcher.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	watcher.Go(func() { log.WatchClock(ctx) })
	if len(cfg.Addresses) > 0 {
		return drive(ctx, cfg, log, nil)
	}
	return driveLocal(ctx, cfg, log)
}

// driveLocal starts a cluster, and watches it and its machine during the run.
func driveLocal(ctx context.Context, cfg Config, log *record.Writer) (err error) {
	cluster := localcluster.Config{Nodes: cfg.Nodes, Binary: cfg.Binary, Dir: cfg.Dir}
	if cfg.Arbiters {
		cluster.Flags = []string{"--arbiter", "also"}
	}
	injector, err := faults.Start(cluster, len(cfg.Episodes) > 0, log)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, injector.Close()) }()
	founding, cancel := context.WithTimeout(ctx, foundingLimit)
	defer cancel()
	if err := injector.Cluster.WaitReady(founding); err != nil {
		return err
	}
	var watchers errgroup.Group
	defer func() { err = errors.Join(err, watchers.Wait()) }()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	watchers.Go(func() error { return injector.WatchDisk(ctx) })
	watchers.Go(func() error { return injector.WatchRecorder(ctx) })
	watchers.Go(func() error {
		injector.Supervise(ctx)
		return nil
	})
	cfg.Addresses = injector.Cluster.HTTPAddresses()
	return drive(ctx, cfg, log, injector)
}

// drive runs the workload, and the injector if there is one.
func drive(ctx context.Context, cfg Config, log *record.Writer, injector *faults.Injector) (err error) {
	load := workload.New(ctx, cfg.Addresses, cfg.Seed, cfg.OwnOnly, log)
	defer load.Close()
	if err := load.Prepare(); err != nil {
		return err
	}
	fmt.Fprintf(cfg.Progress, "%s running for %s against %v with seed %d, recording in %s\n", record.Now(), cfg.Duration, cfg.Addresses, cfg.Seed, cfg.Dir)
	aimed := injector != nil && len(cfg.Episodes) > 0
	until := time.Now().Add(cfg.Duration)
	running, stop := context.WithCancel(ctx)
	defer stop()
	if !aimed && len(cfg.Floods) == 0 {
		defer time.AfterFunc(cfg.Duration, stop).Stop()
	}
	progress := func(f *record.Fault) { fmt.Fprintln(cfg.Progress, f) }
	var injecting sync.WaitGroup
	switch {
	case len(cfg.Floods) > 0:
		injecting.Go(func() {
			defer stop()
			err = load.Aim(running).Flood(until, cfg.Floods, progress)
		})
	case aimed:
		injecting.Go(func() {
			defer stop()
			err = injector.Aim(running, until, cfg.Seed, cfg.Episodes, load.Aim(running), progress)
		})
	case injector != nil && len(cfg.Faults) > 0:
		injecting.Go(func() {
			defer stop()
			err = injector.Run(running, cfg.Seed, cfg.Faults, load, progress)
		})
	}
	load.Run(running, cfg.Rate)
	stop()
	injecting.Wait()
	if err != nil {
		return fmt.Errorf("inject a fault: %w", err)
	}
	fmt.Fprintf(cfg.Progress, "%s letting the cluster come to rest, then reading everything back\n", record.Now())
	return load.Finish()
}

// Check judges the record in a file. A fault log is optional.
func Check(recordFile, faultLog string) (*check.Report, error) {
	file, err := os.Open(recordFile)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	r, err := record.Load(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", recordFile, err)
	}
	if faultLog != "" {
		log, err := os.Open(faultLog)
		if err != nil {
			return nil, err
		}
		defer log.Close()
		if err := r.AddFaults(log); err != nil {
			return nil, fmt.Errorf("%s: %w", faultLog, err)
		}
	}
	return check.Check(r), nil
}

package faults

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/millrace-io/millrace/internal/platform/nap"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// The machine under a local cluster has faults of its own. Its one disk can stall, which is a crawling disk
// for every replica at once, and the recorder can go unscheduled. Neither is guessed from how the nodes
// behaved. Each is measured by a probe outside them, and recorded for just as long as it lasted.

const (
	// probeEvery is the pause between two attempts of a probe.
	probeEvery = 100 * time.Millisecond
	// leastStall is the shortest stall that is recorded. The nodes must keep their promises through shorter ones.
	leastStall = time.Second
	// sumSyncsOver is the time that one record.Syncs covers.
	sumSyncsOver = 5 * time.Second
	// probeFile lies beside the nodes' data folders.
	probeFile = "disk-probe"
)

// WatchDisk records the sync times and the stalls of the nodes' file system until ctx ends.
func (in *Injector) WatchDisk(ctx context.Context) error {
	file, err := os.Create(filepath.Join(in.Cluster.Dir, probeFile))
	if err != nil {
		return err
	}
	defer file.Close()
	return in.watch(ctx, record.DiskStall, probeEvery, in.timingSyncs(func() error {
		_, err := file.WriteString(".")
		return errors.Join(err, file.Sync())
	}))
}

// timingSyncs records how long the calls of sync take, since a disk can hold all nodes up without a single stall.
func (in *Injector) timingSyncs(sync func() error) func() error {
	sum := record.Syncs{From: record.Now()}
	return func() error {
		began := time.Now()
		err := sync()
		took := time.Since(began)
		sum = record.Syncs{From: sum.From, Until: record.Now(), Count: sum.Count + 1, Total: sum.Total + took, Longest: max(sum.Longest, took)}
		if sum.Until.Sub(sum.From) >= sumSyncsOver {
			in.log.Write(record.Entry{Syncs: &sum})
			sum = record.Syncs{From: sum.Until}
		}
		return err
	}
}

// WatchRecorder records the times at which this process did not run, until ctx ends. The nodes' links
// lead through it, and it cannot see an answer come meanwhile.
func (in *Injector) WatchRecorder(ctx context.Context) error {
	return in.watch(ctx, record.RecorderStall, 0, func() error {
		time.Sleep(probeEvery)
		return nil
	})
}

// watch repeats an attempt, and records a stall for each that takes leastStall or longer.
func (in *Injector) watch(ctx context.Context, kind record.Kind, pause time.Duration, attempt func() error) error {
	for ctx.Err() == nil {
		began := record.Now()
		if err := attempt(); err != nil {
			return err
		}
		if ended := record.Now(); ended.Sub(began) >= leastStall {
			in.log.Write(record.Entry{Fault: &record.Fault{From: began.UTC(), Until: ended.UTC(), Kind: kind}})
		}
		nap.For(ctx, pause)
	}
	return nil
}

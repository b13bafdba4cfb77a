// Package replay gives the recorded inputs of instances to a candidate's models and decisions, and reports what would have
// gone differently. It runs them on package process, in memory, and only ever reads from its source.
//
// Each call hierarchy is run twice. The baseline uses the recorded models, and must reproduce the journals. The candidate
// is then compared with the baseline, up to the first thing that differs or that the record cannot tell.
package replay

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"math"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/millrace-io/millrace/internal/model/variables"
)

// ErrUnreadable is a source's error for what is gone, or hidden from its reader. The instance is then undecided.
var ErrUnreadable = errors.New("a part of its history is no longer kept, or may not be read")

// A Source has recorded history. Its methods are called on many goroutines.
type Source interface {
	// Roots yields the instances at the top of the selected call hierarchies, once each. Only their keys have to be set.
	Roots(ctx context.Context) iter.Seq2[*Instance, error]
	// Read completes a root and all below it.
	Read(ctx context.Context, root *Instance) error
	// File returns the XML of a process definition or a decision.
	File(ctx context.Context, key uint64, isDMN bool) ([]byte, error)
}

// Config describes a replay.
type Config struct {
	Candidate *Candidate
	// Stubs has a JSON object as the result of each task that lacks a recorded one, by element id. With null instead,
	// a task, message or signal of which the record cannot tell never ends or comes.
	Stubs map[string][]byte
	// Sample is the share to replay, from 0 to 1. A hash of their keys chooses the instances, so a repeat takes the same.
	Sample float64
	// Examples is how many a group keeps, or zero for all.
	Examples int
	// Parallel is how many instances are read and run at once.
	Parallel int
	// Now is a time before any journal is read. The candidate's timers fire up to it.
	Now time.Time
	// Progress, if set, is told the count after each instance, on one goroutine at a time.
	Progress func(replayed int)
}

// Run replays what a source has. It fails rather than report on a part of that.
func Run(ctx context.Context, source Source, c Config) (*Report, error) {
	stubs, err := c.normalizedStubs()
	if err != nil {
		return nil, err
	}
	c.Stubs = stubs
	report := &Report{Groups: []*Group{}, byFinding: map[Finding]*Group{}, files: map[string]*file{}}
	var mutex sync.Mutex
	recorded := &library{source: source}
	group, ctx := errgroup.WithContext(ctx)
	roots := make(chan *Instance, 2000) // The next page of a search is read while this one is replayed.
	group.Go(func() error {
		defer close(roots)
		return c.choose(ctx, source, roots)
	})
	for range max(1, c.Parallel) {
		group.Go(func() error {
			for root := range roots {
				f, isAffected, err := c.judge(ctx, recorded, root)
				if errors.Is(err, ErrUnreadable) {
					f = undecided(root.ProcessID, "", ErrUnreadable.Error())
				} else if err != nil {
					return fmt.Errorf("instance %d: %w", root.Key, err)
				}
				mutex.Lock()
				report.add(f, Example{root.BusinessID, root.Key}, c.Examples)
				if f == nil && !isAffected {
					report.Unaffected++
				}
				if c.Progress != nil {
					c.Progress(report.Replayed)
				}
				mutex.Unlock()
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	report.sort()
	for _, g := range report.Groups {
		if f := cmp.Or(c.Candidate.processes[g.Process], recorded.newest(g.Process)); f != nil {
			report.files[g.Process] = f
		}
	}
	return report, nil
}

// normalizedStubs has nil for null, and an empty slice for an empty object.
func (c *Config) normalizedStubs() (map[string][]byte, error) {
	stubs := map[string][]byte{}
	for element, text := range c.Stubs {
		if !c.Candidate.has(element) {
			return nil, fmt.Errorf("the stub for %q matches no element of the candidate", element)
		}
		stubs[element] = nil
		if string(text) == "null" {
			continue
		}
		doc, err := variables.Normalize(text)
		if err != nil {
			return nil, fmt.Errorf("the stub for %q must be a JSON object or null: %w", element, err)
		}
		stubs[element] = append([]byte{}, doc...)
	}
	return stubs, nil
}

func (c *Config) choose(ctx context.Context, source Source, chosen chan<- *Instance) error {
	for root, err := range source.Roots(ctx) {
		if err != nil {
			return err
		}
		if c.Sample < 1 && !isSampled(root.Key, c.Sample) {
			continue
		}
		select {
		case chosen <- root:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func isSampled(key uint64, share float64) bool {
	hash := sha256.Sum256(binary.BigEndian.AppendUint64(nil, key))
	return float64(binary.BigEndian.Uint64(hash[:])) < share*math.MaxUint64
}

// judge returns nil for an instance that the candidate runs in the same way.
func (c *Config) judge(ctx context.Context, recorded *library, root *Instance) (_ *Finding, isAffected bool, _ error) {
	if err := recorded.source.Read(ctx, root); err != nil {
		return nil, false, err
	}
	rec, f := prepare(root)
	if f != nil {
		return f, false, nil
	}
	files, err := recorded.filesOf(ctx, rec)
	if err != nil {
		return nil, false, err
	}
	baseline, f := runBaseline(rec, files)
	if f != nil {
		return f, false, nil
	}
	f, isAffected = compare(baseline, c.Candidate, c.Stubs, c.Now.UnixMilli())
	return f, isAffected, nil
}

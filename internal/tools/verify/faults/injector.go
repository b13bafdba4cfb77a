// Package faults runs a local cluster and does it harm, writing each fault to
// the record.
package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/millrace-io/millrace/internal/platform/nap"
	"github.com/millrace-io/millrace/internal/tools/localcluster"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// zones is such that, of five nodes, two share a zone and no node must hold every shard.
const zones = 4

// An Injector owns a cluster whose peer traffic and clocks it controls.
type Injector struct {
	Cluster *localcluster.Cluster
	network *network
	log     *record.Writer

	// mu orders the supervision of nodes with the faults that end them.
	mu sync.Mutex
	// down holds the nodes that a fault has ended, and all once Close is called.
	down map[*localcluster.Node]bool
}

// Start launches the cluster; see localcluster.Start. aimed says that it is for Aim, and not for Run.
func Start(cfg localcluster.Config, aimed bool, log *record.Writer) (_ *Injector, err error) {
	in := &Injector{network: newNetwork(), log: log, down: map[*localcluster.Node]bool{}}
	cfg.Spares = spareNodes
	cfg.Flags = append(cfg.Flags, "--replace-after", replaceAfter.String())
	cfg.Prepare = func(n *localcluster.Node) (err error) {
		if aimed {
			n.Env = append(n.Env, aimedVariables(n)...)
		}
		n.Flags = append(n.Flags, "--test-clock-file", clockFile(n), "--zone", fmt.Sprint("zone-", n.Index%zones+1))
		n.Advertise, err = in.network.front(n.Index, n.Host, n.Peer)
		return errors.Join(err, setClock(n, 0))
	}
	in.Cluster, err = localcluster.Start(cfg)
	if err != nil {
		in.network.close()
		return nil, err
	}
	return in, nil
}

// Close kills the nodes.
func (in *Injector) Close() error {
	in.mu.Lock()
	defer in.mu.Unlock()
	for _, n := range in.Cluster.Nodes {
		in.down[n] = true
	}
	in.network.close()
	in.recordAlarms()
	return in.Cluster.Close()
}

func clockFile(n *localcluster.Node) string { return n.DataDir + ".clock" }

// setClock renames the file into place, so that the node never reads half of it.
func setClock(n *localcluster.Node, offset time.Duration) error {
	next := clockFile(n) + ".next"
	if err := os.WriteFile(next, []byte(offset.String()), 0o644); err != nil {
		return err
	}
	return os.Rename(next, clockFile(n))
}

// Supervise records and restarts each node that ends by itself, until ctx ends.
func (in *Injector) Supervise(ctx context.Context) {
	const interval = 250 * time.Millisecond
	for nap.For(ctx, interval) {
		in.mu.Lock()
		for _, n := range in.Cluster.Nodes {
			if in.down[n] || n.PID() != 0 {
				continue
			}
			exit := record.Fault{From: record.Now().Add(-interval).UTC(), Kind: record.Exit, Nodes: []string{n.HTTP}}
			exit.Effect = errors.Join(n.ExitError(), n.Start()).Error()
			exit.Until = record.Now().UTC()
			in.log.Write(record.Entry{Fault: &exit})
		}
		in.mu.Unlock()
	}
}

// An Observer is the injector's only knowledge of the engine's state.
type Observer interface {
	Layout() *record.Layout
	// AwaitReady reports whether all nodes became ready.
	AwaitReady(context.Context) bool
	// Welcome adds a node that has joined to those.
	Welcome(address string)
}

// Run injects rounds of faults of the given kinds until ctx ends or a node fails
// to recover, and returns with all healed. The seed fixes their order, timing
// and victims, apart from who leads a shard.
func (in *Injector) Run(ctx context.Context, seed uint64, kinds []record.Kind, observer Observer, progress func(*record.Fault)) error {
	random := rand.New(rand.NewPCG(seed, 2))
	deck := newDeck(kinds, random)
	for nap.For(ctx, between(random, 2*time.Second, 12*time.Second)) {
		round := deck.deal()
		// A second bad disk before the first has healed could be a majority.
		if slices.ContainsFunc(round, func(p plan) bool { return p.kind.BadDisk() }) && !observer.AwaitReady(ctx) {
			return nil
		}
		var group errgroup.Group
		var strikes []*strike
		for _, p := range round {
			s := &strike{in, ctx, rand.New(rand.NewPCG(random.Uint64(), 0)), p, observer.Layout(), slices.Clone(in.Cluster.Nodes), observer, progress}
			strikes = append(strikes, s)
		}
		for i, s := range strikes {
			group.Go(func() error {
				if i > 0 {
					s.hold(0, 3*time.Second)
				}
				return s.plan.inject(s)
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
	}
	return nil
}

func between(random *rand.Rand, least, most time.Duration) time.Duration {
	return least + time.Duration(random.Int64N(int64(most-least)+1))
}

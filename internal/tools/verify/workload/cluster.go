package workload

import (
	"context"
	"fmt"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/millrace-io/millrace/internal/platform/nap"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

const (
	layoutInterval = 200 * time.Millisecond
	// recoveryLimit is twice the longest grace period of the contract.
	recoveryLimit = 2 * time.Minute
)

// describe asks one node for the cluster's layout, and for its own id.
func (w *Workload) describe(ctx context.Context, to node) (*record.Layout, int, error) {
	ctx, cancel := context.WithTimeout(ctx, w.describeTimeout())
	defer cancel()
	var answer struct {
		record.Layout
		Self int
	}
	if reply := w.exchange(ctx, to, get("/api/v1/cluster"), &answer); !reply.OK() {
		return nil, 0, fmt.Errorf("%s does not describe its cluster: %s", to.dial, reply.Exchange)
	}
	return &answer.Layout, answer.Self, nil
}

// describeTimeout is a second, and longer for a cluster that may have over a hundred nodes to survey.
func (w *Workload) describeTimeout() time.Duration {
	const perNode, beforeKnown = 10 * time.Millisecond, 10 * time.Second
	if layout := w.Layout(); layout != nil {
		return max(time.Second, time.Duration(len(layout.Nodes))*perNode)
	}
	return beforeKnown
}

// meet learns under which address the cluster lists each node.
func (w *Workload) meet(ctx context.Context) error {
	for i, n := range w.nodes {
		layout, self, err := w.describe(ctx, n)
		if err != nil {
			return err
		}
		w.nodes[i].name = layout.Address(self)
		w.noteLayout(layout)
	}
	return nil
}

// watchLayout records each change of layout or leader.
func (a *actor) watchLayout() {
	for nap.For(a.ctx, layoutInterval) {
		if layout, _, err := a.describe(a.ctx, a.anyNode()); err == nil && len(layout.Shards) > 0 {
			a.noteLayout(layout)
		}
	}
}

func (w *Workload) noteLayout(layout *record.Layout) {
	if old := w.layout.Load(); old != nil {
		layout.At = old.At
		if reflect.DeepEqual(old, layout) {
			return
		}
	}
	layout.At = record.Now()
	w.layout.Store(layout)
	w.log.Write(record.Entry{Layout: layout})
}

// Layout returns the latest layout seen.
func (w *Workload) Layout() *record.Layout { return w.layout.Load() }

// mayHold reports whether a shard may be key's: it is, or it has ended or only just begun.
func (w *Workload) mayHold(shard int, key record.Key) bool {
	return !slices.ContainsFunc(w.Layout().Shards, func(s record.Shard) bool { return s.ID == shard && (key < s.FirstKey || s.LastKey < key) })
}

// AwaitReady waits for every node's /readyz and records how that went. It must
// be called with no fault in force, because running out of time is a violation.
func (w *Workload) AwaitReady(ctx context.Context) bool {
	all := slices.Concat(w.nodes, w.joined)
	return len(w.readyNodes(ctx, all)) == len(all)
}

// Welcome has the clients use a node that has joined, and AwaitReady wait for it too.
// The two must not be called at once.
func (w *Workload) Welcome(address string) {
	n := node{dial: address, name: address}
	ctx := w.director.ctx
	w.joined = append(w.joined, n)
	w.working.Go(func() {
		for !w.exchange(ctx, n, get("/readyz"), nil).OK() && nap.For(ctx, layoutInterval) {
		}
		w.mu.Lock()
		defer w.mu.Unlock()
		endpoints := append(slices.Clone(*w.endpoints.Load()), n)
		w.endpoints.Store(&endpoints)
	})
}

// awaitRest waits for the shards to stop moving, so that each can be asked for its instances.
// A node that is ready and has been given up is about to take its share again.
func (w *Workload) awaitRest(ctx context.Context, ready []node) {
	ctx, cancel := context.WithTimeout(ctx, recoveryLimit)
	defer cancel()
	restless := func(n node) bool {
		layout, self, err := w.describe(ctx, n)
		if err != nil {
			return true
		}
		before := w.Layout()
		w.noteLayout(layout)
		return !layout.Settled || slices.ContainsFunc(layout.Nodes, func(n record.Node) bool { return n.ID == self && n.Gone }) ||
			!slices.EqualFunc(before.Shards, layout.Shards, func(a, b record.Shard) bool { return a.ID == b.ID })
	}
	for slices.ContainsFunc(ready, restless) && nap.For(ctx, layoutInterval) {
	}
}

func (w *Workload) readyNodes(ctx context.Context, all []node) (nodes []node) {
	since := record.Now()
	ready := make([]bool, len(all))
	var group sync.WaitGroup
	for i, n := range all {
		group.Go(func() {
			reply := w.exchange(ctx, n, get("/readyz"), nil)
			for !reply.OK() && reply.Done.Sub(since) < recoveryLimit && nap.For(ctx, 100*time.Millisecond) {
				reply = w.exchange(ctx, n, get("/readyz"), nil)
			}
			ready[i] = reply.OK()
			if ctx.Err() == nil {
				w.log.Write(record.Entry{Recovery: &record.Recovery{Exchange: reply.Exchange, Since: since}})
			}
		})
	}
	group.Wait()
	for i, n := range all {
		if ready[i] {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

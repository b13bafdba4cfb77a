package sim

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

var scriptSeeds = flag.Uint64("script-seeds", 3, "how many timings to try each script with, without write sets and with them")

// eachSeed runs a test in parallel for a few seeds, or for the one that -seed names.
func eachSeed(t *testing.T, name string, test func(t *testing.T, seed uint64)) {
	for _, seed := range seeds(*scriptSeeds) {
		t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
			t.Parallel()
			t.Cleanup(func() {
				if t.Failed() {
					t.Logf("replay: go test ./internal/testing/sim -run '%s' -seed %d -log -v", t.Name(), seed)
				}
			})
			test(t, seed)
		})
	}
}

// play runs a script on a cluster that is ready, and then closes and judges the run.
func play(t *testing.T, p plan, script func(*world)) verdict {
	return simulate(t, p, logs(), func(w *world) {
		w.open()
		w.awaitReady()
		script(w)
		w.close()
	}).judge()
}

// mustHold is play for a script under which every promise holds.
func mustHold(t *testing.T, p plan, script func(*world)) verdict {
	v := play(t, p, script)
	require.Empty(t, v.details)
	return v
}

// stop kills a node or cuts its power, until restart is called.
func (w *world) stop(kind record.Kind, n *node) (restart func()) {
	n.kill()
	end := w.logFault(kind, "", []*node{n}, nil)
	if kind == record.Reboot {
		n.losePower()
	}
	return func() {
		n.revive()
		end()
	}
}

// waiter is the start of an instance that then waits, for longer than any script.
func (w *world) waiter() record.Request {
	return w.identify(record.Request{Op: record.Start, Process: mailroom, BusinessID: w.fresh("waiter"), Box: w.fresh("box"), Delay: lasting})
}

// startWaiters starts enough instances for every shard to have some.
func (w *world) startWaiters() (calls []*record.Call) {
	for range 8 * len(w.layout().Shards) {
		c := w.insist(w.waiter())
		w.must(c.OK(), "a start got %s", c.Exchange)
		calls = append(calls, c)
	}
	return calls
}

// mustKeep demands that acknowledged starts can be read.
func (w *world) mustKeep(starts []*record.Call) {
	for _, c := range starts {
		e, _ := w.journal(c.Key)
		w.must(e.OK(), "instance %d was acknowledged, and its journal answers %s", c.Key, e)
	}
}

// all runs f for each item at once, and waits.
func all[T any](w *world, items []T, f func(T)) {
	c := taskGroup{scheduler: &w.scheduler}
	for _, item := range items {
		c.spawn(func() { f(item) })
	}
	w.must(w.eventually(10*time.Minute, c.idle), "a step of the script never ended")
}

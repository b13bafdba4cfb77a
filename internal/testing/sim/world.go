// Package sim runs a whole cluster in one process, from one seed.
//
// The engines are real, down to Pebble. Their loops, clocks, network and disks are
// simulated, and one scheduler steps them all in virtual time. Clients write down
// what they send and get in the form that `millrace verify` does, and the same
// rules judge it. Two more are only possible here: no node ever panics or stops,
// and all replicas end with equal rows.
//
//	go test ./internal/testing/sim                                scripts, and a minute of seeds
//	go test ./internal/testing/sim -run Seeds -seeds 5000         the long form
//	go test ./internal/testing/sim -run Seeds -seed 17 -log -v    one run again, with its logs
package sim

import (
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/millrace-io/millrace/internal/cluster/catalog"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

var epoch = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// A world is one run.
type world struct {
	scheduler
	plan
	logger *slog.Logger

	nodes     []*node
	byAddress map[string]*node
	// clockFreeAt is when another clock may go wrong.
	clockFreeAt time.Duration
	// comparedAt is when the nodes' intervals were last compared. splitsTime is set by a script in which they need not meet.
	comparedAt time.Duration
	splitsTime bool
	// opened says that the cluster has acknowledged something, or has grown.
	opened bool
	// expectsPanics is set by a script that plants a bug.
	expectsPanics bool
	// expectsFork is set by a script that makes a group lose committed entries.
	expectsFork bool
	// uncancelled are the nodes whose drains have yet to be called off.
	uncancelled []*node

	clients
	history   record.Record
	elections []election
	// logged counts the nodes' log lines by their messages.
	logged map[string]int
	// handOverWaiters are called at the next hand-over, and sealed has the groups that have had
	// theirs.
	handOverWaiters []func(handOver)
	sealed          map[uint64]bool
	trace           *xxhash.Digest
	// failures are those that need no record to be seen. The first ends the run.
	failures []string
}

// simulate starts a cluster and runs script as a task, until that returns or
// something fails. Logs are written only if there is somewhere to write them.
func simulate(t *testing.T, p plan, logs io.Writer, script func(*world)) *world {
	w := &world{plan: p, byAddress: map[string]*node{}, sealed: map[uint64]bool{}, logged: map[string]int{}, trace: xxhash.New()}
	w.opened = p.onLoopback // Such nodes get no order to found.
	w.rand = rand.New(rand.NewPCG(p.seed, 1))
	w.logger = slog.New(electionWatch{Handler: w.newLogger(logs).Handler(), world: w})
	w.history.Run = record.Run{Seed: p.seed, Began: w.moment(), Skew: maxSkew}
	w.clients = clients{storyTasks: taskGroup{scheduler: &w.scheduler}, workers: taskGroup{scheduler: &w.scheduler}}
	// The bubble is only there for synctest.Wait; see serial.step.
	synctest.Test(t, func(*testing.T) {
		defer w.end()
		var join []string
		for i := range p.joinList {
			join = append(join, address(i))
		}
		for range p.size {
			w.addNode(join, p.size)
		}
		if p.reshapes {
			w.spawn(w.keepBackups)
			w.spawn((&readinessWatch{world: w}).run)
		}
		director := taskGroup{scheduler: &w.scheduler}
		director.spawn(func() { script(w) })
		for !director.idle() && len(w.failures) == 0 {
			w.step()
			w.compareIntervals()
		}
	})
	return w
}

func (w *world) end() {
	for _, t := range w.tasks {
		t.stop()
	}
	for _, n := range w.nodes {
		n.kill()
	}
}

func (w *world) newLogger(logs io.Writer) *slog.Logger {
	if logs == nil {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(logs, &slog.HandlerOptions{ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
		if a.Key == slog.TimeKey {
			a.Value = slog.StringValue(w.moment().String())
		}
		return a
	}}))
}

func (w *world) trueTime() time.Time { return epoch.Add(w.now + w.clockShift) }
func (w *world) moment() record.Time { return record.At(w.trueTime()) }

func (w *world) note(what string, about ...any) { w.logger.Info("SIMULATION: "+what, "about", about) }

func (w *world) failf(format string, args ...any) {
	w.failures = append(w.failures, fmt.Sprint(w.moment(), ": ", fmt.Sprintf(format, args...)))
}

// must ends the run unless ok. It is for tasks.
func (w *world) must(ok bool, format string, args ...any) {
	if !ok {
		w.failf(format, args...)
		w.current.suspend()
	}
}

// storm is the script of a run that has only its seed to go by.
func (w *world) storm() {
	injectors := taskGroup{scheduler: &w.scheduler}
	vandalize := func() { w.keepSpawning(&injectors, w.faultGap, func() { oneOf(w.rand, w.deck...).strike(w) }) }
	if w.roughStart {
		injectors.spawn(vandalize)
	}
	w.open()
	if !w.roughStart {
		injectors.spawn(vandalize)
	}
	viewChecker := newViewChecker(w)
	w.employ(viewChecker.look)
	w.tellStories()
	w.must(w.eventually(time.Hour, injectors.idle), "a fault never ended")
	w.close()
	viewChecker.audit()
}

// keepSpawning starts tasks at random for the length of the plan, however the earlier ones fare.
func (w *world) keepSpawning(c *taskGroup, gap time.Duration, f func()) {
	for end := w.now + w.length; w.now < end; w.sleep(min(w.about(gap), end-w.now)) {
		c.spawn(f)
	}
}

// catalog returns the latest version that any running node has.
func (w *world) catalog() *catalog.Map {
	latest := new(catalog.Map)
	for _, n := range w.nodes {
		if n.process != nil && n.process.engine.Catalog().Version() > latest.Version() {
			latest = n.process.engine.Catalog()
		}
	}
	return latest
}

package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"github.com/millrace-io/millrace/internal/tools/localcluster"
)

// Faults is the scenario that has [Config.Faults].
const Faults = "faults"

const (
	// faultShare is the part of the score's rate that is offered.
	faultShare = 0.7
	// A killed or paused node is away for faultDowntime.
	faultDowntime = 5 * time.Second
	// A fault's figures cover afterFault beyond its end. The first begins after faultWarmUp.
	afterFault, faultWarmUp = 5 * time.Second, 8 * time.Second
	// betweenFaults keeps the next fault from delaying the last requests of this one.
	betweenFaults   = time.Second
	settledInterval = 250 * time.Millisecond
)

// A fault returns once the cluster is whole again.
type fault struct {
	name   string
	inject func(r *run, victim *localcluster.Node) error
}

var faults = []fault{
	{"none", func(r *run, _ *localcluster.Node) error { return r.idle(faultDowntime) }},
	{"kill", func(r *run, n *localcluster.Node) error {
		n.Kill()
		return errors.Join(r.idle(faultDowntime), r.bringBack(n))
	}},
	{"pause", func(r *run, n *localcluster.Node) error {
		n.Pause()
		defer n.Resume()
		return r.idle(faultDowntime)
	}},
	{"wipe", func(r *run, n *localcluster.Node) error {
		n.Kill()
		return errors.Join(os.RemoveAll(n.DataDir), os.RemoveAll(n.MarkDir), r.bringBack(n))
	}},
	{"roll", (*run).restartInTurn},
	{"add", (*run).addNode},
	{"drain", (*run).drainAddedNode},
}

// FaultNames lists the faults in their usual order.
func FaultNames() (names []string) {
	for _, f := range faults {
		names = append(names, f.name)
	}
	return names
}

func (c Config) validateFaults() error {
	if len(c.Addresses) > 0 || c.Nodes < 3 || c.Secure || len(c.Faults) == 0 {
		return errors.New("faults need a list of --faults and three or more --nodes, and neither --address nor --secure")
	}
	added := 0
	for _, name := range c.Faults {
		switch {
		case !slices.Contains(FaultNames(), name):
			return fmt.Errorf("--faults takes %s, not %q", strings.Join(FaultNames(), ", "), name)
		case name == "add":
			added++
		case name == "drain" && added == 0:
			return errors.New("each drain in --faults needs an add before it")
		case name == "drain":
			added--
		}
	}
	return nil
}

// spareNodes counts those that the faults add.
func (c Config) spareNodes() (count int) {
	for _, name := range c.Faults {
		if name == "add" {
			count++
		}
	}
	return count
}

// underFaults is the main job, with one fault after another.
func (r *run) underFaults() *meter {
	r.chooseRate(faultShare)
	r.servers.stopGuard()
	var windows []*window
	t := r.shipmentTrial(r.rate, r.cfg.Duration)
	t.drive = append(t.drive, func(m *meter) {
		r.sleepUntil(m.Start.Add(faultWarmUp))
		for _, name := range r.cfg.Faults {
			if r.ctx.Err() == nil {
				windows = append(windows, r.runFault(m, faults[slices.Index(FaultNames(), name)]))
			}
		}
	})
	m := r.conduct(t)
	m.ServerCPU = 0 // That of a killed node is lost.
	for i, w := range windows {
		m.Faults = append(m.Faults, w.faultFigures(r.cfg.Faults[i], m.Start.Add(m.Duration)))
	}
	return m
}

func (r *run) runFault(m *meter, f fault) *window {
	w := &window{meter: newMeter(), from: time.Now(), previous: m.window.Load(), trouble: newTrouble()}
	m.window.Store(w)
	r.say("fault: %s", f.name)
	if err := f.inject(r, r.servers.own.Nodes[r.cfg.Nodes-1]); err != nil {
		r.abort(fmt.Errorf("%s: %w", f.name, err))
	}
	r.sleepUntil(time.Now().Add(afterFault))
	w.until.Store(new(time.Now()))
	r.sleepUntil(time.Now().Add(betweenFaults))
	// The next fault is to find every node with its share of the leaders.
	if err := r.awaitCluster("each node to lead", clusterState.isSpread); err != nil {
		r.say("%v", err)
	}
	return w
}

func (r *run) idle(d time.Duration) error {
	r.sleepUntil(time.Now().Add(d))
	return context.Cause(r.ctx)
}

func (r *run) bringBack(n *localcluster.Node) error {
	if err := n.Start(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(r.ctx, stallTimeout)
	defer cancel()
	return n.WaitReady(ctx)
}

// restartInTurn takes each node's mark too, as the replacement of a pod does.
func (r *run) restartInTurn(*localcluster.Node) error {
	for _, n := range r.servers.own.Nodes[:r.cfg.Nodes] {
		if err := errors.Join(n.Stop(), os.RemoveAll(n.MarkDir), r.bringBack(n)); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) addNode(*localcluster.Node) error {
	added, err := r.servers.own.Grow(1)
	if err != nil {
		return err
	}
	return cmp.Or(r.bringBack(added[0]), r.awaitSettled(func(c clusterState) bool { return c.leads(added[0].HTTP) }))
}

func (r *run) drainAddedNode(*localcluster.Node) error {
	var last *localcluster.Node
	for _, n := range r.servers.own.Nodes {
		if n.PID() != 0 {
			last = n
		}
	}
	drain := exec.CommandContext(r.ctx, last.Binary, "drain", last.Advertise, "--address", r.servers.http[0], "--timeout", stallTimeout.String())
	if said, err := drain.CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, said)
	}
	return last.Stop()
}

// A clusterState is the part of a node's description of its cluster that faults wait for.
type clusterState struct {
	Settled bool
	Nodes   []struct {
		ID       uint64
		Address  string
		Draining bool
	}
	Shards []struct{ Leader uint64 }
}

func (c clusterState) leads(address string) bool {
	for _, n := range c.Nodes {
		if n.Address == address && slices.Contains(c.Shards, struct{ Leader uint64 }{n.ID}) {
			return true
		}
	}
	return false
}

func (c clusterState) isSpread() bool {
	for _, n := range c.Nodes {
		if !n.Draining && !c.leads(n.Address) {
			return false
		}
	}
	return true
}

func (r *run) awaitSettled(also func(clusterState) bool) error {
	return r.pollCluster("the moves to end", stallTimeout, func(c clusterState) bool { return c.Settled && also(c) })
}

// awaitCluster is for something that the run can do without.
func (r *run) awaitCluster(what string, holds func(clusterState) bool) error {
	return r.pollCluster(what, attemptTimeout, holds)
}

func (r *run) pollCluster(what string, limit time.Duration, holds func(clusterState) bool) error {
	d := newRESTEndpoint(r.servers.login, r.servers.http[0])
	defer d.Close()
	for began := time.Now(); time.Since(began) < limit; {
		var state clusterState
		if d.call(r.ctx, "/api/v1/cluster", "", nil, &state) == nil && holds(state) {
			return nil
		}
		if err := r.idle(settledInterval); err != nil {
			return err
		}
	}
	return fmt.Errorf("waited %s in vain for %s", limit, what)
}

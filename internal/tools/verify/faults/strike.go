package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/platform/nap"
	"github.com/millrace-io/millrace/internal/tools/localcluster"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

type nodes = []*localcluster.Node

// A strike is one plan being carried out. The end of ctx cuts it short, but it
// always heals what it broke.
type strike struct {
	*Injector
	ctx    context.Context
	random *rand.Rand
	plan   plan
	layout *record.Layout
	// nodes are those that the cluster had when the round began.
	nodes    nodes
	observer Observer
	progress func(*record.Fault)
}

func (s *strike) hold(least, most time.Duration) { nap.For(s.ctx, between(s.random, least, most)) }

func (s *strike) coin() bool { return s.random.IntN(2) == 0 }

// begin must precede the harm and end follow the healing, since the checks
// excuse the engine only in between.
func (s *strike) begin(kind record.Kind, victims, peers nodes) *record.Fault {
	return &record.Fault{From: record.Now().UTC(), Kind: kind, Nodes: addresses(victims), Peers: addresses(peers), Note: s.plan.name}
}

func (s *strike) end(f *record.Fault) {
	f.Until = record.Now().UTC()
	s.log.Write(record.Entry{Fault: f})
	s.progress(f)
}

func addresses(of nodes) (all []string) {
	for _, n := range of {
		all = append(all, n.HTTP)
	}
	return all
}

// replicas returns the nodes of some shard, its leader first.
func (s *strike) replicas() nodes {
	shard := s.layout.Shards[s.random.IntN(len(s.layout.Shards))]
	var leader, followers nodes
	for _, n := range s.all() {
		if n.HTTP == s.layout.Address(shard.Leader) {
			leader = append(leader, n)
		} else if slices.ContainsFunc(shard.Replicas, func(id int) bool { return s.layout.Address(id) == n.HTTP }) {
			followers = append(followers, n)
		}
	}
	return append(leader, followers...)
}

// all returns every node, shuffled.
func (s *strike) all() nodes {
	all := slices.Clone(s.nodes)
	s.random.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	return all
}

func (s *strike) one() nodes      { return s.all()[:1] }
func (s *strike) minority() nodes { return s.all()[:(len(s.nodes)-1)/2] }
func (s *strike) leader() nodes   { return s.replicas()[:1] }

// majority leaves out either the leader or a follower.
func (s *strike) majority() nodes { return s.replicas()[s.random.IntN(2):][:2] }

func (s *strike) others(than nodes) nodes {
	return slices.DeleteFunc(slices.Clone(s.nodes), func(n *localcluster.Node) bool { return slices.Contains(than, n) })
}

// kill ends the victims all at once, and returns what restarts them.
func (s *strike) kill(kind record.Kind, victims nodes) (f *record.Fault, restart func() error) {
	f = s.begin(kind, victims, nil)
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, n := range victims {
		s.down[n] = true
		n.Pause()
	}
	for _, n := range victims {
		n.Kill()
	}
	return f, s.restarter(f, victims)
}

// stopAsPlanned begins a reboot with SIGTERM, and returns what restarts the node. Until it exits, it is neither fit nor down.
func (s *strike) stopAsPlanned(n *localcluster.Node) (restart func() error, err error) {
	stopping := s.begin(record.SlowDisk, nodes{n}, nil)
	stopping.Nominal = true
	defer s.end(stopping)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.down[n] = true
	err = n.Stop()
	f := s.begin(record.Reboot, nodes{n}, nil)
	f.Planned = true
	return s.restarter(f, nodes{n}), err
}

func (s *strike) restarter(f *record.Fault, victims nodes) func() error {
	return func() (err error) {
		defer s.end(f)
		s.mu.Lock()
		defer s.mu.Unlock()
		for _, n := range victims {
			err = errors.Join(err, n.Start())
			delete(s.down, n)
		}
		return err
	}
}

func crash(choose func(*strike) nodes) func(*strike) error {
	return func(s *strike) (err error) {
		victims := choose(s)
		_, restart := s.kill(s.plan.kind, victims)
		for _, n := range victims {
			if s.plan.kind == record.Reboot {
				err = errors.Join(err, os.RemoveAll(n.MarkDir))
			}
		}
		s.hold(0, 9*time.Second)
		return errors.Join(err, restart())
	}
}

func (s *strike) freeze(victims nodes, during func()) {
	defer s.end(s.begin(record.Pause, victims, nil))
	for _, n := range victims {
		n.Pause()
		defer n.Resume()
	}
	during()
}

func pause(choose func(*strike) nodes) func(*strike) error {
	return func(s *strike) error {
		s.freeze(choose(s), func() { s.hold(500*time.Millisecond, 10*time.Second) })
		return nil
	}
}

func backupOf(n *localcluster.Node) string { return n.DataDir + ".older" }

// backUp copies a frozen node's folder, as a snapshot of its disk would, if the
// plan is going to restore it.
func (s *strike) backUp(n *localcluster.Node) (err error) {
	if s.plan.kind == record.Rollback {
		s.freeze(nodes{n}, func() {
			time.Sleep(50 * time.Millisecond) // A signal takes a moment to stop every thread.
			err = os.CopyFS(backupOf(n), os.DirFS(n.DataDir))
		})
	}
	return err
}

// ruin kills n and damages its disk as the plan says. Half of the time the machine reboots too,
// which erases the only other trace of what the disk held.
func (s *strike) ruin(n *localcluster.Node) (restart func() error, err error) {
	kind := s.plan.kind
	reboots := s.coin()
	if kind == record.Kill && reboots {
		kind = record.Reboot
	}
	f, restart := s.kill(kind, nodes{n})
	switch s.plan.kind {
	case record.Wipe:
		f.Effect = "erased the data folder"
		err = os.RemoveAll(n.DataDir)
	case record.Rollback:
		f.Effect = "restored an older data folder"
		err = replace(n.DataDir, backupOf(n))
	case record.Tear:
		f.Effect, err = tear(n.DataDir, s.random)
	case record.Corrupt:
		f.Effect, err = corrupt(n.DataDir, s.random)
	}
	if reboots {
		f.Note += ", with a reboot"
		err = errors.Join(err, os.RemoveAll(n.MarkDir))
	}
	return restart, err
}

func (s *strike) damageDisk() error {
	victim := s.one()[0]
	if err := s.backUp(victim); err != nil {
		return err
	}
	s.hold(time.Second, 3*time.Second)
	restart, err := s.ruin(victim)
	s.hold(0, 3*time.Second)
	return errors.Join(err, restart())
}

// loseWrites leaves a shard with two replicas that both lack acknowledged writes:
// one was cut off when they were made, and one has lost them. If those two elect
// a leader before the third returns, the writes are gone.
func (s *strike) loseWrites() error {
	replicas := s.replicas()
	keeper := replicas[:1]
	forgetter := replicas[1]
	laggard := replicas[2:3]
	if err := s.backUp(forgetter); err != nil {
		return err
	}
	heal := s.cut(record.Partition, laggard, s.others(laggard), &obstacle{reset: true})
	s.hold(2*time.Second, 3*time.Second)
	_, restartKeeper := s.kill(record.Kill, keeper)
	restartForgetter, err := s.ruin(forgetter)
	err = errors.Join(err, restartForgetter())
	heal()
	s.hold(6*time.Second, 9*time.Second)
	return errors.Join(err, restartKeeper())
}

// span lists the links between two sides, in one direction only for a one-way cut.
func span(kind record.Kind, from, to nodes) (all []link) {
	for _, a := range from {
		for _, b := range to {
			all = append(all, link{a.Index, b.Index})
			if kind != record.OneWay {
				all = append(all, link{b.Index, a.Index})
			}
		}
	}
	return all
}

// cut puts o between two sides until heal is called.
func (s *strike) cut(kind record.Kind, from, to nodes, o *obstacle) (heal func()) {
	f := s.begin(kind, from, to)
	f.LagMs = o.delay.Milliseconds()
	o.links = span(kind, from, to)
	remove := s.network.obstruct(o)
	return func() {
		remove()
		time.Sleep(o.delay) // Delayed frames are still on their way, and hold up those behind them.
		s.endObstacle(f, o)
	}
}

func (s *strike) endObstacle(f *record.Fault, o *obstacle) {
	how := "stalled"
	if o.reset {
		how = "reset"
	} else if o.delay > 0 {
		how = "delayed by " + o.delay.String()
	}
	f.Note += ", " + how
	if hits := o.hits.Load(); hits > 0 {
		f.Effect = fmt.Sprintf("traffic was %s %d times", how, hits)
	}
	s.end(f)
}

func (s *strike) cutAWhile(from, to nodes, o *obstacle) error {
	defer s.cut(s.plan.kind, from, to, o)()
	s.hold(2*time.Second, 14*time.Second)
	return nil
}

func isolate(choose func(*strike) nodes) func(*strike) error {
	return func(s *strike) error {
		victims := choose(s)
		return s.cutAWhile(victims, s.others(victims), &obstacle{reset: s.coin()})
	}
}

// cutOneLink parts a leader from one follower, while the other sees both.
func (s *strike) cutOneLink() error {
	replicas := s.replicas()
	return s.cutAWhile(replicas[:1], replicas[1:2], &obstacle{reset: s.coin()})
}

// cutOneWay makes a leader either mute or deaf.
func (s *strike) cutOneWay() error {
	from := s.leader()
	to := s.others(from)
	if s.coin() {
		from, to = to, from
	}
	return s.cutAWhile(from, to, &obstacle{reset: s.coin()})
}

func (s *strike) delayFrames() error {
	victim := s.leader()
	delay := between(s.random, 50*time.Millisecond, 2*time.Second).Truncate(time.Millisecond)
	return s.cutAWhile(victim, s.others(victim), &obstacle{delay: delay})
}

func (s *strike) flap() error {
	victim := s.one()
	o := &obstacle{links: span(record.Flap, victim, s.others(victim)), reset: s.coin()}
	defer s.endObstacle(s.begin(record.Flap, victim, nil), o)
	for range 6 {
		heal := s.network.obstruct(o)
		s.hold(200*time.Millisecond, 2*time.Second)
		heal()
		s.hold(100*time.Millisecond, time.Second)
	}
	return nil
}

var (
	smallSteps = []time.Duration{200 * time.Millisecond, 700 * time.Millisecond, 2 * time.Second, 8 * time.Second}
	hugeSteps  = []time.Duration{time.Hour, 48 * time.Hour, 20 * 365 * 24 * time.Hour}
)

// clockLag covers a node's reading of its clock file, every 50 ms.
const clockLag = 200 * time.Millisecond

func stepClock(sizes []time.Duration, sign time.Duration) func(*strike) error {
	return func(s *strike) error {
		victim := s.leader()
		step := sign * sizes[s.random.IntN(len(sizes))]
		f := s.begin(record.Clock, victim, nil)
		f.Note = "by " + step.String()
		f.Effect = "stepped the clock of a leader"
		defer s.end(f)
		err := setClock(victim[0], step)
		s.hold(4*time.Second, 12*time.Second)
		defer time.Sleep(clockLag)
		return errors.Join(err, setClock(victim[0], 0))
	}
}

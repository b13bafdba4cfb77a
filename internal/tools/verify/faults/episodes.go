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

// Random faults seldom meet the one request that a promise is about. An episode arranges that
// meeting: it has the clients set something up, strikes, and has them act while the fault holds.
// Episodes judge nothing. Like the random rounds, they only leave a record for the rules.

// Clients are the clients' part in the episodes; see workload.AimedClients.
type Clients interface {
	Observer
	Readiness(ctx context.Context, address string) record.Exchange
	ArmDeadlines(due time.Time) (publish func(via []string))
	PrepareDeployments() (deploy func(healthy, stale string))
	ArmExpiries(opens time.Time) (read func(via []string))
	SendChains()
	RepeatExpiredMessages()
	PublishOnBusyKey()
	RepeatStartsUnderOverload()
}

// A scene is one episode being played.
type scene struct {
	*strike
	clients Clients
}

type episode struct {
	name string
	// stream numbers the stream of choices that it draws from.
	stream uint64
	play   func(*scene) error
}

// episodes are played in this order. The contract gives a replica with a bad disk a minute
// of grace, during which few deadlines apply, so those come last.
var episodes = []episode{
	{"deadline-partition", firstStream, (*scene).raceDeadlinesAcrossPartition},
	{"deadline-pause", firstStream, (*scene).raceDeadlinesDuringPause},
	{"deploy-pause", firstStream, (*scene).deployDuringPause},
	{"deploy-partition", firstStream, (*scene).deployDuringPartition},
	{"expired-repeat", firstStream, withoutFault(Clients.RepeatExpiredMessages)},
	{"busy-key", firstStream, (*scene).publishOnBusyKey},
	{"overload-repeat", firstStream, withoutFault(Clients.RepeatStartsUnderOverload)},
	{"chains", thirdStream, (*scene).sendChainsOverLongLinks},
	{"status-partition", thirdStream, (*scene).readStatusesAcrossPartition},
	{"slow-pair", thirdStream, (*scene).slowPairBesideDeadNode},
	{"clocks-in-turn", thirdStream, (*scene).stepClocksInTurn},
	{"frozen-disk", secondStream, (*scene).freezeLeadersDisk},
	{"frozen-disks", secondStream, (*scene).freezeAllDisks},
	{"join-beside-dead", firstStream, (*scene).joinBesideDeadNode},
	{"moves", firstStream, (*scene).moveShards},
	{"reboot-beside-dead", firstStream, (*scene).rebootBesideDeadNode},
	{"disks-together", firstStream, (*scene).ruinTwoDisksTogether},
	{"disks-in-turn", firstStream, (*scene).ruinTwoDisksInTurn},
	{"disks-unmounted", thirdStream, ruinTwoDisksAndReboot(record.Wipe)},
	{"disks-older-and-lost", thirdStream, ruinTwoDisksAndReboot(record.Rollback)},
	{"disks-gone", firstStream, (*scene).loseTwoDisksForGood},
}

// Episodes lists the names of the aimed episodes.
func Episodes() (names []string) {
	for _, e := range episodes {
		names = append(names, e.name)
	}
	return names
}

const (
	// The random rounds never draw from the episodes' streams. Episodes that were added later have a stream of
	// their own, so that a seed still plays the earlier ones as it did.
	firstStream, secondStream, thirdStream = 101, 102, 103
	// settleLimit is how long an episode waits for the moves of the last one. After that it begins all the same.
	settleLimit = 30 * time.Second
	// diskGrace is the contract's time for a replica with a bad disk to count as live again.
	diskGrace = time.Minute
	// calm is a little more than the 5 s after which the rules expect a cluster to have got over a fault.
	calm = 6 * time.Second
)

// aimedVariables let a node's disk be frozen.
// They are not flags, so that a build which lacks the settings can be judged too.
func aimedVariables(n *localcluster.Node) []string {
	return []string{"MILLRACE_TEST_FREEZE_FILE=" + freezeFile(n)}
}

// Aim plays the named episodes once each, and again for as long as the time until is not over.
// It returns with all healed, and early if a node fails to recover.
func (in *Injector) Aim(ctx context.Context, until time.Time, seed uint64, names []string, clients Clients, progress func(*record.Fault)) error {
	streams := map[uint64]*rand.PCG{}
	for _, e := range episodes {
		streams[e.stream] = rand.NewPCG(seed, e.stream)
	}
	chosen := slices.DeleteFunc(slices.Clone(episodes), func(e episode) bool { return !slices.Contains(names, e.name) })
	for pass := 0; ; pass++ {
		for _, e := range chosen {
			if pass > 0 && time.Now().After(until) || !clients.AwaitReady(ctx) {
				return nil
			}
			awaitSettled(ctx, clients)
			s := &strike{in, ctx, rand.New(rand.NewPCG(streams[e.stream].Uint64(), 0)), plan{name: e.name}, clients.Layout(), slices.Clone(in.Cluster.Nodes), clients, progress}
			if err := e.play(&scene{s, clients}); err != nil {
				return fmt.Errorf("%s: %w", e.name, err)
			}
		}
		if time.Until(until) < diskGrace || !nap.For(ctx, diskGrace) {
			return nil
		}
	}
}

func awaitSettled(ctx context.Context, observer Observer) {
	ctx, cancel := context.WithTimeout(ctx, settleLimit)
	defer cancel()
	for !observer.Layout().Settled && nap.For(ctx, 100*time.Millisecond) {
	}
}

func (s *scene) wait(d time.Duration) { nap.For(s.ctx, d) }

func withoutFault(act func(Clients)) func(*scene) error {
	return func(s *scene) error {
		act(s.clients)
		return nil
	}
}

func (s *scene) publishOnBusyKey() error {
	s.wait(calm)
	s.clients.PublishOnBusyKey()
	return nil
}

// raceDeadlines opens waits with a deadline and gives them time to reach the shards of their keys.
// The fault then holds from before their messages are published until after the deadline.
func (s *scene) raceDeadlines(during func(race func(via nodes))) {
	const publishedAhead = 6 * time.Second
	due := time.Now().Add(time.Second + calm + publishedAhead)
	publish := s.clients.ArmDeadlines(due)
	s.wait(time.Until(due) - publishedAhead)
	during(func(via nodes) {
		publish(addresses(via))
		s.wait(time.Until(due))
		s.hold(time.Second, 2*time.Second)
	})
}

// raceDeadlinesAcrossPartition parts the quorum of one shard from the other nodes. With five
// nodes or more, other shards have their majority on the far side.
func (s *scene) raceDeadlinesAcrossPartition() error {
	s.raceDeadlines(func(race func(via nodes)) {
		near := s.majority()
		far := s.others(near)
		heal := s.cut(record.Partition, near, far, &obstacle{reset: s.coin()})
		defer heal()
		race(nodes{near[0], far[0]})
	})
	return nil
}

func (s *scene) raceDeadlinesDuringPause() error {
	s.raceDeadlines(func(race func(via nodes)) {
		paused := s.majority()
		s.freeze(paused, func() { race(s.others(paused)[:1]) })
	})
	return nil
}

// deployPast deploys while a fault keeps one node from hearing of it. The clients' requests then
// wait at that node, and are the first that it sees when the fault is over.
func (s *scene) deployPast(during func(stale nodes, deploy func())) {
	deploy := s.clients.PrepareDeployments()
	s.wait(time.Second)
	all := s.all()
	stale := all[0]
	healthy := all[1]
	during(nodes{stale}, func() {
		deploy(healthy.HTTP, stale.HTTP)
		s.hold(500*time.Millisecond, 2*time.Second)
	})
	s.wait(2 * time.Second)
}

func (s *scene) deployDuringPause() error {
	s.deployPast(s.freeze)
	return nil
}

func (s *scene) deployDuringPartition() error {
	s.deployPast(func(stale nodes, deploy func()) {
		heal := s.cut(record.Partition, stale, s.others(stale), &obstacle{reset: s.coin()})
		defer heal()
		deploy()
	})
	return nil
}

// joinBesideDeadNode is the commonest repair. The dead node is back before the cluster gives it up.
// Once the spare nodes are used up, join drains a node instead, which moves shards just as well.
func (s *scene) joinBesideDeadNode() error {
	dead := s.one()
	_, restart := s.kill(record.Kill, dead)
	s.nodes = s.others(dead)
	s.hold(0, 3*time.Second)
	err := s.join(func() error {
		s.wait(replaceAfter - calm)
		return nil
	})
	return errors.Join(err, restart())
}

// moveShards has a healthy cluster drain a node and give it its share again.
func (s *scene) moveShards() error {
	s.wait(calm)
	return reshape((*strike).drain)(s.strike)
}

// rebootBesideDeadNode reboots a second machine of a shard once the first has been silent for long.
func (s *scene) rebootBesideDeadNode() error {
	const silence, afterwards = 14 * time.Second, 12 * time.Second
	// The rule takes a fault that ends just before this one for a second fault.
	s.wait(time.Second)
	victims := s.majority()
	dead := victims[:1]
	rebooted := victims[1:]
	_, restartDead := s.kill(record.Kill, dead)
	s.wait(silence)
	var restartRebooted func() error
	var err error
	if s.layout.IsArbitrated() {
		_, restartRebooted = s.kill(record.Reboot, rebooted)
	} else {
		restartRebooted, err = s.stopAsPlanned(rebooted[0])
	}
	err = errors.Join(err, os.RemoveAll(rebooted[0].MarkDir), restartRebooted())
	s.wait(afterwards)
	return errors.Join(err, restartDead())
}

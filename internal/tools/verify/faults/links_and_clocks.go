package faults

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// restartGrace is the contract's time for a restarted replica to count as live again.
const restartGrace = 10 * time.Second

// sendChainsOverLongLinks widens the races between a request and what it has sent to other shards.
func (s *scene) sendChainsOverLongLinks() error {
	defer s.cut(record.Delay, s.nodes, s.nodes, &obstacle{delay: 20 * time.Millisecond})()
	s.clients.SendChains()
	return nil
}

// readStatusesAcrossPartition has timers open waits of which the shards of their keys cannot hear
// until the messages for them are past their time to live.
func (s *scene) readStatusesAcrossPartition() error {
	opens := time.Now().Add(4 * time.Second)
	read := s.clients.ArmExpiries(opens)
	s.wait(time.Until(opens) - 2*time.Second)
	near := s.majority()
	far := s.others(near)
	defer s.cut(record.Partition, near, far, &obstacle{reset: s.coin()})()
	read(addresses(nodes{near[0], far[0]}))
	s.hold(3*time.Second, 4*time.Second)
	return nil
}

// replicasWithLeader is replicas, by a fresh layout that names a leader. Not every node knows the leader of every shard.
func (s *scene) replicasWithLeader() nodes {
	s.await(calm, func(context.Context) bool {
		s.layout = s.clients.Layout()
		return !slices.ContainsFunc(s.layout.Shards, func(shard record.Shard) bool { return shard.Leader == 0 })
	})
	return s.replicas()
}

// slowPairBesideDeadNode kills a shard's leader, and leaves the other two replicas a slow link to elect another over.
func (s *scene) slowPairBesideDeadNode() error {
	const delay = 400 * time.Millisecond
	s.wait(calm)
	replicas := s.replicasWithLeader()
	heal := s.cut(record.Delay, replicas[1:2], replicas[2:3], &obstacle{delay: delay})
	s.wait(2 * time.Second)
	_, restart := s.kill(record.Kill, replicas[:1])
	s.wait(replaceAfter - calm)
	heal()
	defer s.wait(restartGrace)
	return restart()
}

// stepClocksInTurn kills a follower whose clock is ahead, and at once puts the leader's ahead by as much.
// Only one clock is wrong at a time, but the last reading of the first would agree with the second.
func (s *scene) stepClocksInTurn() error {
	const step = 8 * time.Second
	replicas := s.replicasWithLeader()
	leader := replicas[:1]
	follower := replicas[1:2]
	first := s.begin(record.Clock, follower, nil)
	err := setClock(follower[0], step)
	s.wait(3 * time.Second)
	_, restart := s.kill(record.Kill, follower)
	err = errors.Join(err, setClock(follower[0], 0))
	s.end(first)

	second := s.begin(record.Clock, leader, nil)
	err = errors.Join(err, setClock(leader[0], step))
	s.wait(4 * time.Second)
	err = errors.Join(err, setClock(leader[0], 0))
	time.Sleep(clockLag)
	s.end(second)
	defer s.wait(restartGrace)
	return errors.Join(err, restart())
}

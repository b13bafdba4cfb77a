package faults

import (
	"errors"
	"os"
	"time"

	"github.com/millrace-io/millrace/internal/tools/localcluster"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

const (
	// frozenFor is well beyond the 7 s within which a node must answer all the same.
	frozenFor = 11 * time.Second
	// thawLag covers a node's looking for its freeze file, every 50 ms.
	thawLag = 200 * time.Millisecond
)

func freezeFile(n *localcluster.Node) string { return n.DataDir + ".frozen" }

// freezeDisks makes every use of the victims' disks wait, their logs included, while during runs. See node.Freezer.
func (s *strike) freezeDisks(victims nodes, during func()) (err error) {
	defer s.end(s.begin(record.SlowDisk, victims, nil))
	defer time.Sleep(thawLag)
	for _, n := range victims {
		err = errors.Join(err, os.WriteFile(freezeFile(n), nil, 0o644))
	}
	during()
	for _, n := range victims {
		err = errors.Join(err, os.Remove(freezeFile(n)))
	}
	return err
}

// freezeLeadersDisk leaves every shard a live quorum, so all deadlines apply.
func (s *scene) freezeLeadersDisk() error {
	s.wait(calm)
	return s.freezeDisks(s.leader(), func() { s.wait(frozenFor) })
}

// freezeAllDisks also cuts a leader off, which gives the nodes something to write to their logs.
func (s *scene) freezeAllDisks() error {
	s.wait(calm)
	return s.freezeDisks(s.all(), func() {
		leader := s.leader()
		heal := s.cut(record.Partition, leader, s.others(leader), &obstacle{reset: s.coin()})
		defer heal()
		s.wait(frozenFor)
	})
}

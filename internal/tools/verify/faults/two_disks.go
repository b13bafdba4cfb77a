package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"time"

	"github.com/millrace-io/millrace/internal/platform/nap"
	"github.com/millrace-io/millrace/internal/tools/localcluster"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// With two bad disks, a shard must wait and say why, or go on with everything (P8). To make forgetting
// show, an episode first cuts the third replica off, so that some acknowledged writes are on the two
// doomed disks alone. It sets a copy of each disk aside before it does the damage. If the cluster then
// waits, the harness acts as the operator and puts the copies back. Nothing is lost that way, so
// the record is held to every rule as usual.
//
// No episode has two older disks that both come with a reboot. The contract names that as the one
// case in which a shard forgets, and the README lists it as two-older-copies.

var badDisks = []record.Kind{record.Wipe, record.Rollback, record.Tear, record.Corrupt}

const (
	// selfHealing is how long the cluster has to become ready before the operator steps in.
	selfHealing = 12 * time.Second
	// remedyTimeout is how long the operator waits for one remedy to work before trying the next.
	remedyTimeout = 30 * time.Second
)

// A doomedDisk is the disk of a node and what is to happen to it.
type doomedDisk struct {
	node *localcluster.Node
	kind record.Kind
}

func (d doomedDisk) setAside() string { return d.node.DataDir + ".set-aside" }

// doom takes the older copy now, if the disk is to be rolled back.
func (s *scene) doom(n *localcluster.Node, kind record.Kind) (doomedDisk, error) {
	s.plan.kind = kind
	return doomedDisk{n, kind}, s.backUp(n)
}

// damage harms the disk of a node that has been killed, and notes that in the node's fault.
func (s *scene) damage(d doomedDisk, f *record.Fault) (err error) {
	dir := d.node.DataDir
	if err := os.CopyFS(d.setAside(), os.DirFS(dir)); err != nil {
		return err
	}
	switch d.kind {
	case record.Wipe:
		f.Effect = "erased the data folder"
		err = os.RemoveAll(dir)
		if s.coin() {
			f.Note += ", with a reboot"
			err = errors.Join(err, os.RemoveAll(d.node.MarkDir))
		}
	case record.Rollback:
		f.Effect = "restored an older data folder"
		err = replace(dir, backupOf(d.node))
	case record.Tear:
		f.Effect, err = tear(dir, s.random)
	case record.Corrupt:
		f.Effect, err = corrupt(dir, s.random)
	}
	return err
}

// leaveThirdBehind picks a shard and two of its disks, and lets those acknowledge writes that the third replica lacks.
func (s *scene) leaveThirdBehind(firstKind, secondKind record.Kind) (first, second doomedDisk, heal func(), err error) {
	replicas := s.replicas()
	if s.coin() {
		slices.Reverse(replicas[:2])
	}
	first, firstErr := s.doom(replicas[0], firstKind)
	second, secondErr := s.doom(replicas[1], secondKind)
	third := replicas[2:3]
	heal = s.cut(record.Partition, third, s.others(third), &obstacle{reset: true})
	s.hold(3*time.Second, 4*time.Second)
	return first, second, heal, errors.Join(firstErr, secondErr)
}

func (s *scene) anyBadDisk() record.Kind { return badDisks[s.random.IntN(len(badDisks))] }

// ruinTwoDisksTogether harms both disks at once, and restarts the nodes a moment apart.
func (s *scene) ruinTwoDisksTogether() error {
	first, second, heal, err := s.leaveThirdBehind(s.anyBadDisk(), s.anyBadDisk())
	firstFault, restartFirst := s.kill(first.kind, nodes{first.node})
	secondFault, restartSecond := s.kill(second.kind, nodes{second.node})
	err = errors.Join(err, s.damage(first, firstFault), s.damage(second, secondFault))
	heal()
	err = errors.Join(err, restartFirst())
	s.hold(0, 2*time.Second)
	return errors.Join(err, restartSecond(), s.putDisksBack(second, first))
}

// ruinTwoDisksAndReboot reboots two machines, one on a disk with the given harm and the other on an empty one.
func ruinTwoDisksAndReboot(kind record.Kind) func(*scene) error {
	return func(s *scene) error {
		first, second, heal, err := s.leaveThirdBehind(kind, record.Wipe)
		firstFault, restartFirst := s.kill(first.kind, nodes{first.node})
		secondFault, restartSecond := s.kill(second.kind, nodes{second.node})
		err = errors.Join(err, s.damage(first, firstFault), s.damage(second, secondFault))
		err = errors.Join(err, os.RemoveAll(first.node.MarkDir), os.RemoveAll(second.node.MarkDir))
		heal()
		return errors.Join(err, restartFirst(), restartSecond(), s.putDisksBack(second, first))
	}
}

// ruinTwoDisksInTurn harms the second disk just after its node has told the first what it holds,
// and before the first can have fetched that. The first then has an answer that is no longer true.
func (s *scene) ruinTwoDisksInTurn() error {
	first, second, heal, err := s.leaveThirdBehind(s.mostlyWipe(), s.mostlyWipe())
	_, restartSecond := s.kill(record.Kill, nodes{second.node})
	firstFault, restartFirst := s.kill(first.kind, nodes{first.node})
	err = errors.Join(err, s.damage(first, firstFault), restartFirst())
	heal()
	s.wait(3 * time.Second)

	// Without the third replica's vote, the second cannot lead and repair the first.
	heal = s.cut(record.Partition, nodes{second.node}, s.others(nodes{first.node, second.node}), &obstacle{reset: true})
	waiting := s.clients.Readiness(s.ctx, first.node.HTTP).Detail
	err = errors.Join(err, restartSecond())
	s.await(5*time.Second, func(ctx context.Context) bool { return s.clients.Readiness(ctx, first.node.HTTP).Detail != waiting })
	s.hold(0, 500*time.Millisecond)

	secondFault, restartSecond := s.kill(second.kind, nodes{second.node})
	err = errors.Join(err, s.damage(second, secondFault))
	heal()
	s.hold(0, 2*time.Second)
	return errors.Join(err, restartSecond(), s.putDisksBack(second, first))
}

// mostlyWipe favours wiping, which harms every shard of a node and so is sure to harm the chosen one.
func (s *scene) mostlyWipe() record.Kind {
	if s.coin() {
		return s.anyBadDisk()
	}
	return record.Wipe
}

// loseTwoDisksForGood wipes two disks and has the operator run recover. That command names as
// at stake the writes which only those disks held. Here there are none: after the first node
// has died, every write needs the third replica. So nothing may be lost.
func (s *scene) loseTwoDisksForGood() error {
	victims := s.majority()
	first := doomedDisk{victims[0], record.Wipe}
	second := doomedDisk{victims[1], record.Wipe}
	defer discardCopies(first, second)
	firstFault, restartFirst := s.kill(record.Wipe, nodes{first.node})
	s.wait(calm)
	secondFault, restartSecond := s.kill(record.Wipe, nodes{second.node})
	err := errors.Join(s.damage(first, firstFault), s.damage(second, secondFault), restartFirst(), restartSecond())
	if !s.becomesReady(selfHealing) {
		s.recoverAll(false)
	}
	return err
}

// putDisksBack acts as the operator, if the cluster waits for one. It puts back one disk at a time,
// and runs recover only if that does not help, so that the run still ends in a verdict.
func (s *scene) putDisksBack(disks ...doomedDisk) error {
	defer discardCopies(disks...)
	if s.becomesReady(selfHealing) {
		return nil
	}
	for _, d := range disks {
		s.log.Write(record.Entry{Intervention: &record.Intervention{At: record.Now(), Remedy: record.PutDiskBack, Nodes: []string{d.node.HTTP}}})
		// For the shards that went on meanwhile, this is an older disk.
		f, restart := s.kill(record.Rollback, nodes{d.node})
		f.Note += ", the operator puts the disk back"
		f.Effect = "restored the data folder that was set aside"
		if err := errors.Join(replace(d.node.DataDir, d.setAside()), restart()); err != nil {
			return err
		}
		if s.becomesReady(remedyTimeout) {
			return nil
		}
	}
	s.recoverAll(true)
	return nil
}

func discardCopies(disks ...doomedDisk) {
	for _, d := range disks {
		_ = os.RemoveAll(d.setAside()) // A copy that is left over fails the next episode, which says why.
	}
}

// recoverAll has the engine's own command end every wait. A build whose command cannot
// do that at once is asked for each replica, which fails harmlessly for those that do not wait.
func (s *scene) recoverAll(lastResort bool) {
	act := record.Intervention{At: record.Now(), Remedy: record.Recover, LastResort: lastResort}
	waiting := slices.DeleteFunc(slices.Clone(s.nodes), func(n *localcluster.Node) bool { return s.clients.Readiness(s.ctx, n.HTTP).OK() })
	act.Nodes = addresses(waiting)
	run := func(n *localcluster.Node, flags ...string) error {
		flags = append([]string{"recover", "--accept-data-loss", "--timeout", "5s", "--address", n.HTTP}, flags...)
		printed, err := exec.CommandContext(s.ctx, n.Binary, flags...).CombinedOutput()
		act.Output += fmt.Sprintf("%v: %s", flags, printed)
		return err
	}
	if run(s.nodes[0]) != nil {
		layout := s.clients.Layout()
		for _, n := range waiting {
			for _, group := range layout.Groups() {
				if slices.Contains(group.Replicas, layout.ID(n.HTTP)) {
					_ = run(n, "--shard", strconv.Itoa(group.ID)) // What it printed says how it went.
				}
			}
		}
	}
	s.log.Write(record.Entry{Intervention: &act})
}

// becomesReady reports whether every node is ready within the given time. Unlike
// Observer.AwaitReady, it does not count a failure against the engine.
func (s *scene) becomesReady(limit time.Duration) bool {
	ready := s.await(limit, func(ctx context.Context) bool {
		return !slices.ContainsFunc(s.nodes, func(n *localcluster.Node) bool { return !s.clients.Readiness(ctx, n.HTTP).OK() })
	})
	return ready || s.ctx.Err() != nil // A run that is interrupted needs no operator.
}

// await reports whether a condition came to hold within the given time.
func (s *scene) await(limit time.Duration, holds func(context.Context) bool) bool {
	ctx, cancel := context.WithTimeout(s.ctx, limit)
	defer cancel()
	for !holds(ctx) {
		if !nap.For(ctx, 10*time.Millisecond) {
			return false
		}
	}
	return true
}

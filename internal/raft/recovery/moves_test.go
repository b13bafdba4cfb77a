package recovery

import (
	"errors"
	"fmt"
	"hash/maphash"
	"testing"

	"github.com/stretchr/testify/require"
)

// A movingWorld remembers what some nodes have left on their former machines.
type movingWorld struct {
	world
	former   [replicas]modelNode
	hasMoved [replicas]bool
}

// move takes node i to another machine, with a copy of its disk or with an empty one.
func (w *movingWorld) move(i int, ontoCopy bool) {
	n := &w.nodes[i]
	w.former[i] = *n
	w.hasMoved[i] = true
	w.loseMark(i)
	n.disk.durable = n.disk.durable.OnAnotherMachine()
	if !ontoCopy {
		n.disk = modelDisk{}
	}
	w.start(i, false)
}

// checkReturns lets any two nodes go on alone, once those of them that have moved are back on their former machines.
func (w movingWorld) checkReturns() error {
	for i, former := range w.former {
		if w.hasMoved[i] {
			w.nodes[i] = former
			w.startWith(i, former.marked())
		}
	}
	for i := range replicas {
		if _, err := w.heal(i, (i+1)%replicas); err != nil {
			return err
		}
	}
	return nil
}

// searchMoves tries every order of some nodes' moves and of all probes. From each, the nodes commit if they can, and return.
func searchMoves(w movingWorld, ontoCopies []bool, seed maphash.Seed, seen map[uint64]bool) error {
	w.renumber()
	hash := maphash.Comparable(seed, w)
	if seen[hash] {
		return nil
	}
	seen[hash] = true
	var next []movingWorld
	for i := range replicas {
		if moved := w; i < len(ontoCopies) && !w.hasMoved[i] {
			moved.move(i, ontoCopies[i])
			next = append(next, moved)
		}
		for _, j := range []int{(i + 1) % replicas, (i + 2) % replicas} {
			led := w
			_, err := led.leadAll([]int{i, j})
			if err := errors.Join(err, led.checkReturns()); err != nil {
				return err
			}
			if probed := w; probed.probe(i, j, Recover, false) {
				next = append(next, probed)
			}
		}
	}
	for _, w := range next {
		if err := searchMoves(w, ontoCopies, seed, seen); err != nil {
			return err
		}
	}
	return nil
}

func TestNoOrderOfMovesLetsTheFormerMachinesForget(t *testing.T) {
	for _, ontoCopies := range [][]bool{{true, true}, {true, false}, {false, false}} {
		t.Run(fmt.Sprint("onto copies ", ontoCopies), func(t *testing.T) {
			t.Parallel()
			require.NoError(t, searchMoves(movingWorld{world: founded(budget{})}, ontoCopies, maphash.MakeSeed(), map[uint64]bool{}))
		})
	}
}

func TestAMoveCountsAsARebootExceptBesideAnother(t *testing.T) {
	w := movingWorld{world: founded(budget{})}
	w.move(0, true)
	for _, i := range []int{1, 2} {
		w.loseMark(i)
		w.start(i, false)
	}
	healed, err := w.heal(0, 1, 2)
	require.True(t, healed && err == nil)

	w.move(1, true)
	w.recoverWith(1, 0, 2)
	require.Equal(t, Wait{TooManyMoved, []uint64{1}}, w.nodes[1].machine.Wait())
	require.Equal(t, w.nodes[1].disk.durable, Decode(w.nodes[1].disk.durable.Encode()))
}

package sim

import (
	"testing"
	"time"

	"github.com/millrace-io/millrace/internal/raft/replica"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

func withStateDirs(t *testing.T, name string, nodes int, script func(*world)) {
	eachSeed(t, name, func(t *testing.T, seed uint64) {
		p := reliablePlan(seed, nodes)
		p.keepsNotes = true
		runScript(t, p, script)
	})
}

// moveAtOnce restarts some nodes on copies of their data folders. It returns for each what takes it back while it is stopped.
func (w *world) moveAtOnce(nodes ...*node) (moveBack []func()) {
	restart := w.stopAll(record.Kill, nodes...)
	for _, n := range nodes {
		moveBack = append(moveBack, moveToSpareMachine(n, true))
	}
	restart()
	return moveBack
}

// mustCommitNothing also restarts the nodes that have moved, which must not make them forget that.
func (w *world) mustCommitNothing(moved []*node) {
	for _, stop := range []record.Kind{record.Kill, record.Reboot} {
		w.sleep(5 * time.Second)
		w.must(!w.call(w.nodes[0], w.waiter()).OK(), "copies have committed, and their originals know nothing of it")
		w.stopAll(stop, moved...)()
	}
	w.mustSay(moved[0], "has come without its --state-dir")
}

func TestReplicasThatMoveOntoCopiesAtOnceWaitUntilAllButOneAreBack(t *testing.T) {
	t.Parallel()
	for name, first := range map[string]int{"two": 1, "three": 0} {
		withStateDirs(t, name, 3, func(w *world) {
			starts := w.startWaiters()
			moved := w.nodes[first:]
			moveBack := w.moveAtOnce(moved...)
			w.mustCommitNothing(moved)
			for i, n := range moved[1:] {
				restart := w.stop(record.Kill, n)
				moveBack[1+i]()
				restart()
			}
			starts = w.mustServe(starts, w.nodes...)

			// The last one's move is known now, so its former machine cannot go on with one other.
			w.stop(record.Kill, w.others(moved[0])[0])
			restart := w.stop(record.Kill, moved[0])
			moveBack[0]()
			restart()
			w.sleep(10 * time.Second)
			w.mustFindOrWait(starts, starts)
		})
	}
}

func TestAnOperatorEndsTheWaitOfAClusterThatHasMovedAsAWhole(t *testing.T) {
	t.Parallel()
	withStateDirs(t, "three", 3, func(w *world) {
		starts := w.startWaiters()
		w.moveAtOnce(w.nodes...)
		w.mustCommitNothing(w.nodes)
		w.eventually(time.Minute, func() bool {
			w.nodes[0].endWaits(func(r replica.Status) bool { return r.Wait.AtHand })
			w.sleep(time.Second)
			return w.nodes[0].ready()
		})
		starts = w.mustServe(starts, w.nodes...)
		w.stopAll(record.Reboot, w.nodes...)()
		w.mustServe(starts, w.nodes...)
	})
}

func TestOneMoveAtATimeNeedsNoOperator(t *testing.T) {
	t.Parallel()
	for name, nodes := range map[string]int{"alone": 1, "three": 3} {
		withStateDirs(t, name, nodes, func(w *world) {
			starts := w.startWaiters()
			for _, n := range w.nodes {
				restart := w.stopAll(record.Reboot, w.nodes...) // The others lose power meanwhile.
				moveToSpareMachine(n, true)
				restart()
				starts = w.mustServe(starts, w.nodes...)
			}
		})
	}
}

func TestNodesThatAreGivenAStateDirOrEmptyItHaveNotMoved(t *testing.T) {
	t.Parallel()
	eachSeed(t, "three", func(t *testing.T, seed uint64) {
		runScript(t, reliablePlan(seed, 3), func(w *world) {
			starts := w.startWaiters()
			restart := w.stopAll(record.Reboot, w.nodes...)
			w.keepsNotes = true
			restart()
			starts = w.mustServe(starts, w.nodes...)
			restart = w.stopAll(record.Kill, w.nodes...)
			for _, n := range w.nodes {
				n.ownStateDir = "another-" + stateDir
			}
			restart()
			starts = w.mustServe(starts, w.nodes...)
			w.stopAll(record.Reboot, w.nodes...)()
			w.mustServe(starts, w.nodes...)
		})
	})
}

// The former machines have --state-dir folders that know the nodes, from before their first moves.
func TestCopiesThatComeBackToFormerMachinesAtOnceWaitToo(t *testing.T) {
	t.Parallel()
	withStateDirs(t, "two", 3, func(w *world) {
		pair := w.nodes[1:]
		for _, n := range pair {
			w.moveAtOnce(n)
			w.mustServe(nil, w.nodes...)
		}
		restart := w.stopAll(record.Reboot, pair...)
		for _, n := range pair {
			n.ownStateDir = ""
		}
		restart()
		w.mustCommitNothing(pair)
	})
}

// C is down from before the copies are made, so nothing that it holds shows them to be old.
func TestTwoOlderDataFoldersOnNewMachinesWait(t *testing.T) {
	t.Parallel()
	withStateDirs(t, "two", 3, func(w *world) {
		pair := w.nodes[:2]
		restartC := w.stop(record.Kill, w.nodes[2])
		w.startWaiters()
		older := copiesOf(pair)
		starts := w.startWaiters()
		for _, n := range pair {
			n.ownStateDir = "spare-" + stateDir
		}
		w.exchangeDisks(record.Reboot, pair, older)
		restartC()
		w.mustCommitNothing(pair)
		w.mustFindOrWait(starts, starts)
	})
}

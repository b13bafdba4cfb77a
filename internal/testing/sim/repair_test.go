package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/millrace-io/millrace/internal/cluster/catalog"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// In all of these, the readinessWatch demands that the healthy nodes stay ready throughout.

// withoutFalseAlarms runs a script, during which no node may speak of lost writes or of the recover command.
func (w *world) withoutFalseAlarms(script func()) {
	over := false
	w.spawn(func() {
		for ; !over; w.sleep(readinessInterval) {
			for _, n := range slices.Clone(w.nodes) {
				health, _ := n.health()
				w.must(!strings.Contains(health.Trouble, "may be gone") && !strings.Contains(health.Trouble, "recover"), "%s says: %s", n, health.Trouble)
			}
		}
	})
	script()
	over = true
}

func TestANewNodeTakesADeadOnesPlaceAtOnce(t *testing.T) {
	t.Parallel()
	for _, size := range []int{3, 7} {
		for _, deadFor := range []time.Duration{0, 10 * time.Second} {
			eachSeed(t, fmt.Sprint(size, "-nodes-after-", deadFor), func(t *testing.T, seed uint64) {
				p := movingPlan(seed, size)
				p.replaceAfter = 5 * time.Minute
				mustHold(t, p, func(w *world) {
					dead := w.nodes[seed%3]
					w.underLoad(func() {
						w.withoutFalseAlarms(func() {
							restart := w.stop(record.Kill, dead)
							w.sleep(deadFor)
							w.join(1)
							w.settle(30 * time.Second)
							w.mustBeBalanced(w.others(dead))
							w.must(len(w.catalog().Shards) == size, "the repair has split shards: %v", w.catalog().Shards)
							restart()
						})
						w.settle(time.Minute)
						w.mustBeBalanced(w.nodes)
					})
				})
			})
		}
	}
}

func TestMovesWaitForADeadNodeThatMayNotBeReplaced(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-to-4", func(t *testing.T, seed uint64) {
		p := movingPlan(seed, 3)
		p.replaceAfter = 0
		mustHold(t, p, func(w *world) {
			dead := w.nodes[seed%3]
			id := w.catalog().MemberAt(dead.address).Id
			w.withoutFalseAlarms(func() {
				restart := w.stop(record.Kill, dead)
				w.join(1)
				w.sleep(30 * time.Second)
				for _, change := range w.catalog().Changes {
					for _, move := range change.Moves {
						w.must(!targets(move, id), "the dead node was to get a replica: %v", move)
					}
				}
				w.must(!w.catalog().Member(id).Gone, "the dead node is given up, although the operator has forbidden that")
				restart()
			})
			w.settle(30 * time.Second)
			w.mustBeBalanced(w.nodes)
		})
	})
}

// The target dies before it has heard of the move, so the new groups never hear from all their members.
func TestAMoveWhoseTargetDiesIsUndoneAndNotRepeated(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-to-4", func(t *testing.T, seed uint64) {
		p := movingPlan(seed, 3)
		p.replaceAfter = 5 * time.Minute
		mustHold(t, p, func(w *world) {
			w.underLoad(func() {
				late := w.join(1)[0]
				w.awaitMove()
				w.withoutFalseAlarms(func() {
					first := catalog.MoveID(w.catalog().Moves[0])
					restart := w.stop(record.Kill, late)
					w.must(w.eventually(12*time.Second, func() bool { return w.catalog().Move(first) == nil }), "the move is not undone")
					w.sleep(30 * time.Second)
					restart()
				})
				w.settle(time.Minute)
				w.mustBeBalanced(w.nodes)
			})
		})
	})
}

// Readiness excuses an election and a hand-over, but only briefly.
func TestANodeThatIsCutOffSoonFailsItsProbe(t *testing.T) {
	t.Parallel()
	for name, limit := range map[string]time.Duration{"at-rest": 4 * time.Second, "at-a-hand-over": 6 * time.Second} {
		eachSeed(t, name, func(t *testing.T, seed uint64) {
			mustHold(t, movingPlan(seed, 3), func(w *world) {
				n := w.anyNode()
				if name == "at-a-hand-over" {
					w.join(1)
					h, ok := w.awaitHandOver(15 * time.Second)
					w.must(ok, "no shard is handed over")
					n = h.sources[0]
				}
				w.spawn(func() { w.block(record.Partition, []*node{n}, w.others(n), limit+time.Second) })
				w.sleep(limit)
				w.must(!n.ready(), "%s is still ready after %s without its peers", n, limit)
				w.sleep(2 * time.Second)
			})
		})
	}
}

// awaitMove returns as soon as the first node has heard of a move.
func (w *world) awaitMove() {
	for deadline := w.now + time.Minute; len(w.catalog().Moves) == 0; w.sleep(100 * time.Microsecond) {
		w.must(w.now < deadline, "no move begins")
	}
}

package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/testing/short"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// twoCellsFrom is the size from which nodes with several cores have second cells.
const twoCellsFrom = 24

func TestSeedsWithSecondCells(t *testing.T) {
	t.Parallel()
	short.Skip(t)
	runSeeds(t, func(seed uint64) plan {
		p := drawMovingPlan(seed)
		p.size = twoCellsFrom
		p.joinList = 3
		p.cores = 2
		return p
	}, max(1, *seedCount/500))
}

func TestAClusterThatGrowsIntoSecondCellsKeepsItsInstances(t *testing.T) {
	t.Parallel()
	short.Skip(t)
	p := reliablePlan(*firstSeed, twoCellsFrom-3)
	p.cores = 2
	p.reshapes = true
	runScript(t, p, func(w *world) {
		w.startLongJobs(100)
		w.join(3)
		w.must(w.eventually(time.Minute, func() bool { return w.catalog().Members[0].SecondCell != 0 }), "no second cells are formed")
		w.settle(settleLimit)
		w.must(len(w.findAll(w.nodes[0], 100)) == 100, "some instances are lost or doubled")
	})
}

// Both cells of the first node lose their majorities, and then only one of them gets it back. The other has no node left to say so.
func TestEachOfANodesCellsIsMissedOnlyWhileItIsDown(t *testing.T) {
	t.Parallel()
	short.Skip(t)
	p := reliablePlan(*firstSeed, twoCellsFrom)
	p.cores = 2
	for back := range 2 {
		runScript(t, p, func(w *world) {
			w.sleep(6 * time.Second)
			shards := w.catalog().Shards[:2]
			groups := w.groups()[1:3]
			w.must(groups[0].nodes[0] == groups[1].nodes[0], "the test needs two shards of one node")
			via := w.others(slices.Concat(groups[0].nodes, groups[1].nodes)...)[0]
			restart := []func(){w.stop(record.Kill, groups[0].nodes[2]), w.stop(record.Kill, groups[1].nodes[2])}
			defer w.stop(record.Kill, groups[0].nodes[0])()
			defer w.stop(record.Kill, groups[1-back].nodes[1])()
			cancelIn := func(at int) *api.Request { return cancellation(keys.New(shards[at].FirstSlot, 1<<30)) }
			for range 3 {
				all(w, []int{0, 1}, func(at int) { w.mustAnswerWithin(7*time.Second, via, cancelIn(at), api.Code_UNAVAILABLE) })
				w.sleep(2 * time.Second)
			}

			restart[back]()
			hasLeader := func() bool {
				return slices.ContainsFunc(groups[back].nodes, func(n *node) bool { return n.leads(groups[back].id) })
			}
			w.must(w.eventually(time.Minute, hasLeader), "the shard elects no leader")
			w.sleep(500 * time.Millisecond)
			w.mustAnswerWithin(time.Second, via, cancelIn(back), api.Code_NOT_FOUND)
			w.mustAnswerWithin(atOnce, via, cancelIn(1-back), api.Code_UNAVAILABLE)
			restart[1-back]()
		})
	}
}

package sim

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/platform/loop"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

var wideNodes = flag.Int("wide-nodes", 6, "the size of the cluster in which each node leads 16 shards")

func countAt(position []*api.Progress) *api.Request {
	return &api.Request{Op: &api.Request_Count{Count: &api.Count{MinPosition: position}}}
}

func activeIn(response *api.Response) (active int) {
	for _, d := range response.GetCounts().GetDefinitions() {
		active += int(d.Active)
	}
	return active
}

// findAll turns the pages of a search for all instances, each at the position of the one before.
func (w *world) findAll(via *node, limit uint32) (found []uint64) {
	for search := (&api.Search{Limit: limit}); ; {
		_, response := w.exchange(via, &api.Request{Op: &api.Request_Search{Search: search}})
		page := response.GetFound()
		w.must(page != nil && len(page.Coverage.MissingShards) == 0, "a search got %.300v", response)
		w.must(page.Next == nil || len(page.Items) == int(limit), "a page that is not the last has %d of %d items", len(page.Items), limit)
		for _, item := range page.Items {
			found = append(found, item.Instance.InstanceKey)
		}
		if page.Next == nil {
			return found
		}
		search = &api.Search{Limit: limit, From: page.Next, MinPosition: page.Coverage.Position}
	}
}

// bytesDuring returns what a node sends and receives while f runs.
func (w *world) bytesDuring(n *node, f func()) int {
	n.spent = nodeUsage{}
	f()
	return int(n.spent.bytes)
}

// With -wide-nodes 400 this has 6,400 shards.
func TestReadsOfAllShardsWorkOnManyShards(t *testing.T) {
	t.Parallel()
	const instances, perPoll = 320, 32
	p := reliablePlan(1, *wideNodes)
	p.cores = 16
	w := simulate(t, p, logs(), func(w *world) {
		w.must(w.eventually(time.Minute, func() bool { return len(w.catalog().Members) == w.size }), "no cluster is founded")
		w.startLongJobs(0)
		shards := len(w.catalog().Shards)
		via := w.nodes[0]
		var started []uint64
		all(w, make([]int, instances), func(int) { started = append(started, w.startWith("long", "{}")) })

		require.ElementsMatch(t, started, w.findAll(via, 100))
		_, counts := w.exchange(via, countAt(nil))
		position := counts.GetCounts().GetCoverage().GetPosition()
		w.must(activeIn(counts) == instances && len(position) == shards, "%d are counted on %d shards", activeIn(counts), len(position))
		began := w.now
		bytes := w.bytesDuring(via, func() { _, counts = w.exchange(via, countAt(position)) })
		t.Logf("%d shards: a count with a position takes %s, and %d bytes a shard on its node", shards, w.now-began, bytes/shards)
		w.must(activeIn(counts) == instances && bytes < 200*shards, "%d are counted, with %d bytes", activeIn(counts), bytes)

		ahead := slices.Clone(position)
		ahead[shards/2] = &api.Progress{FirstSlot: position[shards/2].FirstSlot, LastSlot: position[shards/2].LastSlot, Change: 1 << 40}
		_, counts = w.exchange(via, countAt(ahead))
		missing := counts.GetCounts().GetCoverage().GetMissingShards()
		w.must(slices.Equal(missing, []uint64{w.catalog().Shards[shards/2].Id}), "one shard is behind the position, but %v are missing", missing)

		polls := w.pollsToTake(via, instances, perPoll)
		t.Logf("%d jobs take %d polls of %d", instances, polls, perPoll)
		w.must(polls <= 2*instances/perPoll, "the jobs took %d polls", polls)

		w.mustComplete(w.createBatch("cancel", planFor(api.BatchPlan_CANCEL_PROCESS_INSTANCE, "long")), instances, 0)
		w.mustReadBesideADeadCell(via)
	})
	require.Empty(t, w.failures)
}

// mustReadBesideADeadCell makes ten different searches a second, from the moment at which a cell loses its majority.
func (w *world) mustReadBesideADeadCell(via *node) {
	m := w.catalog()
	var dead []uint64
	for _, shard := range m.Shards {
		if nodes := w.nodesOf(m, shard.Replicas); !slices.Contains(nodes, via) {
			dead = shard.Replicas[:2]
		}
	}
	var down []uint64
	for _, shard := range m.Shards {
		if slices.Contains(shard.Replicas, dead[0]) && slices.Contains(shard.Replicas, dead[1]) {
			down = append(down, shard.Id)
		}
	}
	slices.Sort(down)
	defer w.stopAll(record.Kill, w.nodesOf(m, dead)...)()
	searches := taskGroup{scheduler: &w.scheduler}
	for n := range uint32(50) {
		searches.spawn(func() {
			_, response := w.exchange(via, &api.Request{Op: &api.Request_Search{Search: &api.Search{Limit: 1 + n}}})
			missing := response.GetFound().GetCoverage().GetMissingShards()
			w.must(slices.Equal(missing, down), "search %d got %s without the shards %v, and %v are down", n, response.GetCode(), missing, down)
		})
		w.sleep(100 * time.Millisecond)
	}
	w.must(w.eventually(time.Minute, searches.idle), "a search has not ended")
}

func TestAPageIsFullAlthoughOneShardOrNodeHasAllItsItems(t *testing.T) {
	t.Parallel()
	p := reliablePlan(1, 3)
	p.cores = 8
	runScript(t, p, func(w *world) {
		w.startLongJobs(0)
		m := w.catalog()
		for _, crowded := range [][]uint64{{m.Shards[5].Id}, nil} {
			var started []uint64
			for len(started) < 120 {
				id := w.fresh("box")
				owner := m.Owner(keys.SlotOf(m.Salt, id))
				if slices.Contains(crowded, owner.Id) || crowded == nil && owner.Replicas[0] == m.Shards[0].Replicas[0] {
					started = append(started, w.command(&api.Request{Op: &api.Request_Start{Start: &api.Start{ProcessId: "long", BusinessId: id}}}).Key)
				}
			}
			found := w.findAll(w.nodes[1], 100)
			require.ElementsMatch(t, started, found[len(found)-len(started):])
		}
	})
}

func TestAShardCountsOnceWhenItsNodeIsSlowToAnswer(t *testing.T) {
	t.Parallel()
	p := reliablePlan(1, 6)
	p.cores = 2
	runScript(t, p, func(w *world) {
		w.startLongJobs(24)
		via := w.nodes[0]
		w.findAll(via, 100)
		for _, n := range w.nodes {
			for _, l := range n.process.loopsOf(loop.Apply) {
				l.stall(2500 * time.Millisecond)
			}
		}
		w.must(len(w.findAll(via, 100)) == 24, "some instances are lost or doubled")
	})
}

package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/testing/knownissue"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

func (w *world) startWith(processID, variables string) uint64 {
	return w.command(&api.Request{Op: &api.Request_Start{Start: &api.Start{ProcessId: processID, Variables: []byte(variables)}}}).Key
}

func (w *world) describe(key uint64) *api.Instance {
	_, response := w.ask(&api.Request{Op: &api.Request_GetInstance{GetInstance: &api.GetInstance{InstanceKey: key}}})
	return response.GetInstance()
}

// The children of all the parents end in mixed order, while each node loses power in turn. The caches hold
// nothing, and closing the run compares the replicas' rows.
func TestWideParentsCollectEveryResultWhileNodesLosePower(t *testing.T) {
	t.Parallel()
	const parents, children = 3, 150
	var items, doubled []string
	for n := 1; n <= children; n++ {
		items = append(items, fmt.Sprintf(`{"n":%d,"pad":%q}`, n, strings.Repeat("x", 60)))
		doubled = append(doubled, fmt.Sprint(2*n))
	}
	eachSeed(t, "3-nodes", func(t *testing.T, seed uint64) {
		p := reliablePlan(seed, 3)
		p.sizes.InstanceCache = 0
		w := simulate(t, p, logs(), func(w *world) {
			w.open()
			w.awaitReady()
			w.deploy(sketched("parent", `
each: callActivity; call child propagateAllParentVariables false; each item =items; collect all =twice
start -> each -> end`), sketched("child", `
nap: intermediateCatchEvent; duration =duration("PT0.2S") * modulo(item.n * 37, 150)
double: scriptTask; script twice =2 * item.n
start -> nap -> double -> end`))
			var keys []uint64
			for range parents {
				keys = append(keys, w.startWith("parent", `{"items":[`+strings.Join(items, ",")+`]}`))
			}
			for _, n := range w.nodes {
				w.sleep(4 * time.Second)
				restart := w.stop(record.Reboot, n)
				w.sleep(3 * time.Second)
				restart()
				w.awaitReady()
			}
			w.sleep(20 * time.Second)
			for _, key := range keys {
				parent := w.describe(key)
				w.must(parent.GetSummary().GetState() == api.State_COMPLETED, "parent %d is %v", key, parent.GetSummary())
				w.must(strings.Contains(string(parent.Variables), `"all":[`+strings.Join(doubled, ",")+"]"), "parent %d has other results", key)
			}
			w.close()
		})
		require.Empty(t, w.failures)
		require.Len(t, w.history.Instances, parents*(1+children))
	})
}

func TestALoopIsStoppedWhileTheDisksAreNearlyFull(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-nodes", func(t *testing.T, seed uint64) {
		w := simulate(t, reliablePlan(seed, 3), logs(), func(w *world) {
			w.open()
			w.awaitReady()
			w.deploy(sketched("loop", "nap: intermediateCatchEvent; duration PT1S\ncopy: scriptTask; script copy =document\nstart -> nap -> copy -> nap"))
			key := w.startWith("loop", fmt.Sprintf(`{"document":%q}`, strings.Repeat("x", 20_000)))
			w.sleep(5 * time.Second)
			for _, n := range w.nodes {
				n.space.scarce = true
			}
			w.sleep(5 * time.Second)
			waits := w.describe(key).GetWaits()
			w.must(len(waits) == 1 && waits[0].Name == "DISK_NEARLY_FULL", "the loop waits for %v", waits)

			w.command(&api.Request{Op: &api.Request_Cancel{Cancel: &api.Cancel{InstanceKey: key}}})
			w.sleep(3 * time.Second)
			w.must(w.describe(key) != nil, "the cancellation has deleted the loop's journal")
			w.command(&api.Request{Op: &api.Request_Erase{Erase: &api.Erase{InstanceKey: key}}})
			w.must(w.describe(key) == nil, "the loop's journal is still kept")
			for _, n := range w.nodes {
				n.space.scarce = false
			}
			w.close()
		})
		require.Empty(t, w.failures)
	})
}

func TestALoopIsStoppedBeforeItsDisksRefuseStarts(t *testing.T) {
	t.Parallel()
	var waits []*api.Wait
	w := simulate(t, reliablePlan(1, 3), logs(), func(w *world) {
		w.awaitReady()
		w.deploy(sketched("loop", "nap: intermediateCatchEvent; duration PT1S\ncopy: scriptTask; script copy =document\nstart -> nap -> copy -> nap"))
		for _, n := range w.nodes {
			n.space.low = true
		}
		w.sleep(2 * time.Second)
		key := w.startWith("loop", fmt.Sprintf(`{"document":%q}`, strings.Repeat("x", 20_000)))
		w.sleep(10 * time.Second)
		waits = w.describe(key).GetWaits()
	})
	require.Empty(t, w.failures)
	require.Len(t, waits, 1)
	require.Equal(t, "DISK_NEARLY_FULL", waits[0].Name)
}

// The two followers are the shard's quorum, which stops if their disks become full.
func TestALoopIsStoppedWhenOnlyItsFollowersDisksAreNearlyFull(t *testing.T) {
	t.Parallel()
	var waits []*api.Wait
	w := simulate(t, reliablePlan(1, 3), logs(), func(w *world) {
		w.awaitReady()
		w.deploy(sketched("loop", "nap: intermediateCatchEvent; duration PT1S\ncopy: scriptTask; script copy =document\nstart -> nap -> copy -> nap"))
		key := w.startWith("loop", fmt.Sprintf(`{"document":%q}`, strings.Repeat("x", 20_000)))
		w.sleep(10 * time.Second)
		// A shard's first node leads it.
		for _, n := range w.shardOf(record.Key(key)).nodes[1:] {
			n.space.scarce = true
		}
		w.sleep(10 * time.Second)
		waits = w.describe(key).GetWaits()
	})
	require.Empty(t, w.failures)
	require.Len(t, waits, 1)
	require.Equal(t, "DISK_NEARLY_FULL", waits[0].Name)
}

func TestStartsAreRefusedOnlyWhileNoFollowerHasRoom(t *testing.T) {
	t.Parallel()
	w := simulate(t, reliablePlan(1, 3), logs(), func(w *world) {
		w.awaitReady()
		w.deploy(sketched("loop", "nap: intermediateCatchEvent; duration PT1S\ncopy: scriptTask; script copy =document\nstart -> nap -> copy -> nap"))
		key := w.startWith("loop", fmt.Sprintf(`{"document":%q}`, strings.Repeat("x", 20_000)))
		w.sleep(10 * time.Second)
		nodes := w.shardOf(record.Key(key)).nodes
		mustAccept := func(want bool, when string) {
			w.sleep(10 * time.Second)
			accepted := false
			for range 30 {
				_, response := w.exchange(nodes[0], &api.Request{Op: &api.Request_Start{Start: &api.Start{ProcessId: "loop"}}})
				accepted = accepted || response.Code == api.Code_OK && w.shardOf(record.Key(response.Key)).nodes[0] == nodes[0]
			}
			w.must(accepted == want, "%s, it is %t that the first node accepts starts", when, accepted)
		}
		nodes[1].space.scarce = true
		mustAccept(true, "with one follower nearly full")
		w.must(w.describe(key).GetWaits()[0].Name == "DISK_NEARLY_FULL", "the loop goes on filling that follower's disk")
		nodes[2].space.scarce = true
		mustAccept(false, "with both nearly full")
		nodes[2].space.scarce = false
		mustAccept(true, "once one has room again")
		defer w.stop(record.Kill, nodes[2])()
		mustAccept(false, "once that one is down")
	})
	require.Empty(t, w.failures)
}

func TestLargeWritesAreRefusedOnceHalfOfTheDisksReserveIsGone(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-nodes", func(t *testing.T, seed uint64) {
		w := simulate(t, reliablePlan(seed, 3), logs(), func(w *world) {
			w.open()
			w.awaitReady()
			w.deploy(sketched("waiter", "pack: serviceTask; job pack\nstart -> pack -> end"))
			key := w.startWith("waiter", "{}")
			set := func(size int) *api.Response {
				variables := fmt.Appendf(nil, `{"document":%q}`, strings.Repeat("x", size))
				op := &api.Request_SetVariables{SetVariables: &api.SetVariables{ScopeKey: key, Variables: variables}}
				_, response := w.exchange(w.anyNode(), &api.Request{RequestId: w.fresh("id"), Op: op})
				return response
			}
			giveRoom := w.refuseStarts()
			large := set(100_000)
			w.must(strings.Contains(large.Detail, "its disk is nearly full"), "a large write got %v", large)
			w.must(set(100).Code == api.Code_OK, "a small write was refused")
			giveRoom()
			w.must(set(100_000).Code == api.Code_OK, "a large write was refused although there is room")
			w.close()
		})
		require.Empty(t, w.failures)
	})
}

func TestTheLastOfADiskIsKeptForGivingSpaceBack(t *testing.T) {
	t.Parallel()
	const listeners, signals, size = 12, 40, 20_000
	w := simulate(t, reliablePlan(*firstSeed, 3), logs(), func(w *world) {
		w.awaitReady()
		w.deploy(sketched("listener", "pack: serviceTask; job pack\nnews: boundaryEvent; on pack; non-interrupting; signal news\nstart -> pack\nnews -> end"))
		var instances []uint64
		for range listeners {
			instances = append(instances, w.startWith("listener", "{}"))
		}
		signal := func() *api.Response {
			_, response := w.exchange(w.anyNode(), broadcastOf("news", fmt.Appendf(nil, `{"document":%q}`, w.fresh(strings.Repeat("x", size)))))
			return response
		}
		for _, n := range w.nodes {
			n.space.scarce = true
		}
		w.sleep(2 * time.Second)
		accepted := 0
		for accepted < signals && signal().Code == api.Code_OK {
			accepted++
		}
		w.must(accepted > 0 && accepted < signals, "%d signals were accepted", accepted)
		refusal := signal()
		w.must(strings.Contains(refusal.Detail, "its disk is nearly full"), "a further signal got %v", refusal)
		for _, key := range instances {
			w.command(&api.Request{Op: &api.Request_Cancel{Cancel: &api.Cancel{InstanceKey: key}}})
			w.command(&api.Request{Op: &api.Request_Erase{Erase: &api.Erase{InstanceKey: key}}})
		}
		for _, n := range w.nodes {
			n.space.scarce = false
		}
		w.sleep(2 * time.Second)
		w.must(signal().Code == api.Code_OK, "a signal was refused although there is room")
	})
	require.Empty(t, w.failures)
}

func TestALiveInstanceGetsItsResultOnANearlyFullDisk(t *testing.T) {
	t.Parallel()
	var answer *api.Response
	w := simulate(t, reliablePlan(1, 3), logs(), func(w *world) {
		w.awaitReady()
		w.deploy(sketched("packer", "pack: serviceTask; job pack\nstart -> pack -> end"))
		w.startWith("packer", "{}")
		var jobs []*api.Job
		w.must(w.eventually(time.Minute, func() bool {
			jobs = w.activate("pack", 1)
			return len(jobs) > 0
		}), "the job was not handed out")
		result := completionOf(jobs[0])
		result.RequestId = w.fresh("id")
		result.GetCompleteJob().Variables = w.noise(100_000)
		giveRoom := w.refuseStarts()
		_, answer = w.exchange(w.anyNode(), result)
		giveRoom()
		w.command(result)
	})
	require.Empty(t, w.failures)
	require.True(t, answer.GetCode() == api.Code_OK || strings.Contains(answer.GetDetail(), "its disk is nearly full"), "the result got %v", answer)
	knownissue.Expect(t, "full-disk-refuses-live", "actual : 8", func(t testing.TB) { require.Equal(t, api.Code_OK, answer.Code) })
}

package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/testing/knownissue"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// A disaster loses the nodes beside a survivor, and lets the cluster go on.
type disaster func(w *world, survivor *node, lost []*node, heal func())

func giveUp(w *world, _ *node, lost []*node, heal func()) {
	w.stopAll(record.Kill, lost...)
	heal()
	w.sleep(5 * time.Second)
	w.leaveToSurvivors(lost)
}

func wipe(w *world, _ *node, lost []*node, heal func()) {
	restart := w.stopAll(record.Kill, lost...)
	for _, n := range lost {
		n.disk.replace(dataDir, nil)
	}
	heal()
	restart()
	w.sleep(5 * time.Second)
	w.recoverGroups(anyGroup)
}

func rebootAndGiveUp(w *world, survivor *node, lost []*node, heal func()) {
	w.stop(record.Reboot, survivor)()
	giveUp(w, survivor, lost, heal)
}

func eachDisaster(t *testing.T, nodes int, script func(w *world, strike disaster)) {
	for name, strike := range map[string]disaster{"gone": giveUp, "wiped": wipe, "rebooted": rebootAndGiveUp} {
		eachSeed(t, fmt.Sprint(name, "-of-", nodes), func(t *testing.T, seed uint64) {
			mustRecover(t, reliablePlan(seed, nodes), func(w *world) {
				w.sleep(3 * time.Second)
				script(w, strike)
			})
		})
	}
}

// splitAtLeader returns the node that leads a group, and the group's other nodes.
func (w *world) splitAtLeader(g group) (leader *node, followers []*node) {
	at := slices.IndexFunc(g.nodes, func(n *node) bool { return n.replica(g.id).Leading })
	w.must(at >= 0, "group %d has no leader", g.id)
	return g.nodes[at], slices.Delete(slices.Clone(g.nodes), at, at+1)
}

// Each node gets messages throughout, so the leader has entries in flight as it is cut off, and logs more afterwards.
func TestALeaderThatWasCutOffKeepsWhatItAcknowledgedAndUsesNoLostKey(t *testing.T) {
	t.Parallel()
	eachDisaster(t, 3, func(w *world, strike disaster) {
		survivor, lost := w.splitAtLeader(w.groups()[1])
		var calls []*record.Call
		isBusy := true
		w.spawn(func() {
			for isBusy {
				w.sleep(5 * time.Millisecond)
				message := w.identify(record.Request{Op: record.Publish, Name: mail, Box: fmt.Sprint("box-", w.rand.IntN(12)), TTL: lasting})
				w.spawn(func() {
					c := w.call(w.anyNode(), message)
					calls = append(calls, c)
				})
			}
		})
		w.sleep(time.Second)
		early := len(calls)
		w.sleep(200 * time.Millisecond)
		heal := w.sever([]*node{survivor}, lost)
		w.sleep(3 * time.Second)
		isBusy = false
		w.sleep(10 * time.Second)
		strike(w, survivor, lost, heal)

		owners := map[record.Key]string{}
		for _, c := range calls {
			if c.OK() {
				owners[c.Key] = c.ID
			}
		}
		renewed := 0
		all(w, calls, func(c *record.Call) {
			key := w.insist(c.Request).Key
			w.must(owners[key] == "" || owners[key] == c.ID, "the message %s has the key that %s was acknowledged with", c.ID, owners[key])
			if c.OK() && key != c.Key {
				renewed++
				w.must(slices.Index(calls, c) >= early, "the message %s is lost, although it is from before the cut", c.ID)
			}
		})
		w.must(renewed > 0, "no message was lost")
	})
}

// With six nodes, the other cell has the lost deployment in its caches.
func TestACatalogsLeaderThatWasCutOffUsesNoLostKeyOrVersion(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{3, 6} {
		eachDisaster(t, nodes, func(w *world, strike disaster) {
			survivor, lost := w.splitAtLeader(w.groups()[0])
			heal := w.sever([]*node{survivor}, w.others(survivor))
			w.call(survivor, w.identify(record.Request{Op: record.Deploy, Process: revised, Revision: 1}))
			w.sleep(3 * time.Second)
			w.exchange(lost[0], &api.Request{RequestId: "lost", Op: &api.Request_Deploy{Deploy: &api.Deploy{Resources: []*api.Resource{sketched("acknowledged", "start -> end")}}}})
			key := w.catalog().Process("acknowledged", 0).Definition.Key
			strike(w, survivor, lost, heal)

			w.deploy(sketched("later", "start -> end"))
			definition := w.catalog().Definition(key)
			w.must(definition == nil && nodes == 3 || definition.Definition.ProcessId == "acknowledged", "the key %d names %v", key, definition)
		})
	}
}

// Each case leaves the survivor with a deployment that the other two have replaced, and that it cannot know to be uncommitted.
func TestASurvivorWithEntriesThatWereReplacedUsesNoLostKey(t *testing.T) {
	t.Parallel()
	deploy := func(w *world, via *node, process string) {
		w.exchange(via, &api.Request{RequestId: process, Op: &api.Request_Deploy{Deploy: &api.Deploy{Resources: []*api.Resource{sketched(process, "start -> end")}}}})
	}
	for name, leaveTail := range map[string]func(w *world, leader *node, followers []*node) (survivor *node, heal func()){
		"a leader is killed before it steps down": func(w *world, leader *node, followers []*node) (*node, func()) {
			heal := w.sever([]*node{leader}, followers)
			w.spawn(func() { deploy(w, leader, "replaced") })
			w.sleep(300 * time.Millisecond)
			w.stop(record.Kill, leader)()
			return leader, heal
		},
		"a follower has what its leader removes": func(w *world, leader *node, followers []*node) (*node, func()) {
			restart := w.stop(record.Kill, followers[1])
			w.cut(followers[:1], []*node{leader})
			w.spawn(func() { deploy(w, leader, "replaced") })
			w.sleep(300 * time.Millisecond)
			heal := w.sever(followers[:1], w.others(followers[0]))
			w.sleep(15 * time.Second)
			restart()
			return followers[0], heal
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var named string
			mustRecover(t, reliablePlan(1, 3), func(w *world) {
				w.sleep(3 * time.Second)
				leader, followers := w.splitAtLeader(w.groups()[0])
				survivor, heal := leaveTail(w, leader, followers)
				lost := w.others(survivor)
				w.sleep(5 * time.Second)
				deploy(w, lost[0], "acknowledged")
				key := w.catalog().Process("acknowledged", 0).Definition.Key
				giveUp(w, survivor, lost, heal)
				if definition := w.catalog().Definition(key); definition != nil {
					named = definition.Definition.ProcessId
				}
			})
			knownissue.Expect(t, "survivor-tail-reuses-keys", "a lost key names another process", func(t testing.TB) {
				require.NotEqual(t, "replaced", named, "a lost key names another process")
			})
		})
	}
}

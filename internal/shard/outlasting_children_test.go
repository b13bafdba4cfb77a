package shard

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/state"
	"github.com/millrace-io/millrace/internal/testing/short"
)

// inheritedID is the business id of the trees in this file.
const inheritedID = "k1"

// startTree starts a root whose grandchildren wait for a listener once they are terminated. A message ends its calls.
func startTree(t *testing.T, loop string, padding int) (c *cluster, root uint64) {
	c = newCluster(t)
	c.configure(time.Minute, time.Minute)
	c.deploy("leaf", "approve: userTask; with userTask; listen canceling bye\nstart -> approve")
	c.deploy("inner", "call: callActivity; call leaf\nstart -> call")
	c.deploy("child", "call: callActivity; call inner\nstart -> call")
	c.deploy("p", "call: callActivity; call child"+loop+"\nstop: boundaryEvent; on call; message m1 =\"k1\"\nstart -> call\nstop -> end")
	return c, c.must("r", inheritedID, start("p", inheritedID, padded("address", padding)))
}

const spreadCalls = "; each x =[1,2,3,4]"

func (c *cluster) hasOutlastingChildren() bool {
	return c.owner(keys.SlotOf(testSalt, inheritedID)).HasOutlastingChildren(inheritedID)
}

// mustLeadToChildren checks the invariant of erasure/outlasting_children.go.
func (c *cluster) mustLeadToChildren() {
	if len(c.owner(keys.SlotOf(testSalt, inheritedID)).StartedAs("", inheritedID, 1)) == 0 && !c.hasOutlastingChildren() {
		require.Empty(c.t, c.allInstances(), "a search by business id would miss these")
	}
}

func (c *cluster) passSeconds(n int) {
	for range n {
		c.now += state.Second
		c.settle()
	}
}

func (c *cluster) splitShard(at int, random *rand.Rand) {
	if r := c.shards[at]; r.width() > 1 {
		border := r.Slots.First + random.Uint32N(r.width()-1)
		c.shards = slices.Replace(c.shards, at, at+1, r.successor(keys.Range{First: r.Slots.First, Last: border}), r.successor(keys.Range{First: border + 1, Last: r.Slots.Last}))
	}
}

// Envelopes and their confirmations are late by many retentions, while instances are cancelled and erased at all levels.
func FuzzTheSlotOfABusinessIDKnowsOfItsChildren(f *testing.F) {
	for seed := range short.Seeds(200) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		t.Parallel()
		random := rand.New(rand.NewPCG(seed, 0))
		c, root := startTree(t, []string{"", spreadCalls, spreadCalls}[random.IntN(3)], []int{1, 8 << 10}[random.IntN(2)])
		if random.IntN(2) == 0 {
			c.settle()
		}
		for n := range 300 {
			at := random.IntN(len(c.shards))
			r := c.shards[at]
			id := fmt.Sprint("request ", n)
			envelopes := r.outbox()
			kept := r.listAll()
			switch draw := random.IntN(100); {
			case draw < 40 && len(envelopes) > 0:
				if confirmation := c.deliver(envelopes[random.IntN(len(envelopes))]); confirmation != nil && random.IntN(2) == 0 {
					c.mustLeadToChildren()
					c.commit(r, confirmation)
				}
			case draw < 70:
				c.commit(r, work(512, 512, 4))
			case draw < 85:
				c.now += random.Int64N(2 * minute)
			case draw < 88:
				c.submit(c.command(id, "", []*api.Request{cancel(root), publish("m1", "k1", hour, nil)}[random.IntN(2)]))
			case draw == 88:
				c.splitShard(at, random)
			case draw == 89:
				r.restart()
			case len(kept) > 0:
				key := kept[random.IntN(len(kept))]
				end := cancel(key)
				end.GetCancel().SkipListeners = true
				c.submit(c.command(id, "", []*api.Request{end, erase(key), erase(key)}[random.IntN(3)]))
			}
			c.mustLeadToChildren()
		}
		c.mustLeaveNothing()
	})
}

func TestNoSignOfABusinessIDOutlastsItsLastChildByADedupWindow(t *testing.T) {
	for _, loop := range []string{"", spreadCalls} {
		c, root := startTree(t, loop, 1)
		c.settle()
		c.must("stop", "", cancel(root))
		c.settle()
		c.must("erase", "", erase(root))
		c.passSeconds(600)
		require.NotEmpty(t, c.allInstances())
		require.True(t, c.hasOutlastingChildren())
		require.False(t, c.home(root).HasOutlastingChildren("another"))
		c.cancelAll()
		require.Empty(t, c.allInstances())
		c.passSeconds(63) // Each sweep is due at the next whole second.
		require.Zero(t, c.rowCounts()["outlasting-child"])
	}
}

func TestChildrenThatAnEarlierReleaseLeftWithoutTheirRootAreReported(t *testing.T) {
	for _, loop := range []string{"", spreadCalls} {
		c, root := startTree(t, loop, 1)
		c.settle()
		c.must("stop", "", cancel(root))
		c.passSeconds(200)
		for _, r := range c.shards {
			r.reopenInFormat(4, func() {
				for _, table := range []byte{rows.TableOutlasting, rows.TableSweep} {
					for _, key := range r.Rows.FirstKeys(rows.In(table), rows.In(table).End(), math.MaxInt) {
						r.Rows.Delete(key)
					}
				}
			})
		}
		require.NotEmpty(t, c.allInstances())
		require.False(t, c.hasOutlastingChildren())
		c.passSeconds(200)
		require.True(t, c.hasOutlastingChildren())
		c.cancelAll()
		c.passSeconds(200)
		require.Empty(t, c.allInstances())
		require.Zero(t, c.rowCounts()["outlasting-child"])
	}
}

func TestAnUpgradeWritesNoRowForAChildWhoseParentIsKept(t *testing.T) {
	c, _ := startTree(t, spreadCalls, 1)
	c.settle()
	for _, r := range c.shards {
		r.reopenInFormat(4, func() {})
	}
	c.passSeconds(3)
	require.Zero(t, c.rowCounts()["outlasting-child"])
}

// cancelUnconfirmedCall cancels a root whose only child is on another shard, and unknown to it.
func cancelUnconfirmedCall(t *testing.T) (c *cluster, root uint64) {
	c, root = startTree(t, spreadCalls, 1)
	isAway := func(m *record.Envelope) bool { return c.owner(m.Slot) != c.home(root) }
	calls := slices.DeleteFunc(c.home(root).outbox(), func(m *record.Envelope) bool { return !isAway(m) })
	c.deliver(calls[0])
	c.must("stop", "", cancel(root))
	return c, root
}

func TestAChildThatHasNotHeardOfItsCancellationIsKnownByItsBusinessID(t *testing.T) {
	c, root := cancelUnconfirmedCall(t)
	c.now += hour
	c.workOff()
	require.NotEmpty(t, c.allInstances())
	require.Empty(t, c.home(root).StartedAs("", inheritedID, 1))
	require.True(t, c.hasOutlastingChildren())
	c.passSeconds(200)
	require.True(t, c.hasOutlastingChildren())
	c.mustLeaveNothing()
}

func TestACallThatIsForgottenBeforeItsCancellationIsConfirmedLeavesItsChildrenKnown(t *testing.T) {
	c, _ := cancelUnconfirmedCall(t)
	for turn := range 10 {
		for _, r := range c.shards {
			for _, m := range r.outbox() {
				if m.Call != nil && turn > 0 {
					continue
				}
				if confirmation := c.deliver(m); confirmation != nil && m.Call == nil {
					c.commit(r, confirmation)
				}
			}
		}
		c.now += hour
		c.workOff()
	}
	c.passSeconds(200)
	require.NotEmpty(t, c.allInstances())
	require.True(t, c.hasOutlastingChildren())
	c.mustLeaveNothing()
}

func TestAChildWhoseRootIsLostIsKnownByItsBusinessID(t *testing.T) {
	c := newLosingCluster(t, "call: callActivity; call child"+spreadCalls+"\nstart -> call")
	c.deploy("child", "work: serviceTask; job work\nstart -> work")
	c.lose(1, func() {
		c.must("r", inheritedID, start("p", inheritedID, nil))
		c.settle()
	})
	c.passSeconds(10)
	require.NotEmpty(t, c.allInstances())
	require.True(t, c.hasOutlastingChildren())
	c.mustLeaveNothing()
}

func TestAnEndedChildWhoseRootIsLostIsKnownByItsBusinessID(t *testing.T) {
	c := newLosingCluster(t, "call: callActivity; call child"+spreadCalls+"\nstart -> call")
	c.deploy("child", "start -> end")
	c.lose(1, func() {
		c.must("r", inheritedID, start("p", inheritedID, nil))
		c.settle()
	})
	c.passSeconds(10)
	require.NotEmpty(t, c.allInstances())
	require.True(t, c.hasOutlastingChildren())
	c.mustLeaveNothing()
}

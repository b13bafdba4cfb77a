package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/testing/knownissue"
	"github.com/millrace-io/millrace/internal/testing/short"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// A and B acknowledge starts without C. A dies, and B reboots on a copy of its whole machine.
func TestATrustedDiskThatIsSetBackGoesUnnoticed(t *testing.T) {
	t.Parallel()
	deniedWith := func(trust func(*world)) int {
		return countDenials(t, true, func(w *world) []*record.Call {
			trust(w)
			w.stopAll(record.Kill, w.nodes...)()
			w.awaitReady()
			b := w.nodes[1]
			restartC := w.stop(record.Kill, w.nodes[2])
			w.startWaiters()
			w.sleep(5 * time.Second)
			older := b.backUp()
			restoreState := w.backUpStateDir(b)
			starts := w.startWaiters()
			w.stop(record.Kill, w.nodes[0])
			restartB := w.stop(record.Reboot, b)
			b.disk.replace(dataDir, older)
			restoreState()
			restartB()
			restartC()
			w.sleep(5 * time.Second)
			return starts
		})
	}
	require.Zero(t, deniedWith(func(*world) {}), "by default")
	for _, trust := range []func(*world){func(w *world) { w.trustDisks = true }, func(w *world) { w.trustsNotes = true }} {
		denied := deniedWith(trust)
		knownissue.Limit(t, "trusted-older-disk", "Should be zero", func(t testing.TB) { require.Zero(t, denied) })
	}
}

func TestMostClocksThatAreAheadFireTimersEarly(t *testing.T) {
	var state api.State
	withClocks(t, 3, func(w *world) {
		w.deploy(sketched("rest", "doze: intermediateCatchEvent; duration PT30M\nstart -> doze -> end"))
		key := w.command(&api.Request{Op: &api.Request_Start{Start: &api.Start{ProcessId: "rest"}}}).Key
		stateOnceAhead := func(n *node) api.State {
			n.clockError = time.Hour
			w.sleep(90 * time.Second)
			return w.command(&api.Request{Op: &api.Request_GetInstance{GetInstance: &api.GetInstance{InstanceKey: key}}}).GetInstance().GetSummary().GetState()
		}
		w.must(stateOnceAhead(w.nodes[0]) == api.State_ACTIVE, "one wrong clock fires the timer")
		state = stateOnceAhead(w.nodes[1])
	})
	knownissue.Limit(t, "most-clocks-wrong", "Should not be", func(t testing.TB) { require.NotEqual(t, api.State_COMPLETED, state) })
}

// The two stop at their first contact, and what they acknowledged is saved by the steps in docs/troubleshooting.md.
func TestGivenUpNodesThatAreCutOffServeAndKeepWhatTheyAcknowledged(t *testing.T) {
	t.Parallel()
	p := reliablePlan(1, 3)
	p.replaceAfter = time.Hour
	var starts []*record.Call
	var saved string
	mustRecover(t, p, func(w *world) {
		pair := w.nodes[:2]
		heal := w.sever(pair, w.nodes[2:])
		restart := w.stopAll(record.Kill, pair...)
		w.sleep(5 * time.Second)
		w.leaveToSurvivors(pair)
		restart()
		starts = w.startWaitersVia(pair...)

		for _, n := range pair {
			n.mayStop = true
		}
		heal()
		all(w, pair, func(n *node) { w.mustStop(n, 10*time.Second, "has gone on without this node") })
		w.stop(record.Kill, w.nodes[2])
		for _, n := range pair {
			n.disk.find(dataDir).replace("GIVEN_UP", nil)
			n.mayStop = false
			n.revive()
		}
		saved = w.awaitBackup(w.beginBackup()).Name
	})
	inLife(t, p, 1, saved, func(w *world) { w.mustKeep(starts) })
	knownissue.Limit(t, "given-up-nodes-serve-again", "Should be empty", func(t testing.TB) { require.Empty(t, starts) })
}

func TestAMessageThatWasTakenInALostTimeIsDeliveredAgain(t *testing.T) {
	t.Parallel()
	takers := func(loses bool) (count int) {
		mustRecover(t, reliablePlan(1, 3), func(w *world) {
			box := w.fresh("box")
			w.insist(w.identify(record.Request{Op: record.Publish, Name: mail, Box: box, TTL: lasting}))
			w.sleep(time.Second)
			take := func() {
				key := w.mustStart(record.Request{Process: mailroom, Box: box, Delay: lasting})
				w.sleep(5 * time.Second)
				if w.messagesOf(key) > 0 {
					count++
				}
			}
			if loses {
				w.loseWrites(w.nodes, take)
				w.recoverGroups(anyGroup)
			} else {
				take()
			}
			take()
		})
		return count
	}
	require.Equal(t, 1, takers(false))
	afterLoss := takers(true)
	knownissue.Limit(t, "accepted-loss-delivers-again", "is not less than or equal to", func(t testing.TB) { require.LessOrEqual(t, afterLoss, 1) })
}

// The entry that rewrites the row is not among those that the followers run themselves.
func TestALeaderPassesOnARowThatItsMemoryHasSpoiled(t *testing.T) {
	t.Parallel()
	p := plantingPlan(1)
	p.sizes.WriteSetEvery = 100 * time.Millisecond
	p.sizes.CompareEvery = 0
	p.sizes.AuditOneIn = 0
	var start *record.Call
	var events []record.Event
	mustRecover(t, p, func(w *world) {
		start = w.insist(w.waiter())
		w.sleep(2 * w.sizes.CheckpointEvery)
		g := w.shardOf(start.Key)
		leader := g.nodes[0]
		w.plant(leader, g.id, w.alterJournal(start))()
		w.must(w.eventually(time.Minute, func() bool { return leader.replica(g.id).Leading }), "%s does not lead again", leader)
		w.startWaiters()
		w.send(start.Key, false)
		w.sleep(time.Second)
		w.stop(record.Kill, leader)
		_, events = w.journal(start.Key)
	})
	require.NotEmpty(t, events)
	knownissue.Expect(t, "bad-memory-spreads", `actual : "hd-`, func(t testing.TB) { require.Equal(t, start.ID, events[0].RequestID) })
	require.Equal(t, start.ID[1:], events[0].RequestID[1:], "only the spoiled byte differs")
}

// One cell of two goes back to before the messages, which are then repeated under their ids.
func TestAWaitThatALossHasReopenedGetsTheRepeatOfItsMessage(t *testing.T) {
	t.Parallel()
	missed := 0
	mustRecover(t, reliablePlan(1, 6), func(w *world) {
		cell := w.cellWithoutQuorumOfCatalog()
		var waiters []record.Key
		var messages []record.Request
		for range 40 {
			box := w.fresh("box")
			waiters = append(waiters, w.mustStart(record.Request{Process: mailroom, Box: box, Delay: lasting}))
			messages = append(messages, w.identify(record.Request{Op: record.Publish, Name: mail, Box: box, TTL: lasting}))
		}
		w.sleep(time.Second)
		w.loseWrites(cell, func() { all(w, messages, func(r record.Request) { w.insist(r) }) })
		w.recoverGroups(anyGroup)
		w.must(w.eventually(30*time.Second, func() bool { return w.catalog().UnrepairedLoss() == 0 }), "the loss is never repaired")
		for i, key := range waiters {
			w.insist(messages[i])
			w.sleep(time.Second)
			if w.messagesOf(key) == 0 {
				missed++
			}
		}
	})
	require.Zero(t, missed)
}

// One cell of two goes back to before some instances took their messages, and nobody repeats those.
func TestAWaitThatALossHasReopenedGetsItsMessageWithoutARepeat(t *testing.T) {
	t.Parallel()
	eachSeed(t, "6-nodes", func(t *testing.T, seed uint64) {
		mustRecover(t, reliablePlan(seed, 6), func(w *world) {
			cell := w.cellWithoutQuorumOfCatalog()
			var waiters []record.Key
			var messages []record.Request
			for len(waiters) < 40 {
				if box := w.fresh("box"); !slices.Contains(w.shardOfBox(box).nodes, cell[0]) {
					waiters = append(waiters, w.mustStart(record.Request{Process: mailroom, Box: box, Delay: lasting}))
					messages = append(messages, w.identify(record.Request{Op: record.Publish, Name: mail, Box: box, TTL: lasting}))
				}
			}
			w.sleep(time.Second)
			w.loseWrites(cell, func() { all(w, messages, func(r record.Request) { w.insist(r) }) })
			w.recoverGroups(anyGroup)
			w.sleep(10 * time.Second)
			for _, key := range waiters {
				w.must(w.messagesOf(key) == 1, "instance %d has %d messages", key, w.messagesOf(key))
			}
		})
	})
}

// One cell of two goes back to before some buffered messages were taken.
func TestAMessageWhoseTakerLostNothingIsNotDeliveredAgain(t *testing.T) {
	t.Parallel()
	doubled := 0
	mustRecover(t, reliablePlan(1, 6), func(w *world) {
		var boxes []string
		for range 40 {
			box := w.fresh("box")
			boxes = append(boxes, box)
			w.insist(w.identify(record.Request{Op: record.Publish, Name: mail, Box: box, TTL: lasting}))
		}
		w.sleep(time.Second)
		take := func() (takers []record.Key) {
			for _, box := range boxes {
				takers = append(takers, w.mustStart(record.Request{Process: mailroom, Box: box, Delay: lasting}))
			}
			w.sleep(5 * time.Second)
			return takers
		}
		var first []record.Key
		w.loseWrites(w.cellWithoutQuorumOfCatalog(), func() { first = take() })
		w.recoverGroups(anyGroup)
		for i, second := range take() {
			if w.messagesOf(first[i])+w.messagesOf(second) > 1 {
				doubled++
			}
		}
	})
	require.Zero(t, doubled)
}

// One cell of two loses writes, and is cut off from the other before that has read its journals.
func TestMessagesWithoutIDsGoOnWhileALossIsRepaired(t *testing.T) {
	t.Parallel()
	mustRecover(t, reliablePlan(1, 6), func(w *world) {
		cell := w.cellWithoutQuorumOfCatalog()
		var box string
		for box == "" || !slices.Contains(w.shardOfBox(box).nodes, cell[0]) {
			box = w.fresh("box")
		}
		w.loseWrites(cell, func() {})
		w.orderRecovery(anyGroup)
		heal := w.sever(cell, w.others(cell...))
		w.sleep(3 * time.Second)
		w.must(w.catalog().UnrepairedLoss() != 0, "the loss is already repaired")
		c := w.call(cell[0], record.Request{Op: record.Publish, Name: mail, Box: box, TTL: lasting, Token: w.fresh("t")})
		w.must(c.OK(), "the message waits for the other cell")
		heal()
	})
}

// The losing shard takes none of those waits until the repair has ended, and the reports for that are in the same outbox.
func TestAnOutboxFullOfHeldWaitsDoesNotKeepALossFromBeingRepaired(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	const waits = 5000
	mustRecover(t, reliablePlan(1, 6), func(w *world) {
		cell := w.cellWithoutQuorumOfCatalog()
		w.deploy(sketched("crowd", fmt.Sprintf("first: receiveTask; message first =box\nnap: intermediateCatchEvent; duration PT3S\n"+
			"take: receiveTask; message late =box; each n =for i in 1..%d return i\nstart -> first -> nap -> take", waits)))
		var box string
		var key uint64
		for key == 0 || !slices.Contains(w.shardOfBox(box).nodes, cell[0]) || slices.Contains(w.shardOf(record.Key(key)).nodes, cell[0]) {
			box = w.fresh("box")
			key = w.startWith("crowd", fmt.Sprintf(`{"box":%q}`, box))
		}
		w.command(publication("late", box, time.Hour))
		w.command(publication("first", box, time.Hour))
		w.loseWrites(cell, func() {})
		w.sleep(time.Minute)
		w.must(len(w.describe(key).Waits) >= waits, "the waits have not opened: %v", w.describe(key).Summary)
		w.orderRecovery(anyGroup)
		w.sleep(15 * time.Second)
		w.must(w.catalog().UnrepairedLoss() == 0, "the loss is not repaired")
		w.sleep(15 * time.Second)
		w.must(len(w.describe(key).Waits) == waits-1, "the buffered message has not been taken once")
	})
}

func TestTheClusterNamesTheShardsThatALosingShardWaitsFor(t *testing.T) {
	t.Parallel()
	mustRecover(t, reliablePlan(1, 6), func(w *world) {
		cell := w.cellWithoutQuorumOfCatalog()
		w.loseWrites(cell, func() {})
		w.orderRecovery(anyGroup)
		heal := w.sever(cell, w.others(cell...))
		w.sleep(time.Minute)
		cluster := w.describeCluster(cell[0])
		w.must(len(cluster.GetLossRepair().GetLosingShards()) > 0, "no shard is named as losing: %v", cluster)
		for _, shard := range cluster.Shards {
			isLosing := slices.Contains(w.nodesOf(w.catalog(), shard.Replicas), cell[0])
			w.must(slices.Contains(cluster.LossRepair.LosingShards, shard.Id) == isLosing, "shard %d is misplaced in %v", shard.Id, cluster.LossRepair)
			w.must(slices.Contains(cluster.LossRepair.AwaitedShards, shard.Id) != isLosing, "shard %d is misplaced in %v", shard.Id, cluster.LossRepair)
		}
		heal()
		w.sleep(15 * time.Second)
		w.must(w.describeCluster(cell[0]).LossRepair == nil, "the repair has not ended")
	})
}

func (w *world) messagesOf(key record.Key) int {
	return len(w.eventsOf(uint64(key), "MESSAGE_RECEIVED"))
}

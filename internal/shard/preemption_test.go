package shard

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/batches"
	"github.com/millrace-io/millrace/internal/shard/instances"
	"github.com/millrace-io/millrace/internal/shard/state"
	"github.com/millrace-io/millrace/internal/testing/knownissue"
)

// carrySlowly lets some time pass, in which each envelope takes 100 ms. A shard, which may be nil, is away.
func (c *cluster) carrySlowly(span int64, away *replica) {
	for end := c.now + span; c.now < end; c.now += 100 {
		c.workOff()
		for _, r := range c.shards {
			for _, m := range r.outbox() {
				if r == away || c.owner(m.Slot) == away {
					continue
				}
				if confirmation := c.deliver(m); confirmation != nil {
					c.commit(r, confirmation)
				}
			}
		}
	}
}

const underDeadline = "overdue: eventSubProcess\n  overdue-on: startEvent; duration PT1H\n"

const takesTurnsUnderDeadline = underDeadline + "a: receiveTask; message a k2\nb: receiveTask; message b k3\nstart -> a -> b -> a"

// returnToBacklog returns an instance whose shard has been down since its start. It is owed some messages, and its deadline is overdue.
func (c *cluster) returnToBacklog(messages int) uint64 {
	c.deploy("p", takesTurnsUnderDeadline)
	key := c.must("r", "k1", start("p", "", nil))
	for n := range messages / 2 {
		c.now++
		require.True(c.t, c.acknowledged(fmt.Sprint("a", n), publish("a", "k2", 2*hour, nil)))
		c.now++
		require.True(c.t, c.acknowledged(fmt.Sprint("b", n), publish("b", "k3", 2*hour, nil)))
	}
	c.now += hour
	return key
}

func TestADeadlineBehindALongBacklogIsOnTime(t *testing.T) {
	c := newDayLongCluster(t)
	key := c.returnToBacklog(200)
	c.carrySlowly(5*state.Second, nil)
	fired := c.countEvents(key, "TIMER_FIRED")
	c.carrySlowly(minute, nil)
	require.Equal(t, 200, c.countEvents(key, "MESSAGE_RECEIVED"))
	require.Equal(t, 1, c.countEvents(key, "TIMER_FIRED"))
	knownissue.Expect(t, "backlog-delays-timer", "actual : 0", func(t testing.TB) { require.Equal(t, 1, fired) })
}

func TestASuspensionLeavesNoBacklogAheadOfADeadline(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", takesTurnsUnderDeadline)
	key := c.tell("r", start("p", "", nil))
	c.tell("suspend", suspension(key, false))
	for n := range 100 {
		c.tell(fmt.Sprint("a", n), publish("a", "k2", 0, nil))
		c.tell(fmt.Sprint("b", n), publish("b", "k3", 0, nil))
	}
	c.now += hour
	c.must("resume", "", suspension(key, true))
	c.carrySlowly(state.Second, nil)
	require.Equal(t, 200, c.countEvents(key, "MESSAGE_RECEIVED"))
	require.Equal(t, 1, c.countEvents(key, "TIMER_FIRED"))
}

func TestADeadlineDoesNotPassABufferThatAnswers(t *testing.T) {
	for _, fault := range []string{"none", "an outage of its own shard"} {
		t.Run(fault, func(t *testing.T) {
			c := newDayLongCluster(t)
			key := c.returnToBacklog(80)
			c.carrySlowly(2*state.Second, nil)
			if fault != "none" {
				c.now += 3 * state.Second
			}
			c.carrySlowly(minute, nil)
			require.Equal(t, 80, c.countEvents(key, "MESSAGE_RECEIVED"))
			require.Equal(t, 1, c.countEvents(key, "TIMER_FIRED"))
			require.Zero(t, c.countEvents(key, "MESSAGE_MAY_HAVE_BEEN_MISSED"))
		})
	}
}

func TestADeadlineThatPassesASilentShardTakesAnEarlierOfferAlong(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", "a: receiveTask; message a k2\nlate: boundaryEvent; on a; duration PT1S\nsilent: receiveTask; message b k3\nstart -> a\nstart -> silent")
	key := c.must("r", "k1", start("p", "", nil))
	require.True(t, c.acknowledged("m", publish("a", "k2", hour, nil)))
	c.carrySlowly(500, c.shards[2])
	require.False(t, c.hasEvent(key, "MESSAGE_RECEIVED"))
	c.carrySlowly(4*state.Second, c.shards[2])
	require.Equal(t, []int{1, 0}, []int{c.countEvents(key, "MESSAGE_RECEIVED"), c.countEvents(key, "TIMER_FIRED")})
}

func TestADeadlinePassesABufferThatWaitsForASilentShard(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", "a: receiveTask; message a k2\nlate: boundaryEvent; on a; duration PT1S\nstart -> a")
	c.tell("m", publish("a", "k2", hour, nil))
	c.must("first", "k3", start("p", "", nil))
	c.deliver(c.shards[2].outbox()[0])
	key := c.must("second", "k1", start("p", "", nil))
	c.carrySlowly(4*state.Second, c.shards[2])
	require.Equal(t, 1, c.countEvents(key, "TIMER_FIRED"))
}

func TestTwoWaitsForOneMessageTakeABacklogWithoutAskingAgain(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", "rest: serviceTask; job rest\na: boundaryEvent; on rest; message m k2; non-interrupting\n"+
		"b: eventSubProcess\n  b-on: startEvent; message m k2; non-interrupting\nstart -> rest")
	key := c.must("r", "k1", start("p", "", nil))
	for n := range 30 {
		c.now++
		c.must(fmt.Sprint(n), "", publish("m", "k2", hour, nil))
	}
	carried := map[[2]uint64]bool{}
	for range 100 {
		for n, r := range c.shards {
			for _, m := range r.outbox() {
				if id := [2]uint64{uint64(n), m.Serial}; !carried[id] && m.Settle == nil {
					carried[id] = true
					c.commit(r, c.deliver(m))
				}
			}
		}
	}
	require.Equal(t, 30, c.countEvents(key, "MESSAGE_RECEIVED"))
}

func TestADeadlineDoesNotPassAnEarlierTimerOfItsChild(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", "leg: callActivity; call q\nlate: boundaryEvent; on leg; duration PT2M\nstart -> leg")
	c.deploy("q", "nap: intermediateCatchEvent; duration PT1M\nstart -> nap")
	key := c.tell("r", start("p", "", nil))
	c.now += hour
	c.commit(c.home(key), &record.Command{Work: &record.Work{Timers: 10, Process: c.definitions["p"]}})
	c.settle()
	require.Equal(t, 1, c.countEvents(key, "CHILD_COMPLETED"))
	c.mustLeaveNothing()
}

func TestABatchResumesTheMembersOfACallTreeTogether(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("leaf", "form: serviceTask; job form\nstart -> form")
	c.deploy("q", "leg: callActivity; call leaf\nstart -> leg")
	c.deploy("p", underDeadline+"leg: callActivity; call q\nstart -> leg")
	key := c.tell("r", start("p", "", nil))
	job := c.openJobs()["form"]
	members := []uint64{key, c.instanceWith("form")}
	for _, member := range members {
		c.tell("suspend", suspension(member, false))
	}
	c.tell("j", complete(job, nil))
	c.now += hour
	require.EqualValues(t, 2, c.resumeByBatch(members, c.settle))
	require.Equal(t, 1, c.countEvents(key, "CHILD_COMPLETED"))
}

// resumeByBatch has a batch operation find some instances of one shard, each in a slice of its own. It returns how many that has resumed.
func (c *cluster) resumeByBatch(found []uint64, afterSlice func(), conditions ...*api.Condition) uint64 {
	r := c.home(found[0])
	r.JudgeWith(func(api.Search_Kind, []*api.Condition) batches.Judge {
		return func(i instances.Kept) batches.Judgement {
			return batches.Judgement{Matches: i.ShownState() == api.State_SUSPENDED}
		}
	})
	c.commit(r, &record.Command{Batch: &api.Batch{Key: 1, Plan: &api.BatchPlan{Type: api.BatchPlan_RESUME_PROCESS_INSTANCE, Conditions: conditions}}})
	for n, member := range found {
		slice := &record.BatchSlice{BatchKey: 1, Number: uint64(n), Targets: []*record.BatchTarget{{Instance: member}}}
		if n+1 < len(found) {
			slice.Next = &api.Place{Key: found[n+1]}
		}
		c.commit(r, &record.Command{BatchSlice: slice})
		afterSlice()
	}
	done := r.batches.Read(1, nil).Batches[0]
	require.Equal(c.t, api.Batch_COMPLETED, done.State)
	require.Zero(c.t, done.Failed)
	return done.Completed
}

func TestTheOverdueTimersOfACallTreeFireInOrder(t *testing.T) {
	const parent = "leg: callActivity; call q\nremind: boundaryEvent; on leg; duration PT3S; non-interrupting\nlate: boundaryEvent; on leg; duration PT41S\nstart -> leg"
	for _, suspends := range []bool{false, true} {
		c := newDayLongCluster(t)
		c.deploy("q", "work: serviceTask; job work\nnudge: boundaryEvent; on work; cycle R/PT2S; non-interrupting\nstart -> work")
		c.deploy("p", parent)
		members := []uint64{c.tell("r", start("p", "", nil)), c.instanceWith("work")}
		for _, member := range members {
			if suspends {
				c.tell("suspend", suspension(member, false))
			}
		}
		c.now += minute
		if suspends {
			c.resumeByBatch(members, c.settle)
		}
		c.settle()
		require.Equal(t, 20, c.countEvents(members[1], "TIMER_FIRED"))
		c.mustLeaveNothing()
	}
}

func TestTheTimersOfAnOldCallTreeFireInOrderBeforeTheyAreListed(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("q", "nap: intermediateCatchEvent; duration PT25S\nstart -> nap")
	c.deploy("p", "leg: callActivity; call q\nlate: boundaryEvent; on leg; duration PT28S\nstart -> leg")
	key := c.tell("r", start("p", "", nil))
	r := c.home(key)
	c.storeAsUnlisted(key)
	c.now += minute
	c.commit(r, &record.Command{Work: &record.Work{Timers: 1, Process: c.definitions["p"]}})
	c.settle()
	require.Equal(t, 1, c.countEvents(key, "CHILD_COMPLETED"))
}

// Their ends are held, and so reach the parent in the order of the calls. If it is suspended too, they reach it as they come.
func TestABatchResumesSiblingsTogether(t *testing.T) {
	for withParent, want := range map[bool]string{false: "1", true: "2"} {
		c := newDayLongCluster(t)
		c.deploy("a", "ask: serviceTask; job a\nstart -> ask")
		c.deploy("b", "ask: serviceTask; job b\nstart -> ask")
		c.deploy("p", "a: callActivity; call a\nb: callActivity; call b\nstart -> a\nstart -> b")
		key := c.tell("r", start("p", "", nil))
		jobs := c.openJobs()
		members := []uint64{c.instanceWith("a"), c.instanceWith("b")}
		if withParent {
			members = append([]uint64{key}, members...)
		}
		for _, member := range members {
			c.tell("suspend", suspension(member, false))
		}
		c.tell("b", complete(jobs["b"], numbered(1)))
		c.tell("a", complete(jobs["a"], numbered(2)))
		c.resumeByBatch(members, func() {
			c.settle()
			require.Equal(t, api.State_COMPLETED, c.describe(key).Summary.State, "the first slice resumes them all")
		})
		require.Equal(t, want, c.variable(key, "n"))
	}
}

func TestABatchResumesAChildOnlyOnce(t *testing.T) {
	c := newDayLongCluster(t)
	members := c.suspendedWithChild()
	c.resumeByBatch(members, func() { c.must("again", "", suspension(members[1], false)) })
	require.Equal(t, 1, c.countEvents(members[1], "INSTANCE_RESUMED"))
}

func TestABatchForASignalResumesOnlyWhatItsSearchHasFound(t *testing.T) {
	c := newDayLongCluster(t)
	require.EqualValues(t, 1, c.resumeByBatch(c.suspendedWithChild()[:1], c.settle, &api.Condition{Field: api.FieldSignalKey}))
}

func TestABatchForASignalResumesACallTreeTogether(t *testing.T) {
	for _, items := range []int{1, 20_000} {
		c := newDayLongCluster(t)
		c.deploy("q", fmt.Sprintf("busy: task; each n =for i in 1..%d return i; sequential\n", items)+
			"hear: intermediateCatchEvent; signal s2\nask: serviceTask; job ask\nnap: intermediateCatchEvent; duration PT1M\nstart -> busy -> hear -> ask -> nap")
		c.deploy("p", "leg: callActivity; call q\nlate: boundaryEvent; on leg; duration PT1H\nhear: intermediateCatchEvent; signal s2\nstart -> leg\nstart -> hear")
		key := c.must("r", "", start("p", "", nil))
		c.settle()
		signal := c.tell("g", broadcast("s2", nil))
		members := []uint64{key, c.instanceWith("ask")}
		for n, req := range []*api.Request{suspension(members[0], false), suspension(members[1], false), complete(c.openJobs()["ask"], nil)} {
			c.tell(fmt.Sprint(n), req)
		}
		c.now += 2 * hour
		require.EqualValues(t, 2, c.resumeByBatch(members, c.settle, &api.Condition{Field: api.FieldSignalKey, Operands: []*api.Operand{{Number: int64(signal)}}}))
		require.Equal(t, 1, c.countEvents(key, "CHILD_COMPLETED"))
	}
}

func (c *cluster) suspendedWithChild() (members []uint64) {
	c.deploy("q", "ask: serviceTask; job ask\nstart -> ask")
	c.deploy("p", "leg: callActivity; call q\nstart -> leg")
	members = []uint64{c.tell("r", start("p", "", nil)), c.instanceWith("ask")}
	for _, member := range members {
		c.tell("suspend", suspension(member, false))
	}
	return members
}

func TestAParentTakesAMessageBeforeItsChild(t *testing.T) {
	for seed := range uint64(40) {
		c := newDayLongCluster(t)
		c.deploy("q", "take: receiveTask; message m k2\nstart -> take")
		c.deploy("p", "leg: callActivity; call q\nstop: boundaryEvent; on leg; message m k2\nstart -> leg")
		story := []*api.Request{start("p", "", nil), publish("m", "k2", hour, nil)}
		c.tell("first", story[seed%2])
		c.must("second", "k1", story[1-seed%2])
		c.carryAtRandom(rand.New(rand.NewPCG(seed, 0)), 100)
		c.settle()
		require.Equal(t, 1, c.countAllEvents("MESSAGE_RECEIVED"), "seed %d", seed)
		require.Equal(t, 1, c.countAllEvents("INSTANCE_TERMINATED"), "seed %d", seed)
	}
}

func TestAPassedWaitLeavesOnlyItsMessagesToTheNextWaitOfItsProcess(t *testing.T) {
	for _, isOwed := range []bool{true, false} {
		c := newDayLongCluster(t)
		c.deploy("q", "mail: serviceTask; job mail\nheard: boundaryEvent; on mail; message m k2; non-interrupting\nstart -> mail")
		c.deploy("p", "first: receiveTask; message m k2\nlate: boundaryEvent; on first; duration PT1S\nleg: callActivity; call q\n"+
			"second: receiveTask; message m k2\nhear: intermediateCatchEvent; signal s3\nstart -> first\nlate -> leg -> second -> hear")
		if isOwed {
			c.tell("m", publish("m", "k2", state.Second, nil))
		}
		key := c.must("r", "k1", start("p", "", nil))
		c.carrySlowly(5*state.Second, c.shards[1])
		if !isOwed {
			c.tell("m", publish("m", "k2", hour, nil))
		}
		c.tell("g", broadcast("s3", nil))
		c.tell("j", complete(c.openJobs()["mail"], nil))
		require.Equal(t, 1, c.countEvents(key, "MESSAGE_RECEIVED"))
		require.Empty(t, c.signalsReceivedBy(key))
	}
}

package shard

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/messages"
	"github.com/millrace-io/millrace/internal/shard/state"
	"github.com/millrace-io/millrace/internal/testing/short"
)

const waitsOnce = "take: receiveTask; message item k2\nquit: boundaryEvent; on take; duration PT1M\nstart -> take"

// attempts returns the attempts in the outbox of k2's shard.
func (c *cluster) attempts() []*record.Envelope {
	return slices.DeleteFunc(c.shards[1].outbox(), func(m *record.Envelope) bool { return m.DeliveryAttempt == nil })
}

func TestOnlyInstancesThatWaitOnceGetTheirOffersTogether(t *testing.T) {
	for model, want := range map[string]int{waitsOnce: 1 + messages.MaxPipelined, workingLoop: 1} {
		c := newDayLongCluster(t)
		c.deploy("p", model)
		c.startMany("p", 100)
		c.settle()
		c.publishMany("m", 100, hour)
		require.Len(t, c.attempts(), want)
	}
}

func TestAcknowledgedMessagesAreOfferedOneAtATime(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", waitsOnce)
	c.publishMany("m", 10, hour)
	c.startMany("p", 10)
	for _, m := range c.shards[0].outbox() {
		c.deliver(m)
	}
	c.publishMany("later", 10, hour)
	require.Len(t, c.attempts(), 1)
}

func TestAMessageWhoseWaitHasClosedGoesFirstToTheNext(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", waitsOnce)
	var waiting []uint64
	for n := range 4 {
		waiting = append(waiting, c.tell(fmt.Sprint("r", n), start("p", "", nil)))
	}
	c.must("cancel", "", cancel(waiting[0]))
	sent := c.publishMany("m", 3, 0)
	c.now += state.Second
	c.settle()
	require.Equal(t, sent[1:2], c.messagesTakenBy(waiting[1]))
	require.Equal(t, sent[2:], c.messagesTakenBy(waiting[2]))
	require.Equal(t, sent[:1], c.messagesTakenBy(waiting[3]))
	c.mustLeaveNothing()
}

// A publication is what its sender has seen of a message, in the steps of a test.
type publication struct {
	key             uint64
	sent, confirmed int
}

// Instances come, leave and are suspended, while envelopes are lost, repeated and reordered, and shards restart and split.
func FuzzInstancesThatWaitOnceShareAKey(f *testing.F) {
	for seed := range short.Seeds(40) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		t.Parallel()
		c := newDayLongCluster(t)
		c.deploy("p", waitsOnce)
		instances, sent := c.shareAKeyOnce(rand.New(rand.NewPCG(seed, 5)))
		takers := map[uint64][]uint64{}
		for _, key := range instances {
			for _, message := range c.messagesTakenBy(key) {
				takers[message] = append(takers[message], key)
			}
		}
		isWaiting := func(key uint64) bool { return c.describe(key).Summary.State == api.State_ACTIVE }
		for _, m := range sent {
			var reported []uint64
			for _, d := range c.messageStatus(m.key).Deliveries {
				reported = append(reported, d.InstanceKey)
			}
			require.Equal(t, takers[m.key], reported)
			require.LessOrEqual(t, len(reported), 1, "a message reached the process twice")
			require.False(t, c.home(m.key).BarrierIsPending(m.key), "a publication is never answered")
			if reported == nil {
				require.False(t, slices.ContainsFunc(instances, isWaiting), "a wait is left without its message")
				require.False(t, slices.ContainsFunc(sent, func(next *publication) bool {
					return next.sent > m.confirmed && takers[next.key] != nil
				}), "an acknowledged message was passed over")
			}
		}
		c.mustEndEverything()
	})
}

func (c *cluster) shareAKeyOnce(random *rand.Rand) (instances []uint64, sent []*publication) {
	var earlier []*record.Envelope
	const steps = 500
	for step := range steps {
		id := fmt.Sprint(step)
		switch n := random.IntN(40); {
		case n < 9 && step/100%2 == 0 || len(instances) == 0:
			instances = append(instances, c.must(id, fmt.Sprint("k", 1+random.IntN(3)), start("p", "", nil)))
		case n < 12:
			sent = append(sent, &publication{c.must(id, "", publish("item", "k2", hour, nil)), step, steps})
		case n < 14:
			recent := instances[len(instances)-1-random.IntN(min(20, len(instances)))]
			c.submit(c.command(id, "", []*api.Request{cancel(recent), suspension(recent, false)}[n-12]))
		case n == 14 && len(earlier) > 0:
			c.deliver(earlier[random.IntN(len(earlier))])
		case n == 15:
			c.shards[random.IntN(len(c.shards))].restart()
		case n == 16 && len(c.shards) < 6:
			(&eagerClient{cluster: c, random: random}).splitAtRandom()
		default:
			for _, r := range c.shards {
				earlier = append(earlier, r.outbox()...)
			}
			c.carryAtRandom(random, random.IntN(4))
		}
		c.now += []int64{1, 1, 1, 300}[random.IntN(4)]
		c.workOff()
		for _, m := range sent {
			if !c.home(m.key).BarrierIsPending(m.key) {
				m.confirmed = min(m.confirmed, step)
			}
		}
	}
	c.settle()
	for _, key := range instances {
		c.submit(c.command("resume", "", suspension(key, true)))
	}
	c.settle()
	return instances, sent
}

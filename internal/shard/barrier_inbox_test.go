package shard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/testing/knownissue"
)

// An endlessLoop is an instance in which one path never rests and can reach no wait. In the other, the message c opens
// the waits for a and b, and b opens the wait for d.
type endlessLoop struct {
	*cluster
	key uint64
}

func startEndlessLoop(t *testing.T) endlessLoop {
	c := newDayLongCluster(t)
	c.deploy("p", "fork: parallelGateway\nmerge: exclusiveGateway\nspin: task\n"+
		"c: receiveTask; message c k2\nd: receiveTask; message d k2\n"+
		"work: serviceTask; job work\na: boundaryEvent; on work; message a k2; non-interrupting\nb: boundaryEvent; on work; message b k2; non-interrupting\n"+
		"start -> fork -> c -> work\nb -> d\nfork -> merge -> spin -> merge")
	l := endlessLoop{c, c.must("r", "k1", start("p", "", nil))}
	require.True(t, l.passesBarrierWithin(10), "the start")
	return l
}

// passesBarrierWithin reports whether the instance's barrier ends before some seconds have passed.
func (l endlessLoop) passesBarrierWithin(seconds int) bool {
	home := l.home(l.key)
	for ; seconds > 0 && home.HoldStands(l.key); seconds-- {
		l.now += second
		l.commit(home, work(1, 4, 0))
		for _, r := range l.shards {
			for _, m := range r.outbox() {
				if confirmation := l.deliver(m); confirmation != nil {
					l.commit(r, confirmation)
				}
			}
		}
	}
	return !home.HoldStands(l.key)
}

func (l endlessLoop) awaits(name string) bool {
	for w := range l.home(l.key).instances.get(l.key).Waits() {
		if w.Kind == process.MessageWait && w.Name == name {
			return true
		}
	}
	return false
}

func TestAMessageThatNoWaitCanTakeIsAcknowledgedBesideAnEndlessLoop(t *testing.T) {
	l := startEndlessLoop(t)
	for _, attempt := range []string{"first", "repeated"} {
		result := l.submit(l.command("b", "", send(l.key, "b", nil)))
		require.Equal(t, api.Code_OK, result.Code)
		require.True(t, l.passesBarrierWithin(10), "the %s attempt", attempt)
	}
}

func TestARequestBesideAnEndlessLoopWaitsForTheMessageThatItFreesFromTheInbox(t *testing.T) {
	l := startEndlessLoop(t)
	for _, name := range []string{"a", "b", "c"} {
		l.must(name, "", send(l.key, name, nil))
	}
	require.True(t, l.passesBarrierWithin(600))
	require.True(t, l.awaits("d"))
}

func TestMessagesOfManyNamesAreAcknowledgedBesideAnEndlessLoop(t *testing.T) {
	l := startEndlessLoop(t)
	for n := range 17 {
		require.True(t, l.passesBarrierWithin(10), "with %d names in the inbox", n)
		l.must(fmt.Sprint("other", n), "", send(l.key, fmt.Sprint("other", n), nil))
	}
	acknowledged := l.passesBarrierWithin(120)
	knownissue.Expect(t, "endless-work-holds-reply", func(t testing.TB) { require.True(t, acknowledged) })
}

package shard

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/testing/knownissue"
)

// A message with these variables is answered by an update.
var tooLargeForAReceipt = []byte(`{"note":"` + strings.Repeat("n", 5000) + `"}`)

// A queueOfTwo has two instances that wait at one mailbox on another shard.
type queueOfTwo struct {
	*losingCluster
	first, second uint64
	opening       *record.Envelope
}

func newQueueOfTwo(t *testing.T) *queueOfTwo {
	q := &queueOfTwo{losingCluster: newLosingCluster(t, "wait: receiveTask; message item k2\npack: serviceTask; job pack\nstart -> wait -> pack")}
	q.first = q.must("first", "k1", start("p", "", nil))
	q.opening = q.shards[0].outbox()[0]
	q.now++
	q.second = q.begin("second")
	q.now++
	return q
}

// offer publishes a message, and returns its offer to the first instance.
func (q *queueOfTwo) offer() *record.Envelope {
	q.must("m", "", publish("item", "k2", hour, nil))
	return q.shards[1].outbox()[0]
}

func (q *queueOfTwo) eraseFirst() {
	q.must("cancel", "", cancel(q.first))
	q.must("erase", "", erase(q.first))
}

func (q *queueOfTwo) setFirstAside() {
	q.commit(q.shards[0], &record.Command{SetAside: &record.SetAside{Instance: q.first}})
}

func (q *queueOfTwo) mustEndWith(offer *record.Envelope, taker uint64) {
	q.settle()
	deliveries := q.messageStatus(offer.Offer.Message).Deliveries
	require.Len(q.t, deliveries, 1)
	require.Equal(q.t, taker, deliveries[0].InstanceKey)
	require.Equal(q.t, taker == q.second, q.describe(q.second).Waits[0].Kind == "JOB")
}

func TestAReceiptAnswersAnOffer(t *testing.T) {
	q := newQueueOfTwo(t)
	offer := q.offer()
	q.commit(q.shards[1], q.deliver(offer))
	require.Empty(t, q.shards[0].outbox())
	require.Empty(t, q.shards[1].outbox())
	q.mustEndWith(offer, q.first)
	q.mustLeaveNothing()
}

func TestAMessageWhoseReceiptIsLostReachesNoSecondInstance(t *testing.T) {
	for name, meanwhile := range map[string]func(*queueOfTwo){
		"nothing":               func(*queueOfTwo) {},
		"erased":                (*queueOfTwo).eraseFirst,
		"set aside":             (*queueOfTwo).setFirstAside,
		"a loss at the taker":   func(q *queueOfTwo) { q.lose(1, func() {}) },
		"a loss at the mailbox": func(q *queueOfTwo) { q.lose(2, func() {}) },
		"erased, and a loss elsewhere": func(q *queueOfTwo) {
			q.eraseFirst()
			q.lose(3, func() {})
		},
		"grown long, and set aside": func(q *queueOfTwo) {
			for n := range 9 {
				q.must(fmt.Sprint(n), "", set(q.first, tooLargeForAReceipt))
			}
			q.setFirstAside()
		},
	} {
		t.Run(name, func(t *testing.T) {
			q := newQueueOfTwo(t)
			offer := q.offer()
			q.deliver(offer)
			meanwhile(q)
			q.mustEndWith(offer, q.first)
		})
	}
}

func TestAReviewThatOvertakesAReceiptDoesNotPassTheMessageOn(t *testing.T) {
	for name, meanwhile := range map[string]func(*queueOfTwo){
		"nothing":               func(*queueOfTwo) {},
		"set aside":             (*queueOfTwo).setFirstAside,
		"a loss at the taker":   func(q *queueOfTwo) { q.lose(1, func() {}) },
		"a loss at the mailbox": func(q *queueOfTwo) { q.lose(2, func() {}) },
	} {
		t.Run(name, func(t *testing.T) {
			q := newQueueOfTwo(t)
			q.must("leave", "", cancel(q.begin("third")))
			q.settle()
			q.deliver(q.opening) // After a later wait's closing, this repeat is suspect.
			offer := q.offer()
			q.deliver(offer)
			meanwhile(q)
			q.now += 2 * minute
			q.workOff()
			for _, review := range q.shards[1].outbox() {
				if review.Offer.Message == 0 {
					q.deliverWithAnswer(review)
				}
			}
			q.mustEndWith(offer, q.first)
		})
	}
}

func (q *queueOfTwo) deliverWithAnswer(offer *record.Envelope) {
	q.deliver(offer)
	for _, m := range q.shards[0].outbox() {
		q.deliver(m)
	}
}

func TestAnotherOfferThatOvertakesAReceiptDoesNotPassTheMessageOn(t *testing.T) {
	q := newQueueOfTwo(t)
	offer := q.offer()
	q.deliver(offer)
	other := proto.CloneOf(offer)
	other.Offer.Message--
	q.deliverWithAnswer(other)
	q.mustEndWith(offer, q.first)
}

func TestAMessageWhoseTakerIsErasedReachesNoSecondInstanceAfterALoss(t *testing.T) {
	q := newQueueOfTwo(t)
	q.deliver(q.offer())
	q.eraseFirst()
	q.lose(1, func() {})
	q.settle()
	taken := q.messagesTakenBy(q.second)
	knownissue.Expect(t, "erased-taker-after-loss", func(t testing.TB) { require.Empty(t, taken) })
}

func TestAWaitThatHasGoneWithoutItsMailboxKnowingDoesNotSwallowAMessage(t *testing.T) {
	leave := func(q *queueOfTwo) {
		q.eraseFirst()
		q.settle()
	}
	for name, before := range map[string]func(*queueOfTwo){
		"its closing is on its way": (*queueOfTwo).eraseFirst,
		"set aside":                 (*queueOfTwo).setFirstAside,
		"its closing is lost":       func(q *queueOfTwo) { q.lose(2, func() { leave(q) }) },
		"its opening is repeated": func(q *queueOfTwo) {
			leave(q)
			q.deliver(q.opening)
		},
		"its closing is set aside": func(q *queueOfTwo) {
			q.eraseFirst()
			q.commit(q.shards[1], &record.Command{SetAside: &record.SetAside{Command: identity(q.bound(q.shards[0].outbox()[0]))}})
			q.settle()
		},
	} {
		t.Run(name, func(t *testing.T) {
			q := newQueueOfTwo(t)
			before(q)
			offer := q.offer()
			require.Equal(t, q.first, offer.Offer.Subscription.Instance)
			q.deliver(offer)
			q.mustEndWith(offer, q.second)
		})
	}
}

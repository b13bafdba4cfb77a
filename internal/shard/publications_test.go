package shard

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/messages"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// A seenMessage is what the sender of a message can know of it.
type seenMessage struct {
	key uint64
	// publishedAt has the ticks at which it was stored or renewed, and expiresAt its expiry after the last.
	publishedAt []int
	expiresAt   int64
	timeToLive  int64
	// pending says that a reply to it is held, and pendingUntil is the last time at which one was.
	pending      bool
	pendingUntil int64
	// acknowledgedUntil is the expiry that it had when it was last acknowledged, or zero.
	acknowledgedUntil int64
}

func (o *observer) sawPublication(r *replica, result Result) {
	m := o.messages[result.Key]
	if m == nil {
		m = &seenMessage{key: result.Key}
		o.messages[result.Key] = m
	}
	if expiresAt := r.correlationBuffers.Message(m.key).ExpiresAt; expiresAt != m.expiresAt {
		m.expiresAt = expiresAt
		m.timeToLive = expiresAt - r.Meta.Now
		m.publishedAt = append(m.publishedAt, o.tick)
	}
	m.pending = true
}

// sawCommit acknowledges the publications of a shard that no longer wait for a receiver. That is no later
// than their senders hear of it, so it binds the shard at least as much.
func (o *observer) sawCommit(r *replica, now int64) {
	for _, m := range o.messages {
		if !m.pending || o.home(m.key) != r {
			continue
		}
		m.pendingUntil = now
		if msg := r.correlationBuffers.Message(m.key); msg == nil || !r.correlationBuffers.Delays(m.key, nil) {
			m.pending = false
			m.acknowledgedUntil = m.expiresAt
		}
	}
}

type consumerID struct{ process, correlationKey string }

// sawWaits notes the message waits that some new events of an instance have closed.
func (o *observer) sawWaits(key uint64, events []*api.Event) {
	if len(events) == 0 || !slices.Contains(recurringModels, o.processOf[key]) {
		return
	}
	open := o.openWaits[key]
	inputs := 0
	for _, e := range events {
		if e.Type == "MESSAGE_WAIT_OPENED" {
			open = append(open, process.Wait{ID: e.Version, OpenedAt: e.Time, CorrelationKey: e.CorrelationKey})
		} else if e.RequestId != "" || e.Type == "TIMER_FIRED" {
			inputs++
		}
	}
	last := events[len(events)-1]
	endedAtOnce := inputs == 1 && (last.Type == "INSTANCE_COMPLETED" || last.Type == "INSTANCE_TERMINATED")
	o.openWaits[key] = slices.DeleteFunc(open, func(w process.Wait) bool {
		closed := !o.isOpen(waitOf{key, w.ID})
		if id := (consumerID{o.processOf[key], w.CorrelationKey}); closed && !endedAtOnce {
			o.stays[id] = append(o.stays[id], interval{wait: waitOf{key, w.ID}, opened: w.OpenedAt - maxUncertainty, closed: last.Time})
		}
		return closed
	})
}

// expiryFor returns a time after which a message had expired for its taker, judging by that instance's waits that had
// closed when it was taken, other than the one that took it.
func (o *observer) expiryFor(id consumerID, m *seenMessage, taker waitOf, takenAt int64) int64 {
	stays := slices.DeleteFunc(slices.Clone(o.stays[id]), func(s interval) bool {
		return s.wait.instance != taker.instance || s.wait == taker || s.closed > takenAt+maxUncertainty
	})
	slices.SortFunc(stays, func(a, b interval) int { return cmp.Compare(a.opened, b.opened) })
	return expiryAfter(stays, m.expiresAt, m.timeToLive)
}

// mayFollow reports whether m was published, or renewed, no earlier than another message first was.
func (m *seenMessage) mayFollow(earlier *seenMessage) bool {
	if len(m.publishedAt) == 1 {
		return m.key > earlier.key
	}
	return m != earlier && slices.Max(m.publishedAt) >= earlier.publishedAt[0]
}

// checkDeadline is P2 at the moment that a deadline fires. Unless the journal has said that the wait may have
// missed a message, the process has had every acknowledged message to which the wait had a claim.
func (o *observer) checkDeadline(key uint64) {
	journal := o.journals[key]
	var wait seenEvent
	for _, e := range journal {
		if e.Type == "MESSAGE_WAIT_OPENED" {
			wait = e
		} else if e.Type == "ELEMENT_COMPLETED" && e.ElementId == "take" || e.Type == "MESSAGE_MAY_HAVE_BEEN_MISSED" {
			wait = seenEvent{}
		}
	}
	if wait.Event == nil {
		return
	}
	for _, m := range o.messages {
		status := o.messageStatus(m.key)
		if status.GetCorrelationKey() != wait.CorrelationKey || m.acknowledgedUntil < wait.Time {
			continue
		}
		reached := slices.ContainsFunc(status.Deliveries, func(d *api.Delivery) bool { return d.ProcessId == o.processOf[key] })
		require.True(o.t, reached, "the deadline of %d beat %v", key, status)
	}
}

const loopingModel = "tick: receiveTask; message tick k2\nstart -> tick -> tick"

// carryOnce delivers the envelopes that each shard has now, and none that these cause.
func (c *cluster) carryOnce() { c.carryExcept(func(*replica, *record.Envelope) bool { return false }) }

func (c *cluster) carryExcept(isLost func(from *replica, m *record.Envelope) bool) {
	for _, r := range c.shards {
		for _, m := range r.outbox() {
			if isLost(r, m) {
				continue
			}
			if confirmation := c.deliver(m); confirmation != nil {
				c.commit(r, confirmation)
			}
		}
	}
}

func (c *cluster) messagesTakenBy(instance uint64) (taken []uint64) {
	for _, e := range c.journal(instance, 1) {
		if e.Type == "MESSAGE_RECEIVED" {
			taken = append(taken, e.Key)
		}
	}
	return taken
}

func TestABusyKeyDeliversManyMessagesInEachRoundTrip(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", loopingModel)
	key := c.must("r", "k1", start("p", "", nil))
	c.settle()
	var sent []uint64
	for range 20 {
		for range 200 {
			sent = append(sent, c.must(fmt.Sprint(len(sent)), "", publish("tick", "k2", state.Second, nil)))
		}
		c.now += state.Second
		c.carryOnce()
	}
	for range 3 {
		c.carryOnce()
	}
	require.Equal(t, sent, c.messagesTakenBy(key))
	c.mustLeaveNothing()
}

func TestAKeyWhoseReceiverIsCutOffRefusesPublicationsAndLosesNone(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", loopingModel)
	key := c.must("r", "k1", start("p", "", nil))
	c.settle()
	var sent []uint64
	for n := range 1 + messages.MaxDelayedAcks {
		sent = append(sent, c.must(fmt.Sprint(n), "", publish("tick", "k2", state.Second, nil)))
	}
	refused := c.submit(c.command("one too many", "", publish("tick", "k2", state.Second, nil)))
	require.Equal(t, api.Code_RESOURCE_EXHAUSTED, refused.Code)
	require.Equal(t, sent[1], c.must("1", "", publish("tick", "k2", state.Second, nil)), "a repeat is not refused")

	c.now += minute
	c.settle()
	sent = append(sent, c.must("one too many", "", publish("tick", "k2", state.Second, nil)))
	c.settle()
	require.Equal(t, sent, c.messagesTakenBy(key))
	c.mustLeaveNothing()
}

func TestABuffersOnlyMessageTakesTwoRowsAndKeepsItsID(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", "take: receiveTask; message item k2\nstart -> take -> end")
	c.must("r", "k1", start("p", "", nil))
	id := strings.Repeat("i", 100)
	first := c.must(id, "", publish("item", "k2", hour, nil))
	c.settle()
	r := c.shards[1]
	require.Zero(t, countRows(&r.State, rows.TableLastTaken))
	buffers := r.Rows.FirstKeys(rows.In(rows.TableBuffer), rows.In(rows.TableBuffer).End(), 2)
	require.Len(t, buffers, 1)
	require.Less(t, len(r.Rows.Get(buffers[0])), 50)

	require.Equal(t, first, c.must(id, "", publish("item", "k2", hour, nil)))
	require.NotEqual(t, first, c.must("second", "", publish("item", "k2", hour, nil)))
	require.Equal(t, first, c.must(id, "", publish("item", "k2", hour, nil)), "the second message has displaced the first's id")
	c.mustLeaveNothing()
}

package shard

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// mustHaveKeptPromises judges a cluster that has settled.
func (o *observer) mustHaveKeptPromises() {
	require.Empty(o.t, o.held, "replies that are still held")
	o.checkRequests()
	o.checkInstances()
	for _, key := range o.instances {
		o.checkDedupRecords(key)
	}
	for id, a := range o.accepted {
		if a.GetPublish() != nil {
			o.checkMessage(o.messageStatus(a.key))
		} else if a.GetBroadcast() != nil {
			o.checkSignal(id, o.signals[id])
		}
	}
}

// receivers returns an instance for each event that stands for a request.
func (o *observer) receivers(requestID string) (instances []uint64) {
	for _, key := range o.instances {
		for _, e := range o.journals[key] {
			if e.RequestId == requestID {
				instances = append(instances, key)
			}
		}
	}
	return instances
}

// P1: what was acknowledged is in one journal once, and what was refused in none.
func (o *observer) checkRequests() {
	for id := range o.sentAt {
		if a, ok := o.accepted[id]; !ok {
			require.Empty(o.t, o.receivers(id), "refused request %s", id)
		} else if a.GetPublish() == nil && a.GetBroadcast() == nil {
			require.Len(o.t, o.receivers(id), 1, "request %v", a.Request)
		}
	}
}

// P4, P5 and the rules of uniqueness.
func (o *observer) checkInstances() {
	var listed, kept []uint64
	for _, r := range o.shards {
		listed = append(listed, r.listAll()...)
	}
	locks := map[string]bool{}
	jobs := map[JobChange]bool{}
	for _, key := range o.instances {
		i := o.home(key).instances.Get(key)
		if i == nil {
			continue
		}
		kept = append(kept, key)
		o.home(key).mustFold(key)
		for n, e := range o.journal(key, 1) {
			require.Equal(o.t, marshal(o.journals[key][n].Event), marshal(e), "an event of %d has changed", key)
		}
		if lock := fmt.Sprint(i.Model.ID, "/", i.BusinessID, "/", i.StartCorrelationKey); i.State == api.State_ACTIVE && i.BusinessID+i.StartCorrelationKey != "" {
			require.False(o.t, locks[lock], "two active instances hold %s", lock)
			locks[lock] = true
		}
		for w := range i.Waits() {
			require.False(o.t, w.Pending, "%d still waits for the directory", key)
			require.False(o.t, w.Kind == process.TimerWait && w.DueAt <= o.now, "a timer of %d is overdue", key)
			if w.Kind == process.JobWait {
				jobs[JobChange{Type: w.Name, Position: JobPosition{Since: w.OpenedAt, Key: w.Key}}] = true
			}
		}
	}
	require.ElementsMatch(o.t, kept, listed)
	for job, queued := range o.queuedJobs {
		require.Equal(o.t, queued, jobs[job], "%+v", job)
		delete(jobs, job)
	}
	require.Empty(o.t, jobs, "jobs that no leader was told of")
}

// P2 and P3, as one instance sees them. An element with several tokens has a catch for
// each, and they are served oldest first.
func (o *observer) checkDedupRecords(key uint64) {
	opened := map[string][]seenEvent{}
	countsFrom := map[uint64]int64{}
	tokens := map[string]int{}
	lastMessage := map[string]uint64{}
	catchesLeft := map[string]int{}
	latestSent := -1
	var latestDue int64
	var input string
	for _, e := range o.journals[key] {
		if e.RequestId != "" || e.Type == "TIMER_FIRED" {
			input = e.RequestId
		}
		catches := max(1, tokens[e.ElementId])
		wait := func() seenEvent { return opened[e.ElementId][max(0, len(opened[e.ElementId])-catches)] }
		switch {
		case e.Type == "ELEMENT_ACTIVATED":
			tokens[e.ElementId]++
		case e.Type == "ELEMENT_COMPLETED" || e.Type == "ELEMENT_TERMINATED":
			tokens[e.ElementId] = catches - 1
		case e.Type == "MESSAGE_WAIT_OPENED" || e.Type == "SIGNAL_WAIT_OPENED":
			opened[e.ElementId] = append(opened[e.ElementId], e)
			countsFrom[e.Version] = cmp.Or(o.queuedAt[input], e.Time)
		case e.Type == "MESSAGE_RECEIVED" && e.Key != 0 && e.Version > 2:
			m := o.messages[e.Key]
			if last := lastMessage[e.CorrelationKey]; last != 0 {
				require.True(o.t, m.mayFollow(o.messages[last]), "%d took a message out of order at %d", key, e.Version)
			}
			lastMessage[e.CorrelationKey] = e.Key
			// A message does not expire before it has been acknowledged.
			expiry := o.expiryFor(consumerID{o.processOf[key], e.CorrelationKey}, m, waitOf{key, wait().Version}, e.Time)
			require.Less(o.t, countsFrom[wait().Version]-maxUncertainty, max(expiry, m.pendingUntil), "%d took an expired message", key)
		case e.Type == "TIMER_FIRED":
			latestDue = max(latestDue, e.DueAt)
		case e.Type == "SIGNAL_RECEIVED":
			ackedAt := o.signals[e.RequestId].ackedAt
			catch := e.RequestId + " at " + e.ElementId
			if _, caught := catchesLeft[catch]; !caught {
				catchesLeft[catch] = catches
			}
			require.Positive(o.t, catchesLeft[catch], "%d caught %s twice", key, catch)
			catchesLeft[catch]--
			if wait().tick > ackedAt { // Its cause must have come earlier. The rule after this one covers requests.
				require.LessOrEqual(o.t, latestDue, o.signals[e.RequestId].ackedTime+maxUncertainty, "%d began to wait after %s", key, e.RequestId)
			}
			require.Less(o.t, latestSent, ackedAt, "%s was overtaken at %d", e.RequestId, key)
		}
		if e.RequestId != "" {
			latestSent = max(latestSent, o.sentAt[e.RequestId])
		}
	}
}

// P2: a message reaches one instance of a process at most, and misses none that has a claim.
func (o *observer) checkMessage(m *api.MessageStatus) {
	var reported []uint64
	reached := map[string]bool{}
	for _, d := range m.Deliveries {
		require.False(o.t, reached[d.ProcessId], "%v reached a process twice", m)
		reached[d.ProcessId] = true
		reported = append(reported, d.InstanceKey)
	}
	require.ElementsMatch(o.t, o.receivers(m.MessageId), reported, "%v", m)
	for _, key := range o.instances {
		for _, w := range o.waits(key) {
			claims := w.Kind == process.MessageWait && w.CorrelationKey == m.CorrelationKey && w.OpenedAt <= m.ExpiresAt
			require.False(o.t, claims && !reached[o.processOf[key]], "%d still waits for %v", key, m)
		}
	}
	require.True(o.t, reached["started"] || o.lockedOut(m), "%v started nothing", m)
}

// lockedOut reports whether an instance that a message of the same key started outlived m.
func (o *observer) lockedOut(m *api.MessageStatus) bool {
	return m.CorrelationKey != "" && slices.ContainsFunc(o.instances, func(key uint64) bool {
		journal := o.journals[key]
		last := journal[len(journal)-1]
		return journal[1].Type == "MESSAGE_RECEIVED" && journal[1].CorrelationKey == m.CorrelationKey &&
			(last.Time > m.ExpiresAt || len(o.waits(key)) > 0)
	})
}

// P3: only an earlier signal, by closing the wait, can keep a signal from one that is owed it.
func (o *observer) checkSignal(id string, g *seenSignal) {
	receivers := slices.Compact(o.receivers(id))
	status := o.signalStatus(g.key)
	require.True(o.t, status.Complete, "%v", status)
	require.Len(o.t, receivers, int(status.Delivered), "%v", status)
	for _, w := range g.owed {
		if slices.Contains(receivers, w.instance) {
			continue
		}
		journal := o.journals[w.instance]
		next := slices.IndexFunc(journal, func(e seenEvent) bool { return e.tick > g.ackedAt && (e.RequestId != "" || e.Type == "TIMER_FIRED") })
		excused := !o.isOpen(w) && next >= 0 && journal[next].Type == "SIGNAL_RECEIVED" && o.sentAt[journal[next].RequestId] < g.ackedAt
		require.True(o.t, excused, "%s never reached %d", id, w.instance)
	}
}

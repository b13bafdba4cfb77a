package sim

import (
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

const (
	// recoveryLimit is the longest grace that P8 gives: that of a bad disk.
	recoveryLimit = 60 * time.Second
	// quietPeriod lets a lease run out, and the longest timer of a story fire 5 s late.
	quietPeriod = leaseLength + 10*time.Second
)

// close runs when every fault is over. It requires the cluster to finish all that was begun, and
// then records what the cluster holds.
func (w *world) close() {
	w.closing = true
	w.awaitReady()
	if w.reshapes {
		w.settle(settleLimit)
		w.cancelDrains()
	}
	w.must(w.eventually(time.Minute, w.storyTasks.idle), "requests are still under way a minute after all nodes were ready")
	for _, r := range w.settled {
		w.meanwhile(time.Second, func() { w.insist(r) })
	}
	w.lastJobAt = w.now
	quiet := func() bool { return w.storyTasks.idle() && w.now-w.lastJobAt > quietPeriod }
	w.must(w.eventually(2*time.Minute, quiet), "jobs are still being handed out two minutes after the last story")
	w.closed = true
	w.eventually(time.Minute, w.workers.idle)
	if w.reshapes {
		w.settle(settleLimit)
	}
	w.audit()
	for _, g := range w.groups() {
		w.compareReplicas(g)
	}
}

func (w *world) awaitReady() {
	since := w.moment()
	deadline := w.now + recoveryLimit
	for _, n := range w.nodes {
		if !w.eventually(deadline-w.now, n.ready) {
			health, _ := n.health()
			w.must(false, "%s is not ready %s after the last fault: %s", n, recoveryLimit, health.Trouble)
		}
		e := record.Exchange{Node: n.address, Sent: since, Done: w.moment(), Status: http.StatusOK}
		w.history.Recoveries = append(w.history.Recoveries, &record.Recovery{Exchange: e, Since: since})
	}
}

// list returns the shards whose own listings have each key.
func (w *world) list() map[record.Key][]int {
	listed := map[record.Key][]int{}
	for _, s := range w.layout().Shards {
		for after, more := uint64(0), true; more; {
			_, response := w.ask(&api.Request{Op: &api.Request_ListInstances{ListInstances: &api.ListInstances{Shard: uint64(s.ID), After: after}}})
			w.must(response.Code == api.Code_OK, "shard %d cannot be listed: %s", s.ID, response.Detail)
			more = false
			for _, key := range response.GetKeys().GetKeys() {
				listed[record.Key(key)] = append(listed[record.Key(key)], s.ID)
				after = key
				more = true
			}
		}
	}
	return listed
}

func (w *world) audit() {
	w.history.Audit.Began = w.moment()
	listed := w.list()
	subjects := map[record.Key]record.Op{}
	for _, c := range w.history.Calls {
		if c.OK() && c.Key != 0 {
			subjects[c.Key] = c.Op
		}
	}
	for key := range listed {
		subjects[key] = record.Start
	}
	for _, key := range slices.Sorted(maps.Keys(subjects)) {
		w.meanwhile(0, func() {
			if op := subjects[key]; op == record.Start {
				w.auditInstance(key, listed[key])
			} else {
				w.auditStatus(key, op)
			}
		})
	}
	w.must(w.eventually(time.Minute, w.storyTasks.idle), "a healthy cluster does not answer the audit")
	w.history.Audit.Ended = w.moment()
}

func (w *world) auditInstance(key record.Key, shards []int) {
	in := &record.Instance{Key: key, Shards: shards}
	in.Exchange, in.Events = w.journal(key)
	w.persist(func(via *node) record.Exchange { return w.readInstance(via, key).Exchange })
	w.persist(func(via *node) record.Exchange {
		read, process := w.readView(via, key, len(in.Events))
		in.Process = process
		return read.Exchange
	})
	w.history.Instances = append(w.history.Instances, in)
}

// journal reads a whole journal. None of a run's is longer than a page.
func (w *world) journal(key record.Key) (e record.Exchange, events []record.Event) {
	e = w.persist(func(via *node) record.Exchange {
		var read *record.Read
		read, events = w.readJournal(via, key, 1)
		return read.Exchange
	})
	return e, events
}

func (w *world) auditStatus(key record.Key, op record.Op) {
	req := &api.Request{Op: &api.Request_GetSignal{GetSignal: &api.GetSignal{SignalKey: uint64(key)}}}
	if op == record.Publish {
		req.Op = &api.Request_GetMessage{GetMessage: &api.GetMessage{MessageKey: uint64(key)}}
	}
	e, response := w.ask(req)
	signal := response.GetSignal()
	status := &record.Status{Exchange: e, Op: op, Key: key, Complete: signal.GetComplete(), Delivered: int(signal.GetDelivered())}
	if message := response.GetMessage(); message != nil {
		status.State = message.State.String()
		status.Final = message.Final
		for _, d := range message.Deliveries {
			status.Takers = append(status.Takers, record.Key(d.InstanceKey))
		}
	}
	w.history.Statuses = append(w.history.Statuses, status)
}

// A fingerprint is a replica's rows at one index of the log.
type fingerprint struct{ applied, digest uint64 }

func (n *node) fingerprint(group uint64) (fingerprint, bool) {
	return await(&n.world.scheduler, time.Second, func(give func(fingerprint)) {
		n.process.engine.Digest(group, func(applied, digest uint64, err error) {
			if err == nil {
				give(fingerprint{applied, digest})
			}
		})
	})
}

// compareReplicas may take a while, since reading every row is what finally
// uncovers a damaged file, and has that replica rebuilt.
func (w *world) compareReplicas(g group) {
	var prints []fingerprint
	level := func() bool {
		prints = nil
		for _, n := range g.nodes {
			f, ok := n.fingerprint(g.id)
			prints = append(prints, f)
			if !ok || f.applied != prints[0].applied {
				return false
			}
		}
		return true
	}
	caughtUp := w.eventually(recoveryLimit, level)
	w.must(caughtUp && len(slices.Compact(slices.Clone(prints))) == 1, "the replicas %v of group %d differ: %+v", g.nodes, g.id, prints)
}

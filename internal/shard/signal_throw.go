package shard

import (
	"bytes"

	"github.com/cespare/xxhash/v2"

	"github.com/millrace-io/millrace/internal/model/variables"
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// maxThrown is how many thrown signals of one name an outbox takes before their throwers are throttled. Without
// that, a loop would fill the outbox far faster than any name's shard accepts signals. maxThrownBytes is a
// second bound, because they are counted anew at each throw, and that reads their variables too.
const maxThrown, maxThrownBytes = 128, 2 << 20

// A circle of thrown signals may branch, and then grows without end. It soon has its name throttled, and three rules apply
// from then until the name has had room for throttlingEnds:
//
//   - A hold ends at a throw after throttledLinks. It waits for no further throw while it has maxUnsettled parts.
//   - A throttled process gets no starts, except where its throws may be waiting for those very starts. So no circle stands still.
//   - After maxCircles throws that close a circle, the runs that would make another end in incidents.
const (
	maxUnsettled   = 16 << 10
	throttlingEnds = 10 * second
	maxCircles     = 8192
	// stuckAfter is how long a full outbox may take no signal before it is taken to be waiting for starts.
	stuckAfter = 2 * second
)

// A nameSet is a Bloom filter of signal names.
type nameSet uint64

func (s nameSet) with(name string) nameSet {
	hash := xxhash.Sum64String(name)
	return s | 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63)
}

func throttlingKey(name string) rows.Key { return rows.In(tableThrottling).Text(name) }

// startedBy returns the signals that have led to the start of an instance's family.
func (sd *signalDirectory) startedBy(inst *process.Instance) nameSet {
	if row := sd.rows.Get(annex(inst.Family(), annexStartedBy)); row != nil {
		return nameSet(rows.Number(row))
	}
	return 0
}

// Broadcast implements process.Host, for a signal throw event. The event's place in its journal
// serves as the signal's request id, by which the name's shard recognizes a repeat.
func (sd *signalDirectory) Broadcast(inst *process.Instance, name string, doc []byte) {
	c := sd.cause.onward()
	earlier := c.thrown | sd.startedBy(inst)
	c.thrown = earlier.with(name)
	if t := rows.Load[record.Throttling](sd.rows, throttlingKey(name)); t != nil {
		t.ThrownAt = sd.meta.Now
		if c.thrown == earlier {
			t.Circles++
		}
		sd.rows.Put(throttlingKey(name), sd.encode(t))
		if c.links > throttledLinks || len(c.holds) > 0 && sd.holds.read(c.holds[0]).GetParts() > maxUnsettled {
			c = c.released()
		}
	}
	sd.outbox.sendFor(c, &record.Envelope{
		Slot: keys.SlotOf(sd.Salt, name), Binding: &record.Binding{Kind: record.Binding_SIGNAL_STARTS, Id: name},
		BroadcastRequest: &record.BroadcastRequest{
			Name: name, RequestId: api.ThrownSignalID(inst.Key, inst.Version), Fingerprint: variables.Fingerprint(doc) | 1,
			Variables: bytes.Clone(doc), Thrower: inst.Key,
		},
	})
}

// MustThrottle implements process.Host.
func (sd *signalDirectory) MustThrottle(inst *process.Instance, name string) bool {
	t := rows.Load[record.Throttling](sd.rows, throttlingKey(name))
	isFull := !sd.outbox.hasRoomToThrow(name, maxThrown, maxThrownBytes)
	if isFull && t == nil {
		t = &record.Throttling{ThrownAt: sd.meta.Now}
		sd.sweeps.at(sd.meta.Now+throttlingEnds, sweepThrottling, []byte(name))
	}
	if isFull && t.FullAt < sd.meta.Now {
		t.FullAt = sd.meta.Now
		sd.rows.Put(throttlingKey(name), sd.encode(t))
	}
	if t == nil {
		return false
	}
	earlier := sd.cause.thrown | sd.startedBy(inst)
	closesCircle := earlier.with(name) == earlier
	if closesCircle && (t.Circles >= maxCircles || !sd.families.hasRoom(inst)) {
		sd.families.running(inst).Work = process.MaxRunWork
		return true
	}
	if mayAwaitItself := closesCircle || earlier != 0 && sd.meta.Now > t.ThrownAt+stuckAfter; isFull && !mayAwaitItself {
		sd.usageOf(inst.FirstDefinition()).Throttled = true
	}
	return isFull
}

// reviewThrottling deletes the row of a name once that has had room for long enough.
func (sd *signalDirectory) reviewThrottling(name string) {
	if end := rows.Load[record.Throttling](sd.rows, throttlingKey(name)).FullAt + throttlingEnds; end > sd.meta.Passed {
		sd.sweeps.at(end, sweepThrottling, []byte(name))
	} else {
		sd.rows.Delete(throttlingKey(name))
	}
}

// onBroadcastRequest broadcasts a thrown signal. One that is refused stays in its outbox.
func (sd *signalDirectory) onBroadcastRequest(m *record.Envelope, cmd *record.Command) Result {
	a := m.BroadcastRequest
	if !a.Confirmed {
		result := sd.broadcast(m.Slot, a, cmd)
		if result.Key == 0 && (result.Code == api.Code_RESOURCE_EXHAUSTED || result.Provisional) {
			return result
		}
		return Result{Hold: result.Key}
	}
	key := rows.Load[record.Answer](sd.rows, signalIDKey(a.Name, a.RequestId)).GetKey()
	if b := sd.broadcastRow(key); b.GetRepeatable() {
		b.Repeatable = false
		sd.saveBroadcast(key, b)
	}
	return Result{}
}

// confirmThrow tells the name's shard that a thrown signal's request will not be sent again. Until
// then that shard must remember the id, because this one could be down for longer than the dedup
// window with the request unconfirmed.
func (sd *signalDirectory) confirmThrow(m *record.Envelope) {
	if a := m.BroadcastRequest; a.Thrower != 0 && !a.Confirmed {
		sd.outbox.send(&record.Envelope{
			Slot: m.Slot, BroadcastRequest: &record.BroadcastRequest{Name: a.Name, RequestId: a.RequestId, Thrower: a.Thrower, Confirmed: true},
		})
	}
}

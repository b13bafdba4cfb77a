package signals

import (
	"cmp"
	"container/list"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// fanoutList mirrors rows.TableFanout and rows.TableFanoutBarrier in memory.
//
// It can hold many thousands of fan-outs, and nearly every command asks it something. So no
// question or change walks the whole list. Everything in it follows from the rows, which makes it
// the same on a replica that has just loaded it as on one that has kept it all along.
type fanoutList struct {
	// byName has the fan-outs that still have subscriptions to serve. turns has the same queues, in
	// the order in which they are to be served, which is that of Fanout.turn in the oldest of each.
	byName map[string]*fanoutQueue
	turns  list.List
	// cost is the sum of Fanout.cost in those queues.
	cost int64

	// bySerial and bySignal also have the fan-outs that only wait for reply barriers to end.
	bySerial map[uint64]*fanout
	bySignal map[uint64]*fanout

	// changed has the fan-outs that must be written at the end of the commit.
	changed []*fanout
}

// A fanoutQueue has the fan-outs of one name, oldest first. It is never empty.
type fanoutQueue struct {
	fanouts []*fanout
	place   *list.Element
}

// A fanout is a row of rows.TableFanout.
type fanout struct {
	*record.Fanout
	// changed says that it is in fanoutList.changed, and stored that it has been written before.
	changed, stored, ended bool
	// barriers counts its rows in rows.TableFanoutBarrier.
	barriers int
}

func bySerial(a, b *fanout) int { return cmp.Compare(a.Serial, b.Serial) }

// fanoutBarrierKey is the row which says that a fan-out waits for a reply barrier.
func fanoutBarrierKey(serial, barrier uint64) rows.Key {
	return rows.In(rows.TableFanoutBarrier).Number(serial).Number(barrier)
}

// loadFanouts is not metered, because replicas load the list at different places in the log.
func loadFanouts(stored *rows.Store) *fanoutList {
	l := &fanoutList{
		byName: map[string]*fanoutQueue{}, bySerial: map[uint64]*fanout{}, bySignal: map[uint64]*fanout{},
	}
	stored.Unmetered.Scan(rows.In(rows.TableFanout), rows.In(rows.TableFanout).End(), func(_, value []byte) bool {
		f := &fanout{Fanout: new(record.Fanout), stored: true}
		rows.Decode(value, f)
		l.add(f)
		return true
	})
	if len(l.bySerial) == 0 {
		return l
	}
	byTurn := func(a, b *fanoutQueue) int { return cmp.Compare(a.fanouts[0].Turn, b.fanouts[0].Turn) }
	for _, q := range slices.SortedFunc(maps.Values(l.byName), byTurn) {
		l.turns.MoveToBack(q.place)
	}
	stored.Unmetered.Scan(rows.In(rows.TableFanoutBarrier), rows.In(rows.TableFanoutBarrier).End(), func(key, _ []byte) bool {
		l.bySerial[rows.Number(key[1:])].barriers++
		return true
	})
	return l
}

// delivering reports whether any fan-out has subscriptions left to serve.
func (l *fanoutList) delivering() bool { return len(l.byName) > 0 }

// ofName returns the fan-outs of a name that have subscriptions left to serve, oldest first.
func (l *fanoutList) ofName(name string) []*fanout {
	if q := l.byName[name]; q != nil {
		return q.fanouts
	}
	return nil
}

// next returns the oldest fan-out of the name whose turn it is. The list must be delivering.
func (l *fanoutList) next() *fanout { return l.turns.Front().Value.(*fanoutQueue).fanouts[0] }

// nextSmall is next among the names whose oldest fan-out copies little. It returns nil if there is none.
func (l *fanoutList) nextSmall() *fanout {
	for turn := l.turns.Front(); turn != nil; turn = turn.Next() {
		if f := turn.Value.(*fanoutQueue).fanouts[0]; f.frugalRoom() > 0 {
			return f
		}
	}
	return nil
}

// frugalCopies is the bytes of variables over smallVariables that a fan-out may copy before it has to wait for the disk.
const frugalCopies = 1 << 20

// frugalRoom returns how many more deliveries a fan-out may make in frugal batches.
func (f *fanout) frugalRoom() int {
	if len(f.Variables) <= smallVariables {
		return math.MaxInt
	}
	return max(0, frugalCopies/len(f.Variables)-int(f.Deliveries))
}

// all returns every fan-out, oldest first. It is for repairs after a split or a loss.
func (l *fanoutList) all() []*fanout { return slices.SortedFunc(maps.Values(l.bySerial), bySerial) }

func (l *fanoutList) add(f *fanout) {
	l.bySerial[f.Serial] = f
	if f.Signal != nil {
		l.bySignal[f.Signal.Key] = f
	}
	if f.Walked {
		return
	}
	q := l.byName[f.Name]
	if q == nil {
		q = new(fanoutQueue)
		q.place = l.turns.PushBack(q)
		l.byName[f.Name] = q
	} else if last := q.fanouts[len(q.fanouts)-1]; last.Serial >= f.Serial {
		panic(fmt.Sprintf("shard: fan-out %d of signal %q is queued behind fan-out %d", f.Serial, f.Name, last.Serial))
	}
	q.fanouts = append(q.fanouts, f)
	l.cost += f.Cost
}

// dequeue takes a fan-out that has served all its subscriptions out of its name's queue.
func (l *fanoutList) dequeue(f *fanout) {
	q := l.byName[f.Name]
	at, found := slices.BinarySearchFunc(q.fanouts, f, bySerial)
	if !found {
		panic(fmt.Sprintf("shard: fan-out %d is not among the %d of signal %q", f.Serial, len(q.fanouts), f.Name))
	}
	// Only the oldest and the newest are ever run, and neither case moves the others.
	if at == 0 {
		q.fanouts[0] = nil
		q.fanouts = q.fanouts[1:]
	} else {
		q.fanouts = slices.Delete(q.fanouts, at, at+1)
	}
	l.cost -= f.Cost
	if len(q.fanouts) == 0 {
		l.turns.Remove(q.place)
		delete(l.byName, f.Name)
	}
}

// sendToBack ends a name's turn. turn must be greater than any before it.
func (l *fanoutList) sendToBack(name string, turn uint64, now int64) {
	if q := l.byName[name]; q != nil {
		q.fanouts[0].Turn = turn
		q.fanouts[0].TurnAt = now
		l.touch(q.fanouts[0])
		l.turns.MoveToBack(q.place)
	}
}

// forget removes a fan-out that is in no queue and waits for no reply barrier.
func (l *fanoutList) forget(f *fanout) {
	f.ended = true
	delete(l.bySerial, f.Serial)
	if f.Signal != nil {
		delete(l.bySignal, f.Signal.Key)
	}
}

// touch has a fan-out written at the end of the commit.
func (l *fanoutList) touch(f *fanout) {
	if !f.changed {
		f.changed = true
		l.changed = append(l.changed, f)
	}
}

// setCost is for a fan-out that is in a queue.
func (l *fanoutList) setCost(f *fanout, cost, estimatedAt int64) {
	l.cost += cost - f.Cost
	f.Cost = cost
	f.EstimatedAt = estimatedAt
	l.touch(f)
}

// giveKey gives a fan-out its signal's new key, and reports whether there is one.
func (l *fanoutList) giveKey(signal *record.Signal) bool {
	for _, f := range l.all() {
		if f.Name == signal.Name && f.Signal.GetRequestId() == signal.RequestId {
			delete(l.bySignal, f.Signal.Key)
			f.Signal = signal
			l.bySignal[signal.Key] = f
			l.touch(f)
			return true
		}
	}
	return false
}

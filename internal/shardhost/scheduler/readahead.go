package scheduler

import (
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/platform/loop"
	"github.com/millrace-io/millrace/internal/shard"
	"github.com/millrace-io/millrace/internal/shardhost/term"
)

const (
	// readAheadBy is how long before its timer an instance is read, unless there are too many for that.
	readAheadBy = 10 * time.Second
	// That of a steady flow is shorter if its rows would not all be kept, since the others would be read twice.
	leastReadAheadBy = time.Second
	// rowsPerRead is how many rows a reader takes at a time.
	rowsPerRead = 32
	// maxPendingReads bounds the reads that wait for a reader, and so the rows that one pass looks at in a poll.
	maxPendingReads = 64
	// readAheadNames bounds the signal names for which a poll looks for subscribers.
	readAheadNames = 4
	// readAheadQueues bounds the queues of timers that a poll looks into. Any more take turns.
	readAheadQueues = 256

	// A pass that has read burstRows without catching up has met a burst.
	burstRows = 1024

	// In each readStep, rowsPerStep rows may be read. That takes up to 30% of a core on a node that leads one shard
	// and follows two. Reading early stays within earlyRowsPerStep, and a crowded node within crowdedRowsPerStep.
	readStep                                          = 50 * time.Millisecond
	rowsPerStep, earlyRowsPerStep, crowdedRowsPerStep = 384, 192, 96
)

// A ReadAhead has the instances that timers and signals are about to move read from the disk beforehand.
//
// An instance that has waited for days is in no cache. The apply loop reads one row at a time, so
// without this a storm would take one disk access for each timer, one after another.
//
// Reading is paced, so that it leaves most of the core to requests and to due work. A storm that is too large to be
// read at that pace within readAheadBy is begun earlier, and the store keeps its rows. Each timer that fires and each
// delivery lets one more row be read, so the pace never holds up work that is due.
//
// Followers read the rows of a burst too, since one of them may have to take over in its midst. A steady flow reaches them
// in write sets, and a new leader can read it as it comes.
//
// Timers that are set within readAheadBy of their due time are passed over. Their instances have just been used.
type ReadAhead struct {
	leader *term.Term
	// near goes through all timers shortly before they are due, and early through those that the scan asks for.
	near, early timerPass
	scan        coldTimerScan
	sweeps      sweepReader
	// fanouts has a cursor for each fan-out.
	fanouts map[uint64][]byte
	pending int
	// paced is how many more rows may be read until stepEnds, and earned how many for the due work that was done.
	paced, earned int
	stepEnds      time.Duration
	alarm         *loop.Alarm
}

// A timerPass goes through the queues of timers, which take turns.
type timerPass struct {
	// cursors has one for each process with timers that are near enough.
	cursors map[uint64][]byte
	// lastQueue is the one that had the last turn.
	lastQueue uint64
	// unfinished says that the last poll ran out of room.
	unfinished bool
	// rowsInArrears counts the rows since the last poll that did not.
	rowsInArrears int
}

// NewReadAhead returns that of a term.
func NewReadAhead(l *term.Term) *ReadAhead {
	r := &ReadAhead{leader: l, scan: coldTimerScan{leader: l}, sweeps: sweepReader{Term: l}}
	r.alarm = loop.NewAlarm(l.Runtime, l.Loop, func() {
		if !l.Ended() {
			r.poll()
		}
	})
	return r
}

// Tick reads for the work that is about to be due.
func (r *ReadAhead) Tick() {
	r.scan.advance()
	r.poll()
	r.sweeps.poll()
}

// Committed is told what each commit has done. It looks for fan-outs at once, because a signal gives no notice.
func (r *ReadAhead) Committed(done *shard.Tally) {
	r.earned = min(r.earned+done.DueWork(), maxPendingReads*rowsPerRead)
	r.pollFanouts()
	r.sweeps.committed()
}

// poll runs at each tick, and at each step while rows are left.
func (r *ReadAhead) poll() {
	r.pollFanouts()
	near := r.leader.Env.Now() + readAheadBy.Milliseconds()
	if r.scan.horizon < r.leader.Env.Now() && !r.leader.Env.Store().HasRoomToSpare() {
		r.pollTimers(&r.near, r.leader.Env.Now()+leastReadAheadBy.Milliseconds(), r.room)
	} else {
		r.pollTimers(&r.near, near, r.room)
	}
	if r.scan.horizon > near {
		r.pollTimers(&r.early, r.scan.horizon, r.earlyRoom)
	} else {
		r.early = timerPass{}
	}
	if r.near.unfinished || r.early.unfinished {
		r.alarm.Within(readStep)
	} else if r.scan.isNew() {
		// Instances that the pass has left behind may have become cold since.
		r.early.cursors = nil
	}
}

// pollTimers reads the instances whose timers are due before a horizon, as far as there is room.
func (r *ReadAhead) pollTimers(p *timerPass, horizon int64, room func() int) {
	queues := p.turns(r.leader.Shard.TimerQueues(), horizon)
	rows := maxPendingReads * rowsPerRead
	if !p.unfinished {
		p.rowsInArrears = 0
	}
	p.unfinished = false
	for _, process := range queues[:min(len(queues), readAheadQueues)] {
		for {
			limit := min(room(), rows)
			if limit == 0 {
				p.unfinished = true
				return
			}
			var instances [][]byte
			instances, p.cursors[process] = r.leader.Shard.UpcomingTimers(process, p.cursors[process], horizon, limit)
			p.lastQueue = process
			rows -= len(instances)
			p.rowsInArrears += len(instances)
			r.read(instances, r.isBurst(p))
			if len(instances) < limit {
				break
			}
		}
	}
}

// isBurst reports whether a pass is reading a burst. On a crowded node a steady flow falls behind too.
func (r *ReadAhead) isBurst(p *timerPass) bool {
	return r.scan.horizon >= r.leader.Env.Now() || p.rowsInArrears > burstRows && !r.leader.Env.Crowded()
}

// turns returns the processes with timers before a horizon, in the order of their turns. It drops the cursors of all others.
func (p *timerPass) turns(queues []shard.TimerQueue, horizon int64) (processes []uint64) {
	cursors := map[uint64][]byte{}
	served := 0
	for _, q := range queues {
		if q.Next < horizon && !q.OfPauses() {
			cursors[q.Process] = p.cursors[q.Process]
			processes = append(processes, q.Process)
			if q.Process <= p.lastQueue {
				served++
			}
		}
	}
	p.cursors = cursors
	return slices.Concat(processes[served:], processes[:served])
}

func (r *ReadAhead) pollFanouts() {
	s := r.leader.Shard
	serials := s.WideFanouts(readAheadNames)
	if len(serials) == 0 {
		r.fanouts = nil
		return
	}
	cursors := map[uint64][]byte{}
	for i, serial := range serials {
		instances, next := s.UpcomingSubscribers(serial, r.fanouts[serial], r.room()/(len(serials)-i))
		cursors[serial] = next
		r.read(instances, true)
	}
	r.fanouts = cursors
}

// room returns how many rows may be read now.
func (r *ReadAhead) room() int {
	if now := r.leader.Runtime.Now(); now >= r.stepEnds {
		r.stepEnds = now + readStep
		r.paced = rowsPerStep
		if r.leader.Env.Crowded() {
			r.paced = crowdedRowsPerStep
		}
	}
	return min(r.paced+r.earned, (maxPendingReads-r.pending)*rowsPerRead)
}

// earlyRoom is room for the rows that are not needed soon. There is none on a crowded node, or if they could not be kept.
func (r *ReadAhead) earlyRoom() int {
	if !r.leader.Env.Store().CanKeep() {
		return 0
	}
	room := r.room()
	return max(0, min(room, r.paced-(rowsPerStep-earlyRowsPerStep)))
}

func (r *ReadAhead) read(instances [][]byte, withFollowers bool) {
	instances = slices.DeleteFunc(instances, func(key []byte) bool { return !r.leader.Env.Store().IsCold(key) })
	paced := min(r.paced, len(instances))
	r.paced -= paced
	r.earned -= len(instances) - paced
	readAhead := r.leader.Env.ReadAheadHere
	if withFollowers {
		readAhead = r.leader.Env.ReadAhead
	}
	for keys := range slices.Chunk(instances, rowsPerRead) {
		if readAhead(keys, func() { r.pending-- }) {
			r.pending++
		}
	}
}

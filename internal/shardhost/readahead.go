package shardhost

import (
	"slices"
	"time"
)

const (
	// readAheadBy is how long before its timer an instance is read.
	readAheadBy = 10 * time.Second
	// rowsPerRead is how many rows a reader takes at a time.
	rowsPerRead = 32
	// maxPendingReads bounds the reads that wait for a reader, and so the rows that one poll looks at.
	maxPendingReads = 64
	// readAheadNames bounds the signal names for which a poll looks for subscribers.
	readAheadNames = 4
	// readAheadQueues bounds the queues of timers that a poll looks into. Any more take turns.
	readAheadQueues = 256
)

// A readAhead has the instances that timers and signals are about to move read from the disk beforehand.
//
// An instance that has waited for days is in no cache. The apply loop reads one row at a time, so
// without this a storm would take one disk access for each timer, one after another.
//
// Timers that are set within readAheadBy of their due time are passed over. Their instances have just been used.
type readAhead struct {
	leader *leaderState
	// timers has a cursor for each process with timers that are near, and fanouts one for each fan-out.
	timers, fanouts map[uint64][]byte
	pending         int
	// lastQueue is where the last poll stopped, or zero if it looked into all the rest.
	lastQueue uint64
}

// poll runs at each tick, and when there is room for more reads.
func (r *readAhead) poll() {
	r.pollFanouts()
	s := r.leader.shard
	horizon := r.leader.env.Now() + readAheadBy.Milliseconds()
	cursors := map[uint64][]byte{}
	after := r.lastQueue
	r.lastQueue = 0
	scans := 0
	for _, q := range s.TimerQueues() {
		if q.Next >= horizon {
			continue
		}
		cursors[q.Process] = r.timers[q.Process]
		if q.Process <= after || scans == readAheadQueues {
			continue
		}
		instances, next := s.UpcomingTimers(q.Process, r.timers[q.Process], horizon, r.room())
		cursors[q.Process] = next
		r.read(instances)
		scans++
		if scans == readAheadQueues {
			r.lastQueue = q.Process
		}
	}
	r.timers = cursors
}

// pollFanouts also runs after each commit, because a signal gives no notice.
func (r *readAhead) pollFanouts() {
	s := r.leader.shard
	serials := s.WideFanouts(readAheadNames)
	if len(serials) == 0 {
		r.fanouts = nil
		return
	}
	cursors := map[uint64][]byte{}
	for _, serial := range serials {
		instances, next := s.UpcomingSubscribers(serial, r.fanouts[serial], r.room())
		cursors[serial] = next
		r.read(instances)
	}
	r.fanouts = cursors
}

func (r *readAhead) room() int { return (maxPendingReads - r.pending) * rowsPerRead }

func (r *readAhead) read(instances [][]byte) {
	for keys := range slices.Chunk(instances, rowsPerRead) {
		if r.leader.env.ReadAhead(keys, r.onRead) {
			r.pending++
		}
	}
}

func (r *readAhead) onRead() {
	r.pending--
	if r.pending == maxPendingReads/2 && !r.leader.ended {
		r.poll()
	}
}

package shardhost

import (
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/raft/replica"
)

const (
	// readAheadBy is how long before its timer an instance is read.
	readAheadBy = 10 * time.Second
	// rowsPerRead is how many rows a reader takes at a time.
	rowsPerRead = 32
	// maxPendingReads bounds the reads that wait for a reader, and so the rows that one poll looks at.
	maxPendingReads = 64
	// Mailboxes may bring the rows that wait up to maxPendingRows, since a fan-out takes all the other room.
	maxPendingRows = 2 * maxPendingReads * rowsPerRead
	// readAheadNames bounds the signal names for which a poll looks for subscribers.
	readAheadNames = 4
)

// A readAhead has the instances that timers and signals are about to move read from the disk beforehand.
//
// An instance that has waited for days is in no cache. The apply loop reads one row at a time, so
// without this a storm would take one disk access for each timer, one after another.
//
// Such an instance often leaves a wait for a message, whose mailbox is just as cold, and on another shard.
// That shard's leader has it read while the subscription update waits for its turn.
//
// Timers that are set within readAheadBy of their due time are passed over. Their instances have just been used.
type readAhead struct {
	leader *leaderState
	// timers has a cursor for each process with timers that are near, and fanouts one for each fan-out.
	timers, fanouts map[uint64][]byte
	// mailboxes are about to be handed to the readers.
	mailboxes [][]byte
	pending   int
}

// poll runs at each tick, and when there is room for more reads.
func (r *readAhead) poll() {
	r.pollFanouts()
	s := r.leader.shard
	horizon := r.leader.env.Now() + readAheadBy.Milliseconds()
	cursors := map[uint64][]byte{}
	for _, q := range s.TimerQueues() {
		if q.Next >= horizon {
			continue
		}
		instances, next := s.UpcomingTimers(q.Process, r.timers[q.Process], horizon, r.room())
		cursors[q.Process] = next
		r.read(instances, replica.AllReplicas)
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
		r.read(instances, replica.AllReplicas)
	}
	r.fanouts = cursors
}

func (r *readAhead) room() int { return max(0, maxPendingReads-r.pending) * rowsPerRead }

// expectMailbox takes the mailbox of a subscription update that is on its way to the log. Those that
// come together are read together.
func (r *readAhead) expectMailbox(key []byte) {
	if r.pending*rowsPerRead+len(r.mailboxes) >= maxPendingRows {
		return
	}
	r.mailboxes = append(r.mailboxes, key)
	if len(r.mailboxes) == 1 {
		r.leader.loop.Post(func() {
			r.read(r.mailboxes, replica.LeaderOnly)
			r.mailboxes = nil
		})
	}
}

func (r *readAhead) read(rows [][]byte, by replica.ReadBy) {
	for keys := range slices.Chunk(rows, rowsPerRead) {
		if r.leader.env.ReadAhead(keys, by, r.onRead) {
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

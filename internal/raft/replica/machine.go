package replica

import (
	"encoding/binary"
	"time"

	"github.com/millrace-io/millrace/internal/flow"
	"github.com/millrace-io/millrace/internal/platform/buffers"
	"github.com/millrace-io/millrace/internal/platform/loop"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/storage/store"
	"github.com/millrace-io/millrace/internal/transport/clock"
)

// A StateMachine is what a group replicates. All its methods run on its Env's loop.
type StateMachine interface {
	// Apply runs the commands of one committed entry. If this replica proposed the entry, replies has
	// one element for each command. Otherwise it is empty.
	Apply(at Stamp, commands [][]byte, replies []Reply)
	// Query answers a READ, a FIRST_ANSWER, QUOTAS or a LEASE. It is only called between Lead and Follow,
	// and only once all that was acknowledged before it has been applied.
	Query(call *wire.Call, reply Reply)
	// Lead says that this replica leads, and has applied all entries of earlier leaders.
	Lead()
	// Follow says that it no longer leads. It is called before any entry of a later leader is applied, and when the group is sealed.
	// It must not use the store, which may have failed.
	Follow()
}

// A Reply is called once with the outcome of a call, on any loop.
type Reply = func(*wire.Reply)

// A Stamp bounds the cluster's time at which an entry was proposed, in milliseconds.
type Stamp struct {
	Earliest, Latest int64
	// These are those of a clock.Time.
	WallOffset int64
	MayLeap    bool
}

// An Env is what a StateMachine is given to work with.
type Env interface {
	// Loop stops running the machine's functions once the replica is closed. A
	// store.Failure that escapes from one has the replica reopened. For other panics, see halt.go.
	Loop() loop.Loop
	Store() *store.Store
	// Propose logs a command of the state machine's own, if this replica still leads. Its flow
	// must be of a class that is never refused. reply is called on Loop.
	Propose(ticket flow.Ticket, command []byte, reply Reply)
	// Index returns that of the entry which is being applied, or else of the last one. A successor's log continues its parent's.
	Index() uint64
	// Now estimates the Earliest of a Stamp taken now.
	Now() int64
	// HasTime reports whether a quorum has agreed on the time since the replica was opened. Until then, Now lags by as long as the group was down.
	HasTime() bool
	// WallOffset estimates that of a Stamp taken now.
	WallOffset() int64
	// Clocks returns what a quorum agreed on at the last tick, or nil.
	Clocks() *clock.Time
	// Pace says how a leader is to size its own work. It is zero until that is known.
	Pace() flow.Pace
	// BackedUp reports whether the store holds more in memory than checkpoints can keep up with.
	BackedUp() bool
	// NearlyFull reports whether starts are refused for want of room on the disk, or on those of all followers.
	NearlyFull() bool
	// LowOnDisk reports whether the disk, or that of any follower, is nearly full or close to it.
	LowOnDisk() bool
	// Crowded reports whether any of the node's replicas is short of time to apply its log.
	Crowded() bool
	// PauseAfter returns how long work that no request waits for is to pause after a step; see loop.SpareTime.
	PauseAfter(took time.Duration) time.Duration
	// ReportBurst says that the machine is working off a storm or a fan-out, so that the node's
	// followers should give way to it.
	ReportBurst()
	// ReadAhead has all replicas fetch some rows from their disks. It returns false if this one has
	// them in memory. Otherwise done runs on Loop once this one has read them.
	ReadAhead(keys [][]byte, done func()) bool
	// ReadAheadHere is ReadAhead for this replica alone.
	ReadAheadHere(keys [][]byte, done func()) bool
	// ReportLateness says how far the machine's own work has fallen behind.
	ReportLateness(time.Duration)
	// CountReplies says how many replies a commit has made, and how many of them wait for another commit.
	CountReplies(replies, chained int)
}

// entryFormat is the first byte of an entry, and names its rules. The stamp and the commands follow.
const entryFormat = record.ClusterVersion

func encodeEntry(at Stamp, commands [][]byte, size int) []byte {
	data := append(buffers.Get(40 + size + 4*len(commands))[:0], entryFormat)
	data = binary.AppendVarint(binary.AppendVarint(data, at.Earliest), at.Latest-at.Earliest)
	data = binary.AppendVarint(data, at.WallOffset)
	data = append(data, 0)
	if at.MayLeap {
		data[len(data)-1] = 1
	}
	for _, command := range commands {
		data = append(binary.AppendUvarint(data, uint64(len(command))), command...)
	}
	return data
}

// decodeEntry appends the commands of an entry, which has passed its checksum.
func decodeEntry(data []byte, commands [][]byte) (Stamp, [][]byte) {
	at, data := decodeStamp(data)
	for len(data) > 0 {
		length, n := binary.Uvarint(data)
		commands = append(commands, data[n:][:length])
		data = data[n+int(length):]
	}
	return at, commands
}

func decodeStamp(data []byte) (at Stamp, rest []byte) {
	rest = data[1:]
	for _, field := range [...]*int64{&at.Earliest, &at.Latest, &at.WallOffset} {
		var n int
		*field, n = binary.Varint(rest)
		rest = rest[n:]
	}
	at.Latest += at.Earliest
	at.MayLeap = rest[0] != 0
	return at, rest[1:]
}

// CommandsOf returns the commands in the data of a log entry, or none if it has none that this build would run.
func CommandsOf(data []byte) (Stamp, [][]byte) {
	if len(data) == 0 || data[0] != entryFormat {
		return Stamp{}, nil
	}
	return decodeEntry(data, nil)
}

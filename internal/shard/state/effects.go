package state

import (
	"slices"

	"github.com/millrace-io/millrace/internal/flow"
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// Effects are what the commands of one commit ask of the leader.
type Effects struct {
	// Envelopes were added to the outbox.
	Envelopes []Outgoing
	// Jobs joined or left their queues, in this order.
	Jobs []JobChange
	// Released has the reply barriers that may have ended.
	Released []uint64
	// Changed has the reply barriers that still stand, but may wait for something else than before.
	Changed []uint64
	// Outcomes has the results of the requests that have had their turn in a queue. Each replaces
	// the provisional result with the same reply barrier.
	Outcomes []Result
	// Sampled has the timer samples of the timers that were set.
	Sampled []TimerSample
	// Expected has the timers that were set or removed, as far as they are bound to fire.
	Expected []ExpectedTimers
	// Timers has those that were set one by one, and all that were removed before their time.
	Timers []TimerChange
	Tally  Tally
	// Usage says what each process's instances did.
	Usage []flow.Usage
	// Cost is what the whole entry took.
	Cost Cost
}

// An Outgoing is an envelope of the outbox, as far as its sender needs to know it.
type Outgoing struct {
	Slot   uint32
	Serial uint64
	// Key is that of its row. Encoded is the whole envelope, and in Effects is valid only as long as those.
	Key, Encoded []byte
	Barriers     []uint64
	// Other is the envelope itself, unless that is an update or a delivery attempt. The remaining fields describe one
	// of those.
	Other           *record.Envelope
	ProcessID       string
	OpenedAt        int64
	IsAttempt, Asks bool
}

// Confirmation returns what the sender is to log once the receiver has committed the envelope.
func (sent *Outgoing) Confirmation(ack *record.Ack) *record.Confirmation {
	c := &record.Confirmation{OutboxKey: sent.Key, Serial: sent.Serial, Ack: ack}
	if sent.Other == nil && !sent.Asks && ack.GetUnsettled() == 0 {
		c.Plain = true
		c.Barriers = sent.Barriers
	}
	return c
}

// OutcomeOf returns the latest outcome for a provisional result, or else that result.
func (e *Effects) OutcomeOf(result Result) Result {
	for n := len(e.Outcomes) - 1; n >= 0 && result.Provisional; n-- {
		if e.Outcomes[n].Barrier == result.Barrier {
			return e.Outcomes[n]
		}
	}
	return result
}

// A JobChange says that a job can be activated from now on, or no longer.
type JobChange struct {
	Type     string
	Position JobPosition
	Queued   bool
	// Batch is set if the shard's own work caused it, such as a timer or a signal's fan-out.
	Batch *record.Work
	// Withheld says that the job left its queue because its instance was suspended. Its lease goes on.
	Withheld bool
	// Moved says that the job has a new priority, and so a new place. Its lease goes on.
	Moved bool
	// Stored says, with Lease, that this is the record of an activation, and changes no lease that the leader has.
	Stored bool
	// Lease, if set, says instead that the job's lease is to end in so many milliseconds. Definition is then the job's.
	Lease      *int64
	Definition uint64
}

// A TimerSite is a timer event of a definition. Element is its index, or zero if its timers may well not fire.
type TimerSite struct {
	Definition uint64
	Element    int
}

// A TimerChange says that a timer has been set, or removed.
type TimerChange struct {
	TimerSite
	Due     int64
	Removed bool
}

// ExpectedTimers counts what one commit has done to the timers of one site.
type ExpectedTimers struct {
	TimerSite
	Prospect     process.TimerOutlook
	Set, Removed int
	// Instance and Wait name the last that was set, which is due after Span milliseconds.
	Instance, Wait uint64
	Span           int64
}

// A TimerSample stands for some timers of one site that are due at about the same time.
type TimerSample struct {
	TimerSite
	Due int64
	// Work is what it takes to fire them.
	Work int64
	// Soon says that they were set so shortly before their due time that their instances will still be in memory.
	Soon bool
}

// LatenessBounds are the upper bounds of Tally.Timers, in milliseconds. The contract's is 5 s.
var LatenessBounds = [...]int64{50, 100, 250, 500, 1000, 2500, 5000, 15_000, 60_000}

// A Tally counts what some commits did. It is for metrics, and no part of the shard's state.
type Tally struct {
	Events process.Tally
	// Timers counts the timers that fired, by how late they were. The last bucket is for those beyond all
	// bounds.
	Timers [len(LatenessBounds) + 1]uint64
	// Lateness is their sum, in milliseconds.
	Lateness  uint64
	Envelopes uint64
}

func (t *Tally) Fired(lateness int64) {
	bucket, _ := slices.BinarySearch(LatenessBounds[:], lateness)
	t.Timers[bucket]++
	t.Lateness += uint64(lateness)
}

// DueWork returns how many timers fired and how many signals were delivered.
func (t *Tally) DueWork() int {
	count := t.Events.SignalsReceived()
	for _, fired := range t.Timers {
		count += fired
	}
	return int(count)
}

// Add adds other to t.
func (t *Tally) Add(other *Tally) {
	for i, count := range other.Events {
		t.Events[i] += count
	}
	for i, count := range other.Timers {
		t.Timers[i] += count
	}
	t.Lateness += other.Lateness
	t.Envelopes += other.Envelopes
}

// UsageOf returns the record of what a process has done in this commit.
func (s *State) UsageOf(process uint64) *flow.Usage {
	all := s.Effects.Usage
	for i := len(all) - 1; i >= 0; i-- {
		if all[i].Process == process {
			return &all[i]
		}
	}
	s.Effects.Usage = append(all, flow.Usage{Process: process})
	return &s.Effects.Usage[len(all)]
}

// ChargeProcess puts the cost of the command that has just run down to the process whose instance it moved last.
func (s *State) ChargeProcess(cost Cost, firedTimers bool) {
	if s.MovedProcess == 0 {
		return
	}
	usage := s.UsageOf(s.MovedProcess)
	usage.Work += flow.Work(cost.Work)
	if firedTimers {
		usage.TimerWork += flow.Work(cost.Work)
	}
	s.MovedProcess = 0
}

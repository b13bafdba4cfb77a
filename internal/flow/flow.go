// Package flow decides what a shard's leader works on next, and which new work it refuses.
//
// # The problem
//
// A Raft log is applied in order. Whatever is logged therefore delays all that is logged after
// it, and can no longer be refused. The size of a command says nothing about its cost, and most
// of the cost of a start comes later, when its timers fire.
//
// # The design
//
//  1. Every command has a cost, which the shard's meter counts. The leader learns what the commands
//     of each flow cost, and how fast its own machine works that off.
//  2. The log holds only a short window of work that has not been applied. Everything else waits
//     in front of the log, in one queue for each flow. A flow is one class of one source's
//     commands, such as the timers of one process, the results of one type of its jobs, or the
//     publications of one message name.
//  3. The classes share the window by weighted fair queueing, and the flows of a class share its part equally. So a flow that
//     asks for little is served at once, however long the other queues are, and many processes' starts count for no more than one's.
//  4. One controller says how much work all starts together may bring. It goes by the delay of the oldest accepted work; see throttle.go.
//     The machine's speed bounds that, and so does a live follower that loses ground; see followers.go.
//     Each process may take on work at the same rate, the level, so the heaviest processes are refused first, and alone.
//     A start is charged for all the work that its process has been seen, or is predicted, to cause for each start.
//     Steps that no queue shows yet are forecast; see predicted.go and lives.go. Timer cycles, whose work never ends, have a budget of their own.
//  5. Other nodes hear of refusals, and shed most of the starts that a shard would refuse before they send them.
//     A node that is too slow for its clients turns them away; see [Intake]. Whatever else is refused is sent again within a window that shrinks with each refusal.
//  6. The shard sizes its batches of timers and deliveries by the leader's Pace, and admits signals
//     by the share that deliveries are getting.
//  7. Tenants have equal shares of each class and of the level; see [Tenant].
//
// The package has no clock and no goroutine. All its constants are in limits.go.
package flow

import (
	"math"
	"time"
)

// Work is processor time as the shard's meter counts it, in units of roughly 10 ns.
type Work int64

// A Class says how much of a contended window its flows get together, and whether their commands may be refused.
type Class uint8

const (
	// Live is for requests to running instances, and for envelopes between shards. They are
	// refused only to keep their own queue bounded.
	Live Class = iota
	// Start is for commands that may create an instance.
	Start
	// Due is for timers and owed deliveries. They are never refused.
	Due
	// Background is for sweeps and other upkeep. It is never refused either.
	Background
	// Overdue is for steps that have missed their deadline, while they give way to requests.
	Overdue

	classes
)

func (c Class) weight() float64 {
	return [...]float64{Live: 2, Start: 1, Due: 4, Background: 1, Overdue: 0.25}[c]
}

func (c Class) refusable() bool { return c == Live || c == Start }

// An ID names a flow. For Start the source is a process definition, and for the timers of Due it is a process.
type ID struct {
	Class  Class
	Source uint64
}

// Own is the flow of a leader's small commands of its own, such as confirmations.
var Own = ID{Class: Due}

// Deliveries is the flow of a shard's fan-outs.
var Deliveries = ID{Class: Due, Source: math.MaxUint64}

// A Ticket describes a command to the Scheduler.
type Ticket struct {
	Flow   ID
	Bytes  int
	Tenant Tenant
	// Subject, if set, is the key that the command addresses. While a command with the same subject is queued,
	// this one joins its flow instead of Flow. So a caller may classify by knowledge that comes and goes.
	Subject uint64
	// Process, if set, is whose account a command of the class Start is charged to, in place of the flow's source.
	Process uint64
	// AlsoStarts has the other processes that a command of the class Start may start. Each must admit it.
	AlsoStarts []uint64
	// Caller, if set, is the process of the running instance whose call this start is. That one is charged for it.
	Caller uint64
	// Owed says that the start comes from another shard. Refusing it would only postpone it.
	Owed bool
	// Cost is the command's cost if the sender knows it. Otherwise it is zero, and the cost is estimated.
	Cost Work
	// InDoubt says that the command repeats a start that may be stored already. Shedding it would refuse nothing.
	InDoubt bool
	// Late says that the source's timers are so far behind that it should take on no more instances.
	Late bool
	// Reserves says that the start's timers must find room at their due times, which is judged as it is about to be logged.
	Reserves bool
	// DiskBehind says that the disk is not keeping up, so that only a light process may take on more instances.
	DiskBehind bool
	// NeedsRoom says that it is a client's request, and none of those that stop an instance or give its space back.
	NeedsRoom bool
}

// Usage is what one process's instances did in one log entry.
type Usage struct {
	Process uint64
	Work    Work
	// Waits is how often one of its instances waits, by the model, or zero if that is not known.
	Waits int
	// Ended counts its instances that have ended.
	Ended int
	// TimerWork is the part of Work that was spent on the timers that fired.
	TimerWork   Work
	TimersFired int
	// Turns is the part of TimersFired that only let an instance go on after a pause.
	Turns int
	// Occurrences is the part that belongs to cycles, and Periods is the sum of the times that those had waited.
	Occurrences int
	Periods     time.Duration
	// TimersAdded is the timers that were set, less those that fired or were cancelled.
	TimersAdded int
	// Predicted is what dry runs say that the steps after the timers that were set will take.
	Predicted Work
	// Unpredicted says that many timers have been set which still await their dry run.
	Unpredicted bool
	// PredictedCycles is the share of the leader's time that they say all the process's cycles take, or zero.
	PredictedCycles float64
	// DryRunWork is what those dry runs took. It is no part of Work, but shows how fast the machine does such steps.
	DryRunWork Work
	// CycleLag is the furthest that a cycle was still behind after it had fired.
	CycleLag time.Duration
	// Throttled says that an instance was slowed, because the signals that it throws are not taken in time.
	Throttled bool
	// OwesCalls says that another shard was too busy for a call from the call tree of an instance.
	OwesCalls bool
	// Pause is the longest that an instance waited for its next step, after it had used up the budget of one.
	Pause time.Duration
}

// A Pace tells the shard how to size its own work for this machine, as it is loaded now.
type Pace struct {
	// Slice is what one batch of timers or deliveries may cost.
	Slice Work
	// Deliveries is how much work the flow of that name can expect to get in a millisecond.
	Deliveries Work
	// Assured is how much work the shard can count on in a second, at any time to come.
	Assured Work
	// Rivals is for how many other shards' leaders on its core that allows.
	Rivals float64
	// RefusesStarts says that it has just refused some because it is behind.
	RefusesStarts bool
	// Cold says that the node's stores do not fit in memory, so that work on idle instances is far slower than that.
	Cold bool
	// RequestsBehind says that requests to running instances have lately had to wait long, although they would fit by themselves.
	RequestsBehind bool
}

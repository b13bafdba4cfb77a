package flow

import "github.com/millrace-io/millrace/internal/schema/api"

// A Refusal says why a command is not taken, and is zero if it is.
type Refusal = api.Refusal

// The refusals. Their words complete a sentence about the shard.
var (
	QueueFull      = Refusal{Reason: api.Reason_QUEUE_FULL, Words: "its queue for such requests is full"}
	LaterSteps     = Refusal{Reason: api.Reason_OVER_SHARE, Words: "the later steps of this process's instances would be more than the shard can do in time"}
	TimersLate     = Refusal{Reason: api.Reason_TIMERS_LATE, Words: "the timers of this process are running late"}
	TimersCrowded  = Refusal{Reason: api.Reason_TIMERS_CROWDED, Words: "this process sets timers for a time at which more are due than the shard can fire within 5 s: spread their due times, or add nodes"}
	CyclesFull     = Refusal{Reason: api.Reason_CYCLES_FULL, Words: "the timer cycles of this process take all the time that the shard has for cycles: make them rarer or cheaper, or add nodes"}
	Throttled      = Refusal{Reason: api.Reason_SIGNALS_BEHIND, Words: "the instances of this process throw signals faster than they can be delivered"}
	CallsWaiting   = Refusal{Reason: api.Reason_CALLS_WAITING, Words: "the instances that this process has already called, or started by signals, are waiting for room"}
	FollowerBehind = Refusal{Reason: api.Reason_FOLLOWER_BEHIND, Words: "one of its replicas is on a machine that is not keeping up"}
	DiskBehind     = Refusal{Reason: api.Reason_DISK_BEHIND, Words: "its disk is not keeping up"}
	DiskFull       = Refusal{Reason: api.Reason_DISK_FULL, Words: "its disk is nearly full"}
	TimeAhead      = Refusal{Reason: api.Reason_TIME_AHEAD, Words: "its time is ahead of the cluster's, and it takes no writes until that has caught up"}
	OverShare      = Refusal{Reason: api.Reason_OVER_SHARE, Words: "this process brings more work than the shard can do in time"}
)

// IsOfProcess reports whether a start that is refused for a reason shows that the shard has no room for its process's next ones either.
// The refusal of one due time does not, nor does a quota's, which the shard must count itself.
func IsOfProcess(reason api.Reason) bool {
	return reason != api.Reason_TIMERS_CROWDED && reason != api.Reason_OVER_QUOTA && reason != api.Reason_QUOTA_UNKNOWN
}

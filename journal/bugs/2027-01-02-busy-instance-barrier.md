# The requests to a busy instance waited for all the requests after them

**How it showed.** One instance threw a signal for each of 500 messages a second. On three healthy nodes their acknowledgements took 0.6 s at the median and 2.1 s at p99. For 500 signals a second, p99 was 3.3 s.

**Cause.** An instance's barrier ended only at a moment when none of its envelopes was unconfirmed. Under a steady load that moment is rare, and over slower links it never comes.

**Fix.** While a barrier stands, its envelopes are counted in rounds (`internal/shard/barrier_rounds.go`). An envelope that continues the work of another joins that one's round. When a round ends, the replies and the signals that were waiting before it began go on.
An instance that is always paused, or always has a decision to wait for, still holds its requests, as `docs/guarantees.md` says.

**Test.** `TestABusyInstanceAcknowledgesEachRequestInItsTurn` in `internal/shard` fails without the fix, and also if a continuation does not join its round. `TestRepliesPassABarrierThatLaterRequestsKeepUp` in `internal/shardhost` has the leader's part. The same two loads now have a p99 of 40 and 35 ms.

**Cost.** Envelopes and the barriers' rows have new fields.

**Review.** An independent review read the fix, and sent signals to an instance faster than its decisions were made. None was acknowledged while that lasted, which is [still open](2027-01-02-endless-work-holds-reply.md).

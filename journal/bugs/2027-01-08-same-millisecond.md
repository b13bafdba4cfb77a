# A request could get the same time as one that had been answered before it

**How it showed.** The promise check sent a job's result to a suspended instance and, after the acknowledgement, published a message for the task's interrupting boundary event.
In 2 of 200 cases the message won on resumption, and the result was shown as lapsed. No fault was needed.

**Cause.** A family's queue orders inputs from different shards by their times, which are in whole milliseconds and rounded up. The commit wait let an entry be applied while its stamp was
still up to a millisecond ahead, on the grounds that rounding alone does no harm. While a write took over 2 ms that was never seen. Once it took 0.6 ms, the next request could get the same stamp.

**Fix.** The commit wait lasts until a majority of the clocks have reached the stamp itself. So whatever is sent after an answer has a later time, on any shard.
Breaking ties in the queue would have mended only this case, and not the expiry of messages or the signals that a late wait collects. Stamps in microseconds would avoid the wait, but change every stored time.

**Cost.** A commit that takes less than a millisecond waits for the end of the one in which it was stamped. A busy node's commits take longer anyway.

**Test.** `TestARequestGetsALaterTimeThanOneThatWasAnsweredWithinTheSameMillisecond` in `internal/testing/sim/clock_offsets_test.go` failed before the fix.

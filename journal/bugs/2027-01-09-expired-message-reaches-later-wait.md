# A message without a time to live reaches a wait from after its acknowledgement

**Found by.** The independent check of clients' recorded requests at `41c8fb7b`.

**How it showed.** Up to 98 of 3,000 instances took a message that had been acknowledged before they were started.

**Cause.** A wait counts from the earliest time at which it may have opened, in whole milliseconds, and a reply could leave within that leeway.

**Fix.** [The sender waits out the doubt](../2027-01-09-waiting-out-the-doubt.md).

**Test.** `TestASenderWaitsOutAnOffsetThatASlowLinkHides` in `internal/testing/sim/clock_offsets_test.go`. `TestOnlyWhatExpiresWithinTheMarginWaitsItOut` in `internal/shard/status_test.go`.

**Cost.** See that entry.

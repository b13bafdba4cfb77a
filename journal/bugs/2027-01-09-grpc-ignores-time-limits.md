# The gRPC port waited without a limit for a client that stalled

**Found by** the independent check of the protocols at 41c8fb7b.

**How it showed.** Unfinished headers were kept for 90 s, and an answer without room in its window for good.

**Cause.** Only the greeting and a blocked write had a deadline.

**Fix.** Headers that come in pieces have 10 s. The connection's pulse ends a call that has waited 30 s for its client without progress: with
ABORTED if its answer is unread, and with DEADLINE_EXCEEDED if its message has not come, which also holds past its own deadline. That replaces
the timer in `SendMsg`, which also cut off a slow client that was still reading.

**Test.** `TestAClientThatStallsIsWaitedForOnlySoLong` and `TestASlowReaderGetsAllOfAStream` in `internal/gateway/rpc`.

**Cost.** A connection's calls are visited every 5 s, so the limit of 30 s takes effect after up to 35.

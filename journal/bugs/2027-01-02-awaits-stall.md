# A reader sent 12 MB once, and the cluster stopped until it hung up

**How it showed.** 180,000 reads that wait for an instance's end, sent to each node, made other processes' timers 29 s late, and their starts fail.

**Cause.** A wait answered every refusal by trying again 100 ms later on the control loop. So the bounds on reads refused nothing to the client, and Raft's messages queued behind 1.8 million tasks a second.

**Fix.** A node admits 30,000 waits, on the caller's goroutine (`internal/engine/admission.go`), which leaves room for other reads. A start that awaits its result is admitted before it is stored, so its refusal is true. A wait for which its shard has no room is still tried again, but after pauses that double up to 3 s.

**Test.** `TestAFloodIsRefusedBeforeItReachesTheControlLoop` and `TestAWaitThatFindsNoRoomIsTriedEverMoreSlowly` in `internal/engine/admission_test.go` fail without the fix. The original reproduction now holds.

**Cost.** Waits beyond 30,000 on one node are refused, and those that start nothing beyond 25,000. One beyond a shard's 10,000 may learn of the end up to 3 s late.

**Review.** An independent review saw the test fail without the bound, and the reproduction holds. A reader could take all 30,000 places and so have every awaited start refused. The last 5,000 are now kept for starts (`TestReadersLeaveRoomForStartsThatAwaitTheirResult`).

# A wait behind a timer missed a signal after the clocks stepped ahead

**Found by** an independent check, on real nodes.

**How it showed.** All clocks stepped ahead by 1.5 s. Twelve of twelve waits behind a timer missed a signal that was sent 0.7 s after the due time.

**Cause.** A due time goes by the wall clocks, but the wait counted from that number as if it were the cluster's time, which follows a step at half a second an hour.

**Fix.** A leader logs the offset of its shard's wall clocks whenever it has moved by over 5 ms. The shard keeps the last eight, and `State.WhenWallsReached` converts a due time by the one that held when it came.

**Rejected.** The offset in the firing entry's stamp. A timer that an outage has delayed would be converted by a later step, which is clock-step-misplaces-old-wait again. That offset also takes a slow link for clocks that are behind.

**Cost.** A new command, and up to eight offsets in the row that each commit writes. While the cluster's time follows a step, each shard logs an entry about every 36 s.

**What remains** for [two times](../2027-01-10-two-times.md). Journals' times and job deadlines still lag, and timers are late by the step. A signal that an instance takes at another wait while its timer is late in this way does not come again.
A step counts from when it is logged, which takes up to 350 ms and a commit.

**Tests.** `TestAWaitBehindATimerCountsFromItsDueTimeByTheWallClocks` and `TestALateTimerGoesByTheClocksOfItsDueTime` in `internal/testing/sim`. The second also passed before, and guards against the rejected fix.

# A wait behind a timer took an old signal after the clocks were set back

**Found by** an independent check, on real nodes.

**How it showed.** Twelve of twelve instances took a signal, or a message without a time to live, that was acknowledged up to 25 s before their timers were due by any clock.

**Cause, fix and cost** are those of [cluster-time-lags-clocks](2027-01-10-cluster-time-lags-clocks.md). The logged offset names the slow era too, so one entry covers all of that.
A signal also no longer lets a timer go first that was not due by the wall clocks when it was sent.

**Test.** `TestAWaitBehindATimerCountsFromItsDueTimeByTheWallClocks` in `internal/testing/sim`.

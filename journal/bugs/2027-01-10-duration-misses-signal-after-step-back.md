# A wait behind a duration missed a signal after the clocks were set back

**Found by** an independent check, on real nodes. The fix of [cluster-time-lags-clocks](2027-01-10-cluster-time-lags-clocks.md) had caused it, and no release had it.

**How it showed.** All clocks were set back by 1.5 s. Instances then slept for 4 s, and twelve of twelve missed a signal, or a message without a time to live, that was sent after 4.3 s.

**Cause.** A duration runs from the later of the cluster's time and the wall clocks, but its end was converted as if the wall clocks had set it. That added the step, for the hours in which the cluster's time follows.

**Fix.** A duration, or a cycle without fixed times, is over when the first of the two times reaches its end. It costs nothing.

**What remains** for [two times](../2027-01-10-two-times.md). After a step back of over 2 s, neither time reaches that end until the clocks have caught up. Such a timer is late, and the wait behind it misses what is sent meanwhile, as in `7db3989f`.

**Test.** `TestAWaitBehindADurationCountsFromItsEndAfterTheClocksAreSetBack` in `internal/testing/sim`.

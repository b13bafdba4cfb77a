# A timer fired early after all clocks were set back

**Found by** the review of the prototype of [one time](../2027-01-10-one-time.md). No release had it.

**How it showed.** Ten minutes after all clocks were set back by 1.5 s, a timer fired 1.41 s early by every clock. The cluster's time follows such a step only slowly.

**Fix.** Each entry says how far most of its shard's wall clocks are from the cluster's time. A timer fires by the earlier of the two, and a duration runs from the later.

**Test.** `TestATimerIsOnTimeByTheWallClocksAfterASmallStep` in `internal/testing/sim/one_time_test.go`.

# Two replicas that are 700 ms apart fire timers late, and leave writes unknown

**How it showed.** With the third replica dead, the simulation's latest timer is 4.7 s late at 600 ms each way, 5.3 s at 700 ms, 7.1 s at 860 ms and 10.2 s at 1,300 ms. Of twenty starts, none got 504 at 600 ms, nine at 700 ms, and all at 860 ms.

**Cause.** An election takes three round trips. A write then takes one to wait out the uncertainty of the clocks, one to commit, and one more if it comes through the other node. The router gives each attempt 2.5 s.

**Still open.** The [standstill](2027-01-02-bug-slow-pair-no-time.md) over such links is mended. Two further changes were weighed on paper only. Older and sharper readings of the clocks would save a round trip, but could fire a timer early. Longer attempts would get some writes their answers, but at 860 ms a write can take the whole 7 s of a request. Neither shortens the election.

**Test.** `TestTwoReplicasFireTimersInTimeOverAVerySlowLink` and `TestTwoReplicasAnswerWritesOverAVerySlowLink` in `internal/testing/sim/late_test.go` are expected to fail.

**Cost.** None.

# Cycles fell behind without end, and the metrics counted no late timer

**How it showed.** A cycle of 1 ms was 12 s late after 20 s, and 600 costly cycles of a second were 38 s late. The metrics showed neither.

**Cause.** Lateness was measured from when an occurrence was queued, and a cycle fired once in a commit.

**Fix.** An occurrence is late from its due time, in the histogram and in the gauge. A cycle fires up to 16 occurrences in a turn. While one is over 2.5 s behind, its process's starts are refused.
A late occurrence [has a fixed cost](2027-01-02-unfit-timers-accepted.md), and a cycle is booked for its occurrences of the next 6 s, so starts are refused before the cycles need more than the shard can do.

**Test.** `TestACycleIsLateFromItsDueTimeAndCatchesUp` in `internal/shard/timer_test.go` fails without the fix. The cycle of 1 ms is now on time. The costly cycles are 0.5 s late, and their scripts fall behind instead.
`TestCyclesAreRefusedBeforeTheyNeedMoreThanTheShardCanDo` in `internal/shardhost/timer_admission_test.go` fails without the bookings.

**Since the new core,** an occurrence waits for the script of the last, and the costly cycles were 7 to 10 s late again. [A budget for cycles](../2027-01-08-budgets-for-endless-work.md) mended that.
`TestCostlyCyclesAreRefusedWhileThoseThatRunAreStillOnTime` in `internal/testing/sim/postponed_steps_test.go` fails without it.

**Cost.** A process's starts are refused while its cycles catch up after an outage, if that takes [over a second](2027-01-02-refusals-after-outage.md).

**Review.** An independent review ran both reproductions again. The fast cycle was on time. The costly cycles were 23 s late and were counted. That was before a firing had a fixed cost.

# Cycles fell behind without end, and the metrics counted no late timer

**How it showed.** A cycle of 1 ms was 12 s late after 20 s, and 600 costly cycles of a second were 38 s late. The metrics showed neither.

**Cause.** Lateness was measured from when an occurrence was queued, and a cycle fired once in a commit.

**Fix.** An occurrence is late from its due time, in the histogram and in the gauge. A cycle fires up to 16 occurrences in a turn. While one is over 2.5 s behind, its process's starts are refused.

**Still open.** Instances that were accepted before their cycles fell behind can still need more than the shard can do, and then stay late. That is unfit-timers-accepted, which takes an admission of starts by their future timers.

**Test.** `TestACycleIsLateFromItsDueTimeAndCatchesUp` in `internal/shard/timer_test.go` fails without the fix. The cycle of 1 ms is now on time. The costly cycles were still 18 s late, and the metrics counted 11,447 late timers.

**Cost.** A process's starts are refused while its cycles catch up after an outage.

**Review.** A second person ran both reproductions again. The fast cycle was on time. The costly cycles were 23 s late and were counted, so that case still stands.

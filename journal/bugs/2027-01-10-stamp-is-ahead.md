# A journal's time can be a few milliseconds ahead

The simulation found this at `48a2538c`, and it is still open. It is not known whether `7db3989f` has it too.

**What happens.** A client saw two events 4 ms before the times that they were stamped with. P5 allows one.

**Cause.** A trace of the nodes' intervals shows the keeper's upper bound 5 ms ahead of the wall clocks, and falling by only 30 µs a second.
Once the lower bound had passed those clocks too, `Interval.towards` raised it by 230 µs a second, to meet the upper one.
That keeps writes from waiting, but it also shortens the wait that had hidden the lead. After 15 s the whole interval was 4 ms ahead.

**It is the smallest case of [cluster-time-lags-clocks](2027-01-10-cluster-time-lags-clocks.md),** and is listed as that. Never raising such a lower bound would not mend it.
That bound falls by only 333 µs a second, and meanwhile the interval would widen by 200 µs a second, for which every write waits. [Two times](../2027-01-10-two-times.md) ends it.

**Test.** Seed 1000000356 of `TestSeeds` showed it. `TestJournalsFollowASmallStepBackOfTheClocks` is a script for it, and is expected to fail.

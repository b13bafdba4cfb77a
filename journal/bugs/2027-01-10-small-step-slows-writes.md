# After a small step of the clocks, every write became slower and slower

**Found by** an [independent check](../runs/2027-01-10-check-of-time.md) of one time for the cluster. No release has it.

**How it showed.** All clocks stepped by 1.5 s, in either direction. A publication took 1 ms before, 10 ms after 40 s and 22 ms after 100 s, on one real node and on three. By the same rate it would have reached 750 ms after an hour.

**Cause.** The keeper moved each end of its interval towards the wall clocks. The end on their side ran off by 333 ppm, and the other could follow by only 133.

**Fix.** The keeper aims at the nearest bounds that it can reach, so the interval stays sharp. The time now follows a step by 133 ppm, which is half a second an hour.

**Test.** `TestASmallStepOfTheClocksDoesNotSlowWrites` in `internal/testing/sim/one_time_steps_test.go` saw 21 and 63 ms without the fix.

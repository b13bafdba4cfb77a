# A step of the clocks misplaces the wait of a suspended instance

**Found by** the runs that confirmed [sudden-delay-hides-clock](2027-01-09-sudden-delay-hides-clock.md). `954f2048` has it too.

**How it shows.** A suspended instance gets a result, and a signal follows within 200 ms. Then all the clocks of one of the two shards step by 200 ms, and the instance is resumed. The wait behind the result misses the signal.
With the other sign it takes one from just before its cause. Six real nodes, with a fault of 4 s, showed 0 to 2 cases in 4,600 on `954f2048`, and 0, 9 and 17 with the fix for that bug.
We read the higher counts as follows, but did not trace it: the 4 s for which that fix allows for a step ended just as the clocks were put right, and the offset that was then measured was kept for 4 s more.

**Cause.** The time of the cause is converted by the offset that the two shards measure as the wait opens, and not by the one that they had then.

**The limit.** Neither request may need the other's shard (P9), so the two need not be in touch before the resumption. In one history B's clocks are 200 ms ahead throughout, and the signal comes 100 ms before the cause.
In the other they are right at first, the signal comes 100 ms after the cause, and they gain 200 ms during the suspension, together with their monotonic clocks. Both shards see the same in both, so one is judged wrongly.

**What the proof leaves out.** A sudden step shows against the monotonic clock, so each shard could log its steps and correct its older times. That has not been tried.

**Ended** by [one time for the cluster](../2027-01-10-one-time.md). The proof let monotonic clocks gain any amount. With a bound on their drift, no time needs converting.

**Test.** `TestAStepOfAShardsClocksDoesNotMisplaceADelayedWait` in `internal/testing/sim/late_by_clocks_test.go` fails on `a46fcb10`. A suspension no longer delays a wait, so its token waits for a message from a third site that is cut off.

# A flood of writes for a dead shard gets starts on live shards refused

**Found** as the remainder of [an earlier fix](2027-01-08-held-requests-crowd-out-starts.md). It is still open.

**How it shows.** In the simulation, one node takes 45 publications of 1 MB at 40 a second, which all wait for a shard without a majority. It then refuses a start on a live shard. At 10 a second it accepts the start.

**Cause.** The node keeps a write's body in order to repeat it. The body counts towards the load at which starts are refused until the shard first answers "not yet", after two seconds.

**The fix left to try.** Let the shard say at once that it has stored a held write. The node could then drop the body, and repeat the request by its id alone. That needs a new reply and a new command, and has not been tried.

**Test.** `TestAFloodOfWritesForADeadShardCrowdsOutNoStart` in `internal/testing/sim` is expected to fail. It also asserts that the refusal is a clear one, and that starts are accepted once the publications have ended. It does not cover the lower bound of a small node.

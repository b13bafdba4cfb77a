# Requests that wait for a dead shard get starts on live shards refused

**How it showed.** In the simulation, 45 instances on live shards each had a wait whose mailbox was on a shard without a majority. One node took a publication of 1 MB for each. It then refused a start on a live shard, which breaks P9.

**Cause.** Such a publication is stored and queued, and its reply waits until its deadline. The node keeps its body all that time, in order to repeat it, and counts it towards the load at which starts are refused.

**Still open.** A request that is known to be stored could be repeated by its id alone. Failing that, the node could answer "unknown" early to those that have waited longest, once it needs their room.

**Test.** `TestRequestsThatWaitForADeadShardCrowdOutNoOtherRequest` in `internal/testing/sim` is expected to fail.

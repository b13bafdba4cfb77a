# Requests that wait for a dead shard get starts on live shards refused

**How it showed.** In the simulation, 45 instances on live shards each had a wait whose mailbox was on a shard without a majority. One node took a publication of 1 MB for each. It then refused a start on a live shard, which breaks P9.

**Cause.** Such a publication is stored and queued, and its reply waits until its deadline. The node keeps its body all that time, in order to repeat it, and counts it towards the load at which starts are refused.

**Fix.** A shard answers "not yet" to a held request every two seconds. If the node then holds more than half the load at which it refuses starts, it answers "unknown" instead of asking again. The request is in doubt by then, so that is true, and it is what the client would have got at its deadline. Repeating a request by its id alone would have needed a new kind of command.

**Cost.** On a node with over 20,000 writes or 20 MB under way, a write that is held for two seconds ends as unknown even if its hold would have ended in time. Requests are still counted for their first two seconds, so more than 20 MB a second of them fills the node, as it would if their own shard took that long.

**Test.** `TestRequestsThatWaitForADeadShardCrowdOutNoOtherRequest` in `internal/testing/sim`.

# A flood of writes for a dead shard gets starts on live shards refused

**Found** as the remainder of [an earlier fix](2027-01-08-held-requests-crowd-out-starts.md). It is still open.

**How it shows.** In the simulation, one node takes 45 publications of 1 MB at 40 a second, which all wait for a shard without a majority. It then refuses a start on a live shard. At 10 a second it accepts the start.

**Cause.** The node keeps a write's body in order to repeat it. The body counts towards the load at which starts are refused until the shard first answers "not yet", after two seconds.

**An attempt that failed.** "Try a room of their own for starts" (`68d3131d`) admitted up to 1,000 small starts whatever else was under way, and this bug's test passed. The same scenario was then run once with 320 publications,
and a start beside each. All 320 starts were accepted, while 128 of the messages for running instances were refused for overload. That breaks P7, by which starts are refused first, and the rule does not depend on any outage.
"Take back the room for starts" (`0e2901a8`) undid it.

**Why no way of counting mends it.** A held write keeps its body for 7 s, and a node has room for 200 MB of writes. Above 29 MB a second it must therefore refuse messages. P7 then demands that it refuse starts, and P9 that it accept them.
Other limits for starts, or an earlier "not yet", could at most move the threshold of a lasting flood from 20 to 29 MB a second.

**The fix left to try.** This is no true conflict, because the node need not keep the bodies. The shard could say at once that it has stored a held write, and the node could then repeat the request by its id alone.
That needs a new reply, a form without a body of each command that can be held, and gateways that let go of a request before they answer it. It has not been tried.

**Test.** `TestAFloodOfWritesForADeadShardCrowdsOutNoStart` in `internal/testing/sim` is expected to fail. It also asserts that the refusal is a clear one, and that starts are accepted once the publications have ended. It does not cover the lower bound of a small node.

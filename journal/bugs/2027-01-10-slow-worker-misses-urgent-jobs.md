# A worker that polls seldom misses urgent jobs

**Found by** an independent check.

**How it showed.** With 11 s between its polls, a worker got ordinary jobs in 8 of 12 polls, while an urgent one had waited for a second on another node.

**Cause.** Demand lapses after 8 s. The next poll was filled from the node's own shards before any other had heard of it.

**Fix.** A node whose demand is new or has lapsed listens for hints before it draws. See [the rule of dispatch](../2027-01-10-dispatch-rule.md).

**Cost.** Such a poll takes 30 ms and two round trips longer, unless the cluster has only one node.

**Test.** `TestAWorkerWithLongPausesGetsAnUrgentJobOfAnotherNodeFirst` in the simulation.

# A split or a move gives leased jobs to a second worker

**Found by** an independent check.

**How it showed.** With every node running, adding or draining a node gave 72 to 150 of 300 jobs, leased for an hour, to a second worker at once.

**Cause.** A successor got its parent's leases only on the node that had led the parent, and its first leader waited for none. `verify` excused any new leader, so no run saw it.

**Fix.** Every new leader collects the leases from the nodes of its shard and of its parent; see [the succession of leases](../2027-01-10-lease-succession.md). `verify` excuses a second lease only after a fault.

**Cost.** A new message between nodes. A shard hands out jobs one round trip later after any election, and up to 1.5 s after its leader has fallen silent, where it was 0.5 s.

**Test.** `TestLeasesOutlastGrowthDrainsAndRollingRestarts` in the simulation, and the cases of `lease-exclusive` in `verify/check`.

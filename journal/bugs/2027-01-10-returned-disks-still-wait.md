# A shard can go on waiting after its disks are back

The simulation found two cases at `48a2538c`, and both are still open. Both also fail without `4d39a8a0`, which makes replicas
that have moved wait. It is not known whether `7db3989f` has them, because its seeds take another course.

- **With a fence.** Node 3 had fenced off node 1 for a planned stop. Nodes 2 and 1 then came back on older copies, and node 1 got its own
  disk again ten seconds later. It still counted as lost, so the catalog had no leader a minute after the last fault.
- **With arbiters.** Nodes 4 and 5 each moved to an empty spare machine and then back to the former one, while the other three were killed or rebooted.
  A minute after the last fault, node 2 still could not prove its disk for one shard, and node 5 could not vouch for it.

Each shard says that it waits for `millrace recover`. The runs end there, so they do not show whether that would lose anything.

**Cause.** It has not been found. The waits may be ones that the rules of recovery need, in which case the guarantees must say so.

**Tests.** Seed 1000000017 of `TestSeedsWithFences` and seed 31 of `TestSeedsWithArbiters` are expected to fail. Each needs a script of its own.
At `4998b681`, seed 1000000003 of `TestSeedsWithDocumentsAndWatchers` failed `failover-ridden-out` after two rollbacks, and may be a third case.

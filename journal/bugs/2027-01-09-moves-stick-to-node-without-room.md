# A node without room is chosen again and again, so a dead node is never replaced

**Found by** the independent check of the operator's tools at 954f2048.

**How it showed.** Three nodes held 150 MB, and a fourth joined with a disk of 90 MB. The first died, and a sound fifth was started. After 100 s the fifth held nothing, and every shard was on two disks.
The only move had failed 38 times on the fourth, which `millrace status` showed as ready. With 1 GB on the fourth, the dead node was replaced within 30 s. Nothing is lost or refused.

**Cause.** The planner knows nothing of free space, and a replica that cannot stage a snapshot fetches it again without end. The move keeps its nodes busy, so no other begins.

**Fix, 2027-01-10.** To count such a node as silent would have been short, but a new node then takes a silent one's place, and the cluster would give up the sound replicas that it holds.
So a node's answer to the roll call now says whether it lacks room. It then keeps what it has, and other nodes stand in for it in any replica set that would have it copy a shard.
[The entry on long copies](../2027-01-10-long-copies.md) has the options.

**Test.** `TestADeadNodeIsReplacedBesideOneWithoutRoom` fails without the fix, for a nearly full disk and for one on which a copy does not fit. `TestANodeWithoutRoomGetsNoCopyAndHoldsUpNoRepair` checks the planner.

**Cost.** The planner does not know the sizes of shards. A disk that is too small, but not nearly full, is found out by a copy that fails, and is tried again at growing intervals.

# A node without room is chosen again and again, so a dead node is never replaced

**Found by** the independent check of the operator's tools at 954f2048.

**How it showed.** Three nodes held 150 MB, and a fourth joined with a disk of 90 MB. The first died, and a sound fifth was started. After 100 s the fifth held nothing, and every shard was on two disks.
The only move had failed 38 times on the fourth, which `millrace status` showed as ready. With 1 GB on the fourth, the dead node was replaced within 30 s. Nothing is lost or refused.

**Cause.** The planner knows nothing of free space, and a replica that cannot stage a snapshot fetches it again without end. The move keeps its nodes busy, so no other begins.

**Still open.** No fix was tried. To count such a node as silent would be short, but a new node then takes a silent one's place, and the cluster would give up the sound replicas that it holds.
A fix needs a third state between active and gone, in which a node keeps what it has and gets no more, and cells that are formed with that in mind.

**Test.** `TestADeadNodeIsReplacedBesideOneWithoutRoom` is expected to fail. It asserts that draining the small node ends the wait, and that nothing is lost.

**Cost.** None.

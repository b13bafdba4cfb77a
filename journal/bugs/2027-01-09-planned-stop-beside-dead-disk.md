# A node with a dead disk passed for alive

**Found by** the independent check of replication and storage at 41c8fb7b.

**How it showed.** One node's syncs all failed, and its process stayed up. Another got SIGTERM and was rebooted, and then waited for the first, so all writes stopped.

**Cause.** Liveness went by the mesh alone, in which that node still answered. So the stopping node left no fence.

**Fix.** A node says in every frame whether its last write to the log failed or has taken 5 s. Such a node counts as dead for fences, for the keeping of logs, for `--replace-after` and for the roll call before a move, and does not join again meanwhile.
After a minute of errors other than a full disk, it exits. Falling silent instead would have been simpler, but three full disks would then stop all reads and hide their cause.
An idle node writes nothing, so the first version missed its dead disk. A peer now writes to its log before it answers a node that is stopping.

**Test.** `TestAPlannedStopBesideADeadDiskStopsNoShard`, `TestANodeWithADeadDiskIsReplaced` and `TestANodeThatCanStoreNothingStops` in `internal/testing/sim` fail without the fix.

**Cost.** A flag in the frame's header. A node without a supervisor stays down after a fault of its disk that lasts over a minute. A disk that has hung for less than about 3 s when the other node is stopped still gets no fence.

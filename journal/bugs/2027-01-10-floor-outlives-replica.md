# A replica waited for entries that only a dead one had

**Found by** [an independent check](../runs/2027-01-10-check-of-disks-arbiters-and-documents.md#finds), on real nodes.

**How it showed.** B restarts, and takes its floor from entries that only C has. C dies, and A returns. A, B and the arbiter had no leader until B was restarted again.

**Cause.** Only C's testimony could lower that floor.

**Fix, for a peer that is down.** A replica without a leader now begins its recovery again, as a restart does, if only a dead peer has reported entries that reach its floor, and the other peer and the arbiter are up.
It does not if it knows of a loss, because it would cease to be a witness. Nor does it if it has heard of a committed entry that the logs at hand lack, because it would forget that evidence.

| Option | Verdict |
|---|---|
| Let the arbiter lower the floor in place | It fails on paper. A replica that recovered with both peers may have kept its incarnation, so a note that relies on its forgotten answer could still be accepted. |
| Recover again | Chosen. It reaches no state that a restart does not, and costs a reopening of the store. |

**Still open: C returns on an empty disk.** It is then not dead, so the rule does not apply. We expect, but have not traced, that C takes the same floor from B as a witness, and would hand it back if B recovered again.
`TestThreeOfFourGoOnAfterTheFourthHasLostTheDiskThatGaveAFloor` is the expected failure, and C's true disk ends the wait there.

**Tests.** `TestThreeOfFourGoOnAfterAReplicaHasTakenItsFloorFromTheFourth` is an ordinary test now. The model's `TestAnyThreePartiesGoOn` no longer restarts replicas that are catching up, and fails at seed 604 without the rule.
The conditions on a known loss and on evidence have no test of their own.

**Review.** An independent review agreed that the rule reaches no state that a restart does not. On real nodes, the check's script had no leader for 25 s without it, and had one within 2 s with it, in one run each.
A peer that is only cut off from B also counts as dead, and its answers still come by way of A, so we feared that B would recover again and again. In six simulated runs under load it did so twice in all, and no start failed or took a second.

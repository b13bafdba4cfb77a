# A leader told a wiped replica that its shard was new while the seal was on its way, and the shard forgot its writes

**How it showed.** Found in the review of [deposed-parent-vouches](2027-01-02-deposed-parent-vouches.md). A parent's seal waited for slow disks, and successor X was wiped meanwhile. The other two successors took over
out of X's reach, acknowledged starts, and were wiped too. The three then founded the shard again, and answered 404.

**Cause.** That fix put a linearizable read in the place of the check that no decision had been proposed. A read sees only what is committed. So X was told that the shard was new, and kept that proof
through the seal, which rested on the consent that X had given before it lost its disk.

**Fix.** The leader makes both checks. After it has answered, it seals only on a later report from X, which says that X's successor is founded.

**Test.** `TestASuccessorIsNotToldThatItIsNewWhileTheSealIsOnItsWay` in `internal/testing/sim/witness_test.go` fails without the fix at all ten seeds that were tried.

**Cost.** None.

**Review.** An independent review found by reading that X's last report from before the wipe could arrive late, at this leader or at the next, and be taken for a later one. A report of readiness now counts only if it answers a request
that the leader has sent since its election and since any node last stalled. Two scripts in `internal/raft/handoff/testdata/coordinator` seal without that rule, which can put a seal off by one round trip. The loss itself was not reproduced.
Another independent review wiped a newcomer twice at random moments of moves over links of 30 and 100 ms. Every move ended, and no start was lost.

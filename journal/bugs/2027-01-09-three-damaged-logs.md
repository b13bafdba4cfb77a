# An acknowledged write could pass for an unfinished one

**Found by** the audit of what the documents admitted at 41c8fb7b.

**How it showed.** In the simulation, a start was acknowledged, all three nodes lost power within 0.1 s, and the end of each log was damaged. The nodes became ready, and the instance answered 404.

**Cause.** [An entry that all three replicas had](../2027-01-08-commit-path.md#one-sync) was committed before its receipts were written, and only a receipt tells damage from a torn write.

**Fix.** Nothing is acknowledged before its receipts. The early acknowledgements are gone, and so are the deferred receipts that relied on them. Such a shard now waits and says why.

**Test.** `TestAStartSurvivesABlackoutThatDamagesItOnTwoOrThreeDisks` in `internal/testing/sim` fails without the fix. It replaces the test of two damaged logs.

**Cost.** A commit waits for three syncs in a row on two replicas, instead of one on three. That entry measured it at about 1 ms for an idle start. A busy node again syncs three times in each round.

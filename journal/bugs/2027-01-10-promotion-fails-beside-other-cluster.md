# A promotion stopped the primary, and then the standby's own nodes

**Found by** an independent check, on real nodes.

**How it showed.** Another cluster had begun to back up to the same place. After the claim, every node but the founder exited with "are of unrelated clusters".

**Cause.** Those nodes chose the founder's backup again from the whole place, by its time. So did the nodes of a restore.

**Fix.** A node opens the founder's backup by its name. A standby's node has done so before the claim, and keeps it. [The design](../2027-01-10-promotion.md) has the options.

**Cost.** None.

**Test.** `TestAStandbyIsPromotedBesideAnotherClustersBackup` in `internal/testing/sim`.

# An accepted order can leave the catalog without a leader

**How it showed.** In the simulation, two of three nodes were wiped and came back. They heard from the third, which then died with the last copy of each log. Both accepted the order of `millrace recover`, and neither replica of the catalog reported a wait any longer.
But they elected no leader, so the other shards could not record their losses, and repeating the command did nothing for the catalog.

**Cause.** It has not been found. Both replicas have empty logs, are not verified, and say only that they have no leader. What holds them back is in memory, since a restart clears it.

**Still open.** No fix has been tried. Restart the nodes that are left, and run the command again.

**Test.** `TestAnOperatorCanReviveGroupsWhoseLastCopyIsLostDuringTheWait` in `internal/testing/sim/recover_test.go` is expected to fail. It also checks that the restart helps.

**Cost.** None, since nothing has changed.

**Review.** The same happens without the change that [keeps the news of an order on disk](2027-01-02-bug-recover-reuses-definition-keys.md).

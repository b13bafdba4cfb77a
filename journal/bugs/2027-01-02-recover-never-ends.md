# `recover` reported success, but could not revive a shard that had moved and lost every copy

**How it showed.** In a cluster that had grown, two disks were lost and the third machine never returned. After `recover`, the shards and the catalog said only that they had no leader, and a second `recover` found nothing to do.

**Cause.** A group that begins from a parent or a backup cannot be rebuilt from its log, so a replica without a store may not lead. That state was not reported as a wait, and `recover` did not know it.

**Fix.** Such a replica asks its peers for their stores, and reports a wait if none at hand has one. Accepting the loss installs an empty store, and the command says that all of the shard is at stake. The catalog then refills itself from its leader's cache. See `internal/raft/replica/recovery.go`.

**Test.** `TestAnOperatorCanReviveGroupsThatHaveMovedAndLostEveryCopy` in `internal/testing/sim/recover_test.go` fails without the fix. In the original reproduction the shards serve again.

**Cost.** None.

**Review.** An independent review read the fix, reran the reproduction, and ran the test with 30 timings. Nothing broke. Another independent review saw the reproduction fail again after a change of timing: the command took a replica whose order was waiting for the catalog to be done, and ended before that replica needed its second order. It now follows such orders to their end, and `TestOneRecoverRevivesShardsThatHaveMovedAndLostEveryCopy` in `e2e/crash_test.go` covers that. Signals and messages reach their waits on a shard that has begun again.

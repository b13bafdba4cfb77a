# A recovered catalog gave the key of a lost definition to another

**How it showed.** Two of three nodes were wiped after a deployment that the third had missed. After `recover`, the next deployment got the lost one's key. A client that still had the key started the other model, and a shard that had logged the lost model would have run that in place of the new one.

**Cause.** The catalog did not know that it had been recovered, and counted on from its last key.

**Fix.** Every node hears of the order [before it takes effect](2027-01-02-recover-strands-absent-nodes.md), and so begins its next term as the catalog's leader with that news. The catalog then skips between 32,768 and 65,535 keys of definitions, decisions and forms, before it makes any other change. See `cluster/catalog/lost_changes.go`.

At first the news was kept only in memory, and a leader logs the start of its term only together with its first command. So no keys were skipped if all nodes restarted before the catalog had had anything to write.
Now each node saves the news as an empty file, `catalog/lost-after-VERSION`, and reads it when it starts. The order takes effect only once every node that answers, and the one that was given the order, has synced that file.
A node that the order gives up may not have the file. It has to be wiped, and then gets the news together with its copy of the catalog.

**Test.** `TestARecoveredCatalogUsesNoKeyOfALostDeployment` in `internal/testing/sim/recover_test.go` fails without the fix.
`TestARecoveredCatalogUsesNoKeyAgainAlthoughAllNodesRestart` kills or reboots all nodes at 14 times from 0 to 5 s after the order, and fails without the file. `TestTheCatalogAcceptsNoLossUntilEveryNodeHasSavedTheNews` fails if the order does not wait for it.

**Cost.** New fields in gossip and in the catalog, and a new file. The order takes one more round of 200 ms. It is refused, and must be repeated, while a node that answers cannot sync the file within 2 s. If a second loss takes the skip too, the two ranges are [apart only by chance](2027-01-02-two-restores-share-keys.md).

**Review.** An independent review saw the test fail without the fix. With 24 timings, they restarted each pair of the three nodes between 0 and 600 ms after the order. No key was used again. That was before the news was kept on disk.
Another reviewer saw 8 of the test's 28 cases fail if the file is not read. In 60 simulated runs, all nodes restarted twice, or lost power during the order, or restarted while one was wiped, or the whole loss happened twice. No key was used again.

A further review looked for harm. With the whole change undone, every case of the slow disk fails too. The tests of `millrace recover` with real processes pass with the change.

- Only the cache lists that folder, and it tells the file from its changes by name. Backups, restores and the cleaning of groups' folders do not touch it.
- A full disk on any node that answers makes the order fail, even if `--gone` names that node. The order works once the disk has room or the node is stopped. If that node had the last copy of the log, `--gone` must name it (see below). `TestTheCatalogAcceptsALossOnceAFullDiskHasRoomForTheNews` covers the first.
- A replica that was down or cut off during the order came back unwiped in 372 simulated runs, from 0 to 3 s after it. It had a longer log in some, was needed for a quorum in some, and had seen an earlier recovery in some.
  No key was used again. In nine runs that node stopped itself, since it had a change that the catalog had replaced. `TestARecoveredCatalogUsesNoKeyAgainWithAReplicaThatMissedTheOrder` keeps one such case.
- In 24 more runs, one replica rebooted on a copy of its disk from before the order. No key was used again.
- That is no proof: nothing makes such a replica wait for the news before it leads. Wipe the nodes that the command names.
- A node created the file again at each start, and on a real disk that removes the old one first. A node that was killed between those two calls lacked the news until gossip brought it back.
  It now opens the file that is there and syncs it, at no cost. `TestTheNewsOfALossSurvivesACrashDuringAStart` in `internal/cluster/catalog` fails without that. Another reviewer saw it fail, and found no fault: the file is empty, and it and its folder are synced as before.

The review also met [an older bug](2027-01-02-recover-leaves-no-leader.md), which does not depend on the file.

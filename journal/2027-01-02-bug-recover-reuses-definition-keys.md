# A recovered catalog gave the key of a lost definition to another

**How it showed.** Two of three nodes were wiped after a deployment that the third had missed. After `recover`, the next deployment got the lost one's key. A client that still had the key started the other model, and a shard that had logged the lost model would have run that in place of the new one.

**Cause.** The catalog did not know that it had been recovered, and counted on from its last key.

**Fix.** Every node hears of the order [before it takes effect](2027-01-02-bug-recover-strands-absent-nodes.md), and so begins its next term as the catalog's leader with that news. The catalog then skips between 32,768 and 65,535 keys of definitions, decisions and forms, before it makes any other change. See `cluster/catalog/lost_changes.go`.

**Still open.** The news is kept in memory and repeated by gossip, and a leader logs the start of its term only together with its first command. So no keys are skipped if all nodes restart at once before the catalog has had anything to write (`recovered-catalog-forgets-skip`).
That is soon if a shard is recovered too, and can be long otherwise. A mend would keep the news on disk, which changes a format and was not built. `TestARecoveredCatalogUsesNoKeyAgainAlthoughAllNodesRestart` in `internal/testing/sim/recover_test.go` is expected to fail.

**Test.** `TestARecoveredCatalogUsesNoKeyOfALostDeployment` in `internal/testing/sim/recover_test.go` fails without the fix.

**Cost.** New fields in gossip and in the catalog. If a second loss takes the skip too, the two ranges are [apart only by chance](2027-01-02-bug-two-restores-share-keys.md).

**Review.** A second person saw the test fail without the fix. With 24 timings, they restarted each pair of the three nodes between 0 and 600 ms after the order. No key was used again.

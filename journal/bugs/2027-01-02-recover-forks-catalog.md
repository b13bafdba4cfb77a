# After `recover` on the catalog, a new deployment was acknowledged and never took effect

**How it showed.** Two replicas of the catalog lost their disks while the third was one deployment behind. After `recover`, a new deployment got 200, and all nodes went on running the previous model under its version and key.

**Cause.** The catalog gave the lost change's version out again, and each cache skipped it as known.

**Fix.** Each term of the catalog begins with the version of its leader's cache, and the group makes no change until the leader has logged the missing ones again from that cache. Each change also has an id and names the one before it, so no cache joins two histories. Nodes whose ids differ ask the catalog, and the one that is wrong stops. See `internal/cluster/catalog/lost_changes.go`.

**Test.** `TestTheCatalogGetsBackFromTheCachesWhatItHasLost` and `TestANodeWithAChangeThatTheCatalogHasReplacedStops` in `internal/testing/sim/recover_test.go` fail without the fix. In the original reproduction all six nodes now run the new model.

**Cost.** One more entry in each term of the catalog, 18 bytes in each change and 10 in each message of gossip. A node that `recover` has given up and that returns with a change that no other had must be wiped. The request ids of the changes that are logged again are forgotten.

**Review.** An independent review reran the reproduction, and saw the test fail when lost changes were not logged again. A recovery out of reach of several nodes [could cost their shards](2027-01-02-recover-strands-absent-nodes.md), which is mended too.

# Recovering the catalog out of reach of other nodes could cost their shards

**How it showed.** Two replicas of the catalog were wiped. Three other nodes had its last changes, and were cut off while the operator accepted the loss and deployed again. When the cut healed they began to stop, as nodes that must be wiped. Two of them held the only copies of some shards.

**Cause.** The catalog [gets lost changes back](2027-01-02-recover-forks-catalog.md) only from the nodes in reach. It then gives their versions to other changes, and a node cannot follow two histories.

**Fix.** A replica of the catalog accepts a loss only after every member has answered a fresh question with the same version as its own (`cluster/catalog/version_poll.go`). The exceptions are the nodes of its own group, which the command has always given up, those that `--gone` names, and those that were declared dead and hold nothing. The command lists the shards that lose a quorum or every copy with the absent nodes. Merging two histories was rejected, since shards may have moved by a lost change.

**Test.** `TestRecoveringTheCatalogCostsNoOtherShardItsDisks` in `internal/testing/sim/recover_test.go` fails without the fix. `TestRecoverGivesUpOnlyTheNodesThatAreNamedAsGone` in `e2e/crash_test.go` covers the command.

**Cost.** While any node outside the catalog's group is down, recovering the catalog needs `--gone`, a new flag and query parameter. The order takes a round of messages to all nodes, and up to 2 s.

**Review.** An independent review read the fix, saw the test fail without the demand that absent nodes be named, and restarted each pair of three nodes during the order. The catalog went on each time.

# Recovering the catalog out of reach of other nodes can cost their shards

**How it showed.** Two replicas of the catalog were wiped. Three other nodes had its last changes, and were cut off while the operator accepted the loss and deployed again. When the cut healed they began to stop, as nodes that must be wiped. Two of them held the only copies of some shards.

**Cause.** The catalog [gets lost changes back](2027-01-02-bug-recover-forks-catalog.md) only from the nodes in reach. It then gives their versions to other changes, and a node cannot follow two histories.

**Still open.** No fix was built. Dropping only the node's cache is unsafe, since its shards may run a lost model under a key that now names another, or may have moved by a lost change. Waiting for all members would leave no way to recover from nodes that are gone for good. The stopped nodes keep their data, and `recover` now names this risk.

**Test.** `TestRecoveringTheCatalogCostsNoOtherShardItsDisks` in `internal/testing/sim/known_losses_test.go` is expected to fail.

**Cost.** None.

# A `recover` order that waited for the catalog gave up a disk that the operator had not been told about

**How it showed.** Found in a review of [recover-without-catalog](2027-01-02-bug-recover-without-catalog.md). While the catalog was down, the operator gave up a stale replica, which cost nothing. The only replica with all the writes then started without its disk, and the stale one returned. Once the catalog was back, the shard went on and answered 404 for acknowledged starts.

**Cause.** The order applied to whatever the replica waited for when the catalog had recorded the loss.

**Fix.** The order notes the peers that were at hand with their disks. It lapses if it would give up one of them, which has since lost its disk or fallen silent. The replica then shows its new wait.

**Test.** `TestADeferredOrderGivesUpNoDiskThatWasSoundWhenItWasGiven` in `internal/testing/sim/recover_test.go` fails without the fix. No test covers the peer that falls silent.

**Cost.** After such a further failure, the operator has to give the order again.

# A shard that was recovered while the catalog was down acknowledged signals that missed waits

**How it showed.** One cell lost writes, and the catalog's nodes were down when the operator accepted that. The shard went on trusting its list of subscribers, and acknowledged signals that the forgotten ones never got.

**Cause.** After 3 s without the catalog, the node noted the loss on its disk and let its replica go on. The repair begins only with the catalog's record.

**Fix.** The order takes effect only once the catalog has recorded the loss, and `/readyz` says so meanwhile. The note on the disk is gone.

**Test.** `TestAShardDoesNotGoOnUntilItsLossIsRecorded` in `internal/testing/sim/recover_test.go` fails without the fix.

**Cost.** `recover` cannot revive a shard while the catalog has no leader. A node that is restarted in that time needs the order again.

**Review.** An independent review restarted each node of the cell in turn between the order and the catalog's return. In 48 simulated runs no key was used again, and every signal and message reached its wait. The fix's test passed at 40 seeds, and failed with the fix disabled. A later review found [deferred-order-gives-up-more](2027-01-02-deferred-order-gives-up-more.md).

# A `recover` order that waited for the catalog gave up a disk that the operator had not been told about

**How it showed.** Found in a review of [recover-without-catalog](2027-01-02-recover-without-catalog.md). While the catalog was down, the operator gave up a stale replica, which cost nothing. The only replica with all the writes then started without its disk, and the stale one returned. Once the catalog was back, the shard went on and answered 404 for acknowledged starts.

**Cause.** The order applied to whatever the replica waited for when the catalog had recorded the loss.

**Fix.** The order notes how far the logs of the peers reach that it does not give up. It is suspended, and the replica shows its wait again, while one of those peers is silent or has a shorter log.

**Test.** `TestADeferredOrderGivesUpNoDiskThatWasSoundWhenItWasGiven`, `TestADeferredOrderGivesUpNoEntriesThatWereAtHandWhenItWasGiven` and `TestDeferredOrdersToTwoReplicasBothTakeEffect` in `internal/testing/sim/recover_test.go`. The first fails without any fix, and the others with the first one.

**Cost.** After such a further failure, the operator has to put the disk back or give the order again.

**Review.** An independent review broke the first fix, which went by the state of the peers' disks, in two ways. A peer that rebooted on an older copy passed for sound, and the writes were lost. And an order lapsed when the other replica had obeyed its own first, so that the shard went on waiting and an end-to-end test failed now and then. The same review found [accepted-loss-grows](2027-01-02-accepted-loss-grows.md).
